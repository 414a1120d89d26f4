#pragma once

#include "fuse/tracing/pin_tracer.h"
#include "fuse/tracing/transfer_tracer.h"

namespace capfs::fuse {

// The tracers of one mount. Their records outlast its daemons, like the requests and pins that they
// describe: a supervisor has them before it forks, and a takeover passes them.
struct MountTracers {
  // `inherited` is from a predecessor's list_descriptors(). Logs the consequence of each tracer
  // that the kernel refuses, which is then null.
  static MountTracers load(dev_t device_number, BpfDescriptors inherited = {});
  std::map<std::string, int> list_descriptors() const;

  std::unique_ptr<TransferTracer> transfers;
  std::shared_ptr<PinTracer> pins;
};

}  // namespace capfs::fuse
