#include "fuse/handlers/running_changes.h"

#include <vector>

namespace capfs::fuse {

std::shared_ptr<void> RunningChanges::begin_change(const Request& request, NodePointer node) {
  context_.invalidator.invalidate_attributes(node->inode_id);
  ++node->group->running_setattr_count;
  const auto position =
      changes_.emplace(node->id, std::make_shared<Change>(&request, Condition(context_.loop)));
  return {nullptr, [this, position, node = std::move(node)](void*) {
            --node->group->running_setattr_count;
            position->second->request = nullptr;
            position->second->ended.notify_all();
            changes_.erase(position);
          }};
}

Task<> RunningChanges::wait_for_changes(NodeId node_id) {
  // A killed caller's request is answered before its handler ends.
  constexpr Duration kPollInterval = 10ms;
  std::vector<std::shared_ptr<Change>> changes;
  for (auto [position, end] = changes_.equal_range(node_id); position != end; ++position) {
    changes.push_back(position->second);
  }
  for (const std::shared_ptr<Change>& change : changes) {
    while (change->request != nullptr && !change->request->is_answered()) {
      co_await change->ended.wait_for(kPollInterval);
    }
  }
}

}  // namespace capfs::fuse
