#pragma once

// Builders of requests, without their sequence numbers.

#include <sys/stat.h>

#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/capabilities.h"
#include "protocol/range_set.h"
#include "protocol/session.pb.h"

namespace capfs::files {

using Request = proto::SessionRequest;
using Ranges = std::vector<std::pair<uint64_t, uint64_t>>;

inline constexpr uint32_t kFileMode = S_IFREG | 0644;
inline constexpr uint32_t kDirectoryMode = S_IFDIR | 0755;

Request make_lookup(InodeId parent_id, const std::string& name);
Request make_get_attributes(InodeId inode_id);
Request make_acquire(InodeId inode_id, CapabilityBits bits);
Request make_chmod(InodeId inode_id, uint32_t mode);
Request make_create(InodeId parent_id, const std::string& name, uint32_t mode = kFileMode);
Request make_link(InodeId parent_id, const std::string& name, InodeId inode_id);
Request make_remove(InodeId parent_id, const std::string& name, bool is_directory = false);
Request make_rename(InodeId source_parent_id, const std::string& source_name,
                    InodeId destination_parent_id, const std::string& destination_name,
                    proto::RenameOperation::Mode mode = proto::RenameOperation::REPLACE);
Request make_recover(InodeId inode_id);
Request make_commit(InodeId inode_id, const std::vector<proto::Extent>& extents,
                    const Ranges& intent = {});
Request make_truncate(InodeId inode_id, uint64_t size);
Request make_acknowledgement(const proto::SessionEvent& revoke);
Request make_attribute_query_answer(const proto::SessionEvent& attribute_query, uint64_t size);
Request make_downgrade(InodeId inode_id, CapabilityBits retained_bits);
Request make_unpin(InodeId inode_id);
Request make_watermark(uint64_t chunk_watermark);

proto::ChunkId make_chunk_id(SessionId session_id, uint64_t sequence);
proto::Extent make_hole(uint64_t offset, uint32_t length);
proto::Extent make_inline_extent(uint64_t offset, const std::string& data);
// The whole of a chunk of `length` bytes.
proto::Extent make_chunk_extent(uint64_t offset, uint32_t length, const proto::ChunkId& chunk_id,
                                CopysetId copyset_id = 1);
ByteRanges make_ranges(const Ranges& ranges);
Ranges list_ranges(const ByteRanges& ranges);

}  // namespace capfs::files
