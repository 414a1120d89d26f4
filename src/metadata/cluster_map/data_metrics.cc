#include "metadata/cluster_map/data_metrics.h"

#include <algorithm>
#include <array>
#include <limits>

#include "metadata/cluster_map/data_status.h"

namespace capfs {
namespace {

using Status = proto::GetDataStatusResponse;

constexpr Duration kUpdateInterval = 1s;

struct Series {
  const char* name;
  const char* help;
  double (*get_value)(const Status&);
};

template <auto Field>
double get_field(const Status& status) {
  return static_cast<double>((status.*Field)());
}

// A drained server is expected to be stopped.
double count_down_servers(const Status& status) {
  return static_cast<double>(std::ranges::count_if(status.servers(), [](const auto& server) {
    return server.state() == proto::DataServerStatus::STATE_DOWN && !server.is_drained();
  }));
}

constexpr std::array kSeries{
    Series{"capfs_cluster_data_writable", "1 if a copyset accepts writes",
           get_field<&Status::is_writable>},
    Series{"capfs_cluster_copysets", "Copysets", get_field<&Status::copyset_count>},
    Series{"capfs_cluster_degraded_copysets", "Copysets with a member that is down or incomplete",
           get_field<&Status::degraded_copyset_count>},
    Series{"capfs_cluster_moving_copysets", "Copysets that a drain or a rebalance is moving",
           get_field<&Status::moving_copyset_count>},
    Series{"capfs_cluster_lost_chunks", "Referenced chunks without an intact copy",
           get_field<&Status::lost_chunk_count>},
    Series{"capfs_cluster_tolerated_disk_losses", "Further data disks that may be lost",
           get_field<&Status::tolerated_failure_count>},
    Series{"capfs_cluster_down_data_servers", "Data servers that are down and not drained",
           count_down_servers},
};

}  // namespace

DataMetrics::DataMetrics(EventLoop& loop, Metrics& metrics) : loop_(loop) {
  for (const Series& series : kSeries) {
    gauges_.push_back(&metrics.add_gauge(series.name, series.help));
  }
  clear_status();
}

void DataMetrics::publish_status(const proto::ClusterMap& map, const FailureDetector& detector) {
  const TimePoint now = loop_.get_time();
  if (!next_update_time_) next_update_time_ = now + kUpdateInterval;
  if (now < *next_update_time_) return;
  next_update_time_ = now + kUpdateInterval;
  const Status status = compute_data_status(map, detector.get_responses(), {});
  for (size_t index = 0; index < kSeries.size(); ++index) {
    gauges_[index]->Set(kSeries[index].get_value(status));
  }
}

void DataMetrics::clear_status() {
  next_update_time_.reset();
  for (Gauge* gauge : gauges_) gauge->Set(std::numeric_limits<double>::quiet_NaN());
}

}  // namespace capfs
