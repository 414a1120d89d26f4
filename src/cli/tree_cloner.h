#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <vector>

#include "base/ids.h"
#include "base/result.h"

namespace capfs {

// One attempt to clone a file or a tree within a mount, through system calls. It builds the clone
// under a temporary name, each inode on the shard of its original, so that they can share chunks.
class TreeCloner {
 public:
  // `source` is a name in the working directory, and `destination` is absolute. Neither has a
  // symbolic link.
  TreeCloner(std::filesystem::path source, std::filesystem::path destination);
  TreeCloner(const TreeCloner&) = delete;
  TreeCloner& operator=(const TreeCloner&) = delete;
  // Removes the temporary entries.
  ~TreeCloner();

  Result<void> build_clone();
  // True if an inode differs from what build_clone() has read. Otherwise all of them had that state
  // at one time: between the two calls.
  bool has_source_changed() const;
  // Fails if the destination exists.
  Result<void> publish_clone();

 private:
  struct Original {
    std::filesystem::path path;
    struct stat status{};
    uint64_t data_version = 0;
  };

  Result<void> save_and_verify_files();
  static Result<Original> read_original(const std::filesystem::path& path);
  // `parent_shard_id` is that of the directory of `target`.
  Result<void> clone_entry(const std::filesystem::path& source, const std::filesystem::path& target,
                           ShardId parent_shard_id);
  Result<void> clone_directory(const Original& original, const std::filesystem::path& target);
  // Creates the file in a temporary directory on the shard of `original`, and then moves it.
  Result<void> clone_remote_file(const Original& original, const std::filesystem::path& target);

  const std::filesystem::path source_;
  const std::filesystem::path destination_;
  const std::filesystem::path temporary_path_;
  const std::filesystem::path saved_path_;  // The clone has this name only for a moment.
  std::vector<Original> originals_;
  // The new directories, each after its subdirectories, with the status of their originals.
  std::vector<std::pair<std::filesystem::path, struct stat>> directories_;
  std::map<InodeId, std::filesystem::path> linked_clones_;  // By the original's inode.
  std::map<ShardId, std::filesystem::path> shard_directories_;
};

}  // namespace capfs
