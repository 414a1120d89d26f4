#pragma once

// Neither a fanotify event nor a GETATTR has the offset of the read that caused it, so the daemon
// inspects the waiting thread. Each function may block.

#include <absl/functional/function_ref.h>
#include <linux/aio_abi.h>

#include <cstdint>
#include <optional>

#include "fuse/caller/process_inspection.h"

namespace capfs::fuse {

struct ReadCall {
  enum class Kind : uint8_t {
    kPlain,   // read(), its variants and execve(), which send READ or GETATTR by themselves.
    kCopy,    // copy_file_range(), which loads i_size before it reaches the read gate.
    kRing,    // A read of io_uring. With direct_io, it sends READ if it starts below i_size.
    kOther,   // It loads i_size after the read gate.
    kHidden,  // Any of these, by a thread that the daemon cannot inspect.
  };

  uint32_t thread_id = 0;
  Kind kind = Kind::kOther;
  // Unknown for io_uring and the kernel's own reads.
  std::optional<uint64_t> offset;
};

// Also false if the thread does not sleep at once.
bool is_in_plain_read(uint32_t thread_id);
// Returns the reads among the requests of the thread's io_submit().
std::vector<iocb> list_aio_reads(uint32_t thread_id, const SystemCall& call);
// Returns the offset at which the thread's `call` has started to read. For AIO, that is the
// highest offset of its reads.
std::optional<uint64_t> find_source_offset(uint32_t thread_id, const SystemCall& call);
ReadCall inspect_read_call(uint32_t thread_id);

// Calls `deny_call`, which must fail the thread's copy_file_range() with ETXTBSY or EPERM, and
// makes the kernel repeat that call. The thread gets the error only if ptrace() cannot attach to
// it, or the architecture is not x86-64. See journal/end-of-file.md.
void restart_copy(uint32_t thread_id, absl::FunctionRef<void()> deny_call);

}  // namespace capfs::fuse
