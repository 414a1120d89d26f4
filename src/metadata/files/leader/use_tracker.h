#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "metadata/files/leader/session_leader.h"
#include "protocol/file_use.pb.h"

namespace capfs::files {

// Keeps the last use of recently used files in memory, and logs it only if the stored inode is more
// than an hour behind. It exists for one term, and the constructor's arguments must outlive it.
class UseTracker {
 public:
  UseTracker(ReplicaContext& context, const FileState& state, SessionLeader& leader)
      : context_(context), state_(state), leader_(leader) {}

  proto::ReportUsesResponse record_uses(const proto::ReportUsesRequest& request);
  // Raises `use_time_ns` to the last known use.
  void add_use_time(proto::Attributes& inode) const;

 private:
  struct Use {
    int64_t time_ns = 0;
    // No check of the stored inode is needed for a use until this time.
    int64_t covered_time_ns = 0;
  };

  Use& get_use(InodeId inode_id);
  Task<> log_uses();
  // Takes some of `unchecked_ids_`, and reads the store.
  proto::FileCommand::Step make_step();

  ReplicaContext& context_;
  const FileState& state_;
  SessionLeader& leader_;
  // The second is dropped when the first is full.
  absl::flat_hash_map<InodeId, Use> recent_uses_;
  absl::flat_hash_map<InodeId, Use> older_uses_;
  std::deque<InodeId> unchecked_ids_;
  TaskScope tasks_;
};

}  // namespace capfs::files
