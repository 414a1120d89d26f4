#pragma once

#include <vector>

#include "base/result.h"
#include "protocol/chunk.h"
#include "protocol/interval_map.h"
#include "protocol/types.pb.h"

namespace capfs {

// Fails with kInvalidArgument or kFileTooLarge unless `extent` is nonempty, lies in one segment
// and within its source, and has a well-formed chunk reference. Accepts untrusted input.
Result<void> validate_extent(const proto::Extent& extent);

// Returns `length` bytes of `extent`, which has a source, after its first `skipped_bytes`.
proto::Extent slice_extent(const proto::Extent& extent, uint64_t skipped_bytes, uint64_t length);

// Returns the blocks of its chunk that `extent` uses.
BlockRange get_extent_blocks(const proto::Extent& extent);

// Some or all of a file's extents. The authority and the client apply commits with this one class,
// so that their maps agree.
class ExtentMap {
 public:
  // Replaces the range of the valid `extent`. An extent without a source leaves a hole.
  void overlay(const proto::Extent& extent);
  // Removes the bytes at and beyond `size`.
  void truncate(uint64_t size);
  void punch_hole(uint64_t begin, uint64_t end) { entries_.erase(begin, end); }

  // Returns the extents in [begin, end), clipped to it, by ascending offset.
  std::vector<proto::Extent> find_extents(uint64_t begin, uint64_t end) const;
  // Tests kMaxSegmentExtents and kMaxSegmentInlineBytes.
  bool is_segment_within_limits(uint64_t segment_index) const;

 private:
  struct Entry {
    Entry slice(uint64_t skipped_bytes, uint64_t length) const {
      return {slice_extent(extent, skipped_bytes, length)};
    }
    proto::Extent extent;
  };

  IntervalMap<Entry> entries_;
};

}  // namespace capfs
