#include "metadata/access/subtree_checker.h"

#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "base/text.h"

namespace capfs::files {
namespace {

constexpr size_t kMaxCachedDirectoryCount = 262144;

}  // namespace

Task<Result<InodeId>> SubtreeChecker::resolve_directory(std::string path) {
  InodeId directory_id = kRootInodeId;
  for (const std::string& name : split_path(path)) {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto entry, co_await records_.read_entry(directory_id, name));
    if (!S_ISDIR(entry.type())) {
      const bool is_absent = entry.inode_id() == 0;
      co_return make_error(is_absent ? ErrorCode::kNotFound : ErrorCode::kNotDirectory,
                           R"("{}" in the path "{}" {})", escape_bytes(name), escape_bytes(path),
                           is_absent ? "does not exist" : "is not a directory");
    }
    directory_id = entry.inode_id();
  }
  co_return directory_id;
}

Task<Result<void>> SubtreeChecker::check_directory(std::string subtree, InodeId directory_id) {
  if (subtree.empty() || find_expiry_time(subtree, directory_id)) co_return {};
  Result<void> result = co_await walk_ancestors(subtree, directory_id);
  // The walk is not atomic: an ancestor may have been removed after its child was moved away.
  if (has_error(result, ErrorCode::kStaleInode)) {
    result = co_await walk_ancestors(std::move(subtree), directory_id);
  }
  co_return result;
}

Task<Result<void>> SubtreeChecker::walk_ancestors(std::string subtree, InodeId directory_id) {
  TimePoint expiry_time = loop_.get_time() + kSubtreeCacheDuration;
  const auto make_refusal = [&] {
    return make_error(ErrorCode::kPermissionDenied,
                      R"(inode_id={} is outside the certificate's subtree "{}")", directory_id,
                      escape_bytes(subtree));
  };
  std::set<InodeId> visited_ids;
  std::optional<TimePoint> cached_time;
  // The subtree's path is resolved only if the walk meets no cached directory.
  std::vector<InodeId> ancestor_ids;
  for (InodeId inode_id = directory_id;
       inode_id != kRootInodeId && !cached_time && visited_ids.insert(inode_id).second;) {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto inode, co_await records_.read_inode(inode_id));
    if (!S_ISDIR(inode.mode())) co_return make_refusal();
    ancestor_ids.push_back(inode_id);
    inode_id = inode.parent_id();
    cached_time = find_expiry_time(subtree, inode_id);
  }
  if (cached_time) {
    expiry_time = std::min(expiry_time, *cached_time);
  } else {
    const Result<InodeId> root_id = co_await resolve_directory(subtree);
    if (has_error(root_id, ErrorCode::kOverloaded)) co_return tl::unexpected(root_id.error());
    const auto root = std::ranges::find(ancestor_ids, root_id.value_or(0));
    if (root == ancestor_ids.end()) co_return make_refusal();
    ancestor_ids.erase(root + 1, ancestor_ids.end());
  }
  for (const InodeId inode_id : ancestor_ids) add_to_cache(subtree, inode_id, expiry_time);
  co_return {};
}

std::optional<TimePoint> SubtreeChecker::find_expiry_time(const std::string& subtree,
                                                          InodeId directory_id) const {
  const auto directories = expiry_times_.find(subtree);
  if (directories == expiry_times_.end()) return std::nullopt;
  const auto entry = directories->second.find(directory_id);
  if (entry == directories->second.end() || entry->second <= loop_.get_time()) return std::nullopt;
  return entry->second;
}

void SubtreeChecker::add_to_cache(const std::string& subtree, InodeId directory_id,
                                  TimePoint expiry_time) {
  if (cached_count_ >= kMaxCachedDirectoryCount) {
    expiry_times_.clear();
    cached_count_ = 0;
  }
  if (expiry_times_[subtree].insert_or_assign(directory_id, expiry_time).second) ++cached_count_;
}

}  // namespace capfs::files
