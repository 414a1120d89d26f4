#pragma once

#include <map>

#include "client/session_table.h"
#include "client/write/rename_publisher.h"

namespace capfs {

// Tells the shards, in batches, which files this client has opened, has read or keeps open. It does
// nothing without ClientOptions::reports_uses. The constructor's arguments must outlive it.
class UseReporter {
 public:
  UseReporter(EventLoop& loop, SessionTable& sessions, const RenamePublisher::OpenFiles& open_files,
              const ClientOptions& options)
      : loop_(loop),
        sessions_(sessions),
        open_files_(open_files),
        is_enabled_(options.reports_uses),
        records_(options.records),
        changed_(loop) {}

  // Also sends the uses that an earlier client of the mount has left in the ClientRecords.
  void start_reports();
  void record_use(InodeId inode_id);
  // Sends what is pending, and waits for at most a second.
  Task<> flush_reports();

 private:
  using Uses = std::map<InodeId, TimePoint>;

  // Returns the time of the pending use that it replaces, or TimePoint::min().
  TimePoint add_use(InodeId inode_id, TimePoint time);
  Task<> record_open_files();
  Task<> send_reports(ShardId shard_id);
  Task<> wait_unless_flushing(Duration duration);

  EventLoop& loop_;
  SessionTable& sessions_;
  const RenamePublisher::OpenFiles& open_files_;
  const bool is_enabled_;
  ClientRecords* const records_;
  bool is_flushing_ = false;
  std::map<ShardId, Uses> pending_uses_;  // A shard is listed while its send_reports() runs.
  Condition changed_;
  TaskScope tasks_;
};

}  // namespace capfs
