#pragma once

#include <map>

#include "base/async.h"
#include "client/client.h"
#include "fuse/nodes/spool_file.h"

namespace capfs::fuse {

// Passes the content of a spool file to Client::write(), one segment at a time. It remembers a hash
// of each block, because nothing reports a change. Owned by the event loop.
class SpoolCopier {
 public:
  // The file of `handle` has the size of `file`, and neither has data.
  SpoolCopier(EventLoop& loop, Client& client, InodeId inode_id, FileHandle handle,
              std::shared_ptr<const SpoolFile> file, Counter& copied_bytes);

  // Copies the segments that the writer seems to have left. Only an optimization, which misses
  // overwrites. Returns false if a further call is useless until the spool file grows.
  Task<Result<bool>> copy_settled_segments();
  // Hashes the whole spool file. On success, the client has each write that preceded the call.
  Task<Result<void>> copy_all_changes();
  // True, for good, after an error of the spool's disk.
  bool has_failed() const { return has_failed_; }

 private:
  using Hash = std::pair<uint64_t, uint64_t>;
  // The data of each segment that has some, by its index.
  using SegmentRanges = std::map<uint64_t, RangeSet>;

  struct CopiedSegment {
    RangeSet ranges;                 // The client has no other data in this segment.
    std::vector<Hash> block_hashes;  // Empty if the client's bytes are unknown.
    size_t extent_count = 0;         // An upper bound.
  };
  struct SegmentContent {
    uint64_t index = 0;
    RangeSet ranges;
    std::vector<std::pair<uint64_t, Buffer>> parts;  // By offset.
    std::vector<Hash> block_hashes;
  };

  static Result<SegmentContent> read_segment(const SpoolFile& file, uint64_t index,
                                             const RangeSet& ranges);
  // Returns the data of `content` in the blocks that differ from `copy`.
  static RangeSet find_changes(const CopiedSegment& copy, const SegmentContent& content);
  Task<Result<SegmentRanges>> find_segments(uint64_t first_index);
  Task<Result<void>> copy_segments(SegmentRanges segments);
  Task<Result<void>> write_segment(SegmentContent content);
  Task<Result<void>> truncate_copy(uint64_t size);
  // Records a failure in `result` as one of the spool's disk.
  template <typename Value>
  Result<Value> check_disk_result(Result<Value> result);

  EventLoop& loop_;
  Client& client_;
  const InodeId inode_id_;
  const FileHandle handle_;
  const std::shared_ptr<const SpoolFile> file_;
  Counter& copied_bytes_;
  Semaphore lock_;
  std::map<uint64_t, CopiedSegment> segments_;  // By index.
  uint64_t copied_size_;
  // Each earlier segment has been copied without a hole.
  uint64_t first_partial_index_ = 0;
  SegmentRanges unsettled_segments_;
  bool has_failed_ = false;
};

}  // namespace capfs::fuse
