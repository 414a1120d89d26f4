#include "metadata/replica/snapshot_manager.h"

#include <spdlog/spdlog.h>

namespace capfs {
namespace {

constexpr Duration kRetryDelay = 1s;
// These bound the cost of the snapshots that only shorten a replay.
constexpr Duration kMinSnapshotInterval = 5s;
constexpr int kMinReplayToCreationRatio = 2;
// A longer batch has waited for a stalled disk or process, which a replay would not.
constexpr Duration kMaxCountedBatchDuration = 100ms;

}  // namespace

SnapshotManager::SnapshotManager(const ReplicaComponents& components, raft::Node& node,
                                 Handlers handlers)
    : components_(components),
      directory_(components.storage.get_snapshots()),
      verify_checkpoint_(components.state_machine.get_executor().get_checkpoint_verifier()),
      node_(node),
      handlers_(std::move(handlers)),
      creation_start_time_(components.loop.get_time()) {
  if (const raft::LogIndex index = node_.get_status().snapshot_index) {
    published_indices_.insert(index);
  }
}

void SnapshotManager::record_apply_duration(Duration duration) {
  replay_duration_ += std::min(duration, kMaxCountedBatchDuration);
}

bool SnapshotManager::is_replay_too_long() const {
  return replay_duration_ > std::max(components_.options.snapshot_threshold_duration,
                                     kMinReplayToCreationRatio * creation_duration_) &&
         components_.loop.get_time() >= creation_start_time_ + kMinSnapshotInterval;
}

void SnapshotManager::maintain_snapshots() {
  const uint64_t threshold = is_newest_snapshot_damaged_ || is_replay_too_long()
                                 ? 0
                                 : components_.options.snapshot_threshold_bytes;
  if (!is_creating_ && node_.get_applied_bytes_after_snapshot() > threshold &&
      components_.loop.get_time() >= next_creation_time_) {
    tasks_.spawn(create_snapshot());
  }
  for (auto index = published_indices_.begin(); index != published_indices_.end();) {
    if (node_.is_snapshot_in_use(*index)) {
      ++index;
    } else {
      tasks_.spawn(remove_snapshot(*index));
      index = published_indices_.erase(index);
    }
  }
}

void SnapshotManager::start_read(raft::SnapshotRead read) {
  tasks_.spawn(read_chunk(std::move(read)));
}

void SnapshotManager::start_step(raft::SnapshotStep step) {
  tasks_.spawn(execute_step(std::move(step)));
}

Task<> SnapshotManager::create_snapshot() {
  is_creating_ = true;
  creation_start_time_ = components_.loop.get_time();
  Result<raft::SnapshotManifest> manifest = co_await write_snapshot(node_.begin_snapshot());
  if (!manifest) {
    report_error("create", manifest.error());
    next_creation_time_ = components_.loop.get_time() + kRetryDelay;
    // The previous snapshot and the log replace the damaged store.
    if (has_error(manifest, ErrorCode::kCorrupt)) handlers_.handle_failure(manifest.error());
  } else if (Result<void> result = co_await publish_created_snapshot(std::move(*manifest));
             !result) {
    handlers_.handle_failure(std::move(result.error()));
  }
  is_creating_ = false;
  creation_duration_ = components_.loop.get_time() - creation_start_time_;
  handlers_.handle_progress();
}

Task<Result<raft::SnapshotManifest>> SnapshotManager::write_snapshot(
    raft::SnapshotManifest manifest) {
  StateMachine& state_machine = components_.state_machine;
  SnapshotContent content;
  CAPFS_CO_RETURN_IF_ERROR(co_await state_machine.get_executor().run_job([&] {
    content = state_machine.capture_snapshot(std::move(manifest));
    replay_duration_ = 0s;
  }));
  co_return co_await run_offloaded(
      components_.loop, WorkKind::kDisk,
      [directory = directory_, content = std::move(content)]() mutable {
        return directory.write_snapshot(std::move(content));
      });
}

Task<Result<void>> SnapshotManager::publish_created_snapshot(raft::SnapshotManifest manifest) {
  const raft::LogIndex index = manifest.position().index();
  CAPFS_CO_RETURN_IF_ERROR(
      co_await run_offloaded(components_.loop, WorkKind::kDisk, [directory = directory_, index] {
        return directory.publish_snapshot(SnapshotOrigin::kCreated, index);
      }));
  components_.state_machine.record_snapshot(manifest);
  CAPFS_CO_RETURN_IF_ERROR(node_.complete_snapshot(std::move(manifest)));
  published_indices_.insert(index);
  is_newest_snapshot_damaged_ = false;
  components_.metrics.created_snapshots.Increment();
  co_return {};
}

// A snapshot that remains after an error is removed when the state is next opened.
Task<> SnapshotManager::remove_snapshot(raft::LogIndex index) {
  const Result<void> result = co_await run_offloaded(
      components_.loop, WorkKind::kDisk,
      [directory = directory_, index] { return directory.remove_snapshot(index); });
  if (!result) report_error("remove", result.error());
}

Task<> SnapshotManager::read_chunk(raft::SnapshotRead read) {
  const Result<Buffer> data =
      co_await run_offloaded(components_.loop, WorkKind::kDisk,
                             [directory = directory_, read] { return directory.read_chunk(read); });
  if (!data && node_.is_snapshot_in_use(read.snapshot_index)) {
    report_error("send", data.error());
    if (has_error(data, ErrorCode::kCorrupt)) {
      is_newest_snapshot_damaged_ = true;
      handlers_.handle_damage();
    }
    co_await sleep_for(components_.loop, kRetryDelay);
  }
  node_.complete_snapshot_read(read, data);
  handlers_.handle_progress();
}

Task<> SnapshotManager::execute_step(raft::SnapshotStep step) {
  using Kind = raft::SnapshotStep::Kind;
  const Result<void> result = co_await run_offloaded(
      components_.loop, WorkKind::kDisk,
      [directory = directory_, verify_checkpoint = verify_checkpoint_, step] {
        if (step.kind == Kind::kBegin) return directory.begin_reception(*step.manifest);
        if (step.kind == Kind::kWrite) return directory.write_chunk(step);
        return directory.finish_reception(*step.manifest, verify_checkpoint);
      });
  if (!result) {
    report_error("receive", result.error());
  } else if (step.kind == Kind::kInstall) {
    if (Result<void> installation = co_await install_received_snapshot(*step.manifest);
        !installation) {
      handlers_.handle_failure(std::move(installation.error()));
      co_return;
    }
  }
  node_.complete_snapshot_step(result.has_value());
  handlers_.handle_progress();
}

Task<Result<void>> SnapshotManager::install_received_snapshot(raft::SnapshotManifest manifest) {
  const raft::LogIndex index = manifest.position().index();
  const auto publish_and_restore = [storage = &components_.storage, manifest,
                                    index]() -> Result<RestoredState> {
    CAPFS_RETURN_IF_ERROR(
        storage->get_snapshots().publish_snapshot(SnapshotOrigin::kReceived, index));
    return storage->restore_state(manifest);
  };
  CAPFS_CO_ASSIGN_OR_RETURN(
      RestoredState state,
      co_await run_offloaded(components_.loop, WorkKind::kDisk, publish_and_restore));
  CAPFS_CO_RETURN_IF_ERROR(co_await components_.state_machine.restore(std::move(state)));
  published_indices_.insert(index);
  is_newest_snapshot_damaged_ = false;
  components_.metrics.installed_snapshots.Increment();
  spdlog::info("shard {}: installed the snapshot at index={}", components_.options.shard_id, index);
  co_return {};
}

void SnapshotManager::report_error(std::string_view operation, const Error& error) const {
  components_.metrics.snapshot_errors.Increment();
  spdlog::warn("shard {}: cannot {} a snapshot: {}", components_.options.shard_id, operation,
               error.message);
}

}  // namespace capfs
