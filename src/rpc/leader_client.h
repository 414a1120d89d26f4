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

  // Returns the address of the presumed leader.
  const Address& get_address() const { return addresses_[leader_index_]; }

 private:
  Task<Result<Buffer>> call_untyped(const google::protobuf::MessageLite* request,
                                    google::protobuf::MessageLite* response, CallOptions options);

  RpcEndpoint& endpoint_;
  std::vector<Address> addresses_;
  size_t leader_index_ = 0;
  // Counts the replies from a leader. A failure is outdated if one arrived during its attempt.
  uint64_t leader_reply_count_ = 0;
};

}  // namespace capfs
