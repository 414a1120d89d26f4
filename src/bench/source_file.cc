#include "bench/source_file.h"

#include <fcntl.h>
#include <xxhash.h>

#include <functional>
#include <memory>
#include <vector>

#include "base/units.h"
#include "bench/interruption.h"
#include "protocol/block_codec.h"

namespace capfs {
namespace {

constexpr size_t kZeroDetectionSize = 4 * kKiB;

Result<void> read_to_end(const FileDescriptor& file,
                         const std::function<Result<void>(std::string_view)>& consume_bytes) {
  std::vector<char> buffer(kMiB);
  for (off_t offset = 0;;) {
    CAPFS_RETURN_IF_ERROR(check_interruption());
    const ssize_t size = ::pread(file.get(), buffer.data(), buffer.size(), offset);
    if (size == 0) return {};
    if (size < 0) return make_system_error(errno, fmt::format("read at offset {}", offset));
    CAPFS_RETURN_IF_ERROR(consume_bytes({buffer.data(), static_cast<size_t>(size)}));
    offset += size;
  }
}

}  // namespace

Result<FileDescriptor> open_source_file(const std::filesystem::path& path) {
  FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  CAPFS_RETURN_IF_ERROR(check_system_call(file.get(), "open", path));
  return file;
}

Result<ContentSummary> summarize_content(const FileDescriptor& file) {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                       XXH3_freeState);
  XXH3_64bits_reset(state.get());
  ContentSummary summary;
  CAPFS_RETURN_IF_ERROR(read_to_end(file, [&](std::string_view bytes) -> Result<void> {
    XXH3_64bits_update(state.get(), bytes.data(), bytes.size());
    summary.size += bytes.size();
    for (size_t offset = 0; offset < bytes.size(); offset += kZeroDetectionSize) {
      const std::string_view page = bytes.substr(offset, kZeroDetectionSize);
      if (!is_all_zeros(page)) summary.nonzero_bytes += page.size();
    }
    return {};
  }));
  summary.hash = XXH3_64bits_digest(state.get());
  return summary;
}

Result<FileDescriptor> copy_source_file(const FileDescriptor& source,
                                        const std::filesystem::path& path, int flags) {
  FileDescriptor file(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC | flags, 0644));
  CAPFS_RETURN_IF_ERROR(check_system_call(file.get(), "open", path));
  CAPFS_RETURN_IF_ERROR(read_to_end(source, [&](std::string_view bytes) -> Result<void> {
    while (!bytes.empty()) {
      const ssize_t size = ::write(file.get(), bytes.data(), bytes.size());
      CAPFS_RETURN_IF_ERROR(check_system_call(size, "write", path));
      bytes.remove_prefix(size);
    }
    return {};
  }));
  return file;
}

}  // namespace capfs
