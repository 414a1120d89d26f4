#pragma once

#include "base/async.h"
#include "base/buffer.h"
#include "fuse/nodes/node_kernel.h"
#include "fuse/nodes/page_cache.h"
#include "protocol/capabilities.h"

namespace capfs::fuse {

// Delays the revokes of a file, each for at most a second, until it is destroyed.
using RevokeDelay = std::shared_ptr<void>;

// Keeps the kernel's i_size of each regular file equal to the file's size. Owned by the event
// loop. See journal/one-node-per-file.md. The invariants are:
//
// 1. A page READ is answered with data only while i_size equals the file's size, unless it lies
//    below both and their synchronization has failed.
// 2. i_size grows only after each page with zero padding is removed, and released by its readers.
// 3. No GETATTR or entry reply to an application changes i_size, because that thread would
//    truncate the pages at an unknown later time. The kernel cannot discard a reply to LINK or
//    CREATE, so i_size stays constant until their caller has applied it.
// 4. No page READ is answered with data that an unfinished call may still zero.
// 5. While a readable descriptor is open and the file may exceed i_size, the read gate is closed.
//    That includes an incomplete file.
// 6. While an unfinished write may raise i_size above the file's size, the read gate is closed, and
//    no page READ past the end of the file is answered.
// 7. Only its caller raises i_size into the range of a copy_file_range(), so that range has no
// page.
//
// A spooled node is exempt: it has no pages, and only the kernel knows its size in time.
class SizeSynchronizer {
 public:
  // The part of the Client with the same names.
  struct Capabilities {
    std::function<std::optional<uint64_t>(InodeId, CapabilityBits)> get_cached_size;
    std::function<Task<Result<RevokeDelay>>(InodeId, CapabilityBits)> hold_capability;
    std::function<bool(InodeId)> is_mixed;
    std::function<bool(InodeId)> is_incomplete;
    // The size from get_attributes(). Without it, an idle reader's i_size does not follow the file.
    std::function<Task<Result<uint64_t>>(InodeId)> fetch_size = nullptr;
  };

  // `timeout` bounds each wait for a system call of an application.
  SizeSynchronizer(EventLoop& loop, NodeKernel& kernel, PageCache& pages, Metrics& metrics,
                   Duration timeout);

  // Call before the loop starts.
  void set_capabilities(Capabilities capabilities) { capabilities_ = std::move(capabilities); }
  // Call after the loop has stopped, before the client is destroyed.
  void cancel_tasks() { tasks_.cancel_all(); }
  // `handler` gets each new history before the kernel can act on it, and later an empty one.
  void set_record_handler(std::function<void(NodeId, const WriteHistory&)> handler) {
    record_handler_ = std::move(handler);
  }
  // Call for each open node of an earlier daemon, before its requests.
  Task<> restore_node(NodePointer node);
  // Call for a WRITE that a drain would hold. True if it may continue a call that must end first.
  Task<bool> continues_growing_write(NodePointer node, uint32_t thread_id, uint64_t offset);

