#pragma once

#include <list>

#include "fuse/nodes/size_synchronizer.h"
#include "nodes/model_kernel.h"

namespace capfs::fuse {

// The SizeSynchronizer and the PageCache between a model kernel and a model client, with random
// applications and a remote writer. The one file never contains a zero.
class ModelMount final : private ModelDaemon {
 public:
  struct Options {
    ModelKernel::Defects defects;
    size_t max_abandoned_call_count = 1024;
    // The readers use copy_file_range(), and the remote writer pauses for longer.
    bool uses_copies = false;
  };
  struct Counts {
    uint64_t size_change_count = 0;
    uint64_t data_read_count = 0;
    uint64_t zero_read_count = 0;
    uint64_t old_read_count = 0;
    uint64_t false_end_count = 0;
    uint64_t failure_count = 0;
  };

  ModelMount(EventLoop& loop, Options options);
  ~ModelMount() override;

  // Resumes when every thread has finished its calls.
  Task<> run_workload();
  const Counts& get_counts() const { return counts_; }

 private:
  Task<PageReply> read_page(uint64_t offset) override;
  Task<uint64_t> get_attributes(uint32_t thread_id, bool has_handle) override;
  Task<uint64_t> set_attributes(uint32_t thread_id, bool is_truncation) override;
  Task<> append_bytes(uint32_t thread_id, uint64_t offset, uint64_t size) override;
  Task<bool> admit_read(uint32_t thread_id, std::optional<uint64_t> copy_offset) override;
  Task<> serve_page(uint64_t offset, Promise<PageReply> reply);

  Task<Result<RevokeDelay>> hold_capability();
  // Sometimes from an attribute query, which grants no capability.
  Task<uint64_t> fetch_size();
  void change_file_size(uint64_t size);
  uint64_t draw_number(uint64_t bound) { return loop_.generate_random() % bound; }
  Task<> run_reader(uint32_t thread_id);
  Task<> run_local_writer(uint32_t thread_id);
  Task<> run_remote_writer();

  EventLoop& loop_;
  const bool uses_copies_;
  Metrics metrics_;
  Counts counts_;
  uint64_t file_size_ = 0;
  // Excludes a local append that has not returned.
  uint64_t visible_size_ = 0;
  // For each running read, the smallest visible size since its start.
  std::list<uint64_t> min_sizes_;
  uint64_t version_ = 0;
  bool is_granted_ = true;
  // Held for a grant, and from a revoke until the remote change.
  Semaphore authority_lock_{loop_, 1};
  Semaphore access_lock_{loop_, 64};
  RevokeDelay revoke_delay_ = std::make_shared<int>();
  uint64_t next_unique_ = 0;
  NodePointer node_ = std::make_shared<Node>();
  ModelKernel kernel_;
  PageCache pages_;
  SizeSynchronizer sizes_;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
