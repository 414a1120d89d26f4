#include "fuse/mapped_buffer_writer.h"

#include "fuse/caller_inspection.h"
#include "fuse/process_inspection.h"
#include "fuse/refusal_log.h"
#include "fuse/ring_entries.h"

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
          !is_connected(connection.get_device())) {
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

}  // namespace

void MappedBufferWriter::track_node(NodeId node_id) {
  if (mapped_node_ids_.insert(node_id).second) update_announcement();
}

void MappedBufferWriter::observe_release(NodeId node_id, FileHandle handle) {
  submitted_buffers_.erase(handle);
  split_calls_.erase(handle);
  const NodePointer node = context_.nodes.find_node(node_id);
  if ((!node || !node->is_writable()) && mapped_node_ids_.erase(node_id) > 0) update_announcement();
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

void MappedBufferWriter::select_reply_buffers(ReadDestination& destination, const ReadRequest& read,
                                              uint64_t size, uint32_t thread_id) {
  std::vector<MappedBuffer>& buffers = destination.mapped_buffers;
  const auto split_call = split_calls_[read.handle].extract(thread_id);
  uint64_t call_offset = destination.call_offset.value_or(UINT64_MAX);
  // If the buffer starts in a mapping, each earlier request of the call has been here.
  if (destination.uses_position && call_offset != read.offset &&
      buffers.front().reply_offset == 0) {
    const bool is_continued = split_call && split_call.mapped().next_offset == read.offset;
    call_offset = is_continued ? split_call.mapped().call_offset : read.offset;
  }
  destination.is_exact = call_offset <= read.offset;
  if (!destination.is_exact) return;
  const uint64_t skipped_size = read.offset - call_offset;
  if (size == read.size && skipped_size + size < destination.call_size) {
    split_calls_[read.handle][thread_id] = {call_offset, read.offset + size};
  }
  for (MappedBuffer& buffer : buffers) {
    const uint64_t begin = std::clamp(buffer.reply_offset, skipped_size, skipped_size + size);
    const uint64_t end = std::clamp(buffer.reply_offset + buffer.size, begin, skipped_size + size);
    buffer = {buffer.address + begin - buffer.reply_offset, end - begin, begin - skipped_size,
              buffer.device_number, buffer.inode_number};
  }
  std::erase_if(buffers, [](const MappedBuffer& part) { return part.size == 0; });
}

void MappedBufferWriter::update_announcement() const {
  const struct flock lock{
      .l_type = static_cast<int16_t>(mapped_node_ids_.empty() ? F_UNLCK : F_RDLCK),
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
  return node && mapped_node_ids_.contains(node->id) &&
         (is_exact || buffer.device_number == get_device_number());
}

Task<Result<void>> MappedBufferWriter::store_reply(Request* request, InodeId inode_id,
                                                   ReadRequest read,
                                                   const std::vector<Buffer>* parts) {
  const fuse_in_header caller = request->get_header();
  const uint64_t offset = read.offset;
  if ((mapped_node_ids_.empty() && !has_announcement(std::nullopt)) || parts->empty() ||
      !can_inspect_thread(caller.pid, caller.uid)) {
    co_return {};
  }
  uint64_t size = 0;
  for (const Buffer& part : *parts) size += part.size();
  ReadDestination destination = co_await inspect_caller(
      &context_.kernel, std::bind_front(find_read_destination, caller.pid, inode_id, offset));
  std::erase_if(destination.mapped_buffers, [&](const MappedBuffer& buffer) {
    return !is_in_capfs_file(buffer, destination.is_exact);
  });
  if (destination.is_exact && !destination.mapped_buffers.empty() && !request->is_answered()) {
    select_reply_buffers(destination, read, size, caller.pid);
  }
  const bool was_submitted =
      co_await take_submitted_buffers(read.handle, caller.pid, {offset, offset + size});
  if ((destination.mapped_buffers.empty() && !was_submitted) || request->is_answered())
    co_return {};
  if (was_submitted || !destination.is_exact) {
    record_refusal(context_.metrics, RefusedCall::kMappedBuffer, inode_id);
    co_return make_error(ErrorCode::kNotSupported,
                         "a read of inode_id={} may have its buffer in a mapping", inode_id);
  }
  // A signal can still end the call while these faults wait for a server.
  co_await context_.kernel.access_caller([caller, buffers = destination.mapped_buffers] {
    for (const MappedBuffer& buffer : buffers)
      read_caller_array<char>(caller.pid, buffer.address, buffer.size);
  });
  if (request->is_answered()) co_return {};
  // The store must not outlast the call, so the InterruptMonitor cannot answer it meanwhile.
  Request held_request(std::move(*request));
  const bool is_stored = co_await inspect_caller(
      &context_.kernel, std::bind_front(store_buffers, std::cref(context_.connection), caller,
                                        destination.mapped_buffers, Buffer::concatenate(*parts)));
  std::construct_at(request, std::move(held_request));
  if (is_stored) co_return {};
  co_return make_error(ErrorCode::kIoError,
                       "the caller's mapping does not keep size={} bytes from offset={} of "
                       "inode_id={}",
                       size, offset, inode_id);
}

}  // namespace capfs::fuse
