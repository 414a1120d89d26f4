#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "base/buffer.h"

namespace capfs::raft {

// Random and never 0. Names one disk: a replica that starts with an empty disk has a new one.
using ReplicaId = uint64_t;
// A position in the configured server list.
using ServerIndex = uint32_t;
using Term = uint64_t;
using LogIndex = uint64_t;
using ReadId = uint64_t;

// Identifies an entry. The greater of two last positions belongs to the more up-to-date log.
struct LogPosition {
  Term term = 0;
  LogIndex index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

// The values are part of the disk and wire formats.
enum class EntryType : uint8_t { kCommand = 1, kNoOp = 2, kMembership = 3 };

struct Entry {
  Term term = 0;
  LogIndex index = 0;
  EntryType type = EntryType::kCommand;
  Buffer data;
};

struct Member {
  ReplicaId replica_id = 0;
  ServerIndex server_index = 0;
  bool is_voter = false;  // Otherwise a learner.

  bool operator==(const Member&) const = default;
};

// Sorted by replica_id. A learner may share its server with the member that it will replace, but
// two voters never share one.
using Membership = std::vector<Member>;

struct HardState {
  Term term = 0;
  ReplicaId voted_for = 0;

  bool operator==(const HardState&) const = default;
};

// One atomic update of the durable state.
struct LogWrite {
  HardState hard_state;
  // Discard the whole log, which then continues after `previous`.
  bool is_reset = false;
  // `entries` replace everything after this position.
  LogPosition previous;
  std::vector<Entry> entries;
  // Not beyond the last of `entries`.
  LogIndex commit_index = 0;
  // Entries up to this index are covered by a durable snapshot and may be deleted.
  LogIndex compacted_index = 0;
};

// The result of all completed LogWrites.
struct StoredLog {
  ReplicaId replica_id = 0;
  // The identity was created by this process, so the restart rule does not apply.
  bool is_new = false;
  HardState hard_state;
  // The position before the first of `entries`.
  LogPosition base;
  std::vector<Entry> entries;
  // May lag: only the commit of a membership change causes a write of its own.
  LogIndex commit_index = 0;
};

}  // namespace capfs::raft