  static bool has_size(const Node& node, uint64_t size) {
    return node.size_state.relation == SizeRelation::kEqual && node.size_state.size == size;
  }
  // `file_size` is the size in a result of the client.
  bool needs_synchronization(const Node& node, uint64_t file_size) const;
  // Makes i_size a size that the file has had since it had `file_size`. Without `is_exact`, it
  // requests no capability, and may leave a larger i_size. Fails after the timeout, unless it waits
  // for a copy. It resets `access_permit` if it must wait for a running change.
  Task<Result<RevokeDelay>> synchronize_size(NodePointer node, uint64_t file_size, bool is_exact,
                                             Semaphore::Permit* access_permit = nullptr);
  // Synchronizes under the inode lock, so that a series of writes cannot delay it.
  void start_synchronization(const NodePointer& node);
  // Call before a change is refused because i_size is outdated, so that its repetition finds the
  // current size. The caller holds the inode lock. `file_size` counts if no size is cached.
  Task<> prepare_repetition(NodePointer node, uint64_t file_size);
  // Gives the kernel the node's unconfirmed permissions. It waits for no capability or system
  // call, and so may fail.
  Task<> install_permissions(NodePointer node);
  // One attempt, which waits for no application. Returns false if it must be repeated.
  Task<Result<bool>> try_synchronization(NodePointer node, uint64_t file_size, RevokeDelay delay);
  bool can_open_gate(const Node& node) const {
    return node.size_state.is_gate_closed && !node.size_state.is_copy_barrier_running &&
           !needs_closed_gate(node);
  }
  // Call for a new descriptor, and when the client loses kCache.
  Task<> update_gate(NodePointer node);
  // Call for a copy_file_range() that waits at the gate, once i_size covers `file_size`. Returns
  // false if it may have found the end of file there. Its repetition is then admitted.
  static bool admit_copy(Node& node, uint32_t thread_id, uint64_t offset, uint64_t file_size);
  // For a read that waits at the gate with an unknown offset, and sends READ if that is below
  // i_size. Raises i_size above every offset until the read has loaded it, as if the file had since
  // been truncated. The caller admits the read before it suspends. Fails if the node is open for
  // writing, because an append would start at that size.
  Task<Result<void>> hide_end_of_file(NodePointer node, uint64_t file_size);
  // Call just before an entry reply, which must carry the returned size.
  uint64_t prepare_entry_reply(Node& node);
  // Call just before a GETATTR reply. stat() returns `file_size` even if the kernel discards it.
  void prepare_attribute_reply(const Node& node, uint64_t file_size) {
    if (node.is_spooled()) return;
    // For a new modification time, the kernel would remove the pages, even those that a read pins.
    if (!has_size(node, file_size) || node.size_state.may_grow_late() || node.pages.may_have_stores)
      kernel_.invalidate_attributes(node.id);
  }

  // Call after PageCache::defer_read(). Such a READ needs no data, because i_size hides its pages.
  void answer_reads_past_end(Node& node);
  // Call when the client has returned `parts` and `file_size` for the deferred READ `unique`. If it
  // returns true, it has not suspended, and the caller must send that reply at once. Otherwise the
  // caller reads again, and keeps `delay` until it has replied.
  Task<Result<bool>> admit_page_reply(NodePointer node, uint64_t unique, PageRange range,
                                      const std::vector<Buffer>* parts, uint64_t file_size,
                                      RevokeDelay* delay, Semaphore::Permit* access_permit);

  // Call for each request of an application. It may prove that the answered call has returned.
  void observe_request(Node& node, uint32_t thread_id, bool holds_inode_lock);
  void observe_write(Node& node, uint32_t thread_id, uint64_t offset);
  void observe_release(const NodePointer& node);
  // Call for a running change before it blocks the page READs, which a lowering may wait for.
  Task<> wait_for_lowering(NodePointer node);
  // Call before a change after which the kernel raises i_size to `end_offset`, so that the change
  // fails without an effect if that is unsafe.
  Task<Result<void>> prepare_growth(NodePointer node, uint64_t end_offset);
  // Calls `send_reply`, after which the kernel raises i_size to `end_offset`. `send_reply` returns
  // false if the kernel has not taken the reply. `file_size` is the size after the change.
  Task<Result<void>> answer_write(NodePointer node, AnsweredCall call, uint64_t end_offset,
                                  uint64_t file_size, std::function<bool()> send_reply);
  // Call before the reply to CREATE, and keep the result until update_gate() has returned: the gate
  // cannot close before the kernel has the inode.
  Task<Result<RevokeDelay>> prepare_creation(NodePointer node);
  // Call after the reply to CREATE or MKNOD, whose size was SizeState::size. If others may use the
  // node, send that reply under lock_size().
  static void record_creation(Node& node, uint32_t thread_id,
                              std::function<bool()> has_assigned_size) {
    node.size_state.answered_creations.push_back(
        {thread_id, node.size_state.size, std::move(has_assigned_size)});
  }
  // Call before a truncation, and keep the result until its reply. The kernel's truncation waits
  // for the deferred READs, so it should not start during a revoke, which they wait for.
  Task<RevokeDelay> prepare_truncation(NodePointer node);
  // Call next, with the page at `size` in `split_pages`. Returns false if the removal could not get
  // the page's lock and `restart_call` has made the caller repeat the truncation.
  Task<bool> remove_split_page(NodePointer node, uint64_t size,
                               std::function<Task<bool>()> restart_call);
  // As answer_write(), for SETATTR or LINK, whose reply must carry the size that `send_reply`
  // receives.
  Task<Result<void>> answer_setattr(NodePointer node, uint32_t thread_id,
                                    std::optional<uint64_t> truncated_size,
                                    std::function<bool(uint64_t size)> send_reply);

