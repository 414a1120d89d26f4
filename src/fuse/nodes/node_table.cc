#include "fuse/nodes/node_table.h"

#include <algorithm>
#include <random>

#include "protocol/trash.h"
#include "protocol/write_once.h"

namespace capfs::fuse {
namespace {

constexpr size_t kMaxRetryingThreads = 65536;
constexpr uint64_t kStatBlockSize = 512;

timespec convert_to_timespec(const proto::FileTime& time) {
  return {.tv_sec = time.seconds(), .tv_nsec = time.nanoseconds()};
}

// A handle of name_to_handle_at() contains the node ID, and can outlive the daemon.
NodeId generate_first_node_id() {
  std::random_device source;
  return std::uniform_int_distribution<NodeId>(FUSE_ROOT_ID + 1, NodeId{1} << 62)(source);
}

}  // namespace

std::optional<SealedVersion> find_sealed_version(const proto::Attributes& file) {
  if (!is_sealed(file) || !file.incomplete_ranges().empty()) return std::nullopt;
  return SealedVersion{file.data_version(), file.size()};
}

struct stat convert_to_stat(const proto::Attributes& attributes) {
  struct stat status{};
  status.st_ino = attributes.inode_id();
  status.st_mode = attributes.mode();
  status.st_nlink = count_visible_links(attributes);
  status.st_uid = attributes.uid();
  status.st_gid = attributes.gid();
  status.st_rdev = attributes.device();
  status.st_size = static_cast<off_t>(attributes.size());
  status.st_blksize = kMaxTransferBytes;
  // Scripts size an image from `du`, so count what a local file system would allocate.
  constexpr uint64_t kAllocationUnit = 4 * kKiB;
  const uint64_t unit_count =
      S_ISDIR(attributes.mode())
          ? 1
          : divide_rounding_up(attributes.allocated_bytes(), kAllocationUnit);
  status.st_blocks = static_cast<blkcnt_t>(unit_count * (kAllocationUnit / kStatBlockSize));
  status.st_atim = convert_to_timespec(attributes.access_time());
  status.st_mtim = convert_to_timespec(attributes.modification_time());
  status.st_ctim = convert_to_timespec(attributes.change_time());
  return status;
}

Permissions get_permissions(const proto::Attributes& attributes) {
  return {attributes.mode(), attributes.uid(), attributes.gid()};
}

void apply_permissions(const Permissions& permissions, struct stat& status) {
  status.st_mode = permissions.mode;
  status.st_uid = permissions.uid;
  status.st_gid = permissions.gid;
}

NodeTable::NodeTable(NodeWatcher& watchdog, Metrics& metrics, InodeId root_inode_id)
    : watchdog_(watchdog),
      node_gauge_(metrics.add_gauge("capfs_fuse_nodes", "Kernel inodes of the mount")),
      retry_counter_(metrics.add_counter("capfs_fuse_path_retries_total",
                                         "Path operations that the kernel was told to repeat")),
      next_node_id_(generate_first_node_id()) {
  proto::Attributes root;
  root.set_inode_id(root_inode_id);
  root.set_mode(S_IFDIR);
  const NodePointer node = add_node(FUSE_ROOT_ID, root);
  node->group->shared_node = node.get();
}

NodePointer NodeTable::find_node(NodeId node_id) const {
  const auto entry = nodes_.find(node_id);
  return entry == nodes_.end() ? nullptr : entry->second;
}

NodePointer NodeTable::find_file_node(InodeId inode_id) const {
  const auto group = groups_.find(inode_id);
  Node* node = group == groups_.end() ? nullptr : group->second.shared_node;
  return node != nullptr && node->is_regular_file() ? node->shared_from_this() : nullptr;
}

std::vector<NodePointer> NodeTable::get_inode_nodes(InodeId inode_id) const {
  std::vector<NodePointer> nodes;
  if (const auto group = groups_.find(inode_id); group != groups_.end()) {
    for (Node* node : group->second.nodes) nodes.push_back(node->shared_from_this());
  }
  return nodes;
}

std::vector<NodePointer> NodeTable::get_watched_shard_nodes(ShardId shard_id) const {
  std::vector<NodePointer> nodes;
  for (auto entry = watched_nodes_.lower_bound({shard_id, 0});
       entry != watched_nodes_.end() && entry->first.first == shard_id; ++entry) {
    nodes.push_back(entry->second->shared_from_this());
  }
  return nodes;
}

NodePointer NodeTable::look_up_node(const proto::Attributes& attributes) {
  if (const auto group = groups_.find(attributes.inode_id()); group != groups_.end()) {
    if (Node* shared_node = group->second.shared_node) {
      ++shared_node->lookup_count;
      shared_node->set_permissions(get_permissions(attributes));
      record_node(*shared_node);
      return shared_node->shared_from_this();
    }
  }
  NodePointer node = add_private_node(attributes);
  node->group->shared_node = node.get();
  record_node(*node);
  return node;
}

NodePointer NodeTable::add_private_node(const proto::Attributes& attributes) {
  enforce_limit();
  NodePointer node = add_node(next_node_id_++, attributes);
  record_node(*node);
  return node;
}

void NodeTable::record_node(const Node& node, uint64_t pending_lookup_count) const {
  if (record_handler_ && node.id != FUSE_ROOT_ID)
    record_handler_(node, node.lookup_count + pending_lookup_count);
}

Node& NodeTable::restore_node(NodeId node_id, const proto::Attributes& attributes, bool is_shared) {
  // Pruning needs ascending IDs. The gap skips those of the nodes that the kernel has forgotten.
  constexpr NodeId kNodeIdGap = NodeId{1} << 36;
  next_node_id_ = std::max(next_node_id_, node_id + kNodeIdGap);
  Node& node = *add_node(node_id, attributes);
  // A regular file has only one node.
  if (is_shared || node.is_regular_file()) node.group->shared_node = &node;
  node.assume_unknown_kernel_state();
  return node;
}

void NodeTable::enforce_limit() {
  if (nodes_.size() < max_node_count_ || next_node_id_ < next_pruning_node_id_) return;
  // Nodes that are in use remain, so the next scan waits for enough new ones to pay for it.
  next_pruning_node_id_ = next_node_id_ + (nodes_.size() / 8);
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, node] : nodes_) {
    if (node_id + (max_node_count_ / 2) < next_node_id_ && node_id != FUSE_ROOT_ID &&
        node->handles.total_count == 0) {
      node_ids.push_back(node_id);
    }
  }
  // A directory is in use until its entries, which are newer, are gone.
  std::ranges::sort(node_ids, std::greater());
  prune_(std::move(node_ids));
}

