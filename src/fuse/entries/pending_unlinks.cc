#include "fuse/entries/pending_unlinks.h"

namespace capfs::fuse {
namespace {

constexpr size_t kMaxAwaitedCallerCount = 64;

}  // namespace

PendingUnlinks::Scope PendingUnlinks::begin_unlink(NodeId node_id, NodeId parent_id) {
  const auto unlink = unlinks_[node_id][parent_id] = std::make_shared<Unlink>(parent_id);
  if (record_handler_) record_handler_(node_id, parent_id);
  return {this, [unlink](void*) { unlink->is_answered = true; }};
}

bool PendingUnlinks::check_node(NodeId node_id) {
  const auto position = unlinks_.find(node_id);
  if (position == unlinks_.end()) return false;
  // A copy, because a barrier that passes at once erases its entry.
  const auto node_unlinks = position->second;
  for (const auto& [parent_id, unlink] : node_unlinks) {
    if (unlink->is_answered && tasks_.get_task_count() < kMaxAwaitedCallerCount &&
        !std::exchange(unlink->is_awaited, true)) {
      tasks_.spawn(wait_for_caller(node_id, unlink));
    }
  }
  return true;
}

void PendingUnlinks::forget_node(NodeId node_id) {
  if (unlinks_.erase(node_id) > 0 && record_handler_) record_handler_(node_id, 0);
}

Task<> PendingUnlinks::wait_for_caller(NodeId node_id, std::shared_ptr<Unlink> unlink) {
  co_await kernel_.start_lock_barrier(unlink->parent_id).wait();
  const auto position = unlinks_.find(node_id);
  if (position == unlinks_.end()) co_return;
  auto& node_unlinks = position->second;
  std::erase_if(node_unlinks, [&](const auto& entry) { return entry.second == unlink; });
  if (node_unlinks.empty()) {
    forget_node(node_id);
  } else if (record_handler_) {
    record_handler_(node_id, node_unlinks.begin()->first);
  }
}

}  // namespace capfs::fuse
