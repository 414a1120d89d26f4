#include "fuse/handlers/ring_position_guard.h"

#include <sys/syscall.h>

#include "fuse/caller/process_inspection.h"
#include "fuse/caller/refusal_log.h"
#include "fuse/handlers/caller_inspection.h"

namespace capfs::fuse {

bool is_ring_caller(uint32_t thread_id) {
  if (const std::string stack = read_request_stack(thread_id); !stack.empty()) {
    return has_stack_frame(stack, "io_issue_sqe") ? !has_stack_frame(stack, "splice")
                                                  : has_stack_frame(stack, "io_wq_");
  }
  if (!can_inspect_thread(thread_id, geteuid()) || is_tracing_denied(thread_id)) return false;
  // A thread of the kernel has no address space.
  const std::optional<SystemCall> call = read_system_call(thread_id, /*timeout=*/60s);
  return call ? call->number == SYS_io_uring_enter : !read_thread_file(thread_id, "maps").empty();
}

bool is_ring_entry_known(const MountContext& context,
                         const std::optional<TransferContext>& transfer) {
  return transfer && (!transfer->is_asynchronous || context.transfers->can_recognize_rings());
}

Task<Result<void>> check_ring_transfer(const MountContext* context, InodeId inode_id,
                                       uint32_t thread_id, bool has_o_direct,
                                       std::optional<TransferContext> transfer) {
  const RingOffsetSupport support = context->ring_offset_support;
  if (has_o_direct ? support.is_correct_with_o_direct : support.is_correct_without_o_direct)
    co_return {};
  if (transfer && is_ring_entry_known(*context, transfer)) {
    // After this error, the entry completes with the size of its first attempt.
    if (transfer->is_ring_repetition) {
      co_return make_error(ErrorCode::kNotSupported,
                           "io_uring has repeated a short transfer of inode_id={}", inode_id);
    }
    if (!transfer->uses_ring_position) co_return {};
    record_refusal(context->metrics, RefusedCall::kRingTransfer, inode_id);
  } else {
    if (!co_await inspect_caller(&context->kernel, std::bind_front(is_ring_caller, thread_id)))
      co_return {};
    record_refusal(context->metrics, RefusedCall::kUnknownRingTransfer, inode_id);
  }
  co_return make_error(ErrorCode::kNotSupported,
                       "an io_uring transfer of inode_id={} could have a wrong result", inode_id);
}

}  // namespace capfs::fuse
