#pragma once

#include <functional>
#include <map>

#include "base/async.h"
#include "base/thread_pool.h"
#include "client/kernel_cache.h"
#include "fuse/entry_cache.h"
#include "fuse/node_opener.h"
#include "fuse/node_table.h"

namespace capfs::fuse {

// Accounts for the pages and attributes that the kernel caches, and invalidates them. It leaves
// the directory entries to the EntryCache. Owned by the event loop.
//
// A page invalidation never waits for a deferred READ: it skips the READ's pages, which are locked
// and hold no data. So no page READ of a node may be answered with data while the node has an
// `invalidation`.
class CacheInvalidator final : public KernelCache {
 public:
  CacheInvalidator(EventLoop& loop, int device, NodeTable& nodes, EntryCache& entries,
                   NodeOpener& opener, Watchdog& watchdog, Metrics& metrics,
                   Duration lease_duration);

  Task<> invalidate_inode(InodeId inode_id, CapabilityBits lost_bits) override;
  Task<> invalidate_shard(ShardId shard_id) override;
  void invalidate_entries(ShardId shard_id) override { entries_.invalidate_shard(shard_id); }
  void invalidate_attributes(InodeId inode_id) override;
  void set_lease_deadline(ShardId shard_id, TimePoint deadline) override;

  // `handler` must turn the write intents into incomplete ranges. Set it before the loop starts.
  void set_page_loss_handler(std::function<void()> handler) {
    page_loss_handler_ = std::move(handler);
  }
  // Runs that handler if dirty pages were discarded. Call it before anything that could read the
  // older bytes or drop the intent of a mapping. Each invalidation ends with it.
  void report_page_loss();

  // Resumes when the pages of `range` that were answered before the call are written back and
  // unreachable.
  Task<> invalidate_pages(NodePointer node, PageRange range = {});
  // The same for all pages of the inode's other nodes, or of the writable ones among them.
  Task<> invalidate_sibling_pages(NodePointer node, bool only_writable_nodes);

  // Makes the kernel's size of a retired node without pages current. Returns false if it cannot.
  Task<bool> refresh_size(NodeId node_id);
  // Returns true once the system call that holds the node's inode lock has released it, or false
  // if that takes too long or cannot be observed.
  Task<bool> wait_for_inode_lock(NodeId node_id);

  // Call when a page READ arrives, before anything waits. The caller removes the entry of
  // `deferred_reads` if it does not call record_page_reply().
  void defer_read(Node& node, uint64_t unique, PageRange range);
  // False if a file of `size` would displace nearly all pages, or its own.
  bool can_retain_file(uint64_t size) const { return size <= page_budget_bytes_ / 4 * 3; }
  // Resumes when `node` has no invalidation and the kernel holds less than the page budget.
  Task<> wait_for_page_admission(NodePointer node);
  void record_page_reply(Node& node, uint64_t unique, PageRange range);
  // Call when the kernel has forgotten `node`.
  void drop_page_accounting(Node& node);

  // Blocks until the threads have left the kernel. Call it after the loop has stopped, while
  // requests are still answered.
  void wait_for_blocking_calls() { blocking_pool_.reset(); }

 private:
  void invalidate_cached_attributes(Node& node);
  Task<> revoke_nodes(std::vector<NodePointer> nodes, CapabilityBits lost_bits);
  Task<> revoke_pages(NodePointer node);
  Task<> fail_blocking_truncations(NodePointer node);
  void start_calls(Node& node, PageRange range);
  Task<> run_barrier(NodeId node_id);
  // Runs `action` on a descriptor of the node. Returns false if that fails or takes too long.
  Task<bool> run_with_descriptor(NodeId node_id, bool (*action)(int descriptor));

  EventLoop& loop_;
  const int device_;
  NodeTable& nodes_;
  EntryCache& entries_;
  NodeOpener& opener_;
  Watchdog& watchdog_;
  const uint64_t page_budget_bytes_;
  const Duration barrier_timeout_;
  Gauge& page_gauge_;
  Counter& invalidation_counter_;
  Counter& split_counter_;
  Counter& missed_barrier_counter_;
  std::function<void()> page_loss_handler_;
  uint64_t total_page_bytes_ = 0;
  // By Node::last_page_sequence. The first is evicted first.
  std::map<uint64_t, NodePointer> nodes_with_pages_;
  uint64_t page_reply_count_ = 0;
  Condition invalidation_ended_;
  Semaphore invalidation_slots_;
  // A call that is no longer awaited keeps its thread until a deferred READ is answered.
  std::unique_ptr<ThreadPool> blocking_pool_;
};

}  // namespace capfs::fuse
