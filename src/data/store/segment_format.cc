#include "data/store/segment_format.h"

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "base/disk.h"

namespace capfs {
namespace {

using Uint32 = boost::endian::little_uint32_t;
using Uint64 = boost::endian::little_uint64_t;

constexpr uint32_t kSegmentMagic = 0x47534643;  // "CFSG"

struct EncodedKey {
  Uint32 copyset_id;
  Uint32 shard_id;
  Uint64 session_id;
  Uint64 sequence;
};

struct EncodedHeader {
  Uint32 magic;
  Uint32 format_version;
  Uint32 segment_id;
  Uint32 synced_slot_count;
  std::array<char, 44> padding;
  Uint32 checksum;
};

struct EncodedSlot {
  EncodedKey key;
  Uint32 segment_id;
  Uint32 slot_index;
  Uint32 offset;
  Uint32 chunk_size;
  Uint32 digest_prefix;
  Uint32 saved_bytes;
  Uint32 piece_list_size;
  std::array<char, 8> padding;
  Uint32 checksum;
};

static_assert(sizeof(EncodedHeader) == kSlotSize && sizeof(EncodedSlot) == kSlotSize);

template <typename T>
std::string_view get_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

template <typename T>
T load_value(std::string_view bytes) {
  T value{};
  std::memcpy(&value, bytes.data(), sizeof(value));
  return value;
}

template <typename T>
uint32_t compute_slot_checksum(const T& slot) {
  return compute_crc32c(get_bytes(slot).substr(0, kSlotSize - sizeof(Uint32)));
}

template <typename T>
std::string serialize_slot(T slot) {
  slot.checksum = compute_slot_checksum(slot);
  return std::string(get_bytes(slot));
}

template <typename T>
std::optional<T> parse_slot(std::string_view bytes) {
  if (bytes.size() < kSlotSize) return std::nullopt;
  const T slot = load_value<T>(bytes);
  return slot.checksum == compute_slot_checksum(slot) ? std::optional(slot) : std::nullopt;
}

EncodedKey encode_key(const ChunkKey& key) {
  return {key.copyset_id, key.shard_id, key.session_id, key.sequence};
}

// The seed makes a record invalid under every other key.
uint32_t compute_metadata_checksum(const ChunkKey& key, std::string_view metadata) {
  return compute_crc32c(metadata, compute_crc32c(get_bytes(encode_key(key))));
}

uint32_t get_size_table_size(const RecordLocation& location) {
  return location.saved_bytes == 0 ? 0 : get_block_count(location.chunk_size) * sizeof(Uint32);
}

}  // namespace

RecordLocation RecordLocation::describe_chunk(const ChunkSlice& chunk) {
  return {.chunk_size = chunk.chunk_size,
          .digest_prefix = get_digest_prefix(chunk.digest),
          .saved_bytes = chunk.get_saved_bytes(),
          .piece_list_size = static_cast<uint32_t>(chunk.piece_list.size())};
}

uint32_t RecordLocation::get_metadata_size() const {
  return (get_block_count(chunk_size) * (sizeof(Blake3) + sizeof(Uint32))) +
         get_size_table_size(*this) + piece_list_size + sizeof(Uint32);
}

uint32_t RecordLocation::get_allocated_size() const {
  return divide_rounding_up(get_metadata_size() + get_data_size(), kRecordAlignment) *
         kRecordAlignment;
}

uint32_t get_digest_prefix(const Digest& digest) { return load_value<Uint32>(get_view(digest)); }

std::string encode_segment_header(SegmentId segment_id, uint32_t synced_slot_count) {
  return serialize_slot(EncodedHeader{.magic = kSegmentMagic,
                                      .format_version = kStoreFormatVersion,
                                      .segment_id = segment_id,
                                      .synced_slot_count = synced_slot_count});
}

std::optional<uint32_t> decode_segment_header(SegmentId segment_id, std::string_view bytes) {
  const auto header = parse_slot<EncodedHeader>(bytes);
  if (!header || header->magic != kSegmentMagic ||
      header->format_version < kOldestStoreFormatVersion ||
      header->format_version > kStoreFormatVersion || header->segment_id != segment_id) {
    return std::nullopt;
  }
  return header->synced_slot_count;
}

std::string encode_slot(const SlotEntry& entry) {
  return serialize_slot(EncodedSlot{.key = encode_key(entry.key),
                                    .segment_id = entry.location.segment_id,
                                    .slot_index = entry.location.slot_index,
                                    .offset = entry.location.offset,
                                    .chunk_size = entry.location.chunk_size,
                                    .digest_prefix = entry.location.digest_prefix,
                                    .saved_bytes = entry.location.saved_bytes,
                                    .piece_list_size = entry.location.piece_list_size});
}

std::optional<SlotEntry> decode_slot(SegmentId segment_id, uint32_t slot_index,
                                     std::string_view bytes) {
  const auto slot = parse_slot<EncodedSlot>(bytes);
  if (!slot || slot->segment_id != segment_id || slot->slot_index != slot_index ||
      slot->chunk_size == 0 || slot->chunk_size > kMaxChunkSize || slot->offset < kSlotTableSize ||
      slot->offset % kRecordAlignment != 0 || slot->key.shard_id > kMaxShardId ||
      slot->key.copyset_id > kMaxCopysetId || slot->saved_bytes > slot->chunk_size ||
      slot->piece_list_size > kMaxPieceListSize) {
    return std::nullopt;
  }
  return SlotEntry{
      {slot->key.copyset_id, slot->key.shard_id, slot->key.session_id, slot->key.sequence},
      {segment_id, slot_index, slot->offset, slot->chunk_size, slot->digest_prefix,
       slot->saved_bytes, slot->piece_list_size}};
}

std::string encode_record_metadata(const ChunkKey& key, const ChunkSlice& chunk) {
  std::string metadata = chunk.block_hashes;
  const EncodedBlocks payload = chunk.get_payload();
  for (uint32_t index = 0; index < chunk.blocks.end; ++index) {
    metadata += get_bytes(Uint32(compute_crc32c(payload.get_block(index))));
  }
  metadata += chunk.format_tables();
  metadata += get_bytes(Uint32(compute_metadata_checksum(key, metadata)));
  return metadata;
}

Result<ChunkSlice> decode_record(DiskFile& file, const SlotEntry& entry, BlockRange blocks) {
  const RecordLocation& location = entry.location;
  const uint32_t block_count = get_block_count(location.chunk_size);
  CAPFS_ASSIGN_OR_RETURN(const Buffer buffer,
                         file.read(location.offset, location.get_metadata_size()));
  const std::string_view metadata = buffer.get_view();
  if (metadata.size() != location.get_metadata_size()) {
    return make_error(ErrorCode::kCorrupt, "the record of chunk={} is truncated",
                      entry.key.format());
  }
  const size_t checksum_offset = metadata.size() - sizeof(Uint32);
  const std::string_view hashes = metadata.substr(0, block_count * sizeof(Blake3));
  const Digest digest = compute_sha256(hashes);
  if (load_value<Uint32>(metadata.substr(checksum_offset)) !=
          compute_metadata_checksum(entry.key, metadata.substr(0, checksum_offset)) ||
      get_digest_prefix(digest) != location.digest_prefix) {
    return make_error(ErrorCode::kCorrupt, "the metadata of chunk={} fails its checksum",
                      entry.key.format());
  }
  const std::string_view tables = metadata.substr(hashes.size() + (block_count * sizeof(Uint32)));
  const std::string_view size_table = tables.substr(0, get_size_table_size(location));
  CAPFS_ASSIGN_OR_RETURN(EncodedBlocks payload,
                         read_encoded_blocks(file, location.offset + metadata.size(),
                                             location.get_data_size(), size_table, blocks));
  for (uint32_t index = blocks.begin; index < blocks.end; ++index) {
    if (compute_crc32c(payload.get_block(index - blocks.begin)) !=
        load_value<Uint32>(metadata.substr(hashes.size() + (index * sizeof(Uint32))))) {
      return make_error(ErrorCode::kCorrupt, "block_index={} of chunk={} fails its checksum", index,
                        entry.key.format());
    }
  }
  ChunkSlice slice{
      .digest = digest,
      .chunk_size = location.chunk_size,
      .block_hashes = std::string(hashes),
      .blocks = blocks,
      .piece_list = std::string(tables.substr(size_table.size(), location.piece_list_size))};
  slice.set_payload(std::move(payload));
  return slice;
}

}  // namespace capfs
