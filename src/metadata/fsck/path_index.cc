#include "metadata/fsck/path_index.h"

#include "base/text.h"

namespace capfs {

std::string PathIndex::describe_inode(InodeId inode_id) const {
  std::string description = fmt::format("inode_id={}", inode_id);
  for (auto [link, end] = links_.equal_range(inode_id); link != end; ++link) {
    if (const std::optional<std::string> path = find_path(link->second))
      description += fmt::format(" path=\"{}\"", escape_bytes(*path));
  }
  return description;
}

// A directory that moved during the scan has no entry or two, or is in a cycle.
std::optional<std::string> PathIndex::find_path(const Link& link) const {
  std::string path = "/" + link.name;
  InodeId parent_id = link.parent_id;
  for (size_t depth = 0; parent_id != kRootInodeId; ++depth) {
    if (depth == links_.size() || links_.count(parent_id) != 1) return std::nullopt;
    const Link& parent = links_.find(parent_id)->second;
    path.insert(0, "/" + parent.name);
    parent_id = parent.parent_id;
  }
  return path;
}

}  // namespace capfs
