#pragma once

// The shard's side of batched creates. A session with kCreate on a directory reports creates as
// successful before they are logged, so the bit is also its write intent for the directory.

#include "metadata/files/state_machine/file_state.h"

namespace capfs::files {

// Returns a directory whose entries or times `request` depends on, and on which a session other
// than `session_id` has kCreate. The request must wait for a revoke.
std::optional<InodeId> find_foreign_batch(const CapabilityTable& capabilities, SessionId session_id,
                                          const proto::SessionRequest& request);

// Makes the directory incomplete, and adds the entry kLostCreatesName. No session may cache the
// directory: call it when a session ends with kCreate, or during a restore.
void record_lost_creates(NamespaceStore& store, const TransactionTable& transactions,
                         InodeId directory_id);

}  // namespace capfs::files
