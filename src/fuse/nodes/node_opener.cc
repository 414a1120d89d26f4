#include "fuse/nodes/node_opener.h"

#include <fcntl.h>

#include <thread>

#include "fuse/caller/file_leases.h"
#include "fuse/channel/passthrough.h"

namespace capfs::fuse {

NodeOpener::ThreadScope::ThreadScope(NodeOpener& opener, NodeId node_id, uint32_t hooked_opcode,
                                     RequestHook hook)
    : opener_(opener), node_id_(node_id), thread_id_(gettid()) {
  const MutexLock lock(opener_.mutex_);
  opener_.targets_[thread_id_] = {node_id, hooked_opcode, std::move(hook)};
}

NodeOpener::ThreadScope::~ThreadScope() {
  const MutexLock lock(opener_.mutex_);
  opener_.targets_.erase(thread_id_);
}

Result<FileDescriptor> NodeOpener::ThreadScope::open_node(int flags) const {
  if (!opener_.clone_.is_open()) return open_through_mount_point(flags);
  // An open waits for 45 s for an application's write lease, and so would a revoke.
  constexpr Duration kLeaseBreakDuration = 100ms;
  // A read of /proc/locks can miss a lease while other locks change.
  constexpr int kMaxAttemptCount = 20;
  for (int attempt_count = 0; flags != O_PATH && attempt_count < kMaxAttemptCount;
       ++attempt_count) {
    FileDescriptor file = opener_.clone_.open_node(node_id_, flags | O_NONBLOCK);
    if (file.is_open() || errno != EWOULDBLOCK) return check_descriptor(std::move(file));
    std::this_thread::sleep_for(kLeaseBreakDuration);
    remove_breaking_leases(opener_.clone_.open_node(node_id_, O_PATH));
  }
  return check_descriptor(opener_.clone_.open_node(node_id_, flags));
}

Result<FileDescriptor> NodeOpener::ThreadScope::open_through_mount_point(int flags) const {
  // A descriptor that stayed open would make the mount busy.
  const FileDescriptor root(open(opener_.mount_point_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (const MutexLock lock(opener_.mutex_);
      !root.is_open() || !opener_.targets_.at(thread_id_).has_reached_mount) {
    return make_error(ErrorCode::kIoError, "the mount point no longer leads to node_id={}",
                      node_id_);
  }
  FileDescriptor file = open_by_node_id(root.get(), node_id_, flags);
  if (!file.is_open() && errno == EPERM) {
    // Without CAP_DAC_READ_SEARCH. This waits for a running change to the root directory.
    const std::string name =
        node_id_ == FUSE_ROOT_ID ? "." : fmt::format(".capfs-node-{}", node_id_);
    file = FileDescriptor(openat(root.get(), name.c_str(), flags | O_CLOEXEC));
  }
  return check_descriptor(std::move(file));
}

Result<FileDescriptor> NodeOpener::ThreadScope::check_descriptor(FileDescriptor file) const {
  if (file.is_open()) return file;
  const int error_number = errno;
  return make_system_error(error_number, fmt::format("cannot open node_id={}", node_id_));
}

bool NodeOpener::answer_own_request(Request& request, Node& node) {
  const MutexLock lock(mutex_);
  const auto target = targets_.find(request.get_header().pid);
  if (target == targets_.end()) return false;
  if (request.get_header().opcode == FUSE_OPEN) {
    if (node.is_spooled()) {
      if (reply_open(request, {.noflush = 1, .fh = kInternalHandle}, node.spool.backing_id)) {
        ++node.spool.internal_handle_count;
      }
      return true;
    }
    // If the kernel refuses the reply, the count stays too high, which only prevents a spool.
    ++node.spool.internal_handle_count;
  }
  if (target->second.hook && target->second.node_id == node.id &&
      target->second.hooked_opcode == request.get_header().opcode) {
    std::exchange(target->second.hook, nullptr)(request);
    return true;
  }
  switch (request.get_header().opcode) {
    case FUSE_LOOKUP:
      answer_lookup(request, target->second.node_id);
      return true;
    case FUSE_GETATTR: {
      const struct stat status = make_discarded_status(node);
      request.reply(fuse_reply_attr, &status, 0.0);
      return true;
    }
    case FUSE_OPENDIR:
    case FUSE_OPEN: {
      target->second.has_reached_mount = true;
      const fuse_file_info file{.keep_cache = 1, .noflush = 1, .fh = kInternalHandle};
      request.reply(fuse_reply_open, &file);
      return true;
    }
    case FUSE_FLUSH:
      request.reply_status(0);
      return true;
    default:
      return false;
  }
}

void NodeOpener::answer_lookup(Request& request, NodeId node_id) {
  const NodePointer node = nodes_.find_node(node_id);
  if (!node) return request.reply_status(ENOENT);
  const fuse_entry_param entry{.ino = node_id, .attr = make_discarded_status(*node)};
  nodes_.record_node(*node, /*pending_lookup_count=*/1);
  if (request.reply(fuse_reply_entry, &entry)) ++node->lookup_count;
}

struct stat NodeOpener::make_discarded_status(const Node& node) const {
  invalidate_node_attributes(device_, node.id);
  struct stat status{};
  status.st_ino = node.inode_id;
  apply_permissions(node.permissions, status);
  status.st_nlink = 1;
  status.st_size = static_cast<off_t>(node.size_state.size);
  return status;
}

}  // namespace capfs::fuse
