#include "fuse/watchdog/watchdog.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <span>
#include <thread>

#include "base/log.h"
#include "fuse/nodes/read_gate.h"
#include "fuse/restart/restart_state.h"
#include "fuse/watchdog/watchdog_process.h"

namespace capfs::fuse {
namespace {

// Above all writable pages of a mount with the default lease, even if its dirty pages have no
// limit.
constexpr uint64_t kSpoolCapacityBytes = kGiB;

// Returns the number of `parts` that fit `table`.
size_t store_parts(const std::vector<std::pair<NodeId, PageRange>>& parts,
                   std::span<WatchdogState::NodePart> table) {
  const size_t part_count = std::min(parts.size(), table.size());
  for (size_t index = 0; index < part_count; ++index) {
    table[index].node_id = parts[index].first;
    table[index].begin = parts[index].second.begin;
    table[index].end = parts[index].second.end;
  }
  return part_count;
}

}  // namespace

Result<std::unique_ptr<Watchdog>> Watchdog::start(int device, const KernelMount& mount,
                                                  const ReadGate* gate, MountLock lock,
                                                  uint32_t shard_count, Duration lease_duration,
                                                  SessionCloser session_closer,
                                                  RestartState* restart, PinTracer* pins) {
  if (const Result<void> result = lock.record_mount(mount.get_device_number()); !result) {
    // The jobs of a running mount must outlast a failure of the cache disk.
    if (restart->generation == 1) return tl::unexpected(result.error());
    spdlog::warn("no process can take over this mount: {}", result.error().message);
  }
  std::unique_ptr<Watchdog> watchdog(
      new Watchdog(device, mount.get_device_number(), gate, std::move(lock)));
  void* memory = mmap(nullptr, sizeof(WatchdogState), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return make_system_error(errno, "cannot map the watchdog's state");
  // The pages are zero, and a constructor would make all of them resident.
  watchdog->state_ = static_cast<WatchdogState*>(memory);
  watchdog->state_->shard_count = shard_count;
  watchdog->state_->exit_detector.initialize_mutex();
  for (ShardId shard_id = 0; shard_id < shard_count; ++shard_id) {
    watchdog->set_deadline(shard_id, TimePoint::max());
  }
  CAPFS_ASSIGN_OR_RETURN(watchdog->spool_,
                         PageSpool::create(&watchdog->state_->spool, kSpoolCapacityBytes));

  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, sockets.data()) != 0) {
    return make_system_error(errno, "cannot create the watchdog's socket");
  }
  watchdog->forwarding_socket_ = FileDescriptor(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);
  const pid_t daemon_id = getpid();
  restart->watchdog_id = -daemon_id;
  watchdog->process_id_ = fork_without_log_thread();
  if (watchdog->process_id_ < 0) return make_system_error(errno, "cannot fork the watchdog");
  if (watchdog->process_id_ == 0) {
    // If the daemon has died meanwhile, the supervisor may have started another one in its place.
    if (pid_t expected_id = -daemon_id;
        !restart->watchdog_id.compare_exchange_strong(expected_id, getpid()))
      _exit(EXIT_SUCCESS);
    run_watchdog_process({.state = watchdog->state_,
                          .daemon_id = daemon_id,
                          .device = device,
                          .mount = &mount,
                          .gate = gate,
                          .forwarding_socket = child_socket.get(),
                          .spool = watchdog->spool_.get(),
                          .lock = &watchdog->lock_,
                          .lease_duration = lease_duration,
                          .session_closer = std::move(session_closer),
                          .restart = restart,
                          .pins = pins});
  }
  watchdog->state_->exit_detector.watch_current_thread();
  while (!watchdog->state_->is_ready) {
    if (waitpid(watchdog->process_id_, nullptr, WNOHANG) != 0) {
      watchdog->process_id_ = -1;
      return make_error(ErrorCode::kIoError, "the watchdog process has died during its start");
    }
    std::this_thread::sleep_for(1ms);
  }
  return watchdog;
}

Watchdog::~Watchdog() {
  const bool keeps_gate_closed =
      gate_ != nullptr && !is_connected(device_) && gate_->is_closed_for_all_nodes();
  if (process_id_ > 0 && !keeps_gate_closed) {
    kill(process_id_, SIGKILL);
    waitpid(process_id_, nullptr, 0);
  }
  lock_.record_invalidation();
  if (state_ == nullptr) return;
  state_->exit_detector.stop_watching();
  munmap(state_, sizeof(WatchdogState));
}

void Watchdog::deny_waiting_reads() const {
  invalidate_file_sizes(device_, device_number_, *state_);
  if (gate_ == nullptr) return;
  if (gate_->has_received_events()) gate_->deny_received_events();
  gate_->deny_queued_events();
}

void Watchdog::set_deadline(ShardId shard_id, TimePoint deadline) {
  state_->deadlines.at(shard_id) = deadline;
}

TimePoint Watchdog::get_deadline(ShardId shard_id) const { return state_->deadlines.at(shard_id); }

void Watchdog::set_progress_time(ShardId shard_id, TimePoint time) {
  state_->progress_times.at(shard_id) = time;
}

std::optional<Watchdog::Slot> Watchdog::add_node(NodeId node_id, bool is_sealed) {
  if (free_slots_.empty()) {
    if (state_->used_slot_count == state_->node_ids.size()) return std::nullopt;
    free_slots_.push_back(state_->used_slot_count++);
  }
  const Slot slot = free_slots_.back();
  free_slots_.pop_back();
  update_node(slot, node_id, is_sealed);
  return slot;
}

void Watchdog::update_node(Slot slot, NodeId node_id, bool is_sealed) {
  state_->node_ids[slot] = is_sealed ? node_id | WatchdogState::kSealedNodeFlag : node_id;
}

void Watchdog::set_node_parts(const std::vector<std::pair<NodeId, PageRange>>& parts) {
  state_->part_count = store_parts(parts, state_->parts);
}

void Watchdog::set_deferred_reads(const std::vector<std::pair<NodeId, PageRange>>& reads) {
  ++state_->deferred_read_version;
  state_->deferred_read_count = store_parts(reads, state_->deferred_reads);
  ++state_->deferred_read_version;
}

void Watchdog::close_gate_if_aborted() const {
  if (!is_connected(device_)) close_gate_after_abort(gate_, getpid(), device_number_);
}

std::shared_ptr<void> Watchdog::add_synced_file(NodeId node_id, SyncedFile file) {
  if (free_synced_indexes_.empty()) {
    if (used_synced_slot_count_ == state_->synced_files.size()) return nullptr;
    free_synced_indexes_.push_back(used_synced_slot_count_++);
  }
  const size_t index = free_synced_indexes_.back();
  free_synced_indexes_.pop_back();
  WatchdogState::SyncedSlot& slot = state_->synced_files[index];
  slot.file = file;
  slot.node_id = node_id;
  return {&slot, [this, index](WatchdogState::SyncedSlot* released_slot) {
            released_slot->node_id = 0;
            free_synced_indexes_.push_back(index);
          }};
}

std::vector<NodeId> Watchdog::take_discarded_nodes() {
  return state_->discarded_nodes.take_nodes();
}

void Watchdog::record_resent_request(const fuse_in_header& header) {
  state_->record_resent_request(header);
}

bool Watchdog::was_resent(uint64_t request_number) const {
  return request_number <= state_->max_resent_number;
}

bool Watchdog::has_resent_requests() const { return state_->has_resent_requests; }

void Watchdog::remove_node(Slot slot) {
  state_->node_ids[slot] = 0;
  free_slots_.push_back(slot);
}

}  // namespace capfs::fuse
