#include "client/cache/format.h"

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <boost/endian/conversion.hpp>
#include <charconv>
#include <cstring>

#include "base/disk.h"

namespace capfs::cache {
namespace {

using boost::endian::little_uint32_t;

constexpr size_t kHexWordLength = 16;
constexpr size_t kSegmentNameLength = (2 * kHexWordLength) + 1;

struct EncodedSlot {
  Digest digest;
  EntryKind kind;
  uint8_t begin_block;
  uint8_t end_block;
  uint8_t format_version;  // 0 in version 1.
  little_uint32_t total_size;
  little_uint32_t file_offset;
  std::array<little_uint32_t, kMaxBlockCount> block_checksums;
  // Version 1 lacks these two fields.
  little_uint32_t saved_bytes;
  little_uint32_t piece_list_size;
  little_uint32_t checksum;
};
static_assert(sizeof(EncodedSlot) == kIndexSlotSize);

template <typename T>
std::string_view get_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

std::string_view get_slot_fields(std::string_view bytes) {
  return bytes.substr(0, bytes.size() - sizeof(EncodedSlot::checksum));
}

little_uint32_t compute_slot_checksum(std::string_view bytes, std::string_view segment_name) {
  return compute_crc32c(get_slot_fields(bytes), compute_crc32c(segment_name));
}

bool is_consistent(const Extent& extent) {
  if (extent.key.kind == EntryKind::kRecord) {
    return extent.total_size <= kMaxRecordSize && extent.begin_block == 0 &&
           extent.end_block == 1 && extent.saved_bytes == 0;
  }
  return extent.key.kind == EntryKind::kChunk && extent.total_size <= kMaxChunkSize &&
         extent.begin_block < extent.end_block &&
         extent.end_block <= get_block_count(extent.total_size) &&
         extent.saved_bytes <= extent.get_data_size(extent.get_blocks());
}

Sha256 hash_pair(const Sha256& first, const Sha256& second) {
  return compute_sha256(std::string(get_view(first)).append(get_view(second)));
}

std::optional<uint64_t> parse_hex_word(std::string_view text) {
  uint64_t value = 0;
  const char* end = text.data() + text.size();
  if (std::from_chars(text.data(), end, value, 16).ptr != end) return std::nullopt;
  return value;
}

}  // namespace

uint32_t Extent::get_hashes_size() const {
  return key.kind == EntryKind::kChunk ? sizeof(Blake3) * get_block_count(total_size)
                                       : sizeof(Sha256);
}

uint32_t Extent::get_data_size(BlockRange blocks) const {
  return key.kind == EntryKind::kChunk ? blocks.get_byte_count(total_size) : total_size;
}

uint32_t Extent::get_stored_size() const {
  const uint32_t size = get_header_size() + get_payload_size();
  return is_padded() ? divide_rounding_up(size, kDirectIoAlignment) * kDirectIoAlignment : size;
}

Sha256 compute_binding(std::string_view cluster_id) {
  // A format that cannot read the earlier entries must change this prefix.
  return compute_sha256(fmt::format("capfs-cache-1:{}", cluster_id));
}

EntryKey make_record_key(const Sha256& binding, std::string_view name) {
  return {hash_pair(binding, compute_sha256(name)), EntryKind::kRecord};
}

Sha256 compute_record_hash(const EntryKey& key, std::string_view value) {
  return hash_pair(key.digest, compute_sha256(value));
}

uint32_t compute_block_checksum(const EntryKey& key, uint32_t block_index, std::string_view block) {
  const uint32_t seed =
      compute_crc32c(get_bytes(little_uint32_t(block_index)), compute_crc32c(get_view(key.digest)));
  return compute_crc32c(block, seed);
}

std::string encode_index_slot(const IndexSlot& slot, std::string_view segment_name) {
  const Extent& extent = slot.extent;
  EncodedSlot encoded{.digest = extent.key.digest,
                      .kind = extent.key.kind,
                      .begin_block = extent.begin_block,
                      .end_block = extent.end_block,
                      .format_version = kFormatVersion,
                      .total_size = extent.total_size,
                      .file_offset = extent.file_offset,
                      .saved_bytes = extent.saved_bytes,
                      .piece_list_size = extent.piece_list_size};
  std::ranges::copy(slot.block_checksums, encoded.block_checksums.begin());
  encoded.checksum = compute_slot_checksum(get_bytes(encoded), segment_name);
  return std::string(get_bytes(encoded));
}

std::optional<IndexSlot> decode_index_slot(std::string_view bytes, std::string_view segment_name) {
  const bool is_version_1 = bytes.size() == kVersion1IndexSlotSize;
  if (!is_version_1 && bytes.size() != kIndexSlotSize) return std::nullopt;
  EncodedSlot encoded{};
  std::memcpy(&encoded, bytes.data(), get_slot_fields(bytes).size());
  IndexSlot slot{.extent = {.key = {encoded.digest, encoded.kind},
                            .begin_block = encoded.begin_block,
                            .end_block = encoded.end_block,
                            .piece_list_size = static_cast<uint16_t>(encoded.piece_list_size),
                            .total_size = encoded.total_size,
                            .file_offset = encoded.file_offset,
                            .saved_bytes = encoded.saved_bytes}};
  if (!bytes.ends_with(get_bytes(compute_slot_checksum(bytes, segment_name))) ||
      (is_version_1 ? encoded.format_version != 0
                    : encoded.format_version < 2 || encoded.format_version > kFormatVersion) ||
      encoded.piece_list_size > kMaxPieceListSize || !is_consistent(slot.extent)) {
    return std::nullopt;
  }
  std::ranges::copy(encoded.block_checksums, slot.block_checksums.begin());
  return slot;
}

std::string format_segment_name(const Sha256& binding, uint64_t segment_id) {
  const auto* binding_bytes = reinterpret_cast<const unsigned char*>(binding.data());
  return fmt::format("{:016x}-{:016x}", boost::endian::load_big_u64(binding_bytes), segment_id);
}

std::optional<uint64_t> parse_segment_id(std::string_view file_name) {
  if (file_name.size() < kSegmentNameLength) return std::nullopt;
  const std::string_view suffix = file_name.substr(kSegmentNameLength);
  if ((suffix != kDataFileSuffix && suffix != kIndexFileSuffix) ||
      file_name[kHexWordLength] != '-' || !parse_hex_word(file_name.substr(0, kHexWordLength))) {
    return std::nullopt;
  }
  return parse_hex_word(file_name.substr(kHexWordLength + 1, kHexWordLength));
}

}  // namespace capfs::cache
