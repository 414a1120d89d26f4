#include "client/chunk_io/server_latency_tracker.h"

#include <algorithm>
#include <vector>

namespace capfs {
namespace {

constexpr int kSlowLatencyFactor = 3;
// Covers scheduling delays on a fast network.
constexpr Duration kLatencyTolerance = 30ms;
// A slow server gets one transfer per interval from each client.
constexpr Duration kProbeInterval = 2s;
constexpr double kHedgesPerTransfer = 0.05;

}  // namespace

Duration ServerLatencyTracker::Server::estimate_latency(TimePoint now) const {
  const auto oldest = pending_start_times.upper_bound(completed_start_time);
  return oldest == pending_start_times.end() ? latency : std::max(latency, now - *oldest);
}

void ServerLatencyTracker::record_start(std::span<const ServerIndex> server_indexes,
                                        TimePoint start_time) {
  for (const ServerIndex index : server_indexes) {
    servers_[index].pending_start_times.insert(start_time);
  }
}

void ServerLatencyTracker::record_end(std::span<const ServerIndex> server_indexes,
                                      TimePoint start_time, TimePoint now, bool is_complete) {
  const Duration latency = now - start_time;
  if (is_complete) hedge_budget_ = std::min(kMaxHedgeCount, hedge_budget_ + kHedgesPerTransfer);
  for (const ServerIndex index : server_indexes) {
    Server& server = servers_.at(index);
    server.pending_start_times.erase(server.pending_start_times.find(start_time));
    // The duration of an incomplete transfer is only a lower bound.
    if (start_time < server.completed_start_time || (!is_complete && latency <= server.latency)) {
      continue;
    }
    const bool has_average = is_complete && server.sample_time + kProbeInterval > now;
    server.latency = has_average ? (server.latency + latency) / 2 : latency;
    server.sample_time = now;
    if (is_complete) server.completed_start_time = start_time;
  }
}

std::optional<Duration> ServerLatencyTracker::compute_threshold(ServerIndex server_index,
                                                                TimePoint now) const {
  std::vector<Duration> latencies;
  for (const auto& [index, server] : servers_) {
    if (index != server_index && server.sample_time + kProbeInterval > now) {
      latencies.push_back(server.estimate_latency(now));
    }
  }
  if (latencies.empty()) return std::nullopt;
  const auto median = latencies.begin() + ((std::ssize(latencies) - 1) / 2);
  std::ranges::nth_element(latencies, median);
  return (kSlowLatencyFactor * *median) + kLatencyTolerance;
}

Duration ServerLatencyTracker::estimate_latency(ServerIndex server_index, TimePoint now) const {
  const auto entry = servers_.find(server_index);
  if (entry == servers_.end()) return 0s;
  const Server& server = entry->second;
  if (server.pending_start_times.empty() && server.sample_time + kProbeInterval <= now) return 0s;
  return server.estimate_latency(now);
}

bool ServerLatencyTracker::is_slow(ServerIndex server_index, TimePoint now) const {
  const Duration latency = estimate_latency(server_index, now);
  return latency > kLatencyTolerance &&
         latency > compute_threshold(server_index, now).value_or(Duration::max());
}

bool ServerLatencyTracker::is_overdue(ServerIndex server_index, TimePoint start_time,
                                      TimePoint now) const {
  return now - start_time > kLatencyTolerance && is_slow(server_index, now) &&
         now - start_time > compute_threshold(server_index, now).value_or(Duration::max());
}

bool ServerLatencyTracker::admit_hedge() {
  if (hedge_budget_ < 1) return false;
  --hedge_budget_;
  return true;
}

}  // namespace capfs
