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
  if (packet_count > 1) add_work(static_cast<int64_t>(packet_count - 1) * costs_.payload_time);
  return process_packets(packet_count);
}

void HostProcessor::queue_handshake_step(bool is_urgent, StepCallback callback) {
  steps_.insert(is_urgent ? steps_.begin() + urgent_step_count_++ : steps_.end(),
                std::move(callback));
  start_next_step();
}

std::optional<Duration> HostProcessor::admit_handshake_step(const std::string& host,
                                                            StepCallback callback) {
  if (const auto retry_delay = admission_.admit_handshake(host, TimePoint(scheduler_.get_time()))) {
    ++deferred_handshake_count_;
    return retry_delay;
  }
  queue_handshake_step(/*is_urgent=*/false,
                       [this, host, callback = std::move(callback)](bool is_executed) {
                         admission_.release_handshake(host, TimePoint(scheduler_.get_time()));
                         callback(is_executed);
                       });
  return std::nullopt;
}

void HostProcessor::discard_work() {
  end_time_ = {};
  urgent_step_count_ = 0;
  for (const StepCallback& callback : std::exchange(steps_, {})) callback(false);
}

void HostProcessor::start_next_step() {
  if (is_executing_step_ || steps_.empty()) return;
  if (urgent_step_count_ > 0) --urgent_step_count_;
  const Duration step_time = costs_.handshake_time / 2;
  const Duration delay = step_time + std::min(get_queue_delay(), kMaxPreemptionFactor * step_time);
  add_work(step_time);
  ++executed_step_count_;
  is_executing_step_ = true;
  scheduler_.schedule_event(events_, delay, [this, callback = std::move(steps_.front())] {
    is_executing_step_ = false;
    callback(true);
    start_next_step();
  });
  steps_.pop_front();
}

}  // namespace capfs::sim
