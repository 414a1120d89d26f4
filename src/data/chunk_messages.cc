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

Result<ChunkSlice> complete_chunk(ChunkSlice chunk, uint32_t chunk_size) {
  const EncodedBlocks payload = chunk.get_payload();
  if (chunk_size == 0 || !check_encoded_sizes(payload, chunk_size) ||
      chunk.block_hashes.size() != get_block_count(chunk_size) * sizeof(Blake3)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "chunk_size={} is not within [1,{}], or does not match block_hashes_size={}, "
                      "payload_size={} or encoded_sizes",
                      chunk_size, kMaxChunkSize, chunk.block_hashes.size(), payload.bytes.size());
  }
  chunk.digest = compute_sha256(chunk.block_hashes);
  chunk.chunk_size = chunk_size;
  chunk.blocks = {0, get_block_count(chunk_size)};
  return chunk;
}

Result<void> check_chunk_digest(const ChunkSlice& chunk, const proto::ChunkReference& reference) {
  if (get_view(chunk.digest) == reference.digest()) return {};
  return make_error(ErrorCode::kCorrupt, "block_hashes does not match the digest of the reference");
}

proto::ReplicateChunkRequest make_replicate_request(const ChunkKey& key, const ChunkSlice& chunk) {
  proto::ReplicateChunkRequest request;
  proto::ChunkReference& reference = *request.mutable_chunk();
  *reference.mutable_id() = key.get_chunk_id();
  reference.set_digest(std::string(get_view(chunk.digest)));
  reference.set_size(chunk.chunk_size);
  reference.set_copyset_id(key.copyset_id);
  pack_slice(chunk, request);
  if (!chunk.payload_checksum)
    request.set_payload_crc32c(compute_payload_checksum(chunk.get_payload()));
  return request;
}

}  // namespace capfs
