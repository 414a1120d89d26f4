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
    // Takeovers and crashes end the daemon at random moments, and appends have several requests.
    bool replaces_daemon = false;
    bool drops_write_history = false;
  };
  struct Counts {
    uint64_t size_change_count = 0;
    uint64_t data_read_count = 0;
    uint64_t zero_read_count = 0;
    uint64_t old_read_count = 0;
    uint64_t false_end_count = 0;
    uint64_t failure_count = 0;
    uint64_t takeover_count = 0;
    uint64_t crash_count = 0;
    // The daemon has taken an append at an outdated size for a write at that offset.
    uint64_t misplaced_append_count = 0;
    uint64_t torn_append_count = 0;
  };

  ModelMount(EventLoop& loop, Options options);
  ~ModelMount() override;

  // Resumes when every thread has finished its calls.
  Task<> run_workload();
  const Counts& get_counts() const { return counts_; }

 private:
  // What ends with a daemon.
  struct Daemon {
    Daemon(EventLoop& loop, ModelKernel& kernel, const Options& options);

    Metrics metrics;
    NodePointer node = std::make_shared<Node>();
    Semaphore access_lock;
    PageCache pages;
    SizeSynchronizer sizes;
    bool is_holding = false;
    int running_change_count = 0;
    TaskScope tasks;
  };
  // Gets nullopt if the daemon ends first.
  template <typename Value>
  using Reply = Promise<std::optional<Value>>;

  // The kernel's side of the requests, in model_requests.cc.
  Task<PageReply> read_page(uint64_t offset) override;
  Task<uint64_t> get_attributes(uint32_t thread_id, bool has_handle) override;
  Task<std::optional<uint64_t>> set_attributes(uint32_t thread_id, bool is_truncation) override;
  Task<bool> append_bytes(AppendRequest request) override;
  Task<bool> admit_read(uint32_t thread_id, std::optional<uint64_t> copy_offset) override;
  Task<> request_revoke();
  // Each daemon runs `handler`, until one has answered or has set `*has_started`.
  template <typename Value>
  Task<std::optional<Value>> send_request(std::function<Task<>(Reply<Value>)> handler,
                                          const bool* has_started = nullptr);
  template <typename Value>
  Task<Value> send_repeatable_request(std::function<Task<Value>()> handler);
  // Returns nullopt after a crash during `handler`.
  template <typename Value>
  Task<std::optional<Value>> send_change(std::function<Task<Value>()> handler,
                                         std::optional<AppendRequest> append);
  // As MountDrainer.
  Task<> hold_change(std::optional<AppendRequest> append);
  Task<bool> try_drain();
  Task<> run_replacements();

  void start_daemon();
  Task<> serve_page(uint64_t offset, Reply<PageReply> reply);
  Task<uint64_t> serve_getattr(uint32_t thread_id, bool has_handle);
  Task<uint64_t> serve_setattr(uint32_t thread_id, bool is_truncation);
  Task<bool> serve_append(AppendRequest request);
  Task<bool> serve_gate(uint32_t thread_id, std::optional<uint64_t> copy_offset);
  Task<bool> serve_revoke();

  Task<Result<RevokeDelay>> hold_capability();
  // Sometimes from an attribute query, which grants no capability.
  Task<uint64_t> fetch_size();
  void change_file_size(uint64_t size);
  uint64_t draw_number(uint64_t bound) { return loop_.generate_random() % bound; }
  Task<> run_reader(uint32_t thread_id);
  Task<> run_local_writer(uint32_t thread_id);
  Task<> run_remote_writer();

  EventLoop& loop_;
  const Options options_;
  const int append_handle_count_ = static_cast<int>(draw_number(2));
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
  RevokeDelay revoke_delay_ = std::make_shared<int>();
  uint64_t next_unique_ = 0;
  uint64_t last_append_end_ = 0;
  WriteHistory recorded_history_;
  ModelKernel kernel_;
  std::unique_ptr<Daemon> daemon_;
  bool is_serving_ = true;
  bool fails_page_reads_ = false;
  Condition serving_started_{loop_};
};

}  // namespace capfs::fuse
