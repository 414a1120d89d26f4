#include "fuse/handlers/data_handlers.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <algorithm>
#include <climits>

#include "fuse/caller/process_inspection.h"
#include "fuse/handlers/caller_rights.h"
#include "fuse/handlers/late_zeroing.h"
#include "fuse/handlers/ring_position_guard.h"
#include "fuse/handlers/spool_handlers.h"
#include "fuse/handlers/write_placement.h"
#include "fuse/nodes/write_back_barrier.h"

namespace capfs::fuse {
namespace {

constexpr Duration kSpacePollInterval = 100ms;
constexpr uint64_t kAccessLockCapacity = uint64_t{1} << 32;
constexpr uint64_t kMaxSmallReadBytes = 16 * kKiB;

void send_data(Request& request, const std::vector<Buffer>& parts) {
  // The reply's header takes one element of the vector.
  if (parts.size() >= IOV_MAX) return send_data(request, {Buffer::concatenate(parts)});
  std::vector<iovec> vector;
  vector.reserve(parts.size());
  for (const Buffer& part : parts) vector.push_back({const_cast<char*>(part.data()), part.size()});
  if (vector.empty()) return request.reply_status(0);
  request.reply(fuse_reply_iov, vector.data(), static_cast<int>(vector.size()));
}

std::optional<TransferContext> find_transfer(const MountContext& context,
                                             const fuse_in_header& header) {
  return context.transfers != nullptr ? context.transfers->find_transfer(header) : std::nullopt;
}

}  // namespace

Task<Semaphore::Permit> lock_access(EventLoop* loop, NodePointer node, bool is_exclusive) {
  if (!node->access_lock)
    node->access_lock = std::make_unique<Semaphore>(*loop, kAccessLockCapacity);
  co_return co_await node->access_lock->acquire(is_exclusive ? kAccessLockCapacity : 1);
}

void DataHandlers::reply_data(Request& request, std::vector<Buffer> parts,
                              std::shared_ptr<void> token) const {
  size_t size = 0;
  for (const Buffer& part : parts) size += part.size();
  context_.connection.run_reply(size, [request = std::move(request), parts = std::move(parts),
                                       token = std::move(token)]() mutable {
    send_data(request, parts);
    token.reset();
  });
}

HandlerTask DataHandlers::read_direct(Request* request, NodePointer node, ReadRequest read,
                                      bool has_o_direct) {
  const fuse_in_header caller = request->get_header();
  context_.sizes.observe_request(*node, caller.pid, /*holds_inode_lock=*/false);
  read_modes_.observe_direct_read(read, caller.pid);
  const std::optional<TransferContext> transfer = find_transfer(context_, caller);
  CAPFS_CO_RETURN_IF_ERROR(
      co_await check_ring_transfer(&context_, node->inode_id, caller.pid, has_o_direct, transfer));
  CAPFS_CO_ASSIGN_OR_RETURN(
      std::vector<MappedBuffer> buffers,
      co_await mapped_buffers_.find_buffers(caller, node->inode_id, read, transfer));
  while (may_differ_from_pages(*node)) co_await context_.sizes.poll_running_calls(node);
  Task<Result<ReadResult>> reading =
      node->is_spooled() ? read_spooled_range(&context_, node, read.offset, read.size)
                         : context_.client.read(read);
  CAPFS_CO_ASSIGN_OR_RETURN(ReadResult result, co_await std::move(reading));
  if (ImageGuard::has_erofs_superblock(read.offset, result.parts)) {
    co_await images_.inspect_superblock_read(node, read.handle, caller.pid);
  }
  node->direct_transfer_bytes += read.size;
  // The kernel splits a large read into an unaligned buffer into a large and a small request.
  if (read.size <= kMaxSmallReadBytes) {
    ++node->small_direct_read_count;
  } else if (read.size > kMaxTransferBytes - kMaxSmallReadBytes &&
             node->small_direct_read_count > 0) {
    --node->small_direct_read_count;
  }
  // The caller may go on to map the bytes that it has read. This read does not depend on i_size.
  if (result.file_size > node->size_state.size || context_.sizes.can_open_gate(*node)) {
    std::ignore =
        co_await context_.sizes.synchronize_size(node, result.file_size, /*is_exact=*/false);
  }
  CAPFS_CO_RETURN_IF_ERROR(
      co_await mapped_buffers_.store_reply(request, std::move(buffers), &result.parts));
  reply_data(*request, std::move(result.parts));
  co_return {};
}

HandlerTask DataHandlers::read_pages(Request* request, NodePointer node, ReadRequest read) {
  // From splice() on a descriptor that was opened with O_DIRECT. No passthrough write would
  // invalidate the pages. After EINVAL, programs fall back to read().
  if (node->is_spooled()) {
    co_return make_error(ErrorCode::kInvalidArgument, "the spooled inode_id={} has no pages",
                         node->inode_id);
  }
  const CacheableRequestScope scope(context_.nodes, *node);
  if (!node->watchdog_slot) {
    co_return make_error(ErrorCode::kOverloaded, "the watchdog's table has no slot for node_id={}",
                         node->id);
  }
  const uint64_t unique = request->get_header().unique;
  const PageRange range = make_page_range(read.offset, read.size);
  // The kernel fills the pages of an empty reply with zeros.
  const auto reply_status = [this, request, node_id = node->id](int error_number) {
    request->reply_status(error_number != 0 || images_.check_page_fill(node_id) ? error_number
                                                                                : EIO);
  };
  context_.pages.defer_read(*node, unique, {range, reply_status});
  const absl::Cleanup cleanup = [&] { node->pages.deferred_reads.erase(unique); };
  context_.sizes.answer_reads_past_end(*node);
  if (request->is_answered()) co_return {};
  const bool continues_stream =
      std::exchange(node->pages.stream_end, range.end) == range.begin && range.begin > 0;
  if (!continues_stream && !node->has_pages()) node->pages.is_stream_contended = false;
  if (!node->is_sealed()) co_await context_.eviction_descriptors.open_descriptor(node->id);
  const uint32_t thread_id = request->get_header().pid;
  const std::shared_ptr<void> prefetch = read_modes_.observe_page_read(read, thread_id);

  Semaphore::Permit permit;
  RevokeDelay delay;
  bool is_superblock_inspected = false;
  while (!request->is_answered()) {
    if (drainer_.is_holding_page_reads(*node)) {
      permit.reset();
      delay.reset();
      co_await drainer_.wait_for_release();
      continue;
    }
    if (!permit) {
      delay.reset();
      permit = co_await lock_access(&context_.loop, node, /*is_exclusive=*/false);
    }
    co_await context_.pages.wait_for_page_admission(node);
    read.needs_exclusive_access = node->is_writable();
    if (read.needs_exclusive_access && context_.pinned_pages.needs_tracking(*node)) {
      CAPFS_CO_RETURN_IF_ERROR(co_await context_.pinned_pages.track_node(node));
      continue;
    }
    const CapabilityBits bits = read.needs_exclusive_access ? kExclusiveBits : kSharedBits;
    if (!context_.client.get_cached_size(node->inode_id, bits)) {
      delay.reset();
      node->pages.is_stream_contended |= continues_stream;
    }
    // Otherwise each READ of a long transfer could need its own grant.
    if (node->pages.is_stream_contended) {
      if (read.needs_exclusive_access) {
        CAPFS_CO_RETURN_IF_ERROR(context_.client.check_mapped_write_memory(node->inode_id));
      }
      CAPFS_CO_ASSIGN_OR_RETURN(delay,
                                co_await context_.client.hold_capability(node->inode_id, bits));
    }
    if (read.needs_exclusive_access) context_.mappings.track_node(node, thread_id);
    Result<ReadResult> outcome = co_await context_.client.read(read);
    // A failed read keeps its intent too.
    if (read.needs_exclusive_access) context_.recorder.record_if_unsaved(node->inode_id);
    CAPFS_CO_ASSIGN_OR_RETURN(ReadResult result, std::move(outcome));
    if (read.needs_exclusive_access) context_.mappings.track_node(node, thread_id);
    // The result is valid only now, so each wait is followed by another read.
    if (request->is_answered() || read.needs_exclusive_access != node->is_writable()) continue;
    CAPFS_CO_RETURN_IF_ERROR(images_.check_page_fill(node->id));
    if (ImageGuard::has_erofs_superblock(read.offset, result.parts) &&
        !std::exchange(is_superblock_inspected, true)) {
      co_await images_.inspect_superblock_read(node, read.handle, thread_id);
      continue;
    }
    // A mapping whose descriptor has lost a lock could store to a cached page without a request.
    for (const FileHandle handle : node->read_write_handles) {
      CAPFS_CO_RETURN_IF_ERROR(context_.client.check_locks(handle));
    }
    CAPFS_CO_ASSIGN_OR_RETURN(const bool is_admitted, co_await context_.sizes.admit_page_reply(
                                                          node, unique, range, &result.parts,
                                                          result.file_size, &delay, &permit));
    if (!is_admitted) continue;
    if (range.end >= result.file_size) node->pages.is_stream_contended = false;
    if (node->pages.is_stream_contended) context_.sizes.extend_revoke_delay(std::move(delay));
    // The allocated blocks include the pages of writable mappings.
    if (read.needs_exclusive_access) context_.invalidator.invalidate_attributes(node->inode_id);
    if (read.needs_exclusive_access) mapped_buffers_.track_node(node->id);
    reply_data(*request, std::move(result.parts), context_.invalidator.get_page_reply_token());
  }
  co_return {};
}

HandlerTask DataHandlers::write_direct(Request* request, NodePointer node, WriteRequest write,
                                       WriteOptions options) {
  const uint32_t thread_id = request->get_header().pid;
  context_.sizes.observe_write(*node, thread_id, write.offset);
  CAPFS_CO_RETURN_IF_ERROR(images_.check_write(write.handle));
  ++node->running_change_count;
  const TimePoint start_time = context_.pinned_pages.begin_write();
  const absl::Cleanup cleanup = [&] {
    --node->running_change_count;
    context_.pinned_pages.end_write(start_time);
  };
  const std::optional<TransferContext> transfer = find_transfer(context_, request->get_header());
  CAPFS_CO_RETURN_IF_ERROR(co_await check_ring_transfer(&context_, node->inode_id, thread_id,
                                                        options.has_o_direct, transfer));
  // Unlike the descriptor's flags, this reflects RWF_APPEND and RWF_NOAPPEND.
  write.is_synchronous = options.should_sync && (transfer ? transfer->is_append : write.is_append);
  if (options.should_clear_privileges) {
    const CallerRights caller(context_.loop, context_.client, *request);
    CAPFS_CO_RETURN_IF_ERROR(
        co_await caller.clear_privileges(node->inode_id, /*keeps_set_id_bits=*/false));
  }
  write.should_clear_set_id_bits = options.should_clear_privileges;
  const uint64_t offset = write.offset;
  const Result<void> result =
      co_await write_exclusively(request, node, std::move(write), options.should_sync, transfer);
  if (has_error(result, ErrorCode::kBusy)) co_await context_.sizes.prepare_repetition(node, offset);
  auto& call = node->size_state.answered_call;
  if (result) co_return result;
  if (!call || !call->is_suspended) {
    if (!has_error(result, ErrorCode::kBusy)) co_return result;
    if (request->reply(fuse_reply_err, EBUSY)) node->size_state.discard_replaced_sizes();
    co_return {};
  }
  // The kernel raises its size to the end of the earlier requests, if it was one call.
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.sizes.answer_write(
      node, {.thread_id = thread_id}, offset, offset,
      [&] { return request->reply(fuse_reply_err, convert_to_errno(result.error().code)); }));
  if (call) call->final_relation = node->size_state.relation;
  co_return {};
}

