#pragma once

// The chunk sequences that a session gives up, which lets the data servers collect those chunks.

#include "metadata/files/namespace/namespace_store.h"
#include "metadata/files/tables/session_table.h"

namespace capfs::files {

// Applies the watermark and the released ranges of the untrusted `request`. Ignoring a range only
// delays the collection until the watermark passes it.
void release_chunks(NamespaceStore& store, Session& session, const proto::SessionRequest& request);

// Fails with kInvalidArgument if `commit` names a sequence that `session` has released.
Result<void> check_unreleased_chunks(const Session& session, const proto::CommitOperation& commit);

}  // namespace capfs::files
