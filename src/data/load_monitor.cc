#include "data/load_monitor.h"

#include "rpc/data_plane/data_server_caller.h"

namespace capfs {
namespace {

// A client probes at most five times per second, so a few slow clients do not make a server busy.
constexpr double kProbesPerSecond = 30;
constexpr double kProbesPerRequest = 0.05;
constexpr double kMaxProbeBurstCount = 30;

constexpr Duration kMinBusyDelay = 50ms;
constexpr Duration kInitialBusyDelay = 200ms;
constexpr Duration kIncreaseInterval = 100ms;
constexpr Duration kBusyDelayHalfLife = 1500ms;

// The windows of all clients together hold what the server finishes in kTargetQueueDelay.
constexpr Duration kTargetQueueDelay = 500ms;
constexpr size_t kMinPoolSize = 128;
constexpr size_t kMaxCountedConnectionCount = 16384;
constexpr Duration kCountingPeriod = 2s;

}  // namespace

LoadMonitor::LoadMonitor(EventLoop& loop, Metrics& metrics)
    : loop_(loop),
      busy_delay_gauge_(metrics.add_gauge(
          "capfs_data_busy_delay_seconds",
          "Additional time for which clients wait before they probe this server; 0 unless busy")),
      probe_budget_(kMaxProbeBurstCount, kProbesPerSecond, loop.get_time()),
      busy_delay_(kBusyDelayHalfLife) {}

void LoadMonitor::record_request(ConnectionId connection_id) {
  probe_budget_.add_tokens(kProbesPerRequest);
  record_connection(connection_id);
  ++period_.request_count;
}

void LoadMonitor::record_probe(ConnectionId connection_id) {
  record_connection(connection_id);
  const TimePoint now = loop_.get_time();
  if (probe_budget_.try_take_token(now) || now < next_increase_time_) return;
  next_increase_time_ = now + kIncreaseInterval;
  busy_delay_.record_sample(std::clamp(get_busy_delay() * 3 / 2, kInitialBusyDelay, kMaxBusyDelay),
                            now);
}

Duration LoadMonitor::get_busy_delay() const {
  const Duration delay = busy_delay_.get_peak(loop_.get_time());
  return delay < kMinBusyDelay ? 0ns : delay;
}

proto::DataServerCredits LoadMonitor::make_credits() {
  const Duration delay = get_busy_delay();
  busy_delay_gauge_.Set(std::chrono::duration<double>(delay).count());
  proto::DataServerCredits credits;
  credits.set_busy_delay_ms(delay / 1ms);
  advance_period();
  const size_t connection_count =
      std::max(previous_period_.connection_ids.size(), period_.connection_ids.size());
  if (connection_count < kManyConnectionsCount) return credits;
  const size_t request_count = std::max(previous_period_.request_count, period_.request_count);
  const size_t pool_size =
      std::max(request_count / (kCountingPeriod / kTargetQueueDelay), kMinPoolSize);
  credits.set_window((pool_size + connection_count - 1) / connection_count);
  return credits;
}

void LoadMonitor::advance_period() {
  const TimePoint now = loop_.get_time();
  if (now < period_.end_time) return;
  previous_period_ = now < period_.end_time + kCountingPeriod ? std::move(period_) : Period();
  period_ = {.end_time = now + kCountingPeriod};
}

void LoadMonitor::record_connection(ConnectionId connection_id) {
  advance_period();
  if (period_.connection_ids.size() < kMaxCountedConnectionCount) {
    period_.connection_ids.insert(connection_id);
  }
}

}  // namespace capfs
