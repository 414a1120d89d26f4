#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>

#include "metadata/files/leader/session_leader.h"
#include "protocol/file_use.pb.h"
#include "protocol/shard.pb.h"

namespace capfs::files {

// Knows, for each file, a time after which it was certainly not used. It keeps the last use of
// recently used files in memory, and confirms a use once the stored inode is at most an hour
// behind. See docs/protocol/uses.md. The constructor's arguments must outlive it. Calls fail with
// kNotLeader outside a term.
class UseTracker {
 public:
  UseTracker(ReplicaContext& context, const FileState& state, SessionLeader& leader)
      : context_(context), state_(state), leader_(leader), changed_(context.get_loop()) {}

  void start_term();
  void end_term();
  // Call after each applied command, while the SessionLeader still has the ended sessions' grants.
  void handle_effects(const CommandEffects& effects);

  Task<Result<proto::ReportUsesResponse>> record_uses(RequestContext caller,
                                                      proto::ReportUsesRequest request);
  Task<Result<proto::CollectUsesResponse>> collect_uses(RequestContext caller,
                                                        proto::CollectUsesRequest request);
  // Raises each `use_time_ns` to the last known use, and sets `use_time_bounds_ns`.
  Result<void> add_use_times(proto::ReadInodesResponse& response) const;

 private:
  struct Use {
    int64_t time_ns = 0;
    // No check of the stored inode is needed for a use until this time.
    int64_t covered_time_ns = 0;
  };

  // The files that a session may have used without a report before it ended.
  struct UnreportedUses {
    UnreportedEnd end;
    // Its grants without a log entry are unknown, so the files of its directories count as well.
    bool includes_entries = false;
    std::vector<proto::ScanDirectoryRequest> pending_pages{};
    uint64_t queued_count = 0;  // That of the Term, after the last of these files.
  };

  struct Term {
    // The second is dropped when the first is full.
    absl::flat_hash_map<InodeId, Use> recent_uses;
    absl::flat_hash_map<InodeId, Use> older_uses;
    // The confirmed uses that are not in memory are not later than this.
    int64_t forgotten_time_ns = 0;
    std::deque<InodeId> unchecked_ids;
    // Of all elements of `unchecked_ids` so far, and of those whose step is applied.
    uint64_t queued_count = 0;
    uint64_t checked_count = 0;
    std::deque<UnreportedUses> unreported_uses;
    // For the next step, which is logged even without uses if this is set.
    std::optional<proto::FileCommand::RecordUses> next_record;
    bool is_step_pending = false;
    uint64_t first_round = 0;
    uint64_t last_round = 0;
    absl::flat_hash_map<SessionId, uint64_t> completed_rounds;
    TaskScope tasks;
  };

  Use& get_use(InodeId inode_id);
  void add_use(InodeId inode_id, int64_t time_ns);
  proto::FileCommand::RecordUses& get_next_record();
  // Returns the reporting sessions that have not completed `round`.
  std::vector<SessionId> list_awaited_sessions(uint64_t round) const;
  void start_logging();
  Task<> log_uses();
  // These two read the store. The first moves some `unreported_uses` to `unchecked_ids`.
  void queue_unreported_uses();
  proto::FileCommand::Step make_step();

  ReplicaContext& context_;
  const FileState& state_;
  SessionLeader& leader_;
  uint64_t ended_term_count_ = 0;
  Condition changed_;
  std::unique_ptr<Term> term_;
};

}  // namespace capfs::files
