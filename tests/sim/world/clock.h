#pragma once

#include "sim/world/scheduler.h"

namespace capfs::sim {

// The monotonic clock and the wall clock of one host. The monotonic one has a random offset.
class SimulatedClock {
 public:
  explicit SimulatedClock(Scheduler& scheduler)
      : scheduler_(scheduler), base_time_(scheduler.get_random().generate_duration({1s, 1000h})) {}

  TimePoint get_time() const {
    if (readings_until_jump_ == 1) base_time_ += jump_;
    if (readings_until_jump_ > 0) --readings_until_jump_;
    const Duration elapsed = scheduler_.get_time() - base_true_time_;
    if (drift_ppm_ == 0) return base_time_ + elapsed;
    return base_time_ + Duration(__int128{elapsed.count()} * (kMillion + drift_ppm_) / kMillion);
  }
  int64_t get_wall_time_ns() const { return (wall_offset_ + scheduler_.get_time()).count(); }

  // A positive `drift_ppm` makes the monotonic clock fast. A timer that is already running keeps
  // its true expiry time.
  void set_drift_ppm(int64_t drift_ppm) {
    base_time_ = get_time();
    base_true_time_ = scheduler_.get_time();
    drift_ppm_ = drift_ppm;
  }
  // Advances the monotonic clock just before its `reading_count`th next reading, as if the thread
  // had been preempted within a callback.
  void schedule_jump(uint64_t reading_count, Duration jump) {
    readings_until_jump_ = reading_count;
    jump_ = jump;
  }
  bool has_pending_jump() const { return readings_until_jump_ > 0; }
  void step_wall_clock(Duration step) { wall_offset_ += step; }

  // Returns a true duration after which the monotonic clock has advanced by at least `delay`.
  Duration convert_to_true_duration(Duration delay) const {
    if (drift_ppm_ == 0 || delay <= 0ns) return delay;
    const __int128 true_ns = (__int128{delay.count()} * kMillion / (kMillion + drift_ppm_)) + 1;
    return Duration(std::min<__int128>(true_ns, Duration::max().count()));
  }

 private:
  static constexpr int64_t kMillion = 1'000'000;

  const Scheduler& scheduler_;
  mutable TimePoint base_time_;
  mutable uint64_t readings_until_jump_ = 0;
  Duration jump_{};
  Duration base_true_time_{};
  int64_t drift_ppm_ = 0;
  Duration wall_offset_ = 1'700'000'000s;
};

}  // namespace capfs::sim
