#pragma once

// Conversions between chunks and the calls of protocol/peer.proto.

#include "base/ids.h"
#include "protocol/chunk.h"
#include "protocol/peer.pb.h"
#include "protocol/types.pb.h"
#include "rpc/endpoint.h"

namespace capfs {

using PeerReply = Reply<proto::ReadPeerChunkResponse>;

// Returns the request for `blocks` of the chunk of `extent`.
proto::ReadPeerChunkRequest make_peer_request(InodeId inode_id, const proto::Extent& extent,
                                              BlockRange blocks);

// `slice` contains `blocks`.
PeerReply encode_peer_reply(const ChunkSlice& slice, BlockRange blocks);

// Returns the blocks of `request`. Fails with kCorrupt unless they match its digest.
Result<ChunkSlice> decode_peer_reply(const proto::ReadPeerChunkRequest& request,
                                     uint32_t chunk_size, PeerReply reply);

}  // namespace capfs
