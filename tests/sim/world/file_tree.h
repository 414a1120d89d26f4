#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "sim/world/file_content.h"
#include "sim/world/random.h"

namespace capfs::sim {

// What a power loss does to unsynced data and names.
enum class PowerLossMode : uint8_t {
  kRandom,  // Each change is independently kept, dropped or torn at sector boundaries.
  kDropUnsynced,
  kKeepUnsynced,
};

struct FileChange {
  enum class Kind : uint8_t { kWrite, kPunchHole, kTruncate };

  Kind kind;
  uint64_t offset;  // The new size for kTruncate.
  uint64_t hole_size = 0;
  Buffer data;
};

// A file or directory, in its visible state and its durable state.
struct FileNode {
  using EntryMap = std::map<std::string, std::shared_ptr<FileNode>, std::less<>>;

  void apply_change(FileChange change);
  void sync_content();
  // Returns a deep copy of the visible state, all of it durable.
  std::shared_ptr<FileNode> clone_tree() const;
  // Appends the visible files at or below this node to `files`.
  void collect_files(std::vector<FileNode*>& files);

  bool is_directory = false;
  EntryMap entries;
  EntryMap durable_entries;
  FileContent content;
  FileContent durable_content;
  std::deque<FileChange> unsynced_changes;
};

// Binds `name` in `directory` to `node`, or removes it if `node` is null.
struct NameChange {
  std::shared_ptr<FileNode> directory;
  std::string name;
  std::shared_ptr<FileNode> node;
};

// A directory tree that tracks which names are durable. Operations on different names become
// durable in any order; those on the same name, in the order of execution.
class FileTree {
 public:
  explicit FileTree(std::shared_ptr<FileNode> root) : root_(std::move(root)) {}

  const std::shared_ptr<FileNode>& get_root() const { return root_; }
  // The `changes` are atomic with respect to a power loss.
  void apply_name_changes(std::vector<NameChange> changes);
  void sync_directory(const FileNode& directory);
  void apply_power_loss(PowerLossMode mode, Random& random);

 private:
  std::shared_ptr<FileNode> root_;
  std::vector<std::vector<NameChange>> unsynced_operations_;
};

}  // namespace capfs::sim
