#include "metadata/store/empty_range_cache.h"

#include <algorithm>

namespace capfs {
namespace {

constexpr size_t kMaxRangeCount = 4096;

template <typename RangeMap>
auto find_containing_range(RangeMap& ranges, std::string_view key) {
  auto range = ranges.upper_bound(key);
  if (range == ranges.begin()) return ranges.end();
  --range;
  return key < range->second ? range : ranges.end();
}

}  // namespace

std::string_view EmptyRangeCache::skip_empty_range(std::string_view key) const {
  const auto range = find_containing_range(end_by_begin_, key);
  return range == end_by_begin_.end() ? key : range->second;
}

void EmptyRangeCache::add_range(std::string begin, std::string end) {
  if (end_by_begin_.size() >= kMaxRangeCount) end_by_begin_.clear();
  if (const auto range = find_containing_range(end_by_begin_, begin);
      range != end_by_begin_.end()) {
    begin = range->first;
  }
  auto range = end_by_begin_.lower_bound(begin);
  for (; range != end_by_begin_.end() && range->first <= end; range = end_by_begin_.erase(range)) {
    end = std::max(end, range->second);
  }
  end_by_begin_.emplace_hint(range, std::move(begin), std::move(end));
}

void EmptyRangeCache::exclude_key(std::string_view key) {
  const auto range = find_containing_range(end_by_begin_, key);
  if (range != end_by_begin_.end()) range->second = key;
}

}  // namespace capfs
