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

  // For the mount with `device_number`. Fails like BpfObject::load(). With the result of a
  // predecessor's list_descriptors(), it continues that observation without a gap.
  static Result<std::unique_ptr<PinTracer>> load(dev_t device_number,
                                                 BpfDescriptors inherited = {});
  std::map<std::string, int> list_descriptors() const;
  // Those that a forked process needs to attach the programs and take the losses.
  std::vector<int> list_object_descriptors() const { return object_->list_descriptors(); }

  // Observes pages until the result is closed. Both steps can block for an RCU grace period.
  Result<BpfDescriptors> attach_programs() const;
  // Keeps such a result, which is empty if no page can be pinned. Returns the previous one.
  BpfDescriptors exchange_links(BpfDescriptors links);
  bool has_links() const { return !links_.empty(); }
  // For a process that has passed them to its child.
  void close_links() { links_.clear(); }
  // True if the last daemon has had links.
  bool is_in_use() const;
  // True while a removed page can still be written, or has not been checked.
  bool has_removed_pages() const;
  // The same for one node. It takes two system calls for each removed page of another node.
  bool has_removed_pages(uint64_t node_id) const;
  // Returns the blocks that have been lost since the last call. Without `includes_pinned_pages`, it
  // omits the pages that still have a pin.
  Losses take_losses(bool includes_pinned_pages);
  // True from the taking of a loss until confirm_losses().
  bool has_unrecorded_losses() const;
  void confirm_losses();
  // For the watchdog of a crashed daemon. Forgets all pages, and returns the nodes that have lost a
  // write or still can. The ID 0 stands for any node.
  std::vector<uint64_t> take_endangered_nodes();

 private:
  PinTracer() = default;
  PinState& get_state() const { return object_->get_state<PinState>(); }

  std::unique_ptr<BpfObject> object_;
  BpfDescriptors links_;
};

}  // namespace capfs::fuse
