#pragma once

#include <map>
#include <string>

#include "metadata/access/record_reader.h"

namespace capfs::files {

// How long a directory still counts as inside a subtree after it has been moved out.
inline constexpr Duration kSubtreeCacheDuration = 1s;

// Decides whether a directory is in a subtree, by walking up its ancestors on whichever shards they
// are. Every `subtree` and `path` is normalized. See journal/subtrees-and-revocation.md.
class SubtreeChecker {
 public:
  SubtreeChecker(EventLoop& loop, RecordReader& records) : loop_(loop), records_(records) {}

  // Fails with kNotFound or kNotDirectory.
  Task<Result<InodeId>> resolve_directory(std::string path);
  // Fails with kPermissionDenied if the inode is no directory in `subtree`, or with kStaleInode.
  Task<Result<void>> check_directory(std::string subtree, InodeId directory_id);

 private:
  Task<Result<void>> walk_ancestors(std::string subtree, InodeId directory_id);
  std::optional<TimePoint> find_expiry_time(const std::string& subtree, InodeId directory_id) const;
  void add_to_cache(const std::string& subtree, InodeId directory_id, TimePoint expiry_time);

  EventLoop& loop_;
  RecordReader& records_;
  // The directories that are known to be in a subtree. A refusal is never cached.
  std::map<std::string, std::map<InodeId, TimePoint>> expiry_times_;
  size_t cached_count_ = 0;
};

}  // namespace capfs::files
