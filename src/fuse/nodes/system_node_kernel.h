#pragma once

#include <set>
#include <unordered_map>

#include "base/async.h"
#include "base/thread_pool.h"
#include "fuse/caller/process_inspection.h"
#include "fuse/caller/reader_barrier.h"
#include "fuse/nodes/node_kernel.h"
#include "fuse/nodes/node_opener.h"
#include "fuse/nodes/read_gate.h"

namespace capfs::fuse {

using SharedDescriptor = std::shared_ptr<FileDescriptor>;

// The last append of a handle whose position is about to be updated.
struct AppendPosition {
  // What the kernel derives from the offset of its request, and the true end of the bytes. Both
  // are 0 before the first reply.
  std::atomic<uint64_t> kernel_offset = 0;
  std::atomic<uint64_t> end_offset = 0;
  // The callers whose update has not read the offsets yet.
  std::set<uint32_t> thread_ids;
};

// Implements NodeKernel with notifications, and with system calls on the daemon's own mount.
class SystemNodeKernel final : public NodeKernel {
 public:
  // For PageCache::Options.
  static constexpr size_t kMaxAbandonedCallCount = 1024;

  // Without `gate`, set_read_gate() has no effect.
  SystemNodeKernel(EventLoop& loop, int device, NodeOpener& opener, const ReadGate* gate,
                   Metrics& metrics, Duration timeout);

  void invalidate_attributes(NodeId node_id) override;
  InvalidationThread invalidate_pages(NodeId node_id, PageRange range, Callback on_return) override;
  Task<PageWait> inspect_invalidation(NodeId node_id, PageRange page,
                                      InvalidationThread thread) override;
  Task<> start_write_back(NodeId node_id) override;
  Task<> evict_clean_pages(NodeId node_id, uint64_t offset) override;
  Task<> wait_for_write_back(NodeId node_id, RangeSet ranges) override;
  Task<bool> has_copied_pages(NodeId node_id, RangeSet ranges) override;
  Task<bool> has_dirty_pages(NodeId node_id, PageRange range) override;
  Task<> wait_for_unmapping(NodeId node_id) override;
  Task<> wait_for_readers(InodeId inode_id) override;
  Task<> wait_for_hidden_copies() override;
  Task<Result<KernelAttributes>> get_attributes(NodeId node_id) override;
  Task<> raise_size(NodeId node_id, uint64_t size) override;
  Task<> install_attributes(NodeId node_id, KernelAttributes attributes,
                            Callback on_return) override;
  void lock_inode(NodeId node_id, absl::AnyInvocable<void(InodeLock)> on_locked) override;
  bool is_caller_asleep(uint32_t thread_id) override;
  Task<bool> may_continue_write(uint32_t thread_id) override;
  Task<Result<void>> set_read_gate(NodeId node_id, bool is_closed) override;
  Task<> remove_read_gate(NodeId node_id) override;

