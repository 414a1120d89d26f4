#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace capfs {

// A direct-mapped cache of small records, and of the absence of keys, with a fixed size. A hit
// costs one memory access instead of a search of RocksDB's memtable and tables. Not thread-safe.
class RecordCache {
 public:
  // Unset for a key that is absent from the store.
  using Value = std::optional<std::string_view>;

  explicit RecordCache(size_t capacity_bytes);

  // Returns false on a miss. `value` is valid until the next modification.
  bool find_record(std::string_view key, Value& value) const;
  // Call with the result of each read, and with each write. A record that is too large for a slot
  // only removes its previous version.
  void put_record(std::string_view key, Value value);

 private:
  struct Slot {
    std::string_view get_key() const { return {bytes.data(), key_size}; }

    uint8_t key_size = 0;  // 0 in an unused slot.
    uint8_t value_size = 0;
    bool is_present = false;
    std::array<char, 125> bytes{};  // The key, then the value.
  };

  size_t get_slot_index(std::string_view key) const;

  std::vector<Slot> slots_;
};

}  // namespace capfs
