#include "rpc/revocation_follower.h"

#include <spdlog/spdlog.h>

#include "base/backoff.h"
#include "rpc/leader_client.h"

namespace capfs {
namespace {

constexpr uint32_t kCopyMagic = 0x56524643;  // "CFRV"
constexpr uint32_t kCopyFormatVersion = 1;
constexpr Duration kReplyTimeout = 3s;
constexpr Duration kRetryDelay = 1s;
// The calls of all workers fail together, and their repetition would delay the election.
constexpr Duration kMinWorkerFailoverDelay = 2s;
constexpr Duration kWorkerFailoverJitter = 4s;
constexpr Duration kWriteRetryDelay = 10s;

Task<Result<Reply<proto::Revocations>>> answer_query(std::shared_ptr<const RevocationList> list,
                                                     RequestContext /*caller*/,
                                                     proto::GetRevocationsRequest request) {
  co_return Reply<proto::Revocations>{.body = list->answer_query(request)};
}

}  // namespace

Task<> follow_revocations(EventLoop* loop, RpcEndpoint* endpoint, const ClusterConfig* config,
                          Role own_role,
                          std::function<Result<void>(const proto::Revocations&)> accept_entries) {
  co_await yield_to_loop(*loop);
  LeaderClient root_shard(*endpoint, *config, kRootShardId);
  if (own_role == Role::kWorker) {
    root_shard.set_long_poll_failover_delay(kMinWorkerFailoverDelay +
                                            generate_jitter(*loop, kWorkerFailoverJitter));
  }
  proto::WatchRevocationsRequest request;
  while (true) {
    const auto reply = co_await root_shard.call<proto::WatchRevocationsResponse>(
        request, {.timeout = get_revocation_watch_duration(own_role) + kReplyTimeout});
    if (reply && reply->body.revocations().entries().empty()) continue;
    if (reply && accept_entries(reply->body.revocations())) {
      request.set_incarnation(reply->body.incarnation());
      request.set_known_version(reply->body.revocations().entries().rbegin()->version());
    } else {
      co_await sleep_for(*loop, kRetryDelay);
    }
  }
}

RevocationFollower::RevocationFollower(EventLoop& loop, RpcEndpoint& endpoint, Disk& disk,
                                       const ClusterConfig& config, Role own_role)
    : loop_(loop), disk_(disk), path_("revocations-" + config.cluster_id) {
  const Result<std::string> content =
      read_checked_file(disk, path_, kCopyMagic, kCopyFormatVersion);
  if (proto::Revocations copy; content && copy.ParseFromString(*content)) {
    list_->merge(copy);
  } else if (!content && !has_error(content, ErrorCode::kNotFound)) {
    spdlog::warn("ignoring the copy of the revocation list: {}", content.error().format());
  }
  add_endpoint(endpoint);
  endpoint.register_call_handler<proto::GetRevocationsRequest, proto::Revocations>(
      {Role::kAdministrator}, std::bind_front(answer_query, list_));
  tasks_.spawn(follow_revocations(&loop, &endpoint, &config, own_role,
                                  [this](const proto::Revocations& revocations) {
                                    if (list_->merge(revocations)) {
                                      for (RpcEndpoint* target : endpoints_)
                                        enforce_revocations(list_, *target);
                                      if (!std::exchange(is_writing_, true))
                                        tasks_.spawn(write_copy());
                                    }
                                    return Result<void>();
                                  }));
}

void RevocationFollower::add_endpoint(RpcEndpoint& endpoint) {
  endpoints_.push_back(&endpoint);
  enforce_revocations(list_, endpoint);
}

Task<> RevocationFollower::write_copy() {
  for (uint64_t written_version = 0; written_version != list_->get_version();) {
    const uint64_t version = list_->get_version();
    const Result<void> result = co_await run_offloaded(
        loop_, WorkKind::kDisk,
        [disk = &disk_, path = path_, content = list_->list_entries().SerializeAsString()] {
          return write_checked_file(*disk, path, kCopyMagic, kCopyFormatVersion, content);
        });
    if (result) {
      written_version = version;
    } else {
      spdlog::warn("cannot store the revocation list: {}", result.error().format());
      co_await sleep_for(loop_, kWriteRetryDelay);
    }
  }
  is_writing_ = false;
}

}  // namespace capfs
