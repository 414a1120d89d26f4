#include "data/store/segment_file.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace capfs {
namespace {

// Smaller records share one device write at the sync, which is faster than a direct write for each.
constexpr uint32_t kMinDirectRecordSize = 128 * kKiB;
static_assert(kRecordAlignment % kDirectIoAlignment == 0);

Result<std::shared_ptr<DiskFile>> open_segment(Disk& disk, SegmentId segment_id,
                                               OpenMode mode = OpenMode::kExisting) {
  return disk.open_file(get_segment_path(segment_id), mode);
}

Result<void> write_slots(DiskFile& file, uint32_t first_slot_index, std::string_view bytes) {
  return file.write(first_slot_index * kSlotSize, std::array{bytes});
}

Result<void> fill_slots(DiskFile& file, std::span<const uint32_t> slot_indices, char byte) {
  const std::string bytes(kSlotSize, byte);
  for (const uint32_t slot_index : slot_indices) {
    CAPFS_RETURN_IF_ERROR(write_slots(file, slot_index, bytes));
  }
  return {};
}

Result<void> write_record(DiskFile& file, const SlotEntry& entry, const ChunkSlice& chunk) {
  const std::string metadata = encode_record_metadata(entry.key, chunk);
  static constexpr std::array<char, kRecordAlignment> kPadding{};
  const Buffer payload = chunk.get_payload().bytes;
  const uint32_t allocated_size = entry.location.get_allocated_size();
  const size_t padding_size =
      allocated_size < kMinDirectRecordSize ? 0 : allocated_size - metadata.size() - payload.size();
  return file.write(entry.location.offset,
                    std::array{std::string_view(metadata), payload.get_view(),
                               std::string_view(kPadding.data(), padding_size)});
}

// Returns false if the record is damaged. After a failed sync the kernel marks the pages clean, so
// a record can be readable although no later sync would store it. Writing it again makes it dirty.
Result<bool> rewrite_intact_record(Disk& disk, DiskFile& file, const SlotEntry& entry) {
  const Result<ChunkSlice> chunk = read_whole_record(disk, entry);
  if (has_error(chunk, ErrorCode::kCorrupt)) return false;
  CAPFS_RETURN_IF_ERROR(chunk);
  CAPFS_RETURN_IF_ERROR(write_record(file, entry, *chunk));
  CAPFS_RETURN_IF_ERROR(write_slots(file, entry.location.slot_index, encode_slot(entry)));
  return true;
}

Result<std::vector<std::string>> list_or_create_directory(Disk& disk) {
  Result<std::vector<std::string>> names = disk.list_directory(kSegmentDirectory);
  if (names && !names->empty()) return names;
  CAPFS_RETURN_IF_ERROR(disk.create_directory(kSegmentDirectory));
  CAPFS_RETURN_IF_ERROR(disk.sync_directory(""));
  return disk.list_directory(kSegmentDirectory);
}

struct FileRange {
  uint64_t begin;
  uint64_t end;
};

// The first sync keeps a valid slot from ever describing a hole. The second keeps the tombstones,
// which make recovery punch the holes again, until the holes are durable.
Result<void> free_slots(DiskFile& file, std::span<const uint32_t> slot_indices,
                        std::span<const FileRange> ranges) {
  CAPFS_RETURN_IF_ERROR(fill_slots(file, slot_indices, kTombstoneByte));
  CAPFS_RETURN_IF_ERROR(file.sync());
  for (const FileRange& range : ranges) {
    CAPFS_RETURN_IF_ERROR(file.punch_hole(range.begin, range.end - range.begin));
  }
  CAPFS_RETURN_IF_ERROR(file.sync());
  return fill_slots(file, slot_indices, kFreeSlotByte);
}

// `entries` ascend by offset and do not overlap.
std::vector<FileRange> find_unused_ranges(std::span<const SlotEntry> entries, uint64_t file_size) {
  std::vector<FileRange> ranges;
  uint64_t offset = kSlotTableSize;
  for (const SlotEntry& entry : entries) {
    if (offset < entry.location.offset) ranges.push_back({offset, entry.location.offset});
    offset = entry.location.get_end_offset();
  }
  if (offset < file_size) ranges.push_back({offset, file_size});
  return ranges;
}

}  // namespace