HandlerTask DataHandlers::write_exclusively(Request* request, NodePointer node, WriteRequest write,
                                            bool should_sync,
                                            std::optional<TransferContext> transfer) {
  const size_t size = write.data.size();
  const uint64_t end_offset = write.offset + size;
  const FileHandle handle = write.handle;
  AnsweredCall call{.thread_id = request->get_header().pid, .write_end_offset = end_offset};
  co_await context_.sizes.wait_for_lowering(node);
  Semaphore::Permit permit = co_await lock_access(&context_.loop, node, /*is_exclusive=*/true);
  if (request->is_answered()) co_return {};
  // The kernel invalidates the range too, but a fault may have filled and dirtied it since. Without
  // readers, one invalidation serves all later writes.
  co_await context_.pages.invalidate_pages(
      node, node->handles.readable_count > 0 ? make_page_range(write.offset, size) : PageRange{});
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.sizes.prepare_growth(node, end_offset));
  CAPFS_CO_ASSIGN_OR_RETURN(
      const PlacedWrite placed,
      co_await place_write(&context_, node, call.thread_id, std::move(write), transfer,
                           std::bind_front(&DataHandlers::schedule_position_update, this, node,
                                           handle, call.thread_id, /*needs_suspension=*/true)));
  context_.invalidator.invalidate_attributes(node->inode_id);
  context_.recorder.record_write(node->inode_id);
  // In the mixed state, a write that the shard has not executed is saved before it returns too.
  if (should_sync || (context_.client.is_mixed(node->inode_id) &&
                      context_.client.get_cached_size(node->inode_id, kBuffer))) {
    permit.reset();
    Result<void> saving = co_await context_.client.sync(handle);
    // The servers have filled up since they took the bytes. An error would make the caller repeat
    // a write that has taken effect.
    while (!should_sync && has_error(saving, ErrorCode::kNoSpace)) {
      CAPFS_CO_RETURN_IF_ERROR(co_await check_not_cancelled());
      co_await sleep_for(context_.loop, kSpacePollInterval);
      saving = co_await context_.client.sync(handle);
    }
    // Another writer's loss fails a sync, but not a plain write.
    if (!should_sync && has_error(saving, ErrorCode::kLostWrite)) {
      saving = context_.client.check_handle(handle);
    }
    CAPFS_CO_RETURN_IF_ERROR(saving);
    context_.recorder.update_file(node->inode_id);
  }
  if (placed.may_continue) call.append_end_offset = placed.result.offset + size;
  // The kernel derives the descriptor's position from the offset of its request.
  std::erase_if(append_positions_, [](const auto& entry) { return entry.second.use_count() == 1; });
  if (placed.advanced_descriptor && placed.result.offset + size != end_offset) {
    co_await schedule_position_update(node, handle, call.thread_id, /*needs_suspension=*/false,
                                      *placed.advanced_descriptor);
  }
  const auto send_reply = [&] {
    if (!request->reply(fuse_reply_write, size)) return false;
    const auto entry = append_positions_.find(handle);
    if (entry != append_positions_.end() &&
        (placed.advanced_descriptor || end_offset == placed.result.file_size)) {
      entry->second->kernel_offset = end_offset;
      entry->second->end_offset = placed.result.offset + size;
    }
    return true;
  };
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.sizes.answer_write(
      node, call, end_offset, placed.result.file_size, send_reply));
  node->direct_transfer_bytes += size;
  co_return {};
}

