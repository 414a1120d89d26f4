#pragma once

#include <functional>
#include <map>
#include <ranges>
#include <vector>

#include "base/async.h"
#include "fuse/nodes/node_kernel.h"
#include "fuse/nodes/node_table.h"

namespace capfs::fuse {

// Returns ascending page-aligned offsets that divide the bytes of `ranges` into at most
// `max_part_count` parts of about equal size. Returns none if they are too few to justify a thread.
std::vector<uint64_t> find_split_offsets(const RangeSet& ranges, size_t max_part_count);

// Accounts for the pages that the kernel caches, and invalidates them. Owned by the event loop.
//
// An invalidation never waits for a deferred READ: it skips the READ's pages, which are locked and
// hold no data. So no page READ of a node may be answered with data while the node has an
// `invalidation`.
class PageCache {
 public:
  struct Options {
    uint64_t budget_bytes = 0;
    // An invalidation call that is no longer awaited keeps its thread until a deferred READ is
    // answered. A READ that would block one more of them fails.
    size_t max_abandoned_call_count = 0;
    // Runs at the end of each invalidation.
    std::function<void(Node&)> on_pages_removed;
    // Of the nodes with pages.
    size_t max_node_count = std::numeric_limits<size_t>::max();
    // The number of parallel calls that invalidate a large node.
    size_t thread_count = 1;
    // Runs after every few MiB of page replies.
    std::function<void()> on_pages_added = [] {};
  };

  PageCache(EventLoop& loop, NodeKernel& kernel, Metrics& metrics, Options options);

  // Resumes when the pages of `range` that were answered before the call are written back and
  // unreachable.
  Task<> invalidate_pages(NodePointer node, PageRange range = {});
  // Runs `task`, but resumes early if an invalidation waits for dirty pages whose write-back a
  // pending truncation blocks. The client then has exclusive access, so the pages are current.
  Task<> wait_unless_blocked(NodePointer node, Task<> task);
  // Removes one page that the kernel is about to zero in place, even if an invalidation is blocked
  // at an earlier page. Resumes early if the removal waits for the page's READ or WRITE. Returns
  // false if another thread may then have the page's lock.
  Task<bool> remove_page(NodePointer node, PageRange page);

  // Sets the node's `sealed_version` if `file` is sealed. The kernel must have the size of `file`.
  void apply_seal(Node& node, const proto::Attributes& file);
  // Removes all pages, and then clears `sealed_version`.
  Task<> remove_seal(NodePointer node);

  // Call when a page READ arrives, before anything waits. The caller removes the entry of
  // `deferred_reads` if it does not call record_page_reply().
  void defer_read(Node& node, uint64_t unique, const DeferredRead& read);
  // False if a file of `size` would displace nearly all pages, or its own.
  bool can_retain_file(uint64_t size) const { return size <= options_.budget_bytes / 4 * 3; }
  // Counts an open of a small file. Returns true if those are frequent enough to justify pages.
  bool admit_small_file(Node& node) const;
  // Resumes when `node` has no invalidation and the kernel holds less than the page budget.
  Task<> wait_for_page_admission(NodePointer node);
  void record_page_reply(Node& node, uint64_t unique, PageRange range);
  // Call when the kernel has forgotten `node`.
  void forget_node(Node& node);

  size_t get_thread_count() const { return options_.thread_count; }
  auto get_nodes_with_pages() const { return std::views::values(nodes_with_pages_); }

 private:
  using SharedPermit = std::shared_ptr<Semaphore::Permit>;

  // Removes all but the newest pages of a writable node. Returns false if it has no others.
  Task<bool> evict_old_pages(NodePointer node);
  Task<> evict_pages(NodePointer node);
  // True if the invalidation of its clean pages must be waiting for a thread of an application.
  bool is_stalled(const Node& node) const;
  Task<SharedPermit> begin_invalidation(NodePointer node);
  Task<> run_calls(NodePointer node, RangeSet ranges);
  void end_invalidation(Node& node);
  void start_calls(Node& node, PageRange range);
  void update_accounting(Node& node);

  EventLoop& loop_;
  NodeKernel& kernel_;
  const Options options_;
  Gauge& page_gauge_;
  Counter& invalidation_counter_;
  Counter& split_counter_;
  uint64_t total_page_bytes_ = 0;
  // By PageState::last_reply_sequence. The first is evicted first.
  std::map<uint64_t, NodePointer> nodes_with_pages_;
  uint64_t page_reply_count_ = 0;
  uint64_t unreported_bytes_ = 0;  // Answered since the last `on_pages_added`.
  size_t abandoned_call_count_ = 0;
  Condition invalidation_ended_;
  Semaphore invalidation_slots_;
  // These may wait for dirty memory, which must not delay the invalidation of clean pages.
  Semaphore writable_invalidation_slots_;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
