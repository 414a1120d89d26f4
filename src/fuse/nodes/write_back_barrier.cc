#include "fuse/nodes/write_back_barrier.h"

#include <sys/syscall.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "base/units.h"

namespace capfs::fuse {

bool is_write_back_copied() {
  utsname system{};
  return uname(&system) != 0 || strverscmp(system.release, "6.16") < 0;
}

// A direct read first waits for the write-back of its range. With a null buffer it then fails with
// EFAULT, and sends no READ.
int run_write_back_barrier(int descriptor, const RangeSet& ranges) {
  constexpr uint64_t kMaxReadBytes = 1024 * kMiB;  // Below the kernel's MAX_RW_COUNT.
  for (const proto::ByteRange& bytes : ranges.serialize()) {
    for (uint64_t offset = bytes.begin(); offset < bytes.end(); offset += kMaxReadBytes) {
      const uint64_t size = std::min(kMaxReadBytes, bytes.end() - offset);
      if (syscall(SYS_pread64, descriptor, nullptr, size, offset) < 0 && errno != EFAULT) return -1;
    }
  }
  return 0;
}

}  // namespace capfs::fuse
