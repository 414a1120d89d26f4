#pragma once

#include <map>
#include <set>

#include "base/async.h"
#include "fuse/nodes/node_kernel.h"

namespace capfs::fuse {

inline const uint64_t kModelPageSize = make_page_range(0, 1).end;

// The requests that the model kernel sends.
class ModelDaemon {
 public:
  struct PageReply {
    bool is_successful = false;
    uint64_t end_offset = 0;  // The rest of the page is zeros.
    uint64_t version = 0;
  };

  struct AppendRequest {
    uint32_t thread_id = 0;
    uint64_t offset = 0;
    uint64_t size = 0;
    bool may_be_split = false;
    // A real daemon does not know this.
    bool continues_call = false;
  };

  virtual ~ModelDaemon() = default;
  virtual Task<PageReply> read_page(uint64_t offset) = 0;
  // Return the size in the reply.
  virtual Task<uint64_t> get_attributes(uint32_t thread_id, bool has_handle) = 0;
  virtual Task<std::optional<uint64_t>> set_attributes(uint32_t thread_id, bool is_truncation) = 0;
  // Returns false for an error.
  virtual Task<bool> append_bytes(AppendRequest request) = 0;
  // Returns false if a copy from `copy_offset` must be restarted.
  virtual Task<bool> admit_read(uint32_t thread_id, std::optional<uint64_t> copy_offset) = 0;
};

// One FUSE inode, with the steps of Linux's fs/fuse and mm/filemap.c. A thread can be preempted
// between any two steps that no lock connects.
class ModelKernel : public NodeKernel {
 public:
  // Each makes one method of NodeKernel do nothing.
  struct Defects {
    bool skips_reader_barrier = false;
    bool skips_read_gate = false;
    bool skips_attribute_invalidation = false;
    bool skips_page_invalidation = false;
  };
  struct ReadOutcome {
    bool has_failed = false;
    uint64_t byte_count = 0;
    bool has_zeros = false;
    uint64_t version = 0;
  };

  ModelKernel(EventLoop& loop, ModelDaemon& daemon, Defects defects)
      : loop_(loop), daemon_(daemon), defects_(defects) {}

  // The system calls of applications. A read ends with its page.
  Task<ReadOutcome> read_file(uint32_t thread_id, uint64_t offset, bool is_splice);
  Task<ReadOutcome> copy_range(uint32_t thread_id, uint64_t offset);
  Task<> stat_file(uint32_t thread_id, bool has_handle);
  Task<> append_to_file(uint32_t thread_id, uint64_t request_size, int request_count);
  Task<> change_attributes(uint32_t thread_id, bool is_truncation);
  // Usually short, and sometimes longer than a revoke.
  Task<> preempt_thread();
  void cancel_tasks() { tasks_.cancel_all(); }
  // Call when the daemon ends. Its running calls continue.
  void drop_callbacks() { ++daemon_generation_; }
  // The steps of Handover::prepare_kernel().
  Task<> prepare_handover();
  bool has_daemon_calls() const { return running_call_count_ > 0; }
  void reopen_all_gates() { are_all_gates_closed_ = false; }

  void invalidate_attributes(NodeId node_id) override;
  InvalidationThread invalidate_pages(NodeId node_id, PageRange range, Callback on_return) override;
  Task<PageWait> inspect_invalidation(NodeId /*node_id*/, PageRange /*page*/,
                                      InvalidationThread /*thread*/) override {
    co_return PageWait::kNone;
  }
  Task<> start_write_back(NodeId /*node_id*/) override { co_return; }
  Task<> evict_clean_pages(NodeId /*node_id*/, uint64_t /*offset*/) override { co_return; }
  Task<> wait_for_write_back(NodeId /*node_id*/, RangeSet /*ranges*/) override { co_return; }
  Task<bool> has_copied_pages(NodeId /*node_id*/, RangeSet /*ranges*/) override { co_return false; }
  Task<bool> has_dirty_pages(NodeId /*node_id*/, PageRange /*range*/) override { co_return false; }
  Task<> wait_for_unmapping(NodeId /*node_id*/) override { return preempt_thread(); }
  Task<> wait_for_hidden_copies() override { co_return; }
  Task<> wait_for_readers(InodeId inode_id) override;
  Task<Result<KernelAttributes>> get_attributes(NodeId node_id) override;
  Task<> raise_size(NodeId node_id, uint64_t size) override;
  Task<> install_attributes(NodeId node_id, KernelAttributes attributes,
                            Callback on_return) override;
  void lock_inode(NodeId node_id, absl::AnyInvocable<void(InodeLock)> on_locked) override;
  bool is_caller_asleep(uint32_t thread_id) override { return thread_id != size_changer_id_; }
  Task<bool> may_continue_write(uint32_t thread_id) override {
    co_return thread_id == size_changer_id_;
  }
  Task<Result<void>> set_read_gate(NodeId node_id, bool is_closed) override;
  Task<> remove_read_gate(NodeId /*node_id*/) override { return preempt_thread(); }

 private:
  struct Page {
    bool is_locked = true;
    ModelDaemon::PageReply content;
  };

  // Returns null if the READ fails.
  Task<std::shared_ptr<Page>> get_page(uint64_t offset);
  Task<> fill_page(uint64_t offset, std::shared_ptr<Page> page);
  // Waits for each locked page. Zeroes a page that starts before `range`, and removes the others.
  Task<> remove_pages(PageRange range);
  // What follows the assignment of a new size from a reply.
  Task<> truncate_pages(uint64_t size);
  Task<> run_then_call(Task<> task, Callback callback);
  Task<> deliver_lock(absl::AnyInvocable<void(InodeLock)> on_locked);
  void assign_size(uint64_t size);

  EventLoop& loop_;
  ModelDaemon& daemon_;
  const Defects defects_;
  uint64_t size_ = 0;
  uint64_t attribute_version_ = 0;
  bool is_size_unstable_ = false;
  uint32_t size_changer_id_ = 0;  // The thread that will apply a reply to the size.
  bool is_gate_closed_ = false;
  bool are_all_gates_closed_ = false;
  // The calls of an earlier daemon continue without their callbacks.
  uint64_t daemon_generation_ = 0;
  int running_call_count_ = 0;
  std::map<uint64_t, std::shared_ptr<Page>> pages_;  // By offset.
  // The reads that hold a page and have not loaded the size, and the copies before the gate.
  std::set<uint64_t> exposed_read_ids_;
  uint64_t next_read_id_ = 0;
  Semaphore inode_lock_{loop_, 1};
  Condition changed_{loop_};
  TaskScope tasks_;
};

}  // namespace capfs::fuse
