#include "fuse/handlers/image_guard.h"

#include <fcntl.h>

#include <filesystem>

#include "fuse/caller/process_inspection.h"
#include "fuse/handlers/caller_inspection.h"
#include "fuse/mount/memory_reclaim.h"

namespace capfs::fuse {
namespace {

constexpr std::string_view kMountFunction = "vfs_get_tree";
constexpr std::string_view kBlockIoctlFunction = "blkdev_ioctl";

bool is_waiting_in(std::string_view function_name, uint32_t thread_id) {
  return has_stack_frame(read_request_stack(thread_id), function_name);
}

// The thread need not wait for the daemon. True if that cannot be determined.
bool may_be_mounting(uint32_t thread_id) {
  if (!can_read_stack(thread_id)) return true;
  const std::string stack = wait_for_stable_stack(thread_id, /*timeout=*/100ms);
  return stack.empty() ? is_thread_alive(thread_id) : has_stack_frame(stack, kMountFunction);
}

// An additional device of EROFS has no superblock, and an image need not start at offset 0. For a
// smaller file, the inspection would be a large part of the cost of reading it.
bool may_be_embedded_image(const fuse_in_header& opener, uint64_t file_size) {
  constexpr uint64_t kMinFileSize = 16 * kMiB;
  constexpr uint64_t kSectorSize = 512;
  return opener.uid == 0 && file_size >= kMinFileSize && file_size % kSectorSize == 0;
}

// The directory lists those of all namespaces.
bool has_erofs_mount() {
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/sys/fs/erofs", error), end;
       !error && entry != end; entry.increment(error)) {
    if (entry->path().filename() != "features") return true;
  }
  return false;
}

}  // namespace

ImageGuard::ImageGuard(const MountContext& context)
    : context_(context), scanner_(context.connection.get_mount().get_device_number()) {
  context_.client.set_version_observer(std::bind_front(&ImageGuard::observe_version, this));
}

ImageGuard::~ImageGuard() { context_.client.set_version_observer(nullptr); }

void ImageGuard::add_handle(const Node& node, FileHandle handle, int flags, bool has_direct_io,
                            uint32_t opener_id) {
  handles_[node.id][handle] = {flags, opener_id, has_direct_io};
}

void ImageGuard::remove_handle(NodeId node_id, FileHandle handle) {
  const auto entry = handles_.find(node_id);
  if (entry == handles_.end()) return;
  write_refusals_.erase(handle);
  page_readers_.erase({node_id, handle});
  entry->second.erase(handle);
  if (entry->second.empty()) handles_.erase(entry);
}

Task<bool> ImageGuard::inspect_open(NodePointer node, FileHandle handle,
                                    const fuse_in_header* caller, uint64_t file_size) {
  if ((handles_.at(node->id).at(handle).flags & O_ACCMODE) != O_RDONLY) co_return false;
  bool is_mount = node->has_had_erofs_superblock;
  // A dirty page may hold a superblock that the daemon has not seen.
  const bool may_have_dirty_image = caller->uid == 0 && node->is_writable() && node->has_pages();
  if ((is_mount || may_have_dirty_image || may_be_embedded_image(*caller, file_size)) &&
      can_read_stack(caller->pid)) {
    is_mount = co_await inspect_caller(&context_.kernel,
                                       std::bind_front(is_waiting_in, kMountFunction, caller->pid));
  }
  if (is_mount) pin_version(node->id, handle, /*is_file_backed_mount=*/true);
  co_return is_mount;
}

Task<> ImageGuard::inspect_statfs(NodePointer node, uint32_t thread_id) {
  const NodeHandles handles = list_handles(node->id);
  if (handles.empty()) co_return;
  const bool is_visible = can_read_stack(thread_id);
  if (is_visible &&
      !co_await inspect_caller(&context_.kernel,
                               std::bind_front(is_waiting_in, kBlockIoctlFunction, thread_id))) {
    co_return;
  }
  const Result<void> independence =
      co_await inspect_caller(&context_.kernel, &check_reclaim_independence);
  const AttachmentScanner::Scan scan = scanner_.scan_node(node->id);
  for (const auto& [handle, state] : list_handles(node->id)) {
    const bool is_attached =
        std::ranges::any_of(scan.attachments, [id = handle](const auto& entry) {
          return entry.handle == id && entry.is_file_backed_mount == 0;
        });
    // The request names no handle.
    const bool is_candidate = is_visible && !scan.is_complete && handles.contains(handle);
    if (!is_attached && !is_candidate) continue;
    pin_version(node->id, handle, /*is_file_backed_mount=*/false);
    if (!independence && (state.flags & O_ACCMODE) == O_RDWR) {
      write_refusals_.emplace(handle, independence.error());
      context_.recorder.change_handle(handle,
                                      [](HandleRecord& record) { record.is_write_refused = true; });
    }
  }
}

