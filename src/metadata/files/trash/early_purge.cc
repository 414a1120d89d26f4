// The part of TrashPurger that serves the ShortageMonitor.

#include <sys/stat.h>

#include "metadata/files/trash/trash_purger.h"
#include "protocol/trash.h"

namespace capfs::files {
namespace {

using proto::SurveyOptions;
using proto::TrashRecord;

constexpr size_t kMaxScannedEntryCount = 2048;
constexpr size_t kMaxCandidateCount = 512;
// Below the timeout of the caller. The work continues afterwards.
constexpr Duration kMaxReplyDelay = 25s;

bool is_candidate(const proto::DirectoryEntry& entry) {
  const TrashRecord& record = entry.trash();
  return record.permits_early_purge() && record.state() == TrashRecord::RETAINED &&
         record.expiry_ns() != 0 && !record.is_provisional() &&
         (S_ISREG(entry.type()) || record.tree_bytes() > 0);
}

template <typename Value>
Task<> forward_result(Task<Value> work, Promise<Value> promise) {
  promise.set_value(co_await work);
}

template <typename Value>
Task<Value> wait_for_result(Promise<Value> promise) {
  std::optional<Value> result = co_await promise.wait_for(kMaxReplyDelay);
  if (result) co_return *std::move(result);
  co_return make_error(ErrorCode::kBusy, "the shard has not finished within timeout={}s",
                       kMaxReplyDelay / 1s);
}

// Unlike `work`, the result may outlive `tasks`.
template <typename Value>
Task<Value> run_in_scope(EventLoop& loop, TaskScope& tasks, Task<Value> work) {
  const Promise<Value> promise(loop);
  tasks.spawn(forward_result(std::move(work), promise));
  return wait_for_result(promise);
}

}  // namespace

Task<Result<proto::ListEarlyPurgesResponse>> TrashPurger::serve_candidates(
    proto::ListEarlyPurgesRequest request) {
  return run_in_scope(context_.get_loop(), tasks_, list_candidates(std::move(request)));
}

Task<Result<proto::PurgeEarlyResponse>> TrashPurger::serve_early_purge(
    proto::PurgeEarlyRequest request) {
  return run_in_scope(context_.get_loop(), tasks_, purge_candidates(std::move(request)));
}

Task<Result<proto::ListEarlyPurgesResponse>> TrashPurger::list_candidates(
    proto::ListEarlyPurgesRequest request) {
  proto::ListEarlyPurgesResponse response;
  if (request.after_position().empty()) {
    // Their last close frees these bytes, so no further entry goes for the same shortage.
    CAPFS_CO_ASSIGN_OR_RETURN(const uint64_t orphan_bytes, co_await eraser_.measure_orphans());
    response.set_purging_bytes(orphan_bytes);
  }
  std::vector<PlannedEntry> entries;
  size_t scanned_count = 0;
  const auto add_entry = [&](InodeId parent_id, const proto::DirectoryEntry& entry) {
    if (entry.trash().expiry_ns() == 0) {
      response.set_purging_bytes(response.purging_bytes() + entry.trash().tree_bytes());
    }
    if (is_candidate(entry)) entries.push_back({parent_id, entry});
    if (++scanned_count < kMaxScannedEntryCount && entries.size() < kMaxCandidateCount) return true;
    response.set_next_after_position(NamespaceStore::make_trash_position(parent_id, entry));
    return false;
  };
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.run_with_store(
      [&] { state_.get_namespace().scan_trash_by_expiry(add_entry, request.after_position()); }));
  for (const auto& [parent_id, entry] : entries) {
    uint64_t byte_count = entry.trash().tree_bytes();
    if (S_ISREG(entry.type())) {
      CAPFS_CO_ASSIGN_OR_RETURN(byte_count, co_await eraser_.get_surveyor().measure_file(
                                                entry.inode_id(), SurveyOptions::EXCLUSIVE_BYTES));
    }
    if (byte_count == 0) continue;
    proto::EarlyPurgeCandidate& candidate = *response.add_candidates();
    candidate.set_expiry_ns(entry.trash().expiry_ns());
    candidate.set_parent_id(parent_id);
    candidate.set_name(entry.name());
    candidate.set_byte_count(byte_count);
  }
  co_return response;
}

Task<Result<proto::PurgeEarlyResponse>> TrashPurger::purge_candidates(
    proto::PurgeEarlyRequest request) {
  uint64_t freed_bytes = 0;
  std::vector<PlannedEntry> files;
  for (const proto::EarlyPurgeCandidate& candidate : request.candidates()) {
    PlannedEntry found{.parent_id = candidate.parent_id()};
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.run_with_store([&] {
      found.entry = state_.get_namespace()
                        .find_entry(candidate.parent_id(), candidate.name())
                        .value_or(proto::DirectoryEntry());
    }));
    if (!is_candidate(found.entry)) continue;
    if (!S_ISDIR(found.entry.type())) {
      freed_bytes += candidate.byte_count();
      files.push_back(std::move(found));
      continue;
    }
    CAPFS_CO_ASSIGN_OR_RETURN(const proto::TrashSurvey survey,
                              co_await survey_directory(&found, SurveyOptions::EXCLUSIVE_BYTES));
    if (survey.byte_count() == 0 || survey.explicit_retention_end_ns() != 0) continue;
    if (co_await claim_directory(&found, survey)) freed_bytes += survey.byte_count();
  }
  co_await eraser_.erase_files(std::move(files));
  proto::PurgeEarlyResponse response;
  response.set_freed_bytes(freed_bytes);
  co_return response;
}

}  // namespace capfs::files
