#include "sim/world/disk.h"

#include <algorithm>
#include <cerrno>

#include "base/check.h"

namespace capfs::sim {
namespace {

std::shared_ptr<FileNode> make_node(bool is_directory) {
  auto node = std::make_shared<FileNode>();
  node->is_directory = is_directory;
  return node;
}

tl::unexpected<Error> make_disk_error(int error_number, std::string_view path) {
  return make_system_error(error_number, fmt::format("simulated disk: path={}", path));
}

}  // namespace

class SimulatedDisk::File final : public DiskFile {
 public:
  File(SimulatedDisk& disk, std::string path, std::shared_ptr<FileNode> node)
      : disk_(disk),
        path_(std::move(path)),
        node_(std::move(node)),
        mount_epoch_(disk.mount_epoch_) {}

  Result<Buffer> read(uint64_t offset, size_t size) override {
    CAPFS_RETURN_IF_ERROR(begin_operation(disk_.conditions_.read_error_rate));
    Buffer data = node_->content.read(offset, size);
    disk_.statistics_.read_bytes += data.size();
    return data;
  }

  Result<void> write(uint64_t offset, std::span<const std::string_view> parts) override {
    CAPFS_RETURN_IF_ERROR(begin_operation(0));
    size_t size = 0;
    for (const std::string_view part : parts) size += part.size();
    if (size == 0) return {};
    if (!disk_.has_space(size - node_->content.count_stored_bytes(offset, size))) {
      return make_disk_error(ENOSPC, path_);
    }
    Buffer data = Buffer::allocate(size);
    char* output = data.get_mutable_data();
    for (const std::string_view part : parts)
      output = std::copy_n(part.data(), part.size(), output);
    const bool has_failed = disk_.random_.generate_bool(disk_.conditions_.write_error_rate);
    if (has_failed) data = data.slice(0, disk_.random_.generate_between(0, size));
    disk_.statistics_.written_bytes += data.size();
    node_->apply_change({.kind = FileChange::Kind::kWrite, .offset = offset, .data = data});
    if (has_failed) return make_disk_error(EIO, path_);
    return {};
  }

  Result<void> sync() override {
    CAPFS_RETURN_IF_ERROR(begin_operation(0));
    ++disk_.statistics_.sync_count;
    if (disk_.random_.generate_bool(disk_.conditions_.sync_error_rate)) {
      std::erase_if(node_->unsynced_changes, [&](const FileChange& change) {
        return change.kind == FileChange::Kind::kWrite && disk_.random_.generate_bool(0.5);
      });
      return make_disk_error(EIO, path_);
    }
    node_->sync_content();
    return {};
  }

  Result<void> truncate(uint64_t size) override {
    return apply_change({.kind = FileChange::Kind::kTruncate, .offset = size});
  }

  Result<void> punch_hole(uint64_t offset, uint64_t size) override {
    return apply_change(
        {.kind = FileChange::Kind::kPunchHole, .offset = offset, .hole_size = size});
  }

  Result<uint64_t> get_size() override {
    CAPFS_RETURN_IF_ERROR(begin_operation(0));
    return node_->content.get_size();
  }

 private:
  Result<void> begin_operation(double error_rate) {
    CAPFS_RETURN_IF_ERROR(disk_.begin_operation(path_, error_rate));
    if (mount_epoch_ != disk_.mount_epoch_) return make_disk_error(EIO, path_);
    return {};
  }

  Result<void> apply_change(FileChange change) {
    CAPFS_RETURN_IF_ERROR(begin_operation(disk_.conditions_.write_error_rate));
    node_->apply_change(std::move(change));
    return {};
  }

