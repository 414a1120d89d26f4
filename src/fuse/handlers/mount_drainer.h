#pragma once

#include "fuse/channel/request_kind.h"
#include "fuse/handlers/mount_context.h"
#include "fuse/handlers/mount_restorer.h"
#include "fuse/nodes/read_gate.h"

namespace capfs::fuse {

// Brings the daemon to a moment at which its exit fails no call: no change is half done, and all
// writes are saved. For that it holds new changes, which the successor executes. They have locks in
// the kernel that a running change may need, so it works in attempts of limited duration. Owned by
// the event loop. See docs/kernel-interface.md, "Takeovers".
class MountDrainer {
 public:
  struct Options {
    Duration timeout{0};
    ReadGate* gate = nullptr;  // May be null.
    // An error ends the drain.
    std::function<Result<void>()> check_continuation;
    // Runs at that moment, and returns only after an error.
    std::function<Error()> exit_daemon;
  };

  MountDrainer(const MountContext& context, MountRestorer& restorer)
      : context_(context), restorer_(restorer) {}

  // Returns only if the daemon must continue. No request is held then.
  Task<Error> drain_and_exit(Options options);
  // Call after the loop has stopped.
  void cancel_tasks() { tasks_.cancel_all(); }

  bool is_holding() const { return is_holding_; }
  // A writable page needs the write bits, which a drain releases. The other pages are removed last.
  bool is_holding_page_reads(const Node& node) const {
    return is_holding_ && (node.is_writable() || (is_in_last_step_ && !node.is_sealed()));
  }
  // Call before the handler of a change starts, if is_holding().
  Task<> hold_change(const Request* request, NodePointer node, RequestKind kind);
  // Call while is_holding(). Resumes after a short delay, or when that has become false.
  Task<> wait_for_release();
  // Call at the start and at the end of each handler of a change.
  void begin_change() { ++running_change_count_; }
  void end_change() { --running_change_count_; }

 private:
  Task<Error> run_attempt(const Options* options, Duration change_timeout);
  // Starts `step`, which continues after a timeout. `description` is for that error.
  Task<Result<void>> wait_for_step(Task<Result<void>> step, const char* description,
                                   const Options* options, TimePoint deadline);
  Task<Result<void>> save_buffers();
  Task<Result<void>> remove_pages();

  const MountContext& context_;
  MountRestorer& restorer_;
  bool is_holding_ = false;
  // No change is running, and the read gate is paused.
  bool is_in_last_step_ = false;
  size_t running_change_count_ = 0;
  Condition released_{context_.loop};
  TaskScope tasks_;
};

}  // namespace capfs::fuse
