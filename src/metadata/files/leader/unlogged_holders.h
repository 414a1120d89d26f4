#pragma once

#include "metadata/files/state_machine/file_state.h"

namespace capfs::files {

// The holders that the leader has granted in its term without a log entry. Each is covered by a
// scope. An operation that conflicts with one waits until a LogHolders step has made it an ordinary
// holder. `state` must outlive the object. See docs/protocol/sessions.md.
class UnloggedHolders {
 public:
  explicit UnloggedHolders(const FileState& state)
      : state_(state), last_inherited_serial_(state.get_tables().scopes.get_last_serial()) {}

  // Returns the report of the grant, or nullopt if the lookup must be logged.
  std::optional<proto::InodeReport> grant_file(SessionId session_id, InodeId parent_id,
                                               const proto::Attributes& inode);
  // Returns the LogHolders steps that the applied command needs. Propose them in this term.
  std::vector<proto::FileCommand::Step> handle_effects(const CommandEffects& effects);
  // The same for the requests that were waiting when the term began.
  std::vector<proto::FileCommand::Step> log_awaited_holders();

 private:
  void log_holders(InodeId inode_id, std::vector<proto::FileCommand::Step>& steps);

  const FileState& state_;
  // An earlier leader may have made grants under the scopes up to this one, and may still do so.
  uint64_t last_inherited_serial_;
  CapabilityTable holders_;
  // The files whose LogHolders step is not yet applied.
  std::set<InodeId> closed_inode_ids_;
};

}  // namespace capfs::files
