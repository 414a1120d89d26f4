#include "metadata/files/trash/entry_eraser.h"

#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "metadata/files/namespace/permission_check.h"
#include "protocol/limits.h"
#include "protocol/trash.h"

namespace capfs::files {
namespace {

// A shard erases at most 40,000 files or 4,000 directories per second.
constexpr Duration kTimePerFile = 25us;
constexpr size_t kTransactionCost = 10;
constexpr uint64_t kMaxLockCount = 64;
// Each acknowledged revoke makes the shard examine all inodes of the waiting lock.
constexpr size_t kMaxPinnedBatchSize = 16;
constexpr uint64_t kMaxRunningTransactionCount = 128;
// Below the timeout of the callers.
constexpr Duration kMaxJobWaitDuration = 1s;
// The ShortageMonitor asks more often while space is short.
constexpr Duration kMaxMeasurementInterval = 5min;

proto::TrashOperation make_erasure(InodeId parent_id, const std::string& name) {
  proto::TrashOperation operation;
  operation.set_action(proto::TrashOperation::ERASE);
  operation.set_parent_id(parent_id);
  operation.set_name(name);
  return operation;
}

}  // namespace

EntryEraser::EntryEraser(ReplicaContext& context, const FileState& state, SessionLeader& leader,
                         TransactionParticipant& participant, TransactionCoordinator& coordinator)
    : context_(context),
      state_(state),
      leader_(leader),
      coordinator_(coordinator),
      records_(context, participant),
      surveyor_(context, state, participant),
      erased_count_(context.get_metrics().add_counter(
          "capfs_shard_purged_entries_total", "Files and directories purged from the trash",
          {{"shard", std::to_string(context.get_shard_id())}})),
      lock_slots_(context.get_loop(), kMaxLockCount),
      transaction_slots_(context.get_loop(), kMaxRunningTransactionCount) {}

void EntryEraser::handle_effects(const CommandEffects& effects) {
  for (const proto::OperationReply& reply : effects.leader_replies) {
    if (const auto item = replies_.extract(reply.request_sequence()))
      item.mapped().set_value(reply);
  }
}

Task<Result<proto::PurgeDirectoryResponse>> EntryEraser::serve_directory(
    proto::PurgeDirectoryRequest request) {
  const auto [position, is_new] =
      jobs_.try_emplace(request.SerializeAsString(), std::make_shared<Job>(context_.get_loop()));
  const std::shared_ptr<Job> job = position->second;
  if (is_new) tasks_.spawn(run_job(std::move(request), job));
  return wait_for_job(job);
}

Task<Result<proto::PurgeDirectoryResponse>> EntryEraser::wait_for_job(std::shared_ptr<Job> job) {
  if (!job->result) co_await job->finished.wait_for(kMaxJobWaitDuration);
  co_return job->result.value_or(make_error(ErrorCode::kBusy, "the purge has not finished"));
}

Task<> EntryEraser::run_job(proto::PurgeDirectoryRequest request, std::shared_ptr<Job> job) {
  if (state_.get_tables().totals.administration().is_restoring()) {
    job->result = make_error(ErrorCode::kBusy, "the shard is being restored");
  } else if (request.has_subdirectory_name()) {
    // After a failure, the tree is not empty, and its purge is repeated.
    std::ignore =
        co_await run_operation(make_erasure(request.directory_id(), request.subdirectory_name()));
    job->result = proto::PurgeDirectoryResponse();
  } else {
    job->result = co_await process_page(request);
  }
  job->finished.notify_all();
  jobs_.erase(request.SerializeAsString());
}

Task<Result<proto::PurgeDirectoryResponse>> EntryEraser::process_page(
    proto::PurgeDirectoryRequest request) {
  std::vector<PlannedEntry> entries;
  proto::PurgeDirectoryResponse response;
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.run_with_store([&] {
    if (const auto directory = state_.get_namespace().get_inode(request.directory_id())) {
      response.set_data_version(directory->data_version());
    }
    state_.get_namespace().scan_stored_entries(request.directory_id(), request.after_name(),
                                               [&](const proto::DirectoryEntry& entry) {
                                                 entries.push_back({request.directory_id(), entry});
                                                 return entries.size() < kMaxDirectoryPageEntries;
                                               });
  }));
  if (entries.size() == kMaxDirectoryPageEntries) {
    response.set_next_after_name(entries.back().entry.name());
  }
  for (const PlannedEntry& listed : entries) {
    if (S_ISDIR(listed.entry.type())) *response.add_subdirectories() = listed.entry;
  }
  if (!request.has_checked_remover() && !request.has_survey()) {
    std::erase_if(entries, [](const PlannedEntry& listed) { return S_ISDIR(listed.entry.type()); });
    co_await erase_files(std::move(entries));
    co_return response;
  }
  co_await wait_for_rate(1 + (entries.size() / kTransactionCost));
  if (request.has_survey()) {
    CAPFS_CO_ASSIGN_OR_RETURN(*response.mutable_survey(),
                              co_await surveyor_.survey_page(request, std::move(entries)));
    co_return response;
  }
  // The removal of a trash entry was already permitted, but not the end of its retention.
  std::erase_if(entries, [&request](const PlannedEntry& listed) {
    return listed.entry.has_trash() &&
           (!request.checks_trash_entries() ||
            listed.entry.trash().state() == proto::TrashRecord::PURGING);
  });
  const Result<void> check = co_await check_entries(request.checked_remover(), std::move(entries));
  if (has_error(check, ErrorCode::kPermissionDenied) ||
      has_error(check, ErrorCode::kNotPermitted)) {
    response.set_refusal(check.error().message);
  } else {
    CAPFS_CO_RETURN_IF_ERROR(check);
  }
  co_return response;
}

