#pragma once

// The topology: the part of ClusterConfig that the root shard replicates, and that replaces the
// server lists and the shard count of cluster.toml in every process.

#include "base/backoff.h"
#include "base/cluster_config.h"
#include "protocol/topology.pb.h"
#include "rpc/endpoint.h"

namespace capfs {

inline constexpr uint32_t kTopologyFormatVersion = 1;

ServerConfig decode_server(const proto::TopologyServer& server);
proto::TopologyServer encode_server(const ServerConfig& server);
proto::ClusterTopology encode_topology(const ClusterConfig& config);
proto::GetTopologyResponse make_topology_response(const ClusterConfig& config,
                                                  const proto::GetTopologyRequest& request,
                                                  bool is_current);

// Ignores a topology that is not newer. Fails, without any effect, if it is malformed or belongs to
// another file system.
Result<void> install_topology(const proto::ClusterTopology& topology, ClusterConfig& config);

// Asks all metadata servers of `config` at once, and installs their answers until one is current.
// Fails unless `config` has a topology afterwards.
Task<Result<void>> fetch_topology(EventLoop* loop, RpcEndpoint* endpoint, ClusterConfig* config,
                                  Duration timeout);

// Keeps `config` current, with a long poll of one metadata server. Runs until it is cancelled.
// Code on the same loop must not hold a reference into the lists of `config` across a suspension.
// Calls `handle_confirmation`, if it is set, after each answer that shows `config` to be current.
Task<> follow_topology(EventLoop* loop, RpcEndpoint* endpoint, ClusterConfig* config,
                       std::function<void()> handle_confirmation = {});

// Updates `config` on demand, for a client, which learns of new versions from its renewals. The
// constructor's arguments must outlive it.
class TopologyRefresher {
 public:
  TopologyRefresher(EventLoop& loop, RpcEndpoint& endpoint, ClusterConfig& config);

  // Polls one server, unless a poll or the backoff after it is in progress. The caller repeats the
  // request while it needs a newer topology.
  void request_refresh();

 private:
  Task<> poll_next_server();

  EventLoop& loop_;
  RpcEndpoint& endpoint_;
  ClusterConfig& config_;
  uint64_t server_index_;
  Backoff backoff_;
  TaskScope tasks_;
};

}  // namespace capfs
