#include "client/cache/segment_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace capfs::cache {
namespace {

constexpr int64_t kMinSegmentSize = 4 * kKiB;
constexpr int64_t kMaxSegmentSize = 256 * kMiB;
constexpr int64_t kCleanSegmentCount = 64;
// Each pinned segment holds two file descriptors.
constexpr int64_t kSpillSegmentCount = 128;
// Keeps sums of capacities within int64_t.
constexpr uint64_t kMaxCapacity = uint64_t{1} << 60;
constexpr Duration kFullDiskRetryInterval = 10s;

int64_t get_allocated_size(const Extent& extent) {
  return int64_t{extent.get_stored_size()} + kIndexSlotSize;
}

}  // namespace

Result<void> SegmentLog::load_segments(DiskIndex& index) {
  limits_.disk_bytes = std::min(limits_.disk_bytes, kMaxCapacity);
  limits_.spill_bytes = std::min(limits_.spill_bytes, kMaxCapacity);
  const Result<std::vector<uint64_t>> segment_ids = list_segments(disk_, binding_);
  if (!segment_ids) {
    limits_ = {};
    return tl::unexpected(segment_ids.error());
  }
  for (const uint64_t segment_id : *segment_ids) {
    Segment& segment = *add_segment(segment_id);
    const Result<SegmentFiles::Content> content = get_files(segment)->load_index();
    if (content) {
      segment.byte_count = content->byte_count;
      for (const IndexSlot& slot : content->slots) {
        if (entry_count_ + segment.next_slot_index >= limits_.max_entry_count) break;
        index.add_entry(segment, slot);
        ++segment.next_slot_index;
      }
      segment.block_checksums.shrink_to_fit();
    } else {
      spdlog::warn("disk cache: dropped segment_id={}: {}", segment_id, content.error().format());
      // The size is unknown, so charge the largest possible until eviction removes the files.
      segment.byte_count = get_segment_size(WritePurpose::kSpill) + kMaxRecordSize;
      queue_.splice(queue_.begin(), queue_, segment.queue_position);
    }
    used_bytes_ += segment.byte_count;
    entry_count_ += segment.next_slot_index;
  }
  return {};
}

std::shared_ptr<Segment> SegmentLog::add_segment(uint64_t segment_id) {
  auto segment = std::make_shared<Segment>();
  segment->segment_id = segment_id;
  segment->queue_position = queue_.insert(queue_.end(), segment);
  next_segment_id_ = segment_id + 1;
  return segment;
}

std::shared_ptr<SegmentFiles> SegmentLog::get_files(Segment& segment) {
  std::shared_ptr<SegmentFiles> files = segment.open_files.lock();
  if (!files) {
    files =
        std::make_shared<SegmentFiles>(disk_, format_segment_name(binding_, segment.segment_id));
    segment.open_files = files;
  }
  return files;
}

int64_t SegmentLog::get_total_capacity() const {
  const int64_t configured_bytes = limits_.disk_bytes + limits_.spill_bytes;
  if (loop_.get_time() >= full_disk_expiry_) return configured_bytes;
  return std::min(configured_bytes, full_disk_bytes_);
}

int64_t SegmentLog::get_clean_capacity() const {
  return std::min<int64_t>(limits_.disk_bytes, get_total_capacity());
}

int64_t SegmentLog::get_segment_size(WritePurpose purpose) const {
  int64_t size = get_clean_capacity() / kCleanSegmentCount;
  if (purpose == WritePurpose::kSpill) {
    size = std::max(
        size, std::min<int64_t>(limits_.spill_bytes, get_total_capacity()) / kSpillSegmentCount);
  }
  return std::clamp(size, kMinSegmentSize, kMaxSegmentSize);
}

int64_t SegmentLog::get_available_bytes(WritePurpose purpose) const {
  const int64_t total_available = get_total_capacity() - used_bytes_;
  if (purpose == WritePurpose::kSpill) return total_available;
  const int64_t available =
      std::min<int64_t>(total_available, limits_.disk_bytes - (used_bytes_ - pinned_bytes_));
  // Inserts leave one segment's worth for the hot entries of the next victim.
  return purpose == WritePurpose::kInsert ? available - get_segment_size(purpose) : available;
}

