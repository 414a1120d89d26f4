#pragma once

#include <sys/stat.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "base/async.h"
#include "base/ids.h"
#include "base/metrics.h"
#include "fuse/channel/device.h"
#include "fuse/channel/request.h"
#include "fuse/nodes/node_state.h"
#include "fuse/nodes/node_watcher.h"
#include "protocol/types.pb.h"

namespace capfs::fuse {

struct Node;
using NodePointer = std::shared_ptr<Node>;

// Returns nullopt unless each read of `file` will always have the same result.
std::optional<SealedVersion> find_sealed_version(const proto::Attributes& file);

// The nodes of one inode. It exists as long as one of them does. Only a directory has several
// that the kernel knows.
struct NodeGroup {
  std::vector<Node*> nodes;
  // The node that lookups return. All others are private.
  Node* shared_node = nullptr;
  // The kernel caches no attributes of the inode while this is not 0.
  uint32_t running_setattr_count = 0;
  // Truncations whose clearing of the set-ID bits is unfinished. It can outlast their replies.
  uint32_t running_set_id_clearing_count = 0;
};

// One kernel inode.
struct Node : std::enable_shared_from_this<Node> {
  bool is_regular_file() const { return S_ISREG(permissions.mode); }
  bool is_shared() const { return group->shared_node == this; }
  bool has_pages() const { return !pages.ranges.empty(); }
  bool is_sealed() const { return pages.sealed_version.has_value(); }
  // True if the restoration of a backup has undone the seal under which pages were cached.
  bool has_outdated_seal(const proto::Attributes& file) const {
    return is_sealed() && pages.sealed_version != find_sealed_version(file);
  }
  // A descriptor could map it shared and writable, so its pages may be dirty.
  bool is_writable() const { return handles.read_write_count > 0; }
  bool is_spooled() const { return spool.file != nullptr; }
  void set_permissions(const Permissions& new_permissions) {
    has_unconfirmed_permissions |= std::exchange(permissions, new_permissions) != new_permissions;
  }
  // For a node of an earlier daemon.
  void assume_unknown_kernel_state() {
    has_received_forget = true;
    has_unconfirmed_permissions = true;
    size_state.relation = SizeRelation::kUnknown;
    size_state.has_other_entry_size = true;
  }

  NodeId id = 0;
  InodeId inode_id = 0;
  NodeGroup* group = nullptr;
  uint64_t lookup_count = 0;  // 0 once the kernel has forgotten the node.
  bool has_received_forget = false;
  bool has_received_getattr = false;

  // What the kernel was last told.
  Permissions permissions;
  // The kernel may have discarded that reply.
  bool has_unconfirmed_permissions = false;
  // The unanswered writes, allocations and SETATTR requests. Their caller holds the inode lock.
  uint32_t running_change_count = 0;
  uint32_t running_write_back_count = 0;  // The unanswered page WRITEs.
  // For a directory: the name in its last LOOKUP, if that was absent, and the caller.
  std::string last_absent_name;
  uint32_t last_lookup_thread_id = 0;
  // The threads whose link() of this node the kernel repeats after ESTALE.
  std::set<uint32_t> relinking_thread_ids;
  std::optional<uint32_t> last_listing_thread_id;
  // For kUnlistedRemovalBit. A new daemon knows no creator, so a restore skips no file for that.
  TimePoint last_listing_time;
  std::optional<uint32_t> creator_thread_id;
  TimePoint creation_time;
  // Its last lookup was no part of a scan, so its name is likely to be used again soon.
  bool should_cache_entry = false;

  bool has_cached_attributes = false;
  // Requests whose reply the kernel may cache.
  uint32_t cacheable_request_count = 0;
  std::optional<NodeWatcher::Slot> watchdog_slot;

  // The rest is for regular files.
  HandleCounts handles;
  std::set<uint64_t> read_write_handles;
  PageState pages;
  SizeState size_state;
  SpoolState spool;
  // Evidence that the page cache would be worth its cost.
  uint64_t direct_transfer_bytes = 0;
  uint64_t small_direct_read_count = 0;
  bool has_had_erofs_superblock = false;  // In a READ or a write-back; see ImageGuard.
  std::string last_reader_name;           // A program that has read much of it since the last open.
  // Orders the writes and the page READs. Created at its first use.
  std::unique_ptr<Semaphore> access_lock;
  // Set while a truncation is unanswered, and fails it. The kernel then writes no dirty page back.
  const std::function<void()>* interrupt_truncation = nullptr;
};

inline double convert_to_seconds(Duration timeout) {
  return std::chrono::duration<double>(timeout).count();
}
struct stat convert_to_stat(const proto::Attributes& attributes);
Permissions get_permissions(const proto::Attributes& attributes);
void apply_permissions(const Permissions& permissions, struct stat& status);

// The nodes of a mount. Owned by the event loop, and must outlive every NodePointer.
class NodeTable {
 public:
  NodeTable(NodeWatcher& watchdog, Metrics& metrics, InodeId root_inode_id);
  ~NodeTable() { nodes_.clear(); }

