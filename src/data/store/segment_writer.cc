#include "data/store/segment_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace capfs {
namespace {

constexpr uint64_t kMaxBatchBytes = 8 * kMiB;
// Bounds the bytes of one segment that recovery must verify, together with kMaxBatchBytes.
constexpr uint64_t kHeaderUpdateBytes = 16 * kMiB;
constexpr size_t kMaxReleaseJobCount = 2;
constexpr Duration kReleaseRetryDelay = 1s;
// Half of the latency at which a primary calls a member late: an append may wait for two batches.
constexpr Duration kMinSlowBatchDuration = 250ms;

uint32_t get_allocated_size(const ChunkSlice& chunk) {
  return RecordLocation::describe_chunk(chunk).get_allocated_size();
}

}  // namespace

void SegmentWriter::add_existing_segment(SegmentId segment_id, std::optional<size_t> record_count) {
  next_segment_id_ = std::max(next_segment_id_, segment_id + 1);
  if (!record_count) return;
  segments_[segment_id].record_count = *record_count;
  if (*record_count != 0) return;
  releasable_segment_ids_.insert(segment_id);
  schedule_jobs();
}

void SegmentWriter::append_record(const ChunkKey& key, ChunkSlice chunk, AppendHandler handler) {
  unfinished_bytes_ += get_allocated_size(chunk);
  appends_.push_back({key, std::move(chunk), std::move(handler)});
  schedule_jobs();
}

void SegmentWriter::release_record(const RecordLocation& location) {
  segments_.at(location.segment_id).released_records.push_back(location);
  releasable_segment_ids_.insert(location.segment_id);
  schedule_jobs();
}

void SegmentWriter::refresh_space() {
  if (!std::exchange(is_sampling_space_, true)) tasks_.spawn(sample_space());
}

DiskSpace SegmentWriter::get_space() const {
  return {space_.total_bytes,
          space_.available_bytes - std::min(space_.available_bytes, unfinished_bytes_)};
}

bool SegmentWriter::is_failing() const {
  return monitor_.is_failing() || std::ranges::any_of(streams_, [&](const Stream& stream) {
           return stream.batch_start_time && monitor_.is_stuck(*stream.batch_start_time);
         });
}

bool SegmentWriter::has_slow_appends() const {
  return last_batch_duration_ >= kMinSlowBatchDuration ||
         std::ranges::any_of(streams_, [&](const Stream& stream) {
           return stream.batch_start_time &&
                  loop_.get_time() - *stream.batch_start_time >= kMinSlowBatchDuration;
         });
}

AppendPosition SegmentWriter::get_append_position() const {
  AppendPosition position{.next_segment_id = next_segment_id_};
  for (const Stream& stream : streams_) {
    const auto segment = stream.segment_id ? segments_.find(*stream.segment_id) : segments_.end();
    if (segment == segments_.end()) continue;
    position.next_slot_indices[segment->first] = segment->second.next_slot_index;
  }
  return position;
}

// Deferred, so that the changes of one callback form one batch.
void SegmentWriter::schedule_jobs() {
  if (!std::exchange(is_start_scheduled_, true)) tasks_.spawn(start_jobs());
}

Task<> SegmentWriter::start_jobs() {
  co_await yield_to_loop(loop_);
  is_start_scheduled_ = false;
  // Deletions go first, because a busy stream would otherwise never leave its segment idle.
  // The order is round-robin, so that segments whose deletions always fail starve no others.
  auto id = releasable_segment_ids_.upper_bound(last_released_segment_id_);
  for (size_t count = releasable_segment_ids_.size();
       count > 0 && release_job_count_ < kMaxReleaseJobCount; --count) {
    if (id == releasable_segment_ids_.end()) id = releasable_segment_ids_.begin();
    if (segments_.at(*id).is_busy) {
      ++id;
      continue;
    }
    last_released_segment_id_ = *id;
    tasks_.spawn(release_batch(*id));
    id = releasable_segment_ids_.erase(id);
  }
  for (Stream& stream : streams_) {
    if (appends_.empty()) co_return;
    auto segment = stream.segment_id ? segments_.find(*stream.segment_id) : segments_.end();
    if (stream.batch_start_time) continue;
    if (segment == segments_.end() || segment->second.next_slot_index == kSlotCount) {
      stream.segment_id = next_segment_id_++;
      segment = segments_.emplace(*stream.segment_id, Segment{.next_slot_index = 1}).first;
    }
    if (!segment->second.is_busy) tasks_.spawn(write_batch(&stream));
  }
}

