// The part of SizeSynchronizer that passes the state of a node to the next daemon.

#include "fuse/nodes/size_synchronizer.h"

namespace capfs::fuse {

void SizeSynchronizer::record_history(Node& node, const std::optional<AnsweredCall>& call) {
  SizeState& state = node.size_state;
  WriteHistory history{.replaced_sizes = state.inherited_sizes};
  if (!state.replaced_sizes.empty()) {
    PageRange& sizes = history.replaced_sizes;
    const uint64_t min_size = *state.replaced_sizes.begin();
    sizes = {sizes.end == 0 ? min_size : std::min(sizes.begin, min_size),
             std::max(sizes.end, *state.replaced_sizes.rbegin() + 1)};
  }
  if (call && (call->write_end_offset || call->copy_offset != kUnboundedEnd)) {
    history.thread_id = call->thread_id;
    history.write_end_offset = call->write_end_offset;
    history.append_end_offset = call->append_end_offset;
    history.copy_offset = call->copy_offset;
  }
  if (std::exchange(state.recorded_history, history) != history && record_handler_) {
    record_handler_(node.id, history);
  }
}

Task<> SizeSynchronizer::restore_node(NodePointer node) {
  SizeState& state = node->size_state;
  const WriteHistory history = state.recorded_history;
  state.inherited_sizes = history.replaced_sizes;
  if (history.write_end_offset || history.copy_offset != kUnboundedEnd) {
    state.answered_call = {.thread_id = history.thread_id,
                           .final_relation = state.relation,
                           .write_end_offset = history.write_end_offset,
                           .append_end_offset = history.append_end_offset,
                           .copy_offset = history.copy_offset};
  }
  if (const auto current = co_await kernel_.get_attributes(node->id)) {
    state.size = current->size;
    node->permissions = current->permissions;
  }
  // A copy_file_range() that waits at the gate may have loaded any earlier size.
  if (node->handles.readable_count > 0) state.min_outdated_size = 0;
  co_await update_gate(node);
}

// The requests of one append must get adjacent offsets. The kernel raises its size only after the
// last one, but the daemon may raise it earlier, so only the inode lock proves the end of a call.
Task<bool> SizeSynchronizer::continues_growing_write(NodePointer node, uint32_t thread_id,
                                                     uint64_t offset) {
  const std::optional<AnsweredCall> call = node->size_state.answered_call;
  if (!call || call->thread_id != thread_id || call->write_end_offset != offset) co_return false;
  if (call->append_end_offset) {
    probe_answered_call(node);
    co_return true;
  }
  const Result<KernelAttributes> attributes = co_await kernel_.get_attributes(node->id);
  co_return !attributes || attributes->size < offset;
}

}  // namespace capfs::fuse
