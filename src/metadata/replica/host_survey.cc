#include "metadata/replica/host_survey.h"

#include <algorithm>
#include <random>

#include "metadata/topology/data_server_survey.h"
#include "protocol/topology.pb.h"

namespace capfs {
namespace {

constexpr Duration kSurveyTimeout = 1s;
constexpr Duration kSurveyInterval = 250ms;
// Each knows all metadata servers, and every replica of a restarted cluster asks.
constexpr size_t kMaxDataServerCount = 8;

// Adds the server to `host_indices` unless its topology shows that it has no later replica. A newer
// topology adds all that it lists, until this server has installed it.
Task<> query_metadata_server(RpcEndpoint* endpoint, const ClusterConfig* config,
                             uint32_t server_index, std::set<raft::ServerIndex>* host_indices) {
  proto::GetTopologyRequest request;
  request.set_known_version(config->topology_version);
  const auto reply = co_await endpoint->call<proto::GetTopologyResponse>(
      config->metadata_servers[server_index].address, std::move(request),
      {.timeout = kSurveyTimeout, .priority = Priority::kHigh});
  if (!reply) {
    host_indices->insert(server_index);
  } else if (reply->body.topology().incarnation() == config->root_incarnation) {
    for (int index = 0; index < reply->body.topology().metadata_servers_size(); ++index)
      host_indices->insert(index);
  }
}

// Adds the metadata servers that the data servers know, and `config` does not.
Task<> query_data_servers(ReplicaComponents components, const ClusterConfig* config,
                          std::set<raft::ServerIndex>* host_indices) {
  std::vector<ServerConfig> servers = config->data_servers;
  std::erase_if(servers, std::mem_fn(&ServerConfig::is_removed));
  if (servers.size() > kMaxDataServerCount) {
    std::ranges::shuffle(servers, std::mt19937_64(components.loop.generate_random()));
    servers.resize(kMaxDataServerCount);
  }
  for (const auto& response : co_await survey_data_servers(&components.loop, &components.endpoint,
                                                           std::move(servers), kSurveyTimeout)) {
    if (response.root_incarnation() != config->root_incarnation) continue;
    for (int index = static_cast<int>(config->metadata_servers.size());
         index < response.metadata_servers_size(); ++index) {
      if (response.metadata_servers(index).state() != proto::TopologyServer::REMOVED)
        host_indices->insert(index);
    }
  }
}

Task<std::set<raft::ServerIndex>> find_possible_hosts(ReplicaComponents components) {
  const ClusterConfig config = components.options.config;
  const ShardPlacement placement = components.options.get_placement();
  std::set<raft::ServerIndex> host_indices;
  // A group changes its servers only through a topology.
  if (config.topology_version == 0) co_return host_indices;
  std::vector<Task<>> queries;
  for (uint32_t index = 0; index < config.metadata_servers.size(); ++index) {
    if (placement.is_host(index)) {
      host_indices.insert(index);
    } else if (!config.metadata_servers[index].is_removed()) {
      queries.push_back(query_metadata_server(&components.endpoint, &config, index, &host_indices));
    }
  }
  queries.push_back(query_data_servers(components, &config, &host_indices));
  co_await wait_for_all(components.loop, std::move(queries));
  co_return host_indices;
}

}  // namespace

Task<> report_possible_hosts(ReplicaComponents components, NodeDriver* driver) {
  while (driver->get_node().get_status().restart_state != raft::RestartState::kComplete) {
    if (!driver->get_node().needs_possible_hosts()) {
      co_await sleep_for(components.loop, raft::kTickInterval);
      continue;
    }
    std::set<raft::ServerIndex> host_indices = co_await find_possible_hosts(components);
    driver->modify_node().set_possible_hosts(std::move(host_indices));
    co_await sleep_for(components.loop, kSurveyInterval);
  }
}

}  // namespace capfs
