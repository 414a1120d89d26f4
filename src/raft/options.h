#pragma once

#include <cstdint>

#include "base/units.h"
#include "raft/types.h"

namespace capfs::raft {

// The interval between calls of Node::tick() that the default Options assume.
inline constexpr Duration kTickInterval = 25ms;

// The limits must be equal on all replicas of a group.
struct Options {
  ServerIndex server_index = 0;
  // Must differ at every start of a process: it also identifies restart queries.
  uint64_t random_seed = 0;

  // The host calls Node::set_possible_hosts(). Otherwise only the known members count.
  bool reports_possible_hosts = false;

  uint32_t heartbeat_ticks = 4;
  uint32_t min_election_ticks = 20;
  uint32_t max_election_ticks = 36;
  // A leader steps down if one log write takes longer than this.
  uint32_t max_write_ticks = 400;
  // A leader abandons a snapshot transfer if the follower is silent for this long.
  uint32_t max_snapshot_silence_ticks = 1200;

  uint64_t max_command_bytes = 2 * kMiB;
  // Per append message and per Output::committed_entries. A larger entry travels alone.
  uint64_t max_batch_bytes = 512 * kKiB;
  // Entries or snapshot chunks that one follower has been sent and has not yet stored.
  uint64_t max_in_flight_bytes = 8 * kMiB;
  uint64_t snapshot_chunk_bytes = 512 * kKiB;

  // The whole log is in memory. Commands are refused beyond either of these two limits.
  uint64_t max_uncommitted_bytes = 64 * kMiB;
  uint64_t max_bytes_after_snapshot = 1 * kGiB;
  // Entries kept although a snapshot covers them: always, and for a follower that is catching up.
  uint64_t min_retained_bytes = 8 * kMiB;
  uint64_t max_retained_bytes = 512 * kMiB;
};

}  // namespace capfs::raft