Task<Result<void>> EntryEraser::check_entries(proto::Remover remover,
                                              std::vector<PlannedEntry> entries) {
  if (entries.empty()) co_return {};
  CAPFS_CO_ASSIGN_OR_RETURN(const proto::Attributes directory,
                            co_await records_.read_inode(entries.front().parent_id));
  CAPFS_CO_RETURN_IF_ERROR(check_removal_permission(remover, directory, /*child=*/nullptr));
  for (const PlannedEntry& listed : entries) {
    if (listed.entry.has_trash() && !is_visible_to_user(listed.entry.trash(), remover)) {
      co_return make_error(ErrorCode::kPermissionDenied,
                           "uid={} has neither removed nor owns the trash entry of inode_id={}",
                           remover.uid(), listed.entry.inode_id());
    }
    if ((directory.mode() & S_ISVTX) == 0) continue;
    CAPFS_CO_ASSIGN_OR_RETURN(const proto::Attributes child,
                              co_await records_.read_inode(listed.entry.inode_id()));
    CAPFS_CO_RETURN_IF_ERROR(check_removal_permission(remover, directory, &child));
  }
  co_return {};
}

Task<> EntryEraser::erase_files(std::vector<PlannedEntry> files) {
  std::vector<Task<>> erasures;
  std::vector<PlannedEntry> pinned_batch;
  std::vector<PlannedEntry> unpinned_batch;
  std::set<InodeId> batched_ids;
  for (PlannedEntry& file : files) {
    const InodeId inode_id = file.entry.inode_id();
    if (get_shard_id(inode_id) != context_.get_shard_id() || !batched_ids.insert(inode_id).second) {
      erasures.push_back(erase_by_transaction(std::move(file)));
      continue;
    }
    const bool is_pinned = state_.get_tables().capabilities.is_pinned(inode_id);
    std::vector<PlannedEntry>& batch = is_pinned ? pinned_batch : unpinned_batch;
    batch.push_back(std::move(file));
    if (batch.size() == (is_pinned ? kMaxPinnedBatchSize : kMaxLockedRecordCount)) {
      erasures.push_back(erase_under_one_lock(std::exchange(batch, {})));
    }
  }
  for (std::vector<PlannedEntry>* batch : {&pinned_batch, &unpinned_batch}) {
    if (!batch->empty()) erasures.push_back(erase_under_one_lock(std::move(*batch)));
  }
  co_await wait_for_all(context_.get_loop(), std::move(erasures));
  orphan_ids_.merge(batched_ids);
  std::erase_if(orphan_ids_,
                [this](InodeId inode_id) { return !state_.get_namespace().is_orphan(inode_id); });
}

