#pragma once

#include <map>

#include "metadata/files/trash/entry_eraser.h"
#include "metadata/files/trash/retention_tracker.h"
#include "metadata/files/trash/shortage_monitor.h"
#include "metadata/files/trash/tree_walk.h"

namespace capfs::files {

// Reviews the expiry of this shard's trash entries, and purges them when they expire or when the
// ShortageMonitor asks. It exists for one term, and the next leader resumes from the stored
// entries. The constructor's arguments must outlive it. See docs/protocol/trash.md.
class TrashPurger {
 public:
  TrashPurger(ReplicaContext& context, const FileState& state, SessionLeader& leader,
              TransactionParticipant& participant, TransactionCoordinator& coordinator);

  // Call after each applied command.
  void handle_effects(const CommandEffects& effects);
  EntryEraser& get_eraser() { return eraser_; }

  // The results may outlive the purger.
  Task<Result<proto::ListEarlyPurgesResponse>> serve_candidates(
      proto::ListEarlyPurgesRequest request);
  Task<Result<proto::PurgeEarlyResponse>> serve_early_purge(proto::PurgeEarlyRequest request);

 private:
  // An entry that is being handled, or whose last attempt has failed.
  struct Attempt {
    TimePoint retry_time = TimePoint::max();
    Duration retry_delay = 0s;
  };

  bool has_trash() const;
  Task<Result<proto::PurgeDirectoryResponse>> call_shard(proto::PurgeDirectoryRequest request);
  Task<> start_purges();
  // Reads the store, and marks the result as running.
  std::vector<PlannedEntry> select_entries();
  // Frees the entry's slot, also during the delay before a retry.
  void finish_attempt(const PlannedEntry& selected, bool needs_retry);
  Task<> handle_files(std::vector<PlannedEntry> files);
  Task<> retain_file(PlannedEntry file, proto::TrashSurvey survey);
  Task<> handle_directory(PlannedEntry directory);
  Task<Result<void>> try_directory_purge(const PlannedEntry* directory);
  // Includes a retention that was on its way to the parent.
  Task<Result<proto::TrashSurvey>> survey_directory(const PlannedEntry* directory,
                                                    proto::SurveyOptions::Measure measure);
  // Fails unless the entry is now in the state PURGING.
  Task<Result<void>> claim_directory(const PlannedEntry* directory, proto::TrashSurvey survey);
  Task<Result<void>> walk_tree(TreeWalk::Mode mode, const proto::DirectoryEntry* root);

  // In early_purge.cc.
  Task<Result<proto::ListEarlyPurgesResponse>> list_candidates(
      proto::ListEarlyPurgesRequest request);
  Task<Result<proto::PurgeEarlyResponse>> purge_candidates(proto::PurgeEarlyRequest request);

  ReplicaContext& context_;
  const FileState& state_;
  EntryEraser eraser_;
  RetentionTracker retention_tracker_;
  std::optional<ShortageMonitor> shortage_monitor_;  // On the root shard.
  std::map<ShardId, ForwardingClient> leaders_;
  std::map<ShardId, TimePoint> shard_retry_times_;  // Until then, calls to it fail at once.
  std::map<std::pair<InodeId, std::string>, Attempt> attempts_;  // By parent and name.
  size_t running_file_count_ = 0;
  size_t running_directory_count_ = 0;
  Condition trash_added_;
  TaskScope tasks_;
};

}  // namespace capfs::files
