#include "fuse/handlers/truncation_origin.h"

#include <absl/cleanup/cleanup.h>
#include <sys/syscall.h>

#include "fuse/caller/process_inspection.h"
#include "fuse/caller/refusal_log.h"
#include "fuse/handlers/caller_inspection.h"

namespace capfs::fuse {
namespace {

enum class TruncationOrigin : uint8_t { kApplication, kKernel, kUnknown };

TruncationOrigin inspect_truncation(uint32_t thread_id) {
  using enum TruncationOrigin;
  const std::string stack = read_request_stack(thread_id);
  if (has_stack_frame(stack, "notify_change+")) return kApplication;
  if (has_stack_frame(stack, "fuse_direct_IO")) return kKernel;
  const std::optional<SystemCall> call = read_system_call(thread_id, /*timeout=*/5s);
  return call && call->number == SYS_ftruncate ? kApplication : kUnknown;
}

// Succeeds if the truncation would not change the file, whoever has asked for it.
HandlerTask answer_ambiguous_truncation(const MountContext* context, Request* request,
                                        NodePointer node, uint64_t size) {
  ++node->running_change_count;
  const absl::Cleanup cleanup = [&] { --node->running_change_count; };
  uint64_t file_size = 0;
  // A server could wait for a revoke, that for the dirty pages, and those for this request.
  if (!node->pages.may_have_stores || context->client.get_cached_size(node->inode_id, kCache)) {
    CAPFS_CO_ASSIGN_OR_RETURN(const AttributesResult file,
                              co_await context->client.get_attributes(node->inode_id));
    file_size = file.attributes.size();
    const auto send_reply = [&](uint64_t kernel_size) {
      node->permissions = get_permissions(file.attributes);
      struct stat status = convert_to_stat(file.attributes);
      status.st_size = static_cast<off_t>(kernel_size);
      return request->reply(fuse_reply_attr, &status, 0.0);
    };
    if (file_size == size) {
      co_return co_await context->sizes.answer_setattr(node, request->get_header().pid,
                                                       std::nullopt, send_reply);
    }
  }
  record_refusal(context->metrics, RefusedCall::kAmbiguousTruncation, node->inode_id);
  co_await context->sizes.prepare_repetition(node, file_size);
  if (request->reply(fuse_reply_err, EBUSY)) node->size_state.discard_replaced_sizes();
  co_return {};
}

}  // namespace

Task<Result<bool>> admit_truncation(const MountContext* context, Request* request, NodePointer node,
                                    uint64_t size) {
  const TruncationOrigin origin = co_await inspect_caller(
      &context->kernel, std::bind_front(inspect_truncation, request->get_header().pid));
  if (origin == TruncationOrigin::kKernel) request->reply_status(EBUSY);
  if (request->is_answered()) co_return false;
  const SizeState& state = node->size_state;
  if (origin == TruncationOrigin::kApplication ||
      (state.relation == SizeRelation::kEqual && !state.may_have_loaded(size))) {
    co_return true;
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await answer_ambiguous_truncation(context, request, node, size));
  co_return false;
}

}  // namespace capfs::fuse
