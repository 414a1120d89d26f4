#include "fuse/handlers/copy_handler.h"

#include <absl/cleanup/cleanup.h>

#include "fuse/handlers/caller_rights.h"
#include "fuse/handlers/data_handlers.h"

namespace capfs::fuse {
namespace {

// Buffered writes copy less than this faster, because they wait for no commit.
constexpr uint64_t kMinServerCopyBytes = 64 * kKiB;

}  // namespace

HandlerTask CopyHandler::copy_range(Request* request, NodePointer source, NodeId destination_id,
                                    CopyRequest copy) {
  const uint32_t thread_id = request->get_header().pid;
  const NodePointer node = context_.nodes.find_node(destination_id);
  if (!node) co_return make_error(ErrorCode::kStaleInode, "unknown node_id={}", destination_id);
  context_.sizes.observe_request(*node, thread_id, /*holds_inode_lock=*/true);
  // The caller holds the destination's inode lock, so it must not wait for a writer of the source,
  // who may be copying in the other direction.
  const uint64_t source_size =
      context_.client.get_cached_size(source->inode_id, kSharedBits).value_or(0);
  copy.size = std::min(copy.size, source_size - std::min(source_size, copy.source_offset));
  // After the reply, the kernel discards the whole pages of the range, even dirty ones.
  const PageRange pages = make_page_range(copy.offset, copy.size);
  const bool is_last_part = copy.source_offset + copy.size == source_size;
  const bool is_small = (is_last_part ? source_size : copy.size) < kMinServerCopyBytes;
  // The client does not have the latest bytes of a spooled file.
  if (source->is_spooled() || node->is_spooled() || copy.size == 0 || is_small ||
      pages.begin != copy.offset || copy.offset < node->size_state.size) {
    request->reply_status(EOPNOTSUPP);
    co_return {};
  }

  CAPFS_CO_RETURN_IF_ERROR(images_.check_write(copy.handle));
  ++node->running_change_count;
  SizeState& state = node->size_state;
  state.running_copy_offset = copy.offset;
  const absl::Cleanup cleanup = [&] {
    --node->running_change_count;
    state.running_copy_offset = kUnboundedEnd;
  };
  const CallerRights caller(context_.loop, context_.client, *request);
  CAPFS_CO_RETURN_IF_ERROR(
      co_await caller.clear_privileges(node->inode_id, /*keeps_set_id_bits=*/std::nullopt));
  co_await context_.sizes.wait_for_lowering(node);
  const Semaphore::Permit permit =
      co_await lock_access(&context_.loop, node, /*is_exclusive=*/true);
  if (request->is_answered()) co_return {};
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.sizes.prepare_growth(node, copy.offset + copy.size));
  CAPFS_CO_ASSIGN_OR_RETURN(const uint64_t size, co_await context_.client.copy_range(copy));
  context_.recorder.record_if_unsaved(node->inode_id);
  const uint64_t end_offset = copy.offset + size;
  AnsweredCall call{.thread_id = thread_id, .has_hidden_zeroing = true};
  if (size > 0) call.copy_offset = copy.offset;
  // The range can have pages only after a size update that was running when the request arrived.
  if (state.size > copy.offset) call.zeroed_bytes = make_page_range(copy.offset, size);
  co_return co_await context_.sizes.answer_write(
      node, call, end_offset, end_offset, [&] { return request->reply(fuse_reply_write, size); });
}

}  // namespace capfs::fuse
