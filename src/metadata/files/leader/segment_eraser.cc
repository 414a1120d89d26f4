#include "metadata/files/leader/segment_eraser.h"

#include <algorithm>

namespace capfs::files {
namespace {

constexpr Duration kMinPause = 1ms;
constexpr Duration kMaxPause = 100ms;

}  // namespace

SegmentEraser::SegmentEraser(EventLoop& loop, const FileState& state, SessionLeader& leader)
    : loop_(loop), state_(state), leader_(leader), step_needed_(loop) {
  tasks_.spawn(run_steps());
}

void SegmentEraser::handle_effects(const CommandEffects& effects, Duration apply_duration) {
  if (effects.has_segment_erasure) {
    has_unapplied_step_ = false;
    step_duration_ = apply_duration;
  }
  if (can_queue_step()) step_needed_.notify_all();
}

bool SegmentEraser::can_queue_step() const {
  return !has_unapplied_step_ && state_.get_namespace().get_totals().detached_range_count() > 0;
}

Task<> SegmentEraser::run_steps() {
  proto::FileCommand::Step step;
  step.mutable_erase_segments()->set_work_limit(state_.get_limits().max_command_work);
  while (true) {
    while (!can_queue_step()) co_await step_needed_.wait();
    // The steps take at most half of the time, so a slower follower does not fall behind.
    co_await sleep_for(loop_, std::clamp(step_duration_, kMinPause, kMaxPause));
    has_unapplied_step_ = leader_.queue_step(step).has_value();
  }
}

}  // namespace capfs::files
