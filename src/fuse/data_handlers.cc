#include "fuse/data_handlers.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <algorithm>
#include <climits>

namespace capfs::fuse {

// A punched range that the kernel may not yet have zeroed in the node's cached pages. It does so
// after the reply, and waits for locked pages, so a page READ of the range cannot be deferred until
// then. Invariant: no page READ of the node is answered with other bytes than zeros in the range.
//
// The guard keeps that from failing a READ: for a bounded time it delays revokes and the other
// nodes of the file.
struct PendingHole {
  PendingHole(EventLoop& loop, uint64_t offset, uint64_t size)
      : begin(offset), end(offset + size), guard_ended(loop) {}

  bool overlaps(uint64_t offset, uint64_t size) const {
    return offset < end && begin < offset + size;
  }

  // `parts` are the file's bytes from `offset` on.
  bool overlaps_nonzero_bytes(uint64_t offset, const std::vector<Buffer>& parts) const {
    for (const Buffer& part : parts) {
      const auto get_position = [&](uint64_t file_offset) {
        return part.data() + (std::clamp(file_offset, offset, offset + part.size()) - offset);
      };
      if (std::any_of(get_position(begin), get_position(end), std::identity())) return true;
      offset += part.size();
    }
    return false;
  }

  void end_guard() {
    is_guarded = false;
    revoke_delay.reset();
    guard_ended.notify_all();
  }