void ImageGuard::observe_version(InodeId inode_id, bool is_external) {
  if (is_external) {
    for (const NodePointer& node : context_.nodes.get_inode_nodes(inode_id)) pin_attachments(*node);
  }
  // Only now, because the next daemon must still find the change if this one crashes.
  context_.recorder.record_version(inode_id);
}

void ImageGuard::pin_attachments(const Node& node) {
  const auto entry = handles_.find(node.id);
  // This exempts the appenders of a shared log. Nothing can be mounted from their descriptors.
  if (entry == handles_.end() || std::ranges::all_of(entry->second, [](const auto& handle) {
        return handle.second.is_pinned || (handle.second.flags & O_ACCMODE) == O_WRONLY;
      })) {
    return;
  }
  const AttachmentScanner::Scan scan = scanner_.scan_node(node.id);
  for (const Attachment& attachment : scan.attachments) {
    pin_version(node.id, attachment.handle, attachment.is_file_backed_mount != 0);
  }
  if (scan.is_complete || !node.has_had_erofs_superblock || !has_erofs_mount()) return;
  // A mount of an open descriptor finds a cached superblock without a request.
  for (const auto& [handle, state] : entry->second) {
    if ((state.flags & O_ACCMODE) != O_WRONLY)
      pin_version(node.id, handle, /*is_file_backed_mount=*/true);
  }
}

bool ImageGuard::has_erofs_superblock(uint64_t offset, const std::vector<Buffer>& parts) {
  constexpr size_t kSuperblockOffset = 1024;
  constexpr std::string_view kMagic = "\xe2\xe1\xf5\xe0";
  if (offset != 0) return false;
  std::string bytes;
  for (const Buffer& part : parts) {
    bytes += part.get_view().substr(0, kSuperblockOffset + kMagic.size() - bytes.size());
  }
  return bytes.size() == kSuperblockOffset + kMagic.size() && bytes.ends_with(kMagic);
}

Task<> ImageGuard::inspect_superblock_read(NodePointer node, FileHandle handle,
                                           uint32_t thread_id) {
  // A mount that has opened the file before may find a cached superblock without a request.
  const bool were_openers_inspected = std::exchange(node->has_had_erofs_superblock, true);
  context_.nodes.record_node(*node);
  for (const auto& [other_handle, state] : list_handles(node->id)) {
    if ((state.flags & O_ACCMODE) != O_RDONLY) continue;
    if (other_handle != handle && were_openers_inspected) continue;
    const uint32_t caller_id = other_handle == handle ? thread_id : state.opener_id;
    if (co_await inspect_caller(&context_.kernel, std::bind_front(may_be_mounting, caller_id))) {
      pin_version(node->id, other_handle, /*is_file_backed_mount=*/true);
    }
  }
}

Result<void> ImageGuard::check_page_fill(NodeId node_id) const {
  for (auto reader = page_readers_.lower_bound({node_id, 0});
       reader != page_readers_.end() && reader->first == node_id; ++reader) {
    CAPFS_RETURN_IF_ERROR(context_.client.check_version(reader->second));
  }
  return {};
}

Result<void> ImageGuard::check_write(FileHandle handle) const {
  const auto refusal = write_refusals_.find(handle);
  if (refusal == write_refusals_.end()) return {};
  return tl::unexpected(refusal->second);
}

ImageGuard::NodeHandles ImageGuard::list_handles(NodeId node_id) const {
  const auto entry = handles_.find(node_id);
  return entry == handles_.end() ? NodeHandles() : entry->second;
}

void ImageGuard::pin_version(NodeId node_id, FileHandle handle, bool is_file_backed_mount) {
  const auto entry = handles_.find(node_id);
  if (entry == handles_.end() || !entry->second.contains(handle)) return;
  if (is_file_backed_mount || !entry->second.at(handle).has_direct_io)
    page_readers_.emplace(node_id, handle);
  entry->second.at(handle).is_pinned = true;
  context_.client.pin_version(handle);
  context_.recorder.change_handle(handle, [&](HandleRecord& record) {
    record.is_image = true;
    record.is_file_backed_mount |= is_file_backed_mount;
    record.image_version = context_.client.get_pinned_version(handle);
  });
}

}  // namespace capfs::fuse
