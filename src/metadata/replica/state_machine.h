#pragma once

#include <map>
#include <memory>
#include <optional>

#include "metadata/replica/replica_storage.h"

namespace capfs {

// The service ID and the wall time that precede a command in its log entry.
inline constexpr size_t kCommandHeaderBytes = 9;

Buffer encode_command(ServiceId service_id, int64_t wall_time_ns, std::string_view command);

// The services of a replica and their store. As a KeyValueStore it forwards to the current store,
// which each restored snapshot replaces. Owned by the replica's event loop.
class StateMachine final : public KeyValueStore {
 public:
  StateMachine(ReplicaContext& context, std::vector<ServiceFactory> service_factories)
      : context_(context), service_factories_(std::move(service_factories)) {}

  // The first call creates the services. After a failure, only restore() may be called.
  // The state changes in one callback, once a worker has parsed it.
  Task<Result<void>> restore(RestoredState state);
  // Fails with kNotSupported, and has no effect, unless the entry is a command of a known service.
  Result<void> apply(const raft::Entry& entry);
  // `manifest` comes from Node::begin_snapshot().
  SnapshotContent capture_snapshot(raft::SnapshotManifest manifest);
  // Call with each snapshot that was created from capture_snapshot().
  void record_snapshot(const raft::SnapshotManifest& manifest);

  void start_leading();
  void stop_leading();

  std::optional<std::string> get(std::string_view key) override { return store_->get(key); }
  void put(std::string_view key, std::string_view value) override { store_->put(key, value); }
  void erase(std::string_view key) override { store_->erase(key); }
  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) override {
    store_->scan(begin, end, visitor);
  }

 private:
  ReplicaContext& context_;
  std::vector<ServiceFactory> service_factories_;
  std::unique_ptr<CheckpointStore> store_;
  // The newest snapshot from which `store_` was opened or that was created from it.
  raft::SnapshotManifest newest_snapshot_;
  ServiceStates initial_states_;
  std::map<ServiceId, std::unique_ptr<ReplicatedService>> services_;
};

}  // namespace capfs
