#pragma once

#include <memory>
#include <thread>

#include "cli/process_runtime.h"
#include "rpc/endpoint.h"

namespace capfs {

// An RpcEndpoint with its own running loop, for commands that make blocking calls. Thread-safe.
class RpcCaller {
 public:
  // Uses the default credentials of `role`, which is kAdministrator or kWorker. The called peers
  // must have `listener_role`. An administrator also gets the topology, if a server reports it.
  static Result<std::unique_ptr<RpcCaller>> create(const ClusterAccess& access, Role role,
                                                   Role listener_role = Role::kServer);

  RpcCaller(std::unique_ptr<ProcessRuntime> runtime, NetworkLoop& network);
  ~RpcCaller() { runtime_->stop_loops(); }

  // The content of cluster.toml, until refresh_config() installs the topology. These three are not
  // thread-safe.
  const ClusterConfig& get_config() const { return config_; }
  ClusterConfig& get_mutable_config() { return config_; }
  // Fails if no listed server has reported a topology so far.
  Result<void> refresh_config();
  // Like refresh_config(), but also adopts the topology of a restored or new file system.
  Result<void> reload_config();

  SystemEventLoop& get_loop() { return loop_; }
  // For use on get_loop() only.
  RpcEndpoint& get_endpoint() { return endpoint_; }

  template <typename Response, typename Request>
  Result<Response> call(const Address& address, Request request, CallOptions options = {}) {
    CAPFS_ASSIGN_OR_RETURN(
        Reply<Response> reply,
        run_task_and_wait(
            loop_, endpoint_.call<Response>(address, std::move(request), std::move(options))));
    return std::move(reply.body);
  }

  // Repeats call() while `address` does not answer, until `timeout` has expired.
  template <typename Response, typename Request>
  Result<Response> call_until_answered(const Address& address, const Request& request,
                                       Duration timeout, const CallOptions& options = {}) {
    const TimePoint deadline = loop_.get_time() + timeout;
    for (Duration delay = 50ms;; delay = std::min<Duration>(2 * delay, 1s)) {
      Result<Response> response = call<Response>(address, request, options);
      if (!has_error(response, ErrorCode::kUnavailable) &&
          !has_error(response, ErrorCode::kTimeout)) {
        return response;
      }
      if (loop_.get_time() >= deadline) {
        return make_error(ErrorCode::kUnavailable, "{} does not answer: {}", address.format(),
                          response.error().message);
      }
      std::this_thread::sleep_for(delay);
    }
  }

  // Answers the calls of workers on get_loop(). Returns `address` with the port that it has bound.
  template <typename Request, typename Response>
  Result<Address> serve_workers(Address address,
                                std::function<Task<Result<Reply<Response>>>(Request)> handler) {
    Result<void> result;
    loop_.run_and_wait([&] {
      endpoint_.register_call_handler<Request, Response>(
          {Role::kWorker}, [handler](const RequestContext&, Request request) {
            return handler(std::move(request));
          });
      result = endpoint_.listen(address);
      address.port = transport_.get_listen_port();
    });
    CAPFS_RETURN_IF_ERROR(result);
    return address;
  }

 private:
  std::unique_ptr<ProcessRuntime> runtime_;
  ClusterConfig config_;
  SystemEventLoop& loop_;
  TlsTransport& transport_;
  RpcEndpoint endpoint_;
};

}  // namespace capfs
