#pragma once

#include "base/ids.h"

namespace capfs {

// A file for which a session had a write intent only because of cached pages, none of them dirty.
// The end of that session has lost no write of it.
struct SyncedFile {
  InodeId inode_id = 0;
  SessionId session_id = 0;
};

}  // namespace capfs
