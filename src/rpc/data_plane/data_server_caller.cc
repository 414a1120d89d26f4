#include "rpc/data_plane/data_server_caller.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/shard_placement.h"

namespace capfs {
namespace {

// A call waits this long, with no reply of any kind from its server, before the first ping.
constexpr Duration kPingDelay = 75ms;
constexpr Duration kMinPingTimeout = 250ms;
constexpr Duration kPingInterval = 200ms;
constexpr Duration kPingCallTimeout = 3s;
constexpr Duration kReportInterval = 200ms;
constexpr Duration kMaxCongestionDelay = 2s;
constexpr Duration kCongestionHalfLife = 5s;
// Limits the time between a client's pings of a silent server, and between its reports.
constexpr Duration kMaxRepeatDelay = 2s;
constexpr Duration kMinCreditLifetime = 1s;
constexpr Duration kCompetitionLifetime = 1min;
constexpr uint64_t kUnlimitedWindow = UINT32_MAX;
// Until a server's first reply, which has its credits.
constexpr uint64_t kInitialWindow = 4;
constexpr Duration kMinLimitedDelay = 300ms;
constexpr Duration kMaxPollInterval = 250ms;
// Of many clients, a sample reports.
constexpr uint64_t kClientsPerReporter = 4;
constexpr double kMaxRelayBurstCount = 8;
constexpr double kRelayedReportsPerSecond = 10;

// Returns true at most once per `interval`.
bool admit_event(TimePoint now, TimePoint& next_time, Duration interval) {
  if (now < next_time) return false;
  next_time = now + interval;
  return true;
}

}  // namespace

DataServerCaller::Server::Server(EventLoop& loop)
    : small_call_window(loop, kUnlimitedWindow),
      large_call_window(loop, kUnlimitedWindow),
      congestion_delay(kCongestionHalfLife) {}

void DataServerCaller::Server::set_windows(uint64_t capacity) {
  small_call_window.set_capacity(capacity);
  large_call_window.set_capacity(capacity);
}

DataServerCaller::DataServerCaller(EventLoop& loop, RpcEndpoint& endpoint,
                                   const ClusterConfig& config, std::string reporter_name)
    : loop_(loop),
      endpoint_(endpoint),
      config_(config),
      reporter_name_(std::move(reporter_name)),
      relay_budget_(kMaxRelayBurstCount, kRelayedReportsPerSecond, loop.get_time()) {}

Result<void> DataServerCaller::install_map(proto::ClusterMap map) {
  CAPFS_RETURN_IF_ERROR(validate_cluster_map(map, config_.cluster_id));
  if (map_->version() != 0 && map.incarnation() != map_->incarnation()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the cluster map has incarnation={:x}, expected {:x}", map.incarnation(),
                      map_->incarnation());
  }
  if (map.version() <= map_->version()) return {};
  if (map.servers_size() < map_->servers_size() || map.copysets_size() < map_->copysets_size()) {
    return make_error(ErrorCode::kCorrupt, "the cluster map of version={} lacks earlier entries",
                      map.version());
  }
  const TimePoint now = loop_.get_time();
  for (int index = 0; index < map_->servers_size(); ++index) {
    const proto::DataServerEntry& previous = map_->servers(index);
    Server& server = servers_.at(index);
    if (map.servers(index).is_up() &&
        (!previous.is_up() || previous.boot_id() != map.servers(index).boot_id())) {
      server.unanswered_since.reset();
      server.has_connection_failed = false;
      server.next_ping_time = server.next_report_time = now;
    } else if (previous.is_up() && !map.servers(index).is_up() && is_busy(index) &&
               server.reply_time + kMinPingTimeout < now) {
      // The credits postpone this client's own test.
      if (!server.unanswered_since) server.unanswered_since = now;
      server.has_connection_failed = true;
    }
  }
  while (std::ssize(servers_) < map.servers_size()) servers_.emplace_back(loop_);
  map_ = std::make_shared<proto::ClusterMap>(std::move(map));
  return {};
}

bool DataServerCaller::has_failed(ServerIndex server_index) const {
  const Server& server = servers_.at(server_index);
  if (!is_silent(server_index)) return false;
  if (server.has_connection_failed || !map_->servers(server_index).is_up()) return true;
  if (is_silence_common(server_index)) return get_silence(server_index) > kMaxBusyDelay;
  return server.congestion_delay.get_peak(loop_.get_time()) < kPingDelay ||
         get_silence(server_index) > kMaxCongestionDelay;
}

