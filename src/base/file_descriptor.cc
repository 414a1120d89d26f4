#include "base/file_descriptor.h"

#include <fcntl.h>

#include <cerrno>

#include "base/text.h"

namespace capfs {

Result<void> check_system_call(int64_t status, std::string_view operation,
                               const std::filesystem::path& path) {
  if (status >= 0) return {};
  const int error_number = errno;
  return make_system_error(error_number,
                           fmt::format("{} {}", operation, escape_bytes(path.native())));
}

Result<void> sync_directory_path(const std::filesystem::path& directory) {
  const FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  CAPFS_RETURN_IF_ERROR(check_system_call(descriptor.get(), "open", directory));
  return check_system_call(fsync(descriptor.get()), "fsync", directory);
}

}  // namespace capfs
