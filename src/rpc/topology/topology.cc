#include "rpc/topology/topology.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/text.h"
#include "protocol/data.pb.h"

namespace capfs {
namespace {

constexpr Duration kMaxPollDuration = 2s;
constexpr Duration kReplyTimeout = 1s;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kDataServerQueryInterval = 1s;
constexpr Duration kErrorLogInterval = 10s;

using ServerList = google::protobuf::RepeatedPtrField<proto::TopologyServer>;

std::vector<ServerConfig> decode_servers(const ServerList& servers) {
  std::vector<ServerConfig> configs(servers.size());
  std::ranges::transform(servers, configs.begin(), decode_server);
  return configs;
}

Result<void> validate_topology(const proto::ClusterTopology& topology,
                               const ClusterConfig& config) {
  if (topology.format_version() != kTopologyFormatVersion) {
    return make_error(ErrorCode::kNotSupported,
                      "the topology has format_version={}, but this program reads {}",
                      topology.format_version(), kTopologyFormatVersion);
  }
  if (topology.cluster_id() != config.cluster_id ||
      (config.topology_version != 0 && topology.incarnation() != config.root_incarnation)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the topology has cluster_id={} incarnation={:x}, expected {} and {:x}; the "
                      "file system was restored or created again",
                      escape_bytes(topology.cluster_id()), topology.incarnation(),
                      config.cluster_id, config.root_incarnation);
  }
  const auto is_known_server = [&](uint32_t index) {
    return std::cmp_less(index, topology.metadata_servers_size());
  };
  const auto is_valid_shard = [&](const proto::TopologyShard& shard) {
    return !shard.server_indices().empty() &&
           std::ranges::all_of(shard.server_indices(), is_known_server) &&
           std::ranges::all_of(shard.leaving_server_indices(), is_known_server);
  };
  if (topology.placement_shard_count() == 0 ||
      std::cmp_greater(topology.placement_shard_count(), topology.shards_size()) ||
      std::cmp_greater(topology.shards_size(), kMaxShardCount) ||
      !std::ranges::all_of(topology.shards(), is_valid_shard)) {
    return make_error(ErrorCode::kCorrupt, "the topology of version={} has an invalid shard",
                      topology.version());
  }
  return {};
}

// Returns whether the server's topology is current. The first topology fixes the incarnation, and a
// server from before a restore has another one. So unless it is current, it goes to `unconfirmed`,
// which may be null.
Task<Result<bool>> poll_server(RpcEndpoint* endpoint, ClusterConfig* config, Address address,
                               Duration poll_duration, Duration reply_timeout,
                               ClusterConfig* unconfirmed = nullptr) {
  proto::GetTopologyRequest request;
  request.set_known_version(config->topology_version);
  request.set_wait_ms(poll_duration / 1ms);
  CAPFS_CO_ASSIGN_OR_RETURN(const auto reply, co_await endpoint->call<proto::GetTopologyResponse>(
                                                  std::move(address), std::move(request),
                                                  {.timeout = poll_duration + reply_timeout,
                                                   .priority = Priority::kHigh}));
  ClusterConfig* destination =
      config->topology_version != 0 || reply.body.is_current() ? config : unconfirmed;
  if (reply.body.has_topology() && destination != nullptr) {
    CAPFS_CO_RETURN_IF_ERROR(install_topology(reply.body.topology(), *destination));
  }
  co_return reply.body.is_current();
}

Task<> report_poll(Task<Result<bool>> poll, size_t* remaining_count, Promise<> completion) {
  const Result<bool> is_current = co_await poll;
  if (--*remaining_count == 0 || is_current.value_or(false)) completion.set_value();
}

// A client must learn of a shard's new leader well within its lease.
Duration get_poll_duration(const ClusterConfig& config) {
  return std::min(config.lease_duration / 5, kMaxPollDuration);
}

// Returns true if `server` has answered with a current topology.
Task<bool> wait_for_change(EventLoop* loop, RpcEndpoint* endpoint, ClusterConfig* config,
                           ServerConfig server) {
  const Result<bool> is_current = co_await poll_server(endpoint, config, server.address,
                                                       get_poll_duration(*config), kReplyTimeout);
  if (has_error(is_current, ErrorCode::kInvalidArgument) ||
      has_error(is_current, ErrorCode::kNotSupported)) {
    spdlog::error("server={}: {}", server.name, is_current.error().message);
    co_await sleep_for(*loop, kErrorLogInterval);
  }
  co_return is_current.value_or(false);
}

ServerConfig select_next_server(const ClusterConfig& config, uint64_t& index) {
  while (true) {
    const ServerConfig& server = config.metadata_servers[index++ % config.metadata_servers.size()];
    if (!server.is_removed()) return server;
  }
}

bool is_server_connected(const RpcEndpoint& endpoint, const ServerConfig& server) {
  return !server.is_removed() &&
         endpoint.get_connection_state(server.address, 0) == ConnectionState::kOpen;
}

// All known metadata servers may have been replaced while this process was paused or disconnected.
// Unless one is connected, polls those that only a random data server knows. Does nothing without a
// topology, because only its incarnation identifies the file system.
Task<> poll_unknown_servers(EventLoop* loop, RpcEndpoint* endpoint, ClusterConfig* config) {
  std::vector<ServerConfig> data_servers = config->data_servers;
  std::erase_if(data_servers, std::mem_fn(&ServerConfig::is_removed));
  if (config->topology_version == 0 || data_servers.empty() ||
      std::ranges::any_of(config->metadata_servers, [&](const ServerConfig& server) {
        return is_server_connected(*endpoint, server);
      })) {
    co_return;
  }
  proto::PingDataServerRequest request;
  request.set_includes_file_system(true);
  const auto reply = co_await endpoint->call<proto::PingDataServerResponse>(
      data_servers[loop->generate_random() % data_servers.size()].address, std::move(request),
      {.timeout = kReplyTimeout});
  if (!reply) co_return;
  std::vector<ServerConfig> servers = decode_servers(reply->body.metadata_servers());
  std::erase_if(servers, [&](const ServerConfig& server) {
    return server.is_removed() ||
           std::ranges::any_of(config->metadata_servers, [&](const ServerConfig& known) {
             return !known.is_removed() && known.address == server.address;
           });
  });
  if (servers.empty()) co_return;
  size_t remaining_count = servers.size();
  const Promise<> completion(*loop);
  TaskScope polls;
  for (const ServerConfig& server : servers) {
    polls.spawn(report_poll(poll_server(endpoint, config, server.address, 0s, kReplyTimeout),
                            &remaining_count, completion));
  }
  co_await completion.wait();
}

}  // namespace

