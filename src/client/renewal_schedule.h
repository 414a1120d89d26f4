#pragma once

#include "base/event_loop.h"

namespace capfs {

// What the sessions of one client share when they renew. Their regular renewals are simultaneous,
// so that those for one server share a packet. Their probes draw on one budget, so that a slow
// server gets few of them.
class RenewalSchedule {
 public:
  explicit RenewalSchedule(EventLoop& loop)
      : loop_(loop), random_phase_(loop.generate_random()), refill_time_(loop.get_time()) {}

  static Duration get_interval(Duration lease_duration) { return lease_duration / 5; }

  // Returns the first time of a regular renewal after the current time.
  TimePoint get_next_time(Duration lease_duration) const {
    const Duration interval = get_interval(lease_duration);
    const TimePoint now = loop_.get_time();
    const Duration phase(random_phase_ % interval.count());
    return now + interval - ((now.time_since_epoch() + phase) % interval);
  }

  // Returns false if the budget is used up. It grows by one probe per lease.
  bool try_spend_probe(Duration lease_duration) {
    const TimePoint refill_time = std::max(refill_time_, loop_.get_time()) + lease_duration;
    if (refill_time > loop_.get_time() + (kMaxProbeCount * lease_duration)) return false;
    refill_time_ = refill_time;
    return true;
  }
  // For a probe that has found a loss or a new leader.
  void refund_probe(Duration lease_duration) { refill_time_ -= lease_duration; }

 private:
  static constexpr int kMaxProbeCount = 2;

  EventLoop& loop_;
  uint64_t random_phase_;
  TimePoint refill_time_;  // When the budget is full again.
};

}  // namespace capfs
