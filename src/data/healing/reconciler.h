#pragma once

#include "data/healing/chunk_copier.h"
#include "data/healing/shard_queries.h"
#include "protocol/data.pb.h"

namespace capfs {

// Makes this server a complete replica of its copysets. Whenever any member joins, every active
// member copies what the others have and it lacks. One rule thus covers backfill, replacement,
// empty and old disks, and a power loss of all members. It also replaces damaged chunks.
class Reconciler {
 public:
  Reconciler(ServerContext& context, ShardQueries& queries);

  // Looks for work. Call after each heartbeat, which also paces the retries.
  void request_pass();
  // True if this server has copied the chunks of every member of the current epoch.
  bool is_reconciled(CopysetId copyset_id) const;
  proto::ReplicaCoverage get_coverage(CopysetId copyset_id) const;
  void append_reports(proto::HeartbeatResponse& response) const;

 private:
  struct CopysetProgress {
    uint64_t reconciled_epoch = 0;
    uint64_t lost_chunk_count = 0;
    bool lacks_sources = false;
    // The latest `reconciled_epoch` for which no source was lacking.
    uint64_t covered_epoch = 0;
    // While chunks are lost or sources are lacking, the search is repeated with a growing delay.
    TimePoint retry_time;
    Duration retry_delay{};
  };

  bool needs_reconciliation(CopysetId copyset_id) const;
  Task<> run_reconciliation();
  Task<Result<void>> reconcile_copyset(CopysetId copyset_id);
  // Each returns the number of chunks that are needed but have no intact copy.
  Task<Result<uint64_t>> copy_from_member(CopysetId copyset_id, uint64_t epoch,
                                          ServerIndex server_index,
                                          proto::ReplicaCoverage* coverage);
  Task<Result<uint64_t>> copy_referenced_chunks(CopysetId copyset_id, ShardId shard_id);
  Task<> run_damage_repair();

  ServerContext& context_;
  ShardQueries& queries_;
  ChunkCopier copier_;
  std::map<CopysetId, CopysetProgress> progress_;
  std::set<ChunkKey> unrepairable_keys_;
  bool is_pass_requested_ = false;
  Condition pass_requested_;
  TaskScope tasks_;
};

}  // namespace capfs