Task<> SegmentWriter::write_batch(Stream* stream) {
  const SegmentId segment_id = *stream->segment_id;
  Segment& segment = segments_.at(segment_id);
  const bool is_new = segment.next_slot_index == 1;
  const uint32_t start_offset = segment.next_offset;
  const bool updates_header = start_offset - segment.header_offset >= kHeaderUpdateBytes;
  if (updates_header) segment.header_offset = start_offset;

  const auto records = std::make_shared<std::vector<NewRecord>>();
  std::vector<AppendHandler> handlers;
  for (; !appends_.empty() && segment.next_slot_index < kSlotCount &&
         segment.next_offset - start_offset < kMaxBatchBytes;
       appends_.pop_front()) {
    Append& append = appends_.front();
    RecordLocation location = RecordLocation::describe_chunk(append.chunk);
    location.segment_id = segment_id;
    location.slot_index = segment.next_slot_index++;
    location.offset = segment.next_offset;
    segment.next_offset += location.get_allocated_size();
    records->push_back({{append.key, location}, std::move(append.chunk)});
    handlers.push_back(std::move(append.handler));
  }
  segment.record_count += records->size();
  segment.is_busy = true;
  stream->batch_start_time = loop_.get_time();

  const Result<void> result = co_await run_offloaded(
      loop_, WorkKind::kDisk, [&disk = disk_, records, segment_id, is_new, updates_header] {
        const Result<void> creation = is_new ? create_segment(disk, segment_id) : Result<void>();
        return creation ? append_records(disk, *records, updates_header) : creation;
      });

  segment.is_busy = false;
  last_batch_duration_ = loop_.get_time() - *stream->batch_start_time;
  stream->batch_start_time.reset();
  const uint64_t batch_bytes = segment.next_offset - start_offset;
  unfinished_bytes_ -= batch_bytes;
  space_.available_bytes -= std::min(space_.available_bytes, batch_bytes);
  monitor_.record_append(result);
  if (!result) {
    spdlog::warn("append to segment_id={} failed: {}", segment_id, result.error().message);
    segment.next_slot_index = kSlotCount;
    for (const NewRecord& record : *records) release_record(record.entry.location);
  }
  for (size_t index = 0; index < handlers.size(); ++index) {
    handlers[index](result ? Result<RecordLocation>((*records)[index].entry.location)
                           : tl::unexpected(result.error()));
  }
  schedule_jobs();
}

Task<> SegmentWriter::release_batch(SegmentId segment_id) {
  Segment& segment = segments_.at(segment_id);
  const std::vector<RecordLocation> locations = std::exchange(segment.released_records, {});
  const bool removes_file = locations.size() == segment.record_count;
  if (removes_file) segment.next_slot_index = kSlotCount;
  segment.is_busy = true;
  ++release_job_count_;

  const Result<void> result = co_await run_offloaded(
      loop_, WorkKind::kDisk, [&disk = disk_, locations, segment_id, removes_file] {
        return removes_file ? disk.remove(get_segment_path(segment_id))
                            : release_records(disk, locations);
      });

  if (!result && result.error().code != ErrorCode::kNotFound) {
    spdlog::warn("deletion in segment_id={} failed: {}", segment_id, result.error().message);
    segment.next_slot_index = kSlotCount;
    co_await sleep_for(loop_, kReleaseRetryDelay);
    for (const RecordLocation& location : locations) release_record(location);
    releasable_segment_ids_.insert(segment_id);
  } else {
    segment.record_count -= locations.size();
  }
  segment.is_busy = false;
  if (segment.record_count == 0 && !releasable_segment_ids_.contains(segment_id)) {
    segments_.erase(segment_id);
  }
  --release_job_count_;
  refresh_space();
  schedule_jobs();
}

Task<> SegmentWriter::sample_space() {
  const Result<DiskSpace> space =
      co_await run_offloaded(loop_, WorkKind::kDisk, [&disk = disk_] { return disk.get_space(); });
  if (space) space_ = *space;
  is_sampling_space_ = false;
}

}  // namespace capfs
