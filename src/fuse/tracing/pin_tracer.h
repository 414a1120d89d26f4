#pragma once

#include <memory>
#include <vector>

#include "fuse/tracing/bpf_object.h"
#include "fuse/tracing/pin_state.h"

namespace capfs::fuse {

// Finds the pages of one mount that are removed from their file while they are pinned, and are
// written afterwards. The const methods are thread-safe.
class PinTracer {
 public:
  struct Losses {
    std::vector<FileBlock> blocks;
    // Further blocks were lost.
    bool has_overflow = false;
  };

  // For the mount with `device_number`. Fails like BpfObject::load().
  static Result<std::unique_ptr<PinTracer>> load(dev_t device_number);

  // Observes pages until the result is closed. Both steps can block for an RCU grace period.
  Result<std::vector<FileDescriptor>> attach_programs() const;
  // True while a removed page can still be written, or has not been checked.
  bool has_removed_pages() const;
  // Returns the blocks that have been lost since the last call. Without `includes_pinned_pages`, it
  // omits the pages that still have a pin.
  Losses take_losses(bool includes_pinned_pages);

 private:
  PinTracer() = default;
  PinState& get_state() const { return object_->get_state<PinState>(); }

  std::unique_ptr<BpfObject> object_;
  uint64_t lost_page_count_ = 0;
  uint64_t overflow_count_ = 0;
};

}  // namespace capfs::fuse