ServerConfig decode_server(const proto::TopologyServer& server) {
  return {.name = server.name(),
          .address = {server.host(), static_cast<uint16_t>(server.port())},
          .failure_domain = server.failure_domain(),
          .state = static_cast<ServerState>(server.state())};
}

proto::TopologyServer encode_server(const ServerConfig& server) {
  proto::TopologyServer entry;
  entry.set_name(server.name);
  entry.set_host(server.address.host);
  entry.set_port(server.address.port);
  entry.set_failure_domain(server.failure_domain);
  entry.set_state(static_cast<proto::TopologyServer::State>(server.state));
  return entry;
}

proto::ClusterTopology encode_topology(const ClusterConfig& config) {
  proto::ClusterTopology topology;
  topology.set_format_version(kTopologyFormatVersion);
  topology.set_cluster_id(config.cluster_id);
  topology.set_incarnation(config.root_incarnation);
  topology.set_version(config.topology_version);
  for (const ServerConfig& server : config.metadata_servers) {
    *topology.add_metadata_servers() = encode_server(server);
  }
  for (const ServerConfig& server : config.data_servers) {
    *topology.add_data_servers() = encode_server(server);
  }
  for (const auto& [servers, leaving_servers, incarnation, replica_ids] : config.shard_placements) {
    proto::TopologyShard& shard = *topology.add_shards();
    shard.mutable_server_indices()->Assign(servers.begin(), servers.end());
    shard.mutable_leaving_server_indices()->Assign(leaving_servers.begin(), leaving_servers.end());
    shard.set_incarnation(incarnation);
    shard.mutable_initial_replica_ids()->Assign(replica_ids.begin(), replica_ids.end());
  }
  topology.set_placement_shard_count(config.get_placement_shard_count());
  topology.set_metadata_replica_count(config.metadata_replica_count.value_or(0));
  topology.set_rebalance_generation(config.rebalance_generation);
  return topology;
}

proto::GetTopologyResponse make_topology_response(const ClusterConfig& config,
                                                  const proto::GetTopologyRequest& request,
                                                  bool is_current) {
  proto::GetTopologyResponse response;
  if (config.topology_version > request.known_version()) {
    *response.mutable_topology() = encode_topology(config);
  }
  response.set_is_current(is_current && config.topology_version != 0);
  return response;
}

