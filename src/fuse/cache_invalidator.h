#pragma once

#include <list>

#include "client/kernel_cache.h"
#include "fuse/entries/entry_cache.h"
#include "fuse/nodes/node_table.h"
#include "fuse/nodes/size_synchronizer.h"
#include "fuse/watchdog/watchdog.h"

namespace capfs {
class Client;
}  // namespace capfs

namespace capfs::fuse {

class Connection;
class DirectoryFollower;
class PinnedPageMonitor;

// Passes the client's invalidations to the parts that manage the kernel's attributes, pages, sizes
// and directory entries. Owned by the event loop.
class CacheInvalidator final : public KernelCache {
 public:
  CacheInvalidator(EventLoop& loop, NodeKernel& kernel, NodeTable& nodes, EntryCache& entries,
                   Watchdog& watchdog, Metrics& metrics, Duration lease_duration);

  // The longest wait of a revoke for a system call of an application.
  static Duration get_call_timeout(Duration lease_duration) {
    return std::min<Duration>(lease_duration / 5, 1s);
  }

  PageCache& get_pages() { return pages_; }
  SizeSynchronizer& get_sizes() { return sizes_; }

  Task<std::shared_ptr<void>> prepare_revoke(InodeId inode_id, CapabilityBits lost_bits) override;
  Task<> invalidate_inode(InodeId inode_id, CapabilityBits lost_bits) override;
  bool is_waiting_for_application(InodeId inode_id) const override;
  Task<> invalidate_shard(ShardId shard_id) override;
  Task<> invalidate_sealed_files(ShardId shard_id) override;
  void invalidate_entries(ShardId shard_id) override;
  void observe_name_revoke(InodeId inode_id) override;
  Task<> follow_move(InodeId directory_id, const std::string* name) override;
  Task<> wait_for_closes(InodeId inode_id) override;
  void invalidate_attributes(InodeId inode_id) override;
  std::shared_ptr<void> mark_synced(SyncedFile file) override;
  void set_lease_deadline(ShardId shard_id, TimePoint deadline) override;

  // Set these before the loop starts.
  void set_connection(Connection* connection) { connection_ = connection; }
  void set_follower(DirectoryFollower* follower) { follower_ = follower; }
  // Set it before the loop starts.
  void set_client(Client* client) { client_ = client; }
  // Set it before the loop starts.
  void set_pinned_pages(PinnedPageMonitor* pinned_pages) { pinned_pages_ = pinned_pages; }
  // `handler` is called for each file of which replay_spooled_pages() takes a page.
  void set_replay_handler(std::function<void(InodeId)> handler) {
    replay_handler_ = std::move(handler);
  }
  // Passes the dirty pages that the watchdog has received to the client, or reports their loss.
  // Call it before anything that could read, change or commit the older bytes, or drop the intent
  // of a mapping. Each invalidation ends with it.
  void replay_spooled_pages();
  // Keep the result until the reply to a page READ is sent.
  std::shared_ptr<void> get_page_reply_token() const { return page_reply_token_; }
  // See PageSpool::ignore_request().
  void ignore_spooled_request(uint64_t request_number) {
    watchdog_.get_spool().ignore_request(request_number);
  }

 private:
  void publish_node_parts();
  void publish_deferred_reads();
  bool replay_pages(const SpooledPages& pages);
  void invalidate_cached_attributes(Node& node);
  Task<> revoke_nodes(std::vector<NodePointer> nodes, CapabilityBits lost_bits);
  Task<> report_progress(ShardId shard_id, std::vector<NodePointer> nodes);
  Task<> fail_blocking_truncations(NodePointer node);

  EventLoop& loop_;
  NodeKernel& kernel_;
  NodeTable& nodes_;
  EntryCache& entries_;
  Watchdog& watchdog_;
  const Duration call_timeout_;
  Connection* connection_ = nullptr;
  DirectoryFollower* follower_ = nullptr;
  Client* client_ = nullptr;
  PinnedPageMonitor* pinned_pages_ = nullptr;
  std::function<void(InodeId)> replay_handler_;
  const std::shared_ptr<void> page_reply_token_ = std::make_shared<bool>();
  // For each running invalidate_shard(), whose coroutine can outlive this object.
  using NodeLists = std::list<std::vector<NodePointer>>;
  std::shared_ptr<NodeLists> lapsed_nodes_ = std::make_shared<NodeLists>();
  PageCache pages_;
  SizeSynchronizer sizes_;
};

}  // namespace capfs::fuse
