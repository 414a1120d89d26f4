#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "metadata/files/files.pb.h"
#include "protocol/capabilities.h"
#include "protocol/range_set.h"

namespace capfs::files {

// The arrival number of a waiting request, unique within a shard.
using Ticket = uint64_t;

struct OutstandingRevoke {
  uint64_t event_sequence = 0;
  CapabilityBits revoked_bits = 0;
  // The holder is removed by the acknowledgement.
  bool is_pin_released = false;
};

struct OutstandingGlimpse {
  uint64_t event_sequence = 0;
  // The answer serves the waiters up to this one, which arrived before the glimpse was sent.
  Ticket last_ticket = 0;
};

// What one session has on one inode. Its existence is the pin.
struct Holder {
  // The bits that the client may use until it acknowledges the revoke.
  CapabilityBits bits = 0;
  // The last event that reported the inode.
  uint64_t report_sequence = 0;
  std::optional<OutstandingRevoke> revoke;
  std::optional<OutstandingGlimpse> glimpse;

  CapabilityBits get_retained_bits() const { return revoke ? bits & ~revoke->revoked_bits : bits; }
  // The bits that delay other sessions. A release does not remove revoked bits from them.
  CapabilityBits get_blocking_bits() const { return revoke ? bits | revoke->revoked_bits : bits; }
};

// Holders and write intents, indexed by session and by inode. It enforces no rule. The holders of
// an inode are grouped by their bits, so a query costs O(log n) plus the size of its result.
class CapabilityTable {
 public:
  std::optional<Holder> find_holder(SessionId session_id, InodeId inode_id) const;
  // An empty `holder` removes the holder. Without kWrite, the intent is removed too.
  void set_holder(SessionId session_id, InodeId inode_id, const std::optional<Holder>& holder);

  // Returns null if the intent is empty.
  const RangeSet* find_intent(SessionId session_id, InodeId inode_id) const;
  // Requires a holder.
  void set_intent(SessionId session_id, InodeId inode_id, RangeSet intent);

  bool is_pinned(InodeId inode_id) const { return groups_by_inode_.contains(inode_id); }

  struct Filter {
    // Selects holders with any of these blocking bits. 0 selects every holder.
    CapabilityBits any_bits = 0;
    SessionId excluded_session_id = 0;
    bool excludes_revoked = false;
    size_t max_count = SIZE_MAX;
  };
  std::vector<SessionId> find_holders(InodeId inode_id, const Filter& filter) const;
  // Tests whether a session other than `session_id` has any of the blocking bits `bits`.
  bool has_other_holder(InodeId inode_id, SessionId session_id, CapabilityBits bits) const;

  // The inodes that a session has pinned, in ascending order.
  std::vector<InodeId> list_inodes(SessionId session_id) const;
  // The event sequence and inode of each outstanding revoke and glimpse of a session.
  std::map<uint64_t, InodeId> list_outstanding_events(SessionId session_id) const;
  size_t count_holders(SessionId session_id) const;
  size_t get_holder_count() const { return holder_count_; }

  void save(proto::SavedFileState& state) const;
  // Requires an empty table. Fails with kCorrupt.
  Result<void> load(const proto::SavedFileState& state);

 private:
  struct Grant {
    CapabilityBits bits = 0;
    uint64_t report_sequence = 0;
  };
  // Few holders have a revoke, a glimpse or an intent, so those are stored apart.
  struct SessionHolders {
    std::map<InodeId, Grant> grants;
    std::map<InodeId, OutstandingRevoke> revokes;
    std::map<InodeId, OutstandingGlimpse> glimpses;
    std::map<InodeId, RangeSet> intents;
  };
  // The blocking bits, with kRevokedGroupFlag if a revoke is outstanding.
  using Group = uint32_t;
  static constexpr Group kRevokedGroupFlag = kAllBits + 1;

  static Group get_group(const Holder& holder);
  const SessionHolders& get_session_holders(SessionId session_id) const;
  Result<void> load_session(const proto::SavedCapabilities& saved);

  std::map<SessionId, SessionHolders> holders_by_session_;
  std::map<InodeId, std::set<std::pair<Group, SessionId>>> groups_by_inode_;
  size_t holder_count_ = 0;
};

}  // namespace capfs::files
