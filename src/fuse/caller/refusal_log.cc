#include "fuse/caller/refusal_log.h"

#include <linux/capability.h>
#include <spdlog/spdlog.h>

#include <array>
#include <bit>

#include "fuse/caller/process_inspection.h"

namespace capfs::fuse {
namespace {

constexpr uint64_t kMaxFullyLoggedCount = 16;

struct Description {
  const char* call_name;
  const char* cause;
  const char* remedy =
      "Repeat the call, or run the job in the daemon's PID namespace without a tracer";
};

// Indexed by RefusedCall.
constexpr auto kDescriptions = std::to_array<Description>(
    {{"read", "a hidden caller may have loaded the old size of a file that has grown"},
     {"truncation",
      "it could zero a spliced page, and a hidden or traced caller cannot be restarted"},
     {"append",
      "another client has changed the size, and the position of a hidden or traced caller "
      "cannot be corrected"},
     {"io_uring", "the transfer uses the descriptor's position, which the kernel would not advance",
      "Use explicit offsets instead of -1, or disable io_uring in the program"},
     {"truncation",
      "a hidden caller's truncation to an outdated size may be the kernel's own, after a failed "
      "asynchronous write"},
     {"io_uring",
      "this kernel does not advance its offset, and the daemon has no tracepoint to check it",
      "Run the daemon as root on a kernel with BTF, or disable io_uring in the program"},
     {"mapped_buffer", "a read into a shared mapping of a capfs file could lose its bytes",
      "Read into private memory, or use read() or pread() in a process that the daemon can "
      "inspect"}});

}  // namespace

void record_refusal(Metrics& metrics, RefusedCall call, InodeId inode_id) {
  const auto [call_name, cause, remedy] = kDescriptions.at(static_cast<size_t>(call));
  Counter& counter = metrics.add_counter("capfs_fuse_refused_calls_total",
                                         "Calls that failed because their result could be wrong",
                                         {{"call", call_name}});
  counter.Increment();
  const auto count = static_cast<uint64_t>(counter.Value());
  if (count > kMaxFullyLoggedCount && !std::has_single_bit(count)) return;
  spdlog::warn("refused call={} inode_id={} count={}: {}. {}", call_name, inode_id, count, cause,
               remedy);
}

bool should_refuse_untraceable_calls() { return has_process_capability(CAP_SYS_PTRACE); }

}  // namespace capfs::fuse
