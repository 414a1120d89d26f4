#pragma once

#include "metadata/files/leader/session_leader.h"

namespace capfs::files {

// Proposes EraseSegments steps while the shard has detached segments, one at a time. It exists for
// one term, and the constructor's arguments must outlive it.
class SegmentEraser {
 public:
  SegmentEraser(EventLoop& loop, const FileState& state, SessionLeader& leader);

  // Call after each applied command.
  void handle_effects(const CommandEffects& effects, Duration apply_duration);

 private:
  bool can_queue_step() const;
  Task<> run_steps();

  EventLoop& loop_;
  const FileState& state_;
  SessionLeader& leader_;
  bool has_unapplied_step_ = false;
  Duration step_duration_{};
  Condition step_needed_;
  TaskScope tasks_;
};

}  // namespace capfs::files
