#include "fuse/entries/rename_barrier.h"

#include "fuse/entries/entry_cache.h"

namespace capfs::fuse {
namespace {

// Beyond this, only a lookup starts a barrier.
constexpr size_t kMaxEarlyBarrierCount = 64;

}  // namespace

void RenameBarrier::record_name(InodeId directory_id, const std::string& name,
                                const EntryTarget& target, bool has_name_bit) {
  const LinkKey link{target.inode_id, target.parent_node_id};
  if (record_handler_) record_handler_({link.first, link.second, directory_id}, true);
  if (!has_name_bit) return add_lost_name(link, target.inode_id, {directory_id, name});
  const auto [position, is_new] =
      covered_names_.try_emplace({link, target.name_id}, CoveredName{directory_id, name});
  if (!is_new && position->second.name != name) position->second.name.clear();
  if (target.name_id != target.inode_id) covered_name_ids_[target.name_id] = target.inode_id;
}

void RenameBarrier::observe_name_loss(InodeId first_id, InodeId last_id) {
  lose_covered_names(first_id, last_id);
  while (true) {
    const auto next = covered_name_ids_.lower_bound(first_id);
    if (next == covered_name_ids_.end() || next->first > last_id) return;
    const InodeId inode_id = covered_name_ids_.extract(next).mapped();
    lose_covered_names(inode_id, inode_id);
  }
}

void RenameBarrier::lose_covered_names(InodeId first_id, InodeId last_id) {
  for (auto next = covered_names_.lower_bound({{first_id, 0}, 0});
       next != covered_names_.end() && next->first.first.first <= last_id;
       next = covered_names_.erase(next)) {
    const auto& [link, name_id] = next->first;
    covered_name_ids_.erase(name_id);
    add_lost_name(link, name_id, std::move(next->second));
  }
}

void RenameBarrier::add_lost_name(LinkKey link, InodeId name_id, CoveredName name) {
  const auto [inode_id, parent_node_id] = link;
  if (const auto previous = lost_names_.find(link); previous != lost_names_.end()) {
    if (previous->second.name != name.name) name.name.clear();
    erase_lost_name(link);
  }
  // A started barrier may pass before a rename that has this name takes the lock.
  auto barrier = barriers_.upper_bound({parent_node_id, UINT64_MAX});
  if (barrier != barriers_.begin()) --barrier;
  if (barrier == barriers_.end() || barrier->first.first != parent_node_id ||
      barrier->second.is_started) {
    barrier = barriers_.emplace_hint(
        barrier, BarrierKey{parent_node_id, ++last_barrier_id_},
        Barrier{std::make_shared<Completion>(Completion{Condition(loop_)}), name.directory_id});
  }
  barrier->second.inode_ids.insert(inode_id);
  lost_names_.emplace(link, LostName{std::move(name.name), name_id, barrier->first.second});
  if (name_id != inode_id) lost_name_ids_[name_id] = inode_id;
}

void RenameBarrier::erase_lost_name(LinkKey link) {
  const LostName name = std::move(lost_names_.extract(link).mapped());
  lost_name_ids_.erase(name.name_id);
  barriers_.at({link.second, name.barrier_id}).inode_ids.erase(link.first);
}

void RenameBarrier::forget_lost_name(LinkKey link) {
  erase_lost_name(link);
  const auto covered = covered_names_.lower_bound({link, 0});
  if (record_handler_ && (covered == covered_names_.end() || covered->first.first != link)) {
    record_handler_({link.first, link.second}, false);
  }
}

void RenameBarrier::observe_exclusive_lock(NodeId parent_node_id) {
  complete_barriers({parent_node_id, UINT64_MAX});
}

void RenameBarrier::start_barriers(InodeId revoked_id) {
  const auto named_inode = lost_name_ids_.find(revoked_id);
  const InodeId inode_id = named_inode == lost_name_ids_.end() ? revoked_id : named_inode->second;
  for (auto next = lost_names_.lower_bound({inode_id, 0});
       next != lost_names_.end() && next->first.first == inode_id &&
       tasks_.get_task_count() < kMaxEarlyBarrierCount;
       ++next) {
    start_barrier({next->first.second, next->second.barrier_id});
  }
}

RenameBarrier::CompletionPointer RenameBarrier::find_pending_barrier(const std::string& name,
                                                                     const EntryTarget& target) {
  CompletionPointer completion;
  for (auto next = lost_names_.lower_bound({target.inode_id, 0});
       next != lost_names_.end() && next->first.first == target.inode_id; ++next) {
    const NodeId parent_node_id = next->first.second;
    // A directory's node gets another parent only from DirectoryLocations, after its own barrier.
    const bool is_other_name =
        parent_node_id == target.parent_node_id ? next->second.name != name : !target.is_directory;
    if (is_other_name) completion = start_barrier({parent_node_id, next->second.barrier_id});
  }
  return completion;
}

RenameBarrier::CompletionPointer RenameBarrier::start_barrier(BarrierKey key) {
  Barrier& barrier = barriers_.at(key);
  if (!std::exchange(barrier.is_started, true)) {
    tasks_.spawn(run_barrier(key, barrier.directory_id));
  }
  return barrier.completion;
}

Task<> RenameBarrier::run_barrier(BarrierKey key, InodeId directory_id) {
  co_await wait_for_renames_(key.first, directory_id);
  complete_barriers(key);
}

void RenameBarrier::complete_barriers(BarrierKey last_key) {
  while (true) {
    const auto next = barriers_.lower_bound({last_key.first, 0});
    if (next == barriers_.end() || next->first > last_key) return;
    const std::set<InodeId>& inode_ids = next->second.inode_ids;
    while (!inode_ids.empty()) forget_lost_name({*inode_ids.begin(), last_key.first});
    next->second.completion->is_complete = true;
    next->second.completion->completed.notify_all();
    barriers_.erase(next);
  }
}

// A running rename keeps its directories and its source in the kernel.
void RenameBarrier::forget_node(NodeId node_id, InodeId inode_id, bool is_last_node) {
  complete_barriers({node_id, UINT64_MAX});
  if (!is_last_node) return;
  lose_covered_names(inode_id, inode_id);
  for (auto next = lost_names_.lower_bound({inode_id, 0});
       next != lost_names_.end() && next->first.first == inode_id;) {
    const auto barrier = barriers_.find({next->first.second, next->second.barrier_id});
    forget_lost_name((next++)->first);
    if (!barrier->second.is_started && barrier->second.inode_ids.empty()) barriers_.erase(barrier);
  }
}

}  // namespace capfs::fuse
