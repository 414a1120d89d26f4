#include "bench/load/file_transfer.h"

#include "bench/content_pattern.h"

namespace capfs {
namespace {

Task<Result<void>> verify_blocks(LoadTarget* target, FileHandle handle, LoadFile file,
                                 BlockHandler handle_block) {
  const ContentPattern pattern(file.content_seed);
  // The last request exceeds the file, which verifies its size.
  for (uint64_t offset = 0; offset <= file.size; offset += kMiB) {
    const uint64_t expected_size = std::min(kMiB, file.size - offset);
    CAPFS_CO_ASSIGN_OR_RETURN(
        const std::string data,
        co_await target->read_range(handle, offset, std::min(kMiB, expected_size + 1)));
    if (data.size() != expected_size) {
      co_return make_error(ErrorCode::kCorrupt, "{}: read {} bytes at offset {}, expected {}",
                           file.path, data.size(), offset, expected_size);
    }
    if (const std::optional<uint64_t> wrong_offset = pattern.find_mismatch(offset, data)) {
      co_return make_error(ErrorCode::kCorrupt, "{}: the byte at offset {} is wrong", file.path,
                           *wrong_offset);
    }
    if (handle_block && !co_await handle_block(data.size())) break;
  }
  co_return Result<void>();
}

Task<Result<uint64_t>> write_blocks(LoadTarget* target, FileHandle handle, LoadFile file,
                                    BlockHandler handle_block) {
  const ContentPattern pattern(file.content_seed);
  uint64_t offset = 0;
  while (offset < file.size) {
    const uint64_t block_size = std::min(kMiB, file.size - offset);
    std::string data(block_size, '\0');
    pattern.fill_bytes(offset, data);
    CAPFS_CO_RETURN_IF_ERROR(co_await target->write_range(handle, offset, std::move(data)));
    offset += block_size;
    if (handle_block && !co_await handle_block(block_size)) break;
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await target->sync_file(handle));
  co_return offset;
}

}  // namespace

Task<Result<void>> verify_open_file(LoadTarget* target, FileHandle handle, LoadFile file,
                                    BlockHandler handle_block) {
  const Result<void> result =
      co_await verify_blocks(target, handle, std::move(file), std::move(handle_block));
  co_await target->close_file(handle);
  co_return result;
}

Task<Result<void>> verify_file(LoadTarget* target, LoadFile file, BlockHandler handle_block) {
  CAPFS_CO_ASSIGN_OR_RETURN(const FileHandle handle,
                            co_await target->open_file(file.path, /*is_writable=*/false));
  co_return co_await verify_open_file(target, handle, std::move(file), std::move(handle_block));
}

Task<Result<uint64_t>> save_file(LoadTarget* target, LoadFile file, BlockHandler handle_block) {
  CAPFS_CO_ASSIGN_OR_RETURN(const FileHandle handle,
                            co_await target->open_file(file.path, /*is_writable=*/true));
  const Result<uint64_t> size =
      co_await write_blocks(target, handle, std::move(file), std::move(handle_block));
  co_await target->close_file(handle);
  co_return size;
}

Task<Result<void>> verify_absence(LoadTarget* target, std::string path) {
  const Result<void> outcome = co_await target->look_up_path(path);
  if (outcome) co_return make_error(ErrorCode::kCorrupt, "{} exists", path);
  co_return has_error(outcome, ErrorCode::kNotFound) ? Result<void>() : outcome;
}

}  // namespace capfs
