#include "sim/cluster/simulated_cluster.h"

#include <spdlog/spdlog.h>

#include "metadata/access/revocation_service.h"
#include "metadata/files/file_service.h"
#include "metadata/topology/creation_token.h"
#include "metadata/topology/replica_supervisor.h"
#include "metadata/topology/topology_service.h"
#include "rpc/channel_router.h"
#include "sim/store/simulated_store.h"

namespace capfs::sim {
namespace {

constexpr uint16_t kServerPort = 7000;

ServerConfig make_server_config(std::string_view role, size_t index) {
  const std::string name = fmt::format("{}-{}", role, index);
  return {name, {name, kServerPort}, name};
}

std::vector<ServerConfig> make_server_configs(std::string_view role, size_t server_count) {
  std::vector<ServerConfig> servers;
  while (servers.size() < server_count) servers.push_back(make_server_config(role, servers.size()));
  return servers;
}

std::vector<std::string> list_names(std::string_view role, size_t server_count) {
  std::vector<std::string> names;
  while (names.size() < server_count) names.push_back(make_server_config(role, names.size()).name);
  return names;
}

Task<> run_supervisor_start(ReplicaSupervisor* supervisor, SimulatedHost* host) {
  const Result<void> result = co_await supervisor->start();
  if (result) co_return;
  spdlog::error("the metadata server did not start: {}", result.error().format());
  host->crash_processes();
}

Task<> run_replica_start(Replica* replica, EventLoop* caller_loop, Promise<Result<void>> promise) {
  caller_loop->post([promise, result = co_await replica->start()] { promise.set_value(result); });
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
  void handle_interrupted_command() override { service_->handle_interrupted_command(); }
  std::string save_state() const override { return service_->save_state(); }
  Result<void> load_state(std::string_view state) override { return service_->load_state(state); }
  StateWriter capture_state() const override { return service_->capture_state(); }
  StateInstaller parse_state(std::string state) override {
    return service_->parse_state(std::move(state));
  }
  void handle_overdue_leader() override { service_->handle_overdue_leader(); }
  void start_leading() override { service_->start_leading(); }
  void stop_leading() override { service_->stop_leading(); }

 private:
  std::unique_ptr<ReplicatedService> service_;
  std::function<void(const CommittedCommand&)> observe_command_;
};

}  // namespace

// The supervisor and each replica have their own process, for its event loop. They stop together.
class SimulatedCluster::MetadataServer final : public ReplicaLauncher {
 public:
  struct ReplicaProcess : ServerProcess<Replica> {
    const files::FileState* file_state = nullptr;
  };

  MetadataServer(const ClusterOptions& options, SimulatedHost& host)
      : options_(options), host_(host) {}
  MetadataServer(const MetadataServer&) = delete;
  MetadataServer& operator=(const MetadataServer&) = delete;
  ~MetadataServer() override { destroy_servers(); }

  void start_supervisor(const ClusterConfig& config) {
    host_.crash_processes();
    destroy_servers();
    router_ = std::make_unique<ChannelRouter>(host_.start_process().get_transport());
    supervisor.process = &host_.start_process();
    supervisor_transport_ = create_transport(*supervisor.process);
    supervisor.server =
        std::make_unique<ReplicaSupervisor>(supervisor.process->get_loop(), *supervisor_transport_,
                                            host_.get_disk(), config, host_.get_name(), *this);
    supervisor.process->spawn_task(run_supervisor_start(supervisor.server.get(), &host_));
  }

  Task<Result<void>> start_replica(ClusterConfig config, uint32_t server_index,
                                   ShardId shard_id) override {
    ReplicaProcess& entry = replicas[shard_id];
    entry.process = &host_.start_process();
    replica_transports_[shard_id] = create_transport(*entry.process);
    entry.file_state = nullptr;
    ReplicaOptions replica_options = options_.replica_options;
    replica_options.config = std::move(config);
    replica_options.server_index = server_index;
    replica_options.shard_id = shard_id;
    replica_options.store_factory = create_simulated_store_factory(host_.get_disk());
    entry.server = Replica::create({entry.process->get_loop(), *replica_transports_[shard_id],
                                    host_.get_disk(), entry.metrics},
                                   std::move(replica_options), make_factories(entry, shard_id));
    EventLoop& loop = supervisor.process->get_loop();
    const Promise<Result<void>> promise(loop);
    entry.process->spawn_task(run_replica_start(entry.server.get(), &loop, promise));
    Result<void> result = co_await promise.wait();
    if (!result) stop_replica(shard_id);
    co_return result;
  }

