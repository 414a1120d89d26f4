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
#include "fuse/entries/dentry_kernel.h"
#include "fuse/entries/rename_barrier.h"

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

  // `handler` gets a directory node whose dentry could take a timeout to another name. No later
  // reply to an application may name that node, until a walk of the daemon has looked it up.
  void set_node_retirement_handler(std::function<void(NodeId)> handler) {
    node_retirement_handler_ = std::move(handler);
  }

  // `handler` gets each name before a reply gives it a timeout, and again with a null target once
  // it has none. It may be null.
  void set_record_handler(std::function<void(const EntryName&, const EntryTarget*)> handler) {
    record_handler_ = std::move(handler);
  }
  // `handler` gets each directory whose next rename admit_rename() refuses, and again with false.
  void set_unhashed_record_handler(std::function<void(NodeId, bool)> handler) {
    unhashed_record_handler_ = std::move(handler);
  }
  // Call for each directory of an earlier daemon.
  void assume_running_rename(NodeId node_id) { renaming_directories_.insert(node_id); }
  // Returns the previous value.
  bool set_has_unhashed_dentry(NodeId node_id, bool has_dentry);
  // Starts to expire a name that a crashed daemon has cached, and fences its directory meanwhile.
  // That directory's attributes must be invalid.
  void expire_inherited_entry(const EntryName& name, const EntryTarget& target);

  // Call before choosing the node of a directory for a reply. After the end of a session, its
  // dentry may still be cached under an old name, and must not move.
  void observe_directory_name(const EntryName& name, InodeId directory_id) const;
  // Call when an application's LOOKUP has a cacheable result, before anything suspends. The reply
  // to the application must have no entry timeout.
  void observe_lookup(const EntryName& name, const EntryTarget& target);
  // The first lookup of a file caches its name only once the mount is idle, or at this call.
  void start_deferred_grants(InodeId inode_id);

  // Call before a request changes `name` in the client. Resumes when the name is not cached.
  // `holds_lock` tells whether the request's caller has a directory node's exclusive lock right
  // now.
  Task<ChangeScope> begin_change(EntryName name, std::function<bool(NodeId)> holds_lock);
  // True if a request that holds the lock of `parent_node_id` changes `name`.
  bool is_changing(const EntryName& name, NodeId parent_node_id) const;
  // Call for a rename, after begin_change() of both names. Returns false if its caller may hold an
  // unhashed dentry with a timeout, which the rename would hash again. The kernel must then repeat
  // the call.
  bool admit_rename(NodeId parent_node_id, NodeId new_parent_node_id);
  RenameBarrier& get_rename_barrier() { return rename_barrier_; }
  // Call when the kernel has forgotten the node.
  void forget_directory(NodeId node_id);

  // Resumes when no entry that is cached under kName of `inode_id` is usable.
  Task<> invalidate_inode(InodeId inode_id);
  // Starts the same for all inodes of the shard, and fences the entries' directories meanwhile.
  void invalidate_shard(ShardId shard_id);
  // Caches nothing from now on. Calls `on_stopped` when no entry is left.
  void stop_caching(Callback on_stopped);

  // A GETATTR of an application for a fenced directory must wait. One whose caller `may_hold_lock`
  // does not wait for the expiries that need the directory's lock.
  bool is_fenced(NodeId node_id, bool may_hold_lock = false) const {
    return fences_.contains({node_id, false}) ||
           (!may_hold_lock && fences_.contains({node_id, true}));
  }
  Task<> wait_for_fence(NodeId node_id, bool may_hold_lock);
  // False while an expiry needs the directory's attributes to stay invalid.
  bool can_cache_attributes(NodeId node_id) const {
    return !expiring_directories_.contains(node_id);
  }

 private:
  struct Entry;
  using EntryPointer = std::shared_ptr<Entry>;
  using Fences = std::multiset<std::pair<NodeId, bool>>;
  struct LookupCount {
    size_t name_hash = 0;
    size_t previous_name_hash = 0;
    uint32_t count = 0;
  };

  bool is_worth_caching(const EntryName& name, const EntryTarget& target);
  // Returns true if the table has room now. Otherwise it may start to make some.
  bool reserve_entry();
  EntryPointer add_entry(const EntryName& name, const EntryTarget& target);
  void erase_entry(Entry& entry);
  std::vector<EntryPointer> find_covered_entries(InodeId first_id, InodeId last_id) const;

  Walk make_walk(NodeId parent_node_id, const EntryName& name) const;
  void defer_grant(const EntryPointer& entry);
  void end_deferral(Entry& entry);
  Task<> run_deferred_grants();
  Task<> grant_timeout(EntryPointer entry);
  Task<bool> pin_dentry(EntryPointer entry);

  void start_expiry(const EntryPointer& entry);
  Task<> expire_entries(std::vector<EntryPointer> entries);
  Task<> expire_all_entries(Callback on_expired);
  Task<> run_expiry(EntryPointer entry);
  Task<> run_inherited_expiry(EntryPointer entry);
  Task<DentryPin> pin_inherited_dentry(EntryPointer entry);
  // Returns false if it must be repeated.
  Task<bool> try_expiry(EntryPointer entry);
  // Resumes when no reply can hash the dentry of the entry's directory again.
  Task<> exclude_rehashing(EntryPointer entry);
  // As in the constructor of RenameBarrier.
  Task<> wait_for_renames(NodeId node_id, InodeId directory_id);
  bool is_hashed(const Entry& entry) const;
  // Replaces the entry's element of `fences_`.
  void set_fence(Entry& entry, bool has_fence);

  EventLoop& loop_;
  DentryKernel& kernel_;
  const size_t max_entry_count_;
  Gauge& entry_gauge_;
  Counter& expiry_counter_;
  std::function<void(NodeId)> node_retirement_handler_;
  std::function<void(const EntryName&, const EntryTarget*)> record_handler_;
  std::function<void(NodeId, bool)> unhashed_record_handler_;
  bool is_stopped_ = false;
  size_t running_grant_count_ = 0;
  std::multimap<EntryName, std::function<bool(NodeId)>> changing_names_;
  // One element for each entry that causes it.
  std::multiset<NodeId> expiring_directories_;
  // The directory, and whether the expiry needs its lock.
  Fences fences_;
  // A renaming thread may still have to move a dentry of these directories.
  std::unordered_set<NodeId> renaming_directories_;
  // An expiry has found a dentry of these directories unhashed, since their last rename.
  std::unordered_set<NodeId> directories_with_unhashed_dentries_;
  std::map<EntryName, EntryPointer> entries_;
  // By `name_id` and by `inode_id`.
  std::set<std::pair<InodeId, EntryName>> covered_names_;
  // The entry whose timeout was granted first is the first.
  std::list<EntryPointer> entries_by_age_;
  // For names that are not cached, by the lower bits of their hash.
  std::vector<LookupCount> lookup_counts_;
  // Entries of files that were looked up once, and whose grant has not started.
  std::list<EntryPointer> deferred_entries_;
  TimePoint last_lookup_time_;
  Condition fence_ended_;
  Condition grants_changed_;
  Semaphore expiry_slots_;
  RenameBarrier rename_barrier_{loop_, std::bind_front(&EntryCache::wait_for_renames, this)};
  TaskScope tasks_;
};

}  // namespace capfs::fuse
