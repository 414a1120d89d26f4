#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/async.h"
#include "client/client.h"

namespace capfs {

// Searches the directories that a client may read for the links of files, breadth-first from
// `directory_id` and in both directions. All calls share one search. `client` must outlive it.
class LinkFinder {
 public:
  LinkFinder(EventLoop& loop, Client& client, InodeId directory_id)
      : client_(client), mutex_(loop, 1), queued_ids_{directory_id}, visited_ids_{directory_id} {}

  // Looks up a link of `inode_id`, which gives the client a LinkHint. False if it finds none.
  Task<bool> look_up_link(InodeId inode_id);

 private:
  struct Link {
    InodeId parent_id = 0;
    std::string name;
  };

  bool is_full() const;
  void add_directory(InodeId directory_id);
  Task<Result<void>> scan_directory(InodeId directory_id);

  Client& client_;
  Semaphore mutex_;
  std::deque<InodeId> queued_ids_;
  std::set<InodeId> visited_ids_;
  std::map<InodeId, Link> links_;
};

}  // namespace capfs
