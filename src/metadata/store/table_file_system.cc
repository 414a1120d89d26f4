#include "metadata/store/table_file_system.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <cerrno>
#include <system_error>

#include "base/file_descriptor.h"

namespace capfs {
namespace {

using rocksdb::IOStatus;

// Null unless the thread is in a non-blocking TableReadScope.
// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables): RocksDB passes no context.
thread_local bool* refused_read_flag = nullptr;

IOStatus make_errno_status(const std::string& path) {
  const int error_number = errno;
  const std::string message = std::generic_category().message(error_number);
  return error_number == ENOENT ? IOStatus::PathNotFound(path, message)
                                : IOStatus::IOError(path, message);
}

bool is_on_tmpfs(const FileDescriptor& descriptor) {
  struct statfs status{};
  return fstatfs(descriptor.get(), &status) == 0 && status.f_type == TMPFS_MAGIC;
}

class TableFile final : public rocksdb::FSRandomAccessFile {
 public:
  TableFile(std::string path, FileDescriptor descriptor)
      : path_(std::move(path)),
        descriptor_(std::move(descriptor)),
        is_in_memory_(is_on_tmpfs(descriptor_)) {}

  IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& /*options*/,
                rocksdb::Slice* result, char* scratch,
                rocksdb::IODebugContext* /*debug_context*/) const override {
    const int flags = refused_read_flag != nullptr && !is_in_memory_ ? RWF_NOWAIT : 0;
    *result = {scratch, 0};
    size_t read_size = 0;
    while (read_size < size) {
      const iovec vector{scratch + read_size, size - read_size};
      const ssize_t count = TEMP_FAILURE_RETRY(
          preadv2(descriptor_.get(), &vector, 1, static_cast<off_t>(offset + read_size), flags));
      // Linux 5.9 and 5.10 may return 0 for RWF_NOWAIT before the end of the file.
      if (count == 0 && flags == 0) break;
      if (count <= 0) {
        // Usually EAGAIN, or EOPNOTSUPP. The blocking read reports any other error again.
        if (refused_read_flag != nullptr) *refused_read_flag = true;
        return make_errno_status(path_);
      }
      read_size += count;
    }
    *result = {scratch, read_size};
    return IOStatus::OK();
  }

  IOStatus Prefetch(uint64_t offset, size_t size, const rocksdb::IOOptions& /*options*/,
                    rocksdb::IODebugContext* /*debug_context*/) override {
    if (refused_read_flag == nullptr)
      readahead(descriptor_.get(), static_cast<off_t>(offset), size);
    return IOStatus::OK();
  }

  void Hint(AccessPattern pattern) override {
    posix_fadvise(descriptor_.get(), 0, 0,
                  pattern == kRandom ? POSIX_FADV_RANDOM : POSIX_FADV_NORMAL);
  }

 private:
  std::string path_;
  FileDescriptor descriptor_;
  bool is_in_memory_;  // tmpfs does not support RWF_NOWAIT.
};

class TableFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;

  const char* Name() const override { return "TableFileSystem"; }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                               rocksdb::IODebugContext* /*debug_context*/) override {
    FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (descriptor.get() < 0) return make_errno_status(path);
    *result = std::make_unique<TableFile>(path, std::move(descriptor));
    return IOStatus::OK();
  }
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> create_table_file_system(
    std::shared_ptr<rocksdb::FileSystem> base) {
  return std::make_shared<TableFileSystem>(std::move(base));
}

TableReadScope::TableReadScope(IoMode mode) {
  if (mode == IoMode::kNonBlocking) refused_read_flag = &has_refused_read_;
}

TableReadScope::~TableReadScope() { refused_read_flag = nullptr; }

}  // namespace capfs
