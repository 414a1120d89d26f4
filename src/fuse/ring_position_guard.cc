#include "fuse/ring_position_guard.h"

#include <linux/io_uring.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <fstream>
#include <sstream>

#include "fuse/process_inspection.h"
#include "fuse/refusal_log.h"

namespace capfs::fuse {
namespace {

// `mapping` is a line of /proc/TID/maps. An entry stays in its ring until the slot is reused.
std::vector<io_uring_sqe> read_submissions(uint32_t thread_id, const std::string& mapping) {
  if (!mapping.ends_with(" anon_inode:[io_uring]")) return {};
  constexpr uint64_t kMaxEntryCount = 65536;
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t offset = 0;
  char separator = 0;
  std::string mode;
  std::istringstream(mapping) >> std::hex >> begin >> separator >> end >> mode >> offset;
  if (offset != IORING_OFF_SQES) return {};
  std::vector<io_uring_sqe> entries(std::min((end - begin) / sizeof(io_uring_sqe), kMaxEntryCount));
  const iovec local{entries.data(), entries.size() * sizeof(io_uring_sqe)};
  const iovec remote{std::bit_cast<void*>(begin), local.iov_len};
  if (process_vm_readv(static_cast<pid_t>(thread_id), &local, 1, &remote, 1, 0) < 0) return {};
  return entries;
}

bool is_ring_transfer_at_position(uint32_t thread_id, InodeId inode_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id, /*timeout=*/5s);
  if (call && call->number != SYS_io_uring_enter) return false;
  const auto uses_position = [&](const io_uring_sqe& entry) {
    constexpr std::array kOpcodes{IORING_OP_READ,  IORING_OP_READV,  IORING_OP_READ_FIXED,
                                  IORING_OP_WRITE, IORING_OP_WRITEV, IORING_OP_WRITE_FIXED};
    return entry.off == UINT64_MAX && std::ranges::count(kOpcodes, entry.opcode) > 0 &&
           ((entry.flags & IOSQE_FIXED_FILE) != 0 ||
            read_thread_file(thread_id, fmt::format("fdinfo/{}", entry.fd))
                    .find(fmt::format("\nino:\t{}\n", inode_id)) != std::string::npos);
  };
  std::ifstream maps(fmt::format("/proc/{}/maps", thread_id));
  for (std::string line; std::getline(maps, line);) {
    if (std::ranges::any_of(read_submissions(thread_id, line), uses_position)) return true;
  }
  return false;
}

}  // namespace

void RingPositionGuard::record_transfer(FileHandle handle, uint64_t offset) {
  LastTransfer& last = transfers_[handle % kSlotCount];
  last = {handle, offset, last.handle == handle ? last.exempt_thread_id : 0};
}

bool RingPositionGuard::needs_check(FileHandle handle, uint64_t offset, uint32_t thread_id) const {
  const LastTransfer& last = transfers_[handle % kSlotCount];
  return last.handle == handle && last.offset == offset && last.exempt_thread_id != thread_id &&
         can_inspect_thread(thread_id, geteuid());
}

Task<Result<void>> RingPositionGuard::check_transfer(InodeId inode_id, FileHandle handle,
                                                     uint32_t thread_id) {
  if (!co_await run_offloaded(context_.loop, WorkKind::kDisk,
                              std::bind_front(is_ring_transfer_at_position, thread_id, inode_id))) {
    LastTransfer& last = transfers_[handle % kSlotCount];
    if (last.handle == handle) last.exempt_thread_id = thread_id;
    co_return {};
  }
  record_refusal(context_.metrics, RefusedCall::kRingTransfer, inode_id);
  co_return make_error(ErrorCode::kNotSupported,
                       "io_uring has not advanced the position in inode_id={}", inode_id);
}

}  // namespace capfs::fuse
