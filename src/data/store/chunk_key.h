#pragma once

#include <compare>
#include <string>

#include "base/ids.h"
#include "base/result.h"
#include "protocol/types.pb.h"

namespace capfs {

inline constexpr CopysetId kMaxCopysetId = (1 << 24) - 1;
inline constexpr ShardId kMaxShardId = UINT16_MAX;

// Names a chunk on a data server. The order groups chunks by copyset, then by shard.
struct ChunkKey {
  static ChunkKey create(CopysetId copyset_id, const proto::ChunkId& id) {
    return {copyset_id, id.shard_id(), id.session_id(), id.sequence()};
  }

  proto::ChunkId get_chunk_id() const {
    proto::ChunkId id;
    id.set_shard_id(shard_id);
    id.set_session_id(session_id);
    id.set_sequence(sequence);
    return id;
  }

  // Requires shard_id <= kMaxShardId, which holds for every stored chunk.
  ChunkKey get_successor() const {
    ChunkKey key = *this;
    if (++key.sequence == 0 && ++key.session_id == 0) ++key.shard_id;
    return key;
  }

  std::string format() const {
    return fmt::format("{}/{}.{}.{}", copyset_id, shard_id, session_id, sequence);
  }
  auto operator<=>(const ChunkKey&) const = default;

  CopysetId copyset_id = 0;
  ShardId shard_id = 0;
  SessionId session_id = 0;
  uint64_t sequence = 0;
};

}  // namespace capfs