Task<bool> DataHandlers::schedule_position_update(NodePointer node, FileHandle handle,
                                                  uint32_t thread_id, bool needs_suspension,
                                                  int descriptor) {
  auto& position = append_positions_[handle];
  if (position.use_count() <= 1) position = std::make_shared<AppendPosition>();
  return context_.kernel.schedule_position_update(node, thread_id, descriptor, position,
                                                  needs_suspension);
}

HandlerTask DataHandlers::write_pages(Request* request, NodePointer node, WriteRequest write) {
  const size_t size = write.data.size();
  ++node->running_write_back_count;
  const absl::Cleanup cleanup = [&] { --node->running_write_back_count; };
  co_await apply_late_zeroing(&context_, node, &write);
  if (ImageGuard::has_erofs_superblock(write.offset, {write.data})) {
    node->has_had_erofs_superblock = true;
    context_.nodes.record_node(*node);
  }
  // Another copy of a resent request may have been answered, and followed by newer bytes. The
  // kernel takes only one reply, so a successful one proves that this has not happened.
  write.is_current = [&] {
    const fuse_in_header& header = request->get_header();
    if (!context_.connection.was_resent(header)) return true;
    if (!request->reply(fuse_reply_write, size)) return false;
    context_.invalidator.ignore_spooled_request(get_request_number(header));
    return true;
  };
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.client.write(std::move(write)));
  context_.recorder.record_write(node->inode_id);
  context_.invalidator.invalidate_attributes(node->inode_id);
  request->reply(fuse_reply_write, size);
  co_return {};
}

