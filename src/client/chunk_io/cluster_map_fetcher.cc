#include "client/chunk_io/cluster_map_fetcher.h"

#include <spdlog/spdlog.h>

namespace capfs {
namespace {

const CallOptions kFetchOptions{.timeout = 2s, .priority = Priority::kHigh};
// After this long without an answer from the first source, a data server is asked as well.
constexpr Duration kFallbackDelay = 200ms;
constexpr Duration kMinRefreshInterval = 100ms;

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
      data_servers_(config.data_servers) {
  request_refresh();
}

void ClusterMapFetcher::request_refresh() {
  if (!std::exchange(is_refreshing_, true)) tasks_.spawn(run_refresh(std::nullopt));
}

void ClusterMapFetcher::observe_version(ServerIndex server_index, uint64_t map_version) {
  const proto::ClusterMap& map = *caller_.get_map();
  if (map_version <= map.version() || std::exchange(is_refreshing_, true)) return;
  tasks_.spawn(run_refresh(get_server_address(map.servers(server_index))));
}

Task<Result<void>> ClusterMapFetcher::fetch_current_map() {
  const TimePoint start_time = loop_.get_time();
  CAPFS_CO_RETURN_IF_ERROR(install_reply(
      co_await root_shard_.call<proto::GetClusterMapResponse>(make_request(), kFetchOptions)));
  confirmation_time_ = std::max(confirmation_time_, start_time);
  co_return {};
}

Task<Result<void>> ClusterMapFetcher::fetch_from_data_server(Address address) {
  co_return install_reply(co_await endpoint_.call<proto::GetClusterMapResponse>(
      std::move(address), make_request(), kFetchOptions));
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
Task<> ClusterMapFetcher::run_refresh(std::optional<Address> source) {
  co_await yield_to_loop(loop_);
  const Promise<> success(loop_);
  tasks_.spawn(
      report_success(source ? fetch_from_data_server(*source) : fetch_current_map(), success));
  if (!co_await success.wait_for(kFallbackDelay) && !data_servers_.empty()) {
    const ServerConfig& server = data_servers_[loop_.generate_random() % data_servers_.size()];
    tasks_.spawn(report_success(fetch_from_data_server(server.address), success));
  }
  co_await sleep_for(loop_, kMinRefreshInterval);
  is_refreshing_ = false;
}

}  // namespace capfs
