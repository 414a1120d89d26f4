#pragma once

#include <sys/stat.h>

#include "protocol/types.pb.h"

namespace capfs {

// False for a FIFO, a socket and a device, which the kernel opens without a request to the mount.
inline bool has_reported_uses(const proto::Attributes& inode) {
  return S_ISREG(inode.mode()) || S_ISLNK(inode.mode());
}

}  // namespace capfs