bool SegmentLog::can_ever_fit(const Extent& extent, WritePurpose purpose) const {
  const int64_t unpinned_capacity = get_total_capacity() - pinned_bytes_;
  if (purpose == WritePurpose::kSpill) return get_allocated_size(extent) <= unpinned_capacity;
  return get_allocated_size(extent) + get_segment_size(purpose) <=
         std::min(unpinned_capacity, get_clean_capacity());
}

bool SegmentLog::has_room(const Extent& extent, WritePurpose purpose) const {
  // A relocation replaces an entry that is about to be erased.
  return get_allocated_size(extent) <= get_available_bytes(purpose) &&
         (entry_count_ < limits_.max_entry_count || purpose == WritePurpose::kRelocate);
}

bool SegmentLog::is_headroom_low() const {
  return used_bytes_ > pinned_bytes_ &&
         (get_available_bytes(WritePurpose::kInsert) < get_segment_size(WritePurpose::kInsert) ||
          entry_count_ > limits_.max_entry_count - (limits_.max_entry_count / kCleanSegmentCount));
}

SegmentLog::Stream& SegmentLog::select_stream(const Extent& extent, WritePurpose purpose) {
  const size_t group_index = purpose == WritePurpose::kSpill ? 1 : 0;
  if (group_index == 0 && !extent.is_padded()) return streams_[0];
  const auto stripes = std::span(streams_).subspan(1 + (group_index * kStripeCount), kStripeCount);
  return *std::ranges::min_element(stripes, {}, [](const Stream& stream) {
    return stream.segment ? stream.segment->pending_write_count : 0;
  });
}

SegmentLog::Allocation SegmentLog::allocate_extent(const Extent& extent, WritePurpose purpose) {
  Stream& stream = select_stream(extent, purpose);
  if (!stream.segment) {
    stream.segment = add_segment(next_segment_id_);
    stream.files = get_files(*stream.segment);
  }
  Segment& segment = *stream.segment;
  Allocation allocation{stream.segment, stream.files, segment.next_file_offset,
                        segment.next_slot_index};
  const int64_t size = get_allocated_size(extent);
  segment.next_file_offset += extent.get_stored_size();
  ++segment.next_slot_index;
  ++segment.pending_write_count;
  segment.byte_count += size;
  used_bytes_ += size;
  pending_write_bytes_ += size;
  if (segment.pin_count > 0) pinned_bytes_ += size;
  ++entry_count_;
  move_to_back(segment);
  if (std::cmp_greater_equal(segment.byte_count, get_segment_size(purpose)) ||
      segment.next_slot_index >=
          std::min<uint64_t>(kMaxSlotCount, limits_.max_entry_count / kCleanSegmentCount)) {
    stream = {};
  }
  return allocation;
}

void SegmentLog::complete_write(Segment& segment, const Extent& extent) {
  --segment.pending_write_count;
  pending_write_bytes_ -= get_allocated_size(extent);
}

void SegmentLog::handle_full_disk() {
  full_disk_bytes_ = std::min(get_total_capacity(), used_bytes_ - pending_write_bytes_);
  full_disk_expiry_ = loop_.get_time() + kFullDiskRetryInterval;
}

void SegmentLog::pin_segment(Segment& segment) {
  if (segment.pin_count++ == 0) pinned_bytes_ += segment.byte_count;
}

void SegmentLog::unpin_segment(Segment& segment) {
  if (--segment.pin_count == 0) pinned_bytes_ -= segment.byte_count;
}

std::shared_ptr<Segment> SegmentLog::find_victim() const {
  const auto victim = std::ranges::find_if(queue_, &Segment::is_removable);
  return victim == queue_.end() ? nullptr : *victim;
}

void SegmentLog::seal_segment(const Segment& segment) {
  for (Stream& stream : streams_) {
    if (stream.segment.get() == &segment) stream = {};
  }
}

void SegmentLog::erase_segment(Segment& segment) {
  used_bytes_ -= segment.byte_count;
  entry_count_ -= segment.next_slot_index;
  queue_.erase(segment.queue_position);
}

}  // namespace capfs::cache
