#pragma once

#include <string>
#include <vector>

#include "client/inode_table.h"

namespace capfs {

// Detects another client that removes a directory's entries in name order, as rm -r does. Releasing
// the remaining ones saves that client a revoke for each. See journal/sibling-prefetch.md.
class RemovalPredictor {
 public:
  RemovalPredictor(EventLoop& loop, const InodeTable& inodes) : loop_(loop), inodes_(inodes) {}

  // Call at a revoke of kName, while the entry is still cached. Returns the unused files that will
  // probably be removed next.
  std::vector<InodePointer> predict_removals(const CachedInode& revoked_inode);

 private:
  EventLoop& loop_;
  const InodeTable& inodes_;
  // The entry of the previous revoke, which counts until the deadline.
  std::pair<InodeId, std::string> last_entry_;
  TimePoint last_entry_deadline_;
};

}  // namespace capfs
