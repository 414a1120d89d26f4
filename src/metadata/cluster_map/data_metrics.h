#pragma once

#include <vector>

#include "base/metrics.h"
#include "metadata/cluster_map/failure_detector.h"

namespace capfs {

// Exports the health of the data, as the root shard's leader sees it. On the other replicas every
// gauge is NaN, which no comparison in an alert rule matches.
class DataMetrics {
 public:
  DataMetrics(EventLoop& loop, Metrics& metrics);

  // Has no effect within a second of the previous update, nor in the first second of a term, in
  // which the detector has not heard from the servers yet.
  void publish_status(const proto::ClusterMap& map, const FailureDetector& detector);
  // Call at the end of a term.
  void clear_status();

 private:
  EventLoop& loop_;
  std::vector<Gauge*> gauges_;
  std::optional<TimePoint> next_update_time_;
};

}  // namespace capfs
