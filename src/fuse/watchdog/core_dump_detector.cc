#include "fuse/watchdog/core_dump_detector.h"

#include <fcntl.h>

#include <array>

#include "base/units.h"
#include "fuse/caller/process_inspection.h"

namespace capfs::fuse {

CoreDumpDetector::CoreDumpDetector(pid_t process_id) {
  if (!can_inspect_thread(process_id, geteuid())) return;
  status_file_ = FileDescriptor(
      open(fmt::format("/proc/{}/status", process_id).c_str(), O_RDONLY | O_CLOEXEC));
  // The first read allocates the kernel's buffer.
  is_dumping_core();
}

bool CoreDumpDetector::is_dumping_core() const {
  std::array<char, 4 * kKiB> buffer{};
  const ssize_t size = pread(status_file_.get(), buffer.data(), buffer.size(), 0);
  return size > 0 &&
         std::string_view(buffer.data(), size).find("\nCoreDumping:\t1") != std::string_view::npos;
}

}  // namespace capfs::fuse
