#include "cli/rpc_caller.h"

#include "rpc/topology/topology.h"

namespace capfs {
namespace {

constexpr Duration kTopologyTimeout = 2s;

}  // namespace

Result<std::unique_ptr<RpcCaller>> RpcCaller::create(const ClusterAccess& access, Role role,
                                                     Role listener_role) {
  CAPFS_ASSIGN_OR_RETURN(
      std::unique_ptr<ProcessRuntime> runtime,
      ProcessRuntime::create(access, role,
                             role == Role::kWorker ? kWorkerName : kAdministratorName));
  CAPFS_ASSIGN_OR_RETURN(NetworkLoop* const network,
                         runtime->add_loop("rpc", {.listener_role = listener_role}));
  auto caller = std::make_unique<RpcCaller>(std::move(runtime), *network);
  // While the cluster is down or forming, the file is the best guess.
  if (role == Role::kAdministrator) std::ignore = caller->refresh_config();
  return caller;
}

RpcCaller::RpcCaller(std::unique_ptr<ProcessRuntime> runtime, NetworkLoop& network)
    : runtime_(std::move(runtime)),
      config_(runtime_->get_config()),
      loop_(*network.loop),
      transport_(*network.transport),
      endpoint_(loop_, transport_) {
  runtime_->resolve_metadata_hosts();
  runtime_->start_loops();
}

Result<void> RpcCaller::refresh_config() {
  return run_task_and_wait(loop_, fetch_topology(&loop_, &endpoint_, &config_, kTopologyTimeout));
}

Result<void> RpcCaller::reload_config() {
  ClusterConfig config = runtime_->get_config();
  std::vector<ServerConfig>& servers = config.metadata_servers;
  for (const ServerConfig& server : config_.metadata_servers) {
    if (std::ranges::count(servers, server.address, &ServerConfig::address) == 0) {
      servers.push_back(server);
    }
  }
  CAPFS_RETURN_IF_ERROR(
      run_task_and_wait(loop_, fetch_topology(&loop_, &endpoint_, &config, kTopologyTimeout)));
  if (config.root_incarnation != config_.root_incarnation ||
      config.topology_version > config_.topology_version) {
    config_ = std::move(config);
  }
  return {};
}

}  // namespace capfs
