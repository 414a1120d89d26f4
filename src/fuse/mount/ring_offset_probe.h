#pragma once

#include "base/result.h"

namespace capfs::fuse {

// Whether the kernel advances the offset of an io_uring transfer on a direct_io file of FUSE.
struct RingOffsetSupport {
  bool is_correct_without_o_direct = false;
  bool is_correct_with_o_direct = false;
};

// Runs such transfers in a child process, on a private mount. Fails without CAP_SYS_ADMIN, or if
// this process may not use io_uring.
Result<RingOffsetSupport> probe_ring_offsets();

}  // namespace capfs::fuse
