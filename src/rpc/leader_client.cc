#include "rpc/leader_client.h"

#include "base/shard_placement.h"

namespace capfs {

LeaderClient::LeaderClient(RpcEndpoint& endpoint, const ClusterConfig& config, ShardId shard_id)
    : endpoint_(endpoint), config_(config), shard_id_(shard_id) {
  std::ignore = update_addresses();
}

Result<void> LeaderClient::update_addresses() {
  const std::pair topology_id(config_.root_incarnation, config_.topology_version);
  if (std::exchange(topology_id_, topology_id) != topology_id) {
    addresses_ = std::make_shared<std::vector<Address>>(list_replica_addresses(config_, shard_id_));
  }
  if (addresses_->empty()) {
    return make_error(ErrorCode::kNotLeader, "topology_version={} has no shard_id={}",
                      config_.topology_version, shard_id_);
  }
  if (std::ranges::count(*addresses_, leader_address_) == 0) leader_address_ = addresses_->front();
  return {};
}

bool LeaderClient::is_from_leader(const Error& error) {
  // kOverloaded may come from the local send queue, and then says nothing about the replica.
  return error.code != ErrorCode::kNotLeader && error.code != ErrorCode::kUnavailable &&
         error.code != ErrorCode::kTimeout && error.code != ErrorCode::kOverloaded;
}

void LeaderClient::record_leader_reply(const Address& address) {
  leader_address_ = address;
  ++leader_reply_count_;
}

Task<Result<Buffer>> LeaderClient::call_untyped(const google::protobuf::MessageLite* request,
                                                google::protobuf::MessageLite* response,
                                                CallOptions options) {
  CAPFS_CO_RETURN_IF_ERROR(update_addresses());
  const AddressList addresses = addresses_;
  const size_t replica_count = addresses->size();
  std::vector<bool> is_tried(replica_count);
  Error failure{.code = ErrorCode::kNotLeader};
  for (size_t attempt = 0; attempt < replica_count; ++attempt) {
    size_t index =
        (std::ranges::find(*addresses, leader_address_) - addresses->begin()) % replica_count;
    while (is_tried[index]) index = (index + 1) % replica_count;
    is_tried[index] = true;
    const Address& address = (*addresses)[index];

    const uint64_t initial_reply_count = leader_reply_count_;
    const TimePoint send_time = endpoint_.loop_.get_time();
    Result<Buffer> result = co_await endpoint_.call_untyped(address, request, response, options);
    if (result || is_from_leader(result.error())) {
      record_leader_reply(address);
      co_return result;
    }
    if (has_error(result, ErrorCode::kOverloaded)) co_return result;
    if (leader_address_ == address && leader_reply_count_ == initial_reply_count) {
      leader_address_ = (*addresses)[(index + 1) % replica_count];
    }
    // An error that leaves the outcome unknown takes precedence over kNotLeader.
    if (failure.code == ErrorCode::kNotLeader) failure = std::move(result.error());
    if (long_poll_failover_delay_ > 0s && endpoint_.loop_.get_time() >= send_time + 1s) {
      co_await sleep_for(endpoint_.loop_, long_poll_failover_delay_);
    }
  }
  co_return tl::unexpected(std::move(failure));
}

}  // namespace capfs
