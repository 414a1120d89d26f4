#pragma once

#include "backup/repository.h"

namespace capfs {

// Excludes other writers of a repository, without comparing the clocks of two machines. The lock of
// a process that has stalled may be taken over, and a change that it has started may take effect
// at any later time; see docs/protocol/backup.md. `repository` must outlive it.
class RepositoryLock {
 public:
  explicit RepositoryLock(Repository& repository);

  // Waits to see whether the owner of an existing lock is running, and fails with kBusy if it is.
  Task<Result<void>> acquire_lock();
  // These two fail with kBusy after a takeover. The caller ensures that a late removal is harmless.
  Task<Result<void>> remove_object(std::string name);
  Task<Result<void>> publish_manifest(uint32_t number, const proto::DataBackupManifest* manifest);
  // Also call it after acquire_lock() has failed.
  Task<> release_lock();

 private:
  Task<Result<void>> check_lock();
  Task<Result<void>> cancel_unfinished_manifests();
  Task<Result<void>> wait_for_heartbeat_timeout(Duration timeout);
  Task<Result<std::string>> read_heartbeat();
  Task<> send_heartbeats();

  Repository& repository_;
  const std::string name_;
  Semaphore heartbeat_lock_;  // Held during a write, which must not outlast release_lock().
  TaskScope tasks_;
};

}  // namespace capfs
