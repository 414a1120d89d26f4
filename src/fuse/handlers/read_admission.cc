#include "fuse/handlers/read_admission.h"

#include "fuse/caller/refusal_log.h"

namespace capfs::fuse {
namespace {

using enum ReadCall::Kind;

// A read that starts below the size sends a READ, which the client checks.
Result<void> check_end_of_file(const proto::Attributes& file, const ReadCall& call) {
  const uint64_t offset = call.offset.value_or(file.size());
  if (offset < file.size() || !RangeSet(file.incomplete_ranges()).overlaps(offset, kUnboundedEnd)) {
    return {};
  }
  return make_error(ErrorCode::kLostWrite, "inode_id={} may have lost a write past offset={}",
                    file.inode_id(), offset);
}

}  // namespace

Task<Result<void>> admit_gated_read(const MountContext* context, InodeId inode_id, ReadCall call) {
  const NodePointer node = context->nodes.find_file_node(inode_id);
  if (!node) co_return {};
  const uint64_t old_size = node->size_state.size;
  const bool was_growing = node->size_state.is_growing;
  CAPFS_CO_ASSIGN_OR_RETURN(const AttributesResult file,
                            co_await context->client.get_attributes(inode_id));
  const uint64_t size = file.attributes.size();
  const Result<void> end_check = check_end_of_file(file.attributes, call);
  if (!end_check && call.kind == kRing) {
    co_return co_await context->sizes.hide_end_of_file(node, size);
  }
  CAPFS_CO_RETURN_IF_ERROR(end_check);
  CAPFS_CO_RETURN_IF_ERROR(
      co_await context->sizes.synchronize_size(node, size, /*is_exact=*/false));
  const uint64_t offset = call.offset.value_or(old_size);
  if (call.kind == kCopy ? !SizeSynchronizer::admit_copy(*node, call.thread_id, offset, size)
                         : call.kind == kHidden && (was_growing || offset < size)) {
    if (call.kind == kHidden) record_refusal(context->metrics, RefusedCall::kRead, inode_id);
    co_return make_error(ErrorCode::kBusy, "a read of inode_id={} may have loaded an old size",
                         inode_id);
  }
  co_return {};
}

Task<Result<void>> admit_cached_read(EventLoop* loop, const proto::Attributes* file,
                                     uint32_t thread_id) {
  const ReadCall call =
      co_await run_offloaded(*loop, WorkKind::kDisk, std::bind_front(inspect_read_call, thread_id));
  if (call.kind != kPlain && call.kind != kRing) co_return {};
  co_return check_end_of_file(*file, call);
}

}  // namespace capfs::fuse
