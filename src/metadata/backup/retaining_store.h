#pragma once

#include <map>

#include "base/units.h"
#include "metadata/backup/chunk_holds.h"
#include "metadata/store/key_value_store.h"

namespace capfs {

// Forwards to `store`, which must outlive it. While a view is open, it keeps the previous value of
// each key that is written, so that the view shows the store as it was when the view was opened.
class RetainingStore final : public KeyValueStore {
 public:
  explicit RetainingStore(KeyValueStore& store, size_t max_retained_bytes = 512 * kMiB)
      : store_(store), max_retained_bytes_(max_retained_bytes) {}

  void open_view();
  void close_view();
  // Read-only. Returns null after close_view(), or once the retained values exceed the limit.
  KeyValueStore* find_view() { return is_view_open_ ? &view_ : nullptr; }
  // They observe every write.
  ChunkHolds& get_holds() { return holds_; }

  std::optional<std::string> get(std::string_view key) override { return store_.get(key); }
  void put(std::string_view key, std::string_view value) override;
  void erase(std::string_view key) override;
  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) override {
    store_.scan(begin, end, visitor);
  }

 private:
  class View final : public KeyValueStore {
   public:
    explicit View(RetainingStore& owner) : owner_(owner) {}
    std::optional<std::string> get(std::string_view key) override;
    void put(std::string_view key, std::string_view value) override;
    void erase(std::string_view key) override { put(key, ""); }
    void scan(std::string_view begin, std::string_view end, const Visitor& visitor) override;

   private:
    RetainingStore& owner_;
  };

  void retain_value(std::string_view key);

  KeyValueStore& store_;
  size_t max_retained_bytes_;
  ChunkHolds holds_;
  View view_{*this};
  bool is_view_open_ = false;
  // nullopt for a key that did not exist.
  std::map<std::string, std::optional<std::string>, std::less<>> retained_values_;
  size_t retained_bytes_ = 0;
};

}  // namespace capfs