  SimulatedDisk& disk_;
  std::string path_;
  std::shared_ptr<FileNode> node_;
  uint64_t mount_epoch_;
};

SimulatedDisk::SimulatedDisk(Random& random) : random_(random), tree_(make_node(true)) {}

Result<void> SimulatedDisk::begin_operation(std::string_view path, double error_rate) {
  if (trigger_handler_ && statistics_.operation_count == trigger_operation_count_) {
    std::exchange(trigger_handler_, nullptr)();
  }
  ++statistics_.operation_count;
  if (conditions_.operation_delay.maximum > 0ns) {
    accumulated_delay_ += random_.generate_duration(conditions_.operation_delay);
  }
  if (!is_online_ || random_.generate_bool(error_rate)) return make_disk_error(EIO, path);
  return {};
}

Result<std::shared_ptr<FileNode>> SimulatedDisk::find_node(std::string_view path) const {
  if (path.empty()) return tree_.get_root();
  CAPFS_ASSIGN_OR_RETURN(NameChange binding, find_binding(path));
  if (!binding.node) return make_disk_error(ENOENT, path);
  return std::move(binding.node);
}

Result<std::shared_ptr<FileNode>> SimulatedDisk::find_directory(std::string_view path) const {
  CAPFS_ASSIGN_OR_RETURN(auto node, find_node(path));
  if (!node->is_directory) return make_disk_error(ENOTDIR, path);
  return node;
}

Result<NameChange> SimulatedDisk::find_binding(std::string_view path) const {
  const size_t separator = path.rfind('/');
  const bool is_nested = separator != std::string_view::npos;
  NameChange binding{.name = std::string(is_nested ? path.substr(separator + 1) : path)};
  if (binding.name.empty()) return make_disk_error(EINVAL, path);
  CAPFS_ASSIGN_OR_RETURN(binding.directory,
                         find_directory(path.substr(0, is_nested ? separator : 0)));
  const auto entry = binding.directory->entries.find(binding.name);
  if (entry != binding.directory->entries.end()) binding.node = entry->second;
  return binding;
}

Result<std::shared_ptr<DiskFile>> SimulatedDisk::open_file(const std::string& path, OpenMode mode) {
  const bool must_exist = mode == OpenMode::kReadOnly || mode == OpenMode::kExisting;
  CAPFS_RETURN_IF_ERROR(begin_operation(
      path, must_exist ? conditions_.read_error_rate : conditions_.write_error_rate));
  CAPFS_ASSIGN_OR_RETURN(NameChange binding, find_binding(path));
  if (!binding.node) {
    if (must_exist) return make_disk_error(ENOENT, path);
    binding.node = make_node(false);
    tree_.apply_name_changes({binding});
  } else if (binding.node->is_directory) {
    return make_disk_error(EISDIR, path);
  } else if (mode == OpenMode::kCreateEmpty) {
    binding.node->apply_change({.kind = FileChange::Kind::kTruncate, .offset = 0});
  }
  return std::make_shared<File>(*this, path, binding.node);
}

Result<void> SimulatedDisk::create_directory(const std::string& path) {
  CAPFS_RETURN_IF_ERROR(begin_operation(path, conditions_.write_error_rate));
  if (path.empty()) return {};
  CAPFS_ASSIGN_OR_RETURN(NameChange binding, find_binding(path));
  if (!binding.node) {
    binding.node = make_node(true);
    tree_.apply_name_changes({binding});
  }
  if (!binding.node->is_directory) return make_disk_error(EEXIST, path);
  return {};
}

Result<std::vector<std::string>> SimulatedDisk::list_directory(const std::string& path) {
  CAPFS_RETURN_IF_ERROR(begin_operation(path, conditions_.read_error_rate));
  CAPFS_ASSIGN_OR_RETURN(const auto directory, find_directory(path));
  std::vector<std::string> names;
  for (const auto& [name, node] : directory->entries) names.push_back(name);
  return names;
}

Result<void> SimulatedDisk::remove(const std::string& path) {
  CAPFS_RETURN_IF_ERROR(begin_operation(path, conditions_.write_error_rate));
  CAPFS_ASSIGN_OR_RETURN(NameChange binding, find_binding(path));
  if (!binding.node) return make_disk_error(ENOENT, path);
  if (!binding.node->entries.empty()) return make_disk_error(ENOTEMPTY, path);
  binding.node = nullptr;
  tree_.apply_name_changes({binding});
  return {};
}

Result<void> SimulatedDisk::rename(const std::string& source, const std::string& destination) {
  CAPFS_RETURN_IF_ERROR(begin_operation(source, conditions_.write_error_rate));
  CAPFS_ASSIGN_OR_RETURN(NameChange removal, find_binding(source));
  CAPFS_ASSIGN_OR_RETURN(NameChange addition, find_binding(destination));
  if (!removal.node) return make_disk_error(ENOENT, source);
  if (removal.node == addition.node) return {};
  if (destination.starts_with(source + "/")) return make_disk_error(EINVAL, destination);
  if (addition.node) {
    if (addition.node->is_directory != removal.node->is_directory) {
      return make_disk_error(addition.node->is_directory ? EISDIR : ENOTDIR, destination);
    }
    if (!addition.node->entries.empty()) return make_disk_error(ENOTEMPTY, destination);
  }
  addition.node = std::exchange(removal.node, nullptr);
  tree_.apply_name_changes({removal, addition});
  return {};
}

Result<void> SimulatedDisk::sync_directory(const std::string& path) {
  CAPFS_RETURN_IF_ERROR(begin_operation(path, conditions_.sync_error_rate));
  CAPFS_ASSIGN_OR_RETURN(const auto directory, find_directory(path));
  ++statistics_.sync_count;
  tree_.sync_directory(*directory);
  return {};
}

Result<DiskSpace> SimulatedDisk::get_space() {
  CAPFS_RETURN_IF_ERROR(begin_operation("", 0));
  const uint64_t capacity = conditions_.capacity_bytes;
  return DiskSpace{capacity, capacity - std::min(capacity, get_used_bytes())};
}

uint64_t SimulatedDisk::get_used_bytes() const {
  std::vector<FileNode*> files;
  tree_.get_root()->collect_files(files);
  uint64_t used_bytes = 0;
  for (const FileNode* file : files) used_bytes += file->content.get_stored_bytes();
  return used_bytes;
}

bool SimulatedDisk::has_space(uint64_t byte_count) const {
  // The first bound avoids a walk of the tree on a disk that cannot be full.
  return restored_bytes_ + statistics_.written_bytes + byte_count <= conditions_.capacity_bytes ||
         byte_count == 0 || get_used_bytes() + byte_count <= conditions_.capacity_bytes;
}

bool SimulatedDisk::generate_store_miss() {
  return conditions_.store_miss_rate > 0 && random_.generate_bool(conditions_.store_miss_rate);
}

Result<void> SimulatedDisk::serve_store_miss(StoreAccess access) {
  constexpr std::string_view kPath = "store";
  // Offloaded work runs at one instant. A sum over its accesses would outlast the end of the stall.
  accumulated_delay_ = std::max(accumulated_delay_, conditions_.store_miss_delay);
  if (access == StoreAccess::kRead) return begin_operation(kPath, conditions_.read_error_rate);
  if (!has_space(4 * kKiB)) return make_disk_error(ENOSPC, kPath);
  return begin_operation(kPath, conditions_.write_error_rate);
}

void SimulatedDisk::flip_node_bit(FileNode& node, uint64_t offset) {
  Buffer byte = node.content.read(offset, 1);
  CAPFS_CHECK(byte.size() == 1, "offset={} file_size={}", offset, node.content.get_size());
  *reinterpret_cast<uint8_t*>(byte.get_mutable_data()) ^= 1U << random_.generate_below(8);
  if (offset < node.durable_content.get_size()) node.durable_content.write(offset, byte);
  node.apply_change({.kind = FileChange::Kind::kWrite, .offset = offset, .data = byte});
}

void SimulatedDisk::flip_bit(const std::string& path, uint64_t offset) {
  const auto node = find_node(path);
  CAPFS_CHECK(node, "{}", node.error().format());
  flip_node_bit(**node, offset);
}

bool SimulatedDisk::flip_random_bit(const std::string& path) {
  std::vector<FileNode*> files;
  if (const auto node = find_node(path)) (*node)->collect_files(files);
  std::erase_if(files, [](const FileNode* file) { return file->content.get_stored_bytes() == 0; });
  if (files.empty()) return false;
  FileNode& file = *files[random_.generate_below(files.size())];
  const uint64_t index = random_.generate_below(file.content.get_stored_bytes());
  flip_node_bit(file, file.content.find_stored_byte(index));
  return true;
}

void SimulatedDisk::restore_image(const DiskImage& image) {
  ++mount_epoch_;
  tree_ = FileTree(image->clone_tree());
  restored_bytes_ = get_used_bytes();
}

void SimulatedDisk::erase_all() { restore_image(make_node(true)); }

void SimulatedDisk::apply_power_loss(PowerLossMode mode) {
  ++mount_epoch_;
  tree_.apply_power_loss(mode, random_);
}

void SimulatedDisk::set_operation_trigger(uint64_t operation_index, Callback handler) {
  trigger_operation_count_ = statistics_.operation_count + operation_index;
  trigger_handler_ = std::move(handler);
}

}  // namespace capfs::sim