// A sudden overload delays the replies that would report it.
bool DataServerCaller::is_silence_common(ServerIndex server_index) const {
  if (!has_many_competitors()) return false;
  for (ServerIndex index = 0; index < servers_.size(); ++index) {
    const Server& other = servers_[index];
    if (index != server_index && other.unanswered_since && !other.has_connection_failed &&
        *other.unanswered_since + kPingDelay < loop_.get_time() && map_->servers(index).is_up()) {
      return true;
    }
  }
  return false;
}

bool DataServerCaller::is_sharing_link(ServerIndex server_index) const {
  // The shorter time is over when a server that was cut off has become silent.
  const Duration max_idle_time = has_failed(server_index) ? kMinPingTimeout : kPingCallTimeout;
  if (!map_->servers(server_index).is_up() || !is_transferring(server_index, max_idle_time))
    return false;
  for (ServerIndex index = 0; index < servers_.size(); ++index) {
    if (index != server_index && is_transferring(index, kPingCallTimeout)) return true;
  }
  return false;
}

void DataServerCaller::probe_server(ServerIndex server_index) {
  Server& server = servers_.at(server_index);
  const TimePoint now = loop_.get_time();
  std::optional<uint32_t> pinged_index;
  if (now >= server.next_ping_time) {
    if (!server.unanswered_since) server.unanswered_since = now;
    server.next_ping_time = now + draw_repeat_delay(server_index);
    pinged_index = select_ping_connection(server_index);
    tasks_.spawn(send_ping(server_index, *pinged_index, /*is_probe=*/is_client()));
  }
  if (!is_silent(server_index)) return;
  report_server(server_index);
  // The endpoint replaces a dead connection only after a timeout on it, which a cancelled call
  // never reaches.
  if (!pinged_index || !admit_event(now, server.next_connection_test_time, kPingCallTimeout))
    return;
  for (uint32_t index = 0; index < ConnectionSelector::kConnectionCount; ++index) {
    if (index != pinged_index && endpoint_.get_connection_state(get_address(server_index), index) !=
                                     ConnectionState::kClosed) {
      tasks_.spawn(send_ping(server_index, index, /*is_probe=*/false));
    }
  }
}

// Of a client, the delay grows with the time without an answer. A repetition helps only after a
// lost message, so it starts late if it adds to those of many clients, or to a pending handshake.
// Data servers are few.
Duration DataServerCaller::draw_repeat_delay(ServerIndex server_index) const {
  if (!is_client()) return kPingInterval;
  const Server& server = servers_.at(server_index);
  const TimePoint now = loop_.get_time();
  const bool is_opening =
      endpoint_.get_connection_state(get_address(server_index), 0) == ConnectionState::kOpening;
  const Duration elapsed = now - server.unanswered_since.value_or(now);
  const Duration delay =
      get_busy_delay(server) +
      (has_many_competitors() ? kMaxRepeatDelay + std::min(elapsed / 2, kMaxRepeatDelay)
                              : std::min(is_opening ? 2 * elapsed : elapsed / 2, kMaxRepeatDelay));
  if (delay <= kPingInterval) return kPingInterval;
  return std::max(kPingInterval, delay - generate_jitter(loop_, delay / 2));
}

void DataServerCaller::report_server(ServerIndex server_index) {
  Server& server = servers_.at(server_index);
  const TimePoint now = loop_.get_time();
  if (!map_->servers(server_index).is_up() || now < server.next_report_time) return;
  proto::SuspectDataServer report;
  report.set_server_index(server_index);
  if (!is_client()) {
    report.set_reporter_name(reporter_name_);
    report.set_silence_ms(get_silence(server_index) / 1ms);
    send_report(report);
  } else if (const std::optional<ServerIndex> relay_index = select_relay(server_index)) {
    if (!has_many_competitors() || loop_.generate_random() % kClientsPerReporter == 0) {
      endpoint_.send(get_address(*relay_index), report, {.priority = Priority::kHigh});
    }
  } else {
    return;
  }
  server.next_report_time = now + draw_repeat_delay(server_index);
}

// The relay is random, because it may have failed too. A client that many servers do not answer
// opens no connection for a report, and reports no pending handshake: the leader's own heartbeats
// find such an outage.
std::optional<ServerIndex> DataServerCaller::select_relay(ServerIndex suspect_index) const {
  std::vector<ServerIndex> connected_indexes;
  std::vector<ServerIndex> other_indexes;
  bool is_only_suspect = true;
  for (ServerIndex index = 0; index < servers_.size(); ++index) {
    if (index == suspect_index || !map_->servers(index).is_up()) continue;
    if (is_silent(index)) {
      is_only_suspect = false;
    } else {
      (is_connected(index) ? connected_indexes : other_indexes).push_back(index);
    }
  }
  if (!is_only_suspect &&
      endpoint_.get_connection_state(get_address(suspect_index), 0) == ConnectionState::kOpening) {
    return std::nullopt;
  }
  const auto& indexes =
      connected_indexes.empty() && is_only_suspect ? other_indexes : connected_indexes;
  if (indexes.empty()) return std::nullopt;
  return indexes[loop_.generate_random() % indexes.size()];
}

