#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/copy_on_write.h"
#include "metadata/files/tables/capability_table.h"

namespace capfs::files {

// The logged superset of the unlogged holders. A session with a scope on a directory may hold
// kUnloggedBits, and the pin, on each file whose scope_id is that directory. A scope ends with its
// session. Empty unless ClusterConfig::has_unlogged_grants is set.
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
  std::vector<SessionId> list_sessions(InodeId directory_id, uint64_t max_serial) const;

  SectionWriter capture() const;
  // Requires an empty table.
  void load(const proto::SavedFileState& state);

 private:
  CopyOnWrite<absl::btree_map<std::pair<InodeId, SessionId>, uint64_t>> serials_;
  absl::flat_hash_map<SessionId, std::vector<InodeId>> directories_by_session_;
  uint64_t last_serial_ = 0;
};

inline constexpr CapabilityBits kUnloggedBits = kSharedBits | kName;

}  // namespace capfs::files
