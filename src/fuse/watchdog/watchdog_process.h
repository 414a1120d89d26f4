#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>

#include "base/ids.h"
#include "fuse/channel/device.h"
#include "fuse/mount/kernel_mount.h"
#include "fuse/mount/mount_lock.h"
#include "fuse/nodes/node_id_set.h"
#include "fuse/watchdog/exit_detector.h"
#include "fuse/watchdog/page_spool.h"
#include "fuse/watchdog/watchdog.h"
#include "protocol/limits.h"

namespace capfs::fuse {

class ReadGate;
struct RestartState;

// Returns the number of threads that can invalidate the parts of one node in parallel.
size_t count_invalidation_threads();

// Shared by the daemon and the watchdog. It has no lock, because the daemon may be
// stopped at any instruction.
struct WatchdogState {
  struct NodePart {
    std::atomic<NodeId> node_id;
    std::atomic<uint64_t> begin;
    std::atomic<uint64_t> end;
  };

  // The watchdog reads it only after the daemon's exit.
  struct SyncedSlot {
    SyncedFile file;
    std::atomic<NodeId> node_id;  // 0 unless `file` is valid.
  };

  // Either process calls it before it answers a resent request.
  void record_resent_request(const fuse_in_header& header);
  // Returns the lowest of the `deferred_reads` that overlaps `range`, or nullopt during an update.
  std::optional<PageRange> find_deferred_read(NodeId node_id, PageRange range) const;

  // The daemon's main thread may wait for a FLUSH of this mount before it sends its death signal.
  ExitDetector exit_detector;
  uint32_t shard_count;
  // True once the watchdog has all its threads.
  std::atomic<bool> is_ready;
  PageSpool::SharedState spool;
  // The watchdog adds a node before it fails the write-back of a dirty page.
  NodeIdSet discarded_nodes;
  // Set before the first time that this watchdog resends the requests of a running daemon.
  std::atomic<bool> has_resent_requests;
  // The unanswered requests up to this number may have been resent.
  std::atomic<uint64_t> max_resent_number;
  // On CLOCK_BOOTTIME, by shard.
  std::array<std::atomic<TimePoint>, size_t{1} << (64 - kInodeSequenceBits)> deadlines;
  // By shard: when the daemon was last invalidating it, without a request that could block that.
  decltype(deadlines) progress_times;
  std::atomic<uint32_t> used_slot_count;
  // Added to the ID of a node whose pages and size can never be old. No ID has this bit.
  static constexpr NodeId kSealedNodeFlag = NodeId{1} << 63;
  // The nodes for which the kernel may cache pages or attributes. A free slot is 0.
  std::array<std::atomic<NodeId>, size_t{1} << 20> node_ids;
  // Ranges of the large nodes, which the watchdog invalidates in parallel beside the whole nodes.
  // An outdated or torn entry therefore costs only time.
  std::atomic<size_t> part_count;
  std::array<NodePart, 4096> parts;
  // The pages of the READs that wait for a lapsed lease, which are locked and have no data. Valid
  // while the `progress_times` are recent. The version is odd during an update.
  std::atomic<uint64_t> deferred_read_version;
  std::atomic<size_t> deferred_read_count;
  std::array<NodePart, 4096> deferred_reads;
  // See KernelCache::mark_synced().
  std::array<SyncedSlot, kMaxSyncedFiles> synced_files;
};

struct WatchdogResources {
  WatchdogState* state;
  pid_t daemon_id;
  int device;
  const KernelMount* mount;
  const ReadGate* gate;  // May be null.
  int forwarding_socket;
  const PageSpool* spool;
  const MountLock* lock;  // Held until the process exits.
  Duration lease_duration;
  Watchdog::SessionCloser session_closer;
  RestartState* restart;
  PinTracer* pins;  // May be null.
};

// Makes splice() and asynchronous reads fail after the connection has ended, instead of reporting
// an old end of file. The nodes must have no pages, and no request may be answered any more.
// Afterwards, each call that has loaded an old size has ended or waits at the read gate.
void invalidate_file_sizes(int device, dev_t device_number, const WatchdogState& state);

// Makes every read fail, because no size can be changed after an abort. Has no effect if `gate` is
// null or the daemon has closed its MountClone.
void close_gate_after_abort(const ReadGate* gate, pid_t daemon_id, dev_t device_number);

// The main function of the forked watchdog.
[[noreturn]] void run_watchdog_process(const WatchdogResources& resources);

}  // namespace capfs::fuse
