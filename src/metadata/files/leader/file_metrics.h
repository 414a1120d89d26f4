#pragma once

#include <vector>

#include "base/ids.h"
#include "base/metrics.h"
#include "protocol/shard.pb.h"

namespace capfs::files {

// The metrics of one replica's file service, labelled with the shard.
class FileMetrics {
 public:
  enum class Event : uint8_t {
    kQueuedRequest,
    kDroppedRequest,
    kRefusedRenewal,
    kWaiterCheck,
    kUnloggedLookup
  };

  FileMetrics(Metrics& metrics, ShardId shard_id);

  void count_event(Event event, uint64_t event_count = 1);
  // Every replica exports the shard's statistics as far as it has applied the log.
  void set_statistics(const proto::GetShardStatisticsResponse& statistics);
  void set_overloaded(bool is_overloaded) { overload_gauge_->Set(is_overloaded ? 1 : 0); }

 private:
  Gauge* overload_gauge_ = nullptr;
  std::vector<Counter*> event_counters_;
  std::vector<Gauge*> statistic_gauges_;
  std::vector<Counter*> statistic_counters_;
};

}  // namespace capfs::files
