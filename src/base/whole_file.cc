#include "base/whole_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>

#include "base/file_descriptor.h"
#include "base/text.h"

namespace capfs {

Result<std::string> read_whole_file(const std::filesystem::path& path, size_t max_size) {
  const FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  CAPFS_RETURN_IF_ERROR(check_system_call(descriptor.get(), "open", path));
  std::string content;
  std::array<char, 16 * kKiB> block{};
  while (content.size() <= max_size) {
    const ssize_t count = TEMP_FAILURE_RETRY(read(descriptor.get(), block.data(), block.size()));
    CAPFS_RETURN_IF_ERROR(check_system_call(count, "read", path));
    if (count == 0) return content;
    content.append(block.data(), count);
  }
  return make_error(ErrorCode::kFileTooLarge, "{} is larger than the limit of {} bytes",
                    escape_bytes(path.native()), max_size);
}

Result<void> write_whole_file(const std::filesystem::path& path, std::string_view content,
                              mode_t mode) {
  std::string temporary_path = path.native() + ".XXXXXX";
  const FileDescriptor descriptor(mkostemp(temporary_path.data(), O_CLOEXEC));
  CAPFS_RETURN_IF_ERROR(check_system_call(descriptor.get(), "create", path));
  absl::Cleanup remove_temporary_file = [&] { unlink(temporary_path.c_str()); };
  CAPFS_RETURN_IF_ERROR(check_system_call(fchmod(descriptor.get(), mode), "chmod", path));
  while (!content.empty()) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(write(descriptor.get(), content.data(), content.size()));
    CAPFS_RETURN_IF_ERROR(check_system_call(count, "write", path));
    content.remove_prefix(count);
  }
  CAPFS_RETURN_IF_ERROR(check_system_call(fsync(descriptor.get()), "fsync", path));
  CAPFS_RETURN_IF_ERROR(
      check_system_call(std::rename(temporary_path.c_str(), path.c_str()), "replace", path));
  std::move(remove_temporary_file).Cancel();
  return sync_directory_path(path.has_parent_path() ? path.parent_path() : ".");
}

}  // namespace capfs
