#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <set>

#include "base/async.h"
#include "data/store/disk_monitor.h"
#include "data/store/segment_file.h"

namespace capfs {

// Separates the records that exist at one time from all later ones.
struct AppendPosition {
  bool is_after(const RecordLocation& location) const {
    const auto entry = next_slot_indices.find(location.segment_id);
    return location.segment_id < next_segment_id &&
           (entry == next_slot_indices.end() || location.slot_index < entry->second);
  }

  SegmentId next_segment_id = 0;
  std::map<SegmentId, uint32_t> next_slot_indices;  // Of the segments that take appends.
};

// Makes every change to the segment files: appends records with group commit, and frees deleted
// ones in the background. Owned by one event loop.
class SegmentWriter {
 public:
  // Runs on the loop, with the location of the durable record or the error.
  using AppendHandler = std::function<void(Result<RecordLocation>)>;

  SegmentWriter(EventLoop& loop, Disk& disk) : loop_(loop), disk_(disk), monitor_(loop, disk) {}

  // Registers a file that exists at start-up; call it for each before append_record(). A
  // `record_count` of nullopt only reserves the ID of an unreadable file, until a second call.
  void add_existing_segment(SegmentId segment_id, std::optional<size_t> record_count);

  void append_record(const ChunkKey& key, ChunkSlice chunk, AppendHandler handler);
  // Deletes the record, retrying until that succeeds. A crash may undo the deletion as a whole.
  void release_record(const RecordLocation& location);

  // Samples the disk's space in the background.
  void refresh_space();
  void set_space(DiskSpace space) { space_ = space; }
  // The last sample, less the unfinished appends.
  DiskSpace get_space() const;
  void request_probe() { monitor_.request_probe(); }
  // True if the DiskMonitor says so, or if an append is stuck.
  bool is_failing() const;
  // True if the last group commit was slow, or a running one already is.
  bool has_slow_appends() const;
  AppendPosition get_append_position() const;

 private:
  struct Append {
    ChunkKey key;
    ChunkSlice chunk;
    AppendHandler handler;
  };

  struct Segment {
    size_t record_count = 0;  // Includes `released_records`.
    uint32_t next_slot_index = kSlotCount;
    uint32_t next_offset = kSlotTableSize;
    uint32_t header_offset = kSlotTableSize;  // `next_offset` when the header was last written.
    bool is_busy = false;
    std::vector<RecordLocation> released_records;
  };

  // A sequence of group commits. Several overlap the copying of one with the sync of another.
  struct Stream {
    std::optional<SegmentId> segment_id;
    std::optional<TimePoint> batch_start_time;
  };
  static constexpr size_t kStreamCount = 4;

  void schedule_jobs();
  Task<> start_jobs();
  Task<> write_batch(Stream* stream);
  Task<> release_batch(SegmentId segment_id);
  Task<> sample_space();

  EventLoop& loop_;
  Disk& disk_;
  std::map<SegmentId, Segment> segments_;
  SegmentId next_segment_id_ = 1;
  std::array<Stream, kStreamCount> streams_;
  std::deque<Append> appends_;
  uint64_t unfinished_bytes_ = 0;
  Duration last_batch_duration_{};
  std::set<SegmentId> releasable_segment_ids_;
  SegmentId last_released_segment_id_ = 0;
  size_t release_job_count_ = 0;
  bool is_start_scheduled_ = false;
  DiskSpace space_;
  bool is_sampling_space_ = false;
  DiskMonitor monitor_;
  TaskScope tasks_;
};

}  // namespace capfs
