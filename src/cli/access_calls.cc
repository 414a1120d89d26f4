#include "cli/access_calls.h"

#include <set>

#include "base/shard_placement.h"
#include "rpc/leader_retry.h"

namespace capfs {
namespace {

constexpr Duration kCallTimeout = 3s;
constexpr Duration kRetryDelay = 50ms;

template <typename Response, typename Request>
Task<Result<Response>> call_root_shard(RpcCaller* caller, Request request, Duration timeout) {
  LeaderClient root_shard(caller->get_endpoint(), caller->get_config(), kRootShardId);
  const LeaderRetryPolicy policy{
      .timeout = timeout, .call_timeout = kCallTimeout, .retry_delay = kRetryDelay};
  co_return co_await call_leader_with_retries<Response>(&caller->get_loop(), &root_shard,
                                                        std::move(request), policy);
}

class EnforcementPoll {
 public:
  EnforcementPoll(RpcCaller& caller, const proto::Revocation& revocation, Duration timeout)
      : caller_(caller),
        revocation_(revocation),
        deadline_(caller.get_loop().get_time() + timeout) {
    request_.set_name(revocation.name());
  }

  Task<std::vector<std::string>> list_unconfirmed() {
    const ClusterConfig& config = caller_.get_config();
    std::vector<Task<>> polls;
    for (ShardId shard_id = 0; shard_id < config.shard_count; ++shard_id) {
      if (is_shard_unformed(config, shard_id)) continue;  // It has no session.
      auto leader = std::make_shared<LeaderClient>(caller_.get_endpoint(), config, shard_id);
      polls.push_back(poll_until_confirmed(fmt::format("shard {}", shard_id), [this, leader] {
        return leader->call<proto::Revocations>(request_, {.timeout = kCallTimeout});
      }));
    }
    for (const ServerConfig& server : config.data_servers) {
      if (server.is_removed()) continue;
      polls.push_back(poll_until_confirmed(server.name, [this, address = server.address] {
        return caller_.get_endpoint().call<proto::Revocations>(address, request_,
                                                               {.timeout = kCallTimeout});
      }));
    }
    co_await wait_for_all(caller_.get_loop(), std::move(polls));
    co_return std::vector(unconfirmed_names_.begin(), unconfirmed_names_.end());
  }

 private:
  Task<> poll_until_confirmed(std::string name,
                              std::function<Task<Result<Reply<proto::Revocations>>>()> query) {
    while (caller_.get_loop().get_time() < deadline_) {
      const auto reply = co_await query();
      if (reply && reply->body.entries_size() == 1 &&
          reply->body.entries(0).minimum_serial() >= revocation_.minimum_serial()) {
        co_return;
      }
      co_await sleep_for(caller_.get_loop(), kRetryDelay);
    }
    unconfirmed_names_.insert(std::move(name));
  }

  RpcCaller& caller_;
  const proto::Revocation& revocation_;
  const TimePoint deadline_;
  proto::GetRevocationsRequest request_;
  std::set<std::string> unconfirmed_names_;
};

}  // namespace

Result<void> add_revocation(RpcCaller& caller, const proto::Revocation& revocation,
                            Duration timeout) {
  proto::AddRevocationRequest request;
  *request.mutable_revocation() = revocation;
  CAPFS_RETURN_IF_ERROR(run_task_and_wait(
      caller.get_loop(), call_root_shard<proto::AddRevocationResponse>(&caller, request, timeout)));
  return {};
}

Result<proto::Revocations> list_revocations(RpcCaller& caller, Duration timeout) {
  return run_task_and_wait(
      caller.get_loop(),
      call_root_shard<proto::Revocations>(&caller, proto::GetRevocationsRequest(), timeout));
}

std::vector<std::string> wait_for_enforcement(RpcCaller& caller,
                                              const proto::Revocation& revocation,
                                              Duration timeout) {
  EnforcementPoll poll(caller, revocation, timeout);
  return run_task_and_wait(caller.get_loop(), poll.list_unconfirmed());
}

Result<InodeId> resolve_directory(RpcCaller& caller, const std::string& path, Duration timeout) {
  // The root shard may have left the servers in cluster.toml.
  std::ignore = caller.refresh_config();
  proto::ResolveDirectoryRequest request;
  request.set_path(path);
  CAPFS_ASSIGN_OR_RETURN(
      const auto response,
      run_task_and_wait(caller.get_loop(), call_root_shard<proto::ResolveDirectoryResponse>(
                                               &caller, request, timeout)));
  return response.inode_id();
}

}  // namespace capfs
