#include "sim/cluster/simulated_cluster.h"

#include <spdlog/spdlog.h>

#include "metadata/access/revocation_service.h"
#include "metadata/files/file_service.h"
#include "metadata/store/store_factories.h"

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

Task<> run_replica_start(Replica* replica, SimulatedHost* host) {
  const Result<void> result = co_await replica->start();
  if (result) co_return;
  spdlog::error("the replica did not start: {}", result.error().format());
  host->crash_processes();
}

template <typename Entries>
double sum_metric(const Entries& entries, const std::string& name) {
  double sum = 0;
  for (const auto& entry : entries) sum += entry.metrics.get_value(name);
  return sum;
}

// Shows each command to an observer before the wrapped service applies it.
class ObservedService final : public ReplicatedService {
 public:
  ObservedService(std::unique_ptr<ReplicatedService> service,
                  std::function<void(const CommittedCommand&)> observe_command)
      : service_(std::move(service)), observe_command_(std::move(observe_command)) {}

  void apply(const CommittedCommand& command) override {
    observe_command_(command);
    service_->apply(command);
  }
  std::string save_state() const override { return service_->save_state(); }
  Result<void> load_state(std::string_view state) override { return service_->load_state(state); }
  StateWriter capture_state() const override { return service_->capture_state(); }
  StateInstaller parse_state(std::string state) override {
    return service_->parse_state(std::move(state));
  }
  void start_leading() override { service_->start_leading(); }
  void stop_leading() override { service_->stop_leading(); }

 private:
  std::unique_ptr<ReplicatedService> service_;
  std::function<void(const CommittedCommand&)> observe_command_;
};

}  // namespace

SimulatedCluster::SimulatedCluster(ClusterOptions options)
    : options_(std::move(options)),
      world_(options_.seed),
      config_{.cluster_id = "simulated",
              .shard_count = options_.shard_count,
              .lease_duration = options_.lease_duration,
              .metadata_servers = make_server_configs("metadata", options_.metadata_server_count),
              .data_servers = make_server_configs("data", options_.data_server_count)},
      replicas_(options_.metadata_server_count * options_.shard_count),
      file_states_(replicas_.size()),
      data_servers_(options_.data_server_count),
      clients_(options_.client_count) {
  for (size_t index = 0; index < options_.metadata_server_count; ++index)
    start_metadata_server(index);
  for (size_t index = 0; index < data_servers_.size(); ++index) start_data_server(index);
  for (size_t index = 0; index < clients_.size(); ++index) start_client(index);
}

std::vector<std::string> SimulatedCluster::list_metadata_hosts() const {
  return list_names(config_.metadata_servers);
}

std::vector<std::string> SimulatedCluster::list_data_hosts() const {
  return list_names(config_.data_servers);
}

SimulatedHost* SimulatedCluster::find_leader_host(ShardId shard_id) {
  for (size_t index = 0; index < options_.metadata_server_count; ++index) {
    const Replica* replica = find_replica(index, shard_id);
    if (replica != nullptr && replica->get_status().is_leading()) {
      return &world_.get_host(config_.metadata_servers[index].name);
    }
  }
  return nullptr;
}

const Replica* SimulatedCluster::find_replica(size_t index, ShardId shard_id) const {
  return replicas_.at(get_replica_index(index, shard_id)).find_running();
}

const files::FileState* SimulatedCluster::find_file_state(size_t index, ShardId shard_id) const {
  return find_replica(index, shard_id) == nullptr
             ? nullptr
             : file_states_[get_replica_index(index, shard_id)];
}

const DataServer* SimulatedCluster::find_data_server(size_t index) const {
  return data_servers_.at(index).find_running();
}

double SimulatedCluster::sum_metadata_metric(const std::string& name) const {
  return sum_metric(replicas_, name);
}

double SimulatedCluster::sum_data_metric(const std::string& name) const {
  return sum_metric(data_servers_, name);
}

void SimulatedCluster::set_shard_counts(uint32_t shard_count, uint32_t placement_shard_count) {
  config_.shard_count = shard_count;
  config_.placement_shard_count = placement_shard_count;
  replicas_.resize(options_.metadata_server_count * shard_count);
  file_states_.resize(replicas_.size());
}

void SimulatedCluster::start_metadata_server(size_t index) {
  world_.get_host(config_.metadata_servers.at(index).name).crash_processes();
  for (ShardId shard_id = 0; shard_id < config_.shard_count; ++shard_id)
    start_replica(index, shard_id);
}

void SimulatedCluster::start_replica(size_t index, ShardId shard_id) {
  SimulatedHost& host = world_.get_host(config_.metadata_servers[index].name);
  const size_t replica_index = get_replica_index(index, shard_id);
  auto& entry = replicas_[replica_index];
  entry.server.reset();
  entry.process = &host.start_process();
  file_states_[replica_index] = nullptr;
  ReplicaOptions replica_options = options_.replica_options;
  replica_options.config = config_;
  replica_options.server_index = static_cast<uint32_t>(index);
  replica_options.shard_id = shard_id;
  replica_options.store_factory = create_memory_store_factory();
  const auto create_files = [this, replica_index, shard_id](ReplicaContext& context) {
    std::unique_ptr<ReplicatedService> service = create_file_service(context);
    file_states_[replica_index] = &get_file_state(*service);
    return std::make_unique<ObservedService>(std::move(service),
                                             [this, shard_id](const CommittedCommand& command) {
                                               if (options_.observe_command)
                                                 options_.observe_command(shard_id, command);
                                             });
  };
  const auto create_cluster_map = [this](ReplicaContext& context) {
    return create_cluster_map_service(context, options_.cluster_map_options);
  };
  std::vector<ServiceFactory> factories{{ServiceId::kFiles, create_files},
                                        {ServiceId::kRevocations, create_revocation_service}};
  if (shard_id == kRootShardId) factories.push_back({ServiceId::kClusterMap, create_cluster_map});
  entry.server = Replica::create(
      {entry.process->get_loop(), entry.process->get_transport(), host.get_disk(), entry.metrics},
      std::move(replica_options), std::move(factories));
  entry.process->spawn_task(run_replica_start(entry.server.get(), &host));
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
  if (server) {
    entry.server = *std::move(server);
  } else {
    spdlog::error("server={} did not start: {}", host.get_name(), server.error().format());
    entry.process->crash();
  }
}

SimulatedClient& SimulatedCluster::start_client(size_t index, InodeId root_inode_id) {
  SimulatedHost& host = world_.get_host(fmt::format("client-{}", index));
  host.crash_processes();
  clients_.at(index).reset();
  ClientOptions client_options = options_.client_options;
  client_options.client_name = client_options.instance_id = host.get_name();
  client_options.root_inode_id = root_inode_id;
  client_options.sends_link_hints = !host.certificate.scope.subtree.empty();
  clients_[index] = std::make_unique<SimulatedClient>(world_, host, config_, client_options,
                                                      options_.create_kernel_cache);
  return *clients_[index];
}

}  // namespace capfs::sim
