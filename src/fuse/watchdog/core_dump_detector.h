#pragma once

#include <sys/types.h>

#include "base/file_descriptor.h"

namespace capfs::fuse {

// After a signal such as SIGSEGV, no thread of a process exits until all have left the kernel, even
// if no core file is written. A thread of the daemon that waits for its own mount never does.
class CoreDumpDetector {
 public:
  // Detects nothing if /proc does not show the process.
  explicit CoreDumpDetector(pid_t process_id);

  // True if the process runs no more code of its own. Allocates no memory.
  bool is_dumping_core() const;

 private:
  FileDescriptor status_file_;
};

}  // namespace capfs::fuse
