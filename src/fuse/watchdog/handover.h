#pragma once

#include <functional>
#include <map>

#include "fuse/restart/restart_state.h"
#include "fuse/tracing/pin_tracer.h"
#include "fuse/watchdog/job_thread.h"
#include "fuse/watchdog/split_invalidation.h"
#include "fuse/watchdog/watchdog_process.h"

namespace capfs::fuse {

// The watchdog's work between a daemon's crash or drain and the next daemon. It invalidates the
// kernel's caches and closes the read gate for all nodes, so that the old sessions may end. The
// requests of applications stay unanswered, except for the write-back of dirty pages, which fails.
class Handover {
 public:
  // `read_message` returns a request, or nothing after a short timeout. `changed_nodes` gets the
  // nodes that may have lost a dirty page.
  Handover(const WatchdogResources& resources, std::function<std::string_view()> read_message,
           NodeIdSet& changed_nodes)
      : resources_(resources),
        read_message_(std::move(read_message)),
        changed_nodes_(changed_nodes) {}

  // Returns false if no daemon can take over. The caller must then fail all requests. A running job
  // of `gate_thread` may open the gate.
  bool prepare_kernel(const JobThread& gate_thread);
  // Lets the supervisor start the next daemon. This process must read no request afterwards.
  void publish_state();
  // Returns true once a later daemon has restored the mount, and false if none will.
  bool wait_for_successor() const;

 private:
  struct HeldRequest {
    fuse_in_header header{};
    bool is_executable = false;
    bool is_truncation = false;
    bool is_page_read = false;
  };

  // Keeps observing the pinned pages of a crashed daemon. Returns the links.
  BpfDescriptors attach_pin_tracer();
  void record_endangered_nodes();
  bool is_executable(std::string_view message) const;
  // Returns false if the kernel's queue is empty.
  bool hold_next_request();
  void hold_received_requests();
  void hold_requests_during(const std::function<void()>& job);
  void fail_held_requests(const std::function<bool(const HeldRequest&)>& is_selected);
  void invalidate_nodes();
  bool close_gate();
  void wait_for_daemon_threads();
  void end_daemon_truncations();

  const WatchdogResources& resources_;
  const std::function<std::string_view()> read_message_;
  NodeIdSet& changed_nodes_;
  RestartState& restart_ = *resources_.restart;
  const uint64_t generation_ = restart_.generation;
  const bool is_drained_ = restart_.drained_generation == generation_;
  // Set after a drain, once no request is queued that was resent after a missed lease deadline.
  bool are_resent_requests_unexecuted_ = false;
  SplitInvalidation invalidation_{resources_.device};
  std::map<uint64_t, HeldRequest> held_requests_;  // By request number.
  std::atomic<pid_t> job_thread_id_ = -1;
};

}  // namespace capfs::fuse
