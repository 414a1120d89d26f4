#pragma once

#include <list>
#include <memory>
#include <string>
#include <unordered_map>
#include <unordered_set>

#include "base/async.h"
#include "base/thread_pool.h"
#include "fuse/node_table.h"

namespace capfs::fuse {

// Makes the kernel stop using directory entries. Owned by the event loop.
//
// An expiry needs the directory's lock in the kernel, whose holder may be waiting for a server that
// waits for this client. The directory can then be *fenced*: a path walk checks the permissions of
// each directory before it uses an entry, so it waits as long as that GETATTR is not answered.
class EntryExpirer {
 public:
  // The directory is fenced while one of these exists. Destroy them before the expirer.
  using Fence = std::shared_ptr<void>;

  EntryExpirer(EventLoop& loop, int device, NodeTable& nodes, Metrics& metrics);

  // Resumes when the next path walk will look `name` up. With `should_remove`, a reply to an
  // earlier lookup cannot revive the entry, but the kernel also detaches the mounts below it.
  Task<> expire_entry(NodePointer parent, std::string name, bool should_remove);

  // Never blocks. No path walk that starts later uses an entry of `directory` during the fence.
  Fence fence_directory(const NodePointer& directory);
  bool is_fenced(const Node& directory) const;
  // For a GETATTR of a fenced directory. Also resumes if it has answered `request` with ESTALE,
  // because the caller seems to hold the lock that an expiry waits for.
  Task<> wait_for_fence(Request* request, NodePointer directory);
  // Call when a request that holds the directory's lock exclusively is answered. The callers that
  // wait for the fence at that moment do not hold the lock.
  void record_lock_release(const Node& directory);

  // As CacheInvalidator::wait_for_blocking_calls().
  void wait_for_blocking_calls() { blocking_pool_.reset(); }

 private:
  struct Expiry {
    std::string name;
    bool should_remove;
    Promise<> completion;
  };
  struct Waiter {
    Request* request;
    bool may_hold_lock;
    Promise<> resumption;
  };
  struct Directory {
    std::vector<Expiry> queued_expiries;
    bool is_expiring = false;
    uint32_t fence_count = 0;
    std::list<std::shared_ptr<Waiter>> waiters;
    // Their second path walk stops at the fence, before it takes the lock.
    std::unordered_set<uint32_t> refused_thread_ids;
  };

  Task<> run_expiries(NodePointer parent);
  Task<> run_batch(NodePointer parent, std::vector<Expiry> batch);
  // Returns false if no waiter qualifies.
  bool refuse_lock_holder(Directory& directory, bool should_consider_all);
  void end_fence(NodeId node_id);
  void erase_if_idle(NodeId node_id);

  EventLoop& loop_;
  const int device_;
  NodeTable& nodes_;
  Counter& expiry_counter_;
  Counter& removal_counter_;
  Counter& fence_counter_;
  Counter& refusal_counter_;
  std::unordered_map<NodeId, Directory> directories_;
  Semaphore batch_slots_;
  std::unique_ptr<ThreadPool> blocking_pool_;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
