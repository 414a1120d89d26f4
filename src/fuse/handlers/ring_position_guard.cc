#include "fuse/handlers/ring_position_guard.h"

#include <poll.h>
#include <sys/uio.h>

#include <algorithm>

#include "fuse/caller/process_inspection.h"
#include "fuse/caller/refusal_log.h"
#include "fuse/caller/ring_entries.h"
#include "fuse/handlers/caller_inspection.h"

namespace capfs::fuse {
namespace {

using Entry = RingPositionGuard::Entry;
using Transfer = RingPositionGuard::Transfer;

constexpr uint64_t kCurrentPosition = UINT64_MAX;
constexpr size_t kMaxEntriesPerHandle = 1024;

std::set<Entry> convert_entries(const std::vector<io_uring_sqe>& transfers) {
  std::set<Entry> entries;
  for (const io_uring_sqe& entry : transfers) {
    const bool is_vectored = entry.opcode == IORING_OP_READV || entry.opcode == IORING_OP_WRITEV ||
                             entry.opcode == kFixedVectorRead || entry.opcode == kFixedVectorWrite;
    const bool is_write = entry.opcode == IORING_OP_WRITE || entry.opcode == IORING_OP_WRITEV ||
                          entry.opcode == IORING_OP_WRITE_FIXED ||
                          entry.opcode == kFixedVectorWrite;
    const bool has_size = !is_vectored && (entry.flags & IOSQE_BUFFER_SELECT) == 0;
    entries.insert({entry.off, (entry.rw_flags & RWF_APPEND) != 0,
                    has_size ? std::optional(entry.len) : std::nullopt, is_write});
  }
  return entries;
}

void limit_entry_count(std::set<Entry>& entries) {
  if (entries.size() <= kMaxEntriesPerHandle) return;
  // Without their sizes, at most four entries have the offset -1, and they match each transfer.
  const auto first_position_entry = entries.lower_bound({kCurrentPosition});
  std::vector<Entry> position_entries(first_position_entry, entries.end());
  entries.erase(first_position_entry, entries.end());
  // Only an offset that equals a position needs its entry, and that is usually low.
  while (entries.size() > kMaxEntriesPerHandle) entries.erase(std::prev(entries.end()));
  for (Entry& entry : position_entries) {
    entry.size.reset();
    entries.insert(entry);
  }
}

// Returns nothing for the probes of a repeated attempt, which are nearly all.
std::vector<io_uring_sqe> list_submitted_entries(uint32_t thread_id, InodeId inode_id) {
  const std::string stack = read_request_stack(thread_id);
  if (!has_stack_frame(stack, "io_submit_sqe") && !has_stack_frame(stack, "io_wq_submit_work")) {
    return {};
  }
  return list_ring_transfers(thread_id, inode_id);
}

struct Inspection {
  uint32_t thread_id = 0;
  InodeId inode_id = 0;
  Transfer transfer;
  // The kernel may have taken the offset from i_size.
  bool is_at_end = false;
  std::set<Entry> entries;
};

// True if the transfer of `entry` can have a request of `size` bytes after `skipped_size` bytes.
bool can_send_request(const Entry& entry, uint64_t skipped_size, uint64_t size) {
  // Each request but the last has 256 pages. A page of a vector can have a single byte.
  const uint64_t min_split_size = entry.size ? kMaxTransferBytes - getpagesize() + 1 : 256;
  if (skipped_size > 0 && skipped_size < min_split_size) return false;
  if (!entry.size) return skipped_size < UINT32_MAX;
  if (skipped_size >= *entry.size) return false;
  const uint64_t remaining_size = *entry.size - skipped_size;
  return size == remaining_size || (size < remaining_size && size >= min_split_size);
}

bool may_use_position(const Inspection& inspection) {
  const Transfer& transfer = inspection.transfer;
  const uint64_t offset = transfer.offset;
  bool has_position_entry = false;
  bool has_matching_position_entry = false;
  bool has_explicit_entry = false;
  for (const Entry& entry : inspection.entries) {
    if (entry.is_write != transfer.is_write) continue;
    const bool may_be_append =
        transfer.is_append || (entry.has_append_flag && inspection.is_at_end);
    if (entry.offset == kCurrentPosition) {
      if (may_be_append) return true;
      has_position_entry = true;
      has_matching_position_entry |= can_send_request(entry, 0, transfer.size);
    } else if (may_be_append) {
      has_explicit_entry = true;
    } else if (entry.offset <= offset) {
      has_explicit_entry |= can_send_request(entry, offset - entry.offset, transfer.size);
    }
  }
  if (has_explicit_entry && !has_matching_position_entry) return false;
  // A file that only a ring refers to has no descriptor, and usually the position 0.
  const std::set<uint64_t> positions =
      list_descriptor_positions(inspection.thread_id, inspection.inode_id);
  if (positions.empty()) return offset == 0 || has_position_entry;
  // The offset of an append does not show whether it is from a lost entry with the offset -1.
  if (transfer.is_append) return true;
  return positions.contains(offset) || (has_position_entry && offset == 0);
}

std::optional<RefusedCall> inspect_transfer(Inspection inspection) {
  if (!is_ring_caller(inspection.thread_id)) return std::nullopt;
  if (inspection.transfer.is_nonblocking) return RefusedCall::kNonblockingRingTransfer;
  inspection.entries.merge(
      convert_entries(list_ring_transfers(inspection.thread_id, inspection.inode_id)));
  if (may_use_position(inspection)) return RefusedCall::kRingTransfer;
  return std::nullopt;
}

}  // namespace

bool RingPositionGuard::is_probe(uint32_t poll_events) {
  return poll_events == POLLIN || poll_events == POLLOUT;
}

Task<std::vector<io_uring_sqe>> RingPositionGuard::observe_probe(InodeId inode_id,
                                                                 FileHandle handle,
                                                                 uint32_t thread_id) {
  submitted_entries_.try_emplace(handle);
  std::vector<io_uring_sqe> transfers = co_await inspect_caller(
      &context_.kernel, std::bind_front(list_submitted_entries, thread_id, inode_id));
  const auto position = submitted_entries_.find(handle);
  if (position == submitted_entries_.end()) co_return {};
  std::set<Entry>& entries = position->second;
  entries.merge(convert_entries(transfers));
  limit_entry_count(entries);
  co_return transfers;
}

bool RingPositionGuard::is_worker(uint32_t thread_id) {
  constexpr Duration kPlainThreadLifetime = 20ms;
  if (const TimePoint now = context_.loop.get_time(); now >= plain_thread_expiry_) {
    plain_thread_ids_.clear();
    plain_thread_expiry_ = now + kPlainThreadLifetime;
  }
  if (plain_thread_ids_.contains(thread_id)) return false;
  if (read_thread_file(thread_id, "comm").starts_with("iou-wrk-")) return true;
  plain_thread_ids_.insert(thread_id);
  return false;
}

Task<Result<void>> RingPositionGuard::check_transfer(NodePointer node, Transfer transfer,
                                                     uint32_t thread_id) {
  const auto submitted = submitted_entries_.find(transfer.handle);
  const bool is_probed = submitted != submitted_entries_.end();
  if (!can_inspect_thread(thread_id, geteuid()) ||
      (!is_probed && !transfer.is_nonblocking && !is_worker(thread_id))) {
    co_return {};
  }
  const Inspection inspection{.thread_id = thread_id,
                              .inode_id = node->inode_id,
                              .transfer = transfer,
                              .is_at_end = node->size_state.may_have_loaded(transfer.offset),

                              .entries = is_probed ? submitted->second : std::set<Entry>()};
  const std::optional<RefusedCall> refusal =
      co_await inspect_caller(&context_.kernel, std::bind_front(inspect_transfer, inspection));
  if (!refusal) co_return {};
  // Further transfers at the position then find no explicit entry either.
  if (submitted_entries_.contains(transfer.handle)) submitted_entries_[transfer.handle].clear();
  record_refusal(context_.metrics, *refusal, node->inode_id);
  co_return make_error(ErrorCode::kNotSupported,
                       "an io_uring transfer at offset={} of inode_id={} could have a wrong result",
                       transfer.offset, node->inode_id);
}

}  // namespace capfs::fuse
