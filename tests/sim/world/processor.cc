#include "sim/world/processor.h"

namespace capfs::sim {
namespace {

// Under contention, a handshake step waits at most this many times its own duration.
constexpr int kMaxPreemptionFactor = 9;

}  // namespace

Duration HostProcessor::add_work(Duration work_time) {
  end_time_ = std::max(end_time_, scheduler_.get_time()) + work_time;
  return end_time_;
}

Duration HostProcessor::process_packets(uint64_t packet_count) {
  packet_count_ += packet_count;
  return add_work(packet_count * costs_.packet_time);
}

Duration HostProcessor::process_frame(uint64_t packet_count, bool is_received) {
  if (is_received) add_work(costs_.message_time);
  return process_packets(packet_count);
}

void HostProcessor::queue_handshake_step(Duration start_deadline, StepCallback callback) {
  steps_.push_back({start_deadline, std::move(callback)});
  start_next_step();
}

void HostProcessor::discard_work() {
  end_time_ = {};
  for (const HandshakeStep& step : std::exchange(steps_, {})) step.callback(false);
}

void HostProcessor::start_next_step() {
  while (!is_executing_step_ && !steps_.empty()) {
    HandshakeStep step = std::move(steps_.front());
    steps_.pop_front();
    if (scheduler_.get_time() > step.start_deadline) {
      ++expired_step_count_;
      step.callback(false);
      continue;
    }
    const Duration step_time = costs_.handshake_time / 2;
    const Duration delay =
        step_time + std::min(get_queue_delay(), kMaxPreemptionFactor * step_time);
    add_work(step_time);
    ++executed_step_count_;
    is_executing_step_ = true;
    scheduler_.schedule_event(events_, delay, [this, callback = std::move(step.callback)] {
      is_executing_step_ = false;
      callback(true);
      start_next_step();
    });
  }
}

}  // namespace capfs::sim
