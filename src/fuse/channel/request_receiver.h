#pragma once

#include "fuse/channel/device.h"

namespace capfs::fuse {

// The object to which a connection's libfuse callbacks pass their requests.
class RequestReceiver {
 public:
  virtual ~RequestReceiver() = default;

  // Thread-safe. Sends EIO once the handler of the original request can change nothing any more.
  virtual void fail_resent_request(const fuse_in_header& header) = 0;
  // The same for a change that a crashed daemon may have applied.
  virtual void fail_inherited_request(const fuse_in_header& header) = 0;
};

}  // namespace capfs::fuse
