#pragma once

#include "backup/repository.h"

namespace capfs {

// Excludes other writers of a repository, without comparing the clocks of two machines. The lock of
// a process that has stalled may be taken over, so call check_lock() before each step that relies
// on it. `repository` must outlive it.
class RepositoryLock {
 public:
  explicit RepositoryLock(Repository& repository);

  // Waits to see whether the owner of an existing lock is running, and fails with kBusy if it is.
  Task<Result<void>> acquire_lock();
  // Fails with kBusy after a takeover.
  Task<Result<void>> check_lock();
  // Also call it after acquire_lock() has failed.
  Task<> release_lock();

 private:
  Task<Result<void>> wait_for_heartbeat_timeout();
  Task<Result<std::string>> read_heartbeat();
  Task<> send_heartbeats();

  Repository& repository_;
  const std::string name_;
  Semaphore heartbeat_lock_;  // Held during a write, which must not outlast release_lock().
  TaskScope tasks_;
};

}  // namespace capfs
