#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "metadata/files/state_machine/file_state.h"
#include "protocol/unlogged_grants.h"

namespace capfs::files {

// The grants that the leader has made in its term without a log entry, until their clients declare
// them. Each is covered by a scope. An operation that conflicts with one waits until a LogHolders
// step has made it an ordinary holder. See docs/protocol/lookups.md.
class UnloggedHolders {
 public:
  struct Grant {
    uint64_t serial = 0;
    proto::InodeReport report;
  };

  // Construct it at the start of the Raft term `term`. `state` must outlive the object.
  UnloggedHolders(const FileState& state, uint64_t term);

  uint64_t get_base_serial() const { return make_grant_serial(term_, 0); }
  // Returns the sessions with an undeclared grant of this term, in ascending order.
  std::vector<SessionId> list_holders(InodeId inode_id) const;
  // Returns the files of the session's undeclared grants, or nullopt if an earlier leader may have
  // made one.
  std::optional<std::vector<InodeId>> list_grants(SessionId session_id) const;
  // Returns nullopt if the lookup must be logged.
  std::optional<Grant> grant_file(SessionId session_id, InodeId parent_id,
                                  const proto::Attributes& inode);
  // Returns the LogHolders steps that the applied command needs. Propose them in this term.
  std::vector<proto::FileCommand::Step> handle_effects(const CommandEffects& effects);
  // The same for the requests that were waiting when the term began.
  std::vector<proto::FileCommand::Step> log_awaited_holders();

 private:
  struct SessionGrants {
    uint32_t last_index = 0;
    // Of the latest grants, in the order of their serials.
    std::vector<InodeId> inode_ids;
  };

  void remove_grants(SessionId session_id, uint32_t last_index);
  void log_holders(InodeId inode_id, std::vector<proto::FileCommand::Step>& steps);

  const FileState& state_;
  const uint64_t term_;
  // The sessions that may have, or may still accept, an undeclared grant of an earlier leader.
  absl::flat_hash_set<SessionId> inherited_session_ids_;
  absl::flat_hash_map<SessionId, SessionGrants> grants_by_session_;
  absl::btree_multiset<std::pair<InodeId, SessionId>> grant_index_;
  // The files whose LogHolders step is not yet applied.
  std::set<InodeId> closed_inode_ids_;
};

}  // namespace capfs::files
