#pragma once

// Requests for the piece list or for byte ranges of a chunk. See docs/protocol/pieces.md.

#include "base/async.h"
#include "protocol/chunk.h"
#include "protocol/piece.pb.h"

namespace capfs {

// Returns the blocks that overlap the bytes [begin, end).
constexpr BlockRange get_covering_blocks(uint32_t begin, uint32_t end) {
  return {begin / kBlockSize, get_block_count(end)};
}

// Returns the blocks that a data server must read to answer for the valid `part`.
BlockRange get_part_blocks(const proto::ChunkPart& part);

// Fails with kInvalidArgument unless the ranges ascend and lie in [min_offset, max_offset).
Result<void> check_part_ranges(const proto::ChunkPart& part, uint64_t min_offset,
                               uint64_t max_offset);

// Returns the piece list or the delta of `slice`, or the concatenated bytes of the ranges of
// `part`, compressed. Fails with kInvalidArgument unless the ranges ascend and lie in `slice`, and
// with kCorrupt if `slice` cannot be decoded. Accepts an untrusted `part`. Call it off the event
// loop.
Result<EncodedBlocks> extract_chunk_part(const ChunkSlice& slice, const proto::ChunkPart& part,
                                         Compression compression = Compression::kZstd);

// The inverse of extract_chunk_part(), for ranges that lie in `chunk_data`. Fails with kCorrupt
// unless the untrusted `bytes` decode to the size of the ranges.
Result<void> insert_chunk_part(const EncodedBlocks& bytes, const proto::ChunkPart& part,
                               Buffer& chunk_data);

// `bytes` is the result of extract_chunk_part() for `part`.
struct ChunkDelta {
  std::string piece_list;
  proto::ChunkPart part;
  EncodedBlocks bytes;
};

Buffer serialize_chunk_delta(const ChunkDelta& delta);
// Returns an empty delta unless the untrusted `message` has valid ranges within `chunk_size`.
ChunkDelta parse_chunk_delta(const Buffer& message, uint32_t chunk_size);

// True if each range of `part` lies in one of `outer_part`.
bool contains_part(const proto::ChunkPart& outer_part, const proto::ChunkPart& part);
uint32_t count_part_bytes(const proto::ChunkPart& part);

// Returns the reply of a peer or a data server with the result of extract_chunk_part().
template <typename Reply>
Task<Result<Reply>> make_part_reply(EventLoop& loop, const ChunkSlice& slice,
                                    const proto::ChunkPart& part) {
  const size_t byte_count = part.ranges().empty() ? 0 : slice.chunk_size;
  return run_computation(&loop, byte_count, [slice, part]() -> Result<Reply> {
    CAPFS_ASSIGN_OR_RETURN(EncodedBlocks encoded, extract_chunk_part(slice, part));
    Reply reply{.payload = std::move(encoded.bytes)};
    reply.body.mutable_encoded_sizes()->Assign(encoded.sizes.begin(), encoded.sizes.end());
    return reply;
  });
}

template <typename Reply>
EncodedBlocks unpack_chunk_part(const Reply& reply) {
  return {{reply.body.encoded_sizes().begin(), reply.body.encoded_sizes().end()}, reply.payload};
}

}  // namespace capfs
