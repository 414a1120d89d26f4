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
  reply.payload = pack_slice(slice.slice_blocks(blocks), reply.body);
  return reply;
}

Result<ChunkSlice> decode_peer_reply(const proto::ReadPeerChunkRequest& request,
                                     uint32_t chunk_size, PeerReply reply) {
  ChunkSlice slice{.chunk_size = chunk_size,
                   .blocks = {request.begin_block(), request.end_block()}};
  unpack_slice(reply.body, std::move(reply.payload), slice);
  CAPFS_ASSIGN_OR_RETURN(slice.digest, parse_digest(request.digest()));
  return decode_chunk_slice(std::move(slice));
}

}  // namespace capfs
