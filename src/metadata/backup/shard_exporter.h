#pragma once

#include "metadata/backup/retaining_store.h"
#include "metadata/files/leader/session_leader.h"
#include "metadata/files/state_machine/file_state.h"
#include "metadata/replica/replicated_service.h"
#include "protocol/administration.pb.h"

namespace capfs::files {

// Serves one export at a time: the shard's records at one moment, as if every session had been
// evicted then. The constructor's arguments must outlive it.
class ShardExporter {
 public:
  // `store` is the one that `state` uses.
  ShardExporter(ReplicaContext& context, const FileState& state, SessionLeader& leader,
                RetainingStore& store)
      : context_(context), state_(state), leader_(leader), store_(store) {}

  // `decision_gate` is that of the term's TransactionCoordinator, and must live until end_term().
  void start_term(Semaphore& decision_gate);
  void end_term();

  Task<Result<proto::ControlExportResponse>> control_export(RequestContext caller,
                                                            proto::ControlExportRequest request);
  Task<Result<proto::ReadExportResponse>> read_export(RequestContext caller,
                                                      proto::ReadExportRequest request);

 private:
  struct Export {
    uint64_t backup_id = 0;
    TimePoint deadline;
    bool is_paused = false;
    bool has_resumed = false;
    std::optional<proto::ShardCounters> counters;  // Set by BEGIN.
    std::map<InodeId, RangeSet> intents;
    std::set<InodeId> batch_directory_ids;
    std::set<SessionId> session_ids;
  };

  Task<Result<void>> pause_decisions(uint64_t backup_id);
  Task<Result<void>> suspend_changes(uint64_t backup_id);
  Task<> hold_decision_gate();
  Task<> expire_exports();
  Result<proto::ReadExportResponse> read_page(const proto::ReadExportRequest& request);
  void begin_export(Export& current);
  void end_export();
  Result<void> renew_hold(uint64_t backup_id);
  Result<Export*> get_export(uint64_t backup_id);

  ReplicaContext& context_;
  const FileState& state_;
  SessionLeader& leader_;
  RetainingStore& store_;
  Semaphore* decision_gate_ = nullptr;  // Null outside a term.
  std::unique_ptr<Export> export_;
  TaskScope gate_task_;
  TaskScope expiry_task_;
};

}  // namespace capfs::files
