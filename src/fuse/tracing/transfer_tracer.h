#pragma once

#include <linux/fuse.h>

#include <memory>
#include <optional>

#include "fuse/tracing/bpf_object.h"
#include "fuse/tracing/transfer_state.h"

namespace capfs::fuse {

// Shows the origin of each direct READ and WRITE of one mount. Thread-safe.
class TransferTracer {
 public:
  // Starts to observe the mount with `device_number`. Fails like BpfObject::load().
  static Result<std::unique_ptr<TransferTracer>> load(dev_t device_number);

  // For an unanswered direct READ or WRITE. Returns nullopt if a later request has reused its slot,
  // and before Linux 6.18 for a caller outside the PID namespace.
  std::optional<TransferContext> find_transfer(const fuse_in_header& header) const;
  // False if the kernel hides its symbols. The io_uring fields of each context are then false.
  bool can_recognize_rings() const { return can_recognize_rings_; }

 private:
  TransferTracer() = default;

  std::unique_ptr<BpfObject> object_;
  FileDescriptor link_;
  bool can_recognize_rings_ = false;
};

}  // namespace capfs::fuse
