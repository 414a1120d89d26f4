#pragma once

#include "sim/world/clock.h"
#include "sim/world/disk.h"

namespace capfs::sim {

// The event loop of one simulated process. Offloaded work runs as one event after a random delay,
// and its completion after another.
class SimulatedEventLoop final : public EventLoop {
 public:
  SimulatedEventLoop(Scheduler& scheduler, const SimulatedClock& clock, SimulatedDisk& disk)
      : scheduler_(scheduler), clock_(clock), disk_(disk) {}

  TimePoint get_time() const override { return clock_.get_time(); }
  int64_t get_wall_time_ns() const override { return clock_.get_wall_time_ns(); }
  uint64_t generate_random() override { return scheduler_.get_random().generate(); }
  void post(Callback callback) override { schedule_event(0ns, std::move(callback)); }
  void dispatch(Callback callback) override { post(std::move(callback)); }
  TimerId start_timer(Duration delay, Callback callback) override {
    return schedule_event(clock_.convert_to_true_duration(delay), std::move(callback));
  }
  void cancel_timer(TimerId timer_id) override { scheduler_.cancel_event(timer_id); }
  void offload(WorkKind kind, Callback work, Callback completion) override;

  // `delay` is in true time.
  TimerId schedule_event(Duration delay, Callback callback) {
    return scheduler_.schedule_event(events_, delay, std::move(callback));
  }
  // Sets the range of each of the two delays of offloaded work.
  void set_offload_delay(WorkKind kind, DurationRange range) { get_offload_delay(kind) = range; }

  void pause() { events_.is_paused = true; }
  void resume() { scheduler_.resume_group(events_); }
  // Drops the pending callbacks and the work that has not started.
  void stop() { scheduler_.stop_group(events_); }
  bool is_paused() const { return events_.is_paused; }
  bool is_stopped() const { return events_.is_stopped; }

 private:
  DurationRange& get_offload_delay(WorkKind kind) {
    return kind == WorkKind::kDisk ? disk_delay_ : compute_delay_;
  }

  Scheduler& scheduler_;
  const SimulatedClock& clock_;
  SimulatedDisk& disk_;
  Scheduler::EventGroup events_;
  DurationRange compute_delay_{1us, 100us};
  DurationRange disk_delay_{10us, 500us};
};

}  // namespace capfs::sim
