#pragma once

#include <filesystem>
#include <memory>

#include "base/disk.h"
#include "base/file_descriptor.h"

namespace capfs {

class PageCacheLimiter;

// A Disk on a directory of a local file system. Only the owner can access what it creates.
class PosixDisk final : public Disk {
 public:
  // Creates `directory` and its parents if they are missing, and locks it until the object is
  // destroyed or the process exits. Fails with kBusy if another PosixDisk holds the lock.
  static Result<std::unique_ptr<PosixDisk>> open(const std::filesystem::path& directory);
  // Like open(), without the lock, for a directory that several processes share.
  static Result<std::unique_ptr<PosixDisk>> open_unlocked(const std::filesystem::path& directory);

  const std::filesystem::path& get_directory() const { return directory_; }
  // Releases the lock, also for the processes that share it.
  void unlock_directory() const;
  // Applies a PageCacheLimiter, with a sixteenth of the machine's memory, to the files that are
  // opened afterwards.
  void limit_page_cache();
  // Without this call, and on tmpfs, DiskFile::bypass_page_cache() has no effect.
  void allow_page_cache_bypass() { allows_bypass_ = !is_on_tmpfs(); }

  Result<std::shared_ptr<DiskFile>> open_file(const std::string& path, OpenMode mode) override;
  Result<void> create_directory(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Result<void> remove(const std::string& path) override;
  Result<void> rename(const std::string& source, const std::string& destination) override;
  Result<void> sync_directory(const std::string& path) override;
  Result<DiskSpace> get_space() override;

 private:
  PosixDisk(std::filesystem::path directory, FileDescriptor descriptor)
      : directory_(std::move(directory)), descriptor_(std::move(descriptor)) {}

  bool is_on_tmpfs() const;
  Result<FileDescriptor> open_path(const std::string& path, int flags) const;
  Result<void> check_path_status(int status, std::string_view operation,
                                 const std::string& path) const;

  std::filesystem::path directory_;
  FileDescriptor descriptor_;
  std::shared_ptr<PageCacheLimiter> page_cache_limiter_;
  bool allows_bypass_ = false;
};

}  // namespace capfs
