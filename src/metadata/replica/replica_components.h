#pragma once

#include "metadata/replica/replica_storage.h"
#include "metadata/replica/state_machine.h"

namespace capfs {

// Labeled with the shard.
struct ReplicaMetrics {
  ReplicaMetrics(Metrics& metrics, const Metrics::Labels& labels);

  Gauge& is_leading;
  Gauge& term;
  Gauge& applied_index;
  Counter& applied_commands;
  Counter& log_writes;
  Counter& created_snapshots;
  Counter& installed_snapshots;
  Counter& snapshot_errors;
  Counter& refused_messages;
  Counter& failures;
};

// The parts of a replica that outlive its Raft node, which a storage error replaces.
struct ReplicaComponents {
  EventLoop& loop;
  RpcEndpoint& endpoint;
  const ReplicaOptions& options;
  ReplicaStorage& storage;
  StateMachine& state_machine;
  ReplicaMetrics& metrics;
};

}  // namespace capfs
