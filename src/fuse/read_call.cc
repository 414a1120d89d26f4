#include "fuse/read_call.h"

#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cerrno>

#include "fuse/caller_suspension.h"
#include "fuse/process_inspection.h"

namespace capfs::fuse {
namespace {

bool is_plain_read(const SystemCall& call) {
  constexpr std::array kNumbers{SYS_read, SYS_pread64, SYS_readv, SYS_preadv, SYS_preadv2};
  return std::ranges::count(kNumbers, call.number) > 0;
}

// Returns the offset at `address` or, if that is 0, the position of `descriptor`.
std::optional<uint64_t> read_offset(uint32_t thread_id, uint64_t descriptor, uint64_t address = 0) {
  uint64_t offset = 0;
  if (address != 0) {
    const iovec local{&offset, sizeof(offset)};
    const iovec remote{std::bit_cast<void*>(address), sizeof(offset)};
    const ssize_t size = process_vm_readv(static_cast<pid_t>(thread_id), &local, 1, &remote, 1, 0);
    return size == sizeof(offset) ? std::optional(offset) : std::nullopt;
  }
  return read_descriptor_position(thread_id, static_cast<int>(descriptor));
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
    default:
      return std::nullopt;
  }
}

}  // namespace

bool is_in_plain_read(uint32_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id, /*timeout=*/200us);
  return call && is_plain_read(*call);
}

ReadCall inspect_read_call(uint32_t thread_id) {
  using enum ReadCall::Kind;
  if (!can_inspect_thread(thread_id, geteuid())) return {thread_id, kHidden, std::nullopt};
  const std::optional<SystemCall> call = read_system_call(thread_id, /*timeout=*/60s);
  if (!call) return {thread_id, kOther, std::nullopt};
  const ReadCall::Kind kind = call->number == SYS_copy_file_range ? kCopy : kOther;
  return {thread_id, is_plain_read(*call) ? kPlain : kind, find_source_offset(thread_id, *call)};
}

void restart_copy(uint32_t thread_id, absl::FunctionRef<void()> deny_call) {
  CallerSuspension suspension(thread_id, {SYS_copy_file_range});
  deny_call();
  suspension.restart_call({ETXTBSY, EPERM});
}

}  // namespace capfs::fuse