  void install_topology(const proto::ClusterTopology& topology) override {
    for (const auto& [shard_id, entry] : replicas) {
      if (entry.find_running() == nullptr) continue;
      entry.process->get_loop().post(
          [replica = entry.server.get(), topology] { replica->install_topology(topology); });
    }
  }

  void stop_replica(ShardId shard_id) override {
    replicas.at(shard_id).process->crash();
    replicas.at(shard_id).server.reset();
    replica_transports_.erase(shard_id);
  }

  const ReplicaProcess* find_running_replica(ShardId shard_id) const {
    const auto entry = replicas.find(shard_id);
    return entry != replicas.end() && entry->second.find_running() != nullptr ? &entry->second
                                                                              : nullptr;
  }

  ServerProcess<ReplicaSupervisor> supervisor;
  std::map<ShardId, ReplicaProcess> replicas;

 private:
  void destroy_servers() {
    supervisor.server.reset();
    for (auto& [shard_id, entry] : replicas) entry.server.reset();
    replica_transports_.clear();
    supervisor_transport_.reset();
  }

  std::unique_ptr<Transport> create_transport(SimulatedProcess& process) {
    return router_->create_transport(process.get_loop(), process.get_transport());
  }

  std::vector<ServiceFactory> make_factories(ReplicaProcess& entry, ShardId shard_id) {
    const auto create_files = [this, &entry, shard_id](ReplicaContext& context) {
      std::unique_ptr<ReplicatedService> service =
          files::create_service(context, options_.file_limits);
      entry.file_state = &get_file_state(*service);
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
    if (shard_id == kRootShardId) {
      factories.push_back({ServiceId::kClusterMap, create_cluster_map});
      factories.push_back({ServiceId::kTopology, create_topology_service});
    }
    return factories;
  }

  const ClusterOptions& options_;
  SimulatedHost& host_;
  std::unique_ptr<ChannelRouter> router_;  // Its process stands for the network threads.
  std::unique_ptr<Transport> supervisor_transport_;
  std::map<ShardId, std::unique_ptr<Transport>> replica_transports_;
};

SimulatedCluster::SimulatedCluster(ClusterOptions options)
    : options_(std::move(options)),
      world_(options_.seed),
      config_{.cluster_id = "simulated",
              .shard_count = options_.shard_count,
              .metadata_replica_count = options_.metadata_replica_count,
              .lease_duration = options_.lease_duration,
              .metadata_servers = make_server_configs("metadata", options_.metadata_server_count),
              .data_servers = make_server_configs("data", options_.data_server_count)},
      data_servers_(options_.data_server_count),
      clients_(options_.client_count) {
  for (size_t index = 0; index < options_.metadata_server_count; ++index) {
    // A fault may erase any of the disks before the first session.
    Disk& disk = world_.get_host(declare_metadata_server().name).get_disk();
    CAPFS_CHECK(store_creation_token(disk).has_value(), "cannot store the creation token");
    start_metadata_server(index);
  }
  for (size_t index = 0; index < data_servers_.size(); ++index) start_data_server(index);
  for (size_t index = 0; index < clients_.size(); ++index) start_client(index);
}

SimulatedCluster::~SimulatedCluster() { world_.crash_all_processes(); }

ClusterConfig SimulatedCluster::get_current_config() const {
  const ClusterConfig* newest = &config_;
  for (const auto& server : metadata_servers_) {
    const ReplicaSupervisor* supervisor = server->supervisor.find_running();
    if (supervisor != nullptr &&
        supervisor->get_config().topology_version > newest->topology_version) {
      newest = &supervisor->get_config();
    }
  }
  return *newest;
}

std::vector<std::string> SimulatedCluster::list_metadata_hosts() const {
  return list_names("metadata", metadata_servers_.size());
}

std::vector<std::string> SimulatedCluster::list_data_hosts() const {
  return list_names("data", data_servers_.size());
}

size_t SimulatedCluster::get_metadata_host_index(const std::string& name) const {
  const std::vector<std::string> hosts = list_metadata_hosts();
  return std::ranges::find(hosts, name) - hosts.begin();
}

SimulatedHost* SimulatedCluster::find_leader_host(ShardId shard_id) {
  for (size_t index = 0; index < metadata_servers_.size(); ++index) {
    const Replica* replica = find_replica(index, shard_id);
    if (replica != nullptr && replica->get_status().is_leading()) {
      return &world_.get_host(make_server_config("metadata", index).name);
    }
  }
  return nullptr;
}

bool SimulatedCluster::is_metadata_server_running(size_t index) const {
  return metadata_servers_.at(index)->supervisor.find_running() != nullptr;
}

const Replica* SimulatedCluster::find_replica(size_t index, ShardId shard_id) const {
  const auto* entry = metadata_servers_.at(index)->find_running_replica(shard_id);
  return entry == nullptr ? nullptr : entry->server.get();
}

const files::FileState* SimulatedCluster::find_file_state(size_t index, ShardId shard_id) const {
  const auto* entry = metadata_servers_.at(index)->find_running_replica(shard_id);
  return entry == nullptr ? nullptr : entry->file_state;
}

const DataServer* SimulatedCluster::find_data_server(size_t index) const {
  return data_servers_.at(index).find_running();
}

double SimulatedCluster::sum_metadata_metric(const std::string& name) const {
  double sum = 0;
  for (const auto& server : metadata_servers_) {
    for (const auto& [shard_id, entry] : server->replicas) sum += entry.metrics.get_value(name);
  }
  return sum;
}

double SimulatedCluster::sum_data_metric(const std::string& name) const {
  double sum = 0;
  for (const auto& entry : data_servers_) sum += entry.metrics.get_value(name);
  return sum;
}

ServerConfig SimulatedCluster::declare_metadata_server() {
  ServerConfig server = make_server_config("metadata", metadata_servers_.size());
  metadata_servers_.push_back(
      std::make_unique<MetadataServer>(options_, world_.get_host(server.name)));
  return server;
}

ServerConfig SimulatedCluster::declare_data_server() {
  data_servers_.emplace_back();
  return make_server_config("data", data_servers_.size() - 1);
}

void SimulatedCluster::start_metadata_server(size_t index) {
  metadata_servers_.at(index)->start_supervisor(config_);
}

void SimulatedCluster::start_data_server(size_t index) {
  ClusterConfig config = config_;
  config.data_servers = make_server_configs("data", data_servers_.size());
  SimulatedHost& host = world_.get_host(config.data_servers.at(index).name);
  auto& entry = data_servers_[index];
  host.crash_processes();
  entry.server.reset();
  entry.process = &host.start_process();
  auto server =
      DataServer::create(entry.process->get_loop(), entry.process->get_transport(), host.get_disk(),
                         entry.metrics, config, index, options_.data_server_options);
  if (server) {
    entry.server = *std::move(server);
  } else {
    spdlog::error("server={} did not start: {}", host.get_name(), server.error().format());
    entry.process->crash();
  }
}

SimulatedClient& SimulatedCluster::start_client(size_t index, InodeId root_inode_id,
                                                std::vector<SyncedFile> synced_files) {
  SimulatedHost& host = world_.get_host(fmt::format("client-{}", index));
  host.crash_processes();
  clients_.at(index).reset();
  ClientOptions client_options = options_.client_options;
  client_options.client_name = client_options.instance_id = host.get_name();
  if (!options_.client_failure_domains.empty()) {
    const std::vector<std::string>& domains = options_.client_failure_domains;
    client_options.failure_domain = domains[index % domains.size()];
  }
  client_options.root_inode_id = root_inode_id;
  client_options.synced_files = std::move(synced_files);
  client_options.sends_link_hints = !host.certificate.scope.subtree.empty();
  clients_[index] = std::make_unique<SimulatedClient>(world_, host, config_, client_options,
                                                      options_.create_kernel_cache);
  return *clients_[index];
}

}  // namespace capfs::sim
