#include "fuse/entries/directory_follower.h"

#include <algorithm>

#include "protocol/trash.h"

namespace capfs::fuse {
namespace {

constexpr Duration kRetryDelay = 1ms;
constexpr size_t kMaxAttemptCount = 30000;
// After this long, the path is determined again.
constexpr Duration kMoveTimeout = 1s;
constexpr size_t kMaxBackgroundNodeCount = 256;
constexpr size_t kMaxBackgroundPageCount = 4;
// A revoke precedes its change, which also waits for the other holders.
constexpr Duration kMinBackgroundDelay = 5ms;
constexpr Duration kMaxBackgroundDuration = 30s;
// Another client's rename waits at most this long for a move that a local lock blocks.
constexpr Duration kAnnouncementTimeout = 1s;
constexpr Duration kProcessScanInterval = 500ms;
// A release of kName without a revoke leaves its entry in open_files_without_name_.
constexpr size_t kMaxOpenFileCount = 65536;
constexpr size_t kMaxTaskCount = 2 * kMaxBackgroundNodeCount;

}  // namespace

bool DirectoryFollower::has_old_parent(const Node& node,
                                       const proto::Attributes& attributes) const {
  if (!S_ISDIR(attributes.mode()) || count_visible_links(attributes) == 0 ||
      !locations_.is_movable(node.id)) {
    return false;
  }
  const DentryLocation* location = locations_.find_location(node.id);
  return location == nullptr || location->entry.directory_id != attributes.parent_id();
}

Task<Result<void>> DirectoryFollower::update_parent(const Request* request, NodePointer node) {
  for (size_t attempt_count = 0;
       !request->is_answered() && kernel_.can_walk() && locations_.is_movable(node->id);
       ++attempt_count) {
    if (attempt_count == kMaxAttemptCount) {
      co_return make_error(ErrorCode::kIoError,
                           "the kernel has refused to move inode_id={} to its new parent in "
                           "attempt_count={} attempts",
                           node->inode_id, attempt_count);
    }
    const Result<bool> result = co_await follow_node(node, SIZE_MAX);
    // A directory that is removed, or moved out of this mount, keeps its last parent.
    if (has_error(result, ErrorCode::kStaleInode) || has_error(result, ErrorCode::kNotFound) ||
        has_error(result, ErrorCode::kPermissionDenied)) {
      break;
    }
    CAPFS_CO_RETURN_IF_ERROR(result);
    if (*result) break;
    co_await sleep_for(loop_, kRetryDelay);
  }
  co_return {};
}

std::vector<NodePointer> DirectoryFollower::list_movable_nodes(InodeId inode_id) const {
  std::vector<NodePointer> nodes = nodes_.get_inode_nodes(inode_id);
  std::erase_if(nodes, [&](const NodePointer& node) {
    return !locations_.is_movable(node->id) || !kernel_.can_walk();
  });
  return nodes;
}

void DirectoryFollower::observe_name_revoke(InodeId inode_id) {
  // In a change across shards, this client's own request also causes a revoke.
  if (revoke_times_.size() < kMaxBackgroundNodeCount &&
      std::ranges::any_of(list_movable_nodes(inode_id), [&](const NodePointer& node) {
        return !locations_.is_changing(node->id);
      })) {
    client_.request_move_announcement(inode_id);
  }
  // A descriptor causes no further lookup, so only an announcement reveals a new owner.
  if (open_files_without_name_.erase(inode_id) > 0) client_.request_move_announcement(inode_id);
  start_following(inode_id);
}

Task<> DirectoryFollower::follow_owner(InodeId inode_id, SizeSynchronizer* sizes,
                                       NodeKernel* node_kernel, Duration timeout) {
  if (tasks_.get_task_count() >= kMaxTaskCount) co_return;
  const Promise<> completion(loop_);
  tasks_.spawn(install_owner(inode_id, sizes, node_kernel, completion));
  co_await completion.wait_for(timeout);
}

Task<> DirectoryFollower::install_owner(InodeId inode_id, SizeSynchronizer* sizes,
                                        NodeKernel* node_kernel, Promise<> completion) {
  // A concurrent lookup makes the kernel discard the attributes of an attempt.
  constexpr int kMaxInstallationCount = 8;
  for (const NodePointer& node : nodes_.get_inode_nodes(inode_id)) {
    const auto current = co_await client_.get_attributes(inode_id, /*needs_directory_times=*/false);
    if (!current || node->lookup_count == 0) continue;
    node->set_permissions(get_permissions(current->attributes));
    if (node->is_regular_file()) {
      co_await sizes->install_permissions(node);
      continue;
    }
    for (int count = 0; count < kMaxInstallationCount; ++count) {
      const Result<KernelAttributes> cached = co_await node_kernel->get_attributes(node->id);
      if (!cached || cached->permissions == node->permissions) break;
      co_await node_kernel->install_attributes(node->id, {cached->size, node->permissions}, [] {});
    }
  }
  completion.set_value();
}

Task<> DirectoryFollower::announce_move(InodeId directory_id, std::string name) {
  ++running_announcement_count_;
  co_await client_.announce_move(directory_id, std::move(name));
  --running_announcement_count_;
}

Task<> DirectoryFollower::follow_move(InodeId directory_id, std::string name) {
  const TimePoint deadline = loop_.get_time() + kAnnouncementTimeout;
  for (const NodePointer& node : list_movable_nodes(directory_id)) {
    if (tasks_.get_task_count() >= kMaxTaskCount) break;
    const Promise<> completion(loop_);
    tasks_.spawn(follow_announced_node(node, name, completion));
    // A local rename holds the locks that the move needs, and may be waiting for the other client.
    while (!completion.is_set() && loop_.get_time() < deadline) {
      co_await completion.wait_for(kMinBackgroundDelay);
      if (running_announcement_count_ > 0) break;
    }
  }
}

Task<> DirectoryFollower::follow_announced_node(NodePointer node, std::string name,
                                                Promise<> completion) {
  const TimePoint deadline = loop_.get_time() + kAnnouncementTimeout;
  while (locations_.is_movable(node->id) && loop_.get_time() < deadline) {
    if ((co_await follow_node(node, kMaxBackgroundPageCount, name)).value_or(true)) break;
    co_await sleep_for(loop_, kRetryDelay);
  }
  completion.set_value();
}

void DirectoryFollower::observe_name_loss(InodeId inode_id) {
  if (!list_movable_nodes(inode_id).empty()) schedule_process_scan();
  const NodePointer file = nodes_.find_file_node(inode_id);
  if (!file || file->handles.readable_count + file->handles.writable_count == 0) return;
  if (open_files_without_name_.size() >= kMaxOpenFileCount) open_files_without_name_.clear();
  open_files_without_name_.insert(inode_id);
}

void DirectoryFollower::schedule_process_scan() {
  needs_process_scan_ = true;
  if (!std::exchange(is_scanning_processes_, true)) tasks_.spawn(follow_working_directories());
}

Task<> DirectoryFollower::follow_working_directories() {
  while (needs_process_scan_) {
    co_await sleep_for(loop_, kProcessScanInterval);
    needs_process_scan_ = false;
    const std::set<InodeId> directory_ids = co_await run_offloaded(
        loop_, WorkKind::kCompute,
        std::bind_front(list_working_directories, kernel_.get_clone().get_device_number()));
    for (const InodeId directory_id : directory_ids) {
      for (const NodePointer& node : list_movable_nodes(directory_id)) {
        if (!(co_await follow_node(node, SIZE_MAX)).value_or(true)) needs_process_scan_ = true;
      }
    }
  }
  is_scanning_processes_ = false;
}

void DirectoryFollower::start_following(InodeId inode_id) {
  for (const NodePointer& node : list_movable_nodes(inode_id)) {
    if (revoke_times_.size() >= kMaxBackgroundNodeCount) break;
    if (revoke_times_.insert_or_assign(node->id, loop_.get_time()).second) {
      tasks_.spawn(follow_revoked_node(node));
    }
  }
}

Task<> DirectoryFollower::follow_revoked_node(NodePointer node) {
  const auto get_elapsed_time = [&] { return loop_.get_time() - revoke_times_.at(node->id); };
  while (get_elapsed_time() < kMaxBackgroundDuration) {
    co_await sleep_for(loop_, std::max(get_elapsed_time(), kMinBackgroundDelay));
    if (!locations_.is_movable(node->id) || !kernel_.can_walk()) break;
    if (locations_.is_changing(node->id)) continue;
    const Result<bool> result = co_await follow_node(node, kMaxBackgroundPageCount);
    if (!result || (*result && !node->is_shared())) break;
    const DentryLocation* location = locations_.find_location(node->id);
    if (!*result || location == nullptr) continue;
    // With kName, the next change causes another revoke.
    const auto entry = co_await client_.look_up(location->entry.directory_id, location->entry.name);
    if (entry && entry->is_cacheable && entry->attributes &&
        entry->attributes->inode_id() == node->inode_id) {
      break;
    }
  }
  revoke_times_.erase(node->id);
}

Task<Result<bool>> DirectoryFollower::follow_node(NodePointer node, size_t max_page_count,
                                                  std::string announced_name) {
  CAPFS_CO_ASSIGN_OR_RETURN(const std::vector<InodeId> path, co_await list_path(node->inode_id));
  NodePointer parent = nodes_.find_node(FUSE_ROOT_ID);
  DentryPin parent_pin;
  for (const InodeId directory_id : path) {
    NodePointer child = locations_.find_node(directory_id, parent->id);
    NodePointer misplaced = locations_.find_misplaced_node(directory_id, parent->id);
    if (directory_id == node->inode_id) {
      const DentryLocation* location = locations_.find_location(node->id);
      misplaced = location != nullptr && location->parent_node_id == parent->id ? nullptr : node;
    }
    CAPFS_CO_ASSIGN_OR_RETURN(const bool has_name, co_await has_current_name(child));
    std::string name;
    if (!has_name && directory_id == node->inode_id && !announced_name.empty()) {
      CAPFS_CO_ASSIGN_OR_RETURN(
          const bool is_current,
          co_await has_entry({parent->inode_id, announced_name}, directory_id));
      if (is_current) name = announced_name;
    }
    if (!has_name && name.empty()) {
      CAPFS_CO_ASSIGN_OR_RETURN(name,
                                co_await find_name(parent->inode_id, directory_id, max_page_count));
      if (name.empty()) co_return false;
    }
    // If another node has the name, this one gets a temporary name.
    const bool is_name_free = !locations_.find_node(directory_id, parent->id);
    if (misplaced && !co_await locations_.move_dentry(misplaced, parent, is_name_free ? name : "",
                                                      kMoveTimeout)) {
      co_return false;
    }
    if (!has_name) {
      parent_pin = co_await kernel_.start_walk({.parent_id = parent->id, .name = name}).wait();
      child = locations_.find_node(directory_id, parent->id);
      if (!parent_pin || !child) co_return false;
    }
    parent = std::move(child);
  }
  co_return !path.empty();
}

// Concurrent moves can make the result a path that never existed, or empty.
Task<Result<std::vector<InodeId>>> DirectoryFollower::list_path(InodeId directory_id) {
  const InodeId root_id = nodes_.find_node(FUSE_ROOT_ID)->inode_id;
  std::vector<InodeId> path;
  for (InodeId inode_id = directory_id; inode_id != root_id;) {
    if (inode_id == kRootInodeId) {
      co_return make_error(ErrorCode::kNotFound, "inode_id={} is outside the mount", directory_id);
    }
    if (std::ranges::count(path, inode_id) > 0) co_return std::vector<InodeId>();
    auto directory = co_await client_.get_attributes(inode_id, /*needs_directory_times=*/false);
    if (directory && count_visible_links(directory->attributes) == 0) {
      directory = make_error(ErrorCode::kStaleInode, "inode_id={} is removed", inode_id);
    }
    if (!path.empty() && has_error(directory, ErrorCode::kStaleInode)) {
      co_return std::vector<InodeId>();
    }
    CAPFS_CO_RETURN_IF_ERROR(directory);
    path.push_back(std::exchange(inode_id, directory->attributes.parent_id()));
  }
  std::ranges::reverse(path);
  co_return path;
}

Task<Result<std::string>> DirectoryFollower::find_name(InodeId parent_id, InodeId directory_id,
                                                       size_t max_page_count) {
  std::string last_name;
  for (size_t page_count = 0; page_count < max_page_count; ++page_count) {
    const Result<DirectoryPage> page = co_await client_.read_directory(parent_id, last_name);
    if (has_error(page, ErrorCode::kStaleInode)) co_return std::string();
    CAPFS_CO_RETURN_IF_ERROR(page);
    const auto entry =
        std::ranges::find(page->entries, directory_id, &proto::DirectoryEntry::inode_id);
    if (entry != page->entries.end()) co_return entry->name();
    if (page->is_last_page || page->entries.empty()) co_return std::string();
    last_name = page->entries.back().name();
  }
  co_return make_error(ErrorCode::kOverloaded, "inode_id={} has more than max_page_count={} pages",
                       parent_id, max_page_count);
}

Task<Result<bool>> DirectoryFollower::has_current_name(NodePointer node) {
  const DentryLocation* location = node ? locations_.find_location(node->id) : nullptr;
  if (location == nullptr) co_return false;
  co_return co_await has_entry(location->entry, node->inode_id);
}

Task<Result<bool>> DirectoryFollower::has_entry(EntryName name, InodeId directory_id) {
  const auto entry = co_await client_.look_up(name.directory_id, std::move(name.name));
  // A lost create is never that of a directory.
  if (has_error(entry, ErrorCode::kStaleInode) || has_error(entry, ErrorCode::kLostWrite)) {
    co_return false;
  }
  CAPFS_CO_RETURN_IF_ERROR(entry);
  co_return entry->attributes && entry->attributes->inode_id() == directory_id;
}

}  // namespace capfs::fuse
