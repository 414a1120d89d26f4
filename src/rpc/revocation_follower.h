#pragma once

#include "base/disk.h"
#include "rpc/revocation_list.h"

namespace capfs {

// Never returns. Passes the root shard's revocations to `accept_entries`, and then each change.
// Entries that it fails to accept are passed again. The pointers must outlive the task.
Task<> follow_revocations(EventLoop* loop, RpcEndpoint* endpoint, const ClusterConfig* config,
                          Role own_role,
                          std::function<Result<void>(const proto::Revocations&)> accept_entries);

// The revocation list of a data server or a client. It follows the root shard, and keeps a copy on
// `disk`, which is enforced after a restart even if the root shard is down.
class RevocationFollower {
 public:
  // Blocks while it reads the copy. The arguments must outlive the follower.
  RevocationFollower(EventLoop& loop, RpcEndpoint& endpoint, Disk& disk,
                     const ClusterConfig& config, Role own_role = Role::kServer);

  // Enforces the list on `endpoint` too, which must exist as long as the loop runs.
  void add_endpoint(RpcEndpoint& endpoint);

 private:
  Task<> write_copy();

  EventLoop& loop_;
  Disk& disk_;
  const std::string path_;
  const std::shared_ptr<RevocationList> list_ = std::make_shared<RevocationList>();
  std::vector<RpcEndpoint*> endpoints_;
  bool is_writing_ = false;
  TaskScope tasks_;
};

}  // namespace capfs
