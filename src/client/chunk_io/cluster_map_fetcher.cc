#include "client/chunk_io/cluster_map_fetcher.h"

#include <spdlog/spdlog.h>

namespace capfs {
namespace {

constexpr Duration kFetchTimeout = 2s;
// After this long without an answer from the root shard, a data server is asked as well.
constexpr Duration kFallbackDelay = 200ms;
constexpr Duration kMinRefreshInterval = 100ms;
constexpr Duration kMaxRefreshInterval = 2s;
// A refresh that is requested this soon after the last one continues the same wait.
constexpr Duration kMaxDemandGap = 300ms;

Task<> report_success(Task<Result<void>> task, Promise<> success) {
  if (co_await task) success.set_value();
}

}  // namespace

ClusterMapFetcher::ClusterMapFetcher(EventLoop& loop, RpcEndpoint& endpoint,
                                     const ClusterConfig& config, DataServerCaller& caller,
                                     LeaderClient& root_shard)
    : loop_(loop),
      endpoint_(endpoint),
      caller_(caller),
      root_shard_(root_shard),
      data_servers_(config.data_servers),
      failure_backoff_(loop, kMinRefreshInterval, kMaxRefreshInterval) {
  request_refresh();
}

void ClusterMapFetcher::request_refresh() {
  if (!std::exchange(is_refreshing_, true)) tasks_.spawn(run_refresh());
}

void ClusterMapFetcher::observe_version(ServerIndex server_index, uint64_t map_version) {
  const proto::ClusterMap& map = *caller_.get_map();
  if (map_version <= map.version() || std::exchange(is_following_data_server_, true)) return;
  tasks_.spawn(follow_data_server(get_server_address(map.servers(server_index))));
}

Task<Result<void>> ClusterMapFetcher::fetch_current_map() { return fetch_from_root_shard(0s); }

Task<Result<void>> ClusterMapFetcher::fetch_from_root_shard(Duration hold_duration) {
  const TimePoint start_time = loop_.get_time();
  proto::GetClusterMapRequest request = make_request();
  request.set_waits_for_change(hold_duration > 0s);
  auto reply = co_await root_shard_.call<proto::GetClusterMapResponse>(
      request, {.timeout = kFetchTimeout + hold_duration,
                .priority = Priority::kHigh,
                .is_cancellable = true});
  if (reply)
    min_interval_ = std::min<Duration>(reply->body.min_interval_ms() * 1ms, kMaxRefreshInterval);
  CAPFS_CO_RETURN_IF_ERROR(install_reply(std::move(reply)));
  confirmation_time_ = std::max(confirmation_time_, start_time);
  co_return {};
}

Task<Result<void>> ClusterMapFetcher::fetch_from_data_server(Address address) {
  co_return install_reply(co_await endpoint_.call<proto::GetClusterMapResponse>(
      std::move(address), make_request(),
      {.timeout = kFetchTimeout, .priority = Priority::kHigh, .is_cancellable = true}));
}

proto::GetClusterMapRequest ClusterMapFetcher::make_request() const {
  proto::GetClusterMapRequest request;
  request.set_known_version(caller_.get_map()->version());
  return request;
}

Result<void> ClusterMapFetcher::install_reply(Result<Reply<proto::GetClusterMapResponse>> reply) {
  if (!reply) return tl::unexpected(std::move(reply.error()));
  if (!reply->body.has_map()) return {};
  Result<void> result = caller_.install_map(std::move(*reply->body.mutable_map()));
  if (!result) spdlog::error("ignoring a cluster map: {}", result.error().message);
  return result;
}

// A fetch that is slow stays in `tasks_` until its timeout, so a slow link still gets a map.
Task<> ClusterMapFetcher::run_refresh() {
  co_await yield_to_loop(loop_);
  const Duration hold_duration =
      loop_.get_time() < refresh_end_time_ + kMaxDemandGap ? kMapHoldDuration : 0s;
  const Promise<> success(loop_);
  tasks_.spawn(report_success(fetch_from_root_shard(hold_duration), success));
  if (co_await success.wait_for(hold_duration + kFallbackDelay)) {
    failure_backoff_.reset_delay();
    co_await sleep_for(loop_, std::max(kMinRefreshInterval,
                                       min_interval_ - generate_jitter(loop_, min_interval_ / 2)));
    refresh_end_time_ = loop_.get_time();
  } else {
    if (!data_servers_.empty()) {
      const ServerConfig& server = data_servers_[loop_.generate_random() % data_servers_.size()];
      tasks_.spawn(report_success(fetch_from_data_server(server.address), success));
    }
    co_await sleep_for(loop_, failure_backoff_.take_delay());
  }
  is_refreshing_ = false;
}

Task<> ClusterMapFetcher::follow_data_server(Address address) {
  co_await yield_to_loop(loop_);
  if (!co_await fetch_from_data_server(std::move(address))) request_refresh();
  co_await sleep_for(loop_, kMinRefreshInterval);
  is_following_data_server_ = false;
}

}  // namespace capfs
