#include "fuse/handlers/write_placement.h"

#include <sys/syscall.h>
#include <sys/uio.h>

#include "fuse/caller/caller_suspension.h"
#include "fuse/caller/process_inspection.h"
#include "fuse/caller/refusal_log.h"
#include "fuse/handlers/caller_inspection.h"
#include "fuse/handlers/ring_position_guard.h"

namespace capfs::fuse {
namespace {

constexpr uint64_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND, which Debian 12's headers lack.
constexpr int64_t kFirstX32CallNumber = 0x40000000;
// A full request has 256 pages, each with at least one byte.
constexpr uint64_t kMinSplitBytes = 256;
// Each vector can touch two more pages than its size needs.
constexpr uint64_t kMaxUnsplitVectorCount = 64;
constexpr uint64_t kMaxUnsplitVectorBytes = kMaxTransferBytes / 4;

struct WriteCall {
  bool is_append = false;
  // The call may have more requests than this one.
  bool may_be_split = true;
  // This request has all of its bytes.
  bool is_whole = false;
  // Set if the call changes the position of that descriptor.
  std::optional<int> descriptor = std::nullopt;
};

// Returns nullopt if the flags are not in the caller's registers. Fails with kBusy if the caller
// gets no CPU time to go to sleep.
Result<std::optional<WriteCall>> inspect_write_call(uint32_t thread_id, bool has_append_flag,
                                                    uint64_t size) {
  constexpr Duration kSleepTimeout = 60s;
  const auto deadline = std::chrono::steady_clock::now() + kSleepTimeout;
  const std::optional<SystemCall> call = read_system_call(thread_id, kSleepTimeout);
  if (!call && std::chrono::steady_clock::now() >= deadline) {
    return make_error(ErrorCode::kBusy, "the write of thread_id={} cannot be inspected", thread_id);
  }
  // A thread of the kernel, such as that of a loop device, passes no flags.
  if (!call && has_stack_frame(read_request_stack(thread_id), "kthread+")) {
    return WriteCall{has_append_flag};
  }
  if (!call || call->number >= kFirstX32CallNumber) return std::nullopt;
  const uint64_t count = call->arguments[2];
  const bool may_split_vectors = count > kMaxUnsplitVectorCount || size > kMaxUnsplitVectorBytes;
  const bool uses_position = call->number == SYS_write || call->number == SYS_writev ||
                             (call->number == SYS_pwritev2 && call->arguments[3] == UINT64_MAX);
  const auto descriptor =
      uses_position ? std::optional(static_cast<int>(call->arguments[0])) : std::nullopt;
  switch (call->number) {
    case SYS_write:
    case SYS_pwrite64:
      return WriteCall{has_append_flag, count != size, count == size, descriptor};
    case SYS_writev:
    case SYS_pwritev:
      return WriteCall{has_append_flag, may_split_vectors, /*is_whole=*/false, descriptor};
    case SYS_pwritev2: {
      const uint64_t flags = call->arguments[5];
      return WriteCall{
          (flags & RWF_APPEND) != 0 || (has_append_flag && (flags & kNoAppendFlag) == 0),
          may_split_vectors, /*is_whole=*/false, descriptor};
    }
    case SYS_io_submit:
    case SYS_io_uring_enter:
      return std::nullopt;
    default:
      return WriteCall{has_append_flag};
  }
}

// False if an append that misses the kernel's offset would make the descriptor's position wrong.
bool can_move_append(uint32_t thread_id, const std::optional<WriteCall>& call) {
  // AIO has no position, and neither has io_uring with an explicit offset.
  if (!call) return can_inspect_thread(thread_id, geteuid()) && !is_tracing_denied(thread_id);
  return !call->descriptor || can_suspend_caller(thread_id);
}

// Returns the offset at which the running write call has begun, unless it appends or is hidden.
std::optional<uint64_t> read_call_offset(uint32_t thread_id) {
  constexpr Duration kSleepTimeout = 10s;
  const std::optional<SystemCall> call = read_system_call(thread_id, kSleepTimeout);
  if (!call || (call->number == SYS_pwritev2 && (call->arguments[5] & RWF_APPEND) != 0)) {
    return std::nullopt;
  }
  const bool has_offset =
      call->number == SYS_pwrite64 || call->number == SYS_pwritev || call->number == SYS_pwritev2;
  if (has_offset && call->arguments[3] != UINT64_MAX) return call->arguments[3];
  if (!has_offset && call->number != SYS_write && call->number != SYS_writev) return std::nullopt;
  return read_descriptor_position(thread_id, static_cast<int>(call->arguments[0]));
}

// Passes the data of one WRITE request to the client.
class RequestWriter {
 public:
  RequestWriter(const MountContext& context, const Node& node, uint32_t thread_id,
                const WriteRequest& write)
      : context_(context),
        node_id_(node.id),
        thread_id_(thread_id),
        has_append_flag_(write.is_append),
        follows_request_(node.size_state.answered_call &&
                         node.size_state.answered_call->is_suspended &&
                         node.size_state.answered_call->thread_id == thread_id &&
                         node.size_state.answered_call->write_end_offset == write.offset) {}

