#include "client/chunk_io/chunk_io.h"

#include "client/chunk_io/chunk_read.h"
#include "client/chunk_io/chunk_write.h"

namespace capfs {
namespace {

// Longer than a primary needs to continue without a failed member.
constexpr Duration kMinWriteHedgeDelay = 750ms;
constexpr Duration kSpaceQueryTimeout = 1s;

class ClusterChunkIo final : public ChunkIo {
 public:
  ClusterChunkIo(EventLoop& loop, RpcEndpoint& endpoint, Metrics& metrics,
                 const ClusterConfig& config, NetworkLocation location)
      : root_shard_(endpoint, config, kRootShardId),
        caller_(loop, endpoint, config, /*reporter_name=*/""),
        map_fetcher_(loop, endpoint, config, caller_, root_shard_),
        reads_(loop, caller_, map_fetcher_, metrics, "read", kMinReadHedgeDelay),
        writes_(loop, caller_, map_fetcher_, metrics, "write", kMinWriteHedgeDelay) {
    reads_.traffic.emplace(metrics, location, "server");
  }

  void set_session_key(ShardId shard_id, uint64_t key) override {
    writes_.session_keys[shard_id] = key;
  }

  Task<Result<proto::ChunkReference>> write_chunk(ChunkSlice chunk, ChunkIdAllocator allocate_id,
                                                  proto::TransferClass transfer_class) override {
    return write_to_any_copyset(&writes_, std::move(chunk), std::move(allocate_id), transfer_class);
  }

  Task<Result<proto::ChunkReference>> write_recipe(
      ChunkSlice chunk, proto::ChunkRecipe recipe, ChunkIdAllocator allocate_id,
      std::vector<proto::ChunkId>* missing_source_ids) override {
    return write_recipe_to_any_copyset(&writes_, std::move(chunk), std::move(recipe),
                                       std::move(allocate_id), missing_source_ids);
  }

  Task<Result<ChunkSlice>> read_chunk(proto::ChunkReference chunk, BlockRange blocks,
                                      ChunkAssembly* assembly,
                                      proto::TransferClass transfer_class) override {
    return read_from_copyset(&reads_, std::move(chunk), blocks, assembly, transfer_class);
  }

  Task<Result<DiskSpace>> get_space() override {
    const auto reply = co_await root_shard_.call<proto::GetDataSpaceResponse>(
        proto::GetDataSpaceRequest(), {.timeout = kSpaceQueryTimeout});
    if (reply) last_space_ = {reply->body.total_bytes(), reply->body.available_bytes()};
    if (has_error(reply, ErrorCode::kPermissionDenied)) co_return tl::unexpected(reply.error());
    if (last_space_) co_return *last_space_;
    co_return make_error(ErrorCode::kUnavailable, "the capacity is unknown: {}",
                         reply.error().message);
  }

  DataServerCaller& get_caller() override { return caller_; }
  ClusterMapFetcher& get_map_fetcher() override { return map_fetcher_; }

 private:
  LeaderClient root_shard_;
  DataServerCaller caller_;
  ClusterMapFetcher map_fetcher_;
  OperationContext reads_;
  OperationContext writes_;
  std::optional<DiskSpace> last_space_;
};

}  // namespace

std::unique_ptr<ChunkIo> ChunkIo::create(EventLoop& loop, RpcEndpoint& endpoint, Metrics& metrics,
                                         const ClusterConfig& config, NetworkLocation location) {
  return std::make_unique<ClusterChunkIo>(loop, endpoint, metrics, config, location);
}

}  // namespace capfs
