#include "metadata/topology/topology_changes.h"

#include <algorithm>
#include <set>

#include "base/config_file.h"
#include "base/shard_placement.h"
#include "base/text.h"
#include "raft/membership.h"
#include "rpc/topology/topology.h"

namespace capfs {
namespace {

using Request = proto::ChangeTopologyRequest;
using Servers = std::vector<ServerConfig>;

ServerConfig* find_server(Servers& servers, const std::string& name) {
  const auto server = std::ranges::find(servers, name, &ServerConfig::name);
  return server == servers.end() ? nullptr : &*server;
}

Result<ServerConfig*> get_server(ClusterConfig& config, const std::string& name) {
  for (Servers* servers : {&config.metadata_servers, &config.data_servers}) {
    if (ServerConfig* server = find_server(*servers, name)) return server;
  }
  return make_error(ErrorCode::kNotFound, "the cluster has no server \"{}\"", escape_bytes(name));
}

size_t count_active_domains(const Servers& servers) {
  std::set<std::string> domains;
  for (const ServerConfig& server : servers) {
    if (server.is_active()) domains.insert(server.failure_domain);
  }
  return domains.size();
}

Result<void> add_server(ClusterConfig& config, const Request::AddServer& request,
                        const proto::GetDataStatusResponse& data) {
  ServerConfig server = decode_server(request.server());
  server.state = ServerState::kActive;
  if (server.failure_domain.empty()) server.failure_domain = server.address.host;
  Servers& servers = request.is_metadata_server() ? config.metadata_servers : config.data_servers;
  ServerConfig* existing = find_server(servers, server.name);
  if (existing != nullptr && *existing == server) return {};
  if (existing != nullptr && existing->is_removed()) {
    // The rebalancing waits only for a server whose boot ID the removal has cleared in the map.
    if (std::ranges::count(data.servers(), server.name, &proto::DataServerStatus::name) != 0) {
      return make_error(ErrorCode::kBusy, "the cluster map does not have the removal of {} yet",
                        server.name);
    }
    *existing = std::move(server);
  } else if (const auto other = get_server(config, server.name)) {
    return make_error(ErrorCode::kAlreadyExists, "the name {} belongs to the server at {}",
                      server.name, (*other)->address.format());
  } else if (servers.size() >= raft::kMaxServerCount) {
    return make_error(ErrorCode::kInvalidArgument, "the limit of {} server names is reached",
                      raft::kMaxServerCount);
  } else {
    servers.push_back(std::move(server));
  }
  if (!request.is_metadata_server()) ++config.rebalance_generation;
  return {};
}

Result<void> set_server_states(ClusterConfig& config, const Request::ServerNames& request,
                               ServerState state) {
  for (const std::string& name : request.names()) {
    CAPFS_ASSIGN_OR_RETURN(ServerConfig* const server, get_server(config, name));
    if (server->is_removed()) {
      return make_error(ErrorCode::kInvalidArgument, "{} was removed from the cluster", name);
    }
    server->state = state;
  }
  return {};
}

Result<void> check_remaining_servers(std::string_view role, const Servers& before,
                                     const Servers& after, size_t replica_count,
                                     bool allows_shared_domain) {
  if (count_active_servers(after) < replica_count) {
    return make_error(ErrorCode::kNotPermitted,
                      "only {} {} servers would remain for {} replicas; add a server first",
                      count_active_servers(after), role, replica_count);
  }
  if (!allows_shared_domain &&
      count_active_domains(after) < std::min(replica_count, count_active_domains(before))) {
    return make_error(ErrorCode::kNotPermitted,
                      "only {} failure domains of {} servers would remain for {} replicas; add a "
                      "server first, or use --allow-shared-failure-domain",
                      count_active_domains(after), role, replica_count);
  }
  return {};
}

Result<void> check_remaining_space(ClusterConfig& config,
                                   const proto::GetDataStatusResponse& data) {
  uint64_t draining_bytes = 0;
  uint64_t available_bytes = 0;
  for (const proto::DataServerStatus& status : data.servers()) {
    const ServerConfig* server = find_server(config.data_servers, status.name());
    if (server != nullptr && server->is_active()) {
      available_bytes += status.available_bytes();
    } else {
      draining_bytes += status.stored_bytes();
    }
  }
  if (draining_bytes <= available_bytes) return {};
  return make_error(
      ErrorCode::kNoSpace,
      "the draining data servers store {} bytes, but the others that are up have {} bytes free",
      draining_bytes, available_bytes);
}

// The free space of a copyset's own members does not help to move it. The status assumes that the
// other servers stay in service, so it cannot judge a drain of several. A dead server's copysets
// are better off on a spare that holds only a part.
Result<void> check_destinations(const ClusterConfig& before, const ClusterConfig& config,
                                const proto::GetDataStatusResponse& data) {
  if (count_active_servers(before.data_servers) != count_active_servers(config.data_servers) + 1)
    return {};
  const std::string& name =
      std::ranges::mismatch(before.data_servers, config.data_servers).in1->name;
  const auto status = std::ranges::find(data.servers(), name, &proto::DataServerStatus::name);
  if (status == data.servers().end() || status->state() == proto::DataServerStatus::STATE_DOWN ||
      status->unmovable_copyset_count() == 0) {
    return {};
  }
  return make_error(ErrorCode::kNoSpace,
                    "no destination has room for {} copysets of {}, the largest of {} bytes; add "
                    "a server or free space first",
                    status->unmovable_copyset_count(), name, status->max_unmovable_copyset_bytes());
}

Result<void> drain_servers(ClusterConfig& config, const Request::ServerNames& request,
                           const proto::GetDataStatusResponse& data) {
  const ClusterConfig before = config;
  CAPFS_RETURN_IF_ERROR(set_server_states(config, request, ServerState::kDraining));
  CAPFS_RETURN_IF_ERROR(check_remaining_servers(
      "metadata", before.metadata_servers, config.metadata_servers,
      get_metadata_replica_count(config), request.allows_shared_failure_domain()));
  if (before.data_servers == config.data_servers) return {};
  CAPFS_RETURN_IF_ERROR(check_remaining_servers("data", before.data_servers, config.data_servers,
                                                config.data_replica_count,
                                                request.allows_shared_failure_domain()));
  CAPFS_RETURN_IF_ERROR(check_remaining_space(config, data));
  return check_destinations(before, config, data);
}

Result<void> check_data_server_drained(const std::string& name,
                                       const proto::GetDataStatusResponse& data) {
  const auto status = std::ranges::find(data.servers(), name, &proto::DataServerStatus::name);
  if (status != data.servers().end() && status->is_drained()) return {};
  return make_error(ErrorCode::kNotPermitted,
                    "{} still has chunks that the other servers have not taken over; wait for "
                    "`capfs progress --wait`",
                    name);
}

Result<void> remove_server(ClusterConfig& config, const std::string& name,
                           const proto::GetDataStatusResponse& data) {
  CAPFS_ASSIGN_OR_RETURN(ServerConfig* const server, get_server(config, name));
  if (server->is_removed()) return {};
  if (server->is_active()) {
    return make_error(ErrorCode::kNotPermitted,
                      "{0} is in service; run `capfs server drain {0}` first", name);
  }
  if (find_server(config.data_servers, name) != nullptr) {
    CAPFS_RETURN_IF_ERROR(check_data_server_drained(name, data));
  } else if (const size_t count =
                 config.count_hosted_shards(server - config.metadata_servers.data());
             count > 0) {
    return make_error(ErrorCode::kNotPermitted,
                      "{} still has replicas of {} shards; wait for `capfs progress --wait`", name,
                      count);
  }
  server->state = ServerState::kRemoved;
  return {};
}

Result<void> set_shards(ClusterConfig& config, const Request::SetShards& request) {
  if (request.has_shard_count() && request.shard_count() < config.shard_count) {
    return make_error(ErrorCode::kNotPermitted,
                      "shard_count={} is below the present {}; an inode never leaves its shard",
                      request.shard_count(), config.shard_count);
  }
  if (request.has_shard_count()) config.shard_count = request.shard_count();
  if (request.has_replica_count()) config.metadata_replica_count = request.replica_count();
  const uint32_t server_count = count_active_servers(config.metadata_servers);
  if (get_metadata_replica_count(config) <= server_count) return {};
  return make_error(ErrorCode::kNotPermitted, "{} replicas need more than {} metadata servers",
                    get_metadata_replica_count(config), server_count);
}

Result<void> apply_change(ClusterConfig& config, const Request& request,
                          const proto::GetDataStatusResponse& data) {
  switch (request.change_case()) {
    case Request::kAddServer:
      return add_server(config, request.add_server(), data);
    case Request::kDrainServers:
      return drain_servers(config, request.drain_servers(), data);
    case Request::kResumeServers: {
      const Servers before = config.data_servers;
      CAPFS_RETURN_IF_ERROR(
          set_server_states(config, request.resume_servers(), ServerState::kActive));
      if (before != config.data_servers) ++config.rebalance_generation;
      return {};
    }
    case Request::kRemoveServers:
      for (const std::string& name : request.remove_servers().names()) {
        CAPFS_RETURN_IF_ERROR(remove_server(config, name, data));
      }
      return {};
    case Request::kSetShards:
      return set_shards(config, request.set_shards());
    case Request::kRebalance:
      ++config.rebalance_generation;
      return {};
    case Request::CHANGE_NOT_SET:
      break;
  }
  return make_error(ErrorCode::kNotSupported, "the request has no change that this server knows");
}

}  // namespace

bool needs_data_status(const ClusterConfig& config, const Request& request) {
  return request.has_drain_servers() || request.has_remove_servers() ||
         std::ranges::any_of(config.data_servers, [&](const ServerConfig& server) {
           return server.is_removed() && server.name == request.add_server().server().name();
         });
}

Result<ClusterConfig> plan_topology_change(ClusterConfig config, const Request& request,
                                           const proto::GetDataStatusResponse& data) {
  const ClusterConfig before = config;
  CAPFS_RETURN_IF_ERROR(apply_change(config, request, data));
  // The rules for names, ports and counts are those of the file.
  CAPFS_RETURN_IF_ERROR(parse_cluster_config(format_cluster_config(config), "the new topology"));
  if (request.has_set_shards() || request.has_rebalance() ||
      (!request.has_remove_servers() && before.metadata_servers != config.metadata_servers)) {
    place_shards(config);
  }
  return config;
}

}  // namespace capfs
