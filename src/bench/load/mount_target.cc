#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/async.h"
#include "base/text.h"
#include "bench/load/load_target.h"
#include "fuse/control.h"

namespace capfs {
namespace {

Result<void> check_status(ssize_t status, std::string_view operation,
                          const std::string& path = {}) {
  if (status >= 0) return {};
  const int error_number = errno;
  return make_system_error(error_number, fmt::format("{} {}", operation, escape_bytes(path)));
}

class MountTarget final : public LoadTarget {
 public:
  MountTarget(EventLoop& loop, std::string mount_point)
      : loop_(loop), mount_point_(std::move(mount_point)) {}

  Task<Result<void>> look_up_path(std::string path) override {
    return run_blocking([path = mount_point_ + path] {
      return check_status(::access(path.c_str(), F_OK), "access", path);
    });
  }

  Task<Result<void>> create_directory(std::string path) override {
    return run_blocking([path = mount_point_ + path] {
      return check_status(::mkdir(path.c_str(), 0755), "mkdir", path);
    });
  }

  Task<Result<std::vector<std::string>>> list_directory(std::string path) override {
    return run_blocking([path = mount_point_ + path]() -> Result<std::vector<std::string>> {
      std::vector<std::string> names;
      std::error_code error;
      for (std::filesystem::directory_iterator entry(path, error);
           !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
        names.push_back(entry->path().filename());
      }
      if (error) return make_system_error(error.value(), "list " + escape_bytes(path));
      return names;
    });
  }

  Task<Result<void>> remove_path(std::string path, bool is_directory) override {
    return run_blocking([path = mount_point_ + path, is_directory] {
      return check_status(::unlinkat(AT_FDCWD, path.c_str(), is_directory ? AT_REMOVEDIR : 0),
                          "remove", path);
    });
  }

  Task<Result<void>> rename_path(std::string source, std::string destination) override {
    return run_blocking([source = mount_point_ + source, destination = mount_point_ + destination] {
      return check_status(::rename(source.c_str(), destination.c_str()), "rename", source);
    });
  }

  Task<Result<FileHandle>> open_file(std::string path, bool is_writable) override {
    return run_blocking([path = mount_point_ + path, is_writable]() -> Result<FileHandle> {
      const int flags = (is_writable ? O_WRONLY | O_CREAT : O_RDONLY) | O_NOFOLLOW | O_CLOEXEC;
      const int descriptor = ::open(path.c_str(), flags, 0644);
      CAPFS_RETURN_IF_ERROR(check_status(descriptor, "open", path));
      return descriptor;
    });
  }

  Task<Result<std::string>> read_range(FileHandle handle, uint64_t offset, uint64_t size) override {
    return run_blocking([=]() -> Result<std::string> {
      std::string data(size, '\0');
      const ssize_t read_size = ::pread(handle, data.data(), size, static_cast<off_t>(offset));
      CAPFS_RETURN_IF_ERROR(check_status(read_size, "read"));
      data.resize(read_size);
      return data;
    });
  }

  // A short write shows as a wrong byte or size when the file is verified.
  Task<Result<void>> write_range(FileHandle handle, uint64_t offset, std::string data) override {
    return run_blocking([=, data = std::move(data)] {
      return check_status(::pwrite(handle, data.data(), data.size(), static_cast<off_t>(offset)),
                          "write");
    });
  }

  Task<Result<void>> sync_file(FileHandle handle) override {
    return run_blocking([handle] { return check_status(::fsync(handle), "fsync"); });
  }

  Task<> close_file(FileHandle handle) override {
    co_await run_blocking([handle] { return ::close(handle); });
  }

  Task<Result<double>> read_metric(std::string name, Metrics::Labels labels) override {
    return run_blocking([=, path = mount_point_] { return read_mount_metric(path, name, labels); });
  }

 private:
  template <typename Work>
  Task<std::invoke_result_t<Work&>> run_blocking(Work work) {
    return run_offloaded(loop_, WorkKind::kDisk, std::move(work));
  }

  EventLoop& loop_;
  const std::string mount_point_;
};

}  // namespace

std::unique_ptr<LoadTarget> create_mount_target(EventLoop& loop,
                                                std::filesystem::path mount_point) {
  return std::make_unique<MountTarget>(loop, mount_point.native());
}

}  // namespace capfs