  uint64_t begin;
  uint64_t end;
  bool is_guarded = true;
  std::shared_ptr<void> revoke_delay;
  Condition guard_ended;
};

namespace {

constexpr uint64_t kAccessLockCapacity = uint64_t{1} << 32;
constexpr Duration kTruncationPollInterval = 1ms;

void send_data(Request& request, const std::vector<Buffer>& parts) {
  // The reply's header takes one element of the vector.
  if (parts.size() >= IOV_MAX) return send_data(request, {Buffer::concatenate(parts)});
  std::vector<iovec> vector;
  vector.reserve(parts.size());
  for (const Buffer& part : parts) vector.push_back({const_cast<char*>(part.data()), part.size()});
  if (vector.empty()) return request.reply_status(0);
  request.reply(fuse_reply_iov, vector.data(), static_cast<int>(vector.size()));
}

// Call when the node's inode lock has changed its holder since the hole was punched.
void clear_pending_hole(Node& node) {
  if (const auto hole = std::exchange(node.pending_hole, nullptr)) hole->end_guard();
}

std::shared_ptr<PendingHole> find_guarded_sibling_hole(const Node& node) {
  for (const Node* sibling : node.group->nodes) {
    const std::shared_ptr<PendingHole>& hole = sibling->pending_hole;
    if (sibling != &node && hole && hole->is_guarded) return hole;
  }
  return nullptr;
}

}  // namespace

Task<Semaphore::Permit> lock_access(EventLoop* loop, NodePointer node, bool is_exclusive) {
  NodeGroup* group = node->group;
  if (!group->access_lock) {
    group->access_lock = std::make_unique<Semaphore>(*loop, kAccessLockCapacity);
  }
  while (true) {
    Semaphore::Permit permit =
        co_await group->access_lock->acquire(is_exclusive ? kAccessLockCapacity : 1);
    const std::shared_ptr<PendingHole> hole = find_guarded_sibling_hole(*node);
    if (!hole) co_return permit;
    permit.reset();
    co_await hole->guard_ended.wait();
  }
}

void DataHandlers::reply_data(Request& request, std::vector<Buffer> parts) const {
  size_t size = 0;
  for (const Buffer& part : parts) size += part.size();
  context_.connection.run_reply(size,
                                [request = std::move(request), parts = std::move(parts)]() mutable {
                                  send_data(request, parts);
                                });
}

HandlerTask DataHandlers::read_direct(Request* request, NodePointer node, ReadRequest read) {
  if (const auto hole = find_guarded_sibling_hole(*node)) co_await hole->guard_ended.wait();
  // The kernel has written this node's own dirty pages back.
  co_await context_.invalidator.invalidate_sibling_pages(node, /*only_writable_nodes=*/true);
  CAPFS_CO_ASSIGN_OR_RETURN(ReadResult result, co_await context_.client.read(read));
  reply_data(*request, std::move(result.parts));
  co_return {};
}

HandlerTask DataHandlers::read_pages(Request* request, NodePointer node, ReadRequest read) {
  const uint64_t unique = request->get_header().unique;
  const PageRange range = make_page_range(read.offset, read.size);
  context_.invalidator.defer_read(*node, unique, range);
  const absl::Cleanup cleanup = [&] { node->deferred_reads.erase(unique); };
  const CacheableRequestScope scope(context_.nodes, *node);
  if (!node->watchdog_slot) {
    co_return make_error(ErrorCode::kOverloaded, "the watchdog's table has no slot for node_id={}",
                         node->id);
  }

  Semaphore::Permit permit;
  while (!node->is_retired && !request->is_answered()) {
    if (!permit || read.needs_exclusive_access != node->is_writable) {
      permit.reset();
      read.needs_exclusive_access = node->is_writable;
      permit = co_await lock_access(&context_.loop, node, read.needs_exclusive_access);
      continue;
    }
    co_await context_.invalidator.invalidate_sibling_pages(node, !node->is_writable);
    co_await context_.invalidator.wait_for_page_admission(node);
    CAPFS_CO_ASSIGN_OR_RETURN(ReadResult result, co_await context_.client.read(read));
    // The result is valid only now, so each wait is followed by another read.
    if (node->running_change_count > 0) {
      co_await sleep_for(context_.loop, kTruncationPollInterval);
      continue;
    }
    context_.nodes.observe_size(*node, result.file_size);
    if (node->invalidation || node->is_retired || request->is_answered()) continue;
    if (node->pending_hole &&
        node->pending_hole->overlaps_nonzero_bytes(read.offset, result.parts)) {
      permit.reset();
      if (!co_await wait_for_hole_zeroing(node)) context_.nodes.retire_node(*node);
      continue;
    }
    node->has_served_pages = true;
    // The allocated blocks include the pages of writable mappings.
    if (read.needs_exclusive_access) context_.invalidator.invalidate_attributes(node->inode_id);
    context_.invalidator.record_page_reply(*node, unique, range);
    reply_data(*request, std::move(result.parts));
  }
  request->reply_status(ESTALE);
  co_return {};
}

HandlerTask DataHandlers::write_direct(Request* request, NodePointer node, WriteRequest write,
                                       WriteOptions options) {
  const size_t size = write.data.size();
  const FileHandle handle = write.handle;
  clear_pending_hole(*node);
  if (options.should_clear_privileges) {
    CAPFS_CO_RETURN_IF_ERROR(co_await clear_privileges(node->inode_id));
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await write_exclusively(request, node, std::move(write)));
  const Result<void> result =
      options.should_sync ? co_await context_.client.sync(handle) : Result<void>();
  // Without the reply the kernel does not raise its size.
  if (!result || !request->reply(fuse_reply_write, size)) context_.nodes.retire_node(*node);
  co_return result;
}

Task<Result<void>> DataHandlers::write_exclusively(Request* request, NodePointer node,
                                                   WriteRequest write) {
  const uint64_t end_offset = write.offset + write.data.size();
  const Semaphore::Permit permit =
      co_await lock_access(&context_.loop, node, /*is_exclusive=*/true);
  if (request->is_answered()) co_return make_error(ErrorCode::kBusy, "the write was interrupted");
  co_await context_.invalidator.invalidate_sibling_pages(node, /*only_writable_nodes=*/false);
  // The kernel invalidates the range too, but a fault may have filled and dirtied it since.
  co_await context_.invalidator.invalidate_pages(node,
                                                 make_page_range(write.offset, write.data.size()));
  ++node->running_change_count;
  const Result<WriteResult> result = co_await context_.client.write(std::move(write));
  --node->running_change_count;
  if (!result) co_return tl::unexpected(result.error());
  node->size = std::max(node->size, end_offset);
  context_.nodes.observe_size(*node, result->file_size);
  context_.invalidator.invalidate_attributes(node->inode_id);
  co_return {};
}

Task<Result<void>> DataHandlers::clear_privileges(InodeId inode_id) {
  CAPFS_CO_ASSIGN_OR_RETURN(const AttributesResult file,
                            co_await context_.client.get_attributes(inode_id));
  const uint32_t mode = file.attributes.mode();
  const uint32_t privilege_bits = (mode & S_IXGRP) != 0 ? S_ISUID | S_ISGID : S_ISUID;
  if ((mode & privilege_bits) == 0) co_return {};
  proto::SetAttributesOperation operation;
  operation.set_inode_id(inode_id);
  operation.set_mode(mode & ALLPERMS & ~privilege_bits);
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.client.set_attributes(std::move(operation)));
  co_return {};
}

