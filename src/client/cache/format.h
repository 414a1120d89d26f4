#pragma once

// The disk cache's format, which docs/formats/disk-cache.md specifies.

#include <array>
#include <optional>
#include <string>

#include "protocol/chunk.h"

namespace capfs::cache {

inline constexpr uint8_t kFormatVersion = 3;
inline constexpr uint32_t kMaxRecordSize = 8 * kMiB;
inline constexpr uint32_t kMaxBlockCount = kMaxChunkSize / kBlockSize;
inline constexpr uint32_t kIndexSlotSize = 120;
inline constexpr uint32_t kVersion1IndexSlotSize = 112;
// From this stored size on, an extent is padded to a multiple of kDirectIoAlignment.
inline constexpr uint32_t kMinPaddedExtentSize = 128 * kKiB;
inline constexpr uint32_t kMaxSlotCount = 8192;  // Per segment.
inline constexpr uint64_t kMaxSegmentId = uint64_t{1} << 62;

// A record is stored like a chunk that has one block of any size.
enum class EntryKind : uint8_t { kChunk = 1, kRecord = 2 };

struct EntryKey {
  Digest digest{};
  EntryKind kind = EntryKind::kChunk;

  bool operator==(const EntryKey&) const = default;
};

// Consecutive blocks of one chunk or record in a segment's data file, preceded by a header: the
// hashes of all of its blocks, the size table and the piece list.
struct Extent {
  BlockRange get_blocks() const { return {begin_block, end_block}; }
  uint32_t get_hashes_size() const;
  uint32_t get_size_table_size() const {
    return saved_bytes == 0 ? 0 : sizeof(uint32_t) * (end_block - begin_block);
  }
  uint32_t get_header_size() const {
    return get_hashes_size() + get_size_table_size() + piece_list_size;
  }
  // The plain size of `blocks`, which lie in the chunk.
  uint32_t get_data_size(BlockRange blocks) const;
  uint32_t get_payload_size() const { return get_data_size(get_blocks()) - saved_bytes; }
  // Includes the header and the padding.
  uint32_t get_stored_size() const;
  bool is_padded() const { return get_header_size() + get_payload_size() >= kMinPaddedExtentSize; }

  EntryKey key;
  uint8_t begin_block = 0;
  uint8_t end_block = 0;
  uint16_t piece_list_size = 0;
  uint32_t total_size = 0;  // Of the whole chunk or record.
  uint32_t file_offset = 0;
  uint32_t saved_bytes = 0;  // By the encoding of the blocks.
};

struct IndexSlot {
  Extent extent;
  // Element 0 belongs to extent.begin_block.
  std::array<uint32_t, kMaxBlockCount> block_checksums{};
};

// Ties files and records to one cluster.
Sha256 compute_binding(std::string_view cluster_id);
EntryKey make_record_key(const Sha256& binding, std::string_view name);
// Returns what a record stores in place of block hashes.
Sha256 compute_record_hash(const EntryKey& key, std::string_view value);
uint32_t compute_block_checksum(const EntryKey& key, uint32_t block_index, std::string_view block);

// `segment_name` seeds the slot's checksum, so a slot is valid only in its own segment.
std::string encode_index_slot(const IndexSlot& slot, std::string_view segment_name);
// Returns nullopt unless `bytes` is a slot of any format version, with a valid checksum and
// consistent fields.
std::optional<IndexSlot> decode_index_slot(std::string_view bytes, std::string_view segment_name);

inline constexpr std::string_view kDataFileSuffix = ".data";
inline constexpr std::string_view kIndexFileSuffix = ".index";

// Returns the name of a segment's files without the suffix.
std::string format_segment_name(const Sha256& binding, uint64_t segment_id);
// Returns the segment ID in the name of a data or index file of any cluster or format version.
std::optional<uint64_t> parse_segment_id(std::string_view file_name);

}  // namespace capfs::cache
