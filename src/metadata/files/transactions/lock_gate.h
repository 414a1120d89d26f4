#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/async.h"
#include "base/ids.h"
#include "protocol/transaction.pb.h"

namespace capfs::files {

// Queues a coordinator's attempts that need a lock on the same record, so that only a few of them
// wait on the record's shard. It must outlive its permits.
//
// An attempt keeps its permits only until the lock is granted, and takes them in one order, so the
// gate adds no deadlock.
class LockGate {
 public:
  // The permit is destroyed first, and the semaphore with its last user.
  struct RecordPermit {
    std::shared_ptr<Semaphore> semaphore;
    Semaphore::Permit permit;
  };

  explicit LockGate(EventLoop& loop) : loop_(loop) {}

  // Returns a permit for each entry and inode of `lock_set`, which must outlive the task.
  Task<std::vector<RecordPermit>> acquire_permits(const proto::LockSet* lock_set);

 private:
  // An inode with an empty name, or an entry.
  using RecordKey = std::pair<InodeId, std::string>;

  std::shared_ptr<Semaphore> get_semaphore(const RecordKey& key);

  EventLoop& loop_;
  std::map<RecordKey, std::weak_ptr<Semaphore>> semaphores_;
};

}  // namespace capfs::files