Result<void> install_topology(const proto::ClusterTopology& topology, ClusterConfig& config) {
  CAPFS_RETURN_IF_ERROR(validate_topology(topology, config));
  if (topology.version() <= config.topology_version) return {};
  config.root_incarnation = topology.incarnation();
  config.topology_version = topology.version();
  config.metadata_servers = decode_servers(topology.metadata_servers());
  config.data_servers = decode_servers(topology.data_servers());
  config.shard_count = topology.shards_size();
  config.shard_placements.clear();
  for (const proto::TopologyShard& shard : topology.shards()) {
    config.shard_placements.push_back(
        {{shard.server_indices().begin(), shard.server_indices().end()},
         {shard.leaving_server_indices().begin(), shard.leaving_server_indices().end()},
         shard.incarnation(),
         {shard.initial_replica_ids().begin(), shard.initial_replica_ids().end()}});
  }
  config.placement_shard_count = topology.placement_shard_count();
  config.metadata_replica_count = topology.metadata_replica_count();
  config.rebalance_generation = topology.rebalance_generation();
  return {};
}

Task<Result<void>> fetch_topology(EventLoop* loop, RpcEndpoint* endpoint, ClusterConfig* config,
                                  Duration timeout) {
  std::vector<ServerConfig> servers = config->metadata_servers;
  std::erase_if(servers, std::mem_fn(&ServerConfig::is_removed));
  size_t remaining_count = servers.size();
  const Promise<> completion(*loop);
  ClusterConfig unconfirmed = *config;
  TaskScope polls;
  for (const ServerConfig& server : servers) {
    polls.spawn(
        report_poll(poll_server(endpoint, config, server.address, 0s, timeout, &unconfirmed),
                    &remaining_count, completion));
  }
  co_await completion.wait();
  if (config->topology_version != 0) co_return {};
  if (unconfirmed.topology_version != 0) {
    co_return install_topology(encode_topology(unconfirmed), *config);
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "none of the {} listed metadata servers has reported the topology",
                       servers.size());
}

Task<> follow_topology(EventLoop* loop, RpcEndpoint* endpoint, ClusterConfig* config,
                       std::function<void()> handle_confirmation) {
  TaskScope search;
  TimePoint search_time = loop->get_time();
  for (uint64_t index = loop->generate_random();;) {
    const ServerConfig server = select_next_server(*config, index);
    while (co_await wait_for_change(loop, endpoint, config, server)) {
      if (handle_confirmation) handle_confirmation();
    }
    if (search.get_task_count() == 0 &&
        loop->get_time() >= search_time + kDataServerQueryInterval) {
      search_time = loop->get_time();
      search.spawn(poll_unknown_servers(loop, endpoint, config));
    }
    co_await sleep_for(*loop, kRetryDelay);
  }
}

TopologyRefresher::TopologyRefresher(EventLoop& loop, RpcEndpoint& endpoint, ClusterConfig& config)
    : loop_(loop),
      endpoint_(endpoint),
      config_(config),
      server_index_(loop.generate_random()),
      backoff_(loop, kRetryDelay, get_poll_duration(config)) {}

void TopologyRefresher::request_refresh() {
  if (tasks_.get_task_count() == 0) return tasks_.spawn(poll_next_server());
  // The polled server may be dead, and the only known one that has answered may fail before the
  // timeout. A second poll goes to a connected server, so it costs no handshake.
  const std::vector<ServerConfig>& servers = config_.metadata_servers;
  const auto is_connected = [&](uint64_t index) {
    return is_server_connected(endpoint_, servers[index % servers.size()]);
  };
  if (tasks_.get_task_count() > 1 || is_connected(server_index_ - 1)) return;
  for (size_t offset = 0; offset < servers.size(); ++offset) {
    if (!is_connected(server_index_ + offset)) continue;
    server_index_ += offset;
    return tasks_.spawn(poll_next_server());
  }
}

Task<> TopologyRefresher::poll_next_server() {
  const uint64_t initial_version = config_.topology_version;
  const bool is_current = co_await wait_for_change(&loop_, &endpoint_, &config_,
                                                   select_next_server(config_, server_index_));
  if (is_current || config_.topology_version != initial_version) co_return backoff_.reset_delay();
  const Duration delay = backoff_.take_delay();
  // Only once the backoff has grown, so that a short outage costs the data servers nothing. The
  // search must not delay the next poll.
  TaskScope search;
  if (delay >= get_poll_duration(config_) / 2) {
    search.spawn(poll_unknown_servers(&loop_, &endpoint_, &config_));
  }
  co_await sleep_for(loop_, delay);
}

}  // namespace capfs
