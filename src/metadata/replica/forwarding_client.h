#pragma once

#include "metadata/replica/replicated_service.h"
#include "rpc/leader_client.h"

namespace capfs {

// A LeaderClient for the calls from one shard's leader to the file service of another. Once a call
// has not reached that leader, its followers may forward the later ones. A call has no payload.
class ForwardingClient {
 public:
  // `context` must outlive the client.
  ForwardingClient(ReplicaContext& context, ShardId shard_id)
      : loop_(context.get_loop()),
        leader_(context.get_endpoint(), context.get_config(), shard_id) {}

  template <typename Response, typename Request>
  Task<Result<Reply<Response>>> call(Request request, CallOptions options) {
    return observe_reply(leader_.call<Response>(std::move(request), add_forwarding(options)));
  }

  template <typename Response, typename Request>
  Task<Result<Reply<Response>>> call_hedged(Request request, CallOptions options) {
    return observe_reply(
        leader_.call_hedged<Response>(&loop_, std::move(request), add_forwarding(options)));
  }

 private:
  template <typename Response>
  Task<Result<Reply<Response>>> observe_reply(Task<Result<Reply<Response>>> pending_call) {
    Result<Reply<Response>> reply = co_await std::move(pending_call);
    if (!reply) record_failure(reply.error());
    co_return reply;
  }

  CallOptions add_forwarding(CallOptions options) const;
  void record_failure(const Error& error);

  EventLoop& loop_;
  LeaderClient leader_;
  TimePoint forwarding_end_time_ = TimePoint::min();
};

// Returns the options with which a follower forwards the call of `caller`, if it may.
std::optional<CallOptions> parse_forwarding_options(const RequestContext& caller);

}  // namespace capfs
