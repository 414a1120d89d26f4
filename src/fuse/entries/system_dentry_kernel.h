#pragma once

#include <list>
#include <unordered_map>

#include "base/thread_pool.h"
#include "fuse/entries/dentry_kernel.h"
#include "fuse/mount/mount_clone.h"
#include "fuse/nodes/node_opener.h"
#include "fuse/nodes/size_synchronizer.h"

namespace capfs::fuse {

// The DentryKernel of a real mount. A walk is an openat() with O_PATH in the MountClone, and a pin
// is its descriptor. Must outlive the pins.
class SystemDentryKernel final : public DentryKernel {
 public:
  SystemDentryKernel(EventLoop& loop, int device, const MountClone& clone, NodeTable& nodes,
                     const NodeOpener& opener);

  // Returns how many pins leave enough descriptors to the rest of the process.
  static size_t get_pin_limit();

  bool can_walk() const override { return has_lock_barrier_ && clone_.is_open(); }
  bool is_aborted() const override { return !is_connected(device_); }
  Promise<DentryPin> start_walk(Walk walk) override;
  bool is_created_by_only_lookup(NodeId node_id) const override;
  bool has_name(const DentryPin& pin, const std::string& name) const override;
  void invalidate_attributes(NodeId directory_id) override;
  Promise<> start_lock_barrier(NodeId directory_id) override;

  // Answers `request` and returns true if a walk caused it. Call it on the event loop.
  bool answer_own_request(Request& request, const Node& node, SizeSynchronizer& sizes);

  // Waits for the walks and closes the descriptors of the pins. Call it after the loop has stopped,
  // while requests are still answered.
  void stop_threads();

  const MountClone& get_clone() const { return clone_; }

 private:
  Task<> check_lock_barrier();
  FileDescriptor run_walk(const std::shared_ptr<const Walk>& walk, FileDescriptor parent);
  std::shared_ptr<const Walk> find_walk(uint32_t thread_id) const;
  void answer_lookup(Request& request, const std::optional<LookupReply>& reply,
                     SizeSynchronizer& sizes);
  DentryPin make_pin(FileDescriptor descriptor);

  EventLoop& loop_;
  const int device_;
  const MountClone& clone_;
  NodeTable& nodes_;
  const NodeOpener& opener_;
  std::list<FileDescriptor> pinned_descriptors_;
  mutable Mutex mutex_;
  // By thread id.
  std::unordered_map<uint32_t, std::shared_ptr<const Walk>> running_walks_ ABSL_GUARDED_BY(mutex_);
  std::unique_ptr<ThreadPool> lock_free_pool_;
  std::unique_ptr<ThreadPool> locking_pool_;
  // Without the barrier, a slow caller could move a dentry after a walk has given it a timeout.
  bool has_lock_barrier_ = false;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