  // With this and the inode lock, i_size is constant.
  Task<Semaphore::Permit> lock_size(Node& node) { return acquire_lock(node.size_state.size_lock); }
  // Also ends the answered call. The lock is released with the last copy of the promise.
  Promise<InodeLock> lock_inode(const NodePointer& node);
  // Waits briefly for the return of a call. Returns the time that counts against the timeout.
  Task<Duration> poll_running_calls(NodePointer node);
  // Keeps `delay` long enough for the next READ of a transfer.
  void extend_revoke_delay(RevokeDelay delay);
  // See KernelCache::prepare_revoke().
  Task<std::shared_ptr<void>> prepare_revoke(NodePointer node, CapabilityBits lost_bits);

 private:
  std::optional<uint64_t> get_cached_size(const Node& node, CapabilityBits bits = kCache) const {
    return capabilities_.get_cached_size(node.inode_id, bits);
  }
  bool needs_closed_gate(const Node& node) const;
  // True if the caller of an answered creation may still replace `size` in i_size.
  bool may_restore_size(Node& node, uint64_t size);
  Task<Result<void>> wait_for_creators(NodePointer node, uint64_t size);
  Task<> run_copy_barrier(NodePointer node);
  Task<> apply_polled_size(NodePointer node);
  Task<> poll_size(std::weak_ptr<Node> weak_node);
  Task<Semaphore::Permit> acquire_lock(std::unique_ptr<Semaphore>& lock);
  Task<> lower_size(NodePointer node, KernelAttributes attributes, RevokeDelay delay);
  Task<> wait_for_truncation(NodePointer node, Promise<> completion, RevokeDelay delay);
  Task<Result<void>> wait_for_late_growth(NodePointer node);
  void record_page_reply(Node& node, uint64_t unique, PageRange range);
  // Requires the size lock. The caller raises the size before it suspends.
  Task<Result<void>> remove_padding(NodePointer node, uint64_t new_size);
  void set_relation(Node& node, SizeRelation relation);
  void end_answered_call(Node& node);
  // `final_size` is for a call whose size is not yet SizeState::size.
  void record_history(Node& node, const std::optional<AnsweredCall>& call,
                      std::optional<uint64_t> final_size = std::nullopt);
  // Starts to wait for the return of the answered call.
  void probe_answered_call(const NodePointer& node);
  Task<> follow_size(NodePointer node, Promise<InodeLock> future_lock);

  EventLoop& loop_;
  NodeKernel& kernel_;
  PageCache& pages_;
  const Duration timeout_;
  Counter& resize_counter_;
  Counter& barrier_counter_;
  Counter& barrier_seconds_;
  Capabilities capabilities_;
  std::function<void(NodeId, const WriteHistory&)> record_handler_;
  Condition call_ended_;
  std::unique_ptr<Semaphore> poll_lock_;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
