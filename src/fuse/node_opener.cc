#include "fuse/node_opener.h"

#include <fcntl.h>

#include <array>
#include <cstring>

namespace capfs::fuse {
namespace {

// FILEID_INO64_GEN: the high and the low word of the node id, then the generation.
constexpr int kFileHandleType = 0x81;

FileDescriptor open_by_node_id(int mount_descriptor, NodeId node_id) {
  const std::array<uint32_t, 3> words{static_cast<uint32_t>(node_id >> 32),
                                      static_cast<uint32_t>(node_id), 0};
  alignas(file_handle) std::array<char, sizeof(file_handle) + sizeof(words)> storage{};
  auto* handle = reinterpret_cast<file_handle*>(storage.data());
  handle->handle_bytes = sizeof(words);
  handle->handle_type = kFileHandleType;
  std::memcpy(storage.data() + sizeof(file_handle), words.data(), sizeof(words));
  return FileDescriptor(open_by_handle_at(mount_descriptor, handle, O_RDONLY | O_CLOEXEC));
}

}  // namespace

FileDescriptor NodeOpener::open_node(NodeId node_id) {
  const auto thread_id = static_cast<uint32_t>(gettid());
  std::unique_lock lock(mutex_);
  targets_[thread_id] = {.node_id = node_id};
  lock.unlock();
  FileDescriptor descriptor = open_target(thread_id, node_id);
  lock.lock();
  targets_.erase(thread_id);
  return descriptor;
}

FileDescriptor NodeOpener::open_target(uint32_t thread_id, NodeId node_id) {
  // A descriptor that stayed open would make the mount busy.
  const FileDescriptor root(open(mount_point_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  {
    const std::lock_guard lock(mutex_);
    if (!root.is_open() || !targets_.at(thread_id).has_reached_mount) return {};
  }
  FileDescriptor descriptor = open_by_node_id(root.get(), node_id);
  if (descriptor.is_open() || errno != EPERM) return descriptor;
  // Without CAP_DAC_READ_SEARCH. This waits for a change to the root directory that is in progress.
  const std::string name = fmt::format(".capfs-node-{}", node_id);
  return FileDescriptor(openat(root.get(), name.c_str(), O_RDONLY | O_CLOEXEC));
}

bool NodeOpener::answer_own_request(Request& request, const Node& node) {
  const std::lock_guard lock(mutex_);
  const auto target = targets_.find(request.get_header().pid);
  if (target == targets_.end()) return false;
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
    default:
      return false;
  }
}

void NodeOpener::answer_lookup(Request& request, NodeId node_id) {
  const NodePointer node = nodes_.find_node(node_id);
  if (!node) return request.reply_status(ENOENT);
  const fuse_entry_param entry{.ino = node_id, .attr = make_discarded_status(*node)};
  if (request.reply(fuse_reply_entry, &entry)) ++node->lookup_count;
}

struct stat NodeOpener::make_discarded_status(const Node& node) const {
  invalidate_node_attributes(device_, node.id);
  struct stat status{};
  status.st_ino = node.inode_id;
  status.st_mode = node.permissions.mode;
  status.st_uid = node.permissions.uid;
  status.st_gid = node.permissions.gid;
  status.st_nlink = 1;
  status.st_size = static_cast<off_t>(node.size);
  return status;
}

}  // namespace capfs::fuse
