#include "protocol/range_set.h"

#include <algorithm>
#include <vector>

namespace capfs {

RangeSet::RangeSet(const ByteRanges& ranges) {
  for (const proto::ByteRange& range : ranges) add(range.begin(), range.end());
}

void RangeSet::add(uint64_t begin, uint64_t end) { ranges_.add(Range(begin, end)); }

void RangeSet::remove(uint64_t begin, uint64_t end) { ranges_.subtract(Range(begin, end)); }

void RangeSet::coarsen(size_t max_range_count) {
  if (get_range_count() <= max_range_count) return;
  std::vector<Range> gaps;
  for (auto next = std::next(ranges_.begin()); next != ranges_.end(); ++next) {
    gaps.emplace_back(std::prev(next)->upper(), next->lower());
  }
  std::ranges::sort(
      gaps, {}, [](const Range& gap) { return std::pair(gap.upper() - gap.lower(), gap.lower()); });
  gaps.resize(get_range_count() - max_range_count);
  for (const Range& gap : gaps) ranges_.add(gap);
}

bool RangeSet::contains(uint64_t begin, uint64_t end) const {
  return boost::icl::contains(ranges_, Range(begin, end));
}

bool RangeSet::overlaps(uint64_t begin, uint64_t end) const {
  return begin < end && boost::icl::intersects(ranges_, Range(begin, end));
}

ByteRanges RangeSet::serialize() const {
  ByteRanges ranges;
  for (const Range& range : ranges_) {
    proto::ByteRange& message = *ranges.Add();
    message.set_begin(range.lower());
    message.set_end(range.upper());
  }
  return ranges;
}

}  // namespace capfs
