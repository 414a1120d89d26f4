#include "base/posix_disk.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysinfo.h>
#include <sys/uio.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <climits>

#include "base/page_cache_budget.h"
#include "base/text.h"

namespace capfs {
namespace {

constexpr mode_t kFileMode = S_IRUSR | S_IWUSR;
constexpr mode_t kDirectoryMode = S_IRWXU;
constexpr uint64_t kPageDropInterval = 4 * kMiB;

// Syncs the parent of each directory that it creates, so that a power loss cannot remove the name.
Result<void> create_private_directories(const std::filesystem::path& directory) {
  std::filesystem::path parent = ".";
  for (const std::filesystem::path& component : directory) {
    const std::filesystem::path path = parent / component;
    if (mkdir(path.c_str(), kDirectoryMode) == 0) {
      CAPFS_RETURN_IF_ERROR(sync_directory_path(parent));
    } else if (errno != EEXIST) {
      return check_system_call(-1, "mkdir", path);
    }
    parent = path;
  }
  return {};
}

class PosixFile final : public DiskFile {
 public:
  PosixFile(std::filesystem::path path, FileDescriptor descriptor,
            std::shared_ptr<PageCacheBudget> budget)
      : path_(std::move(path)), descriptor_(std::move(descriptor)), budget_(std::move(budget)) {}

  Result<Buffer> read(uint64_t offset, size_t size) override {
    Buffer buffer = Buffer::allocate(size);
    size_t read_size = 0;
    while (read_size < size) {
      const ssize_t count =
          TEMP_FAILURE_RETRY(pread(descriptor_.get(), buffer.get_mutable_data() + read_size,
                                   size - read_size, static_cast<off_t>(offset + read_size)));
      CAPFS_RETURN_IF_ERROR(check_system_call(count, "read", path_));
      if (count == 0) return buffer.slice(0, read_size);
      read_size += count;
    }
    return buffer;
  }

  Result<void> write(uint64_t offset, std::span<const std::string_view> parts) override {
    std::vector<iovec> vectors;
    vectors.reserve(parts.size());
    for (const std::string_view part : parts) {
      if (!part.empty()) vectors.push_back({const_cast<char*>(part.data()), part.size()});
    }
    std::span<iovec> remaining(vectors);
    while (!remaining.empty()) {
      const int vector_count = static_cast<int>(std::min<size_t>(remaining.size(), IOV_MAX));
      const ssize_t count = TEMP_FAILURE_RETRY(
          pwritev(descriptor_.get(), remaining.data(), vector_count, static_cast<off_t>(offset)));
      CAPFS_RETURN_IF_ERROR(check_system_call(count, "write", path_));
      offset += count;
      if (budget_) charge_page_cache(count);
      for (size_t written_size = count; written_size > 0;) {
        iovec& vector = remaining.front();
        const size_t consumed_size = std::min(written_size, vector.iov_len);
        vector = {static_cast<char*>(vector.iov_base) + consumed_size,
                  vector.iov_len - consumed_size};
        written_size -= consumed_size;
        if (vector.iov_len == 0) remaining = remaining.subspan(1);
      }
    }
    return {};
  }

  Result<void> sync() override {
    return check_system_call(fdatasync(descriptor_.get()), "fdatasync", path_);
  }

  Result<void> truncate(uint64_t size) override {
    return check_system_call(
        TEMP_FAILURE_RETRY(ftruncate(descriptor_.get(), static_cast<off_t>(size))), "truncate",
        path_);
  }

  Result<void> punch_hole(uint64_t offset, uint64_t size) override {
    if (size == 0) return {};
    return check_system_call(
        TEMP_FAILURE_RETRY(fallocate(descriptor_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                     static_cast<off_t>(offset), static_cast<off_t>(size))),
        "punch a hole in", path_);
  }

  Result<uint64_t> get_size() override {
    struct stat status{};
    CAPFS_RETURN_IF_ERROR(check_system_call(fstat(descriptor_.get(), &status), "stat", path_));
    return static_cast<uint64_t>(status.st_size);
  }

 private:
  // POSIX_FADV_DONTNEED starts the write-back of dirty pages, and drops those that are clean.
  void charge_page_cache(uint64_t size) {
    if (budget_->admit_write(size, std::chrono::steady_clock::now())) return;
    if (excess_bytes_.fetch_add(size) + size < kPageDropInterval) return;
    excess_bytes_ = 0;
    posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED);
  }

  std::filesystem::path path_;
  FileDescriptor descriptor_;
  std::shared_ptr<PageCacheBudget> budget_;
  std::atomic<uint64_t> excess_bytes_ = 0;
};

}  // namespace

