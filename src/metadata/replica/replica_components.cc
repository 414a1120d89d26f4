#include "metadata/replica/replica_components.h"

namespace capfs {

ReplicaMetrics::ReplicaMetrics(Metrics& metrics, const Metrics::Labels& labels)
    : is_leading(metrics.add_gauge("capfs_replica_leading", "1 while the replica leads", labels)),
      term(metrics.add_gauge("capfs_replica_term", "The current Raft term", labels)),
      applied_index(metrics.add_gauge("capfs_replica_applied_index",
                                      "The index of the last applied log entry", labels)),
      applied_commands(metrics.add_counter("capfs_replica_applied_commands_total",
                                           "Commands applied to the services", labels)),
      log_writes(metrics.add_counter("capfs_replica_log_writes_total",
                                     "Synced writes to the Raft log", labels)),
      created_snapshots(metrics.add_counter("capfs_replica_created_snapshots_total",
                                            "Snapshots taken of the local state", labels)),
      installed_snapshots(metrics.add_counter("capfs_replica_installed_snapshots_total",
                                              "Snapshots received from a leader", labels)),
      snapshot_errors(metrics.add_counter("capfs_replica_snapshot_errors_total",
                                          "Failed snapshot operations that are retried", labels)),
      refused_messages(metrics.add_counter("capfs_replica_refused_messages_total",
                                           "Raft messages that were malformed or of another group",
                                           labels)),
      failures(metrics.add_counter("capfs_replica_failures_total",
                                   "Errors after which the replica had to open its state again",
                                   labels)) {}

}  // namespace capfs
