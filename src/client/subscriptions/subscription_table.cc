#include "client/subscriptions/subscription_table.h"

namespace capfs {
namespace {

// Each has one call in progress on every shard, and a connection allows 1,024.
constexpr size_t kMaxSubscriptionCount = 64;
constexpr Duration kCheckInterval = 100ms;
// An open that returns sooner has had no open writer to wait for.
constexpr Duration kMinOpenWait = 20ms;
// After the open has returned, the subscription waits this long for the end of the feed.
constexpr Duration kFeedEndTimeout = 2s;

}  // namespace

Result<std::shared_ptr<WaitingOpen>> SubscriptionTable::subscribe(
    InodeId inode_id, bool is_directory, const proto::Subscriber* subscriber) {
  if (subscription_tasks_.get_task_count() >= kMaxSubscriptionCount) {
    return make_error(ErrorCode::kOverloaded, "subscription_count={} is reached",
                      kMaxSubscriptionCount);
  }
  proto::PollSubscriptionRequest request;
  request.set_inode_id(inode_id);
  if (subscriber != nullptr) *request.mutable_subscriber() = *subscriber;
  auto subscription = std::make_shared<WaitingOpen>();
  subscription_tasks_.spawn(run_subscription(std::move(request), is_directory, subscription));
  return subscription;
}

Task<> SubscriptionTable::run_subscription(proto::PollSubscriptionRequest request,
                                           bool is_directory,
                                           std::weak_ptr<WaitingOpen> subscription) {
  TaskScope polls;
  if (!is_directory) {
    Session& session = sessions_.get_session(get_shard_id(request.inode_id()));
    polls.spawn(poll_shard(&session, request, subscription));
  }
  for (ShardId shard_id = 0; !subscription.expired();) {
    for (; is_directory && shard_id < config_.shard_count; ++shard_id)
      polls.spawn(poll_shard(&sessions_.get_session(shard_id), request, subscription));
    co_await sleep_for(loop_, kCheckInterval);
  }
}

Task<> SubscriptionTable::poll_shard(Session* session, proto::PollSubscriptionRequest request,
                                     std::weak_ptr<WaitingOpen> subscription) {
  while (true) {
    std::ignore = co_await session->wait_for_lease();
    const auto grant = co_await session->query<proto::PollSubscriptionResponse>(request);
    if (subscription.expired()) co_return;
    if (!grant) {
      co_await sleep_for(loop_, kCheckInterval);
      continue;
    }
    request.set_term_id(grant->term_id());
    request.set_sequence(grant->sequence());
    follower_.handle_grant(*session, *grant, subscription.lock());
  }
}

void SubscriptionTable::subscribe_for_open(InodeId inode_id, std::weak_ptr<WaitingOpen> open) {
  open_tasks_.spawn(follow_open(inode_id, std::move(open)));
}

Task<> SubscriptionTable::follow_open(InodeId inode_id, std::weak_ptr<WaitingOpen> open) {
  const auto is_waiting = [&] { return !open.expired() && open.lock()->is_waiting(); };
  co_await sleep_for(loop_, kMinOpenWait);
  if (!is_waiting()) co_return;
  const auto subscription = subscribe(inode_id, /*is_directory=*/false, /*subscriber=*/nullptr);
  while (is_waiting()) co_await sleep_for(loop_, kCheckInterval);
  const TimePoint deadline = loop_.get_time() + kFeedEndTimeout;
  while (!open.expired() && open.lock()->has_returned && follower_.is_following(inode_id) &&
         loop_.get_time() < deadline) {
    co_await sleep_for(loop_, kCheckInterval);
  }
}

}  // namespace capfs
