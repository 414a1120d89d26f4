#pragma once

#include <map>
#include <memory>
#include <set>

#include "metadata/access/record_reader.h"
#include "metadata/files/transactions/transaction_coordinator.h"
#include "metadata/files/trash/trash_surveyor.h"
#include "protocol/trash.pb.h"

namespace capfs::files {

// Erases entries of this shard at a limited rate, for the purges of all shards. It exists for one
// term, and the constructor's arguments must outlive it.
class EntryEraser {
 public:
  EntryEraser(ReplicaContext& context, const FileState& state, SessionLeader& leader,
              TransactionParticipant& participant, TransactionCoordinator& coordinator);

  // Call after each applied command.
  void handle_effects(const CommandEffects& effects);

  // The result may outlive the eraser.
  Task<Result<proto::PurgeDirectoryResponse>> serve_directory(proto::PurgeDirectoryRequest request);
  // Takes non-directories, and skips those that have changed or whose shard is unavailable.
  Task<> erase_files(std::vector<PlannedEntry> files);
  Task<Result<void>> run_operation(proto::TrashOperation operation);
  TrashSurveyor& get_surveyor() { return surveyor_; }
  // Call while space is short. Returns the bytes of the files that were erased since the first call
  // of this shortage, and that clients still have open.
  Task<Result<uint64_t>> measure_orphans();

 private:
  // The work for a request, which its repetitions share.
  struct Job {
    explicit Job(EventLoop& loop) : finished(loop) {}

    std::optional<Result<proto::PurgeDirectoryResponse>> result;
    Condition finished;
  };

  static Task<Result<proto::PurgeDirectoryResponse>> wait_for_job(std::shared_ptr<Job> job);
  Task<> run_job(proto::PurgeDirectoryRequest request, std::shared_ptr<Job> job);
  Task<Result<proto::PurgeDirectoryResponse>> process_page(proto::PurgeDirectoryRequest request);
  // Fails with kPermissionDenied or kNotPermitted if `remover` may not erase all `entries`.
  Task<Result<void>> check_entries(proto::Remover remover, std::vector<PlannedEntry> entries);
  // Takes distinct inodes of this shard.
  Task<> erase_under_one_lock(std::vector<PlannedEntry> files);
  Task<> erase_by_transaction(PlannedEntry file);
  Task<> wait_for_rate(size_t cost);

  ReplicaContext& context_;
  const FileState& state_;
  SessionLeader& leader_;
  TransactionCoordinator& coordinator_;
  RecordReader records_;
  TrashSurveyor surveyor_;
  std::set<InodeId> orphan_ids_;  // Erased files that were pinned after the last erasure.
  TimePoint shortage_end_time_ = TimePoint::min();
  Counter& erased_count_;
  Semaphore lock_slots_;
  Semaphore transaction_slots_;
  TimePoint next_work_time_;
  std::map<uint64_t, Promise<proto::OperationReply>> replies_;  // By request sequence.
  std::map<std::string, std::shared_ptr<Job>> jobs_;            // By serialized request.
  TaskScope tasks_;
};

}  // namespace capfs::files
