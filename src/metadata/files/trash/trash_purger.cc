#include "metadata/files/trash/trash_purger.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/text.h"
#include "protocol/trash.h"

namespace capfs::files {
namespace {

using proto::SurveyOptions;
using proto::TrashOperation;
using proto::TrashRecord;

constexpr Duration kIdleScanInterval = 250ms;
constexpr Duration kBusyScanInterval = 20ms;
constexpr Duration kCallTimeout = 3s;
constexpr Duration kCallRetryDelay = 50ms;
// Longer than an election.
constexpr Duration kShardFailureTimeout = 4s;
constexpr Duration kMinRetryDelay = 1s;
constexpr Duration kMaxRetryDelay = 16s;
constexpr size_t kMaxRunningFileCount = 2048;
constexpr size_t kMaxRunningDirectoryCount = 32;
// Of the entries that one scan passes because their kind has no free slot.
constexpr size_t kMaxSkippedCount = 1024;

TrashOperation make_operation(TrashOperation::Action action, const PlannedEntry& selected,
                              proto::TrashSurvey survey = {}) {
  TrashOperation operation;
  operation.set_action(action);
  operation.set_parent_id(selected.parent_id);
  operation.set_name(selected.entry.name());
  *operation.mutable_survey() = std::move(survey);
  return operation;
}

// False once `trash purge` has ended the retention, or the purge has begun.
bool has_retention(const TrashRecord& record) { return record.expiry_ns() != 0; }

}  // namespace

TrashPurger::TrashPurger(ReplicaContext& context, const FileState& state, SessionLeader& leader,
                         TransactionParticipant& participant, TransactionCoordinator& coordinator)
    : context_(context),
      state_(state),
      eraser_(context, state, leader, participant, coordinator),
      retention_tracker_(context, state, leader),
      trash_added_(context.get_loop()) {
  if (context.get_shard_id() == kRootShardId) shortage_monitor_.emplace(context);
  tasks_.spawn(start_purges());
}

void TrashPurger::handle_effects(const CommandEffects& effects) {
  eraser_.handle_effects(effects);
  retention_tracker_.handle_command();
  if (has_trash()) trash_added_.notify_all();
}

bool TrashPurger::has_trash() const {
  return state_.get_namespace().get_totals().trash_entry_count() > 0 &&
         !state_.get_tables().totals.administration().is_restoring();
}

Task<Result<proto::PurgeDirectoryResponse>> TrashPurger::call_shard(
    proto::PurgeDirectoryRequest request) {
  EventLoop& loop = context_.get_loop();
  const ShardId shard_id = get_shard_id(request.directory_id());
  ForwardingClient& leader = leaders_.try_emplace(shard_id, context_, shard_id).first->second;
  for (TimePoint answer_time = loop.get_time(); loop.get_time() >= shard_retry_times_[shard_id];) {
    auto reply =
        co_await leader.call<proto::PurgeDirectoryResponse>(request, {.timeout = kCallTimeout});
    if (reply) co_return std::move(reply->body);
    if (has_error(reply, ErrorCode::kBusy)) answer_time = loop.get_time();
    if (loop.get_time() - answer_time >= kShardFailureTimeout) {
      // With kOverloaded, the shard has answered that it needs another one.
      if (has_error(reply, ErrorCode::kOverloaded)) co_return tl::unexpected(reply.error());
      shard_retry_times_[shard_id] = loop.get_time() + kShardFailureTimeout;
    }
    co_await sleep_for(loop, kCallRetryDelay);
  }
  co_return make_error(ErrorCode::kUnavailable, "shard_id={} is unavailable", shard_id);
}

Task<> TrashPurger::start_purges() {
  while (true) {
    while (!has_trash()) co_await trash_added_.wait();
    const bool is_idle = running_file_count_ + running_directory_count_ == 0;
    co_await sleep_for(context_.get_loop(), is_idle ? kIdleScanInterval : kBusyScanInterval);
    std::vector<PlannedEntry> entries;
    std::ignore = co_await context_.run_with_store([&] { entries = select_entries(); });
    std::vector<PlannedEntry> files;
    for (PlannedEntry& selected : entries) {
      if (S_ISDIR(selected.entry.type())) {
        tasks_.spawn(handle_directory(std::move(selected)));
      } else {
        files.push_back(std::move(selected));
      }
    }
    if (!files.empty()) tasks_.spawn(handle_files(std::move(files)));
  }
}

std::vector<PlannedEntry> TrashPurger::select_entries() {
  const TimePoint now = context_.get_loop().get_time();
  const int64_t now_ns = context_.get_loop().get_wall_time_ns();
  std::vector<PlannedEntry> entries;
  size_t skipped_count = 0;
  state_.get_namespace().scan_trash_by_expiry(
      [&](InodeId parent_id, const proto::DirectoryEntry& entry) {
        if (std::cmp_greater(get_due_time_ns(entry), now_ns)) return false;
        const auto previous = attempts_.find({parent_id, entry.name()});
        if (previous != attempts_.end() && now < previous->second.retry_time) return true;
        const bool is_directory = S_ISDIR(entry.type());
        size_t& running_count = is_directory ? running_directory_count_ : running_file_count_;
        if (running_count == (is_directory ? kMaxRunningDirectoryCount : kMaxRunningFileCount)) {
          return ++skipped_count < kMaxSkippedCount;
        }
        ++running_count;
        attempts_[{parent_id, entry.name()}].retry_time = TimePoint::max();
        entries.push_back({parent_id, entry});
        return true;
      });
  std::erase_if(attempts_,
                [now](const auto& item) { return item.second.retry_time < now - kMinRetryDelay; });
  return entries;
}

void TrashPurger::finish_attempt(const PlannedEntry& selected, bool needs_retry) {
  --(S_ISDIR(selected.entry.type()) ? running_directory_count_ : running_file_count_);
  const auto position = attempts_.find({selected.parent_id, selected.entry.name()});
  if (!needs_retry) {
    attempts_.erase(position);
    return;
  }
  Attempt& attempt = position->second;
  attempt.retry_delay = std::clamp(2 * attempt.retry_delay, kMinRetryDelay, kMaxRetryDelay);
  attempt.retry_time = context_.get_loop().get_time() + attempt.retry_delay;
}

Task<> TrashPurger::handle_files(std::vector<PlannedEntry> files) {
  std::vector<Task<>> changes;
  std::vector<PlannedEntry> expired_files;
  std::map<InodeId, Result<uint32_t>> retentions;  // By parent.
  for (const PlannedEntry& file : files) {
    const TrashRecord& record = file.entry.trash();
    if (!record.is_provisional() || !has_retention(record)) {
      expired_files.push_back(file);
      continue;
    }
    if (!retentions.contains(file.parent_id)) {
      Result<uint32_t> seconds =
          co_await eraser_.get_surveyor().read_eventual_retention(file.parent_id);
      retentions.emplace(file.parent_id, std::move(seconds));
    }
    const Result<uint32_t>& seconds = retentions.at(file.parent_id);
    if (!seconds) continue;
    const uint64_t removal_time_ns = get_removal_time_ns(file.entry.name());
    if (*seconds == 0 && record.expiry_ns() == removal_time_ns) {
      expired_files.push_back(file);
    } else {
      changes.push_back(retain_file(file, make_retention_survey(removal_time_ns, *seconds)));
    }
  }
  changes.push_back(eraser_.erase_files(std::move(expired_files)));
  co_await wait_for_all(context_.get_loop(), std::move(changes));
  std::ignore = co_await context_.run_with_store([&] {
    for (const PlannedEntry& file : files) {
      const auto entry = state_.get_namespace().find_entry(file.parent_id, file.entry.name());
      finish_attempt(file, entry && get_due_time_ns(*entry) == get_due_time_ns(file.entry));
    }
  });
}

Task<> TrashPurger::retain_file(PlannedEntry file, proto::TrashSurvey survey) {
  std::ignore = co_await eraser_.run_operation(
      make_operation(TrashOperation::RETAIN, file, std::move(survey)));
}

Task<> TrashPurger::handle_directory(PlannedEntry directory) {
  const Result<void> result = co_await try_directory_purge(&directory);
  // A process may still create files in the tree, or a shard of it may be unavailable.
  finish_attempt(directory, !result && !has_error(result, ErrorCode::kNotFound) &&
                                !has_error(result, ErrorCode::kPermissionDenied));
}

Task<Result<void>> TrashPurger::try_directory_purge(const PlannedEntry* directory) {
  const TrashRecord& record = directory->entry.trash();
  proto::TrashSurvey survey;
  if (has_retention(record)) {
    const bool needs_size =
        record.is_tree() && record.survey_state() == TrashRecord::SURVEY_PENDING;
    CAPFS_CO_ASSIGN_OR_RETURN(
        survey, co_await survey_directory(directory, needs_size ? SurveyOptions::ALLOCATED_BYTES
                                                                : SurveyOptions::NO_BYTES));
    if (std::cmp_greater(std::max(record.expiry_ns(), survey.retention_end_ns()),
                         context_.get_loop().get_wall_time_ns())) {
      co_return co_await eraser_.run_operation(
          make_operation(TrashOperation::RETAIN, *directory, std::move(survey)));
    }
  }
  if (record.state() != TrashRecord::PURGING) {
    CAPFS_CO_RETURN_IF_ERROR(co_await claim_directory(directory, std::move(survey)));
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await walk_tree(TreeWalk::Mode::kErase, &directory->entry));
  co_return co_await eraser_.run_operation(make_operation(TrashOperation::ERASE, *directory));
}

Task<Result<proto::TrashSurvey>> TrashPurger::survey_directory(const PlannedEntry* directory,
                                                               SurveyOptions::Measure measure) {
  proto::TrashSurvey survey;
  if (directory->entry.trash().is_provisional()) {
    CAPFS_CO_ASSIGN_OR_RETURN(
        const uint32_t seconds,
        co_await eraser_.get_surveyor().read_eventual_retention(directory->parent_id));
    survey = make_retention_survey(get_removal_time_ns(directory->entry.name()), seconds);
  }
  TreeWalk walk(context_.get_loop(), std::bind_front(&TrashPurger::call_shard, this),
                TreeWalk::Mode::kSurvey, directory->entry, measure);
  CAPFS_CO_RETURN_IF_ERROR(co_await walk.visit_directories());
  merge_survey(walk.get_survey(), survey);
  co_return survey;
}

Task<Result<void>> TrashPurger::claim_directory(const PlannedEntry* directory,
                                                proto::TrashSurvey survey) {
  const proto::DirectoryEntry& entry = directory->entry;
  const Result<void> check = co_await walk_tree(TreeWalk::Mode::kCheckPermissions, &entry);
  if (has_error(check, ErrorCode::kBusy)) co_return check;
  TrashOperation operation = make_operation(check ? TrashOperation::CLAIM : TrashOperation::REFUSE,
                                            *directory, std::move(survey));
  *operation.mutable_remover() = get_purging_user(entry.trash());
  // A restore may precede the claim, and none follows it.
  CAPFS_CO_RETURN_IF_ERROR(co_await eraser_.run_operation(std::move(operation)));
  if (!check) {
    spdlog::warn("shard {}: name=\"{}\" in parent_id={} stays in the trash: {}",
                 context_.get_shard_id(), escape_bytes(get_original_name(entry.name())),
                 directory->parent_id, check.error().message);
  }
  co_return check;
}

Task<Result<void>> TrashPurger::walk_tree(TreeWalk::Mode mode, const proto::DirectoryEntry* root) {
  TreeWalk walk(context_.get_loop(), std::bind_front(&TrashPurger::call_shard, this), mode, *root);
  co_return co_await walk.visit_directories();
}

}  // namespace capfs::files
