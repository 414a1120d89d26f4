#include "metadata/replica/slow_leader_detector.h"

#include <algorithm>

#include "raft/membership.h"

namespace capfs {
namespace {

constexpr Duration kPingInterval = 250ms;
constexpr Duration kPingTimeout = 300ms;
// Below the 200 ms after which TCP repeats a lost packet.
constexpr Duration kMinLateLatency = 150ms;
constexpr Duration kMaxUndelayedLatency = 20ms;

// If 20% of the answers are late, the leader's server fails 90% of the comparisons, and another
// server passes 0.01%.
constexpr int kComparisonPingCount = 40;
constexpr int kMinJumpCount = 4;
constexpr int kMinSteadyLateCount = 8;
constexpr Duration kComparisonPingInterval = 25ms;
constexpr int kRecoveryPingCount = 120;

constexpr Duration kReportLifetime = 10s;
// The leader's load explains a steady delay if its message rate exceeds that of each reporting
// server by this much.
constexpr uint64_t kLoadMarginPerSecond = 50;
// Limits the rate of transfers if the fault follows the leadership.
constexpr Duration kMinTermBeforeDecliningSuccessor = 60s;

}  // namespace

void SlowLeaderDetector::Samples::add_latency(Duration latency) {
  ++total_count;
  if (latency >= kMinLateLatency) {
    ++late_count;
    if (was_last_undelayed) ++jump_count;
  }
  was_last_undelayed = latency <= kMaxUndelayedLatency;
}

bool SlowLeaderDetector::Samples::has_intermittent_delay() const {
  return jump_count >= kMinJumpCount;
}

bool SlowLeaderDetector::Samples::has_steady_delay() const {
  return late_count >= kMinSteadyLateCount && 2 * late_count > total_count;
}

SlowLeaderDetector::SlowLeaderDetector(const ReplicaComponents& components,
                                       const Counter& client_message_count)
    : components_(components), client_message_count_(client_message_count) {
  components.endpoint.register_message_handler<proto::SlowLeaderReport>(
      {Role::kServer}, [this](const RequestContext&, const proto::SlowLeaderReport& report) {
        reports_[report.server_index()] = {report, components_.loop.get_time()};
      });
}

Task<> SlowLeaderDetector::run(NodeDriver* driver) {
  TaskScope tasks;
  tasks.spawn(watch_leader(driver));
  tasks.spawn(watch_suspects());
  TimePoint sample_time = follower_time_ = components_.loop.get_time();
  double sampled_count = client_message_count_.Value();
  while (true) {
    co_await sleep_for(components_.loop, kPingInterval);
    const TimePoint now = components_.loop.get_time();
    if (now >= sample_time + 1s) {
      const double count = client_message_count_.Value();
      const auto new_count = static_cast<uint64_t>(count - std::exchange(sampled_count, count));
      client_messages_per_second_ =
          new_count * 1000 / ((now - std::exchange(sample_time, now)) / 1ms);
    }
    if (components_.endpoint.has_handshake_backlog()) handshake_backlog_time_ = now;
    if (driver->is_leading()) {
      evaluate_reports(*driver);
    } else {
      follower_time_ = now;
    }
  }
}

Task<std::optional<Duration>> SlowLeaderDetector::ping_server(uint32_t server_index) {
  const ClusterConfig& config = components_.options.config;
  if (server_index >= config.metadata_servers.size()) co_return std::nullopt;
  const Address address = config.metadata_servers[server_index].address;
  const bool was_connected =
      components_.endpoint.get_connection_state(address, 0) == ConnectionState::kOpen;
  const TimePoint start_time = components_.loop.get_time();
  const auto reply = co_await components_.endpoint.call<proto::PingServerResponse>(
      address, proto::PingServerRequest(), {.timeout = kPingTimeout, .priority = Priority::kHigh});
  if (!was_connected || (!reply && !has_error(reply, ErrorCode::kTimeout))) co_return std::nullopt;
  co_return components_.loop.get_time() - start_time;
}

Task<> SlowLeaderDetector::collect_samples(uint32_t server_index, std::function<bool()> is_complete,
                                           Samples* samples) {
  // The first ping may have to connect.
  for (bool is_first = true; !samples->has_failed && !is_complete(); is_first = false) {
    const std::optional<Duration> latency = co_await ping_server(server_index);
    if (latency) samples->add_latency(*latency);
    samples->has_failed = !latency && !is_first;
    co_await sleep_for(components_.loop, kComparisonPingInterval);
  }
}

Task<> SlowLeaderDetector::watch_leader(NodeDriver* driver) {
  while (true) {
    co_await sleep_for(components_.loop, kPingInterval);
    const std::optional<uint32_t> leader_index = driver->get_node().get_leader_server_index();
    if (!leader_index || *leader_index == components_.options.server_index) continue;
    if (co_await ping_server(*leader_index) >= kMinLateLatency) {
      co_await compare_servers(driver, *leader_index);
    }
  }
}

Task<> SlowLeaderDetector::compare_servers(NodeDriver* driver, uint32_t leader_index) {
  const ReplicaOptions& options = components_.options;
  const raft::Status status = driver->get_node().get_status();
  if (status.leader_server_index != leader_index) co_return;
  Samples leader_samples;
  std::map<uint32_t, Samples> other_samples;
  const auto is_leader_slow = [&] {
    return leader_samples.has_intermittent_delay() || leader_samples.has_steady_delay();
  };
  const auto is_leader_sampled = [&] {
    return is_leader_slow() || leader_samples.has_failed ||
           leader_samples.total_count >= kComparisonPingCount;
  };
  std::vector<Task<>> collections;
  collections.push_back(collect_samples(leader_index, is_leader_sampled, &leader_samples));
  for (const raft::Member& member : status.membership) {
    const uint32_t index = member.server_index;
    if (!member.is_voter || index == leader_index || index == options.server_index) continue;
    Samples* samples = &other_samples[index];
    const auto is_sampled = [samples, &is_leader_sampled] {
      return samples->late_count > 0 ||
             (samples->total_count >= kComparisonPingCount && is_leader_sampled());
    };
    collections.push_back(collect_samples(index, is_sampled, samples));
  }
  co_await wait_for_all(components_.loop, std::move(collections));
  const bool has_timely_server = std::ranges::any_of(other_samples, [](const auto& entry) {
    return entry.second.late_count == 0 && !entry.second.has_failed;
  });
  if (!is_leader_slow() || !has_timely_server || driver->get_node().get_term() != status.term) {
    co_return;
  }
  suspects_[leader_index] = 0;
  proto::SlowLeaderReport report;
  report.set_term(status.term);
  report.set_server_index(options.server_index);
  report.set_is_intermittent(leader_samples.has_intermittent_delay());
  report.set_client_messages_per_second(client_messages_per_second_);
  components_.endpoint.send(options.config.get_replica_address(leader_index, options.shard_id),
                            report, {.priority = Priority::kHigh});
}

Task<> SlowLeaderDetector::watch_suspects() {
  while (true) {
    co_await sleep_for(components_.loop, kPingInterval);
    // Only this task erases entries.
    for (auto entry = suspects_.begin(); entry != suspects_.end();) {
      const std::optional<Duration> latency = co_await ping_server(entry->first);
      entry->second = latency && *latency < kMinLateLatency ? entry->second + 1 : 0;
      const bool has_ended = entry->second >= kRecoveryPingCount ||
                             !components_.options.get_placement().is_host(entry->first);
      entry = has_ended ? suspects_.erase(entry) : std::next(entry);
    }
  }
}

void SlowLeaderDetector::evaluate_reports(NodeDriver& driver) {
  const TimePoint now = components_.loop.get_time();
  std::erase_if(reports_, [&](const auto& entry) {
    const auto& [report, receipt_time] = entry.second;
    // The handshakes of the clients would delay a successor as well.
    return report.term() != driver.get_node().get_term() || now > receipt_time + kReportLifetime ||
           receipt_time < handshake_backlog_time_ + kReportLifetime;
  });
  if (reports_.empty()) return;
  const raft::Status status = driver.get_node().get_status();
  size_t report_count = 0;
  bool is_intermittent = true;
  uint64_t max_message_rate = 0;
  std::set<uint32_t> successor_indices;
  for (const raft::FollowerStatus& follower : status.followers) {
    const auto entry = reports_.find(follower.member.server_index);
    if (entry == reports_.end() || !follower.member.is_voter) continue;
    const proto::SlowLeaderReport& report = entry->second.report;
    ++report_count;
    is_intermittent &= report.is_intermittent();
    max_message_rate = std::max(max_message_rate, report.client_messages_per_second());
    if (follower.is_caught_up && !follower.declines_leadership) {
      successor_indices.insert(entry->first);
    }
  }
  if (2 * report_count <= raft::count_voters(status.membership)) return;
  if (!is_intermittent && client_messages_per_second_ > max_message_rate + kLoadMarginPerSecond) {
    return;
  }
  if (successor_indices.empty() && now >= follower_time_ + kMinTermBeforeDecliningSuccessor) {
    for (const auto& entry : reports_) successor_indices.insert(entry.first);
  }
  if (successor_indices.empty()) return;
  driver.give_up_leadership("this server loses packets or answers late", successor_indices);
}

}  // namespace capfs
