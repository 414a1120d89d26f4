#include "client/cache/segment_files.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace capfs::cache {
namespace {

// Above every size that the cache writes, and low enough that sums cannot overflow.
constexpr uint64_t kMaxFileSize = 4 * kGiB;

std::string make_path(std::string_view name, std::string_view suffix = "") {
  return fmt::format("{}/{}{}", kSegmentDirectory, name, suffix);
}

// `payload` starts with the first block of `blocks`.
uint32_t compute_checksum_in_range(const EntryKey& key, BlockRange blocks,
                                   const EncodedBlocks& payload, uint32_t block_index) {
  return compute_block_checksum(key, block_index,
                                key.kind == EntryKind::kRecord
                                    ? payload.bytes.get_view()
                                    : payload.get_block(block_index - blocks.begin));
}

Result<void> verify_digest(const EntryKey& key, const ChunkSlice& slice) {
  if (key.kind == EntryKind::kChunk) return verify_chunk_slice(slice);
  if (slice.block_hashes == get_view(compute_record_hash(key, slice.data.get_view()))) return {};
  return make_error(ErrorCode::kCorrupt, "record of size={} does not match its hash",
                    slice.data.size());
}

}  // namespace

Result<std::vector<uint64_t>> list_segments(Disk& disk, const Sha256& binding) {
  CAPFS_RETURN_IF_ERROR(disk.create_directory(kSegmentDirectory));
  CAPFS_ASSIGN_OR_RETURN(const auto file_names, disk.list_directory(kSegmentDirectory));
  std::vector<uint64_t> segment_ids;
  size_t foreign_file_count = 0;
  for (const std::string& file_name : file_names) {
    const std::optional<uint64_t> segment_id = parse_segment_id(file_name);
    if (!segment_id) continue;
    if (*segment_id > kMaxSegmentId ||
        !file_name.starts_with(format_segment_name(binding, *segment_id))) {
      CAPFS_RETURN_IF_ERROR(disk.remove(make_path(file_name)));
      ++foreign_file_count;
    } else if (segment_ids.empty() || segment_ids.back() != *segment_id) {
      segment_ids.push_back(*segment_id);
    }
  }
  if (foreign_file_count > 0) {
    spdlog::info("disk cache: removed file_count={} of another cluster or format version",
                 foreign_file_count);
  }
  return segment_ids;
}

Result<DiskFile*> SegmentFiles::open_file(std::string_view suffix, OpenMode mode) {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<DiskFile>& file = suffix == kDataFileSuffix ? data_file_ : index_file_;
  if (file) return file.get();
  const std::string path = make_path(segment_name_, suffix);
  auto opened_file = disk_.open_file(path, mode);
  if (has_error(opened_file, ErrorCode::kNotFound) && mode != OpenMode::kExisting) {
    // Somebody removed the directory to free space.
    CAPFS_RETURN_IF_ERROR(disk_.create_directory(kSegmentDirectory));
    opened_file = disk_.open_file(path, mode);
  }
  CAPFS_ASSIGN_OR_RETURN(file, std::move(opened_file));
  return file.get();
}

Result<SegmentFiles::Content> SegmentFiles::load_index() {
  // A power loss may keep only one of the two files.
  const auto get_file_size = [&](std::string_view suffix) -> Result<uint64_t> {
    const Result<DiskFile*> file = open_file(suffix, OpenMode::kExisting);
    if (has_error(file, ErrorCode::kNotFound)) return 0;
    CAPFS_RETURN_IF_ERROR(file);
    CAPFS_ASSIGN_OR_RETURN(const uint64_t size, (*file)->get_size());
    return std::min(size, kMaxFileSize);
  };
  CAPFS_ASSIGN_OR_RETURN(const uint64_t data_size, get_file_size(kDataFileSuffix));
  CAPFS_ASSIGN_OR_RETURN(const uint64_t index_size, get_file_size(kIndexFileSuffix));
  Content content{.byte_count = data_size + index_size};
  if (index_size == 0) return content;

  CAPFS_ASSIGN_OR_RETURN(
      const Buffer bytes,
      index_file_->read(0, std::min<uint64_t>(index_size, kMaxSlotCount * kIndexSlotSize)));
  bool has_format = false;
  // A segment has one slot size, and the checksums fail at the other.
  for (const size_t slot_size : {kIndexSlotSize, kVersion1IndexSlotSize}) {
    if (has_format) break;
    size_t written_count = 0;
    content.slots.reserve(bytes.size() / slot_size);
    for (size_t offset = 0; offset + slot_size <= bytes.size(); offset += slot_size) {
      const std::string_view encoded_slot = bytes.get_view().substr(offset, slot_size);
      if (encoded_slot.find_first_not_of('\0') != std::string_view::npos) ++written_count;
      const auto slot = decode_index_slot(encoded_slot, segment_name_);
      if (!slot) continue;
      has_format = true;
      const Extent& extent = slot->extent;
      if (uint64_t{extent.file_offset} + extent.get_header_size() + extent.get_payload_size() <=
          data_size) {
        content.slots.push_back(*slot);
      }
    }
    content.omitted_slot_count = written_count - content.slots.size();
  }
  return content;
}

