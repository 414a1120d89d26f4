#pragma once

#include <linux/fuse.h>

#include <memory>
#include <optional>
#include <vector>

#include "base/file_descriptor.h"
#include "fuse/tracing/tracepoint_state.h"

struct bpf_object;

namespace capfs::fuse {

// The programs of tracepoints.bpf.c for one mount. The const methods are thread-safe.
class Tracepoints {
 public:
  struct Losses {
    std::vector<FileBlock> blocks;
    // Further blocks were lost.
    bool has_overflow = false;
  };

  // Starts to observe the requests of the mount with `device_number`. Fails without CAP_SYS_ADMIN,
  // BTF or the tracepoints of Linux 6.12.
  static Result<std::unique_ptr<Tracepoints>> load(dev_t device_number);
  Tracepoints(const Tracepoints&) = delete;
  Tracepoints& operator=(const Tracepoints&) = delete;
  ~Tracepoints();

  // For an unanswered direct READ or WRITE. Returns nullopt if a later request has reused its slot,
  // and before Linux 6.18 for a caller outside the PID namespace.
  std::optional<TransferContext> find_transfer(const fuse_in_header& header) const;
  // False if the kernel hides its symbols. The io_uring fields of each context are then false.
  bool can_recognize_rings() const { return can_recognize_rings_; }

  // Observes pinned pages until the result is closed. Both steps can block for an RCU grace period.
  Result<std::vector<FileDescriptor>> attach_page_programs() const;
  // True while a later take_losses() can report a page that has already been removed.
  bool has_removed_pages() const;
  bool may_have_losses() const;
  // Returns the blocks of the pages that were removed, and written through a pin, since the last
  // call.
  Losses take_losses();

 private:
  Tracepoints() = default;
  int find_program(const char* name) const;
  Result<FileDescriptor> attach_program(const char* name) const;
  Result<uint32_t> run_program(const char* name) const;

  bpf_object* object_ = nullptr;
  TracepointState* state_ = nullptr;
  FileDescriptor request_link_;
  bool can_recognize_rings_ = false;
  uint64_t lost_page_count_ = 0;
  uint64_t overflow_count_ = 0;
};

}  // namespace capfs::fuse