Result<std::unique_ptr<PosixDisk>> PosixDisk::open(const std::filesystem::path& directory) {
  CAPFS_RETURN_IF_ERROR(create_private_directories(directory));
  FileDescriptor descriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  CAPFS_RETURN_IF_ERROR(check_system_call(descriptor.get(), "open state directory", directory));
  const int status = flock(descriptor.get(), LOCK_EX | LOCK_NB);
  if (status != 0 && errno == EWOULDBLOCK) {
    return make_error(ErrorCode::kBusy, "state directory {} is locked by another capfs process",
                      escape_bytes(directory.native()));
  }
  CAPFS_RETURN_IF_ERROR(check_system_call(status, "lock", directory));
  return std::unique_ptr<PosixDisk>(new PosixDisk(directory, std::move(descriptor)));
}

void PosixDisk::limit_page_cache() {
  page_cache_budget_ =
      std::make_shared<PageCacheBudget>(get_phys_pages() * sysconf(_SC_PAGESIZE) / 16);
}

Result<FileDescriptor> PosixDisk::open_path(const std::string& path, int flags) const {
  FileDescriptor descriptor(
      openat(descriptor_.get(), path.empty() ? "." : path.c_str(), flags | O_CLOEXEC, kFileMode));
  CAPFS_RETURN_IF_ERROR(check_path_status(descriptor.get(), "open", path));
  return descriptor;
}

Result<void> PosixDisk::check_path_status(int status, std::string_view operation,
                                          const std::string& path) const {
  if (status >= 0) return {};
  return check_system_call(status, operation, directory_ / path);
}

Result<std::shared_ptr<DiskFile>> PosixDisk::open_file(const std::string& path, OpenMode mode) {
  int flags = O_RDWR;
  if (mode != OpenMode::kExisting) flags |= O_CREAT;
  if (mode == OpenMode::kCreateEmpty) flags |= O_TRUNC;
  CAPFS_ASSIGN_OR_RETURN(FileDescriptor descriptor, open_path(path, flags));
  return std::make_shared<PosixFile>(directory_ / path, std::move(descriptor), page_cache_budget_);
}

Result<void> PosixDisk::create_directory(const std::string& path) {
  if (!path.empty() && mkdirat(descriptor_.get(), path.c_str(), kDirectoryMode) != 0 &&
      errno != EEXIST) {
    return check_path_status(-1, "mkdir", path);
  }
  // The existing entry may be a file.
  CAPFS_RETURN_IF_ERROR(open_path(path, O_PATH | O_DIRECTORY));
  return {};
}

Result<std::vector<std::string>> PosixDisk::list_directory(const std::string& path) {
  CAPFS_ASSIGN_OR_RETURN(FileDescriptor descriptor, open_path(path, O_RDONLY | O_DIRECTORY));
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(fdopendir(descriptor.get()), closedir);
  if (!stream) return tl::unexpected(check_path_status(-1, "list", path).error());
  descriptor.release();

  std::vector<std::string> names;
  while (true) {
    errno = 0;
    const dirent* entry = readdir(stream.get());  // NOLINT(concurrency-mt-unsafe): private stream
    if (entry == nullptr) break;
    const std::string_view name = static_cast<const char*>(entry->d_name);
    if (name != "." && name != "..") names.emplace_back(name);
  }
  CAPFS_RETURN_IF_ERROR(check_path_status(-errno, "list", path));
  std::ranges::sort(names);
  return names;
}

Result<void> PosixDisk::remove(const std::string& path) {
  int status = unlinkat(descriptor_.get(), path.c_str(), 0);
  if (status != 0 && errno == EISDIR) {
    status = unlinkat(descriptor_.get(), path.c_str(), AT_REMOVEDIR);
  }
  return check_path_status(status, "remove", path);
}

Result<void> PosixDisk::rename(const std::string& source, const std::string& destination) {
  return check_path_status(
      renameat(descriptor_.get(), source.c_str(), descriptor_.get(), destination.c_str()), "rename",
      source);
}

Result<void> PosixDisk::sync_directory(const std::string& path) {
  CAPFS_ASSIGN_OR_RETURN(const FileDescriptor descriptor, open_path(path, O_RDONLY | O_DIRECTORY));
  return check_path_status(fsync(descriptor.get()), "fsync", path);
}

Result<DiskSpace> PosixDisk::get_space() {
  struct statvfs status{};
  CAPFS_RETURN_IF_ERROR(
      check_system_call(fstatvfs(descriptor_.get(), &status), "statvfs", directory_));
  return DiskSpace{.total_bytes = status.f_blocks * status.f_frsize,
                   .available_bytes = status.f_bavail * status.f_frsize};
}

}  // namespace capfs
