#pragma once

// Conversions between chunks and the messages of protocol/data.proto.

#include <vector>

#include "base/cluster_config.h"
#include "data/store/chunk_key.h"
#include "protocol/chunk.h"
#include "protocol/data.pb.h"

namespace capfs {

using ChunkIdList = google::protobuf::RepeatedPtrField<proto::ChunkId>;

// Fails with kInvalidArgument if `id` names no shard of the cluster, or `copyset_id` is too high.
Result<ChunkKey> parse_chunk_key(CopysetId copyset_id, const proto::ChunkId& id);
Result<std::vector<ChunkKey>> parse_chunk_keys(CopysetId copyset_id, const ChunkIdList& ids);
void append_chunk_ids(std::span<const ChunkKey> keys, ChunkIdList& ids);

// Completes a whole chunk that has only its unpacked fields: the digest is that of `block_hashes`.
// Checks the sizes, but neither decodes nor verifies the payload.
Result<ChunkSlice> complete_chunk(ChunkSlice chunk, uint32_t chunk_size);
// Fails with kCorrupt unless `chunk` has the digest of `reference`.
Result<void> check_chunk_digest(const ChunkSlice& chunk, const proto::ChunkReference& reference);

// Returns the chunk of a write or replication request, with the checks of the two functions above.
template <typename Request>
Result<ChunkSlice> assemble_chunk(const Request& request, Buffer payload) {
  ChunkSlice chunk;
  unpack_slice(request, std::move(payload), chunk);
  CAPFS_ASSIGN_OR_RETURN(chunk, complete_chunk(std::move(chunk), request.chunk().size()));
  CAPFS_RETURN_IF_ERROR(check_chunk_digest(chunk, request.chunk()));
  return chunk;
}

// May compute a CRC32C over the chunk, so call it off the event loop.
proto::ReplicateChunkRequest make_replicate_request(const ChunkKey& key, const ChunkSlice& chunk);

}  // namespace capfs
