#pragma once

#include <sys/stat.h>

#include <map>
#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include "base/async.h"
#include "base/ids.h"
#include "base/metrics.h"
#include "fuse/device.h"
#include "fuse/request.h"
#include "fuse/watchdog.h"
#include "protocol/types.pb.h"

namespace capfs::fuse {

struct Node;
struct PageInvalidation;
struct PendingHole;
using NodePointer = std::shared_ptr<Node>;

// The nodes of one inode. It exists as long as one of them does.
struct NodeGroup {
  std::vector<Node*> nodes;
  // The node that lookups return. All others are private.
  Node* shared_node = nullptr;
  // The kernel caches no attributes of the inode while this is not 0.
  uint32_t running_setattr_count = 0;
  // The kernel retains no new entry of a directory while this is not 0, or before that time.
  uint32_t running_entry_change_count = 0;
  TimePoint entry_caching_start_time;
  // Orders the writes and page READs of different nodes. Created at its first use.
  std::unique_ptr<Semaphore> access_lock;
};

struct Permissions {
  bool operator==(const Permissions&) const = default;

  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
};

// One kernel inode. A regular file has several, which the daemon treats as separate clients.
//
// Invariant: a node either answers page READs or learns of size changes that were made through
// other nodes, never both.
struct Node : std::enable_shared_from_this<Node> {
  bool is_regular_file() const { return S_ISREG(permissions.mode); }
  bool is_shared() const { return group->shared_node == this; }
  bool has_pages() const { return page_bytes > 0; }

  NodeId id = 0;
  InodeId inode_id = 0;
  NodeGroup* group = nullptr;
  uint64_t lookup_count = 0;  // 0 once the kernel has forgotten the node.
  uint32_t open_count = 0;

  // What the kernel was last told. `size` stops changing when the node is retired.
  Permissions permissions;
  uint64_t size = 0;

  // Created for one thread, so no other path walk can reach it.
  bool was_born_private = false;
  bool was_opened = false;
  // A descriptor could map it shared and writable, so its pages may be dirty.
  bool is_writable = false;
  // Its size differs from the file's, for good. It fails page READs and serves the rest.
  bool is_retired = false;
  bool has_served_pages = false;
  // A write or a truncation through this node is inside the client.
  uint32_t running_change_count = 0;
  // The requests other than GETATTR, any of which may hold the kernel's lock of a directory.
  uint32_t running_request_count = 0;

  bool has_cached_attributes = false;
  // An upper bound of what the kernel caches.
  uint64_t page_bytes = 0;
  // Orders the nodes by their last page reply.
  uint64_t last_page_sequence = 0;
  // Requests whose reply the kernel may cache.
  uint32_t cacheable_request_count = 0;
  std::optional<Watchdog::Slot> watchdog_slot;

  // Page READs that are received and not answered, by their `unique`. Their pages are locked.
  std::map<uint64_t, PageRange> deferred_reads;
  std::shared_ptr<PageInvalidation> invalidation;
  // While the kernel waits for this request, it writes no dirty page of the node back.
  Request* pending_truncation = nullptr;
  std::shared_ptr<PendingHole> pending_hole;
};

inline double convert_to_seconds(Duration timeout) {
  return std::chrono::duration<double>(timeout).count();
}
struct stat convert_to_stat(const proto::Attributes& attributes);
Permissions get_permissions(const proto::Attributes& attributes);

// The nodes of a mount. Owned by the event loop, and must outlive every NodePointer.
class NodeTable {
 public:
  NodeTable(Watchdog& watchdog, Metrics& metrics, InodeId root_inode_id);
  ~NodeTable() { nodes_.clear(); }

  // Returns null if the kernel has forgotten the node.
  NodePointer find_node(NodeId node_id) const;
  std::vector<NodePointer> get_inode_nodes(InodeId inode_id) const;
  // Returns the nodes for which the kernel may cache something.
  std::vector<NodePointer> get_watched_shard_nodes(ShardId shard_id) const;

  // Each counts one lookup. The first returns a private node to a thread that is retrying.
  NodePointer look_up_node(const proto::Attributes& attributes, bool are_attributes_current,
                           uint32_t thread_id);
  NodePointer add_private_node(const proto::Attributes& attributes);
  void forget_node(Node& node, uint64_t lookup_count);

  // Call with each current `file_size`, before a reply that depends on it. Retires the node if
  // its size differs.
  void observe_size(Node& node, uint64_t file_size);
  void retire_node(Node& node);
  static void make_private(Node& node);

  // Answers ESTALE, so that the kernel repeats the path walk and looks every name up again.
  void request_retry(Request& request, bool needs_private_node = true);
  // Also true for an invisible thread, whose retry could not be recognized.
  bool is_retrying(uint32_t thread_id) const;
  // True if `request` has reached the node that has refused its thread before. That path leads
  // through /proc/self/fd or a bind mount, and another retry would not help.
  bool is_repeated_on_same_node(const Request& request) const;
  void end_retry(uint32_t thread_id) { retrying_threads_.erase(thread_id); }

  // Call after a change to what the kernel caches, or may soon cache, for `node`.
  void update_watchdog(Node& node);

 private:
  struct Retry {
    uint64_t sequence;  // Orders the entries by age.
    NodeId refusing_node_id;
    bool needs_private_node;
  };

  bool needs_private_node(uint32_t thread_id) const;
  NodePointer add_node(NodeId node_id, const proto::Attributes& attributes);
  void destroy_node(Node* node);

  Watchdog& watchdog_;
  Gauge& node_gauge_;
  Counter& retirement_counter_;
  Counter& retry_counter_;
  NodeId next_node_id_ = FUSE_ROOT_ID + 1;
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
