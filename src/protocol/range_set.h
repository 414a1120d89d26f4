#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstdint>
#include <limits>

#include "protocol/types.pb.h"

namespace capfs {

// The end of a range that covers the end of file, wherever that is.
inline constexpr uint64_t kUnboundedEnd = std::numeric_limits<uint64_t>::max();

using ByteRanges = google::protobuf::RepeatedPtrField<proto::ByteRange>;

// A set of byte offsets: a write intent, or a file's incomplete ranges. Empty ranges are ignored.
class RangeSet {
 public:
  RangeSet() = default;
  explicit RangeSet(const ByteRanges& ranges);

  void add(uint64_t begin, uint64_t end);
  void add(const RangeSet& other) { ranges_ += other.ranges_; }
  void remove(uint64_t begin, uint64_t end);
  void intersect(const RangeSet& other) { ranges_ &= other.ranges_; }
  // Fills the smallest gaps until at most `max_range_count` ranges remain.
  void coarsen(size_t max_range_count);

  bool contains(uint64_t begin, uint64_t end) const;
  bool overlaps(uint64_t begin, uint64_t end) const;
  bool empty() const { return ranges_.empty(); }
  size_t get_range_count() const { return ranges_.iterative_size(); }
  uint64_t get_byte_count() const { return boost::icl::length(ranges_); }
  ByteRanges serialize() const;
  bool operator==(const RangeSet& other) const { return ranges_ == other.ranges_; }

 private:
  using Range = boost::icl::right_open_interval<uint64_t>;

  boost::icl::interval_set<uint64_t, std::less, Range> ranges_;
};

}  // namespace capfs
