#pragma once

#include <filesystem>

#include "base/result.h"
#include "client/client_options.h"
#include "rpc/certificates.h"

namespace capfs {

struct MountProcessOptions {
  bool is_mount_read_only() const {
    return is_read_only || credentials.identity.scope.is_read_only;
  }

  std::filesystem::path cluster_file;
  Credentials credentials;
  // Created if it is missing. One mount uses it at a time.
  std::filesystem::path cache_directory;
  // An existing directory. A capfs mount whose daemon has died is removed from it first.
  std::filesystem::path mount_point;
  // `instance_id` is ignored: the mount derives it from the boot and `cache_directory`.
  ClientOptions client_options;
  bool is_read_only = false;
  // Mounts even if the kernel cannot forward syncfs(), which then succeeds and saves nothing. For
  // unprivileged users and kernels before 6.18. See journal/mount-life-cycle.md.
  bool allows_ineffective_syncfs = false;
  // Makes close() of a writable descriptor wait like fsync(). Implied by an ineffective syncfs().
  bool should_wait_on_close = false;
  // Comma-separated patterns of the programs that write new write-once files through passthrough.
  // That makes tar and mkfs 3 to 5 times as fast. It is off because RWF_SYNC and RWF_DSYNC of those
  // programs save nothing, a synced file is incomplete if its client dies before the close, and
  // EROFS needs a loop device. Turn it on for tools that write archives and images in small calls.
  // See journal/spooled-writes.md.
  std::string spooled_programs;
  // Also spools their O_RDWR descriptors, which mkfs uses. Off, because msync() then succeeds and
  // saves nothing. Turn it on if none of the programs maps its output. See
  // journal/bugs/kb691-spooled-sync-saves-nothing.md.
  bool allows_ineffective_msync = false;
  // The value of --peers, which replaces `client_options.peer_mode`.
  std::string peer_mode_name = "auto";
  // The same for --compression and `client_options.compression_mode`.
  std::string compression_mode_name = "auto";
  std::optional<Address> peer_listen_address;
  std::optional<Address> metrics_listen_address;
  // The longest time for which the mount polls for the next request before it sleeps.
  Duration poll_duration = 200us;
  // Above this number of kernel inodes, the kernel is asked to evict unused ones.
  uint32_t max_node_count = 500'000;
  // How long a file must be unchanged before read() may use the kernel's page cache.
  Duration min_page_cache_age = 0s;
  // Saves about 0.7 CPU-seconds per GB that a program reads once in large calls. Off, because such
  // reads then take twice as long. Turn it on if the link limits them and the cores are busy. See
  // journal/page-prefetch.md.
  bool is_page_prefetch_disabled = false;
  // Permits a mount without all privileges or without a fanotify group. Off, because sendfile(),
  // splice(), copy_file_range() and asynchronous reads can then miss another client's append. Turn
  // it on if no job follows a growing file with those calls. See journal/end-of-file.md.
  bool allows_stale_end_of_file = false;
  // Keeps the watchdog in the daemon's cgroup, for a supervisor that allows no process outside.
  // Off, because a frozen cgroup then leaves old pages in mappings. See journal/watchdog.md.
  bool should_share_cgroup = false;
  // Replaces a crashed daemon, and keeps the mount and its descriptors. mount.capfs turns it on. It
  // is off here because the started process is then not the daemon. See journal/daemon-restart.md.
  bool should_restart = false;
  // Names the current daemon.
  std::filesystem::path pid_file;
  // Locked until the last daemon of the mount has exited.
  std::filesystem::path lock_file;
  // Replaces the running daemon of `mount_point`, which has `takeover_timeout` to drain.
  bool should_take_over = false;
  Duration takeover_timeout = 60s;
};

// Returns ClientOptions::instance_id for an existing `cache_directory`.
Result<std::string> make_instance_id(const std::filesystem::path& cache_directory);

// Mounts the file system and serves it until it is unmounted or the process receives SIGTERM,
// SIGINT or SIGHUP. Then commits the buffered writes and unmounts; fails if a write was lost.
//
// Call it before the process starts any thread: it forks the watchdog, a process named
// "capfs-watchdog" that exits with the mount, and it installs its own signal handling. The mount
// appears in /proc/self/mountinfo, with the source "capfs", before the servers have answered.
Result<void> run_mount_process(MountProcessOptions options);

}  // namespace capfs
