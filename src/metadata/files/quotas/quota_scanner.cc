#include "metadata/files/quotas/quota_scanner.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/files/namespace/quota_inheritance.h"
#include "protocol/quota.h"

namespace capfs::files {
namespace {

// The limits of one round, which bound the delay of other commands.
constexpr size_t kMaxEntryCount = 512;
constexpr size_t kMaxDirectoryCount = 128;
constexpr Duration kMaxPause = 50ms;
constexpr Duration kCallTimeout = 5s;
constexpr Duration kRetryDelay = 100ms;
constexpr uint64_t kFailedRoundsPerWarning = 100;

}  // namespace

QuotaScanner::QuotaScanner(ReplicaContext& context, const FileState& state, QuotaProposer& proposer)
    : context_(context), state_(state), proposer_(proposer), scan_needed_(context.get_loop()) {
  tasks_.spawn(run_rounds());
}

void QuotaScanner::handle_command() {
  if (has_pending_scans()) scan_needed_.notify_all();
}

bool QuotaScanner::has_pending_scans() const {
  return state_.get_namespace().get_totals().pending_quota_scan_count() > 0 &&
         !state_.get_tables().totals.administration().is_restoring();
}

Task<> QuotaScanner::run_rounds() {
  EventLoop& loop = context_.get_loop();
  for (uint64_t failed_round_count = 0;;) {
    // A store access must not begin inside start_leading().
    do {
      co_await (has_pending_scans() ? yield_to_loop(loop) : scan_needed_.wait());
    } while (!has_pending_scans());
    const TimePoint start_time = loop.get_time();
    const Result<void> result = co_await run_round();
    if (!result && ++failed_round_count % kFailedRoundsPerWarning == 0) {
      spdlog::warn("shard {}: cannot count the usage of a quota: {}", context_.get_shard_id(),
                   result.error().format());
    }
    // The pause lets a slower follower catch up.
    const Duration pause = std::min<Duration>((loop.get_time() - start_time) / 2, kMaxPause);
    co_await sleep_for(loop, result ? pause : kRetryDelay);
  }
}

Task<Result<void>> QuotaScanner::run_round() {
  CAPFS_CO_ASSIGN_OR_RETURN(Round round,
                            co_await context_.query_store([this] { return plan_round(); }));
  Result<void> result;
  std::vector<Task<>> calls;
  calls.reserve(round.requests.size());
  for (auto& [shard_id, request] : round.requests) {
    calls.push_back(send_request(shard_id, std::move(request), &result));
  }
  co_await wait_for_all(context_.get_loop(), std::move(calls));
  CAPFS_CO_RETURN_IF_ERROR(result);
  if (!round.completion.finished_scans().empty()) {
    CAPFS_CO_RETURN_IF_ERROR(co_await proposer_.apply_change(std::move(round.completion)));
  }
  cursor_ = std::move(round.next_cursor);
  co_return Result<void>();
}

Result<QuotaScanner::Round> QuotaScanner::plan_round() const {
  const NamespaceStore& store = state_.get_namespace();
  std::vector<InodeId> directory_ids;
  store.scan_quota_scans(cursor_.directory_id, [&](InodeId directory_id) {
    directory_ids.push_back(directory_id);
    return directory_ids.size() < kMaxDirectoryCount;
  });
  // After the last directory, the cursor returns to the first.
  Round round;
  size_t entry_count = 0;
  for (const InodeId directory_id : directory_ids) {
    CAPFS_ASSIGN_OR_RETURN(const proto::Attributes directory, store.get_inode(directory_id));
    const proto::InheritedQuotas quotas =
        make_inherited_quotas(directory).value_or(proto::InheritedQuotas());
    const uint64_t scan_id = directory.directory_quota().scan_id();
    const bool is_resumed = directory_id == cursor_.directory_id && scan_id == cursor_.scan_id;
    round.next_cursor = {directory_id, scan_id, ""};
    const auto add_child = [&](const proto::DirectoryEntry& entry) {
      auto& groups = *round.requests[get_shard_id(entry.inode_id())].mutable_groups();
      if (groups.empty() || groups.rbegin()->quotas().directory_id() != directory_id) {
        *groups.Add()->mutable_quotas() = quotas;
        groups.rbegin()->set_trash_retention_seconds(get_scan_retention(store, directory));
      }
      groups.rbegin()->add_inode_ids(entry.inode_id());
      round.next_cursor.after_name = entry.name();
      return ++entry_count < kMaxEntryCount;
    };
    store.scan_entries(directory_id, is_resumed ? cursor_.after_name : "", add_child);
    if (entry_count == kMaxEntryCount) break;
    proto::QuotaChange::FinishedScan& scan = *round.completion.add_finished_scans();
    scan.set_directory_id(directory_id);
    scan.set_scan_id(scan_id);
    round.next_cursor = {.directory_id = directory_id + 1};
  }
  return round;
}

Task<> QuotaScanner::send_request(ShardId shard_id, proto::InheritQuotasRequest request,
                                  Result<void>* result) {
  if (shard_id == context_.get_shard_id()) {
    Result<void> outcome = co_await proposer_.inherit_quotas(std::move(request));
    if (!outcome) *result = std::move(outcome);
    co_return;
  }
  ForwardingClient& shard = shards_.try_emplace(shard_id, context_, shard_id).first->second;
  const auto reply = co_await shard.call<proto::ChangeQuotasResponse>(std::move(request),
                                                                      {.timeout = kCallTimeout});
  if (!reply) *result = tl::unexpected(reply.error());
}

}  // namespace capfs::files
