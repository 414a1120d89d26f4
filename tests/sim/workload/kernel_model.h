#pragma once

#include <map>
#include <set>

#include "base/async.h"
#include "client/client.h"
#include "sim/workload/recorder.h"

namespace capfs::sim {

// The caches of a kernel above one client process. It retains pages, attributes and names for as
// long as the KernelCache contract allows: an invalidation removes them only just before it
// resumes, and the watchdog only at the lease deadline. SystemCalls fills and serves them.
class KernelModel final : public KernelCache {
 public:
  struct Page {
    std::string bytes;  // Short at the end of file.
    // The handle of a writable mapping, or 0 for a clean, read-only page.
    FileHandle mapping_handle = 0;
  };

  struct Inode {
    explicit Inode(EventLoop& loop) : access_lock(loop, kExclusiveAccess), page_written(loop) {}

    std::optional<proto::Attributes> attributes;
    TimePoint attributes_deadline;
    std::map<uint64_t, Page> pages;
    // Held exclusively by a write fault, and shared by the other operations on the data.
    Semaphore access_lock;
    uint32_t running_truncation_count = 0;
    uint32_t running_write_back_count = 0;
    Condition page_written;
    // The bits that the client has asked to invalidate, until that has finished.
    CapabilityBits invalidating_bits = 0;
  };

  static constexpr uint64_t kExclusiveAccess = 1024;

  KernelModel(World& world, SimulatedHost& host, SimulatedProcess& process, Recorder& recorder,
              DurationRange invalidation_delay)
      : world_(world),
        host_(host),
        process_(process),
        recorder_(recorder),
        invalidation_delay_(invalidation_delay) {}

  // Call before the process runs.
  void set_client(Client& client) { client_ = &client; }

  Task<> invalidate_inode(InodeId inode_id, CapabilityBits lost_bits) override;
  Task<> invalidate_shard(ShardId shard_id) override;
  void invalidate_entries(ShardId shard_id) override;
  void invalidate_attributes(InodeId inode_id) override { get_inode(inode_id).attributes.reset(); }
  void set_lease_deadline(ShardId shard_id, TimePoint deadline) override;

  // The reference stays valid.
  Inode& get_inode(InodeId inode_id);
  // Return null on a miss. An absent name has inode 0.
  const proto::Attributes* find_attributes(InodeId inode_id);
  const InodeId* find_entry(const EntryName& entry) const;
  void insert_attributes(const AttributesResult& result);
  void insert_entry(const EntryName& entry, const EntryResult& result);
  // A name is not cached between these two calls.
  void begin_name_change(const EntryName& entry);
  void end_name_change(const EntryName& entry) {
    changing_names_.erase(changing_names_.find(entry));
  }
  // Removes the inode's writable pages, and resumes when all have been passed to the client.
  Task<> write_back_pages(InodeId inode_id);

  // The bits that the present content of the caches needs.
  std::map<InodeId, CapabilityBits> list_used_bits();

 private:
  struct Entry {
    InodeId inode_id = 0;
    // The inode or name ID, and its bit, under which the entry is cached.
    InodeId holder_id = 0;
    CapabilityBits bit = 0;
  };

  bool is_usable(const Entry& entry) const {
    return !suspended_shards_.contains(get_shard_id(entry.holder_id));
  }
  // Removes what was cached under `bits`, and starts the write-back of writable pages.
  void drop_cached_state(InodeId inode_id, CapabilityBits bits);
  void drop_shard_state(ShardId shard_id);
  Task<> write_back_page(Inode* inode, uint64_t page_index, Page page);
  static Task<> wait_for_write_back(Inode* inode);

  World& world_;
  SimulatedHost& host_;
  SimulatedProcess& process_;
  Recorder& recorder_;
  const DurationRange invalidation_delay_;
  Client* client_ = nullptr;
  std::map<InodeId, Inode> inodes_;
  std::map<EntryName, Entry> entries_;
  // Their entries are unusable until the lease is extended.
  std::set<ShardId> suspended_shards_;
  std::multiset<EntryName> changing_names_;
  // Replaced by each new deadline, which cancels the watchdog's previous timer.
  std::map<ShardId, std::shared_ptr<TimePoint>> lease_deadlines_;
};

}  // namespace capfs::sim
