#pragma once

// Read-only checks of what holds between two commands. Each fails with kCorrupt and a message that
// names the first violation.

#include "metadata/files/state_machine/file_state.h"

namespace capfs::files {

// Takes time in proportion to the holders and waiters, and does not read the store.
// - A session with kWrite or kBuffer is the only one with a bit other than kName.
// - kBuffer and an intent need kWrite, and an outstanding attribute query needs kBuffer.
// - Every waiter is blocked, and every revoke or attribute query that it needs is outstanding.
// - Only the session that a granted lock names has bits that conflict with it.
Result<void> check_table_invariants(const FileTables& tables);

// Also scans the whole store.
// - check_tree() succeeds, if this is the only shard.
// - Segments are valid, and within the file size unless detached. The chunk index has exactly
//   their chunks.
// - An inode without links is an orphan and is pinned. Every pinned inode exists.
// - The totals match the records, and no record belongs to a deleted inode.
Result<void> check_invariants(const FileState& state);

// For all shards of a cluster, while no transaction has a decision: link counts, entry types and
// parent IDs match the entries, and every directory has a path to the root.
Result<void> check_tree(const std::vector<const FileState*>& states);

}  // namespace capfs::files
