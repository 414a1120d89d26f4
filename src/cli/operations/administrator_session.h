#pragma once

#include "cli/command_line.h"
#include "cli/rpc_caller.h"
#include "metadata/administration/administrator.h"

namespace capfs {

struct AdministratorOptions {
  ClusterAccess access;
  Duration timeout = 30s;
};

// --cluster, --credentials and --timeout.
void add_administrator_options(Command command, AdministratorOptions& options);

// An Administrator with its own running loop, for commands that block.
class AdministratorSession {
 public:
  // Fails unless the root shard's leader reports the topology within the timeout.
  static Result<std::unique_ptr<AdministratorSession>> open(const AdministratorOptions& options);

  AdministratorSession(std::unique_ptr<RpcCaller> caller, Duration timeout)
      : caller_(std::move(caller)),
        administrator_(caller_->get_loop(), caller_->get_endpoint(), caller_->get_mutable_config(),
                       timeout) {}

  // Its tasks must be passed to run().
  Administrator& get_administrator() { return administrator_; }
  RpcCaller& get_caller() { return *caller_; }
  const ClusterConfig& get_config() const { return administrator_.get_config(); }

  template <typename T>
  T run(Task<T> task) {
    return run_task_and_wait(caller_->get_loop(), std::move(task));
  }

 private:
  std::unique_ptr<RpcCaller> caller_;
  Administrator administrator_;
};

}  // namespace capfs
