#pragma once

#include "metadata/replica/replicated_service.h"

namespace capfs {

// Below the timeout of the data servers.
inline constexpr Duration kForwardingTimeout = 1500ms;

// Passes the call of a server that cannot reach the shard's leader on to that leader. Requires
// a replica that does not lead. The leader does not forward the call again.
template <typename Response, typename Request>
Task<Result<Reply<Response>>> forward_to_leader(ReplicaContext* context, Request request,
                                                CallOptions options = {
                                                    .timeout = kForwardingTimeout}) {
  const ClusterConfig& config = context->get_config();
  const std::optional<uint32_t> leader_index = context->find_leader_server_index();
  if (!leader_index || *leader_index == context->get_server_index() ||
      *leader_index >= config.metadata_servers.size()) {
    co_return make_error(ErrorCode::kNotLeader, "this replica knows no other leader of shard_id={}",
                         context->get_shard_id());
  }
  if constexpr (requires { request.may_be_forwarded(); }) request.clear_may_be_forwarded();
  co_return co_await context->get_endpoint().call<Response>(
      config.get_replica_address(*leader_index, context->get_shard_id()), std::move(request),
      std::move(options));
}

}  // namespace capfs