void DataServerCaller::relay_report(ServerIndex server_index) {
  const TimePoint now = loop_.get_time();
  if (server_index >= servers_.size() || !map_->servers(server_index).is_up()) return;
  const Server& server = servers_[server_index];
  if (now >= server.next_report_time && now >= server.reply_time + kPingDelay &&
      relay_budget_.try_take_token(now)) {
    report_server(server_index);
  }
}

void DataServerCaller::report_lag(ServerIndex server_index, uint64_t quorum_rate) {
  if (!admit_event(loop_.get_time(), servers_.at(server_index).next_lag_report_time,
                   kReportInterval)) {
    return;
  }
  proto::ReportLaggingMember report;
  report.set_server_index(server_index);
  report.set_reporter_name(reporter_name_);
  report.set_quorum_rate(quorum_rate);
  send_report(report);
}

// To every replica, because a search for the leader could wait on the same dead machine.
void DataServerCaller::send_report(const google::protobuf::MessageLite& report) {
  for (const Address& address : list_replica_addresses(config_, kRootShardId)) {
    endpoint_.send(address, report, {.priority = Priority::kHigh});
  }
}

void DataServerCaller::prepare_connections(ServerIndex server_index) {
  if (is_busy(server_index) || is_connected(server_index)) return;
  tasks_.spawn(send_ping(server_index, 0, /*is_probe=*/false));
}

uint32_t DataServerCaller::select_connection(ServerIndex server_index, bool avoids_handshake) {
  ConnectionSelector& connections = servers_.at(server_index).connections;
  if (!is_connected(server_index)) {
    connections.forget_connections();
    if (is_client()) servers_.at(server_index).set_windows(kInitialWindow);
    return 0;
  }
  return avoids_handshake || is_busy(server_index) ? connections.select_used_connection()
                                                   : connections.select_connection();
}

// A ping cannot pass a transfer, so it then needs a connection that carries no data.
uint32_t DataServerCaller::select_ping_connection(ServerIndex server_index) const {
  constexpr uint32_t kControlIndex = ConnectionSelector::kConnectionCount;
  if (!is_client() || endpoint_.get_connection_state(get_address(server_index), kControlIndex) !=
                          ConnectionState::kClosed) {
    return kControlIndex;
  }
  const bool has_transfer = servers_.at(server_index).connections.has_bulk_transfer() &&
                            is_connected(server_index) && !is_busy(server_index);
  return has_transfer || ((!is_busy(server_index) || is_silent(server_index)) &&
                          is_transferring(server_index, kMinPingTimeout))
             ? kControlIndex
             : 0;
}

Semaphore& DataServerCaller::get_window(ServerIndex server_index, uint32_t byte_count) {
  Server& server = servers_.at(server_index);
  return byte_count < ConnectionSelector::kMinBulkBytes ? server.small_call_window
                                                        : server.large_call_window;
}

// The server learns of an overload from probes, which wait in its queues too. So the client of a
// server with many clients also takes its own latency as a sign of it.
void DataServerCaller::record_credits(Server& server, const proto::DataServerCredits& credits,
                                      Duration latency) {
  const bool has_many_clients = credits.window() != 0;
  if (has_many_clients) competition_end_time_ = loop_.get_time() + kCompetitionLifetime;
  Duration delay = credits.busy_delay_ms() * 1ms;
  if (has_many_clients && latency > kPingDelay) delay = std::max(delay, 2 * latency);
  delay = std::min(delay, kMaxBusyDelay);
  server.set_windows(has_many_clients && delay > kMinLimitedDelay ? credits.window()
                                                                  : kUnlimitedWindow);
  const TimePoint expiry_time = loop_.get_time() + kMinCreditLifetime + (2 * delay);
  // Some clients of a server that fails notice it early, and the map tells the others.
  if (delay > 0ns) delay = (delay / 2) + generate_jitter(loop_, delay);
  last_busy_delay_ = server.busy_delay = {delay, expiry_time};
}

// The long delays end together, so that one wake-up serves all operations.
Duration DataServerCaller::get_poll_delay(TimePoint start_time) const {
  const TimePoint now = loop_.get_time();
  const bool is_overloaded =
      now < last_busy_delay_.expiry_time && last_busy_delay_.value > kMaxPollInterval;
  const auto is_long_silent = [&](const Server& server) {
    return now - server.unanswered_since.value_or(now) > kMaxRepeatDelay;
  };
  const bool is_outage = has_many_competitors() &&
                         2 * std::ranges::count_if(servers_, is_long_silent) > std::ssize(servers_);
  if (!is_client() || (!is_overloaded && !is_outage && now - start_time < kMaxRepeatDelay))
    return kDataPollInterval;
  return kMaxPollInterval - (now.time_since_epoch() % kMaxPollInterval) + 1ms;
}

