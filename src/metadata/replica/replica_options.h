#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/shard_placement.h"
#include "metadata/replica/replicated_service.h"
#include "metadata/store/checkpoint_store.h"
#include "raft/options.h"

namespace capfs {

// What a replica runs on. The objects must outlive it. The loop and the transport are its own; the
// replicas of one process share the disk and the metrics.
struct ReplicaEnvironment {
  EventLoop& loop;
  Transport& transport;
  Disk& disk;
  Metrics& metrics;
};

struct ReplicaOptions {
  ShardPlacement get_placement() const { return get_shard_placement(config, shard_id); }

  ClusterConfig config;
  // Into ClusterConfig::metadata_servers.
  uint32_t server_index = 0;
  ShardId shard_id = 0;
  StoreFactory store_factory;
  // A snapshot is taken when this much of the log was applied after the previous one.
  uint64_t snapshot_threshold_bytes = 64 * kMiB;
  // One is also taken when applying that log has taken this long, because a restart repeats it.
  Duration snapshot_threshold_duration = 500ms;
  uint64_t log_segment_bytes = 16 * kMiB;
  // The replica sets server_index, random_seed and max_command_bytes.
  raft::Options raft_options;
};

struct ServiceFactory {
  ServiceId service_id;
  // Called once, on the replica's loop, before the replica listens.
  std::function<std::unique_ptr<ReplicatedService>(ReplicaContext&)> create_service;
};

}  // namespace capfs
