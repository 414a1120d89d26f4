#include "cli/operations/administrator_session.h"

#include "cli/common_options.h"

namespace capfs {

void add_administrator_options(Command command, AdministratorOptions& options) {
  add_cluster_options(command, options.access);
  command.add_duration({"--timeout", "How long a failed request is repeated"}, options.timeout);
}

Result<std::unique_ptr<AdministratorSession>> AdministratorSession::open(
    const AdministratorOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(auto caller, RpcCaller::create(options.access, Role::kAdministrator));
  auto session = std::make_unique<AdministratorSession>(std::move(caller), options.timeout);
  CAPFS_RETURN_IF_ERROR(session->run(session->get_administrator().refresh_topology()));
  return session;
}

}  // namespace capfs
