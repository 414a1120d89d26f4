#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/copy_on_write.h"
#include "metadata/files/tables/capability_table.h"

namespace capfs::files {

// The scopes that commands with FileCommand::has_unlogged_grants create, so that their replay gives
// the same state. Such a scope ends with its session. All later scopes are holders of kList.
class ScopeTable {
 public:
  // Has no effect beyond a limit per session.
  void add_scope(SessionId session_id, InodeId directory_id);
  void remove_session(SessionId session_id);
  bool has_scope(SessionId session_id, InodeId directory_id) const {
    return serials_.get().contains({directory_id, session_id});
  }
  bool has_any_scope(InodeId directory_id) const;
  // Scopes are numbered from 1, in the order of their creation.
  uint64_t get_last_serial() const { return last_serial_; }
  std::vector<SessionId> list_sessions(InodeId directory_id) const;

  SectionWriter capture() const;
  // Requires an empty table.
  void load(const proto::SavedFileState& state);

 private:
  CopyOnWrite<absl::btree_map<std::pair<InodeId, SessionId>, uint64_t>> serials_;
  absl::flat_hash_map<SessionId, std::vector<InodeId>> directories_by_session_;
  uint64_t last_serial_ = 0;
};

// What the leader grants, together with the pin, without a log entry.
inline constexpr CapabilityBits kUnloggedBits = kSharedBits | kName;

}  // namespace capfs::files
