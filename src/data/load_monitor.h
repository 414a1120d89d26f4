#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/event_loop.h"
#include "base/metrics.h"
#include "protocol/data.pb.h"
#include "rpc/data_plane/decaying_peak.h"
#include "rpc/data_plane/token_bucket.h"
#include "rpc/transport.h"

namespace capfs {

// Chooses the credits of a data server's clients. A client probes a server once it has waited for
// longer than its credits allow, so the rate of probes measures the delay of every queue between
// the two, including those in the kernel and the network. The monitor raises the allowed delay
// until the probes are a small share of the requests. See "Overload" in docs/protocol/data.md.
class LoadMonitor {
 public:
  // Fewer cannot queue enough requests to delay a heartbeat.
  static constexpr size_t kManyConnectionsCount = 48;

  LoadMonitor(EventLoop& loop, Metrics& metrics);

  void record_request(ConnectionId connection_id);
  void record_probe(ConnectionId connection_id);
  proto::DataServerCredits make_credits();

 private:
  struct Period {
    absl::flat_hash_set<ConnectionId> connection_ids{};
    size_t request_count = 0;
    TimePoint end_time = TimePoint::min();
  };

  Duration get_busy_delay() const;
  void advance_period();
  void record_connection(ConnectionId connection_id);

  EventLoop& loop_;
  Gauge& busy_delay_gauge_;
  TokenBucket probe_budget_;
  DecayingPeak busy_delay_;
  TimePoint next_increase_time_ = TimePoint::min();
  Period period_;
  Period previous_period_;
};

}  // namespace capfs
