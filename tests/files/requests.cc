#include "files/requests.h"

#include "protocol/chunk.h"

namespace capfs::files {

Request make_lookup(InodeId parent_id, const std::string& name) {
  Request request;
  request.mutable_lookup()->set_parent_id(parent_id);
  request.mutable_lookup()->set_name(name);
  return request;
}

Request make_get_attributes(InodeId inode_id) {
  Request request;
  request.mutable_get_attributes()->set_inode_id(inode_id);
  return request;
}

Request make_acquire(InodeId inode_id, CapabilityBits bits) {
  Request request;
  request.mutable_acquire()->set_inode_id(inode_id);
  request.mutable_acquire()->set_is_exclusive(bits == kExclusiveBits);
  return request;
}

Request make_chmod(InodeId inode_id, uint32_t mode) {
  Request request;
  request.mutable_set_attributes()->set_inode_id(inode_id);
  request.mutable_set_attributes()->set_mode(mode);
  return request;
}

Request make_create(InodeId parent_id, const std::string& name, uint32_t mode) {
  Request request;
  request.mutable_create()->set_parent_id(parent_id);
  request.mutable_create()->set_name(name);
  request.mutable_create()->set_mode(mode);
  return request;
}

Request make_link(InodeId parent_id, const std::string& name, InodeId inode_id) {
  Request request;
  request.mutable_link()->set_parent_id(parent_id);
  request.mutable_link()->set_name(name);
  request.mutable_link()->set_inode_id(inode_id);
  return request;
}

Request make_remove(InodeId parent_id, const std::string& name, bool is_directory) {
  Request request;
  request.mutable_remove()->set_parent_id(parent_id);
  request.mutable_remove()->set_name(name);
  request.mutable_remove()->set_is_directory(is_directory);
  return request;
}

Request make_rename(InodeId source_parent_id, const std::string& source_name,
                    InodeId destination_parent_id, const std::string& destination_name,
                    proto::RenameOperation::Mode mode) {
  Request request;
  proto::RenameOperation& rename = *request.mutable_rename();
  rename.set_source_parent_id(source_parent_id);
  rename.set_source_name(source_name);
  rename.set_destination_parent_id(destination_parent_id);
  rename.set_destination_name(destination_name);
  rename.set_mode(mode);
  return request;
}

Request make_recover(InodeId inode_id) {
  Request request;
  request.mutable_recover()->set_inode_id(inode_id);
  return request;
}

Request make_commit(InodeId inode_id, const std::vector<proto::Extent>& extents,
                    const Ranges& intent) {
  Request request;
  request.mutable_commit()->set_inode_id(inode_id);
  request.mutable_commit()->mutable_extents()->Assign(extents.begin(), extents.end());
  *request.mutable_commit()->mutable_intent() = make_ranges(intent);
  return request;
}

Request make_truncate(InodeId inode_id, uint64_t size) {
  Request request = make_commit(inode_id, {});
  request.mutable_commit()->set_truncate_size(size);
  return request;
}

Request make_acknowledgement(const proto::SessionEvent& revoke) {
  Request request;
  request.mutable_acknowledge_revoke()->set_inode_id(revoke.revoke().inode_id());
  request.mutable_acknowledge_revoke()->set_revoke_event_sequence(revoke.sequence());
  return request;
}

Request make_attribute_query_answer(const proto::SessionEvent& attribute_query, uint64_t size) {
  Request request;
  proto::AttributeQueryAnswer& answer = *request.mutable_answer_attribute_query();
  answer.set_inode_id(attribute_query.attribute_query().inode_id());
  answer.set_attribute_query_event_sequence(attribute_query.sequence());
  answer.set_size(size);
  answer.set_dirty_bytes(size);
  return request;
}

Request make_downgrade(InodeId inode_id, CapabilityBits retained_bits) {
  Request request = make_unpin(inode_id);
  request.mutable_release()->mutable_items(0)->set_retained_bits(retained_bits);
  request.mutable_release()->mutable_items(0)->set_retains_pin(true);
  return request;
}

Request make_unpin(InodeId inode_id) {
  Request request;
  request.mutable_release()->add_items()->set_inode_id(inode_id);
  return request;
}

Request make_watermark(uint64_t chunk_watermark) {
  Request request;
  request.set_chunk_watermark(chunk_watermark);
  return request;
}

proto::ChunkId make_chunk_id(SessionId session_id, uint64_t sequence) {
  proto::ChunkId chunk_id;
  chunk_id.set_session_id(session_id);
  chunk_id.set_sequence(sequence);
  return chunk_id;
}

proto::Extent make_hole(uint64_t offset, uint32_t length) {
  proto::Extent extent;
  extent.set_offset(offset);
  extent.set_length(length);
  return extent;
}

proto::Extent make_inline_extent(uint64_t offset, const std::string& data) {
  proto::Extent extent = make_hole(offset, data.size());
  extent.set_inline_data(data);
  return extent;
}

proto::Extent make_chunk_extent(uint64_t offset, uint32_t length, const proto::ChunkId& chunk_id,
                                CopysetId copyset_id) {
  proto::Extent extent = make_hole(offset, length);
  proto::ChunkReference& chunk = *extent.mutable_chunk();
  *chunk.mutable_id() = chunk_id;
  chunk.set_digest(std::string(sizeof(Digest), 'd'));
  chunk.set_size(length);
  chunk.set_copyset_id(copyset_id);
  return extent;
}

ByteRanges make_ranges(const Ranges& ranges) {
  ByteRanges messages;
  for (const auto& [begin, end] : ranges) {
    proto::ByteRange& message = *messages.Add();
    message.set_begin(begin);
    message.set_end(end);
  }
  return messages;
}

Ranges list_ranges(const ByteRanges& ranges) {
  Ranges pairs;
  for (const proto::ByteRange& range : ranges) pairs.emplace_back(range.begin(), range.end());
  return pairs;
}

}  // namespace capfs::files
