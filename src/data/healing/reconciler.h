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
  // True if this server has been complete since it last joined the copyset.
  bool has_all_writes(CopysetId copyset_id) const;
  void append_reports(proto::HeartbeatResponse& response) const;

 private:
  struct CopysetProgress {
    uint64_t reconciled_epoch = 0;
    uint64_t lost_chunk_count = 0;
    bool lacks_sources = false;
    // The latest `reconciled_epoch` for which no source was lacking.
    uint64_t covered_epoch = 0;
    // The copyset's epoch at the last pass, and a version of the map that has this epoch.
    uint64_t copyset_epoch = 0;
    uint64_t map_version = 0;
    // While chunks are lost or sources are lacking, the search is repeated with a growing delay.
    TimePoint retry_time;
    Duration retry_delay{};
  };

  // The outcome of copying the chunks of one server.
  struct Listing {
    uint64_t damaged_count = 0;     // Needed chunks that have no intact copy.
    bool has_absent_chunk = false;  // No active member has it.
    bool has_all_writes = true;
  };

  bool needs_reconciliation(CopysetId copyset_id) const;
  // True if this server has joined the copyset as a spare, or as the destination of a move.
  bool needs_backfill(CopysetId copyset_id) const;
  // Reconciles one copyset at a time. A backfill can take hours, so those have a task of their own.
  Task<> run_reconciliation(bool handles_backfills);
  Task<Result<void>> reconcile_copyset(CopysetId copyset_id);
  // True if a client may still commit a chunk that it sends under a map below `map_version`.
  Task<Result<bool>> query_older_chunks(uint64_t map_version);
  // True if this server, which has listed the active members of `map`, also has the chunks of every
  // other server that may have stored some.
  Task<bool> check_other_servers(ClusterMapPointer map, CopysetId copyset_id);
  Task<Result<Listing>> copy_from_member(CopysetId copyset_id, uint64_t epoch,
                                         ServerIndex server_index);
  // Returns the number of chunks that are needed but have no intact copy.
  Task<Result<uint64_t>> copy_referenced_chunks(CopysetId copyset_id, ShardId shard_id);
  Task<> run_damage_repair();

  ServerContext& context_;
  ShardQueries& queries_;
  ChunkCopier copier_;
  std::map<CopysetId, CopysetProgress> progress_;
  std::set<ChunkKey> unrepairable_keys_;
  std::set<CopysetId> reconciling_ids_;
  uint64_t pass_request_count_ = 0;
  Condition pass_requested_;
  TaskScope tasks_;
};

}  // namespace capfs
