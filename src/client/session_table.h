#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/disk.h"
#include "client/client_options.h"
#include "client/session.h"
#include "client/session_file.pb.h"

namespace capfs {

// One Session per shard, opened at first use. It records the open sessions in the cache directory
// and the ClientRecords, so that a restarted client ends them at once and other clients need not
// wait for their leases.
class SessionTable {
 public:
  // Blocks while it reads the record. `config` and `options` must outlive the table.
  SessionTable(EventLoop& loop, RpcEndpoint& endpoint, Disk& disk, Metrics& metrics,
               const ClusterConfig& config, const ClientOptions& options,
               SessionListener& listener);

  // Opens the root shard's session, and those that replace the previous process's.
  void start_sessions();
  // Requires shard_id < kMaxShardCount. The session waits for a topology that has the shard.
  Session& get_session(ShardId shard_id);
  void record_session(ShardId shard_id, const proto::SessionHandle& handle);
  // Session::list_earlier_losses() for all shards.
  Task<Result<std::set<InodeId>>> list_earlier_losses();
  // Session::wait_for_posted_requests() for all shards.
  Task<Result<void>> wait_for_posted_requests();
  // Resumes when the shards know the closed write-once files as closed, or their sessions have
  // ended.
  Task<> wait_for_close_reports();
  // Fails unless each session has a lease, and a later process would find it in the record.
  Result<void> check_inheritable() const;
  void abandon_sessions(std::string_view reason);
  Task<> close_sessions();

 private:
  void store_record();
  Task<> write_record();
  Task<> forget_predecessors(Session* session);

  EventLoop& loop_;
  RpcEndpoint& endpoint_;
  Disk& disk_;
  Metrics& metrics_;
  const ClusterConfig& config_;
  const ClientOptions& options_;
  SessionListener& listener_;
  // The ClientRecords have every use that the previous process has not reported.
  const bool inherits_uses_;
  proto::SessionFile record_;
  bool is_record_stale_ = false;
  bool is_writing_record_ = false;
  Result<void> record_result_;
  RenewalSchedule renewal_schedule_;
  std::map<ShardId, std::atomic<uint64_t>> incarnations_;  // Unused with ClientOptions::records.
  std::map<ShardId, std::unique_ptr<Session>> sessions_;
  TaskScope tasks_;
};

}  // namespace capfs
