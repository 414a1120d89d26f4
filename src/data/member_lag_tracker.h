#pragma once

#include <optional>

#include "base/event_loop.h"

namespace capfs {

// A primary's record of how long its writes wait for one member after a quorum has stored them.
class MemberLagTracker {
 public:
  struct WriteSample {
    TimePoint start_time;
    uint64_t size = 0;
    Duration quorum_latency{};
  };

  // True if a member that needs at least `member_latency` for `write` lags.
  static bool is_late(const WriteSample& write, Duration member_latency);

  // Call one of the two once for each write.
  void record_late_write(const WriteSample& write, TimePoint now);
  void record_timely_write(uint64_t size);

  // Returns ReportLaggingMember::quorum_rate if nearly all bytes have been late for some seconds.
  // Writes that started together must be late for longer, because one stall delays them all.
  std::optional<uint64_t> get_quorum_rate(TimePoint now) const;

 private:
  struct LagPeriod {
    TimePoint first_start_time;
    TimePoint last_start_time;
    TimePoint update_time;
    uint64_t late_bytes = 0;
    uint64_t timely_bytes = 0;
    Duration total_quorum_latency{};
  };

  std::optional<LagPeriod> period_;
};

}  // namespace capfs