HandlerTask DataHandlers::write_pages(Request* request, NodePointer node, WriteRequest write) {
  const uint64_t offset = write.offset;
  const size_t size = write.data.size();
  const bool overlaps_hole = node->pending_hole && node->pending_hole->overlaps(offset, size);
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.client.write(std::move(write)));
  context_.invalidator.invalidate_attributes(node->inode_id);
  request->reply(fuse_reply_write, size);
  if (overlaps_hole) {
    // The pages are clean now, so the kernel's zeroing would not reach the file.
    co_await wait_for_hole_zeroing(node);
    co_await context_.invalidator.invalidate_pages(node, make_page_range(offset, size));
  }
  co_return {};
}

Task<bool> DataHandlers::wait_for_hole_zeroing(NodePointer node) {
  const std::shared_ptr<PendingHole> hole = node->pending_hole;
  if (!hole) co_return true;
  const bool has_acquired_lock = co_await context_.invalidator.wait_for_inode_lock(node->id);
  if (has_acquired_lock && node->pending_hole == hole) clear_pending_hole(*node);
  co_return node->pending_hole != hole;
}

HandlerTask DataHandlers::allocate_range(Request* request, NodePointer node, FileHandle handle,
                                         int mode, off_t offset, off_t size) {
  constexpr int kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((mode & ~(kZeroingModes | FALLOC_FL_KEEP_SIZE)) != 0) {
    co_return make_error(ErrorCode::kNotSupported, "fallocate mode={:#x} is unknown", mode);
  }
  if (node->pending_hole) {
    clear_pending_hole(*node);
    // Those who waited for the guard go first.
    co_await yield_to_loop(context_.loop);
  }
  const auto hole = std::make_shared<PendingHole>(context_.loop, offset, size);
  const absl::Cleanup cleanup = [&] { hole->end_guard(); };
  const AllocateRequest allocation{.handle = handle,
                                   .offset = static_cast<uint64_t>(offset),
                                   .size = static_cast<uint64_t>(size),
                                   .should_punch_hole = (mode & kZeroingModes) != 0,
                                   .should_keep_size = (mode & FALLOC_FL_KEEP_SIZE) != 0,
                                   .revoke_delay = &hole->revoke_delay};
  Semaphore::Permit permit = co_await lock_access(&context_.loop, node, /*is_exclusive=*/true);
  if (request->is_answered()) co_return {};
  co_await context_.invalidator.invalidate_sibling_pages(node, /*only_writable_nodes=*/false);
  if (allocation.should_punch_hole) co_await context_.invalidator.invalidate_pages(node);
  ++node->running_change_count;
  const Result<uint64_t> file_size = co_await context_.client.allocate(allocation);
  --node->running_change_count;
  CAPFS_CO_RETURN_IF_ERROR(file_size);
  if (!allocation.should_keep_size) {
    node->size = std::max(node->size, allocation.offset + allocation.size);
  }
  context_.nodes.observe_size(*node, *file_size);
  // Without the reply the kernel does not raise its size.
  if (!request->reply(fuse_reply_err, 0)) {
    context_.nodes.retire_node(*node);
  } else if (allocation.should_punch_hole) {
    node->pending_hole = hole;
    permit.reset();
    co_await wait_for_hole_zeroing(node);
  }
  co_return {};
}

HandlerTask DataHandlers::seek_file(Request* request, NodePointer /*node*/, FileHandle handle,
                                    off_t offset, int whence) {
  std::optional<uint64_t> position;
  if (offset >= 0) {
    const SeekTarget target = whence == SEEK_DATA ? SeekTarget::kData : SeekTarget::kHole;
    CAPFS_CO_ASSIGN_OR_RETURN(position, co_await context_.client.seek(handle, offset, target));
  }
  if (position) request->reply(fuse_reply_lseek, static_cast<off_t>(*position));
  request->reply_status(ENXIO);
  co_return {};
}

}  // namespace capfs::fuse
