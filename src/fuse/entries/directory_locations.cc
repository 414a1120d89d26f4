#include "fuse/entries/directory_locations.h"

#include <absl/cleanup/cleanup.h>

namespace capfs::fuse {
namespace {

constexpr size_t kMaxRunningMoveCount = 64;

}  // namespace

DirectoryLocations::DirectoryLocations(EventLoop& loop, DentryKernel& kernel, NodeTable& nodes,
                                       EntryCache& entries, Metrics& metrics)
    : loop_(loop),
      kernel_(kernel),
      nodes_(nodes),
      entries_(entries),
      move_counter_(metrics.add_counter("capfs_fuse_moved_directories_total",
                                        "Dentries that followed another client's move")),
      move_ended_(loop) {
  entries.set_node_retirement_handler(std::bind_front(&DirectoryLocations::mark_uncertain, this));
}

DirectoryLocations::DentryPointer DirectoryLocations::find_dentry(NodeId node_id) const {
  const auto position = dentries_.find(node_id);
  return position == dentries_.end() ? nullptr : position->second;
}

bool DirectoryLocations::is_changing(NodeId node_id) const {
  const DentryPointer dentry = find_dentry(node_id);
  return dentry && entries_.is_changing(dentry->location.entry, dentry->location.parent_node_id);
}

const DentryLocation* DirectoryLocations::find_location(NodeId node_id) const {
  const DentryPointer dentry = find_dentry(node_id);
  return dentry && !dentry->is_uncertain ? &dentry->location : nullptr;
}

NodePointer DirectoryLocations::find_node(InodeId directory_id, NodeId parent_node_id) const {
  NodePointer result;
  for (NodePointer& node : nodes_.get_inode_nodes(directory_id)) {
    const DentryLocation* location = find_location(node->id);
    if (location == nullptr || location->parent_node_id != parent_node_id) continue;
    if (!result || !find_dentry(node->id)->is_superseded) result = std::move(node);
  }
  return result;
}

NodePointer DirectoryLocations::find_misplaced_node(InodeId directory_id,
                                                    NodeId parent_node_id) const {
  if (find_node(directory_id, parent_node_id)) return nullptr;
  for (NodePointer& node : nodes_.get_inode_nodes(directory_id)) {
    if (is_movable(node->id)) return std::move(node);
  }
  return nullptr;
}

std::vector<NodePointer> DirectoryLocations::list_nodes_at(const DentryLocation& location) const {
  std::vector<NodePointer> nodes;
  for (auto next = nodes_by_location_.lower_bound({location, 0});
       next != nodes_by_location_.end() && next->first == location; ++next) {
    nodes.push_back(nodes_.find_node(next->second));
  }
  return nodes;
}

NodePointer DirectoryLocations::look_up_node(const proto::Attributes& directory,
                                             const DentryLocation& location) {
  entries_.observe_directory_name(location.entry, directory.inode_id());
  const NodePointer selected = find_node(directory.inode_id(), location.parent_node_id);
  for (const NodePointer& node : nodes_.get_inode_nodes(directory.inode_id())) {
    node->group->shared_node = selected.get();
  }
  NodePointer node = nodes_.look_up_node(directory);
  set_location(node->id, location);
  return node;
}

NodePointer DirectoryLocations::add_private_node(const proto::Attributes& directory,
                                                 const DentryLocation& location) {
  NodePointer node = nodes_.add_private_node(directory);
  set_location(node->id, location);
  mark_uncertain(node->id);
  return node;
}

void DirectoryLocations::record_rename(const Node& node, const DentryLocation& destination) {
  if (!is_movable(node.id)) return;
  if (const NodePointer other = find_node(node.inode_id, destination.parent_node_id)) {
    find_dentry(other->id)->is_superseded = true;
  }
  set_location(node.id, destination);
  nodes_by_location_.erase({std::exchange(find_dentry(node.id)->previous_location, {}), node.id});
}

void DirectoryLocations::record_removal(const DentryLocation& location, const Node* replacement) {
  for (const NodePointer& node : list_nodes_at(location)) {
    if (node.get() != replacement) forget_node(node->id);
  }
}

void DirectoryLocations::mark_uncertain(NodeId node_id) {
  if (const DentryPointer dentry = find_dentry(node_id)) {
    dentry->is_uncertain = true;
    ++dentry->reply_count;
    if (record_handler_) record_handler_(node_id, &dentry->location, /*is_uncertain=*/true);
  }
}

void DirectoryLocations::set_location(NodeId node_id, const DentryLocation& location) {
  DentryPointer& dentry = dentries_[node_id];
  if (!dentry) dentry = std::make_shared<Dentry>();
  if (dentry->location != location) {
    nodes_by_location_.erase({dentry->previous_location, node_id});
    dentry->previous_location = std::exchange(dentry->location, location);
    if (dentry->previous_location.parent_node_id != location.parent_node_id) {
      nodes_by_location_.erase({std::exchange(dentry->previous_location, {}), node_id});
    }
    nodes_by_location_.emplace(location, node_id);
  }
  ++dentry->reply_count;
  dentry->is_uncertain = false;
  dentry->is_superseded = false;
  if (record_handler_) record_handler_(node_id, &location, /*is_uncertain=*/false);
}

void DirectoryLocations::forget_node(NodeId node_id) {
  if (const auto item = dentries_.extract(node_id)) {
    nodes_by_location_.erase({item.mapped()->location, node_id});
    nodes_by_location_.erase({item.mapped()->previous_location, node_id});
    ++item.mapped()->reply_count;
    if (record_handler_) record_handler_(node_id, nullptr, /*is_uncertain=*/false);
  }
}

Task<bool> DirectoryLocations::move_dentry(NodePointer node, NodePointer parent, std::string name,
                                           Duration timeout) {
  const DentryPointer dentry = find_dentry(node->id);
  if (!dentry || !kernel_.can_walk()) co_return false;
  const auto has_parent = [&] {
    return !dentry->is_uncertain && dentry->location.parent_node_id == parent->id;
  };
  // A rename through this mount may have moved it while the caller waited for a server.
  if (has_parent() && dentry->move_id == 0) co_return true;
  ++dentry->move_waiter_count;
  const absl::Cleanup cleanup = [&] { --dentry->move_waiter_count; };
  const bool must_replace_move = name.empty() && dentry->may_wait_for_lookup;
  if ((dentry->move_id == 0 || must_replace_move) &&
      tasks_.get_task_count() < kMaxRunningMoveCount) {
    if (must_replace_move) ++dentry->reply_count;
    tasks_.spawn(run_move(node, dentry, {parent->id, {parent->inode_id, std::move(name)}}));
  }
  const TimePoint deadline = loop_.get_time() + timeout;
  while (dentry->move_id != 0 && loop_.get_time() < deadline) {
    co_await move_ended_.wait_for(deadline - loop_.get_time());
  }
  co_return has_parent();
}

Task<> DirectoryLocations::run_move(NodePointer node, DentryPointer dentry,
                                    DentryLocation destination) {
  const uint64_t move_id = dentry->move_id = ++last_move_id_;
  const bool is_temporary = destination.entry.name.empty();
  if (is_temporary) {
    destination.entry.name = fmt::format(".capfs-moved-{:016x}", loop_.generate_random());
  }
  dentry->may_wait_for_lookup = !is_temporary;
  const DentryLocation source = dentry->location;
  const uint64_t reply_count = dentry->reply_count;
  const bool was_uncertain = dentry->is_uncertain;
  const auto holds_lock = [](NodeId) { return false; };
  const auto source_change = co_await entries_.begin_change(source.entry, holds_lock);
  const auto destination_change = co_await entries_.begin_change(destination.entry, holds_lock);
  // A slow caller of an earlier lookup would move the dentry back.
  co_await kernel_.start_lock_barrier(source.parent_node_id).wait();

  Walk walk{.parent_id = destination.parent_node_id, .name = destination.entry.name};
  walk.answer_lookup = [dentry, node_id = node->id, reply_count]() -> std::optional<LookupReply> {
    if (dentry->reply_count != reply_count) return std::nullopt;
    dentry->is_uncertain = true;
    dentry->may_wait_for_lookup = false;
    return LookupReply{node_id};
  };
  const DentryPin pin = co_await kernel_.start_walk(walk).wait();
  if (dentry->move_id != move_id) co_return;
  const bool has_lookup = !std::exchange(dentry->may_wait_for_lookup, false);
  if (pin && has_lookup && is_movable(node->id)) {
    move_counter_.Increment();
    const bool is_superseded = find_node(node->inode_id, destination.parent_node_id) != nullptr;
    set_location(node->id, destination);
    dentry->is_superseded = is_superseded;
    if (is_superseded || (is_temporary && dentry->move_waiter_count == 0)) {
      // This unhashes the dentry, so that getcwd() fails instead of returning the temporary name.
      walk.answer_lookup = [dentry, count = dentry->reply_count]() -> std::optional<LookupReply> {
        if (dentry->reply_count != count) return std::nullopt;
        return LookupReply{};
      };
      co_await kernel_.start_walk(walk).wait();
    }
  } else if (dentry->reply_count == reply_count) {
    dentry->is_uncertain = was_uncertain;
  }
  dentry->move_id = 0;
  move_ended_.notify_all();
}

}  // namespace capfs::fuse
