#include "fuse/handlers/mapped_buffer_writer.h"

#include <csignal>

#include "fuse/caller/process_inspection.h"
#include "fuse/caller/refusal_log.h"
#include "fuse/caller/ring_entries.h"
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
  // Each request with a page of the mapping has been inspected.
  return !call->may_have_earlier_request ||
         !call->can_fill_request(destination.mapped_buffers.front().reply_offset);
}

}  // namespace

void MappedBufferWriter::track_node(NodeId node_id) {
  if (mapped_nodes_.try_emplace(node_id).second) update_announcement();
}

void MappedBufferWriter::observe_write_back(NodeId node_id, PageRange range) {
  constexpr size_t kMaxRangeCount = 256;
  const auto position = mapped_nodes_.find(node_id);
  if (position == mapped_nodes_.end()) return;
  RangeSet& ranges = position->second;
  ranges.add(range.begin, range.end);
  if (ranges.get_range_count() > kMaxRangeCount) ranges.coarsen(kMaxRangeCount / 2);
}

void MappedBufferWriter::observe_release(NodeId node_id, FileHandle handle) {
  submitted_buffers_.erase(handle);
  previous_reads_.erase(handle);
  const NodePointer node = context_.nodes.find_node(node_id);
  if ((!node || !node->is_writable()) && mapped_nodes_.erase(node_id) > 0) update_announcement();
}

Task<> MappedBufferWriter::record_submission(FileHandle handle, uint32_t thread_id,
                                             std::vector<io_uring_sqe> entries) {
  constexpr size_t kMaxBuffersPerHandle = 4096;
  if (entries.empty()) co_return;
  submitted_buffers_.try_emplace(handle);
  const std::vector<MappedBuffer> new_buffers = co_await inspect_caller(
      &context_.kernel, std::bind_front(find_ring_buffers, thread_id, std::move(entries)));
  const auto position = submitted_buffers_.find(handle);
  if (position == submitted_buffers_.end()) co_return;
  std::deque<MappedBuffer>& buffers = position->second;
  for (const MappedBuffer& buffer : new_buffers) {
    if (std::ranges::count(buffers, buffer) == 0) buffers.push_back(buffer);
    if (buffers.size() > kMaxBuffersPerHandle) buffers.pop_front();
  }
}

Task<bool> MappedBufferWriter::take_submitted_buffers(FileHandle handle, uint32_t thread_id,
                                                      PageRange range) {
  while (submitted_buffers_.contains(handle)) {
    const std::deque<MappedBuffer>& buffers = submitted_buffers_.at(handle);
    const auto position = std::ranges::find_if(buffers, [&](const MappedBuffer& buffer) {
      return range.overlaps({buffer.reply_offset, buffer.reply_offset + buffer.size}) &&
             is_in_capfs_file(buffer, /*is_exact=*/false);
    });
    if (position == buffers.end()) break;
    const MappedBuffer buffer = *position;
    if (!co_await inspect_caller(&context_.kernel, std::bind_front(is_ring_caller, thread_id)))
      break;
    const bool is_mapped = co_await inspect_caller(
        &context_.kernel, std::bind_front(is_still_mapped, thread_id, buffer));
    // Another read of the range may still be waiting, so a refusal ends only one record.
    if (submitted_buffers_.contains(handle)) std::erase(submitted_buffers_.at(handle), buffer);
    if (is_mapped) co_return true;
  }
  co_return false;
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

Task<bool> MappedBufferWriter::may_be_pinned(MappedBuffer buffer) {
  const NodePointer node = context_.nodes.find_file_node(buffer.inode_number);
  if (!node || buffer.device_number != get_device_number()) co_return true;
  const PageRange range = make_page_range(buffer.file_offset, buffer.size);
  // Before Linux 6.16, a page looks clean while its WRITE is queued. The OPEN of the second query
  // follows that WRITE.
  for (int query_count = 0;; ++query_count) {
    const auto position = mapped_nodes_.find(node->id);
    if (position == mapped_nodes_.end() || position->second.overlaps(range.begin, range.end)) {
      co_return true;
    }
    if (query_count == 2) co_return false;
    if (co_await context_.kernel.has_dirty_pages(node->id, range)) co_return true;
  }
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

Task<Result<std::vector<MappedBuffer>>> MappedBufferWriter::find_buffers(fuse_in_header caller,
                                                                         InodeId inode_id,
                                                                         ReadRequest read) {
  if (!can_inspect_thread(caller.pid, caller.uid)) co_return std::vector<MappedBuffer>();
  if (mapped_nodes_.empty() && !has_announcement(std::nullopt)) {
    CAPFS_CO_RETURN_IF_ERROR(record_read(caller, read, std::nullopt));
    co_return std::vector<MappedBuffer>();
  }
  std::optional<PreviousRead> previous;
  const auto& reads = previous_reads_[read.handle];
  if (const auto entry = reads.find(caller.pid); entry != reads.end()) previous = entry->second;
  ReadDestination destination = co_await inspect_caller(
      &context_.kernel,
      std::bind_front(find_read_destination, caller.pid, inode_id, read.offset, previous));
  if (previous_reads_.contains(read.handle)) {
    CAPFS_CO_RETURN_IF_ERROR(record_read(caller, read, destination.call));
  }
  std::vector<MappedBuffer>& buffers = destination.mapped_buffers;
  std::erase_if(buffers, [&](const MappedBuffer& buffer) {
    return !is_in_capfs_file(buffer, destination.is_exact);
  });
  const bool was_submitted = co_await take_submitted_buffers(
      read.handle, caller.pid, {read.offset, read.offset + read.size});
  if (was_submitted || (!buffers.empty() && !has_known_address(destination, read.offset))) {
    record_refusal(context_.metrics, RefusedCall::kMappedBuffer, inode_id);
    co_return make_error(ErrorCode::kNotSupported,
                         "a read of inode_id={} may have its buffer in a mapping", inode_id);
  }
  if (buffers.empty() || !destination.call) co_return buffers;
  select_buffers(buffers, read.offset - destination.call->first_offset, read.size);
  if (!destination.call->is_vectored || !has_other_threads(caller.pid)) co_return buffers;
  // Another thread may have changed the iovec array between the kernel's copy and this one.
  std::vector<MappedBuffer> pinned_buffers;
  for (const MappedBuffer& buffer : buffers) {
    if (co_await may_be_pinned(buffer)) pinned_buffers.push_back(buffer);
  }
  co_return pinned_buffers;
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
    for (const MappedBuffer& buffer : buffers)
      read_caller_array<char>(caller.pid, buffer.address, buffer.size);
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