Result<IndexSlot> SegmentFiles::write_extent(const Extent& extent, uint32_t slot_index,
                                             const ChunkSlice& slice, bool is_expendable) {
  const EncodedBlocks payload = slice.get_payload();
  IndexSlot slot{.extent = extent};
  const BlockRange blocks = extent.get_blocks();
  for (uint32_t block_index = blocks.begin; block_index < blocks.end; ++block_index) {
    slot.block_checksums.at(block_index - blocks.begin) =
        compute_checksum_in_range(extent.key, blocks, payload, block_index);
  }
  std::string header = slice.block_hashes + slice.format_tables();
  if (extent.key.kind == EntryKind::kRecord) {
    header = get_view(compute_record_hash(extent.key, slice.data.get_view()));
  }
  const std::string padding(extent.get_stored_size() - header.size() - payload.bytes.size(), '\0');
  const std::array<std::string_view, 3> parts{header, payload.bytes.get_view(), padding};
  CAPFS_ASSIGN_OR_RETURN(DiskFile * data_file,
                         open_file(kDataFileSuffix, OpenMode::kCreateIfMissing));
  CAPFS_RETURN_IF_ERROR(is_expendable && extent.is_padded()
                            ? data_file->write_expendable(extent.file_offset, parts)
                            : data_file->write(extent.file_offset, parts));
  CAPFS_ASSIGN_OR_RETURN(DiskFile * index_file,
                         open_file(kIndexFileSuffix, OpenMode::kCreateIfMissing));
  const std::string encoded_slot = encode_index_slot(slot, segment_name_);
  CAPFS_RETURN_IF_ERROR(index_file->write(uint64_t{slot_index} * kIndexSlotSize,
                                          std::array{std::string_view(encoded_slot)}));
  return slot;
}

Result<ChunkSlice> SegmentFiles::read_blocks(const IndexSlot& slot, BlockRange blocks,
                                             ReadStage stage) {
  const Extent& extent = slot.extent;
  ChunkSlice slice{.digest = extent.key.digest, .chunk_size = extent.total_size, .blocks = blocks};
  CAPFS_ASSIGN_OR_RETURN(DiskFile * file, open_file(kDataFileSuffix, OpenMode::kExisting));
  CAPFS_ASSIGN_OR_RETURN(const Buffer header,
                         file->read(extent.file_offset, extent.get_header_size()));
  if (header.size() != extent.get_header_size()) {
    return make_error(ErrorCode::kCorrupt, "segment={} ends within the header at offset={}",
                      segment_name_, extent.file_offset);
  }
  const std::string_view tables = header.get_view().substr(extent.get_hashes_size());
  slice.block_hashes = header.get_view().substr(0, extent.get_hashes_size());
  slice.piece_list = tables.substr(extent.get_size_table_size());
  CAPFS_ASSIGN_OR_RETURN(
      const EncodedBlocks payload,
      read_encoded_blocks(*file, extent.file_offset + header.size(), extent.get_payload_size(),
                          tables.substr(0, extent.get_size_table_size()),
                          extent.key.kind == EntryKind::kRecord
                              ? BlockRange{0, get_block_count(extent.total_size)}
                              : blocks.make_relative(extent.begin_block)));
  for (uint32_t block_index = blocks.begin; block_index < blocks.end; ++block_index) {
    if (compute_checksum_in_range(extent.key, blocks, payload, block_index) !=
        slot.block_checksums.at(block_index - extent.begin_block)) {
      return make_error(ErrorCode::kCorrupt, "CRC32C mismatch: segment={} offset={} block_index={}",
                        segment_name_, extent.file_offset, block_index);
    }
  }
  slice.set_payload(payload);
  if (stage >= ReadStage::kDecoded && !payload.sizes.empty()) {
    CAPFS_ASSIGN_OR_RETURN(slice.data, decode_blocks(payload, extent.get_data_size(blocks)));
  }
  if (stage == ReadStage::kHashed) CAPFS_RETURN_IF_ERROR(verify_digest(extent.key, slice));
  return slice;
}

Result<void> SegmentFiles::remove_files() {
  for (const std::string_view suffix : {kIndexFileSuffix, kDataFileSuffix}) {
    Result<void> removal = disk_.remove(make_path(segment_name_, suffix));
    if (!removal && !has_error(removal, ErrorCode::kNotFound)) return removal;
  }
  return {};
}

}  // namespace capfs::cache