Duration DataServerCaller::get_busy_delay(const Server& server) const {
  const TimePoint now = loop_.get_time();
  if (now < server.busy_delay.expiry_time) return server.busy_delay.value;
  return now < last_busy_delay_.expiry_time ? last_busy_delay_.value : 0ns;
}

uint32_t DataServerCaller::count_calls(ServerIndex server_index) const {
  return servers_.at(server_index).connections.count_calls();
}

Address DataServerCaller::get_address(ServerIndex server_index) const {
  return get_server_address(map_->servers(server_index));
}

Duration DataServerCaller::get_silence(ServerIndex server_index) const {
  const Server& server = servers_.at(server_index);
  if (!server.unanswered_since) return 0ns;
  const Duration elapsed = loop_.get_time() - *server.unanswered_since;
  return server.has_connection_failed ? std::max(1ns, elapsed)
                                      : std::max(0ns, elapsed - get_ping_timeout(server));
}

Duration DataServerCaller::get_ping_timeout(const Server& server) const {
  return kMinPingTimeout + (2 * server.congestion_delay.get_peak(loop_.get_time())) +
         get_busy_delay(server);
}

Result<void> DataServerCaller::check_waiting_call(ServerIndex server_index, TimePoint start_time,
                                                  Duration silence_timeout) {
  const TimePoint now = loop_.get_time();
  const Server& server = servers_.at(server_index);
  if (is_silent(server_index) ||
      now - std::max(start_time, server.reply_time) >= kPingDelay + get_busy_delay(server)) {
    probe_server(server_index);
  }
  // An old silence counts only once a ping of this call has gone unanswered too.
  if (get_silence(server_index) < silence_timeout || now - start_time < get_ping_timeout(server) ||
      is_sharing_link(server_index) ||
      (!server.has_connection_failed && is_silence_common(server_index))) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable, "server={} has been silent for {}ms",
                    map_->servers(server_index).name(), get_silence(server_index) / 1ms);
}

void DataServerCaller::record_outcome(ServerIndex server_index,
                                      std::optional<ErrorCode> error_code) {
  Server& server = servers_.at(server_index);
  // A data server never replies with kUnavailable or kTimeout. kOverloaded may be local.
  if (error_code == ErrorCode::kUnavailable) {
    if (!server.unanswered_since) server.unanswered_since = loop_.get_time();
    server.has_connection_failed = true;
    report_server(server_index);
  } else if (error_code != ErrorCode::kTimeout && error_code != ErrorCode::kOverloaded) {
    if (server.unanswered_since && !server.has_connection_failed) record_reply_delay(server);
    server.reply_time = loop_.get_time();
    server.next_ping_time = std::min(server.next_ping_time, server.reply_time + kPingInterval);
    server.next_report_time =
        std::min(server.next_report_time, server.reply_time + kReportInterval);
    server.unanswered_since.reset();
    server.has_connection_failed = false;
  }
}

// One late reply shows a pause. Repeated ones, or those of two servers at the same time, show a
// congested link or a starved machine, on which a failover would only add load.
void DataServerCaller::record_reply_delay(Server& server) {
  const TimePoint now = loop_.get_time();
  const Duration delay = std::min(now - *server.unanswered_since, kMaxCongestionDelay);
  if (delay < kPingDelay) return;
  if (std::exchange(server.late_reply_time, now) + kCongestionHalfLife > now) {
    server.congestion_delay.record_sample(std::min(delay, get_ping_timeout(server)), now);
  }
  for (Server& other : servers_) {
    if (&other != &server && other.unanswered_since && !other.has_connection_failed &&
        std::chrono::abs(*other.unanswered_since - *server.unanswered_since) < delay) {
      server.congestion_delay.record_sample(delay, now);
      other.congestion_delay.record_sample(delay, now);
    }
  }
}

Task<> DataServerCaller::send_ping(ServerIndex server_index, uint32_t connection_index,
                                   bool is_probe) {
  proto::PingDataServerRequest request;
  request.set_is_probe(is_probe);
  const TimePoint send_time = loop_.get_time();
  const auto reply = co_await endpoint_.call<proto::PingDataServerResponse>(
      get_address(server_index), request,
      {.timeout = kPingCallTimeout + (2 * get_busy_delay(servers_.at(server_index))),
       .priority = Priority::kHigh,
       .connection_index = connection_index,
       .is_cancellable = true});
  record_result(server_index, reply, loop_.get_time() - send_time);
}

}  // namespace capfs
