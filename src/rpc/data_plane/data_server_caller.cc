#include "rpc/data_plane/data_server_caller.h"

#include <algorithm>
#include <cmath>

#include "base/shard_placement.h"
#include "protocol/data.pb.h"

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

// Returns true at most once per `interval`.
bool admit_event(TimePoint now, TimePoint& next_time, Duration interval) {
  if (now < next_time) return false;
  next_time = now + interval;
  return true;
}

}  // namespace

DataServerCaller::DataServerCaller(EventLoop& loop, RpcEndpoint& endpoint,
                                   const ClusterConfig& config, std::string reporter_name)
    : loop_(loop), endpoint_(endpoint), config_(config), reporter_name_(std::move(reporter_name)) {}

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
  for (int index = 0; index < map_->servers_size(); ++index) {
    const proto::DataServerEntry& previous = map_->servers(index);
    if (map.servers(index).is_up() &&
        (!previous.is_up() || previous.boot_id() != map.servers(index).boot_id())) {
      servers_.at(index).unanswered_since.reset();
      servers_.at(index).has_connection_failed = false;
    }
  }
  servers_.resize(map.servers_size());
  map_ = std::make_shared<proto::ClusterMap>(std::move(map));
  return {};
}

bool DataServerCaller::has_failed(ServerIndex server_index) const {
  const Server& server = servers_.at(server_index);
  return is_silent(server_index) &&
         (server.has_connection_failed || get_congestion_delay(server) < kPingDelay ||
          !map_->servers(server_index).is_up() || get_silence(server_index) > kMaxCongestionDelay);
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
  if (admit_event(now, server.next_ping_time, kPingInterval)) {
    if (!server.unanswered_since) server.unanswered_since = now;
    tasks_.spawn(send_ping(server_index, ConnectionSelector::kConnectionCount));
  }
  if (!is_silent(server_index)) return;
  report_server(server_index);
  // The endpoint replaces a dead connection only after a timeout on it, which a cancelled call
  // never reaches.
  if (admit_event(now, server.next_connection_test_time, kPingCallTimeout)) {
    for (uint32_t index = 0; index < ConnectionSelector::kConnectionCount; ++index) {
      tasks_.spawn(send_ping(server_index, index));
    }
  }
}

void DataServerCaller::report_server(ServerIndex server_index) {
  if (!map_->servers(server_index).is_up() ||
      !admit_event(loop_.get_time(), servers_.at(server_index).next_report_time, kReportInterval)) {
    return;
  }
  proto::SuspectDataServer report;
  report.set_server_index(server_index);
  report.set_reporter_name(reporter_name_);
  report.set_silence_ms(get_silence(server_index) / 1ms);
  send_report(report);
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
  for (const uint32_t connection_index : {0U, ConnectionSelector::kConnectionCount}) {
    tasks_.spawn(send_ping(server_index, connection_index));
  }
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

Duration DataServerCaller::get_congestion_delay(const Server& server) const {
  if (server.congestion_delay == 0ns) return 0ns;
  const std::chrono::duration<double> age = loop_.get_time() - server.congestion_time;
  return duration_cast<Duration>(server.congestion_delay * std::exp2(-age / kCongestionHalfLife));
}

Duration DataServerCaller::get_ping_timeout(const Server& server) const {
  return kMinPingTimeout + (2 * get_congestion_delay(server));
}

Result<void> DataServerCaller::check_waiting_call(ServerIndex server_index, TimePoint start_time,
                                                  Duration silence_timeout) {
  const TimePoint now = loop_.get_time();
  if (is_silent(server_index) ||
      now - std::max(start_time, servers_.at(server_index).reply_time) >= kPingDelay) {
    probe_server(server_index);
  }
  // An old silence counts only once a ping of this call has gone unanswered too.
  if (get_silence(server_index) < silence_timeout ||
      now - start_time < get_ping_timeout(servers_.at(server_index)) ||
      is_sharing_link(server_index)) {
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
    record_congestion(server, std::min(delay, get_ping_timeout(server)));
  }
  for (Server& other : servers_) {
    if (&other != &server && other.unanswered_since && !other.has_connection_failed &&
        std::chrono::abs(*other.unanswered_since - *server.unanswered_since) < delay) {
      record_congestion(server, delay);
      record_congestion(other, delay);
    }
  }
}

void DataServerCaller::record_congestion(Server& server, Duration delay) {
  server.congestion_delay = std::max(get_congestion_delay(server), delay);
  server.congestion_time = loop_.get_time();
}

Task<> DataServerCaller::send_ping(ServerIndex server_index, uint32_t connection_index) {
  const auto reply = co_await endpoint_.call<proto::PingDataServerResponse>(
      get_address(server_index), proto::PingDataServerRequest(),
      {.timeout = kPingCallTimeout,
       .priority = Priority::kHigh,
       .connection_index = connection_index});
  record_outcome(server_index, reply ? std::nullopt : std::optional(reply.error().code));
}

}  // namespace capfs
