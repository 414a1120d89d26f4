#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/types.pb.h"

namespace capfs {

// Finds the paths of inodes from their entries and those of their ancestors.
class PathIndex {
 public:
  void add_entry(InodeId parent_id, const proto::DirectoryEntry& entry) {
    links_.emplace(entry.inode_id(), Link{parent_id, entry.name()});
  }
  // Returns the inode's ID and each of its paths, as text. An unlinked file has no path,
  // and a link in the trash is described by its former path and its outermost trash entry.
  std::string describe_inode(InodeId inode_id) const;

 private:
  struct Link {
    InodeId parent_id = 0;
    std::string name;
  };

  // Returns the names from the root to `link`.
  std::optional<std::vector<std::string_view>> find_path(const Link& link) const;

  std::multimap<InodeId, Link> links_;
};

}  // namespace capfs
