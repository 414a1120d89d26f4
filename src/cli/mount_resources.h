#pragma once

#include <memory>

#include "base/posix_disk.h"
#include "fuse/connection.h"
#include "fuse/mount/ring_offset_probe.h"
#include "fuse/nodes/read_gate.h"
#include "fuse/restart/restart_state.h"
#include "fuse/tracing/mount_tracers.h"

namespace capfs {

// What a mount's daemon has before it starts a thread.
struct MountResources {
  // That of --lock-file, or -1. Only the exit closes it.
  int exit_lock = -1;
  FileDescriptor restart_file;
  fuse::RestartState* restart = nullptr;
  std::unique_ptr<fuse::ReadGate> gate;  // May be null.
  std::unique_ptr<fuse::Connection> connection;
  std::unique_ptr<fuse::Watchdog> watchdog;
  std::unique_ptr<PosixDisk> disk;
  fuse::MountTracers tracers;
  fuse::RingOffsetSupport ring_offset_support;
  // The exit of this daemon ends its PID namespace.
  bool is_container_init = false;
};

}  // namespace capfs
