#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/inode_table.h"

namespace capfs {

// Remembers the names whose files other clients have replaced or overwritten. Releasing those files
// when they are idle keeps the next writer from waiting for this client's lease after a pause or a
// power loss. See journal/dead-holders.md.
class ReplacementPredictor {
 public:
  struct Release {
    InodePointer inode;
    CapabilityBits bits;
  };

  ReplacementPredictor(EventLoop& loop, const InodeTable& inodes) : loop_(loop), inodes_(inodes) {}

  // Call at a revoke of kCache, while the inode's entries are still cached.
  void record_revoke(const CachedInode& inode);
  // Returns the bits that a replacement of an idle file with such a name would have to revoke.
  std::vector<Release> take_idle_releases();

 private:
  struct NameHistory {
    TimePoint expiry_time;
    // The inode ID and the data version at the last release.
    std::pair<InodeId, uint64_t> released_content{};
  };

  EventLoop& loop_;
  const InodeTable& inodes_;
  std::map<std::pair<InodeId, std::string>, NameHistory> histories_;  // By parent and name.
};

}  // namespace capfs
