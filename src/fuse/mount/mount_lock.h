#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/units.h"
#include "client/synced_file.h"

namespace capfs::fuse {

struct MountRecord {
  dev_t device_number = 0;
  uint32_t daemon_id = 0;   // Release 0.2.0 does not write it.
  uint64_t socket_key = 0;  // Random, and unknown to other users. Release 0.5.0 does not write it.
};

// A lock in the cache directory that a daemon shares with its watchdog. A new daemon ends its
// predecessor's sessions at once, so the kernel must no longer serve what it cached under them.
// The file begins with "INSTANCE_ID DEVICE_NUMBER DAEMON_ID SOCKET_KEY synced FILES" while those
// caches may be valid. Otherwise it begins with "-", or with "-INSTANCE_ID FILES". FILES is
// "[INODE_ID SESSION_ID]... end".
class MountLock {
 public:
  // Waits until the previous holders have exited, or fails with kBusy after about `lease_duration`.
  // If they have not invalidated the kernel's caches, it also waits until these have expired.
  // If a killed daemon has not exited by then, it aborts that daemon's mount on `mount_point`.
  static Result<MountLock> acquire(const std::filesystem::path& cache_directory,
                                   const std::filesystem::path& mount_point,
                                   std::string instance_id, Duration lease_duration);

  // Takes the lock that another process holds through `file`.
  static MountLock adopt(const std::filesystem::path& cache_directory, std::string instance_id,
                         FileDescriptor file);
  // Returns the values of record_mount(), unless the kernel's caches were invalidated since.
  static std::optional<MountRecord> find_mount(const std::filesystem::path& cache_directory,
                                               const std::string& instance_id);

  static Result<void> check_write_access(const std::filesystem::path& cache_directory);

  int get_descriptor() const { return file_.get(); }
  // Call before the first reply that the kernel may cache.
  Result<void> record_mount(dev_t device_number);
  const MountRecord& get_mount() const { return mount_; }
  // `synced_files` are for the next mount's ClientOptions. Returns them with the retained ones.
  std::vector<SyncedFile> record_invalidation(std::vector<SyncedFile> synced_files = {}) const;
  // Each later record also lists `files`, because this daemon may end before it has closed their
  // sessions.
  void retain_synced_files(std::vector<SyncedFile> files) { retained_files_ = std::move(files); }
  // Reads those of the last record, which another process may have written.
  void load_synced_files();
  // Those of the previous mount.
  const std::vector<SyncedFile>& get_synced_files() const { return synced_files_; }

 private:
  MountLock() = default;

  std::filesystem::path path_;
  std::string instance_id_;
  FileDescriptor file_;
  MountRecord mount_;
  std::vector<SyncedFile> synced_files_;
  std::vector<SyncedFile> retained_files_;
};

}  // namespace capfs::fuse
