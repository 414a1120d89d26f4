#pragma once

#include <functional>
#include <utility>

#include "client/inode_table.h"

namespace capfs {

// Returns the range that must fail for readers if a write of [begin, end) is lost from a file of
// `file_size`. A write that extends the file also loses the hole before it and the end of file.
std::pair<uint64_t, uint64_t> get_affected_range(uint64_t begin, uint64_t end, uint64_t file_size);

// Appends a commit that replaces the inode's write intent with `intent`, coarsened to the
// protocol's limit. The intent counts as reduced from this moment, and as widened from the reply.
// `handle_success` runs while the reply is processed. A refused commit ends the session, which
// turns the logged intents into incomplete ranges.
Task<Result<proto::OperationReply>> submit_commit(
    const InodePointer& inode, proto::CommitOperation commit, RangeSet intent,
    std::function<void(const proto::OperationReply&)> handle_success = {});

// Leaves `operation` to the next commit and returns true, if its loss would make the whole file
// incomplete and the shard cannot refuse it. `now` becomes the change time.
bool buffer_attribute_change(CachedInode& inode, const proto::SetAttributesOperation& operation,
                             const proto::FileTime& now);
// Appends a commit if such a change has not been sent yet.
void send_attribute_change(const InodePointer& inode);
// Appends a commit if the modification time of a buffered write has not been sent yet.
void send_modification_time(const InodePointer& inode);

// Returns true if the logged intent covers a write of [begin, end).
bool is_covered_by_intent(const CachedInode& inode, uint64_t begin, uint64_t end);

// Requests an intent that covers [begin, end), widened so that a sequential writer asks once, and
// resumes when the inode has changed. Requires kWrite. The caller checks again.
Task<> widen_intent(InodePointer inode, uint64_t begin, uint64_t end);

// Drops the extents and the buffered writes beyond `size`.
void discard_content(CachedInode& inode, uint64_t size);
// Lets the shard execute another client's waiting truncation, and applies it to the buffered
// writes. Requires that all bits are suspended. Returns false if no truncation was executed.
Task<bool> serve_truncation(InodeTable* inodes, InodePointer inode);

// Asks the shard whether a truncation or a cross-shard removal waits for the file. The reply also
// updates its link count.
Task<bool> query_blocked_change(InodePointer inode);

// Asks the shard whether another client may have the file open. Returns true after an error.
Task<bool> query_other_pins(InodePointer inode);

}  // namespace capfs
