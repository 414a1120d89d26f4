#include "fuse/nodes/spool_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <csignal>

namespace capfs::fuse {
namespace {

constexpr uint64_t kStatBlockSize = 512;

FileDescriptor reopen_file(const FileDescriptor& file, int access_mode) {
  const std::string path = fmt::format("/proc/self/fd/{}", file.get());
  return FileDescriptor(open(path.c_str(), access_mode | O_CLOEXEC));
}

Result<void> check_status(int64_t status, std::string_view operation) {
  if (status >= 0) return {};
  const int error_number = errno;
  return make_system_error(error_number, fmt::format("{} of a spool file", operation));
}

}  // namespace

Result<std::shared_ptr<SpoolFile>> SpoolFile::create(const std::filesystem::path& directory,
                                                     uint64_t size,
                                                     const timespec& modification_time) {
  const FileDescriptor writable(open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  CAPFS_RETURN_IF_ERROR(check_status(writable.get(), "the creation"));
  FileDescriptor readable = reopen_file(writable, O_RDONLY);
  CAPFS_RETURN_IF_ERROR(check_status(readable.get(), "open"));
  // The signal for the break of a lease is SIGIO by default, which would end the process.
  CAPFS_RETURN_IF_ERROR(check_status(fcntl(readable.get(), F_SETSIG, SIGURG), "F_SETSIG"));
  std::shared_ptr<SpoolFile> file(new SpoolFile(std::move(readable)));
  if (file->can_take_lease(F_RDLCK) || errno != EAGAIN) {
    return make_error(ErrorCode::kNotSupported, "a lease does not detect a spool file's writer");
  }
  CAPFS_RETURN_IF_ERROR(file->set_size(size));
  CAPFS_RETURN_IF_ERROR(file->set_modification_time(modification_time));
  return file;
}

UntrackedWrites::Status SpoolFile::get_status() const {
  struct stat local_status{};
  fstat(descriptor_.get(), &local_status);
  Status status{.size = static_cast<uint64_t>(local_status.st_size)};
  status.allocated_bytes = std::min(status.size, local_status.st_blocks * kStatBlockSize);
  status.modification_time.set_seconds(local_status.st_mtim.tv_sec);
  status.modification_time.set_nanoseconds(static_cast<uint32_t>(local_status.st_mtim.tv_nsec));
  return status;
}

bool SpoolFile::can_take_lease(int type) const {
  if (fcntl(descriptor_.get(), F_SETLEASE, type) != 0) return false;
  fcntl(descriptor_.get(), F_SETLEASE, F_UNLCK);
  // The end of a lease resets the signal.
  fcntl(descriptor_.get(), F_SETSIG, SIGURG);
  return true;
}

bool SpoolFile::has_writer() const { return !can_take_lease(F_RDLCK); }

bool SpoolFile::has_reader_or_writer() const { return !can_take_lease(F_WRLCK); }

Result<std::optional<uint64_t>> SpoolFile::seek_offset(uint64_t offset, int whence) const {
  const off_t position = lseek(descriptor_.get(), static_cast<off_t>(offset), whence);
  if (position < 0 && errno == ENXIO) return std::nullopt;
  CAPFS_RETURN_IF_ERROR(check_status(position, "lseek"));
  return position;
}

Result<RangeSet> SpoolFile::find_data(uint64_t offset) const {
  RangeSet ranges;
  while (true) {
    CAPFS_ASSIGN_OR_RETURN(const std::optional<uint64_t> begin, seek_offset(offset, SEEK_DATA));
    if (!begin) return ranges;
    CAPFS_ASSIGN_OR_RETURN(const std::optional<uint64_t> end, seek_offset(*begin, SEEK_HOLE));
    if (!end) return ranges;
    ranges.add(*begin, *end);
    offset = *end;
  }
}

Result<Buffer> SpoolFile::read_range(uint64_t begin, uint64_t end) const {
  Buffer data = Buffer::allocate(end - begin);
  size_t size = 0;
  while (size < data.size()) {
    const ssize_t count = pread(descriptor_.get(), data.get_mutable_data() + size,
                                data.size() - size, static_cast<off_t>(begin + size));
    CAPFS_RETURN_IF_ERROR(check_status(count, "pread"));
    if (count == 0) break;
    size += count;
  }
  return data.slice(0, size);
}

Result<void> SpoolFile::check_write_back() const {
  return check_status(sync_file_range(descriptor_.get(), 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE),
                      "the write-back");
}

Result<void> SpoolFile::set_size(uint64_t size) const {
  const FileDescriptor writable = reopen_file(descriptor_, O_WRONLY);
  CAPFS_RETURN_IF_ERROR(check_status(writable.get(), "open"));
  return check_status(ftruncate(writable.get(), static_cast<off_t>(size)), "ftruncate");
}

Result<void> SpoolFile::punch_hole(uint64_t offset, uint64_t size) const {
  const FileDescriptor writable = reopen_file(descriptor_, O_WRONLY);
  CAPFS_RETURN_IF_ERROR(check_status(writable.get(), "open"));
  return check_status(fallocate(writable.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                static_cast<off_t>(offset), static_cast<off_t>(size)),
                      "fallocate");
}

Result<void> SpoolFile::set_modification_time(const timespec& time) const {
  const std::array<timespec, 2> times{{{.tv_nsec = UTIME_OMIT}, time}};
  return check_status(futimens(descriptor_.get(), times.data()), "futimens");
}

}  // namespace capfs::fuse
