#include "client/peer/peer_messages.h"

namespace capfs {

proto::ReadPeerChunkRequest make_peer_request(InodeId inode_id, const proto::Extent& extent,
                                              BlockRange blocks) {
  proto::ReadPeerChunkRequest request;
  request.set_inode_id(inode_id);
  request.set_offset(extent.offset());
  request.set_digest(extent.chunk().digest());
  request.set_begin_block(blocks.begin);
  request.set_end_block(blocks.end);
  return request;
}

PeerReply encode_peer_reply(const ChunkSlice& slice, BlockRange blocks) {
  PeerReply reply;
  reply.body.set_block_hashes(slice.block_hashes);
  reply.payload = slice.data.slice(blocks.get_byte_offset() - slice.blocks.get_byte_offset(),
                                   blocks.get_byte_count(slice.chunk_size));
  return reply;
}

Result<ChunkSlice> decode_peer_reply(const proto::ReadPeerChunkRequest& request,
                                     uint32_t chunk_size, PeerReply reply) {
  ChunkSlice slice{.chunk_size = chunk_size,
                   .block_hashes = std::move(*reply.body.mutable_block_hashes()),
                   .blocks = {request.begin_block(), request.end_block()},
                   .data = std::move(reply.payload)};
  CAPFS_ASSIGN_OR_RETURN(slice.digest, parse_digest(request.digest()));
  CAPFS_RETURN_IF_ERROR(verify_chunk_slice(slice));
  return slice;
}

}  // namespace capfs
