#include "data/healing/shard_queries.h"

#include <algorithm>

#include "data/chunk_messages.h"
#include "protocol/collection_lease.h"

namespace capfs {
namespace {

constexpr Duration kQueryTimeout = 2s;
constexpr Duration kForwardingDuration = 1min;

}  // namespace

LeaderClient& ShardQueries::get_leader(ShardId shard_id) {
  return leaders_.try_emplace(shard_id, context_.endpoint, context_.config, shard_id).first->second;
}

template <typename Response, typename Request>
Task<Result<Reply<Response>>> ShardQueries::call_leader(ShardId shard_id, Request request) {
  request.set_may_be_forwarded(context_.loop.get_time() < forwarding_end_times_[shard_id]);
  Result<Reply<Response>> reply =
      co_await get_leader(shard_id).call<Response>(std::move(request), {.timeout = kQueryTimeout});
  if (has_error(reply, ErrorCode::kTimeout) || has_error(reply, ErrorCode::kUnavailable)) {
    forwarding_end_times_[shard_id] = context_.loop.get_time() + kForwardingDuration;
  }
  co_return reply;
}

Task<Result<proto::FindGarbageChunksResponse>> ShardQueries::query_garbage(
    ShardId shard_id, proto::FindGarbageChunksRequest request) {
  CAPFS_CO_ASSIGN_OR_RETURN(auto reply, co_await call_leader<proto::FindGarbageChunksResponse>(
                                            shard_id, std::move(request)));
  CAPFS_CO_RETURN_IF_ERROR(
      co_await context_.identity.bind_shard(shard_id, reply.body.incarnation()));
  co_return std::move(reply.body);
}

Task<Result<void>> ShardQueries::renew_collection_lease() {
  const TimePoint end_time = context_.loop.get_time() + kCollectionLeaseDuration;
  proto::FindGarbageChunksRequest request;
  request.set_confirms_pause(true);
  CAPFS_CO_ASSIGN_OR_RETURN(const auto response, co_await query_garbage(kRootShardId, request));
  lease_end_time_ =
      response.is_collection_paused() ? TimePoint() : std::max(lease_end_time_, end_time);
  co_return {};
}

Task<Result<ShardQueries::GarbageReport>> ShardQueries::find_garbage(
    ShardId shard_id, std::vector<ChunkKey> keys, std::optional<uint64_t> after_generation) {
  proto::FindGarbageChunksRequest request;
  if (after_generation) request.set_after_generation(*after_generation);
  append_chunk_ids(keys, *request.mutable_chunk_ids());
  CAPFS_CO_ASSIGN_OR_RETURN(auto response, co_await query_garbage(shard_id, std::move(request)));
  if (!response.garbage_indices().empty() && !has_collection_lease()) {
    CAPFS_CO_RETURN_IF_ERROR(co_await renew_collection_lease());
    if (!has_collection_lease()) {
      response.clear_garbage_indices();
      has_withheld_garbage_ = true;
    }
  }
  GarbageReport report{
      .garbage_generation = response.garbage_generation(),
      .candidate_ranges = {response.candidate_ranges().begin(), response.candidate_ranges().end()},
      .has_held_chunks = response.has_held_chunks(),
      .oldest_hold_id = response.oldest_hold_id()};
  for (const uint32_t index : response.garbage_indices()) {
    if (index >= keys.size()) {
      co_return make_error(ErrorCode::kCorrupt, "garbage_index={} is not below chunk_count={}",
                           index, keys.size());
    }
    report.garbage_keys.push_back(keys[index]);
  }
  co_return report;
}

Task<std::vector<ChunkKey>> ShardQueries::exclude_garbage(std::vector<ChunkKey> keys) {
  std::map<ShardId, std::vector<ChunkKey>> keys_by_shard;
  for (const ChunkKey& key : keys) keys_by_shard[key.shard_id].push_back(key);
  std::set<ChunkKey> garbage_keys;
  for (auto& [shard_id, shard_keys] : keys_by_shard) {
    const Result<GarbageReport> report = co_await find_garbage(shard_id, std::move(shard_keys));
    if (report) garbage_keys.insert(report->garbage_keys.begin(), report->garbage_keys.end());
  }
  std::erase_if(keys, [&](const ChunkKey& key) { return garbage_keys.contains(key); });
  co_return keys;
}

Task<Result<ShardQueries::LivePage>> ShardQueries::list_live_chunks(ChunkKey after_key) {
  proto::ListLiveChunksRequest request;
  request.set_copyset_id(after_key.copyset_id);
  *request.mutable_after_id() = after_key.get_chunk_id();
  CAPFS_CO_ASSIGN_OR_RETURN(const auto reply, co_await call_leader<proto::ListLiveChunksResponse>(
                                                  after_key.shard_id, std::move(request)));
  CAPFS_CO_ASSIGN_OR_RETURN(auto keys,
                            parse_chunk_keys(after_key.copyset_id, reply.body.chunk_ids()));
  const bool is_last_page = reply.body.is_last_page() || keys.empty();
  co_return LivePage{std::move(keys), is_last_page};
}

Task<Result<proto::RequireClusterMapResponse>> ShardQueries::require_cluster_map(
    ShardId shard_id, uint64_t map_version) {
  proto::RequireClusterMapRequest request;
  request.set_map_version(map_version);
  CAPFS_CO_ASSIGN_OR_RETURN(auto reply, co_await call_leader<proto::RequireClusterMapResponse>(
                                            shard_id, std::move(request)));
  co_return std::move(reply.body);
}

}  // namespace capfs
