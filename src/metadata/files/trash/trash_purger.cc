#include "metadata/files/trash/trash_purger.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/text.h"
#include "metadata/files/namespace/trash_plan.h"
#include "protocol/cluster.pb.h"
#include "protocol/trash.h"

namespace capfs::files {
namespace {

constexpr Duration kIdleScanInterval = 250ms;
constexpr Duration kBusyScanInterval = 20ms;
constexpr Duration kSpaceCheckInterval = 1s;
constexpr Duration kCallTimeout = 3s;
constexpr Duration kCallRetryDelay = 50ms;
constexpr Duration kPurgeRetryDelay = 1s;
constexpr size_t kMaxRunningEntryCount = 2048;
constexpr size_t kMaxRunningDirectoryCount = 32;
constexpr uint64_t kMinAvailablePercent = 5;
constexpr uint64_t kMaxEarlyPurgeCount = 65536;

bool is_short_of_space(const proto::GetDataSpaceResponse& space) {
  return space.is_full() ||
         space.available_bytes() < space.total_bytes() / 100 * kMinAvailablePercent;
}

}  // namespace

TrashPurger::TrashPurger(ReplicaContext& context, const FileState& state, SessionLeader& leader,
                         TransactionParticipant& participant, TransactionCoordinator& coordinator)
    : context_(context),
      state_(state),
      eraser_(context, state, leader, participant, coordinator),
      trash_added_(context.get_loop()) {
  tasks_.spawn(watch_space());
  tasks_.spawn(start_purges());
}

void TrashPurger::handle_effects(const CommandEffects& effects) {
  eraser_.handle_effects(effects);
  if (has_trash()) trash_added_.notify_all();
}

bool TrashPurger::has_trash() const {
  return state_.get_namespace().get_totals().trash_entry_count() > 0 &&
         !state_.get_tables().totals.administration().is_restoring();
}

LeaderClient& TrashPurger::get_leader(ShardId shard_id) {
  return leaders_.try_emplace(shard_id, context_.get_endpoint(), context_.get_config(), shard_id)
      .first->second;
}

Task<proto::PurgeDirectoryResponse> TrashPurger::call_shard(proto::PurgeDirectoryRequest request) {
  LeaderClient& leader = get_leader(get_shard_id(request.directory_id()));
  while (true) {
    auto reply =
        co_await leader.call<proto::PurgeDirectoryResponse>(request, {.timeout = kCallTimeout});
    if (reply) co_return std::move(reply->body);
    co_await sleep_for(context_.get_loop(), kCallRetryDelay);
  }
}

Task<> TrashPurger::watch_space() {
  // The size of an entry is unknown, and its space returns with a delay. So the count starts low.
  for (uint64_t step_count = 0;;) {
    while (!has_trash()) {
      step_count = early_purge_count_ = 0;
      co_await trash_added_.wait();
    }
    co_await sleep_for(context_.get_loop(), kSpaceCheckInterval);
    const auto reply = co_await get_leader(kRootShardId)
                           .call<proto::GetDataSpaceResponse>(proto::GetDataSpaceRequest(),
                                                              {.timeout = kCallTimeout});
    if (!reply || !is_short_of_space(reply->body)) {
      step_count = 0;
    } else if (step_count == 0) {
      spdlog::warn("shard {}: purging the trash early, because available_bytes={} of {}",
                   context_.get_shard_id(), reply->body.available_bytes(),
                   reply->body.total_bytes());
      step_count = 1;
    } else if (early_purge_count_ == 0) {
      step_count = std::min(2 * step_count, kMaxEarlyPurgeCount);
    }
    early_purge_count_ = step_count;
  }
}

Task<> TrashPurger::start_purges() {
  while (true) {
    while (!has_trash()) co_await trash_added_.wait();
    co_await sleep_for(context_.get_loop(),
                       running_entries_.empty() ? kIdleScanInterval : kBusyScanInterval);
    std::vector<PlannedEntry> entries;
    std::ignore = co_await context_.run_with_store([&] { entries = select_entries(); });
    std::vector<PlannedEntry> files;
    for (PlannedEntry& selected : entries) {
      if (S_ISDIR(selected.entry.type())) {
        tasks_.spawn(purge_directory(std::move(selected)));
      } else {
        files.push_back(std::move(selected));
      }
    }
    if (!files.empty()) tasks_.spawn(purge_files(std::move(files)));
  }
}

std::vector<PlannedEntry> TrashPurger::select_entries() {
  std::vector<PlannedEntry> entries;
  const auto has_room = [this] {
    return running_entries_.size() < kMaxRunningEntryCount &&
           running_directory_count_ < kMaxRunningDirectoryCount;
  };
  if (!has_room()) return entries;
  const int64_t now_ns = context_.get_loop().get_wall_time_ns();
  state_.get_namespace().scan_trash_by_expiry(
      [&](InodeId parent_id, const proto::DirectoryEntry& entry) {
        const uint64_t expiry_ns = entry.trash().expiry_ns();
        const bool is_early = std::cmp_greater(expiry_ns, now_ns);
        if (expiry_ns == kNoTrashExpiry || (is_early && early_purge_count_ == 0)) return false;
        if (!running_entries_.emplace(parent_id, entry.name()).second) return true;
        if (is_early) --early_purge_count_;
        if (S_ISDIR(entry.type())) ++running_directory_count_;
        entries.push_back({parent_id, entry});
        return has_room();
      });
  return entries;
}

Task<> TrashPurger::purge_files(std::vector<PlannedEntry> files) {
  co_await eraser_.erase_files(files);
  for (const PlannedEntry& file : files)
    running_entries_.erase({file.parent_id, file.entry.name()});
}

Task<> TrashPurger::purge_directory(PlannedEntry directory) {
  const Result<void> result = co_await try_directory_purge(&directory);
  // A process may still create files in the tree.
  if (!result && !has_error(result, ErrorCode::kNotFound)) {
    co_await sleep_for(context_.get_loop(), kPurgeRetryDelay);
  }
  running_entries_.erase({directory.parent_id, directory.entry.name()});
  --running_directory_count_;
}

Task<Result<void>> TrashPurger::try_directory_purge(const PlannedEntry* directory) {
  const proto::DirectoryEntry& entry = directory->entry;
  proto::TrashOperation operation;
  operation.set_parent_id(directory->parent_id);
  operation.set_name(entry.name());
  if (entry.trash().state() != proto::TrashRecord::PURGING) {
    const Result<void> check = co_await walk_tree(TreeWalk::Mode::kCheckPermissions, &entry);
    if (has_error(check, ErrorCode::kBusy)) co_return check;
    operation.set_action(check ? proto::TrashOperation::CLAIM : proto::TrashOperation::REFUSE);
    *operation.mutable_remover() = get_purging_user(entry.trash());
    // A restore may precede the claim, and none follows it.
    CAPFS_CO_RETURN_IF_ERROR(co_await eraser_.run_operation(operation));
    if (!check) {
      spdlog::warn("shard {}: name=\"{}\" in parent_id={} stays in the trash: {}",
                   context_.get_shard_id(), escape_bytes(get_original_name(entry.name())),
                   directory->parent_id, check.error().message);
      co_return {};
    }
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await walk_tree(TreeWalk::Mode::kErase, &entry));
  operation.set_action(proto::TrashOperation::ERASE);
  co_return co_await eraser_.run_operation(std::move(operation));
}

Task<Result<void>> TrashPurger::walk_tree(TreeWalk::Mode mode, const proto::DirectoryEntry* root) {
  TreeWalk walk(context_.get_loop(), std::bind_front(&TrashPurger::call_shard, this), mode, *root);
  co_return co_await walk.visit_directories();
}

}  // namespace capfs::files
