#include "metadata/fsck/path_index.h"

#include <algorithm>
#include <span>

#include "base/text.h"
#include "protocol/trash.h"

namespace capfs {
namespace {

// Returns the path of `names`, with the name from before the removal for each trash name.
std::string join_original_names(std::span<const std::string_view> names) {
  std::string path;
  for (const std::string_view name : names) {
    path += '/';
    path += is_trash_name(name) ? get_original_name(name) : name;
  }
  return path;
}

// The former path of a file in the trash may name another file by now, which must not be removed.
std::string describe_path(std::span<const std::string_view> names) {
  const std::string path = escape_bytes(join_original_names(names));
  const auto trash_entry = std::ranges::find_if(names, is_trash_name);
  if (trash_entry == names.end()) return fmt::format(" path=\"{}\"", path);
  return fmt::format(" removed_file=\"{}\" trash_entry=\"{}\" (see `capfs trash purge`)", path,
                     escape_bytes(join_original_names({names.begin(), trash_entry + 1})));
}

}  // namespace

std::string PathIndex::describe_inode(InodeId inode_id) const {
  std::string description = fmt::format("inode_id={}", inode_id);
  for (auto [link, end] = links_.equal_range(inode_id); link != end; ++link) {
    if (const auto names = find_path(link->second)) description += describe_path(*names);
  }
  return description;
}

// A directory that moved during the scan has no entry or two, or is in a cycle.
std::optional<std::vector<std::string_view>> PathIndex::find_path(const Link& link) const {
  std::vector<std::string_view> names{link.name};
  InodeId parent_id = link.parent_id;
  for (size_t depth = 0; parent_id != kRootInodeId; ++depth) {
    if (depth == links_.size() || links_.count(parent_id) != 1) return std::nullopt;
    const Link& parent = links_.find(parent_id)->second;
    names.push_back(parent.name);
    parent_id = parent.parent_id;
  }
  std::ranges::reverse(names);
  return names;
}

}  // namespace capfs
