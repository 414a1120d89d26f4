#include "client/directory_filter.h"

#include <utility>

namespace capfs {
namespace {

// A fetch during which this many names are added is discarded.
constexpr size_t kMaxAddedHashCount = 4096;

}  // namespace

void DirectoryFilter::add_name(std::string_view name) {
  if (filter_) {
    filter_->insert_hash(NameFilter::hash_name(name));
    if (filter_->is_saturated()) drop_filter();
  }
  if (is_fetching_ && added_hashes_.size() < kMaxAddedHashCount) {
    added_hashes_.push_back(NameFilter::hash_name(name));
  }
}

void DirectoryFilter::drop_filter() {
  if (!std::exchange(filter_, std::nullopt)) return;
  miss_count_ = 0;
  fetch_miss_count_ = 1;
}

void DirectoryFilter::begin_fetch() {
  is_fetching_ = true;
  fetch_miss_count_ = miss_count_;
}

void DirectoryFilter::complete_fetch(std::string bytes, uint64_t retry_factor) {
  is_fetching_ = false;
  const std::vector<uint64_t> added_hashes = std::exchange(added_hashes_, {});
  if (bytes.empty() || added_hashes.size() == kMaxAddedHashCount) {
    fetch_miss_count_ = retry_factor == 0 ? UINT64_MAX : retry_factor * fetch_miss_count_;
    return;
  }
  NameFilter& filter = filter_.emplace(std::move(bytes));
  for (const uint64_t name_hash : added_hashes) filter.insert_hash(name_hash);
}

}  // namespace capfs
