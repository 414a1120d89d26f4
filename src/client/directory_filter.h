#pragma once

#include <optional>
#include <vector>

#include "protocol/name_filter.h"

namespace capfs {

// A directory's name filter, and when to fetch it. It must be destroyed when kList is lost.
// Invariant: the filter has every name of the directory, except those that an unanswered request of
// this client may have added.
class DirectoryFilter {
 public:
  bool is_known_absent(std::string_view name) const {
    return filter_ && !filter_->may_contain(NameFilter::hash_name(name));
  }
  // Call for every entry that this client adds, also while there is no filter.
  void add_name(std::string_view name);
  bool has_filter() const { return filter_.has_value(); }
  // `bytes` satisfy the invariant.
  void set_filter(std::string bytes) { filter_.emplace(std::move(bytes)); }
  // Frees the filter. Further misses fetch it again.
  void drop_filter();
  size_t get_byte_count() const { return filter_ ? filter_->get_bytes().size() : 0; }

  // A miss is a failed lookup that needed the authority.
  void record_miss() { ++miss_count_; }
  uint64_t get_miss_count() const { return miss_count_; }
  uint64_t count_misses_during_fetch() const {
    return is_fetching_ && !filter_ ? miss_count_ - fetch_miss_count_ : 0;
  }

  bool is_fetch_due() const {
    return !filter_ && !is_fetching_ && miss_count_ >= fetch_miss_count_;
  }
  void begin_fetch();
  // `bytes` are empty, or a filter of the directory at some time since begin_fetch(). If they are
  // empty, the next fetch is due when the misses have grown by `retry_factor`; for 0, never.
  void complete_fetch(std::string bytes, uint64_t retry_factor);

 private:
  std::optional<NameFilter> filter_;
  uint64_t miss_count_ = 0;
  // The value of `miss_count_` at which the running fetch began, or the next one is due.
  uint64_t fetch_miss_count_ = 1;
  bool is_fetching_ = false;
  // Of the names that were added during the running fetch.
  std::vector<uint64_t> added_hashes_;
};

}  // namespace capfs
