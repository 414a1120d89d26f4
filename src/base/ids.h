#pragma once

#include <cstdint>

namespace capfs {

using ShardId = uint32_t;
// The upper 16 bits name the shard. Never reused within a file system.
using InodeId = uint64_t;
// Unique within a shard, never 0 and never reused.
using SessionId = uint64_t;
using CopysetId = uint32_t;

inline constexpr int kInodeSequenceBits = 48;
inline constexpr InodeId kRootInodeId = 1;
// The shard that holds the root directory and the cluster map.
inline constexpr ShardId kRootShardId = 0;

constexpr ShardId get_shard_id(InodeId inode_id) {
  return static_cast<ShardId>(inode_id >> kInodeSequenceBits);
}

constexpr InodeId make_inode_id(ShardId shard_id, uint64_t sequence) {
  return (uint64_t{shard_id} << kInodeSequenceBits) | sequence;
}

// Keeps the low 32 bits of different shards' inode IDs apart, for formats such as cpio.
constexpr uint64_t get_sequence_offset(ShardId shard_id) {
  return __builtin_bitreverse32(shard_id);
}

// The higher sequences are name IDs. Each identifies an entry whose inode is on another shard, and
// takes the role of an inode ID in that entry's capabilities.
inline constexpr uint64_t kMaxInodeSequence = (uint64_t{1} << (kInodeSequenceBits - 1)) - 1;

constexpr bool is_name_id(InodeId inode_id) { return (inode_id & (kMaxInodeSequence + 1)) != 0; }

}  // namespace capfs
