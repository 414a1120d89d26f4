#pragma once

// After the reply to fallocate(), the kernel zeroes cached pages without making
// them dirty. It first waits for a page's write-back, so an unanswered WRITE shows which of the two
// comes first. See journal/mapped-pages.md.

#include "fuse/handlers/mount_context.h"

namespace capfs::fuse {

// Call for the WRITE of dirty pages. Resumes when it may be answered. Zeroes the bytes of `write`
// that a running fallocate() will still zero in the pages, so that the file equals the mapping.
Task<> apply_late_zeroing(const MountContext* context, NodePointer node, WriteRequest* write);

// True while a read of the file could see zeros that a later load from a mapping does not.
inline bool may_differ_from_pages(const Node& node) {
  const auto& call = node.size_state.answered_call;
  return node.pages.running_removal_count > 0 || (call && call->has_discarded_store);
}

}  // namespace capfs::fuse
