#pragma once

// The flags of FUSE_INIT, with `flags2` in the upper half. Debian 12's headers lack the newer ones.

#include <linux/fuse.h>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace capfs::fuse {

inline constexpr uint64_t kDirectIoAllowMmapFlag = uint64_t{1} << 36;
inline constexpr uint64_t kHasResendFlag = uint64_t{1} << 39;

// Returns the first request of a new connection.
Result<std::string> read_init_request(const FileDescriptor& device);

// Fails, and names the missing features, unless the kernel that sent `offer` lets the daemon and
// its watchdog keep the caches coherent.
Result<void> check_kernel_features(const fuse_init_in& offer);

// In any other PID namespace, the kernel does not identify the callers outside of it.
bool is_in_initial_pid_namespace();

// Fails, and names what is missing, unless this process has all capabilities that the daemon uses,
// is in the initial PID namespace, and may trace other processes.
Result<void> check_process_privileges();

// Whether the kernel sends FUSE_SYNCFS for a mount on a block device.
bool can_forward_syncfs(const fuse_init_in& offer);

}  // namespace capfs::fuse
