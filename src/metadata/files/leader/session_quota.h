#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"
#include "base/result.h"
#include "rpc/transport.h"

namespace capfs::files {

// Bounds the sessions that one connection opens or renews during one term. The transport bounds the
// connections of a host, so one host cannot fill the shard's session table.
class SessionQuota {
 public:
  // For a session that is being opened. Fails with kOverloaded.
  Result<void> reserve_slot(ConnectionId connection_id) {
    size_t& slot_count = slot_counts_[connection_id];
    if (slot_count == kMaxSlotCount) {
      return make_error(ErrorCode::kOverloaded, "this connection already has session_count={}",
                        slot_count);
    }
    ++slot_count;
    return {};
  }
  void release_slot(ConnectionId connection_id) {
    if (--slot_counts_.at(connection_id) == 0) slot_counts_.erase(connection_id);
  }

  // Moves the session's slot to `connection_id`. Fails, without any effect, with kOverloaded.
  Result<void> assign_session(SessionId session_id, ConnectionId connection_id) {
    const auto entry = connection_ids_.find(session_id);
    if (entry != connection_ids_.end() && entry->second == connection_id) return {};
    CAPFS_RETURN_IF_ERROR(reserve_slot(connection_id));
    remove_session(session_id);
    connection_ids_.emplace(session_id, connection_id);
    return {};
  }
  void remove_session(SessionId session_id) {
    if (const auto node = connection_ids_.extract(session_id)) release_slot(node.mapped());
  }

 private:
  // A client's session, and a previous one that it could not close.
  static constexpr size_t kMaxSlotCount = 2;

  absl::flat_hash_map<ConnectionId, size_t> slot_counts_;
  absl::flat_hash_map<SessionId, ConnectionId> connection_ids_;
};

}  // namespace capfs::files
