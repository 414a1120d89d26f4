#pragma once

// A writer's answer to the attribute query of another client.

#include "client/inode_table.h"

namespace capfs {

void answer_attribute_query(const InodePointer& inode, uint64_t event_sequence);

// True if a small new file is closed, and its releasing commit follows a short upload.
bool is_release_imminent(const CachedInode& inode);

// Answers after that commit or a timeout. The commit gives the waiting clients the shared bits, so
// their open() needs no Acquire. See journal/handoff-round-trips.md.
Task<> answer_after_release(EventLoop* loop, InodePointer inode, uint64_t event_sequence);

}  // namespace capfs
