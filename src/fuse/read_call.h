#pragma once

// Neither a fanotify event nor a GETATTR has the offset of the read that caused it, so the daemon
// inspects the waiting thread. Each function may block.

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>

namespace capfs::fuse {

struct ReadCall {
  enum class Kind : uint8_t {
    kPlain,   // read() and its variants, which send READ or GETATTR by themselves.
    kCopy,    // copy_file_range(), which loads i_size before it reaches the read gate.
    kOther,   // It loads i_size after the read gate.
    kHidden,  // Any of these, by a thread that the daemon cannot inspect.
  };

  uint32_t thread_id = 0;
  Kind kind = Kind::kOther;
  // Unknown for AIO, io_uring and the kernel's own reads.
  std::optional<uint64_t> offset;
};

// Also false if the thread does not sleep at once.
bool is_in_plain_read(uint32_t thread_id);
ReadCall inspect_read_call(uint32_t thread_id);

// Calls `deny_call`, which must fail the thread's copy_file_range() with ETXTBSY or EPERM, and
// makes the kernel repeat that call. The thread gets the error only if ptrace() cannot attach to
// it, or the architecture is not x86-64. See journal/end-of-file.md.
void restart_copy(uint32_t thread_id, absl::FunctionRef<void()> deny_call);

}  // namespace capfs::fuse
