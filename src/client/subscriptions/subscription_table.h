#pragma once

#include <memory>

#include "client/subscriptions/file_follower.h"

namespace capfs {

// Polls the shards for the subscriptions of this client, and passes the grants to the FileFollower.
class SubscriptionTable {
 public:
  SubscriptionTable(EventLoop& loop, SessionTable& sessions, FileFollower& follower,
                    const ClusterConfig& config)
      : loop_(loop), sessions_(sessions), follower_(follower), config_(config) {}

  // See Client::subscribe(). Fails with kOverloaded.
  Result<std::shared_ptr<WaitingOpen>> subscribe(InodeId inode_id, bool is_directory,
                                                 const proto::Subscriber* subscriber);
  // Follows a write-once file while `open` waits for its creator.
  void subscribe_for_open(InodeId inode_id, std::weak_ptr<WaitingOpen> open);

 private:
  Task<> run_subscription(proto::PollSubscriptionRequest request, bool is_directory,
                          std::weak_ptr<WaitingOpen> subscription);
  Task<> poll_shard(Session* session, proto::PollSubscriptionRequest request,
                    std::weak_ptr<WaitingOpen> subscription);
  Task<> follow_open(InodeId inode_id, std::weak_ptr<WaitingOpen> open);

  EventLoop& loop_;
  SessionTable& sessions_;
  FileFollower& follower_;
  const ClusterConfig& config_;
  TaskScope subscription_tasks_;
  TaskScope open_tasks_;
};

}  // namespace capfs