Task<Result<uint64_t>> EntryEraser::measure_orphans() {
  const TimePoint now = context_.get_loop().get_time();
  if (now >= shortage_end_time_) orphan_ids_.clear();
  shortage_end_time_ = now + kMaxMeasurementInterval;
  uint64_t total_bytes = 0;
  // An erasure may change the set meanwhile.
  const std::set<InodeId> inode_ids = orphan_ids_;
  for (const InodeId inode_id : inode_ids) {
    CAPFS_CO_ASSIGN_OR_RETURN(
        const uint64_t byte_count,
        co_await surveyor_.measure_file(inode_id, proto::SurveyOptions::EXCLUSIVE_BYTES));
    total_bytes += byte_count;
  }
  co_return total_bytes;
}

Task<> EntryEraser::erase_under_one_lock(std::vector<PlannedEntry> files) {
  const Semaphore::Permit permit = co_await lock_slots_.acquire();
  co_await wait_for_rate(files.size());
  proto::LockSet lock_set;
  for (const PlannedEntry& file : files) {
    proto::EntryKey& key = *lock_set.add_entries();
    key.set_parent_id(file.parent_id);
    key.set_name(file.entry.name());
    lock_set.add_inode_ids(file.entry.inode_id());
    lock_set.add_unlinked_file_ids(file.entry.inode_id());
  }
  int erased_count = 0;
  co_await coordinator_.run_local_change(std::move(lock_set), [&] {
    proto::ShardChanges changes;
    proto::SessionRequest request;
    for (const PlannedEntry& file : files) {
      *request.mutable_trash() = make_erasure(file.parent_id, file.entry.name());
      const TransactionPlan plan = plan_transaction(state_.get_namespace(), request);
      if (plan.shards.empty() || plan.reply.inode_id() != file.entry.inode_id()) continue;
      changes.MergeFrom(plan.shards.front().changes);
    }
    erased_count = changes.entries_size();
    return changes;
  });
  erased_count_.Increment(erased_count);
}

Task<> EntryEraser::erase_by_transaction(PlannedEntry file) {
  // A transaction would keep its slot for as long as the file's shard is unavailable.
  if (has_error(co_await records_.read_inode(file.entry.inode_id()), ErrorCode::kOverloaded)) {
    co_return;
  }
  std::ignore = co_await run_operation(make_erasure(file.parent_id, file.entry.name()));
}

Task<Result<void>> EntryEraser::run_operation(proto::TrashOperation operation) {
  const Semaphore::Permit permit = co_await transaction_slots_.acquire();
  co_await wait_for_rate(kTransactionCost);
  // A transaction of an earlier term may still finish.
  const uint64_t sequence = context_.get_loop().generate_random();
  proto::FileCommand::Step step;
  step.mutable_leader_request()->set_sequence(sequence);
  *step.mutable_leader_request()->mutable_trash() = operation;
  CAPFS_CO_RETURN_IF_ERROR(leader_.queue_step(step));
  const Promise<proto::OperationReply> promise(context_.get_loop());
  replies_.emplace(sequence, promise);
  const proto::OperationReply reply = co_await promise.wait();
  if (reply.error_code() != 0) {
    co_return make_error(static_cast<ErrorCode>(reply.error_code()), "{}", reply.error_message());
  }
  if (operation.action() == proto::TrashOperation::ERASE) erased_count_.Increment();
  co_return {};
}

Task<> EntryEraser::wait_for_rate(size_t cost) {
  const TimePoint now = context_.get_loop().get_time();
  const TimePoint start_time = std::max(now, next_work_time_);
  next_work_time_ = start_time + (kTimePerFile * static_cast<int64_t>(cost));
  if (start_time > now) co_await sleep_for(context_.get_loop(), start_time - now);
}

}  // namespace capfs::files
