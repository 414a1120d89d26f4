#include "data/chunk_messages.h"

namespace capfs {

Result<ChunkKey> parse_chunk_key(CopysetId copyset_id, const proto::ChunkId& id) {
  if (id.shard_id() >= kMaxShardCount || copyset_id > kMaxCopysetId) {
    return make_error(ErrorCode::kInvalidArgument,
                      "shard_id={} is not below max_shard_count={}, or copyset_id={} exceeds {}",
                      id.shard_id(), kMaxShardCount, copyset_id, kMaxCopysetId);
  }
  return ChunkKey::create(copyset_id, id);
}

Result<std::vector<ChunkKey>> parse_chunk_keys(CopysetId copyset_id, const ChunkIdList& ids) {
  std::vector<ChunkKey> keys;
  for (const proto::ChunkId& id : ids) {
    CAPFS_ASSIGN_OR_RETURN(keys.emplace_back(), parse_chunk_key(copyset_id, id));
  }
  return keys;
}

void append_chunk_ids(std::span<const ChunkKey> keys, ChunkIdList& ids) {
  for (const ChunkKey& key : keys) ids.Add(key.get_chunk_id());
}

Result<ChunkSlice> assemble_chunk(std::string block_hashes, Buffer data) {
  const auto chunk_size = static_cast<uint32_t>(data.size());
  if (data.empty() || data.size() > kMaxChunkSize ||
      block_hashes.size() != get_block_count(chunk_size) * sizeof(Blake3)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "chunk_size={} is not within [1,{}], or does not match block_hashes_size={}",
                      data.size(), kMaxChunkSize, block_hashes.size());
  }
  return ChunkSlice{.digest = compute_sha256(block_hashes),
                    .chunk_size = chunk_size,
                    .block_hashes = std::move(block_hashes),
                    .blocks = {0, get_block_count(chunk_size)},
                    .data = std::move(data)};
}

Result<ChunkSlice> assemble_chunk(const proto::ChunkReference& reference, std::string block_hashes,
                                  Buffer data) {
  CAPFS_ASSIGN_OR_RETURN(ChunkSlice chunk,
                         assemble_chunk(std::move(block_hashes), std::move(data)));
  if (get_view(chunk.digest) != reference.digest() || chunk.chunk_size != reference.size()) {
    return make_error(ErrorCode::kCorrupt,
                      "block_hashes or payload_size={} does not match the reference of size={}",
                      chunk.chunk_size, reference.size());
  }
  return chunk;
}

proto::ReplicateChunkRequest make_replicate_request(const ChunkKey& key, const ChunkSlice& chunk) {
  proto::ReplicateChunkRequest request;
  proto::ChunkReference& reference = *request.mutable_chunk();
  *reference.mutable_id() = key.get_chunk_id();
  reference.set_digest(std::string(get_view(chunk.digest)));
  reference.set_size(chunk.chunk_size);
  reference.set_copyset_id(key.copyset_id);
  request.set_block_hashes(chunk.block_hashes);
  request.set_payload_crc32c(compute_crc32c(chunk.data.get_view()));
  return request;
}

}  // namespace capfs
