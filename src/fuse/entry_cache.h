#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "client/client.h"
#include "fuse/entry_expirer.h"

namespace capfs::fuse {

struct EntryName {
  NodePointer parent;
  std::string name;
};

// Decides which directory entries the kernel may retain, and remembers them until they have
// expired. Owned by the event loop. See docs/kernel-interface.md for the races.
//
// An entry is usable only while its directory's attributes are, and those end with the lease. So
// neither a lapsed lease nor the watchdog has to touch an entry.
class EntryCache {
 public:
  // Exists while a request changes names. The kernel retains no new entry of their directories.
  using ChangeScope = std::shared_ptr<void>;

  EntryCache(EventLoop& loop, EntryExpirer& expirer, NodeTable& nodes, Metrics& metrics,
             Duration lease_duration);

  // Returns the entry timeout for the reply to a LOOKUP, which must be sent without a wait.
  // `is_permitted` is false if the kernel must not retain the entry whatever `result` allows.
  Duration admit_entry(const Request& request, const EntryName& name, const EntryResult& result,
                       bool is_permitted);
  // Call for each request. It proves that its thread has processed the reply to its last lookup.
  void observe_request(const fuse_in_header& header);

  // Call before `request` changes `names` in the client. Makes sure that the kernel serves none of
  // them, because no revoke tells of a later change by another client. Returns null if it has
  // answered ESTALE for that purpose, and the kernel will repeat the request.
  ChangeScope begin_change(Request& request, const std::vector<EntryName>& names);

  // Call before a lookup. Briefly delays a retry until the expiries of begin_change() have ended.
  Task<> wait_for_started_expiries(uint32_t thread_id);

  // Resumes when no entry that is cached under `lost_bits` of `inode_id` is usable.
  Task<> invalidate_inode(InodeId inode_id, CapabilityBits lost_bits);
  // The same for all entries that are cached under a capability of the shard, at once.
  void invalidate_shard(ShardId shard_id);
  // Call when the kernel has forgotten `node`.
  void forget_directory(const Node& node);

 private:
  struct Entry;
  struct Sighting {
    size_t hash = 0;
    TimePoint first_time;
  };
  using EntryPointer = std::shared_ptr<Entry>;
  // An inode or a name ID, and its bit that covers an entry.
  using Capability = std::pair<InodeId, CapabilityBits>;
  // An entry expires when any of them is lost.
  using Capabilities = std::vector<Capability>;

  bool is_worth_caching(const EntryName& name, const EntryResult& result);
  EntryPointer find_entry(const EntryName& name) const;
  EntryPointer add_entry(const EntryName& name, const Capabilities& capabilities);
  void erase_entry(const EntryPointer& entry);
  std::vector<EntryPointer> find_covered_entries(Capability first, Capability last) const;
  void confirm_lookup(uint32_t thread_id);

  // A rename to another shard revokes this client's kList there, while it holds that directory's
  // lock. Returns true if it has started to expire the absent names, so that a retry needs no
  // fence.
  bool expire_destination_listing(uint32_t thread_id, const std::vector<EntryName>& names);
  // A directory that another client has moved has a node under each parent.
  void invalidate_other_nodes_entries(const EntryName& name);
  void invalidate_at_once(const EntryPointer& entry);
  void start_expiry(const EntryPointer& entry);
  Task<> run_expiry(EntryPointer entry);
  // Returns false if a lookup's caller may still set the entry's timeout.
  Task<bool> wait_for_confirmations(EntryPointer entry);
  void fence_entry(Entry& entry);

  EventLoop& loop_;
  EntryExpirer& expirer_;
  NodeTable& nodes_;
  const Duration confirmation_timeout_;
  Gauge& entry_gauge_;
  std::map<std::pair<NodeId, std::string>, EntryPointer> entries_;
  std::set<std::pair<Capability, Entry*>> covered_entries_;
  // The running changes that may hold the lock of a directory that they remove or move.
  uint32_t child_lock_count_ = 0;
  // By thread ID: the last expiry that its retry should wait for.
  std::unordered_map<uint32_t, std::weak_ptr<Entry>> awaited_expiries_;
  // By thread ID. The thread may not yet have processed the reply that gave the entry a timeout.
  std::unordered_map<uint32_t, Entry*> unconfirmed_entries_;
  // Entries that were looked up and not cached, by the lower bits of their hash.
  std::vector<Sighting> sightings_;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
