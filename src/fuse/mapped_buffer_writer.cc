#include "fuse/mapped_buffer_writer.h"

#include "fuse/caller_inspection.h"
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
  const auto is_destination = [&](const MappedBuffer& buffer) {
    return range.overlaps({buffer.reply_offset, buffer.reply_offset + buffer.size}) &&
           is_in_capfs_file(buffer, /*is_exact=*/false);
  };
  if (!submitted_buffers_.contains(handle) ||
      std::ranges::none_of(submitted_buffers_.at(handle), is_destination)) {
    co_return false;
  }
  if (!co_await inspect_caller(&context_.kernel, std::bind_front(is_ring_caller, thread_id)))
    co_return false;
  // Another read of the range may still be waiting, so this ends only one record.
  if (submitted_buffers_.contains(handle)) {
    std::deque<MappedBuffer>& buffers = submitted_buffers_.at(handle);
    const auto buffer = std::ranges::find(buffers, range.begin, &MappedBuffer::reply_offset);
    if (buffer != buffers.end()) buffers.erase(buffer);
  }
  co_return true;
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

Task<Result<void>> MappedBufferWriter::store_reply(const Request* request, InodeId inode_id,
                                                   FileHandle handle, uint64_t offset,
                                                   const std::vector<Buffer>* parts) {
  const fuse_in_header caller = request->get_header();
  if ((mapped_node_ids_.empty() && !has_announcement(std::nullopt)) || parts->empty() ||
      !can_inspect_thread(caller.pid, caller.uid)) {
    co_return {};
  }
  uint64_t size = 0;
  for (const Buffer& part : *parts) size += part.size();
  ReadDestination destination = co_await inspect_caller(
      &context_.kernel, std::bind_front(find_read_destination, caller.pid, inode_id, offset, size));
  std::erase_if(destination.mapped_buffers, [&](const MappedBuffer& buffer) {
    return !is_in_capfs_file(buffer, destination.is_exact);
  });
  const bool was_submitted =
      co_await take_submitted_buffers(handle, caller.pid, {offset, offset + size});
  if ((destination.mapped_buffers.empty() && !was_submitted) || request->is_answered())
    co_return {};
  if (was_submitted || !destination.is_exact) {
    record_refusal(context_.metrics, RefusedCall::kMappedBuffer, inode_id);
    co_return make_error(ErrorCode::kNotSupported,
                         "a read of inode_id={} may have its buffer in a mapping", inode_id);
  }
  const bool is_stored = co_await inspect_caller(
      &context_.kernel, std::bind_front(store_buffers, std::cref(context_.connection), caller,
                                        destination.mapped_buffers, Buffer::concatenate(*parts)));
  if (is_stored) co_return {};
  co_return make_error(ErrorCode::kIoError,
                       "the caller's mapping does not keep size={} bytes from offset={} of "
                       "inode_id={}",
                       size, offset, inode_id);
}

}  // namespace capfs::fuse
