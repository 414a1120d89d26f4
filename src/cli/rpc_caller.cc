#include "cli/rpc_caller.h"

namespace capfs {

Result<std::unique_ptr<RpcCaller>> RpcCaller::create(const ClusterAccess& access, Role role,
                                                     Role listener_role) {
  CAPFS_ASSIGN_OR_RETURN(
      std::unique_ptr<ProcessRuntime> runtime,
      ProcessRuntime::create(access, role,
                             role == Role::kWorker ? kWorkerName : kAdministratorName));
  CAPFS_ASSIGN_OR_RETURN(NetworkLoop* const network,
                         runtime->add_loop("rpc", {.listener_role = listener_role}));
  return std::make_unique<RpcCaller>(std::move(runtime), *network);
}

RpcCaller::RpcCaller(std::unique_ptr<ProcessRuntime> runtime, NetworkLoop& network)
    : runtime_(std::move(runtime)),
      loop_(*network.loop),
      transport_(*network.transport),
      endpoint_(loop_, transport_) {
  runtime_->start_loops();
}

}  // namespace capfs
