#pragma once

#include <map>

#include "client/session_table.h"
#include "client/write/rename_publisher.h"
#include "protocol/file_use.pb.h"

namespace capfs {

// Tells the shards, in batches, which files this client has opened, has read or keeps open. It
// keeps each use until its shard has confirmed it, or else reports the loss. It does nothing
// without ClientOptions::reports_uses. The constructor's arguments must outlive it.
class UseReporter {
 public:
  UseReporter(EventLoop& loop, RpcEndpoint& endpoint, SessionTable& sessions,
              const RenamePublisher::OpenFiles& open_files, const ClientOptions& options);

  // Also sends the uses that an earlier client of the mount has left in the ClientRecords.
  void start_reports();
  void record_use(InodeId inode_id);
  // Sends what is pending, and waits for at most a second.
  Task<> flush_reports();
  // True if flush_reports() was called, and the shard has confirmed every use.
  bool has_reported_uses(ShardId shard_id) const {
    return is_flushing_ && !pending_reports_.contains(shard_id);
  }

 private:
  struct Report {
    bool is_empty() const { return uses.empty() && !has_lost_uses && round == 0; }

    std::map<InodeId, TimePoint> uses;
    bool has_lost_uses = false;
    uint64_t round = 0;  // Of the UseCollectionNotice that it answers, or 0.
  };

  Report& get_pending_report(ShardId shard_id);
  // Returns the time of the pending use that it replaces, or TimePoint::min().
  TimePoint add_use(InodeId inode_id, TimePoint time);
  void handle_collection(const proto::UseCollectionNotice& notice);
  void record_open_files(std::optional<ShardId> shard_id = std::nullopt);
  Task<> record_open_files_periodically();
  Task<> send_reports(ShardId shard_id);
  // Repeats each request until the shard confirms it. Returns the interval until the next report.
  Task<Duration> send_report(Session* session, Report report);
  Task<> wait_unless_urgent(const Report* report, Duration duration);

  EventLoop& loop_;
  SessionTable& sessions_;
  const RenamePublisher::OpenFiles& open_files_;
  const bool is_enabled_;
  ClientRecords* const records_;
  bool is_flushing_ = false;
  std::map<ShardId, Report> pending_reports_;  // A shard is listed while its send_reports() runs.
  std::map<ShardId, std::pair<SessionId, uint64_t>> last_rounds_;
  Condition changed_;
  TaskScope tasks_;
};

}  // namespace capfs
