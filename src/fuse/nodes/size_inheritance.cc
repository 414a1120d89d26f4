// The part of SizeSynchronizer that passes the state of a node to the next daemon.

#include "fuse/nodes/size_synchronizer.h"

namespace capfs::fuse {

void SizeState::restore_history(const WriteHistory& history) {
  recorded_history = history;
  inherited_sizes = history.replaced_sizes;
  answered_call = history.call;
  if (!answered_call) return;
  answered_call->final_relation = SizeRelation::kUnknown;
  answered_call->is_suspended = answered_call->has_applied_size = false;
  size = history.final_size;
}

void SizeSynchronizer::record_history(Node& node, const std::optional<AnsweredCall>& call,
                                      std::optional<uint64_t> final_size) {
  SizeState& state = node.size_state;
  WriteHistory history{.replaced_sizes = state.inherited_sizes,
                       .call = call,
                       .final_size = call ? final_size.value_or(state.size) : 0,
                       .is_lowering = state.truncation_count > 0};
  if (!state.replaced_sizes.empty()) {
    PageRange& sizes = history.replaced_sizes;
    const uint64_t min_size = *state.replaced_sizes.begin();
    sizes = {sizes.end == 0 ? min_size : std::min(sizes.begin, min_size),
             std::max(sizes.end, *state.replaced_sizes.rbegin() + 1)};
  }
  if (std::exchange(state.recorded_history, history) != history && record_handler_) {
    record_handler_(node.id, history);
  }
}

Task<> SizeSynchronizer::restore_node(NodePointer node) {
  SizeState& state = node->size_state;
  if (const auto current = co_await kernel_.get_attributes(node->id)) {
    const std::optional<AnsweredCall>& call = state.answered_call;
    if (!call || (!call->assigns_size && current->size > state.size)) state.size = current->size;
    // The call may have returned, or never have got its reply.
    if (state.size != current->size) state.replaced_sizes.insert(current->size);
    node->permissions = current->permissions;
    // The Handover has removed the pages, and a read-ahead adds zeros only past the end.
    if (state.unrequested_page_offset != kUnboundedEnd) {
      state.unrequested_page_offset = std::min(state.size, current->size);
    }
  }
  record_history(*node, state.answered_call);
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
