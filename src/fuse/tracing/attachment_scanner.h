#pragma once

#include <chrono>
#include <memory>
#include <thread>
#include <vector>

#include "fuse/tracing/attachment_state.h"
#include "fuse/tracing/bpf_object.h"

namespace capfs::fuse {

// Asks the kernel which open files of one mount back a loop device or a file-backed EROFS mount, in
// any namespace, also through overlayfs. Not thread-safe.
class AttachmentScanner {
 public:
  struct Scan {
    std::vector<Attachment> attachments;
    // False if there may be others, as on a kernel that refuses BpfObject::load().
    bool is_complete = false;
  };

  // Loads the program in the background.
  explicit AttachmentScanner(dev_t device_number);

  // Its time grows with the machine's file systems and block devices. It waits for no lock, but for
  // the program to be loaded.
  Scan scan_node(uint64_t node_id);

 private:
  void load_program();

  const dev_t device_number_;
  std::unique_ptr<BpfObject> object_;
  std::chrono::steady_clock::time_point next_load_time_;
  std::jthread loader_;
};

}  // namespace capfs::fuse
