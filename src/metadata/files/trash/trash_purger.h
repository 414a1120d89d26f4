#pragma once

#include <map>
#include <set>

#include "metadata/files/trash/entry_eraser.h"
#include "metadata/files/trash/tree_walk.h"

namespace capfs::files {

// Purges the trash entries of this shard when they expire, and earlier while the data servers are
// short of space. It exists for one term, and the next leader resumes from the stored entries. The
// constructor's arguments must outlive it. See docs/protocol/trash.md.
class TrashPurger {
 public:
  TrashPurger(ReplicaContext& context, const FileState& state, SessionLeader& leader,
              TransactionParticipant& participant, TransactionCoordinator& coordinator);

  // Call after each applied command.
  void handle_effects(const CommandEffects& effects);
  EntryEraser& get_eraser() { return eraser_; }

 private:
  bool has_trash() const;
  LeaderClient& get_leader(ShardId shard_id);
  Task<proto::PurgeDirectoryResponse> call_shard(proto::PurgeDirectoryRequest request);
  Task<> watch_space();
  Task<> start_purges();
  // Reads the store, and marks the result as running.
  std::vector<PlannedEntry> select_entries();
  Task<> purge_files(std::vector<PlannedEntry> files);
  Task<> purge_directory(PlannedEntry directory);
  Task<Result<void>> try_directory_purge(const PlannedEntry* directory);
  Task<Result<void>> walk_tree(TreeWalk::Mode mode, const proto::DirectoryEntry* root);

  ReplicaContext& context_;
  const FileState& state_;
  EntryEraser eraser_;
  std::map<ShardId, LeaderClient> leaders_;
  std::set<std::pair<InodeId, std::string>> running_entries_;
  size_t running_directory_count_ = 0;
  // How many entries may go before their expiry, until the next check of the space.
  uint64_t early_purge_count_ = 0;
  Condition trash_added_;
  TaskScope tasks_;
};

}  // namespace capfs::files
