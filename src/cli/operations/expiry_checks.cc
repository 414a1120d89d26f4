#include "cli/operations/expiry_checks.h"

#include <sys/stat.h>

#include "protocol/file_use.pb.h"

namespace capfs {
namespace {

// A commit may wait for the space that `expire` frees, or for the creator of a write-once file.
constexpr Duration kCommitTimeout = 15s;

}  // namespace

Result<void> ExpiryChecks::update_uses(std::vector<ScannedEntry>& entries, bool includes_trashed) {
  if (!counts_reads_) return {};
  std::set<ShardId> shard_ids;
  for (const ScannedEntry& entry : entries) {
    const ShardId shard_id = get_shard_id(entry.attributes.inode_id());
    if (!S_ISDIR(entry.attributes.mode()) && !collected_shard_ids_.contains(shard_id)) {
      shard_ids.insert(shard_id);
    }
  }
  if (shard_ids.empty()) return {};
  std::vector<Task<Result<void>>> collections;
  collections.reserve(shard_ids.size());
  for (const ShardId shard_id : shard_ids) collections.push_back(collect_uses(shard_id));
  CAPFS_RETURN_IF_ERROR(
      session_.run(session_.get_administrator().run_concurrently(std::move(collections))));
  collected_shard_ids_.merge(shard_ids);
  return reread_entries(entries, includes_trashed);
}

Result<void> ExpiryChecks::reread_entries(std::vector<ScannedEntry>& entries,
                                          bool includes_trashed) {
  CAPFS_ASSIGN_OR_RETURN(
      entries, session_.run(read_entry_inodes(&session_.get_administrator(), std::move(entries),
                                              includes_trashed)));
  return {};
}

Result<void> ExpiryChecks::commit_changes(std::vector<ScannedEntry>& entries) {
  bool has_writer = false;
  for (const ScannedEntry& entry : entries) {
    if (!entry.has_writer) continue;
    has_writer = true;
    CAPFS_RETURN_IF_ERROR(run_task_and_wait(client_loop_, wait_for_commit(entry.attributes)));
  }
  return has_writer ? reread_entries(entries) : Result<void>();
}

Task<Result<int64_t>> ExpiryChecks::read_start_time_ns() {
  Administrator& administrator = session_.get_administrator();
  int64_t time_ns = administrator.get_loop().get_wall_time_ns();
  proto::CollectUsesRequest request;
  request.set_reads_only_time(true);
  for (ShardId shard_id = 0; shard_id < administrator.get_config().shard_count; ++shard_id) {
    CAPFS_CO_ASSIGN_OR_RETURN(
        const auto response,
        co_await administrator.call_shard<proto::CollectUsesResponse>(shard_id, request));
    time_ns = std::min(time_ns, response.wall_time_ns());
  }
  co_return time_ns;
}

Task<Result<void>> ExpiryChecks::collect_uses(ShardId shard_id) {
  Administrator& administrator = session_.get_administrator();
  TimePoint deadline = administrator.get_loop().get_time() + timeout_;
  proto::CollectUsesRequest request;
  while (true) {
    const auto response =
        co_await administrator.call_shard<proto::CollectUsesResponse>(shard_id, request);
    // The callers take other codes for a change of the scanned entry.
    if (!response) {
      co_return make_error(ErrorCode::kUnavailable, "collect the uses of shard_id={}: {}", shard_id,
                           response.error().message);
    }
    if (response->is_complete()) co_return {};
    request.set_round(response->round());
    const TimePoint now = administrator.get_loop().get_time();
    if (response->awaited_session_id() == 0) deadline = now + timeout_;
    if (now > deadline) {
      co_return make_error(ErrorCode::kTimeout,
                           "session_id={} of shard_id={} has not reported its uses within "
                           "--timeout={}s; see `capfs client list`",
                           response->awaited_session_id(), shard_id, timeout_ / 1s);
    }
  }
}

Task<> ExpiryChecks::revoke_changes(proto::Attributes inode, Promise<bool> outcome) {
  if (S_ISDIR(inode.mode())) {
    const auto page = co_await client_.read_directory(inode.inode_id(), "");
    outcome.set_value(page.has_value());
  } else {
    const auto hold = co_await client_.hold_capability(inode.inode_id(), kSharedBits);
    outcome.set_value(hold.has_value());
  }
}

Task<Result<void>> ExpiryChecks::wait_for_commit(proto::Attributes inode) {
  const Promise<bool> outcome(client_loop_);
  TaskScope tasks;
  tasks.spawn(revoke_changes(inode, outcome));
  if ((co_await outcome.wait_for(kCommitTimeout)).value_or(false)) co_return {};
  co_return make_error(ErrorCode::kBusy, "inode_id={} may have uncommitted changes",
                       inode.inode_id());
}

}  // namespace capfs
