#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/async.h"
#include "fuse/channel/device.h"

namespace capfs::fuse {

// The kernel cannot evict a dentry while a pin of it exists. It can still unhash or move it.
using DentryPin = std::shared_ptr<void>;

struct LookupReply {
  NodeId node_id = 0;  // 0 if the name is absent.
  Duration entry_timeout{0};
};

// A path walk of one component by a thread of the daemon. Its requests are answered at once, from
// the two functions. Unlike an application's walk, its end is visible to the daemon.
struct Walk {
  NodeId parent_id = 0;
  std::string name;
  // Without it, the walk opens the parent by its handle, which expires the parent's own entry.
  DentryPin parent_pin;
  // False if the name has a hashed dentry, so that the walk needs no lock. Such a walk never queues
  // behind the others.
  bool may_need_lock = true;
  // Called for each GETATTR of the parent. If it returns true, the reply is ESTALE, and the kernel
  // repeats the walk with a LOOKUP, whatever the entry's timeout.
  std::function<bool()> should_force_lookup = [] { return false; };
  // Called for each LOOKUP. nullopt fails the walk and leaves the dentry unchanged. Without this
  // function, the requests are handled like those of an application.
  std::function<std::optional<LookupReply>()> answer_lookup;
};

// The operations on the kernel's dentry cache. All are called on the event loop, and none blocks.
class DentryKernel {
 public:
  virtual ~DentryKernel() = default;

  // False if every walk would fail.
  virtual bool can_walk() const = 0;
  // True once the connection has ended. No attributes can become valid again then.
  virtual bool is_aborted() const = 0;
  // The value is set when the kernel has processed every reply. It is null if the walk has failed.
  virtual Promise<DentryPin> start_walk(Walk walk) = 0;
  // True if only one reply has ever named the node, and the kernel has created the inode from it.
  // That LOOKUP was no revalidation, so its name had no hashed dentry of another node.
  virtual bool is_created_by_only_lookup(NodeId node_id) const = 0;
  // False if the dentry is unhashed or has another name. In case of doubt, true.
  virtual bool has_name(const DentryPin& pin, const std::string& name) const = 0;
  // The next path walk through the directory sends GETATTR, before it uses an entry.
  virtual void invalidate_attributes(NodeId directory_id) = 0;
  // The value is set when every caller that holds the directory's lock now has released it.
  virtual Promise<> start_lock_barrier(NodeId directory_id) = 0;
};

}  // namespace capfs::fuse
