#include "fuse/caller/ring_entries.h"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <sstream>

#include "fuse/caller/process_inspection.h"

namespace capfs::fuse {
namespace {

// `mapping` is a line of /proc/TID/maps.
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
  return read_caller_array<io_uring_sqe>(
      thread_id, begin, std::min((end - begin) / sizeof(io_uring_sqe), kMaxEntryCount));
}

}  // namespace

bool refers_to_inode(uint32_t thread_id, int descriptor, InodeId inode_id) {
  constexpr std::string_view kLabel = "\nino:\t";
  // overlayfs may change the highest bits.
  constexpr uint64_t kComparedBits = (uint64_t{1} << 56) - 1;
  const std::string text = read_thread_file(thread_id, fmt::format("fdinfo/{}", descriptor));
  const size_t index = text.find(kLabel);
  return index != std::string::npos &&
         ((std::strtoull(text.c_str() + index + kLabel.size(), nullptr, 10) ^ inode_id) &
          kComparedBits) == 0;
}

bool is_overlay_reader(uint32_t thread_id) {
  const std::string stack = read_request_stack(thread_id);
  return has_stack_frame(stack, "ovl_read_iter") ||
         has_stack_frame(stack, "backing_file_read_iter");
}

bool is_ring_caller(uint32_t thread_id) {
  if (const std::string stack = read_request_stack(thread_id); !stack.empty()) {
    return has_stack_frame(stack, "io_issue_sqe") ? !has_stack_frame(stack, "splice")
                                                  : has_stack_frame(stack, "io_wq_");
  }
  if (!can_inspect_thread(thread_id, geteuid()) || is_inspection_denied(thread_id)) return false;
  // A thread of the kernel has no address space.
  const std::optional<SystemCall> call = read_system_call(thread_id, /*timeout=*/60s);
  return call ? call->number == SYS_io_uring_enter : !read_thread_file(thread_id, "maps").empty();
}

std::vector<io_uring_sqe> list_ring_transfers(uint32_t thread_id, InodeId inode_id) {
  constexpr auto kOpcodes = std::to_array<uint8_t>(
      {IORING_OP_READ, IORING_OP_READV, IORING_OP_READ_FIXED, IORING_OP_WRITE, IORING_OP_WRITEV,
       IORING_OP_WRITE_FIXED, kFixedVectorRead, kFixedVectorWrite});
  std::map<int, bool> descriptor_matches;
  std::vector<io_uring_sqe> other_transfers;
  const auto is_transfer_of_inode = [&](const io_uring_sqe& entry) {
    if (std::ranges::count(kOpcodes, entry.opcode) == 0) return false;
    if ((entry.flags & IOSQE_FIXED_FILE) != 0) return true;
    const auto [match, is_new] = descriptor_matches.try_emplace(entry.fd);
    if (is_new) match->second = refers_to_inode(thread_id, entry.fd, inode_id);
    if (!match->second) other_transfers.push_back(entry);
    return match->second;
  };
  std::vector<io_uring_sqe> transfers;
  std::ifstream maps(fmt::format("/proc/{}/maps", thread_id));
  for (std::string line; std::getline(maps, line);) {
    std::ranges::copy_if(read_submissions(thread_id, line), std::back_inserter(transfers),
                         is_transfer_of_inode);
  }
  if (transfers.empty() && !other_transfers.empty() && is_overlay_reader(thread_id))
    return other_transfers;
  return transfers;
}

std::set<uint64_t> list_descriptor_positions(uint32_t thread_id, InodeId inode_id) {
  std::set<uint64_t> positions;
  for (const uint32_t number : list_numbered_entries(fmt::format("/proc/{}/fdinfo", thread_id))
                                   .value_or(std::vector<uint32_t>())) {
    const auto descriptor = static_cast<int>(number);
    if (!refers_to_inode(thread_id, descriptor, inode_id)) continue;
    if (const auto position = read_descriptor_position(thread_id, descriptor)) {
      positions.insert(*position);
    }
  }
  return positions;
}

}  // namespace capfs::fuse
