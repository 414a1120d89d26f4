#pragma once

#include <map>
#include <set>

#include "fuse/entries/dentry_kernel.h"
#include "sim/world/random.h"

namespace capfs::fuse {

// One directory as Linux treats it in fs/namei.c and fs/fuse/dir.c. A thread is a task, and may be
// preempted between any two steps for up to a second.
class ModelDentryKernel final : public DentryKernel {
 public:
  struct Dentry {
    std::string name;
    NodeId node_id = 0;
    bool has_timeout = false;
  };
  using DentryPointer = std::shared_ptr<Dentry>;

  enum class AttributeReply : uint8_t { kCacheable, kUncacheable, kStale };
  // The daemon's handlers for one thread's requests.
  struct Requests {
    std::function<Task<AttributeReply>()> get_attributes;
    std::function<std::optional<LookupReply>(const std::string& name)> look_up;
  };

  ModelDentryKernel(EventLoop& loop, sim::Random& random, std::function<bool(NodeId)> is_directory)
      : loop_(loop), random_(random), is_directory_(std::move(is_directory)) {}

  bool can_walk() const override { return true; }
  bool is_aborted() const override { return false; }
  Promise<DentryPin> start_walk(Walk walk) override;
  bool is_created_by_only_lookup(NodeId node_id) const override {
    return created_node_ids_.contains(node_id) && reply_counts_.at(node_id) == 1;
  }
  bool has_name(const DentryPin& pin, const std::string& name) const override;
  void invalidate_attributes(NodeId directory_id) override;
  Promise<> start_lock_barrier(NodeId directory_id) override;

  // The steps of a system call. A walk returns null if the name is absent or the lookup fails.
  Task<> preempt_thread();
  Task<Semaphore::Permit> lock_exclusively() { return lock_.acquire(kExclusiveLockCount); }
  // Returns false for ESTALE.
  Task<bool> check_permission(const Requests* requests);
  Task<DentryPointer> walk_path(const Requests* requests, std::string name);
  Task<DentryPointer> look_up_under_lock(const Requests* requests, std::string name,
                                         bool is_forced);
  void move_dentry(const DentryPointer& dentry, const std::string& name);
  void unhash_dentry(const DentryPointer& dentry);
  // As under memory pressure.
  void evict_unused_dentries();

 private:
  static constexpr uint64_t kExclusiveLockCount = 1 << 20;

  std::optional<LookupReply> send_lookup(const Requests& requests, const std::string& name);
  DentryPointer find_dentry(const std::string& name) const;
  // Returns nullopt if the dentry is invalid, and unhashes it.
  Task<std::optional<DentryPointer>> revalidate_dentry(const Requests* requests, std::string name,
                                                       bool is_forced);
  Task<> run_walk(Walk walk, Promise<DentryPin> outcome);
  Task<> run_barrier(Promise<> completion);

  EventLoop& loop_;
  sim::Random& random_;
  const std::function<bool(NodeId)> is_directory_;
  bool has_valid_attributes_ = false;
  uint64_t attribute_version_ = 0;
  std::map<std::string, DentryPointer> hashed_dentries_;
  // A directory inode has at most one dentry, hashed or not.
  std::map<NodeId, std::weak_ptr<Dentry>> directory_dentries_;
  std::map<NodeId, uint64_t> reply_counts_;
  std::set<NodeId> created_node_ids_;
  Semaphore lock_{loop_, kExclusiveLockCount};
  // d_alloc_parallel() orders the lookups of one name.
  std::map<std::string, Semaphore> lookup_locks_;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
