#pragma once

#include <map>

#include "data/server_context.h"
#include "protocol/shard.pb.h"
#include "rpc/leader_client.h"

namespace capfs {

// Asks the metadata shards which chunks are referenced. After a failure the caller tries later.
class ShardQueries {
 public:
  struct GarbageReport {
    std::vector<ChunkKey> garbage_keys;
    uint64_t garbage_generation = 0;
    std::vector<proto::ChunkRange> candidate_ranges;
    bool has_held_chunks = false;
    uint64_t oldest_hold_id = 0;
  };
  struct LivePage {
    std::vector<ChunkKey> keys;
    bool is_last_page = false;
  };

  explicit ShardQueries(ServerContext& context) : context_(context) {}

  // `keys` has at most 4,096 chunks of `shard_id`. Fails if the shard has another incarnation than
  // the one that the disk is bound to.
  Task<Result<GarbageReport>> find_garbage(ShardId shard_id, std::vector<ChunkKey> keys,
                                           std::optional<uint64_t> after_generation = {});
  // Asks the root shard whether collection is paused.
  Task<Result<void>> renew_collection_lease();
  // Garbage may be deleted only while this holds. Otherwise find_garbage() reports none.
  bool has_collection_lease() const { return context_.loop.get_time() < lease_end_time_; }
  // Returns true once if collection runs again after find_garbage() has withheld garbage.
  bool take_withheld_garbage() {
    return has_collection_lease() && std::exchange(has_withheld_garbage_, false);
  }
  // Returns `keys` without the garbage. It keeps those of a shard that does not answer.
  Task<std::vector<ChunkKey>> exclude_garbage(std::vector<ChunkKey> keys);
  // Lists the referenced chunks of the copyset and shard of `after_key` that follow it.
  Task<Result<LivePage>> list_live_chunks(ChunkKey after_key);
  Task<Result<proto::RequireClusterMapResponse>> require_cluster_map(ShardId shard_id,
                                                                     uint64_t map_version);

 private:
  LeaderClient& get_leader(ShardId shard_id);
  template <typename Response, typename Request>
  Task<Result<Reply<Response>>> call_leader(ShardId shard_id, Request request);
  Task<Result<proto::FindGarbageChunksResponse>> query_garbage(
      ShardId shard_id, proto::FindGarbageChunksRequest request);

  ServerContext& context_;
  std::map<ShardId, LeaderClient> leaders_;
  // Until then, the followers of each shard may pass calls on to its leader.
  std::map<ShardId, TimePoint> forwarding_end_times_;
  TimePoint lease_end_time_;
  bool has_withheld_garbage_ = false;
};

}  // namespace capfs
