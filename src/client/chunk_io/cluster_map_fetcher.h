#pragma once

#include "base/backoff.h"
#include "rpc/data_plane/data_server_caller.h"
#include "rpc/leader_client.h"

namespace capfs {

// Keeps the map of a client's DataServerCaller current. It fetches only on demand, so an idle
// client sends nothing, and it asks the data servers when the root shard does not answer.
class ClusterMapFetcher {
 public:
  // Starts the first fetch.
  ClusterMapFetcher(EventLoop& loop, RpcEndpoint& endpoint, const ClusterConfig& config,
                    DataServerCaller& caller, LeaderClient& root_shard);

  // Fetches in the background. While the calls continue and the map stays the same, the root shard
  // holds each request until a change, so the rate is low and a change still arrives at once.
  void request_refresh();
  // A reply has named `map_version`: fetches the map from that server if it is newer.
  void observe_version(ServerIndex server_index, uint64_t map_version);
  // Succeeds once the map is at least as new as the root shard's was when the call began.
  Task<Result<void>> fetch_current_map();
  // When the last successful such call began.
  TimePoint get_confirmation_time() const { return confirmation_time_; }

 private:
  proto::GetClusterMapRequest make_request() const;
  Result<void> install_reply(Result<Reply<proto::GetClusterMapResponse>> reply);
  Task<Result<void>> fetch_from_root_shard(Duration hold_duration);
  Task<Result<void>> fetch_from_data_server(Address address);
  Task<> run_refresh();
  Task<> follow_data_server(Address address);

  EventLoop& loop_;
  RpcEndpoint& endpoint_;
  DataServerCaller& caller_;
  LeaderClient& root_shard_;
  const std::vector<ServerConfig>& data_servers_;
  TimePoint confirmation_time_ = TimePoint::min();
  Backoff failure_backoff_;
  Duration min_interval_{};  // From the root shard's last reply.
  // When the last refresh ended, if the root shard answered it.
  TimePoint refresh_end_time_ = TimePoint::min();
  bool is_refreshing_ = false;
  bool is_following_data_server_ = false;
  TaskScope tasks_;
};

}  // namespace capfs