std::string get_segment_path(SegmentId segment_id) {
  return fmt::format("{}/{:010}", kSegmentDirectory, segment_id);
}

Result<std::vector<SegmentId>> list_segments(Disk& disk) {
  // Segments exist only in a durable directory, and a disk that takes no writes must list them.
  CAPFS_ASSIGN_OR_RETURN(const auto names, list_or_create_directory(disk));
  std::vector<SegmentId> segment_ids;
  for (const std::string& name : names) {
    SegmentId segment_id = 0;
    std::from_chars(name.data(), name.data() + name.size(), segment_id);
    if (get_segment_path(segment_id) == fmt::format("{}/{}", kSegmentDirectory, name)) {
      segment_ids.push_back(segment_id);
    }
  }
  return segment_ids;
}

Result<void> create_segment(Disk& disk, SegmentId segment_id) {
  CAPFS_ASSIGN_OR_RETURN(const auto file,
                         disk.open_file(get_segment_path(segment_id), OpenMode::kCreateEmpty));
  // The whole table is allocated now, so that a tombstone needs no free space.
  std::string table = encode_segment_header(segment_id, 1);
  table.resize(kSlotTableSize, kFreeSlotByte);
  CAPFS_RETURN_IF_ERROR(write_slots(*file, 0, table));
  return disk.sync_directory(kSegmentDirectory);
}

Result<void> append_records(Disk& disk, std::span<const NewRecord> records, bool updates_header) {
  const RecordLocation& first = records.front().entry.location;
  CAPFS_ASSIGN_OR_RETURN(const auto file, open_segment(disk, first.segment_id));
  file->bypass_page_cache();
  std::string slots;
  for (const auto& [entry, chunk] : records) {
    CAPFS_RETURN_IF_ERROR(write_record(*file, entry, chunk));
    slots += encode_slot(entry);
  }
  CAPFS_RETURN_IF_ERROR(write_slots(*file, first.slot_index, slots));
  if (updates_header) {
    CAPFS_RETURN_IF_ERROR(
        write_slots(*file, 0, encode_segment_header(first.segment_id, first.slot_index)));
  }
  CAPFS_RETURN_IF_ERROR(file->sync());
  if (records.back().entry.location.slot_index + 1 == kSlotCount) {
    // Without this header, recovery only has more records to verify.
    std::ignore = write_slots(*file, 0, encode_segment_header(first.segment_id, kSlotCount));
  }
  return {};
}

Result<ChunkSlice> read_record(Disk& disk, const SlotEntry& entry, BlockRange blocks,
                               PageCacheUse page_cache_use) {
  CAPFS_ASSIGN_OR_RETURN(const auto file,
                         open_segment(disk, entry.location.segment_id, OpenMode::kReadOnly));
  if (page_cache_use == PageCacheUse::kBypass) file->bypass_page_cache();
  return decode_record(*file, entry, blocks);
}

Result<ChunkSlice> read_whole_record(Disk& disk, const SlotEntry& entry) {
  return read_record(disk, entry, {0, get_block_count(entry.location.chunk_size)},
                     PageCacheUse::kBypass);
}

Result<ChunkSlice> verify_stored_entry(Disk& disk, const SlotEntry& entry) {
  const RecordLocation& location = entry.location;
  CAPFS_ASSIGN_OR_RETURN(const auto file,
                         open_segment(disk, location.segment_id, OpenMode::kReadOnly));
  file->require_device_reads();
  CAPFS_ASSIGN_OR_RETURN(const Buffer bytes,
                         file->read(uint64_t{location.slot_index} * kSlotSize, kSlotSize));
  if (bytes.get_view() != encode_slot(entry)) {
    return make_error(ErrorCode::kCorrupt, "slot_index={} of segment_id={} differs from the index",
                      location.slot_index, location.segment_id);
  }
  return decode_record(*file, entry, {0, get_block_count(location.chunk_size)});
}

