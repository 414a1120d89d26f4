#pragma once

#include <map>
#include <memory>
#include <optional>

#include "metadata/replica/replica_storage.h"
#include "metadata/store/store_executor.h"

namespace capfs {

// The service ID and the wall time that precede a command in its log entry.
inline constexpr size_t kCommandHeaderBytes = 9;

Buffer encode_command(ServiceId service_id, int64_t wall_time_ns, std::string_view command);

// The services of a replica and their store, which each restored snapshot replaces. Owned by the
// replica's event loop.
class StateMachine {
 public:
  StateMachine(ReplicaContext& context, std::vector<ServiceFactory> service_factories);

  StoreExecutor& get_executor() { return executor_; }

  // Call once, before the methods below.
  void create_services();
  // The state changes in one job, once a worker has parsed it.
  Task<Result<void>> restore(RestoredState state);

  // These three run in a job of the executor.
  // Fails with kNotSupported, and has no effect, unless the entry is a command of a known service.
  Result<void> apply(const raft::Entry& entry);
  // `manifest` comes from Node::begin_snapshot().
  SnapshotContent capture_snapshot(raft::SnapshotManifest manifest);
  void handle_overdue_leader();
  void start_leading();

  void stop_leading();
  // Call with each snapshot that was created from capture_snapshot().
  void record_snapshot(const raft::SnapshotManifest& manifest);

 private:
  ReplicaContext& context_;
  std::vector<ServiceFactory> service_factories_;
  // Set during apply().
  ReplicatedService* applying_service_ = nullptr;
  StoreExecutor executor_;
  // The newest snapshot from which the store was opened or that was created from it.
  raft::SnapshotManifest newest_snapshot_;
  ServiceStates initial_states_;
  std::map<ServiceId, std::unique_ptr<ReplicatedService>> services_;
};

}  // namespace capfs
