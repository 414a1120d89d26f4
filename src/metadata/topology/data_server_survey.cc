#include "metadata/topology/data_server_survey.h"

#include <spdlog/spdlog.h>

#include <set>

#include "metadata/topology/creation_token.h"
#include "rpc/topology/topology.h"

namespace capfs {
namespace {

using Responses = std::vector<proto::PingDataServerResponse>;

constexpr Duration kSurveyTimeout = 1s;
constexpr Duration kErrorLogInterval = 10s;

Task<> query_data_server(RpcEndpoint* endpoint, Address address, Duration timeout,
                         Responses* responses) {
  proto::PingDataServerRequest request;
  request.set_includes_file_system(true);
  auto reply = co_await endpoint->call<proto::PingDataServerResponse>(
      std::move(address), std::move(request), {.timeout = timeout, .priority = Priority::kHigh});
  if (reply) responses->push_back(std::move(reply->body));
}

}  // namespace

Task<Responses> survey_data_servers(EventLoop* loop, RpcEndpoint* endpoint,
                                    std::vector<ServerConfig> servers, Duration timeout) {
  Responses responses;
  std::vector<Task<>> queries;
  for (const ServerConfig& server : servers) {
    if (server.is_removed()) continue;
    queries.push_back(query_data_server(endpoint, server.address, timeout, &responses));
  }
  co_await wait_for_all(*loop, std::move(queries));
  co_return responses;
}

Task<> fetch_topology_through_data_servers(EventLoop* loop, RpcEndpoint* endpoint,
                                           ClusterConfig* config, Duration timeout) {
  std::set<Address> addresses;
  for (const ServerConfig& server : config->metadata_servers) addresses.insert(server.address);
  ClusterConfig other_config = *config;
  other_config.metadata_servers.clear();
  for (const auto& response :
       co_await survey_data_servers(loop, endpoint, config->data_servers, timeout)) {
    for (const proto::TopologyServer& entry : response.metadata_servers()) {
      ServerConfig server = decode_server(entry);
      if (!server.is_removed() && addresses.insert(server.address).second) {
        other_config.metadata_servers.push_back(std::move(server));
      }
    }
  }
  if (other_config.metadata_servers.empty()) co_return;
  // Without a newer topology, `other_config` keeps its version, and nothing is installed.
  if (co_await fetch_topology(loop, endpoint, &other_config, timeout))
    std::ignore = install_topology(encode_topology(other_config), *config);
}

Task<Result<void>> FirstSessionGuard::check_file_system() {
  EventLoop& loop = context_.get_loop();
  const TimePoint call_time = loop.get_time();
  const Semaphore::Permit lock = co_await survey_lock_.acquire();
  // Concurrent callers share one survey.
  if (!outcome_ || (!*outcome_ && survey_end_time_ <= call_time)) {
    Result<void> outcome = co_await compare_incarnations();
    if (outcome) outcome = co_await check_creation_token();
    outcome_ = std::move(outcome);
    survey_end_time_ = loop.get_time();
  }
  co_return *outcome_;
}

Task<Result<void>> FirstSessionGuard::compare_incarnations() {
  EventLoop& loop = context_.get_loop();
  const ClusterConfig& config = context_.get_config();
  if (config.data_servers.empty()) co_return {};
  const bool is_root_shard = context_.get_shard_id() == kRootShardId;
  const uint64_t incarnation = is_root_shard ? context_.get_incarnation() : config.root_incarnation;
  const Responses responses = co_await survey_data_servers(&loop, &context_.get_endpoint(),
                                                           config.data_servers, kSurveyTimeout);
  if (responses.empty()) {
    if (!is_root_shard) co_return {};
    co_return make_error(ErrorCode::kNotLeader,
                         "the first mount of a file system waits for one of its data servers");
  }
  const size_t foreign_count = std::ranges::count_if(responses, [&](const auto& response) {
    return response.root_incarnation() != 0 && response.root_incarnation() != incarnation;
  });
  // A data server may have lost its disk too, or have the disk of an earlier file system.
  if (2 * foreign_count < responses.size() && !context_.has_foreign_leader()) co_return {};
  co_return log_refusal(make_error(
      ErrorCode::kNotLeader,
      "shard_id={} belongs to a new file system with incarnation={:x}, but another one exists: "
      "foreign_data_server_count={} of {}, has_foreign_leader={}; run `capfs backup restore`, or "
      "start this metadata server with an empty state directory and a cluster.toml that lists the "
      "other metadata servers",
      context_.get_shard_id(), incarnation, foreign_count, responses.size(),
      context_.has_foreign_leader()));
}

// A client reaches the other shards only through the root directory.
Task<Result<void>> FirstSessionGuard::check_creation_token() {
  const ClusterConfig& config = context_.get_config();
  if (config.data_servers.empty() || context_.get_shard_id() != kRootShardId) co_return {};
  if (co_await find_creation_token(&context_.get_loop(), &context_.get_endpoint(),
                                   config.metadata_servers, kSurveyTimeout)) {
    co_return {};
  }
  co_return log_refusal(make_error(
      ErrorCode::kNotLeader,
      "the file system with incarnation={:x} is new, but no running metadata server has the file "
      "{} in its state directory. If the cluster has never had files, create that file. Otherwise "
      "run `capfs backup restore`, or start this metadata server with an empty state directory and "
      "a cluster.toml that lists the other metadata servers",
      context_.get_incarnation(), kCreationTokenName));
}

Result<void> FirstSessionGuard::log_refusal(Result<void> refusal) {
  if (const TimePoint time = context_.get_loop().get_time(); time >= next_log_time_) {
    next_log_time_ = time + kErrorLogInterval;
    spdlog::error("{}", refusal.error().message);
  }
  return refusal;
}

}  // namespace capfs
