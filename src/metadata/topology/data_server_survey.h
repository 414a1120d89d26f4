#pragma once

// The data servers outlive the disk of a metadata server, so they tell a server without state
// whether its cluster already has a file system. See docs/protocol/topology.md.

#include "metadata/replica/replicated_service.h"
#include "protocol/data.pb.h"

namespace capfs {

// Asks each of `servers` for its file system. Returns the responses that arrive within `timeout`.
Task<std::vector<proto::PingDataServerResponse>> survey_data_servers(
    EventLoop* loop, RpcEndpoint* endpoint, std::vector<ServerConfig> servers, Duration timeout);

// Like fetch_topology(), but asks the metadata servers that the data servers of `config` know.
Task<> fetch_topology_through_data_servers(EventLoop* loop, RpcEndpoint* endpoint,
                                           ClusterConfig* config, Duration timeout);

// Keeps clients from using a file system that was formed by mistake, beside the one whose chunks
// the data servers hold. `context` must outlive it.
class FirstSessionGuard {
 public:
  explicit FirstSessionGuard(ReplicaContext& context)
      : context_(context), survey_lock_(context.get_loop(), 1) {}

  // For a shard that has had no session and no restore. Fails with kNotLeader, so that the client
  // tries the other servers.
  Task<Result<void>> check_file_system();
  // The part of that check which an administrator must act on in a new cluster.
  Task<Result<void>> check_creation_token();

 private:
  Task<Result<void>> compare_incarnations();
  Result<void> log_refusal(Result<void> refusal);

  ReplicaContext& context_;
  Semaphore survey_lock_;
  TimePoint survey_end_time_ = TimePoint::min();
  TimePoint next_log_time_ = TimePoint::min();
  std::optional<Result<void>> outcome_;
};

}  // namespace capfs
