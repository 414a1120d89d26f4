#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/file_descriptor.h"
#include "base/ids.h"
#include "base/result.h"
#include "fuse/channel/device.h"
#include "fuse/mount/mount_lock.h"
#include "fuse/nodes/node_watcher.h"
#include "fuse/watchdog/page_spool.h"
#include "fuse/watchdog/watchdog_cgroup.h"

namespace capfs::fuse {

class KernelMount;
class PinTracer;
class ReadGate;
struct RestartState;
struct WatchdogState;

// The daemon's side of a child process that invalidates the kernel's caches when a lease deadline
// passes or the daemon dies. Mappings and splice() would otherwise keep serving cached pages. Not
// thread-safe.
class Watchdog final : public NodeWatcher {
 public:
  // Runs in a child of the watchdog after the daemon's death, if the kernel's caches are invalid.
  // The next daemon waits until `mount_lock` is closed.
  using SessionCloser = std::function<Result<void>(const std::vector<SyncedFile>& synced_files,
                                                   FileDescriptor mount_lock)>;

  // Forks. The process may have no other thread than those of base/, and the calling thread must
  // live as long as the mount.
  static Result<std::unique_ptr<Watchdog>> start(int device, const KernelMount& mount,
                                                 const ReadGate* gate, MountLock lock,
                                                 uint32_t shard_count, Duration lease_duration,
                                                 SessionCloser session_closer,
                                                 RestartState* restart, PinTracer* pins);
  // Ends the process, so the kernel's caches must be invalid. After an abort, the process stays to
  // keep the read gate closed.
  ~Watchdog() override;

  // Invalidates the file sizes, and fails the calls that have loaded an old one, which closing the
  // gate's group would allow. Call it at the shutdown, while a thread fails all requests: it can
  // drop the last reference to the mount, and then waits for the reply to a DESTROY.
  void deny_waiting_reads() const;

  const MountLock& get_lock() const { return lock_; }

  // See WatchdogCgroups.
  void leave_daemon_cgroup() { cgroups_.emplace(process_id_); }

  // Delivers the requests that the watchdog has received in place of the daemon and has not failed.
  int get_forwarding_socket() const { return forwarding_socket_.get(); }

  // TimePoint::max() means that the kernel caches nothing of the shard.
  void set_deadline(ShardId shard_id, TimePoint deadline);
  TimePoint get_deadline(ShardId shard_id) const;
  // See WatchdogState::progress_times.
  void set_progress_time(ShardId shard_id, TimePoint time);

  std::optional<Slot> add_node(NodeId node_id, bool is_sealed) override;
  void update_node(Slot slot, NodeId node_id, bool is_sealed) override;
  void remove_node(Slot slot) override;
  // Replaces WatchdogState::deferred_reads.
  void set_deferred_reads(const std::vector<std::pair<NodeId, PageRange>>& reads);
  // Replaces WatchdogState::parts.
  void set_node_parts(const std::vector<std::pair<NodeId, PageRange>>& parts);

  // Thread-safe, and blocks. See close_gate_after_abort().
  void close_gate_if_aborted() const;

  const std::vector<SyncedFile>& get_previous_synced_files() const {
    return lock_.get_synced_files();
  }
  // See KernelCache::mark_synced(). Returns null if the table is full. The result must not outlive
  // this object.
  std::shared_ptr<void> add_synced_file(NodeId node_id, SyncedFile file);

  PageSpool& get_spool() { return *spool_; }
  // Returns each node once after the watchdog has failed the write-back of a page that did not fit
  // the spool. The ID 0 stands for the nodes that did not fit the table.
  std::vector<NodeId> take_discarded_nodes();

  // Thread-safe. See WatchdogState.
  void record_resent_request(const fuse_in_header& header);
  bool was_resent(uint64_t request_number) const;
  bool has_resent_requests() const;

 private:
  Watchdog(int device, dev_t device_number, const ReadGate* gate, MountLock lock)
      : device_(device), device_number_(device_number), gate_(gate), lock_(std::move(lock)) {}

  const int device_;
  const dev_t device_number_;
  const ReadGate* const gate_;  // May be null.
  const MountLock lock_;
  WatchdogState* state_ = nullptr;  // Shared memory.
  std::unique_ptr<PageSpool> spool_;
  pid_t process_id_ = -1;
  FileDescriptor forwarding_socket_;
  std::vector<Slot> free_slots_;
  std::vector<size_t> free_synced_indexes_;
  size_t used_synced_slot_count_ = 0;
  std::optional<WatchdogCgroups> cgroups_;
};

}  // namespace capfs::fuse
