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
  // With the result of a predecessor's list_descriptors(), it also knows the earlier requests.
  static Result<std::unique_ptr<TransferTracer>> load(dev_t device_number,
                                                      BpfDescriptors inherited = {});
  std::map<std::string, int> list_descriptors() const;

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
