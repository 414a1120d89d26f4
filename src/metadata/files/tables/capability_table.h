#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/any_invocable.h>

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/copy_on_write.h"
#include "base/ids.h"
#include "base/result.h"
#include "metadata/files/files.pb.h"
#include "protocol/capabilities.h"
#include "protocol/range_set.h"

namespace capfs::files {

// The arrival number of a waiting request, unique within a shard.
using Ticket = uint64_t;

// Session IDs and event sequences are stored in this many bits.
inline constexpr int kCounterBitCount = 48;
inline constexpr uint64_t kMaxCounter = (uint64_t{1} << kCounterBitCount) - 1;

// Appends fields of a SavedFileState to its argument. Runs once, on any thread.
using SectionWriter = absl::AnyInvocable<void(std::string&)>;

struct OutstandingRevoke {
  uint64_t event_sequence = 0;
  CapabilityBits revoked_bits = 0;
  // The holder is removed by the acknowledgement.
  bool is_pin_released = false;
  // Of the holder's last commit during this revoke. Not 0 if its writes are suspended.
  uint64_t final_size = 0;
};

struct OutstandingAttributeQuery {
  uint64_t event_sequence = 0;
  // The answer serves the waiters up to this one, which arrived before the attribute query was
  // sent.
  Ticket last_ticket = 0;
};

// What one session has on one inode. Its existence is the pin.
struct Holder {
  // The bits that the client may use until it acknowledges the revoke.
  CapabilityBits bits = 0;
  // The last event that reported the inode.
  uint64_t report_sequence = 0;
  std::optional<OutstandingRevoke> revoke;
  std::optional<OutstandingAttributeQuery> attribute_query;

  CapabilityBits get_retained_bits() const { return revoke ? bits & ~revoke->revoked_bits : bits; }
  // The bits that delay other sessions. A release does not remove revoked bits from them.
  CapabilityBits get_blocking_bits() const { return revoke ? bits | revoke->revoked_bits : bits; }
};

// Holders and write intents, indexed by session and by inode. It enforces no rule. The holders of
// an inode are grouped by their bits, so a query costs O(log n) plus the size of its result. Both
// indexes are B-trees, which grow without a pause. See journal/shard-scale.md.
class CapabilityTable {
 public:
  std::optional<Holder> find_holder(SessionId session_id, InodeId inode_id) const;
  // An empty `holder` removes the holder. Without kWrite, the intent is removed too.
  void set_holder(SessionId session_id, InodeId inode_id, const std::optional<Holder>& holder);

  // Returns, by inode, the union of all sessions' intents.
  std::map<InodeId, RangeSet> merge_intents() const;
  // Returns the directories on which a session has kCreate.
  std::set<InodeId> list_batch_directories() const;
  // Returns null if the intent is empty.
  const RangeSet* find_intent(SessionId session_id, InodeId inode_id) const;
  // Requires a holder.
  void set_intent(SessionId session_id, InodeId inode_id, RangeSet intent);

  bool is_pinned(InodeId inode_id) const;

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
  std::vector<InodeId> list_inodes(SessionId session_id, size_t max_count = SIZE_MAX) const;
  // The event sequence and inode of each outstanding revoke and attribute query of a session.
  std::map<uint64_t, InodeId> list_outstanding_events(SessionId session_id) const;
  size_t count_holders(SessionId session_id) const;
  size_t get_holder_count() const { return reader_index_.size() + writer_index_.size(); }
  size_t get_outstanding_revoke_count() const { return outstanding_revoke_count_; }

  // Takes time in proportion to the sessions, not the holders.
  SectionWriter capture() const;
  // Requires an empty table. Fails with kCorrupt.
  Result<void> load(const proto::SavedFileState& state);

 private:
  struct Grant {
    uint64_t bits : 64 - kCounterBitCount;
    uint64_t report_sequence : kCounterBitCount;
  };
  // Few holders have a revoke, an attribute query or an intent, so those are stored apart.
  struct SessionHolders {
    absl::btree_map<InodeId, Grant> grants;
    std::map<InodeId, OutstandingRevoke> revokes;
    std::map<InodeId, OutstandingAttributeQuery> attribute_queries;
    std::map<InodeId, RangeSet> intents;
  };
  // The blocking bits, with kRevokedGroupFlag if a revoke is outstanding.
  using Group = uint32_t;
  static constexpr Group kRevokedGroupFlag = kOpenWriter << 1;
  static_assert(kRevokedGroupFlag < (1U << (63 - kCounterBitCount)));
  static constexpr CapabilityBits kReaderBits = kSharedBits | kName | kList | kExecute;
  // The inode, and the group above the session ID.
  using IndexKey = std::pair<InodeId, uint64_t>;
  using Index = absl::btree_set<IndexKey>;

  static IndexKey make_index_key(InodeId inode_id, Group group, SessionId session_id) {
    return {inode_id, (uint64_t{group} << kCounterBitCount) | session_id};
  }
  static bool is_writer_group(Group group) {
    return (group & ~kRevokedGroupFlag & ~kReaderBits) != 0;
  }
  static Group get_group(const Holder& holder);
  static std::optional<Holder> find_session_holder(const SessionHolders& holders, InodeId inode_id);
  static void append_holders(const Index& index, InodeId inode_id, const Filter& filter,
                             std::vector<SessionId>& session_ids);
  static void save_session(const SessionHolders& holders, proto::SavedCapabilities& saved);
  static Result<void> load_session(const proto::SavedCapabilities& saved, SessionHolders& holders);
  const SessionHolders& get_session_holders(SessionId session_id) const;
  Index& get_index(Group group) { return is_writer_group(group) ? writer_index_ : reader_index_; }

  absl::flat_hash_map<SessionId, CopyOnWrite<SessionHolders>> holders_by_session_;
  // Every grant searches for writers. They are few, so their index stays in the CPU cache.
  Index reader_index_;
  Index writer_index_;
  size_t outstanding_revoke_count_ = 0;
};

}  // namespace capfs::files
