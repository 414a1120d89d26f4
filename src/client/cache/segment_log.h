#pragma once

#include "base/event_loop.h"
#include "client/cache/disk_index.h"

namespace capfs::cache {

enum class WritePurpose : uint8_t { kInsert, kSpill, kRelocate };

struct DiskLimits {
  uint64_t disk_bytes = 0;
  uint64_t spill_bytes = 0;
  // Bounds the memory of the index.
  uint64_t max_entry_count = 0;
};

// The segments in eviction order, and the accounting of their space. It does no I/O.
//
// Invariant: while callers allocate only what has_room() admits, the files take at most
// disk_bytes + spill_bytes. Eviction brings the unpinned segments down to disk_bytes.
class SegmentLog {
 public:
  struct Allocation {
    std::shared_ptr<Segment> segment;
    std::shared_ptr<SegmentFiles> files;
    uint32_t file_offset = 0;
    uint32_t slot_index = 0;
  };

  SegmentLog(const EventLoop& loop, Disk& disk, const Sha256& binding, const DiskLimits& limits)
      : loop_(loop), disk_(disk), binding_(binding), limits_(limits) {}

  // Adds the segments on the disk to this log and their entries to `index`. Blocks. After a failure
  // the log has no capacity.
  Result<void> load_segments(DiskIndex& index);

  // Returns false if no amount of eviction makes room for `extent`.
  bool can_ever_fit(const Extent& extent, WritePurpose purpose) const;
  bool has_room(const Extent& extent, WritePurpose purpose) const;
  // Returns true if eviction should run now, so that later writes need not wait for it.
  bool is_headroom_low() const;
  // Reserves space and an index slot. Call complete_write() when the write has ended.
  Allocation allocate_extent(const Extent& extent, WritePurpose purpose);
  void complete_write(Segment& segment, const Extent& extent);
  // Lowers the capacity for a while to what the disk has accepted, so that eviction frees space.
  void handle_full_disk();

  void pin_segment(Segment& segment);
  void unpin_segment(Segment& segment);

  std::vector<std::shared_ptr<Segment>> get_segments() const {
    return {queue_.begin(), queue_.end()};
  }
  // Returns the first segment that is neither pinned nor being written, or null.
  std::shared_ptr<Segment> find_victim() const;
  void move_to_back(Segment& segment) {
    queue_.splice(queue_.end(), queue_, segment.queue_position);
  }
  // Ends the allocations from `segment`.
  void seal_segment(const Segment& segment);
  // Requires a sealed segment whose files were removed.
  void erase_segment(Segment& segment);

  std::shared_ptr<SegmentFiles> get_files(Segment& segment);
  const DiskLimits& get_limits() const { return limits_; }
  uint64_t get_used_bytes() const { return used_bytes_; }
  uint64_t get_entry_count() const { return entry_count_; }
  bool has_pending_writes() const { return pending_write_bytes_ > 0; }

 private:
  // A file system serializes the buffered writes to one file, so large extents go to the first
  // of several files that has the fewest writes in progress.
  static constexpr size_t kStripeCount = 8;

  // A segment that takes appends, with its files held open.
  struct Stream {
    std::shared_ptr<Segment> segment;
    std::shared_ptr<SegmentFiles> files;
  };

  std::shared_ptr<Segment> add_segment(uint64_t segment_id);
  Stream& select_stream(const Extent& extent, WritePurpose purpose);
  int64_t get_total_capacity() const;
  int64_t get_clean_capacity() const;
  int64_t get_segment_size(WritePurpose purpose) const;
  int64_t get_available_bytes(WritePurpose purpose) const;

  const EventLoop& loop_;
  Disk& disk_;
  Sha256 binding_;
  DiskLimits limits_;
  std::list<std::shared_ptr<Segment>> queue_;
  // One for small clean extents, then the stripes for large ones, then the stripes for spills.
  std::array<Stream, 1 + (2 * kStripeCount)> streams_;
  uint64_t next_segment_id_ = 0;
  int64_t used_bytes_ = 0;
  int64_t pinned_bytes_ = 0;
  int64_t pending_write_bytes_ = 0;
  uint64_t entry_count_ = 0;
  int64_t full_disk_bytes_ = 0;
  TimePoint full_disk_expiry_ = TimePoint::min();
};

}  // namespace capfs::cache