HandlerTask DataHandlers::allocate_range(Request* request, NodePointer node, FileHandle handle,
                                         int mode, off_t offset, off_t size) {
  constexpr int kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((mode & ~(kZeroingModes | FALLOC_FL_KEEP_SIZE)) != 0) {
    co_return make_error(ErrorCode::kNotSupported, "fallocate mode={:#x} is unknown", mode);
  }
  CAPFS_CO_RETURN_IF_ERROR(images_.check_write(handle));
  ++node->running_change_count;
  const absl::Cleanup cleanup = [&] { --node->running_change_count; };
  const AllocateRequest allocation{.handle = handle,
                                   .offset = static_cast<uint64_t>(offset),
                                   .size = static_cast<uint64_t>(size),
                                   .should_punch_hole = (mode & kZeroingModes) != 0,
                                   .should_keep_size = (mode & FALLOC_FL_KEEP_SIZE) != 0};
  const uint64_t range_end = allocation.offset + allocation.size;
  const uint64_t end_offset = allocation.should_keep_size ? 0 : range_end;
  const CallerRights caller(context_.loop, context_.client, *request);
  CAPFS_CO_RETURN_IF_ERROR(
      co_await caller.clear_privileges(node->inode_id, /*keeps_set_id_bits=*/std::nullopt));
  if (node->is_spooled()) co_return co_await allocate_spooled_range(&context_, node, allocation);
  co_await context_.sizes.wait_for_lowering(node);
  const Semaphore::Permit permit =
      co_await lock_access(&context_.loop, node, /*is_exclusive=*/true);
  if (request->is_answered()) co_return {};
  if (allocation.should_punch_hole) co_await context_.pages.invalidate_pages(node);
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.sizes.prepare_growth(node, end_offset));
  CAPFS_CO_ASSIGN_OR_RETURN(const uint64_t file_size,
                            co_await context_.client.allocate(allocation));
  context_.recorder.record_if_unsaved(node->inode_id);
  // The kernel zeroes the bytes by which it raises the size, so the daemon raises it first.
  std::ignore = co_await context_.sizes.try_synchronization(node, file_size, nullptr);
  const uint64_t old_size = node->size_state.size;
  AnsweredCall call{.thread_id = request->get_header().pid};
  if (end_offset > old_size) call.zeroed_bytes = {old_size, range_end};
  if (allocation.should_punch_hole) {
    call.zeroed_bytes = {std::min(old_size, allocation.offset), range_end};
    call.has_hidden_zeroing = is_write_back_copied() || !can_read_stack(call.thread_id);
  }
  co_return co_await context_.sizes.answer_write(node, call, end_offset, file_size,
                                                 [&] { return request->reply(fuse_reply_err, 0); });
}

void DataHandlers::release_handle(NodeId node_id, FileHandle handle) {
  mapped_buffers_.observe_release(node_id, handle);
}

HandlerTask DataHandlers::seek_file(Request* request, NodePointer node, FileHandle handle,
                                    off_t offset, int whence) {
  std::optional<uint64_t> position;
  if (offset >= 0 && node->is_spooled()) {
    CAPFS_CO_ASSIGN_OR_RETURN(position,
                              co_await seek_spooled_file(&context_, node, offset, whence));
  } else if (offset >= 0) {
    const SeekTarget target = whence == SEEK_DATA ? SeekTarget::kData : SeekTarget::kHole;
    CAPFS_CO_ASSIGN_OR_RETURN(position, co_await context_.client.seek(handle, offset, target));
  }
  if (position) request->reply(fuse_reply_lseek, static_cast<off_t>(*position));
  request->reply_status(ENXIO);
  co_return {};
}

}  // namespace capfs::fuse
