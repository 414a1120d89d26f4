#include "rpc/leader_client.h"

#include "base/check.h"

namespace capfs {

LeaderClient::LeaderClient(RpcEndpoint& endpoint, const ClusterConfig& config, ShardId shard_id)
    : endpoint_(endpoint) {
  CAPFS_CHECK(!config.metadata_servers.empty(), "shard_id={} has no metadata server", shard_id);
  for (size_t index = 0; index < config.metadata_servers.size(); ++index) {
    addresses_.push_back(config.get_replica_address(index, shard_id));
  }
}

bool LeaderClient::is_from_leader(const Error& error) {
  // kOverloaded may come from the local send queue, and then says nothing about the replica.
  return error.code != ErrorCode::kNotLeader && error.code != ErrorCode::kUnavailable &&
         error.code != ErrorCode::kTimeout && error.code != ErrorCode::kOverloaded;
}

void LeaderClient::record_leader_reply(size_t index) {
  leader_index_ = index;
  ++leader_reply_count_;
}

Task<Result<Buffer>> LeaderClient::call_untyped(const google::protobuf::MessageLite* request,
                                                google::protobuf::MessageLite* response,
                                                CallOptions options) {
  const size_t replica_count = addresses_.size();
  std::vector<bool> is_tried(replica_count);
  Error failure{.code = ErrorCode::kNotLeader};
  for (size_t attempt = 0; attempt < replica_count; ++attempt) {
    size_t index = leader_index_;
    while (is_tried[index]) index = (index + 1) % replica_count;
    is_tried[index] = true;

    const uint64_t initial_reply_count = leader_reply_count_;
    Result<Buffer> result =
        co_await endpoint_.call_untyped(addresses_[index], request, response, options);
    if (result || is_from_leader(result.error())) {
      record_leader_reply(index);
      co_return result;
    }
    if (has_error(result, ErrorCode::kOverloaded)) co_return result;
    if (leader_index_ == index && leader_reply_count_ == initial_reply_count) {
      leader_index_ = (index + 1) % replica_count;
    }
    // An error that leaves the outcome unknown takes precedence over kNotLeader.
    if (failure.code == ErrorCode::kNotLeader) failure = std::move(result.error());
  }
  co_return tl::unexpected(std::move(failure));
}

}  // namespace capfs
