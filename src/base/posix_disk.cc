#include "base/posix_disk.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysinfo.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <optional>

#include "base/buffer_pool.h"
#include "base/page_cache_limiter.h"
#include "base/text.h"

namespace capfs {
namespace {

constexpr mode_t kFileMode = S_IRUSR | S_IWUSR;
constexpr mode_t kDirectoryMode = S_IRWXU;

// Syncs the parent of each component, so that a power loss cannot remove the name. Whoever created
// an existing directory may not have synced it.
Result<void> create_private_directories(const std::filesystem::path& directory) {
  std::filesystem::path parent = ".";
  for (const std::filesystem::path& component : directory) {
    const std::filesystem::path path = parent / component;
    if (mkdir(path.c_str(), kDirectoryMode) == 0) {
      CAPFS_RETURN_IF_ERROR(sync_directory_path(parent));
    } else if (errno != EEXIST) {
      return check_system_call(-1, "mkdir", path);
    } else {
      // An ancestor may be unreadable, or on a file system without fsync().
      std::ignore = sync_directory_path(path / "..");
    }
    parent = path;
  }
  return {};
}

class PosixFile final : public DiskFile {
 public:
  PosixFile(const std::filesystem::path& directory, std::string relative_path,
            FileDescriptor descriptor, std::shared_ptr<PageCacheLimiter> limiter,
            bool allows_bypass)
      : path_(directory / relative_path),
        relative_path_(std::move(relative_path)),
        descriptor_(std::move(descriptor)),
        limiter_(std::move(limiter)),
        allows_bypass_(allows_bypass) {}

  void bypass_page_cache() override { bypasses_page_cache_ = allows_bypass_; }
  void require_device_reads() override { requires_device_reads_ = true; }

  Result<Buffer> read(uint64_t offset, size_t size) override {
    // The buffered read also reports the error of a direct one, and handles the end of the file.
    if (requires_device_reads_ ||
        ((limiter_ || bypasses_page_cache_) &&
         PageCacheLimiter::admit_direct_read(descriptor_, offset, size))) {
      Result<Buffer> bytes = read_directly(offset, size);
      if (bytes || (requires_device_reads_ && has_error(bytes, ErrorCode::kIoError))) return bytes;
    }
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
    // The buffered write repeats the whole range after a direct one that failed.
    if (bypasses_page_cache_ && write_directly(offset, parts)) return {};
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
      if (limiter_) limiter_->record_buffered_write(relative_path_, count);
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

  Result<void> write_expendable(uint64_t offset, std::span<const std::string_view> parts) override {
    // The buffered write also reports the error of a direct one that failed.
    return limiter_ && write_directly(offset, parts) ? Result<void>() : write(offset, parts);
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
  FileDescriptor open_directly() const {
    return FileDescriptor(open(fmt::format("/proc/self/fd/{}", descriptor_.get()).c_str(),
                               O_RDWR | O_DIRECT | O_CLOEXEC));
  }

  // Fails with kIoError only for an error of the device.
  Result<Buffer> read_directly(uint64_t offset, size_t size) {
    const FileDescriptor file = open_directly();
    const size_t prefix_size = offset % kDirectIoAlignment;
    const size_t aligned_size =
        divide_rounding_up(prefix_size + size, kDirectIoAlignment) * kDirectIoAlignment;
    Buffer buffer = Buffer::allocate(aligned_size + kDirectIoAlignment);
    const size_t padding_size = -reinterpret_cast<uintptr_t>(buffer.data()) % kDirectIoAlignment;
    const ssize_t count = pread(file.get(), buffer.get_mutable_data() + padding_size, aligned_size,
                                static_cast<off_t>(offset - prefix_size));
    if (count < 0 && errno == EIO) CAPFS_RETURN_IF_ERROR(check_system_call(count, "read", path_));
    if (std::cmp_less(count, prefix_size + size)) {
      return make_error(ErrorCode::kNotSupported, "a direct read of size={} returned {}", size,
                        count);
    }
    return buffer.slice(padding_size + prefix_size, size);
  }

  bool write_directly(uint64_t offset, std::span<const std::string_view> parts) {
    size_t size = 0;
    for (const std::string_view part : parts) size += part.size();
    const TimePoint start_time = std::chrono::steady_clock::now();
    if (offset % kDirectIoAlignment != 0 || size % kDirectIoAlignment != 0 ||
        size > BufferPool::kSlotSize ||
        (limiter_ && !limiter_->admit_direct_write(size, start_time))) {
      return false;
    }
    const FileDescriptor file = open_directly();
    if (file.get() < 0) return false;
    // A buffer of this size is a slot of the pool, and so is aligned.
    Buffer buffer = Buffer::allocate(BufferPool::kSlotSize);
    char* output = buffer.get_mutable_data();
    for (const std::string_view part : parts)
      output = std::copy_n(part.data(), part.size(), output);
    const ssize_t count = pwrite(file.get(), buffer.data(), size, static_cast<off_t>(offset));
    if (limiter_) limiter_->record_direct_write(start_time, std::chrono::steady_clock::now());
    return std::cmp_equal(count, size);
  }

  std::filesystem::path path_;
  std::string relative_path_;
  FileDescriptor descriptor_;
  std::shared_ptr<PageCacheLimiter> limiter_;
  bool allows_bypass_;
  bool bypasses_page_cache_ = false;
  bool requires_device_reads_ = false;
};

}  // namespace

Result<std::unique_ptr<PosixDisk>> PosixDisk::open_unlocked(
    const std::filesystem::path& directory) {
  CAPFS_RETURN_IF_ERROR(create_private_directories(directory));
  FileDescriptor descriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  CAPFS_RETURN_IF_ERROR(check_system_call(descriptor.get(), "open state directory", directory));
  return std::unique_ptr<PosixDisk>(new PosixDisk(directory, std::move(descriptor)));
}

Result<std::unique_ptr<PosixDisk>> PosixDisk::open(const std::filesystem::path& directory) {
  CAPFS_ASSIGN_OR_RETURN(std::unique_ptr<PosixDisk> disk, open_unlocked(directory));
  const int status = flock(disk->descriptor_.get(), LOCK_EX | LOCK_NB);
  if (status != 0 && errno == EWOULDBLOCK) {
    return make_error(ErrorCode::kBusy, "state directory {} is locked by another capfs process",
                      escape_bytes(directory.native()));
  }
  CAPFS_RETURN_IF_ERROR(check_system_call(status, "lock", directory));
  return disk;
}

void PosixDisk::unlock_directory() const { flock(descriptor_.get(), LOCK_UN); }

bool PosixDisk::is_on_tmpfs() const {
  struct statfs status{};
  return fstatfs(descriptor_.get(), &status) == 0 && status.f_type == TMPFS_MAGIC;
}

void PosixDisk::limit_page_cache() {
  if (is_on_tmpfs()) return;
  page_cache_limiter_ = std::make_shared<PageCacheLimiter>(
      open_path("", O_PATH).value_or(FileDescriptor()),
      get_phys_pages() * sysconf(_SC_PAGESIZE) / 16, "/proc/vmstat");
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
  int flags = mode == OpenMode::kReadOnly ? O_RDONLY : O_RDWR;
  if (mode == OpenMode::kCreateIfMissing) flags |= O_CREAT;
  if (mode == OpenMode::kCreateEmpty) flags |= O_CREAT | O_TRUNC;
  CAPFS_ASSIGN_OR_RETURN(FileDescriptor descriptor, open_path(path, flags));
  return std::make_shared<PosixFile>(directory_, path, std::move(descriptor), page_cache_limiter_,
                                     allows_bypass_);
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
