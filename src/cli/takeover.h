#pragma once

// Both sides of `capfs mount --takeover`. See docs/kernel-interface.md, "Takeovers".

#include "base/cluster_config.h"
#include "base/system_event_loop.h"
#include "cli/mount_process.h"
#include "cli/mount_resources.h"
#include "cli/takeover_socket.h"
#include "fuse/handlers/mount_drainer.h"

namespace capfs {

// Makes the daemon of `options.cache_directory` exit, and fills `resources` with its mount. Returns
// once the old watchdog holds the requests, with the lock that it shares. It also blocks the
// termination signals. After a refusal, that daemon continues.
Result<fuse::MountLock> take_over_mount(const MountProcessOptions& options,
                                        const ClusterConfig& config, MountResources& resources);

// The side of the running daemon. The arguments must outlive it.
class TakeoverListener {
 public:
  // Only logs an error.
  TakeoverListener(const MountProcessOptions& options, const ClusterConfig& config,
                   const MountResources& resources);

  // Like wait_for_termination(), but the process exits if a successor takes over.
  void serve_until_termination(SystemEventLoop& loop, fuse::MountDrainer& drainer,
                               fuse::MountRecorder& recorder) const;

 private:
  // Returns the reason for the refusal.
  Result<void> serve_successor(const TakeoverPeer& successor, SystemEventLoop& loop,
                               fuse::MountDrainer& drainer, fuse::MountRecorder& recorder) const;
  Result<void> check_continuation(const TakeoverPeer& successor) const;
  // Returns only after an error, and has no effect then.
  Result<void> pass_mount_and_exit(const TakeoverPeer& successor,
                                   fuse::MountRecorder& recorder) const;

  const MountProcessOptions& options_;
  const ClusterConfig& config_;
  const MountResources& resources_;
  FileDescriptor termination_signals_;
  FileDescriptor listener_;
};

}  // namespace capfs
