#include "metadata/files/leader/file_metrics.h"

#include <array>

namespace capfs::files {
namespace {

using Statistics = proto::GetShardStatisticsResponse;

struct Series {
  const char* name;
  const char* help;
  uint64_t (Statistics::*get_value)() const = nullptr;
};

// In the order of FileMetrics::Event.
constexpr std::array kEventCounters{
    Series{"capfs_shard_requests_total", "Session requests queued for the log"},
    Series{"capfs_shard_dropped_requests_total",
           "Session requests that were duplicated, out of sequence or above a queue limit"},
    Series{"capfs_shard_refused_renewals_total", "Renewals of stuck, expired or ending sessions"},
    Series{"capfs_shard_waiter_checks_total", "Examinations of waiting requests"},
    Series{"capfs_shard_unlogged_lookups_total", "Lookups answered without a log entry"},
};

constexpr std::array kStatisticGauges{
    Series{"capfs_shard_sessions", "Open sessions", &Statistics::session_count},
    Series{"capfs_shard_holders", "Inodes pinned, summed over sessions", &Statistics::holder_count},
    Series{"capfs_shard_waiting_requests", "Requests that wait for a revoke or an attribute query",
           &Statistics::waiting_request_count},
    Series{"capfs_shard_inodes", "Inodes, orphans included", &Statistics::inode_count},
    Series{"capfs_shard_incomplete_files", "Files that may have lost a write",
           &Statistics::incomplete_file_count},
    Series{"capfs_shard_allocated_bytes", "Sum of all extent lengths",
           &Statistics::allocated_bytes},
};

constexpr std::array kStatisticCounters{
    Series{"capfs_shard_revokes_total", "Revokes", &Statistics::revoke_count},
    Series{"capfs_shard_write_revokes_total", "Revokes of the right to buffer writes",
           &Statistics::write_revoke_count},
    Series{"capfs_shard_evictions_total", "Sessions evicted", &Statistics::eviction_count},
};

}  // namespace

FileMetrics::FileMetrics(Metrics& metrics, ShardId shard_id) {
  const Metrics::Labels labels{{"shard", std::to_string(shard_id)}};
  overload_gauge_ =
      &metrics.add_gauge("capfs_shard_overloaded",
                         "1 while the leader withholds credits or renewals are late", labels);
  for (const Series& series : kEventCounters) {
    event_counters_.push_back(&metrics.add_counter(series.name, series.help, labels));
  }
  for (const Series& series : kStatisticGauges) {
    statistic_gauges_.push_back(&metrics.add_gauge(series.name, series.help, labels));
  }
  for (const Series& series : kStatisticCounters) {
    statistic_counters_.push_back(&metrics.add_counter(series.name, series.help, labels));
  }
}

void FileMetrics::count_event(Event event, uint64_t event_count) {
  event_counters_[static_cast<size_t>(event)]->Increment(static_cast<double>(event_count));
}

void FileMetrics::set_statistics(const Statistics& statistics) {
  const auto get_value = [&](const Series& series) {
    return static_cast<double>((statistics.*series.get_value)());
  };
  for (size_t index = 0; index < kStatisticGauges.size(); ++index) {
    statistic_gauges_[index]->Set(get_value(kStatisticGauges[index]));
  }
  for (size_t index = 0; index < kStatisticCounters.size(); ++index) {
    // A counter ignores a negative increment.
    Counter& counter = *statistic_counters_[index];
    counter.Increment(get_value(kStatisticCounters[index]) - counter.Value());
  }
}

}  // namespace capfs::files
