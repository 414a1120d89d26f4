#pragma once

#include <vector>

#include "rpc/endpoint.h"

namespace capfs {

// Sends calls to the leader of one metadata shard. Owned by the endpoint's event loop, and must
// outlive its calls.
class LeaderClient {
 public:
  // `config` must list at least one metadata server.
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

  // Like call(), but asks all replicas at once, so that silent ones do not delay the leader's
  // reply.
  template <typename Response, typename Request>
  Task<Result<Reply<Response>>> call_all_replicas(EventLoop* loop, Request request,
                                                  CallOptions options = {}) {
    Broadcast<Response> broadcast{Promise<Result<Reply<Response>>>(*loop), addresses_.size()};
    TaskScope calls;
    for (size_t index = 0; index < addresses_.size(); ++index) {
      calls.spawn(call_replica(index, request, options, &broadcast));
    }
    co_return co_await broadcast.result.wait();
  }

  // Returns the address of the presumed leader.
  const Address& get_address() const { return addresses_[leader_index_]; }

 private:
  template <typename Response>
  struct Broadcast {
    Promise<Result<Reply<Response>>> result;
    size_t pending_count = 0;
    Error failure{.code = ErrorCode::kNotLeader};
  };

  template <typename Response, typename Request>
  Task<> call_replica(size_t index, Request request, CallOptions options,
                      Broadcast<Response>* broadcast) {
    auto reply = co_await endpoint_.call<Response>(addresses_[index], std::move(request),
                                                   std::move(options));
    if (broadcast->result.is_set()) co_return;
    if (reply || is_from_leader(reply.error())) {
      record_leader_reply(index);
      co_return broadcast->result.set_value(std::move(reply));
    }
    if (broadcast->failure.code == ErrorCode::kNotLeader) broadcast->failure = reply.error();
    if (--broadcast->pending_count == 0)
      broadcast->result.set_value(tl::unexpected(broadcast->failure));
  }

  static bool is_from_leader(const Error& error);
  void record_leader_reply(size_t index);
  Task<Result<Buffer>> call_untyped(const google::protobuf::MessageLite* request,
                                    google::protobuf::MessageLite* response, CallOptions options);

  RpcEndpoint& endpoint_;
  std::vector<Address> addresses_;
  size_t leader_index_ = 0;
  // Counts the replies from a leader. A failure is outdated if one arrived during its attempt.
  uint64_t leader_reply_count_ = 0;
};

}  // namespace capfs
