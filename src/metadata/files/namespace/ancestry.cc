#include "metadata/files/namespace/ancestry.h"

#include <set>

#include "base/text.h"
#include "rpc/access_scope.h"

namespace capfs::files {
namespace {

// Tests whether `directory` or one of its ancestors satisfies `predicate`.
template <typename Predicate>
Result<bool> has_ancestor(const NamespaceView& store, proto::Attributes directory,
                          Predicate predicate) {
  std::set<InodeId> visited_ids;
  while (!predicate(directory)) {
    if (directory.inode_id() == kRootInodeId) return false;
    // Records that were read from several shards at different times may show a cycle.
    if (!visited_ids.insert(directory.inode_id()).second) {
      return make_error(ErrorCode::kCorrupt, "inode_id={} is in a cycle of directories",
                        directory.inode_id());
    }
    CAPFS_ASSIGN_OR_RETURN(directory, store.get_inode(directory.parent_id()));
  }
  return true;
}

}  // namespace

Result<bool> is_in_subtree(const NamespaceView& store, proto::Attributes directory,
                           InodeId ancestor_id) {
  return has_ancestor(store, std::move(directory), [ancestor_id](const proto::Attributes& inode) {
    return inode.inode_id() == ancestor_id;
  });
}

Result<void> check_outside_trash(const NamespaceView& store, const proto::Attributes& directory) {
  CAPFS_ASSIGN_OR_RETURN(const bool is_in_trash,
                         has_ancestor(store, directory, [](const proto::Attributes& inode) {
                           return inode.trashed_link_count() > 0;
                         }));
  if (!is_in_trash) return {};
  return make_error(ErrorCode::kNotFound, "inode_id={} is in a removed tree", directory.inode_id());
}

Result<void> check_required_path(const NamespaceView& store, const proto::RemoveOperation& remove) {
  if (remove.required_path().empty()) return {};
  // The plan freezes a removed directory, which may be a component of the path.
  if (remove.is_directory()) {
    return make_error(ErrorCode::kInvalidArgument, "required_path is only for non-directories");
  }
  const auto make_failure = [&remove] {
    return make_error(ErrorCode::kBusy, "parent_id={} is not below required_path=\"{}\"",
                      remove.parent_id(), escape_bytes(remove.required_path()));
  };
  InodeId ancestor_id = kRootInodeId;
  for (const std::string& name : split_path(remove.required_path())) {
    CAPFS_RETURN_IF_ERROR(store.get_inode(ancestor_id));  // Fails if another shard has it.
    const std::optional<proto::DirectoryEntry> entry = store.find_entry(ancestor_id, name);
    if (!entry) return make_failure();
    ancestor_id = entry->inode_id();
  }
  CAPFS_ASSIGN_OR_RETURN(proto::Attributes parent, store.get_inode(remove.parent_id()));
  CAPFS_ASSIGN_OR_RETURN(const bool is_below, is_in_subtree(store, std::move(parent), ancestor_id));
  if (!is_below) return make_failure();
  return {};
}

}  // namespace capfs::files
