#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>
#include <set>
#include <vector>

#include "client/cached_inode.h"
#include "client/client_options.h"
#include "client/session_table.h"

namespace capfs {

// Delays a revoke until the operation that waited for the grant has finished, so that nobody
// starves. It affects only fairness: the delay is bounded, and operations check their bits again.
using OperationProtection = std::shared_ptr<void>;
OperationProtection protect_operation(const InodePointer& inode);

// Waits until `inode` can use kSharedBits or kExclusiveBits, and requests them if necessary. They
// are usable when the caller resumes. Engages `protection` if it had to wait.
Task<Result<void>> acquire_bits(InodePointer inode, CapabilityBits bits,
                                OperationProtection* protection, bool is_for_small_write = false);

// The inodes that the client knows, with what their capabilities allow it to cache.
class InodeTable {
 public:
  InodeTable(EventLoop& loop, SessionTable& sessions, const ClientOptions& options)
      : loop_(loop), sessions_(sessions), options_(options) {}

  // Returns the inode's state, new if necessary, and marks it as recently used.
  Result<InodePointer> get_inode(InodeId inode_id);
  // Returns null if the inode is unknown.
  InodePointer find_inode(InodeId inode_id) const;
  // In ascending order of their IDs.
  std::vector<InodePointer> list_inodes() const;

  void apply_report(const proto::InodeReport& report, TimePoint submit_time);
  // Call for another client's change of the file's data that no report shows as one.
  void record_external_change(CachedInode& inode) { observe_version(inode, /*is_external=*/true); }
  // See Client::set_version_observer().
  void set_version_observer(std::function<void(InodeId, bool)> observer) {
    version_observer_ = std::move(observer);
  }
  // Removes `bits`, and forgets what was cached under them.
  void drop_bits(CachedInode& inode, CapabilityBits bits);

  // Records that `name` in `parent` names `child_id`, or is absent if that is 0, as far as the held
  // bits allow. `child_id` is the name ID if the inode is on another shard.
  void record_entry(CachedInode& parent, const std::string& name, InodeId child_id);
  // Remembers that `name` in `parent_id` names `child`, for add_link_hints().
  void record_link_hint(InodeId parent_id, const std::string& name, const CachedInode& child);
  void forget_link_hint(InodeId parent_id, const std::string& name, InodeId inode_id);
  void add_link_hints(proto::SessionRequest& request) const;
  // Returns the ancestors of `directory_id` that held capabilities prove, the topmost first.
  std::vector<InodeId> list_ancestors(InodeId directory_id) const;
  // Adds committed extents to a loaded page, or loads a page with them.
  void install_extent(CachedInode& inode, const proto::Extent& extent);
  void install_page(CachedInode& inode, uint64_t page_index, const proto::ExtentPage& page);
  // Adds the current `entries`, which follow `after_name`, if they continue the cached listing.
  // Requires kList.
  void extend_listing(CachedInode& directory, const std::string& after_name,
                      const google::protobuf::RepeatedPtrField<proto::DirectoryEntry>& entries,
                      bool has_last_entry);

  // Call when this client may have lost writes to a file, or creates in a directory.
  void record_loss(CachedInode& inode);
  void forget_loss(InodeId inode_id);
  // Returns true once after any number of calls of record_loss(), also by an earlier client.
  bool has_unreported_loss() { return get_loss_flag(); }
  bool take_unreported_loss() { return get_loss_flag().exchange(false); }
  // The IDs outlive the release of their inodes.
  const std::set<InodeId>& get_lost_inode_ids() const { return lost_inode_ids_; }

  // Call after changing what `inode` caches.
  void update_memory_use(CachedInode& inode);
  // Makes the inode a candidate for release once it is removed or has no bits.
  void mark_for_release(InodeId inode_id) { marked_inode_ids_.insert(inode_id); }
  // Returns up to `max_count` unused inodes that are marked, or least recently used beyond the
  // bounds. Drops the extent maps and name filters of used ones beyond the memory bound.
  std::vector<InodePointer> select_for_release(size_t max_count);
  // Forgets an inode that has no bits, no pin and no user.
  void erase_inode(const CachedInode& inode);

 private:
  void drop_extents(CachedInode& inode);
  void observe_version(CachedInode& inode, bool is_external);
  std::atomic<bool>& get_loss_flag();

  EventLoop& loop_;
  SessionTable& sessions_;
  const ClientOptions& options_;
  absl::flat_hash_map<InodeId, InodePointer> inodes_;
  std::function<void(InodeId, bool)> version_observer_;
  std::list<InodeId> recency_;  // The least recently used first.
  std::set<InodeId> marked_inode_ids_;
  std::set<InodeId> lost_inode_ids_;
  // A subtree's shard reports an unpinned file without a hint as removed.
  std::map<InodeId, std::vector<proto::LinkHint>> lost_link_hints_;
  std::map<ShardId, size_t> shard_inode_counts_;
  std::atomic<bool> has_unreported_loss_ = false;  // Unused with ClientOptions::records.
  uint64_t memory_bytes_ = 0;
};

}  // namespace capfs
