#include "rpc/data_plane/data_server_caller.h"

#include <algorithm>
#include <numeric>

#include "protocol/data.pb.h"

namespace capfs {
namespace {

// A call waits this long, with no reply of any kind from its server, before the first ping.
constexpr Duration kPingDelay = 75ms;
constexpr Duration kMinPingTimeout = 250ms;
constexpr Duration kPingInterval = 200ms;
constexpr Duration kPingCallTimeout = 3s;
constexpr Duration kReportInterval = 200ms;
// A slower ping shows a pause of one server, not congestion.
constexpr Duration kMaxPingLatencySample = 2s;
constexpr Duration kPingLatencyLifetime = 5s;

// Returns true at most once per `interval`.
bool admit_event(TimePoint now, TimePoint& next_time, Duration interval) {
  if (now < next_time) return false;
  next_time = now + interval;
  return true;
}

}  // namespace

DataServerCaller::DataServerCaller(EventLoop& loop, RpcEndpoint& endpoint,
                                   const ClusterConfig& config, std::string reporter_name)
    : loop_(loop),
      endpoint_(endpoint),
      cluster_id_(config.cluster_id),
      reporter_name_(std::move(reporter_name)) {
  for (size_t index = 0; index < config.metadata_servers.size(); ++index) {
    root_shard_addresses_.push_back(config.get_replica_address(index, kRootShardId));
  }
}

Result<void> DataServerCaller::install_map(proto::ClusterMap map) {
  CAPFS_RETURN_IF_ERROR(validate_cluster_map(map, cluster_id_));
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
      servers_.at(index).silence_start_time.reset();
    }
  }
  servers_.resize(map.servers_size());
  map_ = std::make_shared<proto::ClusterMap>(std::move(map));
  return {};
}

void DataServerCaller::probe_server(ServerIndex server_index) {
  Server& server = servers_.at(server_index);
  const TimePoint now = loop_.get_time();
  if (admit_event(now, server.next_ping_time, kPingInterval)) {
    const bool is_first_ping = !server.silence_start_time;
    if (is_first_ping) server.silence_start_time = now + get_ping_timeout();
    tasks_.spawn(send_ping(server_index, kDataConnectionCount, is_first_ping));
  }
  if (!is_silent(server_index)) return;
  report_server(server_index);
  // The endpoint replaces a dead connection only after a timeout on it, which a cancelled call
  // never reaches.
  if (admit_event(now, server.next_connection_test_time, kPingCallTimeout)) {
    for (uint32_t index = 0; index < kDataConnectionCount; ++index) {
      tasks_.spawn(send_ping(server_index, index, false));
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
  // To every replica, because a search for the leader could wait on the same dead machine.
  for (const Address& address : root_shard_addresses_) {
    endpoint_.send(address, report, {.priority = Priority::kHigh});
  }
}

uint32_t DataServerCaller::count_calls(ServerIndex server_index) const {
  const auto& counts = servers_.at(server_index).call_counts;
  return std::reduce(counts.begin(), counts.end());
}

uint32_t DataServerCaller::select_connection(const Server& server) {
  return std::ranges::min_element(server.call_counts) - server.call_counts.begin();
}

Address DataServerCaller::get_address(ServerIndex server_index) const {
  return get_server_address(map_->servers(server_index));
}

Duration DataServerCaller::get_silence(ServerIndex server_index) const {
  const std::optional<TimePoint>& start_time = servers_.at(server_index).silence_start_time;
  return start_time ? std::max(0ns, loop_.get_time() - *start_time) : 0ns;
}

// Grows while this process's link is congested, which delays the pings to every server.
Duration DataServerCaller::get_ping_timeout() const {
  const bool is_recent = loop_.get_time() - ping_latency_time_ < kPingLatencyLifetime;
  return kMinPingTimeout + (is_recent ? 2 * ping_latency_ : 0ns);
}

Result<void> DataServerCaller::check_waiting_call(ServerIndex server_index, TimePoint start_time,
                                                  Duration silence_timeout) {
  const TimePoint now = loop_.get_time();
  if (is_silent(server_index) ||
      now - std::max(start_time, servers_.at(server_index).reply_time) >= kPingDelay) {
    probe_server(server_index);
  }
  // An old silence counts only once a ping of this call has gone unanswered too.
  if (get_silence(server_index) < silence_timeout || now - start_time < get_ping_timeout()) {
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
    const TimePoint failure_time = loop_.get_time() - 1ns;
    server.silence_start_time =
        std::min(server.silence_start_time.value_or(failure_time), failure_time);
    report_server(server_index);
  } else if (error_code != ErrorCode::kTimeout && error_code != ErrorCode::kOverloaded) {
    server.reply_time = loop_.get_time();
    server.silence_start_time.reset();
  }
}

Task<> DataServerCaller::send_ping(ServerIndex server_index, uint32_t connection_index,
                                   bool is_latency_sample) {
  const TimePoint send_time = loop_.get_time();
  const auto reply = co_await endpoint_.call<proto::PingDataServerResponse>(
      get_address(server_index), proto::PingDataServerRequest(),
      {.timeout = kPingCallTimeout,
       .priority = Priority::kHigh,
       .connection_index = connection_index});
  record_outcome(server_index, reply ? std::nullopt : std::optional(reply.error().code));
  const TimePoint now = loop_.get_time();
  if (!reply || !is_latency_sample || now - send_time > kMaxPingLatencySample) co_return;
  if (now - std::exchange(ping_latency_time_, now) >= kPingLatencyLifetime) ping_latency_ = 0ns;
  ping_latency_ += (std::min(now - send_time, 2 * get_ping_timeout()) - ping_latency_) / 4;
}

}  // namespace capfs
