#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <unordered_set>
#include <vector>

#include "base/ids.h"
#include "base/metrics.h"
#include "fuse/dentry_kernel.h"

namespace capfs::fuse {

struct EntryName {
  auto operator<=>(const EntryName&) const = default;

  InodeId directory_id = 0;
  std::string name;
};

// What a present name leads to. It stays valid until `name_id` or `inode_id` loses kName.
struct EntryTarget {
  bool operator==(const EntryTarget&) const = default;

  NodeId parent_node_id = 0;
  NodeId node_id = 0;
  InodeId name_id = 0;
  InodeId inode_id = 0;
  bool is_directory = false;
};

// Lets the kernel resolve frequently used names without a request. Owned by the event loop. See
// docs/kernel-interface.md for the races, and journal/kernel-entry-cache.md. The rules are:
//
// 1. Only the daemon's own walks get an entry timeout, and an expiry starts after they have
//    returned. So no late reply revives an entry.
// 2. An entry is expired by another such walk of its pinned dentry, which takes no lock and needs
//    no server. So a revoke never waits for a local change.
// 3. A name has no timeout while this client changes it, because no revoke follows that change.
// 4. An entry is usable only while its directory's attributes are, and those end with the lease. So
//    neither a lapsed lease nor the watchdog has to touch an entry.
class EntryCache {
 public:
  // The name is not cached while this exists. Destroy it before the cache.
  using ChangeScope = std::shared_ptr<void>;

  EntryCache(EventLoop& loop, DentryKernel& kernel, Metrics& metrics, size_t max_entry_count);

  // `handler` gets a directory node whose unhashed dentry may have kept a timeout. No later reply
  // to an application may name that node, until a walk of the daemon has looked it up.
  void set_unhashed_directory_handler(std::function<void(NodeId)> handler) {
    unhashed_directory_handler_ = std::move(handler);
  }

  // Call when an application's LOOKUP has a cacheable result, before anything suspends. The reply
  // to the application must have no entry timeout.
  void observe_lookup(const EntryName& name, const EntryTarget& target);

  // Call before a request changes `name` in the client. Resumes when the name is not cached.
  // `holds_lock` tells whether the request's caller has a directory node's exclusive lock right
  // now.
  Task<ChangeScope> begin_change(EntryName name, std::function<bool(NodeId)> holds_lock);
  // Call for both parents of a rename, before its reply.
  void record_rename(NodeId parent_node_id) { renaming_directories_.insert(parent_node_id); }
  // Call when the kernel has forgotten the node.
  void forget_directory(NodeId node_id) { renaming_directories_.erase(node_id); }

  // Resumes when no entry that is cached under kName of `inode_id` is usable.
  Task<> invalidate_inode(InodeId inode_id);
  // Starts the same for all inodes of the shard, and fences the entries' directories meanwhile.
  void invalidate_shard(ShardId shard_id);
  // Caches nothing from now on. Calls `on_stopped` when no entry is left.
  void stop_caching(Callback on_stopped);

  // No GETATTR of an application may be answered for a fenced directory.
  bool is_fenced(NodeId node_id) const { return fenced_directories_.contains(node_id); }
  Task<> wait_for_fence(NodeId node_id);
  // False while an expiry needs the directory's attributes to stay invalid.
  bool can_cache_attributes(NodeId node_id) const {
    return !expiring_directories_.contains(node_id);
  }

 private:
  struct Entry;
  using EntryPointer = std::shared_ptr<Entry>;
  struct LookupCount {
    size_t name_hash = 0;
    uint32_t count = 0;
  };

  bool is_frequently_used(const EntryName& name, const EntryTarget& target);
  // Returns true if the table has room now. Otherwise it may start to make some.
  bool reserve_entry();
  EntryPointer add_entry(const EntryName& name, const EntryTarget& target);
  void erase_entry(Entry& entry);
  std::vector<EntryPointer> find_covered_entries(InodeId first_id, InodeId last_id) const;

  Task<> grant_timeout(EntryPointer entry);
  Task<bool> pin_dentry(EntryPointer entry, Duration entry_timeout);

  void start_expiry(const EntryPointer& entry);
  Task<> expire_entries(std::vector<EntryPointer> entries);
  Task<> expire_all_entries(Callback on_expired);
  Task<> run_expiry(EntryPointer entry);
  // Returns false if it must be repeated.
  Task<bool> try_expiry(EntryPointer entry);
  // Resumes when no reply can hash the dentry of the entry's directory again.
  Task<> exclude_rehashing(EntryPointer entry);
  bool is_hashed(const Entry& entry) const;
  void end_fence(Entry& entry);

  EventLoop& loop_;
  DentryKernel& kernel_;
  const size_t max_entry_count_;
  Gauge& entry_gauge_;
  Counter& expiry_counter_;
  std::function<void(NodeId)> unhashed_directory_handler_;
  bool is_stopped_ = false;
  size_t running_grant_count_ = 0;
  std::multimap<EntryName, std::function<bool(NodeId)>> changing_names_;
  // One element for each entry that causes it.
  std::multiset<NodeId> expiring_directories_;
  std::multiset<NodeId> fenced_directories_;
  // A renaming thread may still have to move a dentry of these directories.
  std::unordered_set<NodeId> renaming_directories_;
  std::map<EntryName, EntryPointer> entries_;
  // By `name_id` and by `inode_id`.
  std::set<std::pair<InodeId, EntryName>> covered_names_;
  // The entry whose timeout was granted first is the first.
  std::list<EntryPointer> entries_by_age_;
  // For names that are not cached, by the lower bits of their hash.
  std::vector<LookupCount> lookup_counts_;
  Condition fence_ended_;
  Semaphore expiry_slots_;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