Result<void> release_records(Disk& disk, std::span<const RecordLocation> locations) {
  CAPFS_ASSIGN_OR_RETURN(const auto file, open_segment(disk, locations.front().segment_id));
  std::vector<RecordLocation> sorted_locations(locations.begin(), locations.end());
  std::ranges::sort(sorted_locations, {}, &RecordLocation::offset);
  std::vector<uint32_t> slot_indices;
  std::vector<FileRange> ranges;
  for (const RecordLocation& location : sorted_locations) {
    slot_indices.push_back(location.slot_index);
    if (ranges.empty() || ranges.back().end != location.offset) {
      ranges.push_back({location.offset, location.offset});
    }
    ranges.back().end = location.get_end_offset();
  }
  return free_slots(*file, slot_indices, ranges);
}

Result<std::vector<SlotEntry>> read_slot_table(Disk& disk, SegmentId segment_id) {
  CAPFS_ASSIGN_OR_RETURN(const auto file, open_segment(disk, segment_id, OpenMode::kReadOnly));
  CAPFS_ASSIGN_OR_RETURN(const Buffer table, file->read(0, kSlotTableSize));
  std::vector<SlotEntry> entries;
  for (uint32_t index = 1; index < table.size() / kSlotSize; ++index) {
    if (const auto entry =
            decode_slot(segment_id, index, table.get_view().substr(index * kSlotSize))) {
      entries.push_back(*entry);
    }
  }
  return entries;
}

Result<std::vector<SlotEntry>> recover_segment(Disk& disk, SegmentId segment_id) {
  CAPFS_ASSIGN_OR_RETURN(const auto file, open_segment(disk, segment_id));
  CAPFS_ASSIGN_OR_RETURN(const uint64_t file_size, file->get_size());
  CAPFS_ASSIGN_OR_RETURN(const Buffer table, file->read(0, kSlotTableSize));
  const uint32_t synced_count = decode_segment_header(segment_id, table.get_view()).value_or(1);

  std::vector<SlotEntry> entries;
  std::vector<uint32_t> invalid_slot_indices;
  for (uint32_t index = 1; index < table.size() / kSlotSize; ++index) {
    const std::string_view bytes = table.get_view().substr(index * kSlotSize, kSlotSize);
    if (bytes.find_first_not_of(kFreeSlotByte) == std::string_view::npos) continue;
    const std::optional<SlotEntry> entry = decode_slot(segment_id, index, bytes);
    const uint64_t minimum_offset = entries.empty() ? 0 : entries.back().location.get_end_offset();
    bool is_valid = entry && entry->location.offset >= minimum_offset &&
                    entry->location.get_end_offset() < file_size + kRecordAlignment;
    if (is_valid && index >= synced_count) {
      CAPFS_ASSIGN_OR_RETURN(is_valid, rewrite_intact_record(disk, *file, *entry));
    }
    if (is_valid) {
      entries.push_back(*entry);
    } else {
      invalid_slot_indices.push_back(index);
    }
  }
  if (entries.empty() || (synced_count >= kSlotCount && invalid_slot_indices.empty())) {
    return entries;
  }

  CAPFS_RETURN_IF_ERROR(file->sync());
  Result<void> cleanup =
      free_slots(*file, invalid_slot_indices, find_unused_ranges(entries, file_size));
  if (cleanup) cleanup = write_slots(*file, 0, encode_segment_header(segment_id, kSlotCount));
  if (!cleanup) {
    spdlog::warn("cleanup of segment_id={} failed: {}", segment_id, cleanup.error().message);
  }
  return entries;
}

}  // namespace capfs
