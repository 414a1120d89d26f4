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

bool refers_to_inode(uint32_t thread_id, int descriptor, InodeId inode_id) {
  return read_thread_file(thread_id, fmt::format("fdinfo/{}", descriptor))
             .find(fmt::format("\nino:\t{}\n", inode_id)) != std::string::npos;
}

bool is_transfer_of_inode(uint32_t thread_id, const io_uring_sqe& entry, InodeId inode_id) {
  constexpr std::array kOpcodes{IORING_OP_READ,  IORING_OP_READV,  IORING_OP_READ_FIXED,
                                IORING_OP_WRITE, IORING_OP_WRITEV, IORING_OP_WRITE_FIXED};
  return std::ranges::count(kOpcodes, entry.opcode) > 0 &&
         ((entry.flags & IOSQE_FIXED_FILE) != 0 || refers_to_inode(thread_id, entry.fd, inode_id));
}

// Also true if the thread has no descriptor of the inode, as for a file that only a ring refers to.
bool may_have_position(uint32_t thread_id, InodeId inode_id, uint64_t offset) {
  bool has_descriptor = false;
  for (const uint32_t number : list_numbered_entries(fmt::format("/proc/{}/fdinfo", thread_id))
                                   .value_or(std::vector<uint32_t>())) {
    const auto descriptor = static_cast<int>(number);
    if (!refers_to_inode(thread_id, descriptor, inode_id)) continue;
    if (read_descriptor_position(thread_id, descriptor) == offset) return true;
    has_descriptor = true;
  }
  return !has_descriptor;
}

bool may_be_ring_transfer_at_position(uint32_t thread_id, InodeId inode_id, uint64_t offset) {
  const std::optional<SystemCall> call = read_system_call(thread_id, /*timeout=*/5s);
  if (call && call->number != SYS_io_uring_enter) return false;
  bool has_explicit_entry = false;
  std::ifstream maps(fmt::format("/proc/{}/maps", thread_id));
  for (std::string line; std::getline(maps, line);) {
    for (const io_uring_sqe& entry : read_submissions(thread_id, line)) {
      if (entry.off != UINT64_MAX && entry.off != offset) continue;
      if (!is_transfer_of_inode(thread_id, entry, inode_id)) continue;
      if (entry.off == UINT64_MAX) return true;
      has_explicit_entry = true;
    }
  }
  if (has_explicit_entry) return false;
  // The entry is unreadable or reused, or the caller is a kernel thread, as for a loop device.
  return (call ||
          read_thread_file(thread_id, "stack").find("io_issue_sqe+") != std::string::npos) &&
         may_have_position(thread_id, inode_id, offset);
}

}  // namespace

void RingPositionGuard::record_transfer(FileHandle handle, uint64_t offset, uint64_t size) {
  RequestSequence& sequence = sequences_[handle % kSlotCount];
  const bool is_adjacent = sequence.handle == handle && sequence.end_offset == offset;
  sequence = {handle, is_adjacent ? sequence.first_offset : offset, offset, offset + size};
}

bool RingPositionGuard::needs_check(FileHandle handle, uint64_t offset, uint32_t thread_id) const {
  const RequestSequence& sequence = sequences_[handle % kSlotCount];
  return sequence.handle == handle && sequence.first_offset <= offset &&
         offset <= sequence.last_offset && can_inspect_thread(thread_id, geteuid());
}

Task<Result<void>> RingPositionGuard::check_transfer(InodeId inode_id, uint64_t offset,
                                                     uint32_t thread_id) const {
  if (!co_await run_offloaded(
          context_.loop, WorkKind::kDisk,
          std::bind_front(may_be_ring_transfer_at_position, thread_id, inode_id, offset))) {
    co_return {};
  }
  record_refusal(context_.metrics, RefusedCall::kRingTransfer, inode_id);
  co_return make_error(ErrorCode::kNotSupported,
                       "io_uring may not have advanced the position in inode_id={}", inode_id);
}

}  // namespace capfs::fuse
