#pragma once

#include "base/units.h"

namespace capfs {

// Counts events in periods, each of which begins with its first event.
class PeriodCounter {
 public:
  // Returns the count of the current period, including this event.
  uint32_t count_event(TimePoint now, Duration period, uint32_t weight = 1) {
    if (now >= end_time_) {
      end_time_ = now + period;
      event_count_ = 0;
    }
    return event_count_ += weight;
  }

 private:
  TimePoint end_time_ = TimePoint::min();
  uint32_t event_count_ = 0;
};

}  // namespace capfs
