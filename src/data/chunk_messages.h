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

// Returns a whole chunk whose digest is that of `block_hashes`. Checks the sizes, but not `data`.
Result<ChunkSlice> assemble_chunk(std::string block_hashes, Buffer data);
// Also fails with kCorrupt if the result does not have the digest and size of `reference`.
Result<ChunkSlice> assemble_chunk(const proto::ChunkReference& reference, std::string block_hashes,
                                  Buffer data);

// Computes a CRC32C over the chunk, so call it off the event loop.
proto::ReplicateChunkRequest make_replicate_request(const ChunkKey& key, const ChunkSlice& chunk);

}  // namespace capfs
