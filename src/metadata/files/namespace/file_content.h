#pragma once

// Reads and changes the size, extents and incomplete ranges of regular files.

#include "metadata/files/namespace/namespace_store.h"
#include "protocol/range_set.h"

namespace capfs::files {

// Fails with kInvalidArgument unless the nanoseconds are below one second.
Result<proto::FileTime> validate_time(const proto::FileTime& time);

// Turns Attributes::has_untracked_writes into an incomplete range for the whole file.
void record_untracked_loss(proto::Attributes& inode);

// Makes the end of file incomplete, because its creator has not closed the write-once file.
void record_unfinished_end(proto::Attributes& inode);

// Accepts the holes of a complete file as its content, except those of an unfinished flush.
void accept_holes(proto::Attributes& inode);

// Validates and applies the untrusted `commit` of a session, except for storing its intent. A
// failure changes nothing. The caller has checked the capability.
Result<proto::Attributes> apply_commit(NamespaceStore& store, SessionId session_id,
                                       uint64_t chunk_watermark,
                                       const proto::CommitOperation& commit,
                                       uint32_t format_version);

// The same for a `commit` to `inode` whose extents are valid, and have live or committable chunks.
Result<proto::Attributes> apply_valid_commit(NamespaceStore& store, proto::Attributes inode,
                                             const proto::CommitOperation& commit,
                                             uint32_t format_version);

// Keeps at most kMaxIncompleteRanges ranges, by merging.
void add_incomplete_ranges(const RangeSet& ranges, proto::Attributes& inode);

// Returns nullopt if the serialized page would exceed `max_bytes`. Requires a page below
// kMaxFileSize.
std::optional<proto::ExtentPage> read_extent_page(const NamespaceStore& store,
                                                  const proto::Attributes& inode,
                                                  uint64_t page_index, size_t max_bytes);

}  // namespace capfs::files
