#include "sim/cluster/simulated_cluster.h"

namespace capfs::sim {
namespace {

constexpr uint16_t kServerPort = 7000;

std::vector<ServerConfig> make_server_configs(std::string_view role, size_t server_count) {
  std::vector<ServerConfig> servers;
  for (size_t index = 0; index < server_count; ++index) {
    const std::string name = fmt::format("{}-{}", role, index);
    servers.push_back({name, {name, kServerPort}, name});
  }
  return servers;
}

std::vector<std::string> list_names(const std::vector<ServerConfig>& servers) {
  std::vector<std::string> names;
  names.reserve(servers.size());
  for (const ServerConfig& server : servers) names.push_back(server.name);
  return names;
}

Task<> start_replica(Replica* replica) {
  const Result<void> result = co_await replica->start();
  CAPFS_CHECK(result.has_value(), "the replica did not start: {}", result.error().format());
}

}  // namespace

SimulatedCluster::SimulatedCluster(ClusterOptions options)
    : options_(std::move(options)),
      world_(options_.seed),
      config_{.cluster_id = "simulated",
              .lease_duration = options_.lease_duration,
              .metadata_servers = make_server_configs("metadata", options_.metadata_server_count),
              .data_servers = make_server_configs("data", options_.data_server_count)},
      metadata_servers_(options_.metadata_server_count),
      data_servers_(options_.data_server_count),
      clients_(options_.client_count) {
  for (size_t index = 0; index < metadata_servers_.size(); ++index) start_metadata_server(index);
  for (size_t index = 0; index < data_servers_.size(); ++index) start_data_server(index);
  for (size_t index = 0; index < clients_.size(); ++index) start_client(index);
}

std::vector<std::string> SimulatedCluster::list_metadata_hosts() const {
  return list_names(config_.metadata_servers);
}

std::vector<std::string> SimulatedCluster::list_data_hosts() const {
  return list_names(config_.data_servers);
}

SimulatedHost* SimulatedCluster::find_leader_host() {
  for (size_t index = 0; index < metadata_servers_.size(); ++index) {
    const auto& entry = metadata_servers_[index];
    if (entry.process->is_running() && entry.server->get_status().is_leading()) {
      return &world_.get_host(config_.metadata_servers[index].name);
    }
  }
  return nullptr;
}

void SimulatedCluster::start_metadata_server(size_t index) {
  SimulatedHost& host = world_.get_host(config_.metadata_servers.at(index).name);
  auto& entry = metadata_servers_[index];
  host.crash_processes();
  entry.server.reset();
  entry.process = &host.start_process();
  entry.server = create_metadata_replica(
      {entry.process->get_loop(), entry.process->get_transport(), host.get_disk(), entry.metrics},
      {.config = config_,
       .server_index = static_cast<uint32_t>(index),
       .store_factory = create_memory_store_factory()});
  entry.process->spawn_task(start_replica(entry.server.get()));
}

void SimulatedCluster::start_data_server(size_t index) {
  SimulatedHost& host = world_.get_host(config_.data_servers.at(index).name);
  auto& entry = data_servers_[index];
  host.crash_processes();
  entry.server.reset();
  entry.process = &host.start_process();
  auto server =
      DataServer::create(entry.process->get_loop(), entry.process->get_transport(), host.get_disk(),
                         entry.metrics, config_, index, options_.data_server_options);
  CAPFS_CHECK(server.has_value(), "the data server did not start: {}", server.error().format());
  entry.server = *std::move(server);
}

SimulatedClient& SimulatedCluster::start_client(size_t index) {
  SimulatedHost& host = world_.get_host(fmt::format("client-{}", index));
  host.crash_processes();
  clients_.at(index).reset();
  ClientOptions client_options = options_.client_options;
  client_options.client_name = client_options.instance_id = host.get_name();
  clients_[index] = std::make_unique<SimulatedClient>(world_, host, config_, client_options);
  return *clients_[index];
}

}  // namespace capfs::sim
