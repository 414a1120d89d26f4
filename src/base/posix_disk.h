#pragma once

#include <filesystem>
#include <memory>

#include "base/disk.h"
#include "base/file_descriptor.h"

namespace capfs {

class PageCacheBudget;

// A Disk on a directory of a local file system. Only the owner can access what it creates.
class PosixDisk final : public Disk {
 public:
  // Creates `directory` and its parents if they are missing, and locks it until the object is
  // destroyed or the process exits. Fails with kBusy if another PosixDisk holds the lock.
  static Result<std::unique_ptr<PosixDisk>> open(const std::filesystem::path& directory);

  const std::filesystem::path& get_directory() const { return directory_; }
  // For the files that are opened afterwards: once a burst of writes has exceeded a sixteenth of
  // the machine's memory, their pages leave the page cache as soon as they are on disk.
  void limit_page_cache();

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

  Result<FileDescriptor> open_path(const std::string& path, int flags) const;
  Result<void> check_path_status(int status, std::string_view operation,
                                 const std::string& path) const;

  std::filesystem::path directory_;
  FileDescriptor descriptor_;
  std::shared_ptr<PageCacheBudget> page_cache_budget_;
};

}  // namespace capfs