  bool is_aborted() const { return !is_connected(device_); }
  // wait_for_readers() includes the process of `opener_id`, even if /proc shows no descriptor.
  void add_reader(InodeId inode_id, uint64_t handle, uint32_t opener_id) {
    openers_[handle] = {inode_id, opener_id};
  }
  void remove_reader(uint64_t handle) { openers_.erase(handle); }
  // Opens the node with direct_io. After a failure, the descriptor is not open.
  Promise<SharedDescriptor> start_direct_open(NodeId node_id);
  // The same, but `reply_open` answers the OPEN.
  Promise<SharedDescriptor> start_open(NodeId node_id, NodeOpener::RequestHook reply_open);
  // Resumes when the kernel has queued the READs for the pages in `range` that are not cached.
  Task<> read_ahead(SharedDescriptor descriptor, PageRange range);
  // The last reference evicts the inode with all its pages, which can take a second.
  void start_close(FileDescriptor descriptor);
  // See prune_nodes().
  void start_pruning(std::vector<NodeId> node_ids);
  // Call for each LOOKUP, which precedes any open(). Only the first calls wait; see
  // ReadGate::enable_events().
  Task<Result<void>> enable_read_gate();
  // Undoes ReadGate::close_all_nodes() of a crashed daemon's watchdog.
  Task<> reopen_all_read_gates();
  // Resumes when the inode has at least `min_count` links. Nothing may change i_size meanwhile.
  Task<> raise_link_count(NodeId node_id, uint32_t min_count);
  // See has_mapping(). Also true if the thread is hidden or its address space stays locked.
  Task<bool> may_have_mapping(uint32_t thread_id, InodeId inode_id, MappingKind kind);
  // Runs `work`, which may fault on the mount in another process's memory.
  Task<> access_caller(Callback work);
  // Call before the reply to a thread's write(). When that call ends, and before the thread
  // continues, the position of its `descriptor` is corrected. Returns false if the thread cannot be
  // suspended for that. Without `needs_suspension`, the correction then races with the thread.
  Task<bool> schedule_position_update(NodePointer node, uint32_t thread_id, int descriptor,
                                      std::shared_ptr<AppendPosition> position,
                                      bool needs_suspension);
  // If it returns true, the reply EINTR makes the thread repeat its truncate() or ftruncate().
  Task<bool> schedule_truncation_restart(uint32_t thread_id);
  // The same for any of `call_numbers` that fails with `error_number`.
  Task<bool> schedule_call_restart(uint32_t thread_id, std::vector<int64_t> call_numbers,
                                   int error_number);

  // Blocks until the threads have left the kernel. Call it after the loop has stopped, while
  // requests are still answered.
  void wait_for_blocking_calls();

 private:
  // Returns a negative value and sets errno, or returns its result.
  using NodeAction = std::function<int64_t(int descriptor)>;
  struct NodeCall {
    NodeId node_id = 0;
    int open_flags = 0;
    NodeAction action;
    // See NodeOpener::ThreadScope.
    uint32_t hooked_opcode = 0;
    NodeOpener::RequestHook hook = nullptr;
    Callback on_return = nullptr;
  };

  template <typename Work>
  Promise<std::invoke_result_t<Work&>> submit_work(ThreadPool& pool, Work work);
  Promise<Result<uint64_t>> submit_call(ThreadPool& pool, NodeCall call);
  // Has the kernel fetch its own cached attributes, as changed by `change_status`.
  Promise<Result<uint64_t>> start_installation(NodeId node_id,
                                               std::function<void(struct stat&)> change_status,
                                               Callback on_return);
  Task<> reply_position(Request request, uint32_t thread_id, int descriptor,
                        std::shared_ptr<AppendPosition> position);
  // Runs a call that waits for no application, and repeats it after a transient failure.
  Task<Result<uint64_t>> run_short_call(NodeId node_id, int open_flags, NodeAction action);
  // Repeats it while it can still succeed. A revoke must not complete without such a call because
  // descriptors or memory are exhausted.
  Task<Result<uint64_t>> run_required_call(NodeId node_id, int open_flags, NodeAction action);

  EventLoop& loop_;
  const int device_;
  NodeOpener& opener_;
  const ReadGate* const gate_;
  const Duration timeout_;
  Counter& missed_barrier_counter_;
  bool is_gate_enabled_ = false;
  ReaderBarrier reader_barrier_;
  // The inode and the opening thread of each readable handle.
  std::unordered_map<uint64_t, std::pair<InodeId, uint32_t>> openers_;
  // The numbers of the readahead() calls that have not returned.
  std::set<uint64_t> running_read_ahead_ids_;
  uint64_t next_read_ahead_id_ = 0;
  // A revoke needs the first two pools, so calls that can wait for that revoke use the third.
  std::optional<ThreadPool> invalidation_pool_;
  std::optional<ThreadPool> short_call_pool_;
  std::optional<ThreadPool> long_call_pool_;
  // Their calls wait for requests that need the other pools.
  std::optional<ThreadPool> scan_pool_;
  std::optional<ThreadPool> tracer_pool_;
  std::atomic<size_t> running_scan_count_ = 0;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
