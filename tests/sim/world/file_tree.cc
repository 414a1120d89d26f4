#include "sim/world/file_tree.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

namespace capfs::sim {
namespace {

constexpr uint64_t kSectorSize = 512;
// Older changes become durable, as through background write-back. This bounds the memory of a
// file that is never synced.
constexpr size_t kMaxUnsyncedChangeCount = 1024;

class NameSet {
 public:
  void insert_all(const std::vector<NameChange>& changes) {
    for (const NameChange& change : changes) names_.emplace(change.directory.get(), change.name);
  }
  bool contains_any(const std::vector<NameChange>& changes) const {
    return std::ranges::any_of(changes, [&](const NameChange& change) {
      return names_.contains({change.directory.get(), change.name});
    });
  }

 private:
  std::set<std::pair<const FileNode*, std::string>> names_;
};

void apply_to_content(const FileChange& change, FileContent& content) {
  switch (change.kind) {
    case FileChange::Kind::kWrite:
      content.write(change.offset, change.data);
      break;
    case FileChange::Kind::kPunchHole:
      content.punch_hole(change.offset, change.hole_size);
      break;
    case FileChange::Kind::kTruncate:
      content.truncate(change.offset);
      break;
  }
}

void apply_to_entries(const std::vector<NameChange>& changes, FileNode::EntryMap FileNode::* map) {
  for (const NameChange& change : changes) {
    FileNode::EntryMap& entries = (*change.directory).*map;
    if (change.node) {
      entries[change.name] = change.node;
    } else {
      entries.erase(change.name);
    }
  }
}

// Keeps random runs of the sectors of `change`. The file may grow without the new data.
void apply_torn_write(const FileChange& change, FileContent& content, Random& random) {
  const uint64_t end = change.offset + change.data.size();
  const uint64_t max_sector_count = 1 + (change.data.size() / kSectorSize / 2);
  for (uint64_t offset = change.offset; offset < end;) {
    const uint64_t sector_count = random.generate_between(1, max_sector_count);
    const uint64_t run_end = std::min(end, ((offset / kSectorSize) + sector_count) * kSectorSize);
    if (random.generate_bool(0.5)) {
      content.write(offset, change.data.slice(offset - change.offset, run_end - offset));
    }
    offset = run_end;
  }
  if (content.get_size() < end && random.generate_bool(0.5)) content.truncate(end);
}

void revert_to_durable_state(FileNode& node, double keep_probability, bool can_tear,
                             Random& random) {
  for (const FileChange& change : node.unsynced_changes) {
    if (random.generate_bool(keep_probability)) {
      apply_to_content(change, node.durable_content);
    } else if (can_tear && change.kind == FileChange::Kind::kWrite && random.generate_bool(0.5)) {
      apply_torn_write(change, node.durable_content, random);
    }
  }
  node.unsynced_changes.clear();
  node.content = node.durable_content;
  node.entries = node.durable_entries;
  for (const auto& [name, child] : node.entries) {
    revert_to_durable_state(*child, keep_probability, can_tear, random);
  }
}

}  // namespace

void FileNode::apply_change(FileChange change) {
  apply_to_content(change, content);
  unsynced_changes.push_back(std::move(change));
  if (unsynced_changes.size() > kMaxUnsyncedChangeCount) {
    apply_to_content(unsynced_changes.front(), durable_content);
    unsynced_changes.pop_front();
  }
}

void FileNode::sync_content() {
  for (const FileChange& change : unsynced_changes) apply_to_content(change, durable_content);
  unsynced_changes.clear();
}

std::shared_ptr<FileNode> FileNode::clone_tree() const {
  auto copy = std::make_shared<FileNode>();
  copy->is_directory = is_directory;
  copy->content = content;
  copy->durable_content = content;
  for (const auto& [name, child] : entries) copy->entries[name] = child->clone_tree();
  copy->durable_entries = copy->entries;
  return copy;
}

void FileNode::collect_files(std::vector<FileNode*>& files) {
  if (!is_directory) files.push_back(this);
  for (const auto& [name, child] : entries) child->collect_files(files);
}

void FileTree::apply_name_changes(std::vector<NameChange> changes) {
  apply_to_entries(changes, &FileNode::entries);
  unsynced_operations_.push_back(std::move(changes));
}

void FileTree::sync_directory(const FileNode& directory) {
  // A rename across directories also makes the earlier operations on its other name durable.
  NameSet synced_names;
  std::vector<std::vector<NameChange>> synced_operations;
  for (std::vector<NameChange>& changes : std::views::reverse(unsynced_operations_)) {
    if (changes.front().directory.get() == &directory ||
        changes.back().directory.get() == &directory || synced_names.contains_any(changes)) {
      synced_names.insert_all(changes);
      synced_operations.push_back(std::exchange(changes, {}));
    }
  }
  std::erase_if(unsynced_operations_, [](const auto& changes) { return changes.empty(); });
  for (const std::vector<NameChange>& changes : std::views::reverse(synced_operations)) {
    apply_to_entries(changes, &FileNode::durable_entries);
  }
}

void FileTree::apply_power_loss(PowerLossMode mode, Random& random) {
  double keep_probability = mode == PowerLossMode::kKeepUnsynced ? 1 : 0;
  if (mode == PowerLossMode::kRandom) {
    keep_probability = static_cast<double>(random.generate_between(5, 95)) / 100;
  }
  NameSet dropped_names;
  for (const std::vector<NameChange>& changes : std::exchange(unsynced_operations_, {})) {
    if (!dropped_names.contains_any(changes) && random.generate_bool(keep_probability)) {
      apply_to_entries(changes, &FileNode::durable_entries);
    } else {
      dropped_names.insert_all(changes);
    }
  }
  revert_to_durable_state(*root_, keep_probability, mode == PowerLossMode::kRandom, random);
}

}  // namespace capfs::sim
