#pragma once

// The encoding of a segment file, as docs/formats/chunk-store.md specifies it. The decoders accept
// arbitrary bytes.

#include <optional>
#include <string>
#include <string_view>

#include "data/store/chunk_key.h"
#include "protocol/chunk.h"

namespace capfs {

using SegmentId = uint32_t;

// Also that of the disk identity. A record of an earlier version is a valid record of this one.
inline constexpr uint32_t kStoreFormatVersion = 3;
inline constexpr uint32_t kOldestStoreFormatVersion = 1;
inline constexpr uint32_t kSlotSize = 64;
// Slot 0 holds the header, and each further slot describes one record.
inline constexpr uint32_t kSlotCount = 1024;
inline constexpr uint32_t kSlotTableSize = kSlotCount * kSlotSize;
inline constexpr uint32_t kRecordAlignment = 4 * kKiB;
inline constexpr char kFreeSlotByte = '\x00';
inline constexpr char kTombstoneByte = '\xff';

// The position of a chunk's record. Two records never have the same location.
struct RecordLocation {
  // Sets the fields that depend on the whole `chunk`.
  static RecordLocation describe_chunk(const ChunkSlice& chunk);

  uint32_t get_metadata_size() const;
  uint32_t get_data_size() const { return chunk_size - saved_bytes; }
  // Includes the padding.
  uint32_t get_allocated_size() const;
  uint64_t get_end_offset() const { return uint64_t{offset} + get_allocated_size(); }
  bool operator==(const RecordLocation&) const = default;

  SegmentId segment_id = 0;
  uint32_t slot_index = 0;
  uint32_t offset = 0;
  uint32_t chunk_size = 0;
  uint32_t digest_prefix = 0;
  uint32_t saved_bytes = 0;  // By the encoding of the blocks.
  uint32_t piece_list_size = 0;
};

struct SlotEntry {
  ChunkKey key;
  RecordLocation location;
};

uint32_t get_digest_prefix(const Digest& digest);

// The slots below `synced_slot_count`, and their records, were durable before this header existed.
std::string encode_segment_header(SegmentId segment_id, uint32_t synced_slot_count);
// Returns `synced_slot_count`, or nullopt if the header is damaged.
std::optional<uint32_t> decode_segment_header(SegmentId segment_id, std::string_view bytes);

std::string encode_slot(const SlotEntry& entry);
// Returns nullopt for a free, deleted or damaged slot.
std::optional<SlotEntry> decode_slot(SegmentId segment_id, uint32_t slot_index,
                                     std::string_view bytes);

// Returns the part of a record that precedes the data. `chunk` is a whole chunk.
std::string encode_record_metadata(const ChunkKey& key, const ChunkSlice& chunk);
// Reads the payload of `blocks`, a non-empty range within the chunk, and does not decode it. Fails
// with kCorrupt unless the record belongs to `entry` and those blocks are intact.
Result<ChunkSlice> decode_record(DiskFile& file, const SlotEntry& entry, BlockRange blocks);

}  // namespace capfs
