// The part of CommandExecutor that reads and writes files in the mixed state.

#include "metadata/files/namespace/file_content.h"
#include "metadata/files/state_machine/command_executor.h"
#include "protocol/extended_attributes.h"
#include "protocol/extent_map.h"
#include "protocol/limits.h"

namespace capfs::files {
namespace {

// Returns the extents in [begin, end), clipped to it.
std::vector<proto::Extent> read_extents(const NamespaceStore& store, InodeId inode_id,
                                        uint64_t begin, uint64_t end) {
  ExtentMap map;
  for (uint64_t index = begin / kSegmentSize; begin < end && index * kSegmentSize < end; ++index) {
    const proto::ExtentPage segment = store.get_segment(inode_id, index);
    for (const proto::Extent& extent : segment.extents()) {
      if (extent.offset() < end && begin < extent.offset() + extent.length()) map.overlay(extent);
    }
  }
  return map.find_extents(begin, end);
}

// Joins `data` to an inline extent that ends at `offset`. Otherwise a log would reach
// kMaxSegmentExtents after as many lines.
proto::CommitOperation make_inline_commit(const NamespaceStore& store, InodeId inode_id,
                                          uint64_t offset, std::string data) {
  const proto::ExtentPage segment = store.get_segment(inode_id, offset / kSegmentSize);
  for (const proto::Extent& extent : segment.extents()) {
    if (!extent.has_inline_data() || extent.offset() + extent.length() != offset) continue;
    data.insert(0, extent.inline_data());
    offset = extent.offset();
    break;
  }
  proto::CommitOperation commit;
  commit.set_inode_id(inode_id);
  for (size_t position = 0; position < data.size();) {
    proto::Extent& extent = *commit.add_extents();
    extent.set_offset(offset + position);
    extent.set_inline_data(data.substr(position, kSegmentSize - (extent.offset() % kSegmentSize)));
    extent.set_length(static_cast<uint32_t>(extent.inline_data().size()));
    position += extent.length();
  }
  return commit;
}

}  // namespace

void CommandExecutor::record_alternation(const Waiter& waiter) {
  const proto::AcquireOperation& acquire = waiter.request.acquire();
  if (acquire.is_for_small_write() &&
      tables_.capabilities.has_other_holder(acquire.inode_id(), waiter.session_id, kSharedBits)) {
    tables_.mixed_files.record_alternation(acquire.inode_id(), tables_.get_time_ns());
  }
}

bool CommandExecutor::execute_mixed_access(const Waiter& waiter, proto::Attributes inode) {
  const proto::AcquireOperation& acquire = waiter.request.acquire();
  const InodeId inode_id = inode.inode_id();
  const Session& session = *tables_.sessions.find(waiter.session_id);
  const Holder holder = tables_.capabilities.find_holder(session.id, inode_id).value_or(Holder{});
  // A write must not outdate the requester's own cache, and a read must not miss its buffer.
  if (!tables_.is_mixed(inode_id) || (holder.bits & kExclusiveBits) != 0 ||
      !inode.incomplete_ranges().empty()) {
    return false;
  }

  proto::OperationReply reply;
  if (acquire.has_mixed_read()) {
    const uint64_t begin = std::min(acquire.mixed_read().begin(), inode.size());
    const uint64_t end = std::clamp(acquire.mixed_read().end(), begin, inode.size());
    if (end - begin > kMaxMixedReadBytes) return false;
    proto::MixedAccessResult& result = *reply.mutable_mixed_access();
    for (proto::Extent& extent : read_extents(store_, inode_id, begin, end)) {
      *result.add_extents() = std::move(extent);
    }
    tables_.mixed_files.record_read(inode_id, session.id);
  } else {
    const proto::MixedWrite& write = acquire.mixed_write();
    const uint64_t offset = write.is_append() ? inode.size() : write.offset();
    if (!acquire.is_exclusive() || write.data().empty() ||
        write.data().size() > kMaxMixedWriteBytes || offset > kMaxFileSize ||
        find_extended_attribute(inode, kFileCapabilitiesName) != nullptr) {
      return false;
    }
    proto::CommitOperation commit = make_inline_commit(store_, inode_id, offset, write.data());
    *commit.mutable_modification_time() = time_;
    // Only the loss of that bit, or the deletion, ends the count of a removed file.
    commit.set_has_writable_handle(has_bits(holder.bits, kOpenWriter) || inode.link_count() == 0);
    // Fails if the segment is full. The requester then compacts it under the exclusive bits.
    Result<proto::Attributes> result =
        apply_commit(store_, session.id, session.chunk_watermark, commit, format_version_);
    if (!result) return false;
    inode = *std::move(result);
    reply.mutable_mixed_access()->set_write_offset(offset);
    tables_.mixed_files.record_write(inode_id, session.id, tables_.get_time_ns());
  }
  reply.set_inode_id(inode_id);
  *reply.add_inodes() = arbiter_.report_inode(session, inode, 0);
  send_reply(session.id, waiter.request.sequence(), std::move(reply));
  return true;
}

}  // namespace capfs::files
