#pragma once

#include "metadata/files/leader/session_leader.h"
#include "metadata/files/quotas/quota_metrics.h"
#include "metadata/replica/forwarding_client.h"

namespace capfs::files {

// Obtains the usage of all quotas in the cluster: the root shard's leader from all shards, and
// another leader from that one. While the shard has a share in a quota, it does so periodically,
// and passes the exhausted quotas to `leader`. The constructor's arguments must outlive it.
class QuotaUsageCollector {
 public:
  QuotaUsageCollector(ReplicaContext& context, const FileState& state, SessionLeader& leader);

  void start_term();
  void end_term();
  // Call after each applied command.
  void handle_command();

  // Linearizable.
  Task<Result<proto::QuotaReport>> read_own_usage();
  // Waits for a collection that begins after this call, unless `accepts_recent_sums` and one is
  // recent. Concurrent callers share it. Fails with kNotLeader.
  Task<Result<void>> refresh_sums(bool accepts_recent_sums);
  const proto::QuotaReport& get_sums() const { return sums_; }

 private:
  bool has_quotas() const { return !state_.get_namespace().get_totals().quotas().empty(); }
  Task<> refresh_periodically();
  Task<> run_collection();
  Task<> fetch_report(ShardId shard_id, proto::GetQuotaUsageRequest request);
  void publish_sums();

  ReplicaContext& context_;
  const FileState& state_;
  SessionLeader& leader_;
  QuotaMetrics metrics_;
  std::map<ShardId, ForwardingClient> shards_;
  // The last answer of each queried shard, which is partial if a later call has failed.
  std::map<ShardId, proto::QuotaReport> reports_;
  proto::QuotaReport sums_;
  std::optional<TimePoint> sums_time_;  // When their collection began.
  bool is_collecting_ = false;
  bool needs_current_sums_ = false;
  uint64_t started_count_ = 0;
  uint64_t finished_count_ = 0;
  Condition quota_added_;
  Condition collection_ended_;
  TaskScope term_tasks_;
};

}  // namespace capfs::files