  Task<Result<PlacedWrite>> write_data(WriteRequest write, bool may_continue) const {
    // SizeSynchronizer::prepare_revoke() then keeps the capability for the other requests.
    write.needs_exclusive_access = may_continue;
    Result<WriteResult> result = co_await context_.client.write(write);
    if (has_error(result, ErrorCode::kQuotaExceeded) && co_await is_call_continued(write.offset)) {
      write.continues_call = true;
      result = co_await context_.client.write(std::move(write));
    }
    CAPFS_CO_RETURN_IF_ERROR(result);
    co_return PlacedWrite{*result, may_continue};
  }

  // Fails with kBusy unless the offset of `write` is the size of the file.
  Task<Result<PlacedWrite>> write_at_end(WriteRequest write, bool may_continue) const {
    write.required_file_size = write.offset;
    return write_data(std::move(write), may_continue);
  }

 private:
  // True only if the request at `offset` is not the first of its call. The kernel updates i_size
  // and the descriptor's position after the last one.
  Task<bool> is_call_continued(uint64_t offset) const {
    if (!follows_request_) co_return false;
    const Result<KernelAttributes> attributes = co_await context_.kernel.get_attributes(node_id_);
    if (attributes && attributes->size < offset) co_return true;
    if (has_append_flag_) co_return false;
    const std::optional<uint64_t> call_offset =
        co_await inspect_caller(&context_.kernel, std::bind_front(read_call_offset, thread_id_));
    co_return call_offset.value_or(offset) < offset;
  }

  const MountContext& context_;
  const NodeId node_id_;
  const uint32_t thread_id_;
  const bool has_append_flag_;
  // The node's previous request was from this thread, and has ended at the offset of this one.
  const bool follows_request_;
};

}  // namespace

Task<Result<PlacedWrite>> place_write(const MountContext* context, NodePointer node,
                                      uint32_t thread_id, WriteRequest write,
                                      std::optional<TransferContext> transfer,
                                      CallerSuspender suspend_caller) {
  const RequestWriter writer(*context, *node, thread_id, write);
  const SizeState& state = node->size_state;
  std::optional<uint64_t> continued_offset;
  if (const auto& call = state.answered_call; call && call->is_suspended) {
    continued_offset = call->append_end_offset;
  }
  const bool may_be_append = state.may_have_loaded(write.offset) || continued_offset;
  if (!may_be_append && !write.is_append) {
    co_return co_await writer.write_data(std::move(write), /*may_continue=*/false);
  }

  // At the current end of the file, every kind of write has the same effect.
  const bool may_be_full = write.data.size() >= kMinSplitBytes;
  if (context->client.get_cached_size(node->inode_id, kExclusiveBits) == write.offset) {
    Result<PlacedWrite> result = co_await writer.write_at_end(write, may_be_full);
    if (!has_error(result, ErrorCode::kBusy)) co_return result;
  }
  CAPFS_CO_ASSIGN_OR_RETURN(
      const std::optional<WriteCall> call,
      co_await inspect_caller(
          &context->kernel,
          std::bind_front(inspect_write_call, thread_id, write.is_append, write.data.size())));
  if (!call && !write.is_append) write.required_file_size = write.offset;
  write.is_append = call ? call->is_append : write.is_append && may_be_append;
  if (write.is_append && !(call && call->is_whole)) write.required_file_size = continued_offset;
  const bool may_continue = write.is_append && may_be_full && (!call || call->may_be_split);
  const std::optional<int> descriptor = call && write.is_append ? call->descriptor : std::nullopt;
  // No thread can be suspended to correct the position of an io_uring entry with the offset -1.
  bool may_use_ring_position = transfer && transfer->uses_ring_position;
  if (write.is_append && !call && !is_ring_entry_known(*context, transfer)) {
    may_use_ring_position =
        co_await inspect_caller(&context->kernel, std::bind_front(is_ring_caller, thread_id));
  }
  bool is_offset_fixed =
      write.is_append && (may_use_ring_position ||
                          ((!call || !write.required_file_size) &&
                           should_refuse_untraceable_calls() && !can_move_append(thread_id, call)));
  // After the append, a debugger could have attached first.
  if (descriptor && !is_offset_fixed && !write.required_file_size &&
      should_refuse_untraceable_calls()) {
    // A suspended caller dies with the daemon, so an append at the kernel's size avoids that.
    if (!context->client.is_mixed(node->inode_id)) {
      Result<PlacedWrite> result = co_await writer.write_at_end(write, may_continue);
      if (!has_error(result, ErrorCode::kBusy)) co_return result;
    }
    is_offset_fixed = !co_await suspend_caller(*descriptor);
  }
  if (is_offset_fixed) write.required_file_size = write.offset;
  Result<PlacedWrite> placed = co_await writer.write_data(std::move(write), may_continue);
  if (is_offset_fixed && has_error(placed, ErrorCode::kBusy)) {
    record_refusal(context->metrics, RefusedCall::kAppend, node->inode_id);
  }
  if (placed) placed->advanced_descriptor = descriptor;
  co_return placed;
}

}  // namespace capfs::fuse
