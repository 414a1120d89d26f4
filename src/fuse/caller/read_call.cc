#include "fuse/caller/read_call.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "fuse/caller/caller_suspension.h"
#include "fuse/caller/process_inspection.h"

namespace capfs::fuse {
namespace {

bool is_plain_read(const SystemCall& call) {
  constexpr std::array kNumbers{SYS_read,    SYS_pread64, SYS_readv,   SYS_preadv,
                                SYS_preadv2, SYS_execve,  SYS_execveat};
  return std::ranges::count(kNumbers, call.number) > 0;
}

bool is_in_ring_read(uint32_t thread_id) {
  const std::string stack = wait_for_stable_stack(thread_id, /*timeout=*/60s);
  return has_stack_frame(stack, " io_read+") || has_stack_frame(stack, " __io_read+");
}

// Returns the offset at `address` or, if that is 0, the position of `descriptor`.
std::optional<uint64_t> read_offset(uint32_t thread_id, uint64_t descriptor, uint64_t address = 0) {
  uint64_t offset = 0;
  if (address != 0) {
    if (!read_caller_memory(thread_id, address, &offset, sizeof(offset))) return std::nullopt;
    return offset;
  }
  return read_descriptor_position(thread_id, static_cast<int>(descriptor));
}

}  // namespace

std::vector<iocb> list_aio_reads(uint32_t thread_id, const SystemCall& call) {
  constexpr uint64_t kMaxRequestCount = 65536;
  std::vector<iocb> reads;
  for (const uint64_t address : read_caller_words(thread_id, call.is_32_bit(), call.arguments[2],
                                                  std::min(call.arguments[1], kMaxRequestCount))) {
    std::ranges::copy_if(read_caller_array<iocb>(thread_id, address, 1), std::back_inserter(reads),
                         [](const iocb& request) {
                           return request.aio_lio_opcode == IOCB_CMD_PREAD ||
                                  request.aio_lio_opcode == IOCB_CMD_PREADV;
                         });
  }
  return reads;
}

std::optional<uint64_t> find_source_offset(uint32_t thread_id, const SystemCall& call) {
  const auto& arguments = call.arguments;
  switch (call.number) {
    case SYS_read:
    case SYS_readv:
      return read_offset(thread_id, arguments[0]);
    case SYS_pread64:
    case SYS_preadv:
    case SYS_preadv2:
      return arguments[3] == UINT64_MAX ? read_offset(thread_id, arguments[0]) : arguments[3];
    case SYS_sendfile:
      return read_offset(thread_id, arguments[1], arguments[2]);
    case SYS_splice:
    case SYS_copy_file_range:
      return read_offset(thread_id, arguments[0], arguments[1]);
    case SYS_io_submit: {
      const std::vector<iocb> reads = list_aio_reads(thread_id, call);
      if (reads.empty()) return std::nullopt;
      return std::ranges::max(reads, {}, &iocb::aio_offset).aio_offset;
    }
    default:
      return std::nullopt;
  }
}

bool is_in_plain_read(uint32_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id, /*timeout=*/200us);
  return call && is_plain_read(*call);
}

ReadCall inspect_read_call(uint32_t thread_id) {
  using enum ReadCall::Kind;
  if (!can_inspect_thread(thread_id, geteuid())) return {thread_id, kHidden, std::nullopt};
  const std::optional<SystemCall> call = read_system_call(thread_id, /*timeout=*/60s);
  // Without CAP_SYS_PTRACE both are denied, and reads are admitted; see "Privileges" in
  // docs/kernel-interface.md.
  if (!call && is_tracing_denied(thread_id) && !is_inspection_denied(thread_id)) {
    return {thread_id, kHidden, std::nullopt};
  }
  if (!call || call->number == SYS_io_uring_enter) {
    return {thread_id, is_in_ring_read(thread_id) ? kRing : kOther, std::nullopt};
  }
  const ReadCall::Kind kind = call->number == SYS_copy_file_range ? kCopy : kOther;
  return {thread_id, is_plain_read(*call) ? kPlain : kind, find_source_offset(thread_id, *call)};
}

void restart_copy(uint32_t thread_id, absl::FunctionRef<void()> deny_call) {
  CallerSuspension suspension(thread_id, {SYS_copy_file_range});
  deny_call();
  suspension.restart_call({ETXTBSY, EPERM});
}

}  // namespace capfs::fuse
