#pragma once

#include <optional>
#include <vector>

#include "base/cluster_config.h"
#include "rpc/endpoint.h"

namespace capfs {

// The clients of a shard make about one handshake with each follower in this time.
inline constexpr Duration kFollowerConnectionInterval = 5ms;

// Sends calls to the leader of one metadata shard. Owned by the endpoint's event loop, and must
// outlive its calls.
class LeaderClient {
 public:
  // `config` must outlive the client, which follows the topologies that are installed in it. Calls
  // to a shard that it does not have fail with kNotLeader.
  LeaderClient(RpcEndpoint& endpoint, const ClusterConfig& config, ShardId shard_id);

  // Tries each replica at most once, starting with the presumed leader and moving on after
  // kNotLeader, kUnavailable or kTimeout. `options.timeout` applies to each replica. Fails with
  // kNotLeader only if every replica said so. The caller waits before it calls again.
  template <typename Response, typename Request>
  Task<Result<Reply<Response>>> call(Request request, CallOptions options = {}) {
    Reply<Response> reply;
    CAPFS_CO_ASSIGN_OR_RETURN(reply.payload,
                              co_await call_untyped(&request, &reply.body, std::move(options)));
    co_return reply;
  }

  // Like call(), but asks all other replicas at once if the presumed leader fails or has not
  // replied after kHedgeDelay. So silent replicas do not delay the reply of a new leader.
  template <typename Response, typename Request>
  Task<Result<Reply<Response>>> call_hedged(EventLoop* loop, Request request,
                                            CallOptions options = {}) {
    HedgedCall<Response> state{.call_finished = Condition(*loop)};
    TaskScope calls;
    CAPFS_CO_RETURN_IF_ERROR(update_addresses());
    const AddressList addresses = addresses_;
    const Address first_address = leader_address_;
    calls.spawn(call_replica(first_address, request, options, &state));
    if (state.failure_count == 0 && !is_leader_lost_) {
      co_await state.call_finished.wait_for(kHedgeDelay);
    }
    for (const Address& address : *addresses) {
      if (address != first_address && !state.reply) {
        calls.spawn(call_replica(address, request, options, &state));
      }
    }
    while (!state.reply && state.failure_count < addresses->size())
      co_await state.call_finished.wait();
    is_leader_lost_ = !state.reply;
    if (!state.reply) co_return tl::unexpected(std::move(state.failure));
    record_leader_reply(state.leader_address);
    co_return *std::move(state.reply);
  }

  // Connects to every replica.
  void prepare_connections() {
    if (!update_addresses()) return;
    for (const Address& address : *addresses_) endpoint_.prepare_connection(address);
  }

  const ClusterConfig& get_config() const { return config_; }
  // Returns the address of the presumed leader.
  const Address& get_address() const { return leader_address_; }
  // Makes `address` the presumed leader.
  void record_leader_reply(const Address& address);
  // False for the errors after which a call moves on, or should be repeated.
  static bool is_from_leader(const Error& error);

  // Delays the next replica's attempt after the failure of one that was pending for a second.
  void set_long_poll_failover_delay(Duration delay) { long_poll_failover_delay_ = delay; }

 private:
  // A call keeps the list with which it began.
  using AddressList = std::shared_ptr<const std::vector<Address>>;

  static constexpr Duration kHedgeDelay = 200ms;

  template <typename Response>
  struct HedgedCall {
    Condition call_finished;
    std::optional<Result<Reply<Response>>> reply;
    Address leader_address;
    size_t failure_count = 0;
    Error failure{.code = ErrorCode::kNotLeader};
  };

  template <typename Response, typename Request>
  Task<> call_replica(Address address, Request request, CallOptions options,
                      HedgedCall<Response>* state) {
    auto reply = co_await endpoint_.call<Response>(address, std::move(request), std::move(options));
    if (!reply && !is_from_leader(reply.error())) {
      ++state->failure_count;
      if (state->failure.code == ErrorCode::kNotLeader) state->failure = std::move(reply.error());
    } else if (!state->reply) {
      state->reply = std::move(reply);
      state->leader_address = std::move(address);
    }
    state->call_finished.notify_all();
  }

  // Afterwards `addresses_` contains `leader_address_`.
  Result<void> update_addresses();
  Task<Result<Buffer>> call_untyped(const google::protobuf::MessageLite* request,
                                    google::protobuf::MessageLite* response, CallOptions options);

  RpcEndpoint& endpoint_;
  const ClusterConfig& config_;
  ShardId shard_id_;
  // The incarnation and the version of the topology that gave `addresses_`.
  std::optional<std::pair<uint64_t, uint64_t>> topology_id_;
  AddressList addresses_;
  Address leader_address_;
  // Counts the replies from a leader. A failure is outdated if one arrived during its attempt.
  Duration long_poll_failover_delay_{};
  uint64_t leader_reply_count_ = 0;
  // The last call_hedged() found no leader.
  bool is_leader_lost_ = false;
};

}  // namespace capfs
