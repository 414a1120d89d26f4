#pragma once

#include <functional>

#include "client/client.h"
#include "client/inode_table.h"

namespace capfs {

// A removal on one shard revokes this client's write bits for a file of another shard. On full data
// servers, that flush and the removal would wait for each other.
class RemovalMonitor {
 public:
  using EntryResolver = std::function<Task<Result<EntryResult>>(InodeId, std::string)>;

  RemovalMonitor(EventLoop& loop, InodeTable& inodes, EntryResolver resolve_entry)
      : loop_(loop), inodes_(inodes), resolve_entry_(std::move(resolve_entry)) {}

  // Runs `change`, with which `shard_id` removes or replaces `name` in `parent_id`. If the flush of
  // that file waits for space, this lets the transaction proceed without it. Fails with kNoSpace,
  // without any effect, if the removal stays blocked.
  Task<Result<proto::OperationReply>> run_removal(ShardId shard_id, InodeId parent_id,
                                                  std::string name,
                                                  Task<Result<proto::OperationReply>> change);

 private:
  struct Removal {
    ShardId shard_id = 0;
    InodeId parent_id = 0;
    std::string name;
    Cancellation* cancellation = nullptr;  // May be null. Dangles once `is_finished` is set.
    InodePointer file{};                   // Set once its shard has been permitted to lock it.
    bool is_finished = false;
    bool is_refused = false;
  };

  Task<> start_monitoring(std::shared_ptr<Removal> removal);
  Task<> monitor_removal(std::shared_ptr<Removal> removal);

  EventLoop& loop_;
  InodeTable& inodes_;
  EntryResolver resolve_entry_;
  TaskScope tasks_;
};

}  // namespace capfs
