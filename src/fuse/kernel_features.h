#pragma once

// The flags of FUSE_INIT, with `flags2` in the upper half. Debian 12's headers lack the newer ones.

#include <linux/fuse.h>

#include "base/result.h"

namespace capfs::fuse {

inline constexpr uint64_t kDirectIoAllowMmapFlag = uint64_t{1} << 36;
inline constexpr uint64_t kHasResendFlag = uint64_t{1} << 39;

// Fails, and names the missing features, unless the kernel that sent `offer` lets the daemon and
// its watchdog keep the caches coherent.
Result<void> check_kernel_features(const fuse_init_in& offer);

// Fails, and names the missing capabilities, unless this process has all that the daemon uses.
Result<void> check_process_capabilities();

// Whether the kernel sends FUSE_SYNCFS for a mount on a block device.
bool can_forward_syncfs(const fuse_init_in& offer);

}  // namespace capfs::fuse
