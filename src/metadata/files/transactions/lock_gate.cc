#include "metadata/files/transactions/lock_gate.h"

#include <set>

namespace capfs::files {
namespace {

// More than one, so that a successor is already queued on the shard when a lock is released.
constexpr uint64_t kMaxAttemptsPerRecord = 4;

}  // namespace

Task<std::vector<LockGate::RecordPermit>> LockGate::acquire_permits(
    const proto::LockSet* lock_set) {
  std::set<RecordKey> keys;
  for (const InodeId inode_id : lock_set->inode_ids()) keys.emplace(inode_id, "");
  for (const proto::EntryKey& key : lock_set->entries()) keys.emplace(key.parent_id(), key.name());
  std::vector<RecordPermit> permits;
  for (const RecordKey& key : keys) {
    RecordPermit& record = permits.emplace_back(get_semaphore(key));
    record.permit = co_await record.semaphore->acquire();
  }
  co_return permits;
}

std::shared_ptr<Semaphore> LockGate::get_semaphore(const RecordKey& key) {
  const auto position = semaphores_.try_emplace(key).first;
  std::shared_ptr<Semaphore> semaphore = position->second.lock();
  if (semaphore) return semaphore;
  const auto remove_semaphore = [this, position](Semaphore* unused) {
    delete unused;
    semaphores_.erase(position);
  };
  semaphore =
      std::shared_ptr<Semaphore>(new Semaphore(loop_, kMaxAttemptsPerRecord), remove_semaphore);
  position->second = semaphore;
  return semaphore;
}

}  // namespace capfs::files
