#include "data/write_authorizer.h"

#include "protocol/access.pb.h"

namespace capfs {
namespace {

constexpr size_t kMaxConfirmedSessionCount = 262144;
constexpr Duration kCallTimeout = 2s;
constexpr Duration kRetryDelay = 50ms;
// Outlasts an election, so that the client does not attribute one to this server.
constexpr Duration kConfirmationTimeout = 5s;

}  // namespace

WriteAuthorizer::WriteAuthorizer(EventLoop& loop, RpcEndpoint& endpoint, Metrics& metrics,
                                 const ClusterConfig& config)
    : loop_(loop),
      endpoint_(endpoint),
      config_(config),
      refusal_count_(metrics.add_counter(
          "capfs_data_unauthorized_writes_total",
          "Chunks refused for a read-only certificate, or an ended or foreign session")) {}

Task<Result<void>> WriteAuthorizer::check_write(PeerIdentity peer, proto::ChunkId chunk_id,
                                                uint64_t session_key) {
  if (peer.scope.is_read_only) {
    refusal_count_.Increment();
    co_return make_error(ErrorCode::kPermissionDenied, "peer={} has a read-only certificate",
                         peer.name);
  }
  const ShardId shard_id = chunk_id.shard_id();
  const std::tuple session{shard_id, chunk_id.session_id(), session_key, peer.name};
  proto::CheckSessionRequest request;
  for (const TimePoint start_time = loop_.get_time(); !confirmed_sessions_.contains(session);) {
    request.mutable_session()->set_session_id(chunk_id.session_id());
    request.mutable_session()->set_key(session_key);
    request.set_peer_name(peer.name);
    LeaderClient& leader =
        leaders_.try_emplace(shard_id, endpoint_, config_, shard_id).first->second;
    const auto reply = co_await leader.call_hedged<proto::CheckSessionResponse>(
        &loop_, request, {.timeout = kCallTimeout, .priority = Priority::kHigh});
    if (reply) {
      if (confirmed_sessions_.size() >= kMaxConfirmedSessionCount) confirmed_sessions_.clear();
      confirmed_sessions_.insert(session);
    } else if (has_error(reply, ErrorCode::kSessionFenced)) {
      refusal_count_.Increment();
      co_return make_error(ErrorCode::kPermissionDenied, "{}", reply.error().message);
    } else if (loop_.get_time() - start_time >= kConfirmationTimeout) {
      co_return make_error(ErrorCode::kBusy, "shard_id={} did not confirm session_id={}: {}",
                           shard_id, chunk_id.session_id(), reply.error().message);
    } else {
      co_await sleep_for(loop_, kRetryDelay);
    }
  }
  co_return {};
}

}  // namespace capfs
