#pragma once

#include "base/event_loop.h"
#include "rpc/data_plane/token_bucket.h"

namespace capfs {

// Decides when a request to a responsive server is slow enough to be sent a second time. The
// delay follows the observed latency, and a budget keeps hedges to a small share of all requests,
// so a saturated link gets almost no extra load.
class HedgePolicy {
 public:
  HedgePolicy(EventLoop& loop, Duration minimum_delay);

  void record_latency(Duration latency);
  // Returns true, and charges the budget, if a request that was last sent at `send_time` and has
  // been hedged `hedge_count` times should be sent again now.
  bool admit_hedge(TimePoint send_time, int hedge_count);

 private:
  EventLoop& loop_;
  Duration minimum_delay_;
  Duration mean_latency_{};
  Duration latency_deviation_{};
  TokenBucket budget_;
};

}  // namespace capfs
