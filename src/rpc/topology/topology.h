#pragma once

// The topology: the part of ClusterConfig that the root shard replicates, and that replaces the
// server lists and the shard count of cluster.toml in every process.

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
Task<> follow_topology(EventLoop* loop, RpcEndpoint* endpoint, ClusterConfig* config);

// Like follow_topology(), but returns after the first current answer.
Task<> refresh_topology(EventLoop* loop, RpcEndpoint* endpoint, ClusterConfig* config);

}  // namespace capfs
