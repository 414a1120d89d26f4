#pragma once

#include <map>
#include <set>
#include <tuple>

#include "base/cancellation.h"
#include "client/client.h"
#include "client/kernel_cache.h"
#include "client/open_file.h"

namespace capfs {

// Sends lock requests to the authority, and remembers through which open files each owner has
// locked, in order to unlock at their close and to fail them when the session ends. See Client for
// the contracts.
class FileLocks {
 public:
  FileLocks(EventLoop& loop, KernelCache& kernel_cache)
      : loop_(loop), kernel_cache_(kernel_cache) {}

  Task<Result<std::optional<proto::FileLock>>> test_lock(std::shared_ptr<OpenFile> file,
                                                         proto::FileLock lock);
  Task<Result<void>> set_lock(std::shared_ptr<OpenFile> file, LockRequest request);
  bool has_locks(InodeId inode_id) const;
  std::vector<LockOwner> list_owners(OpenFile& file) const;
  // Call when the session has got locks of `owner`, who has locked through `file`.
  void add_owner(OpenFile& file, LockOwner owner);

  // Releases the locks of the owners that have locked through no other open file.
  void handle_close(OpenFile& file);
  void handle_query(Session& session, const proto::LockQuery& query);
  void handle_session_end(ShardId shard_id);

 private:
  // The inode, FileLock::is_flock and FileLock::owner.
  using OwnerKey = std::tuple<InodeId, bool, uint64_t>;

  struct UnansweredRequest {
    bool is_cancelled() const { return cancellation != nullptr && cancellation->is_requested(); }

    const Cancellation* cancellation = nullptr;  // Null for an unlock.
    uint64_t wait_id = 0;                        // 0 for an unlock.
    bool is_whole_file_unlock = false;
    // True if a close has sent an unlock after the request, which may have undone the grant.
    bool must_repeat = false;
  };

  // Ends the waits of the owner's cancelled requests, so that none is granted after its next
  // request. Returns true if the owner has a cancelled request, which may have been granted, with
  // no unlock of the whole file after it in the stream.
  bool withdraw_cancelled_requests(const CachedInode& inode, const OwnerKey& key);
  void record_reply(OpenFile& file, const proto::FileLock& lock,
                    const proto::OperationReply& reply);
  void remove_owner(const OwnerKey& key);
  Task<> cancel_when_interrupted(OpenFile* file, const LockRequest* request, uint64_t wait_id);
  Task<> cancel_after_query_timeout(InodePointer inode, uint64_t wait_id);
  Task<> answer_query(Session* session, proto::LockQuery query);

  EventLoop& loop_;
  KernelCache& kernel_cache_;
  // The owners that may hold a lock. No set is empty, and its order has no effect.
  std::map<OwnerKey, std::set<OpenFile*>> files_by_owner_;
  // The inverse of `files_by_owner_`. No set is empty.
  std::map<const OpenFile*, std::set<OwnerKey>> owners_by_file_;
  // The requests of one owner are in the order of the stream.
  std::multimap<OwnerKey, UnansweredRequest> unanswered_requests_;
  uint64_t last_wait_id_ = 0;
  TaskScope tasks_;
};

}  // namespace capfs
