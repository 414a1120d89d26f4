#pragma once

#include <memory>

#include "cli/process_runtime.h"
#include "rpc/endpoint.h"

namespace capfs {

// An RpcEndpoint with its own running loop, for commands that make blocking calls. Thread-safe.
class RpcCaller {
 public:
  // Uses the default credentials of `role`, which is kAdministrator or kWorker. The called peers
  // must have `listener_role`.
  static Result<std::unique_ptr<RpcCaller>> create(const ClusterAccess& access, Role role,
                                                   Role listener_role = Role::kServer);

  RpcCaller(std::unique_ptr<ProcessRuntime> runtime, NetworkLoop& network);
  ~RpcCaller() { runtime_->stop_loops(); }

  const ClusterConfig& get_config() const { return runtime_->get_config(); }
  SystemEventLoop& get_loop() { return loop_; }
  // These two are for use on get_loop() only.
  RpcEndpoint& get_endpoint() { return endpoint_; }
  const TlsTransport& get_transport() const { return transport_; }

  template <typename Response, typename Request>
  Result<Response> call(const Address& address, Request request, CallOptions options = {}) {
    CAPFS_ASSIGN_OR_RETURN(
        Reply<Response> reply,
        run_task_and_wait(
            loop_, endpoint_.call<Response>(address, std::move(request), std::move(options))));
    return std::move(reply.body);
  }

 private:
  std::unique_ptr<ProcessRuntime> runtime_;
  SystemEventLoop& loop_;
  TlsTransport& transport_;
  RpcEndpoint endpoint_;
};

}  // namespace capfs
