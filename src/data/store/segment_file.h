#pragma once

// Blocking operations on segment files. Reads may run at any time. At most one other operation may
// run on a segment, so that the caller of a sync is the one that sees its error.

#include <vector>

#include "base/disk.h"
#include "data/store/segment_format.h"

namespace capfs {

inline constexpr const char* kSegmentDirectory = "segments";

struct NewRecord {
  SlotEntry entry;
  ChunkSlice chunk;
};

std::string get_segment_path(SegmentId segment_id);

// Returns the IDs in ascending order. Creates the directory if it is missing.
Result<std::vector<SegmentId>> list_segments(Disk& disk);

// Durably creates an empty segment.
Result<void> create_segment(Disk& disk, SegmentId segment_id);

// Durably writes `records`, which have consecutive slots in one segment. `updates_header` records
// that the preceding slots are synced, which shortens recovery. After an error the caller must
// release the records and append no more to the segment.
Result<void> append_records(Disk& disk, std::span<const NewRecord> records, bool updates_header);

// Whether a read leaves the record in the kernel's page cache. Both use the pages that are there.
enum class PageCacheUse : uint8_t { kBypass, kFill };

// Fails with kCorrupt if a checksum does not match. `blocks` must be within the chunk.
Result<ChunkSlice> read_record(Disk& disk, const SlotEntry& entry, BlockRange blocks,
                               PageCacheUse page_cache_use);
Result<ChunkSlice> read_whole_record(Disk& disk, const SlotEntry& entry);
// Reads the slot and the record from the device, not the page cache. Fails with kCorrupt if the
// slot differs from `entry`, or the record is damaged.
Result<ChunkSlice> verify_stored_entry(Disk& disk, const SlotEntry& entry);

// Durably deletes records of one segment and frees their storage. Needs no free space. Idempotent.
Result<void> release_records(Disk& disk, std::span<const RecordLocation> locations);

// Returns the valid slots without changing the segment. Their records may be neither intact nor
// durable.
Result<std::vector<SlotEntry>> read_slot_table(Disk& disk, SegmentId segment_id);

// Returns the entries whose records are complete and durable, and frees what an interrupted append
// or deletion left behind. The caller must append no more to the segment.
Result<std::vector<SlotEntry>> recover_segment(Disk& disk, SegmentId segment_id);

}  // namespace capfs
