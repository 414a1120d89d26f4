#include "metadata/cluster_map/failure_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/cluster_map/data_status.h"

namespace capfs {
namespace {

// Much longer than `heartbeat_timeout`, so that a late response still brings a server up.
constexpr Duration kHeartbeatCallTimeout = 5s;
constexpr Duration kMinSuspectTimeout = 250ms;
constexpr Duration kMaxSuspectTimeout = 1s;
constexpr int kCommonLatencyFactor = 4;
constexpr int kOverloadTimeoutFactor = 5;
constexpr Duration kMaxBusyExtension = 250ms;
constexpr Duration kMinSuspectPollInterval = 100ms;
// One failure may be a reset connection.
constexpr int kDownFailureCount = 2;
// This many data servers, each with this long a silence, exclude a server that the leader reaches.
constexpr size_t kExcludingReporterCount = 2;
constexpr Duration kExcludingSilence = 2s;
constexpr Duration kMaxRefusalLatency = 500ms;
// How long a leader tries to transfer its role before it makes the last copyset unwritable.
constexpr Duration kLeadershipTransferTimeout = 2s;
constexpr Duration kDiskExclusionDuration = 5s;
// Limits `replacement_delay` for a server that is not merely rebooting.
constexpr Duration kFaultyServerReplacementDelay = 30s;
// An exclusion that starts within this time of the previous one's end lasts twice as long.
constexpr Duration kExclusionRecurrenceWindow = 1min;
constexpr Duration kMaxExclusionDuration = 10min;

}  // namespace

FailureDetector::FailureDetector(ReplicaContext& context, const ClusterMapOptions& options,
                                 const proto::ClusterMap& map, std::function<void()> change_handler)
    : context_(context),
      loop_(context.get_loop()),
      options_(options),
      map_(map),
      change_handler_(std::move(change_handler)) {
  tasks_.spawn(run_heartbeats());
}

void FailureDetector::handle_map_change() {
  servers_.resize(map_.servers_size(), {.response_time = loop_.get_time()});
  poll_servers();
}

uint64_t FailureDetector::poll_servers() {
  const uint64_t mark = next_sequence_;
  for (ServerIndex index = 0; index < servers_.size(); ++index) tasks_.spawn(send_heartbeat(index));
  return mark;
}

bool FailureDetector::has_completed_poll(uint64_t mark) const {
  return std::ranges::all_of(servers_, [&](const Server& server) {
    return is_down(server) || std::max(server.response_sequence, server.failure_sequence) >= mark;
  });
}

void FailureDetector::handle_suspicion(const proto::SuspectDataServer& report) {
  const ServerIndex server_index = report.server_index();
  if (server_index >= servers_.size() || is_down(servers_[server_index])) return;
  Server& server = servers_[server_index];
  if (!std::exchange(server.is_suspected, true)) tasks_.spawn(test_suspect(server_index));

  const TimePoint now = loop_.get_time();
  if (report.silence_ms() < kExcludingSilence / 1ms || !server.response ||
      now - server.responsive_since < kExcludingSilence) {
    return;
  }
  std::erase_if(server.silence_report_times,
                [&](const auto& entry) { return now - entry.second > kExcludingSilence; });
  if (server.silence_report_times.size() < kExcludingReporterCount) {
    server.silence_report_times[report.reporter_name()] = now;
  }
  if (server.silence_report_times.size() >= kExcludingReporterCount &&
      is_writable_without(server_index)) {
    spdlog::warn("excluding server={}, which other data servers cannot reach",
                 map_.servers(server_index).name());
    exclude_server(server, options_.exclusion_duration);
    publish_verdicts();
  }
}

void FailureDetector::handle_lag_report(const proto::ReportLaggingMember& report) {
  const ServerIndex server_index = report.server_index();
  if (server_index >= servers_.size() || is_down(servers_[server_index])) return;
  Server& server = servers_[server_index];
  server.slowness.record_report(loop_.get_time(), report.reporter_name(), report.quorum_rate());
  if (!server.slowness.is_slow(loop_.get_time()) ||
      !has_quorums_without(server_index, /*requires_replicas=*/true)) {
    return;
  }
  spdlog::warn("excluding server={}, which stores chunks far more slowly than the others",
               map_.servers(server_index).name());
  exclude_server(server, options_.exclusion_duration);
  server.was_excluded_as_slow = true;
  publish_verdicts();
}

bool FailureDetector::is_excluded_as_slow(ServerIndex server_index) const {
  const Server& server = servers_[server_index];
  return server.was_excluded_as_slow && !server.is_unresponsive &&
         loop_.get_time() < server.excluded_until;
}

// A fault that shows only under load recurs after each exclusion. The growing duration reaches
// kFaultyServerReplacementDelay, and then the time that a backfill needs.
void FailureDetector::exclude_server(Server& server, Duration min_duration) {
  const TimePoint now = loop_.get_time();
  const bool has_recurred = now - kExclusionRecurrenceWindow < server.excluded_until;
  server.exclusion_duration =
      std::max(min_duration,
               has_recurred ? std::min(2 * server.exclusion_duration, kMaxExclusionDuration) : 0ns);
  server.excluded_until = now + server.exclusion_duration;
  server.was_excluded_as_slow = false;
}

// A leader that is cut off from the data servers must not stop the clients that reach them.
bool FailureDetector::may_be_leader_fault(ServerIndex server_index) const {
  const Server& server = servers_[server_index];
  const proto::DataServerEntry& entry = map_.servers(server_index);
  return server.is_unresponsive && !server.is_refusing && entry.is_up() && !is_removed(entry) &&
         get_down_duration(server) < kLeadershipTransferTimeout &&
         !is_writable_without(server_index);
}

Duration FailureDetector::get_down_duration(const Server& server) const {
  return server.down_since ? loop_.get_time() - *server.down_since : 0ns;
}

Duration FailureDetector::get_common_latency(bool is_peak) const {
  std::vector<Duration> latencies;
  for (const Server& server : servers_) {
    if (server.response && !server.is_unresponsive) {
      latencies.push_back(is_peak ? server.latency.get_peak(loop_.get_time())
                                  : server.last_latency);
    }
  }
  if (latencies.empty()) return 0ns;
  const auto median = latencies.begin() + ((std::ssize(latencies) - 1) / 2);
  std::ranges::nth_element(latencies, median);
  return *median;
}

// A sudden overload delays the heartbeats of most servers before any latency shows it, and only
// many clients can cause one.
void FailureDetector::detect_overload() {
  int overdue_excess = 0;
  for (const Server& server : servers_) {
    if (!server.response || server.is_unresponsive) continue;
    const bool is_overdue =
        server.response->has_many_clients() &&
        loop_.get_time() - server.response_time > options_.heartbeat_timeout / 2;
    overdue_excess += is_overdue ? 1 : -1;
  }
  if (overdue_excess > 0) overload_end_time_ = loop_.get_time() + options_.heartbeat_timeout;
}

// Servers that are all slow are not down.
Duration FailureDetector::get_heartbeat_timeout() const {
  const Duration max_timeout = kOverloadTimeoutFactor * options_.heartbeat_timeout;
  if (loop_.get_time() < overload_end_time_) return max_timeout;
  return std::clamp(kCommonLatencyFactor * get_common_latency(/*is_peak=*/true),
                    options_.heartbeat_timeout, max_timeout);
}

Duration FailureDetector::get_suspect_timeout(const Server& server) const {
  const Duration own_timeout = std::min(
      kMinSuspectTimeout + (2 * server.latency.get_peak(loop_.get_time())), kMaxSuspectTimeout);
  const Duration busy_delay = server.response ? server.response->busy_delay_ms() * 1ms : 0ms;
  // A peak may be that of an outage which has ended.
  return std::max(own_timeout, kMinSuspectTimeout +
                                   (kCommonLatencyFactor * get_common_latency(/*is_peak=*/false))) +
         std::min(busy_delay, kMaxBusyExtension);
}

bool FailureDetector::is_silence_common(ServerIndex server_index, uint64_t mark) const {
  int silent_excess = 0;
  for (ServerIndex index = 0; index < servers_.size(); ++index) {
    if (index == server_index || servers_[index].is_unresponsive) continue;
    silent_excess += servers_[index].response_sequence < mark ? 1 : -1;
  }
  return silent_excess > 0;
}

bool FailureDetector::can_omit_down_members(const proto::CopysetReport& report) const {
  const proto::Copyset* copyset = find_copyset(map_, report.copyset_id());
  if (copyset == nullptr) return false;
  return is_degraded(*copyset) &&
         std::ranges::all_of(copyset->members(), [&](const proto::CopysetMember& member) {
           return is_active(member) ||
                  get_down_duration(servers_[member.server_index()]) >= options_.abandonment_delay;
         });
}

bool FailureDetector::is_down(const Server& server) const {
  return server.is_unresponsive || loop_.get_time() < server.excluded_until ||
         (server.response && server.response->is_disk_failing());
}

// Under general congestion every server is suspected, and excluding them all would help nobody.
bool FailureDetector::is_writable_without(ServerIndex server_index) const {
  return std::ranges::any_of(map_.copysets(), [&](const proto::Copyset& copyset) {
    return std::ranges::count_if(copyset.members(), [&](const proto::CopysetMember& member) {
             return is_active(member) && member.server_index() != server_index &&
                    !is_down(servers_[member.server_index()]);
           }) >= get_write_quorum(copyset);
  });
}

bool FailureDetector::has_quorums_without(ServerIndex server_index, bool requires_replicas) const {
  for (int copyset_id = 0; copyset_id < map_.copysets_size(); ++copyset_id) {
    const proto::Copyset& copyset = map_.copysets(copyset_id);
    if (find_member(copyset, server_index) == nullptr) continue;
    const auto can_substitute = [&](const proto::CopysetMember& member) {
      const Server& other = servers_[member.server_index()];
      return member.server_index() != server_index && is_active(member) && !is_down(other) &&
             (!requires_replicas ||
              (other.response && has_all_chunks(*other.response, copyset_id, member)));
    };
    if (std::ranges::count_if(copyset.members(), can_substitute) < get_write_quorum(copyset)) {
      return false;
    }
  }
  return true;
}

std::vector<ServerVerdict> FailureDetector::get_verdicts() const {
  std::vector<ServerVerdict> verdicts;
  for (const Server& server : servers_) {
    ServerVerdict& verdict = verdicts.emplace_back();
    if (may_be_leader_fault(verdicts.size() - 1)) continue;
    if (is_down(server)) {
      const Duration down_time = get_down_duration(server);
      const bool may_be_rebooting =
          server.is_unresponsive && is_in_service(map_.servers(verdicts.size() - 1));
      verdict = {
          .state = ServerVerdict::State::kDown,
          .is_replaceable = down_time >= options_.replacement_delay ||
                            (!may_be_rebooting && down_time >= kFaultyServerReplacementDelay),
          .is_abandoned = down_time >= options_.abandonment_delay};
      verdict.can_send_chunks = !server.is_unresponsive && server.response &&
                                server.response->is_disk_failing() &&
                                server.response->chunk_count() != 0;
    } else if (server.response) {
      verdict = {.state = ServerVerdict::State::kUp,
                 .boot_id = server.response->boot_id(),
                 .disk_id = server.response->disk_id(),
                 .is_full = server.response->is_full(),
                 .total_bytes = server.response->total_bytes(),
                 .available_bytes = server.response->available_bytes()};
      for (const proto::CopysetReport& report : server.response->copysets()) {
        verdict.copyset_bytes[report.copyset_id()] = report.stored_bytes();
        if (report.damaged_chunk_count() != 0)
          verdict.damaged_copyset_ids.insert(report.copyset_id());
        if (report.reconciled_epoch() == 0 || report.lost_chunk_count() != 0) continue;
        if (report.lacks_sources() && !can_omit_down_members(report)) continue;
        verdict.complete_epochs[report.copyset_id()] = report.reconciled_epoch();
      }
    }
  }
  return verdicts;
}

std::vector<const proto::HeartbeatResponse*> FailureDetector::get_responses(uint64_t mark) const {
  std::vector<const proto::HeartbeatResponse*> responses;
  for (const Server& server : servers_) {
    const bool is_current = server.response && !is_down(server) && server.response_sequence >= mark;
    responses.push_back(is_current ? &*server.response : nullptr);
  }
  return responses;
}

void FailureDetector::publish_verdicts() {
  // An exclusion ends early if other servers have failed since, and none can do without this one.
  // A slow server returns as soon as one of its copysets needs it.
  for (ServerIndex index = 0; index < servers_.size(); ++index) {
    Server& server = servers_[index];
    if (loop_.get_time() >= server.excluded_until) continue;
    if (!is_writable_without(index) ||
        (server.was_excluded_as_slow && !has_quorums_without(index, /*requires_replicas=*/false))) {
      server.excluded_until = loop_.get_time();
    }
  }
  for (Server& server : servers_) {
    if (!is_down(server)) {
      server.down_since.reset();
    } else if (!server.down_since) {
      server.down_since = loop_.get_time();
    }
  }
  change_handler_();
}

Task<> FailureDetector::run_heartbeats() {
  while (true) {
    const TimePoint sleep_time = loop_.get_time();
    co_await sleep_for(loop_, options_.heartbeat_interval);
    const TimePoint now = loop_.get_time();
    // The time for which this process was paused says nothing about the servers.
    const Duration pause = now - sleep_time - options_.heartbeat_interval;
    for (Server& server : servers_)
      server.response_time = std::min(now, server.response_time + pause);
    detect_overload();
    const Duration timeout = get_heartbeat_timeout();
    for (Server& server : servers_) {
      if (now - server.response_time > timeout) server.is_unresponsive = true;
    }
    publish_verdicts();
    poll_servers();
    for (ServerIndex index = 0; index < servers_.size(); ++index) {
      if (!may_be_leader_fault(index)) continue;
      context_.give_up_leadership("too few data servers answer this server", {});
      break;
    }
  }
}

Task<> FailureDetector::send_heartbeat(ServerIndex server_index) {
  Server& server = servers_[server_index];
  if (is_removed(map_.servers(server_index))) {
    server.is_unresponsive = true;
    co_return;
  }
  const uint64_t sequence = next_sequence_++;
  const TimePoint send_time = loop_.get_time();
  proto::HeartbeatRequest request;
  request.set_server_name(map_.servers(server_index).name());
  request.set_incarnation(map_.incarnation());
  request.set_map_version(map_.version());
  if (map_.has_restore()) *request.mutable_restore() = map_.restore();
  request.set_shard_count(context_.get_config().shard_count);
  const bool sends_map =
      server.response && !server.is_unresponsive && server.response->map_version() < map_.version();
  if (sends_map) *request.mutable_map() = map_;

  auto reply = co_await context_.get_endpoint().call<proto::HeartbeatResponse>(
      get_server_address(map_.servers(server_index)), std::move(request),
      {.timeout = server.response && server.response->has_many_clients() ? 2 * kHeartbeatCallTimeout
                                                                         : kHeartbeatCallTimeout,
       .priority = Priority::kHigh});
  if (sequence < server.response_sequence || is_removed(map_.servers(server_index))) co_return;
  // A missing route fails quickly too, so a server that has never answered proves nothing.
  server.is_refusing =
      !reply && server.response && loop_.get_time() - send_time < kMaxRefusalLatency;
  if (!reply) {
    server.failure_sequence = std::max(server.failure_sequence, sequence);
    // run_heartbeats() judges a silence.
    if (server.is_unresponsive || has_error(reply, ErrorCode::kTimeout)) co_return;
    if (++server.consecutive_failure_count < kDownFailureCount) {
      tasks_.spawn(send_heartbeat(server_index));
      co_return;
    }
    spdlog::warn("heartbeat to server={} failed: {}", map_.servers(server_index).name(),
                 reply.error().message);
    server.is_unresponsive = true;
    publish_verdicts();
    co_return;
  }

  const proto::HeartbeatResponse& response = reply->body;
  const bool has_returned = server.is_unresponsive || !server.response ||
                            server.response->boot_id() != response.boot_id();
  const bool has_changed = has_returned || server.response->is_full() != response.is_full() ||
                           server.response->is_disk_failing() != response.is_disk_failing();
  const bool needs_map = !sends_map && response.map_version() < map_.version();
  if (server.response && server.response->boot_id() != response.boot_id()) {
    server.excluded_until = TimePoint::min();
  } else if (response.is_disk_failing() && !is_down(server)) {
    exclude_server(server, kDiskExclusionDuration);
  }
  server.response_time = loop_.get_time();
  if (has_returned) server.responsive_since = server.response_time;
  // The latencies during an outage say nothing about the load.
  if (send_time >= server.responsive_since) {
    server.last_latency = server.response_time - send_time;
    server.latency.record_sample(server.last_latency, server.response_time);
  }
  server.slowness.record_transferred_bytes(server.response_time, response.transferred_bytes());
  server.response_sequence = sequence;
  server.response = std::move(reply->body);
  server.consecutive_failure_count = 0;
  server.is_unresponsive = false;
  if (has_changed) publish_verdicts();
  if (needs_map) tasks_.spawn(send_heartbeat(server_index));
}

Task<> FailureDetector::test_suspect(ServerIndex server_index) {
  Server& server = servers_[server_index];
  const uint64_t initial_sequence = server.response_sequence;
  const TimePoint start_time = loop_.get_time();
  if (start_time >= suspect_poll_time_ + kMinSuspectPollInterval) {
    suspect_poll_time_ = start_time;
    suspect_poll_mark_ = poll_servers();
  } else {
    tasks_.spawn(send_heartbeat(server_index));
  }
  const uint64_t mark = suspect_poll_mark_;
  // The other servers' responses to this poll may change the timeout.
  TimePoint deadline = start_time;
  while (server.response_sequence == initial_sequence &&
         deadline < start_time + get_suspect_timeout(server)) {
    deadline =
        std::min(start_time + get_suspect_timeout(server), loop_.get_time() + kMinSuspectTimeout);
    co_await sleep_for(loop_, deadline - loop_.get_time());
  }
  // If this loop is late, the response may be in its queue.
  co_await sleep_for(loop_, std::min(loop_.get_time() - deadline, kMaxSuspectTimeout));
  server.is_suspected = false;
  if (server.response_sequence != initial_sequence || is_silence_common(server_index, mark) ||
      !is_writable_without(server_index)) {
    co_return;
  }
  server.is_unresponsive = true;
  publish_verdicts();
}

}  // namespace capfs
