#pragma once

#include <set>

#include "cli/operations/administrator_session.h"
#include "client/client.h"
#include "metadata/administration/tree_scan.h"

namespace capfs {

// Brings the entries of a scan up to date with what only the clients know: their latest uses, and
// their buffered changes. Its calls block. The constructor's arguments must outlive it.
class ExpiryChecks {
 public:
  // `timeout` limits the wait for a client's report. Without `counts_reads`, no use is collected.
  ExpiryChecks(AdministratorSession& session, SystemEventLoop& client_loop, Client& client,
               bool counts_reads, Duration timeout)
      : session_(session),
        client_loop_(client_loop),
        client_(client),
        counts_reads_(counts_reads),
        timeout_(timeout) {}

  // Returns the least wall time of this machine and the leaders, which no later use precedes.
  Task<Result<int64_t>> read_start_time_ns();
  // Starts a new period. Each shard collects the uses at most once in a period.
  void invalidate_uses() { collected_shard_ids_.clear(); }
  // Makes `entries` cover every use before the current period. Those that are gone are erased.
  Result<void> update_uses(std::vector<ScannedEntry>& entries, bool includes_trashed = false);
  // Reads the inodes of `entries` again. Those that are gone are erased.
  Result<void> reread_entries(std::vector<ScannedEntry>& entries, bool includes_trashed = false);
  // Makes the clients commit their changes to `entries`, and reads those again. Fails with kBusy if
  // a client does not commit.
  Result<void> commit_changes(std::vector<ScannedEntry>& entries);

 private:
  Task<Result<void>> collect_uses(ShardId shard_id);
  // `outcome` is true after a success.
  Task<> revoke_changes(proto::Attributes inode, Promise<bool> outcome);
  Task<Result<void>> wait_for_commit(proto::Attributes inode);

  AdministratorSession& session_;
  SystemEventLoop& client_loop_;
  Client& client_;
  const bool counts_reads_;
  const Duration timeout_;
  std::set<ShardId> collected_shard_ids_;
};

}  // namespace capfs