  // The kernel forgets nodes only under memory pressure. Above `max_node_count`, `prune` receives
  // the oldest nodes without descriptors.
  void set_limit(size_t max_node_count, std::function<void(std::vector<NodeId>)> prune) {
    max_node_count_ = max_node_count;
    prune_ = std::move(prune);
  }

  // `handler` runs in each update_watchdog(). It may be null.
  void set_cache_change_handler(std::function<void(const Node&)> handler) {
    cache_change_handler_ = std::move(handler);
  }

  // `handler` gets a node and an upper bound of the kernel's lookup count, before each reply that
  // depends on them. It may be null.
  void set_record_handler(std::function<void(const Node&, uint64_t)> handler) {
    record_handler_ = std::move(handler);
  }
  // Call before an entry reply whose lookup is counted afterwards, with `pending_lookup_count` 1.
  void record_node(const Node& node, uint64_t pending_lookup_count = 0) const;
  // Adds a node that the kernel has from a crashed daemon. Its size and permissions are unknown.
  Node& restore_node(NodeId node_id, const proto::Attributes& attributes, bool is_shared);

  // Returns null if the kernel has forgotten the node.
  NodePointer find_node(NodeId node_id) const;
  // Returns null unless the inode is a regular file that the kernel knows.
  NodePointer find_file_node(InodeId inode_id) const;
  std::vector<NodePointer> get_inode_nodes(InodeId inode_id) const;
  // Returns the nodes for which the kernel may cache something, such as the end of file.
  std::vector<NodePointer> get_watched_shard_nodes(ShardId shard_id) const;

  // Counts one lookup.
  NodePointer look_up_node(const proto::Attributes& attributes);
  NodePointer add_private_node(const proto::Attributes& attributes);
  void forget_node(Node& node, uint64_t lookup_count);
  static void make_private(Node& node);

  // Answers ESTALE, so that the kernel repeats the path walk and looks every name up again.
  void request_retry(Request& request);
  // Also true for an invisible thread, whose retry could not be recognized.
  bool is_retrying(uint32_t thread_id) const;
  // True while the daemon lowers a size, or clears set-ID bits after a reply. Visits every node.
  bool has_background_change() const;
  void end_retry(uint32_t thread_id) { retrying_threads_.erase(thread_id); }

  // Call after a change to what the kernel caches, or may soon cache, for `node`.
  void update_watchdog(Node& node);

 private:
  struct Retry {
    uint64_t sequence;  // Orders the entries by age.
  };

  NodePointer add_node(NodeId node_id, const proto::Attributes& attributes);
  void destroy_node(Node* node);
  void enforce_limit();

  NodeWatcher& watchdog_;
  Gauge& node_gauge_;
  Counter& retry_counter_;
  size_t max_node_count_ = std::numeric_limits<size_t>::max();
  std::function<void(std::vector<NodeId>)> prune_;
  std::function<void(const Node&)> cache_change_handler_;
  std::function<void(const Node&, uint64_t)> record_handler_;
  NodeId next_pruning_node_id_ = 0;
  NodeId next_node_id_;
  // A retry that ends in an error leaves its entry.
  std::unordered_map<uint32_t, Retry> retrying_threads_;
  uint64_t retry_count_ = 0;
  std::unordered_map<InodeId, NodeGroup> groups_;
  std::map<std::pair<ShardId, NodeId>, Node*> watched_nodes_;
  std::unordered_map<NodeId, NodePointer> nodes_;
};

// Keeps a node in the watchdog's table while a request with a cacheable reply is in progress.
class CacheableRequestScope {
 public:
  CacheableRequestScope(NodeTable& table, Node& node) : table_(table), node_(node) {
    ++node_.cacheable_request_count;
    table_.update_watchdog(node_);
  }
  CacheableRequestScope(const CacheableRequestScope&) = delete;
  CacheableRequestScope& operator=(const CacheableRequestScope&) = delete;
  ~CacheableRequestScope() {
    --node_.cacheable_request_count;
    table_.update_watchdog(node_);
  }

 private:
  NodeTable& table_;
  Node& node_;
};

}  // namespace capfs::fuse