NodePointer NodeTable::add_node(NodeId node_id, const proto::Attributes& attributes) {
  NodePointer node(new Node(), [this](Node* unused_node) { destroy_node(unused_node); });
  node->id = node_id;
  node->inode_id = attributes.inode_id();
  node->group = &groups_[node->inode_id];
  node->group->nodes.push_back(node.get());
  node->lookup_count = 1;
  node->permissions = get_permissions(attributes);
  node->size_state.size = attributes.size();
  nodes_.emplace(node_id, node);
  node_gauge_.Increment();
  return node;
}

void NodeTable::destroy_node(Node* node) {
  const std::unique_ptr<Node> owner(node);
  make_private(*node);
  std::erase(node->group->nodes, node);
  if (node->group->nodes.empty()) groups_.erase(node->inode_id);
  node_gauge_.Decrement();
}

void NodeTable::forget_node(Node& node, uint64_t lookup_count) {
  if (node.id == FUSE_ROOT_ID) return;
  node.has_received_forget = true;
  node.lookup_count -= std::min(node.lookup_count, lookup_count);
  record_node(node);
  if (node.lookup_count > 0) return;
  make_private(node);
  update_watchdog(node);
  nodes_.erase(NodeId{node.id});
}

void NodeTable::make_private(Node& node) {
  if (node.is_shared()) node.group->shared_node = nullptr;
}

void NodeTable::request_retry(Request& request) {
  if (request.is_answered()) return;
  if (retrying_threads_.size() >= kMaxRetryingThreads) {
    std::erase_if(retrying_threads_, [&](const auto& entry) {
      return entry.second.sequence + (kMaxRetryingThreads / 2) < retry_count_;
    });
  }
  retrying_threads_[request.get_header().pid] = {++retry_count_};
  retry_counter_.Increment();
  request.reply_status(ESTALE);
}

bool NodeTable::is_retrying(uint32_t thread_id) const {
  return thread_id == 0 || retrying_threads_.contains(thread_id);
}

bool NodeTable::has_background_change() const {
  return std::ranges::any_of(groups_, [](const auto& entry) {
    return entry.second.running_set_id_clearing_count > 0 ||
           std::ranges::any_of(entry.second.nodes, [](const Node* node) {
             return node->size_state.truncation_count > 0;
           });
  });
}

void NodeTable::update_watchdog(Node& node) {
  if (cache_change_handler_) cache_change_handler_(node);
  record_node(node);
  const bool needs_slot = node.lookup_count > 0 &&
                          (node.has_cached_attributes || node.has_pages() ||
                           node.cacheable_request_count > 0 || node.handles.readable_count > 0);
  if (node.watchdog_slot) watchdog_.update_node(*node.watchdog_slot, node.id, node.is_sealed());
  if (needs_slot == node.watchdog_slot.has_value()) return;
  const std::pair key(get_shard_id(node.inode_id), node.id);
  if (needs_slot) {
    node.watchdog_slot = watchdog_.add_node(node.id, node.is_sealed());
    if (node.watchdog_slot) watched_nodes_.emplace(key, &node);
  } else {
    watchdog_.remove_node(*std::exchange(node.watchdog_slot, std::nullopt));
    watched_nodes_.erase(key);
  }
}

}  // namespace capfs::fuse
