#pragma once

#include <google/protobuf/wrappers.pb.h>

#include "rpc/channel_router.h"
#include "rpc/endpoint.h"
#include "sim/world/world.h"

namespace capfs {

using Number = google::protobuf::UInt64Value;

inline Number make_number(uint64_t value) {
  Number number;
  number.set_value(value);
  return number;
}

// A simulated process that answers each Number with the same value and payload.
class EchoNode {
 public:
  EchoNode(sim::World& world, const std::string& host_name, Role role, RpcLimits limits = {},
           ChannelRouter* router = nullptr, ChannelId channel = 0)
      : address{host_name, 7000, channel},
        process(world.get_host(host_name).start_process(role)),
        channel_transport(router != nullptr ? router->create_transport(process.get_loop(),
                                                                       process.get_transport())
                                            : nullptr),
        endpoint(process.get_loop(),
                 channel_transport ? *channel_transport : process.get_transport(), limits) {
    endpoint.register_call_handler<Number, Number>(
        {Role::kServer, Role::kWorker}, [this](RequestContext context, Number request) {
          return serve_call(std::move(context), request.value());
        });
    CAPFS_CHECK(endpoint.listen(address).has_value(), "cannot listen on {}", address.format());
  }
  EchoNode(const EchoNode&) = delete;
  EchoNode& operator=(const EchoNode&) = delete;
  ~EchoNode() { process.crash(); }

  const Address address;
  sim::SimulatedProcess& process;
  std::unique_ptr<Transport> channel_transport;
  RpcEndpoint endpoint;
  std::vector<uint64_t> received_values;
  // The keys of `delays` are request values.
  std::map<uint64_t, Duration> delays;
  std::optional<ErrorCode> error_code;
  std::optional<Buffer> reply_payload;

 private:
  Task<Result<Reply<Number>>> serve_call(RequestContext context, uint64_t value) {
    received_values.push_back(value);
    if (delays.contains(value)) co_await sleep_for(process.get_loop(), delays[value]);
    if (error_code) co_return make_error(*error_code, "refused by {}", address.host);
    co_return Reply<Number>{make_number(value), reply_payload.value_or(context.payload)};
  }
};

}  // namespace capfs
