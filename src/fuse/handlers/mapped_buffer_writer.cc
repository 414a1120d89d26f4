#include "fuse/handlers/mapped_buffer_writer.h"

#include <csignal>

#include "fuse/caller/process_inspection.h"
#include "fuse/caller/refusal_log.h"
#include "fuse/handlers/caller_inspection.h"

namespace capfs::fuse {
namespace {

bool store_buffers(const Connection& connection, const fuse_in_header& caller,
                   const std::vector<MappedBuffer>& buffers, const Buffer& reply) {
  constexpr int kMaxFailureCount = 100;
  for (const MappedBuffer& buffer : buffers) {
    uint64_t stored_size = 0;
    for (int failure_count = 0; stored_size < buffer.size;) {
      // After the watchdog or an abort has failed the READ, `buffers` may belong to another call.
      if (failure_count == kMaxFailureCount || connection.was_resent(caller) ||
          !is_connected(connection.get_device()) || !has_same_mapping(caller.pid, buffer)) {
        return false;
      }
      const size_t size = store_in_mapping(
          caller.pid, buffer.address + stored_size,
          {reply.data() + buffer.reply_offset + stored_size, buffer.size - stored_size});
      stored_size += size;
      failure_count = size == 0 ? failure_count + 1 : 0;
    }
  }
  return true;
}

// Reduces `buffers` to the `size` bytes from the `reply_offset` `skipped_size` on.
void select_buffers(std::vector<MappedBuffer>& buffers, uint64_t skipped_size, uint64_t size) {
  for (MappedBuffer& buffer : buffers) {
    const uint64_t begin = std::clamp(buffer.reply_offset, skipped_size, skipped_size + size);
    const uint64_t end = std::clamp(buffer.reply_offset + buffer.size, begin, skipped_size + size);
    buffer.address += begin - buffer.reply_offset;
    buffer.file_offset += begin - buffer.reply_offset;
    buffer.size = end - begin;
    buffer.reply_offset = begin - skipped_size;
  }
  std::erase_if(buffers, [](const MappedBuffer& part) { return part.size == 0; });
}

// True if `destination`, which has a mapped buffer, determines the address of the byte at `offset`.
bool has_known_address(const ReadDestination& destination, uint64_t offset) {
  const std::optional<DirectReadCall>& call = destination.call;
  if (!destination.is_exact || !call || call->first_offset > offset) return false;
  if (call->may_have_inherited_request) return !call->can_fill_request(UINT64_MAX);
  // Each request with a page of the mapping has been inspected.
  return !call->may_have_earlier_request ||
         !call->can_fill_request(destination.mapped_buffers.front().reply_offset);
}

bool matches_pinned_pages(const std::vector<MappedBuffer>& buffers,
                          const TransferContext& transfer) {
  const uint64_t page_size = getpagesize();
  uint64_t buffer_hash = 0;
  uint64_t inode_hash = 0;
  for (const MappedBuffer& buffer : buffers) {
    for (uint64_t offset = 0; offset < buffer.size;) {
      const uint64_t file_offset = buffer.file_offset + offset;
      const uint64_t size = std::min(buffer.size - offset, page_size - (file_offset % page_size));
      buffer_hash += hash_pinned_part(file_offset, buffer.reply_offset + offset, size);
      inode_hash += hash_pinned_inode(buffer.inode_number, buffer.reply_offset + offset);
      offset += size;
    }
  }
  return buffer_hash == transfer.mapped_buffer_hash &&
         (transfer.mapped_inode_hash == 0 || inode_hash == transfer.mapped_inode_hash);
}

}  // namespace

MappedBufferWriter::MappedBufferWriter(const MountContext& context)
    : context_(context),
      inspection_counter_(
          context.metrics.add_counter("capfs_fuse_read_inspections_total",
                                      "Direct reads whose buffer was looked up in /proc")) {
  for (const auto& [handle, record] : context.recorder.list_handles()) {
    if ((record.flags & O_ACCMODE) == O_RDWR) track_node(record.node_id);
  }
}

void MappedBufferWriter::track_node(NodeId node_id) {
  if (mapped_nodes_.insert(node_id).second) update_announcement();
}

void MappedBufferWriter::observe_release(NodeId node_id, FileHandle handle) {
  previous_reads_.erase(handle);
  const NodePointer node = context_.nodes.find_node(node_id);
  if ((!node || !node->is_writable()) && mapped_nodes_.erase(node_id) > 0) update_announcement();
}

Result<std::vector<MappedBuffer>> MappedBufferWriter::refuse_read(InodeId inode_id) const {
  record_refusal(context_.metrics, RefusedCall::kMappedBuffer, inode_id);
  return make_error(ErrorCode::kNotSupported,
                    "a read of inode_id={} may have its buffer in a mapping", inode_id);
}

Result<std::vector<MappedBuffer>> MappedBufferWriter::select_pinned_buffers(
    ReadDestination destination, InodeId inode_id, const ReadRequest& read,
    const TransferContext& transfer) const {
  if (transfer.mapped_buffer_hash == 0) return std::vector<MappedBuffer>();
  if (!destination.call || transfer.call_offset > read.offset) return refuse_read(inode_id);
  std::vector<MappedBuffer>& buffers = destination.mapped_buffers;
  select_buffers(buffers, read.offset - transfer.call_offset, read.size);
  if (matches_pinned_pages(buffers, transfer)) return buffers;
  std::erase_if(buffers, [&](const MappedBuffer& buffer) {
    return !is_in_capfs_file(buffer, /*is_exact=*/true);
  });
  if (matches_pinned_pages(buffers, transfer)) return buffers;
  return refuse_read(inode_id);
}

Result<void> MappedBufferWriter::record_read(const fuse_in_header& caller, const ReadRequest& read,
                                             std::optional<DirectReadCall> call) {
  constexpr size_t kThreadsPerSweep = 1024;
  // After the watchdog has failed the READ, the thread may be in a later call.
  if (context_.connection.was_resent(caller)) {
    return make_error(ErrorCode::kIoError, "the watchdog has failed the read of thread_id={}",
                      caller.pid);
  }
  auto& reads = previous_reads_[read.handle];
  const bool is_new =
      reads.insert_or_assign(caller.pid, PreviousRead{read.offset + read.size, std::move(call)})
          .second;
  if (!is_new || reads.size() % kThreadsPerSweep != 0) return {};
  std::erase_if(reads, [](const auto& entry) {
    return kill(static_cast<pid_t>(entry.first), 0) != 0 && errno == ESRCH;
  });
  return {};
}

void MappedBufferWriter::update_announcement() const {
  const struct flock lock{.l_type = static_cast<int16_t>(mapped_nodes_.empty() ? F_UNLCK : F_RDLCK),
                          .l_start = static_cast<off_t>(get_device_number()),
                          .l_len = 1};
  fcntl(announcements_.get(), F_OFD_SETLK, &lock);
}

bool MappedBufferWriter::has_announcement(std::optional<dev_t> device_number) const {
  struct flock lock{.l_type = F_WRLCK,
                    .l_start = static_cast<off_t>(device_number.value_or(0)),
                    .l_len = device_number ? 1 : 0};
  return fcntl(announcements_.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

bool MappedBufferWriter::is_in_capfs_file(const MappedBuffer& buffer, bool is_exact) const {
  if (has_announcement(buffer.device_number)) return true;
  // overlayfs reports another device. A needless store is harmless, unlike a refusal.
  const NodePointer node = context_.nodes.find_file_node(buffer.inode_number);
  return node && mapped_nodes_.contains(node->id) &&
         (is_exact || buffer.device_number == get_device_number());
}

Task<Result<std::vector<MappedBuffer>>> MappedBufferWriter::find_buffers(
    fuse_in_header caller, InodeId inode_id, ReadRequest read,
    std::optional<TransferContext> transfer) {
  const bool has_mapped_buffer = transfer && transfer->mapped_buffer_hash != 0;
  const bool is_asynchronous = transfer && transfer->is_asynchronous;
  // A daemon in a container could otherwise serve no read() into a mapping.
  if (caller.pid == 0 && !is_asynchronous) co_return std::vector<MappedBuffer>();
  if (is_asynchronous || !can_inspect_thread(caller.pid, caller.uid))
    co_return has_mapped_buffer ? refuse_read(inode_id) : std::vector<MappedBuffer>();
  // With `may_continue`, the inspection saves an iovec array that could change before a later
  // request reaches a mapping. That request would otherwise be refused.
  const bool needs_inspection =
      transfer ? has_mapped_buffer || (transfer->may_continue && !mapped_nodes_.empty())
               : !mapped_nodes_.empty() || has_announcement(std::nullopt);
  if (!needs_inspection) {
    CAPFS_CO_RETURN_IF_ERROR(record_read(caller, read, std::nullopt));
    co_return std::vector<MappedBuffer>();
  }
  std::optional<PreviousRead> previous;
  if (read.handle <= context_.recorder.get_handle_base()) {
    previous = PreviousRead{.end_offset = read.offset, .is_assumed = true};
  }
  const auto& reads = previous_reads_[read.handle];
  if (const auto entry = reads.find(caller.pid); entry != reads.end()) previous = entry->second;
  inspection_counter_.Increment();
  ReadDestination destination = co_await inspect_caller(
      &context_.kernel,
      std::bind_front(find_read_destination, caller.pid, inode_id, read.offset, previous));
  if (previous_reads_.contains(read.handle)) {
    CAPFS_CO_RETURN_IF_ERROR(record_read(caller, read, destination.call));
  }
  if (transfer) co_return select_pinned_buffers(std::move(destination), inode_id, read, *transfer);
  std::vector<MappedBuffer>& buffers = destination.mapped_buffers;
  std::erase_if(buffers, [&](const MappedBuffer& buffer) {
    return !is_in_capfs_file(buffer, destination.is_exact);
  });
  if (!buffers.empty() && !has_known_address(destination, read.offset))
    co_return refuse_read(inode_id);
  if (buffers.empty() || !destination.call) co_return buffers;
  select_buffers(buffers, read.offset - destination.call->first_offset, read.size);
  if (!destination.call->is_vectored || !has_other_threads(caller.pid)) co_return buffers;
  // Another thread may have changed the iovec array between the kernel's copy and this one.
  co_return buffers.empty() ? buffers : refuse_read(inode_id);
}

Task<Result<void>> MappedBufferWriter::store_reply(Request* request,
                                                   std::vector<MappedBuffer> buffers,
                                                   const std::vector<Buffer>* parts) {
  uint64_t size = 0;
  for (const Buffer& part : *parts) size += part.size();
  select_buffers(buffers, 0, size);
  if (buffers.empty() || request->is_answered()) co_return {};
  const fuse_in_header caller = request->get_header();
  // A signal can still end the call while these faults wait for a server.
  co_await context_.kernel.access_caller([caller, buffers] {
    for (const MappedBuffer& buffer : buffers) populate_mapping(caller.pid, buffer);
  });
  if (request->is_answered()) co_return {};
  // The store must not outlast the call, so the InterruptMonitor cannot answer it meanwhile.
  Request held_request(std::move(*request));
  const bool is_stored = co_await inspect_caller(
      &context_.kernel, std::bind_front(store_buffers, std::cref(context_.connection), caller,
                                        buffers, Buffer::concatenate(*parts)));
  std::construct_at(request, std::move(held_request));
  if (is_stored) co_return {};
  co_return make_error(ErrorCode::kIoError,
                       "the mapping of thread_id={} does not keep size={} bytes", caller.pid, size);
}

}  // namespace capfs::fuse
