#pragma once

#include <functional>
#include <memory>

#include "base/cluster_config.h"
#include "base/disk.h"
#include "base/metrics.h"
#include "client/chunk_io/cluster_map_fetcher.h"
#include "protocol/chunk.h"
#include "protocol/data.pb.h"
#include "protocol/network_location.h"
#include "protocol/piece.pb.h"
#include "protocol/types.pb.h"
#include "rpc/data_plane/data_server_caller.h"

namespace capfs {

class ChunkAssembly;

// Transfers chunks to and from the data servers, and follows the cluster map. Owned by one event
// loop. Each call ends in bounded time, and its caller may be destroyed while it waits. After
// kUnavailable the caller waits briefly and calls again. A call with a `transfer_class` first waits
// for room in the TransferWindow of that class.
class ChunkIo {
 public:
  // Fails if the chunk is no longer needed, which ends the write with that error.
  using ChunkIdAllocator = std::function<Result<proto::ChunkId>()>;

  static std::unique_ptr<ChunkIo> create(EventLoop& loop, RpcEndpoint& endpoint, Metrics& metrics,
                                         const ClusterConfig& config,
                                         NetworkLocation location = {});
  virtual ~ChunkIo() = default;

  // Later writes present `key` as proof that the shard's session in a chunk's ID is this client's.
  virtual void set_session_key(ShardId shard_id, uint64_t key) = 0;

  // Returns once the whole `chunk` is durable on a copyset. Each attempt takes a new ID, and a
  // failed or slow one is followed at once by one on another copyset. `allocate_id` is not called
  // after the task ends. Fails with kNoSpace if no copyset has room, or with kUnavailable.
  virtual Task<Result<proto::ChunkReference>> write_chunk(ChunkSlice chunk,
                                                          ChunkIdAllocator allocate_id,
                                                          proto::TransferClass transfer_class) = 0;
  // Like write_chunk(), but sends only `recipe` and its literal bytes. Also fails with kNotFound,
  // if the data server cannot derive `chunk` from them. It then appends the sources that the server
  // could not read to `missing_source_ids`.
  virtual Task<Result<proto::ChunkReference>> write_recipe(
      ChunkSlice chunk, proto::ChunkRecipe recipe, ChunkIdAllocator allocate_id,
      std::vector<proto::ChunkId>* missing_source_ids) = 0;

  // Returns `blocks`, verified against the reference's digest. Fails with kNotFound if every
  // replica under the current cluster map reports the chunk missing or damaged, and otherwise with
  // kUnavailable. Only ChunkFetcher calls it, because a read needs a FillToken. With `assembly`,
  // which may be null, it first asks each replica for the missing pieces only.
  virtual Task<Result<ChunkSlice>> read_chunk(proto::ChunkReference chunk, BlockRange blocks,
                                              ChunkAssembly* assembly,
                                              proto::TransferClass transfer_class) = 0;

  // The capacity for file data, after replication.
  virtual Task<Result<DiskSpace>> get_space() = 0;

  virtual DataServerCaller& get_caller() = 0;
  virtual ClusterMapFetcher& get_map_fetcher() = 0;
};

}  // namespace capfs
