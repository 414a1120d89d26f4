#include "metadata/replica/snapshot_directory.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "base/checksum.h"
#include "base/text.h"
#include "metadata/replica/disk_files.h"

namespace capfs {
namespace {

constexpr std::string_view kManifestName = "snapshot-manifest";
constexpr std::string_view kServiceFilePrefix = "service-";
constexpr size_t kReadSize = kMiB;

std::string join_path(std::string_view directory, std::string_view name) {
  return fmt::format("{}/{}", directory, name);
}

template <typename Integer>
std::optional<Integer> parse_number(std::string_view text) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

// A missing part of a published or completely received snapshot is damage.
template <typename T>
Result<T> require_existence(Result<T> result) {
  if (has_error(result, ErrorCode::kNotFound)) result.error().code = ErrorCode::kCorrupt;
  return result;
}

Result<void> check_file_names(const raft::SnapshotManifest& manifest) {
  for (const proto::RaftSnapshotFile& file : manifest.files()) {
    const std::string& name = file.name();
    if (name.empty() || name.starts_with('.') || name.starts_with(kManifestName) ||
        name.find('/') != std::string::npos || escape_bytes(name) != name) {
      return make_error(ErrorCode::kCorrupt, "snapshot_index={} has invalid file_name=\"{}\"",
                        manifest.position().index(), escape_bytes(name));
    }
  }
  return {};
}

Result<proto::RaftSnapshotFile> describe_file(DiskFile& file, const std::string& name) {
  proto::RaftSnapshotFile description;
  description.set_name(name);
  while (true) {
    CAPFS_ASSIGN_OR_RETURN(const Buffer data, file.read(description.size(), kReadSize));
    description.set_size(description.size() + data.size());
    description.set_crc32c(compute_crc32c(data.get_view(), description.crc32c()));
    if (data.size() < kReadSize) return description;
  }
}

Result<std::shared_ptr<DiskFile>> open_verified_file(Disk& disk, const std::string& directory,
                                                     const proto::RaftSnapshotFile& expected) {
  const std::string path = join_path(directory, expected.name());
  CAPFS_ASSIGN_OR_RETURN(auto file, require_existence(disk.open_file(path, OpenMode::kExisting)));
  CAPFS_ASSIGN_OR_RETURN(const auto actual, describe_file(*file, expected.name()));
  if (actual.size() != expected.size() || actual.crc32c() != expected.crc32c()) {
    return make_error(ErrorCode::kCorrupt, "{}: size={} crc32c={:#x}, expected {} and {:#x}", path,
                      actual.size(), actual.crc32c(), expected.size(), expected.crc32c());
  }
  return file;
}

// Also syncs `directory`, and with it the names of the other files.
Result<void> write_manifest(Disk& disk, const std::string& directory,
                            const raft::SnapshotManifest& manifest) {
  return write_checked_file(disk, join_path(directory, kManifestName), kManifestMagic,
                            kReplicaFormatVersion, manifest.SerializeAsString());
}

Result<void> write_content(Disk& disk, const std::string& directory, SnapshotContent& content) {
  CAPFS_RETURN_IF_ERROR(content.write_checkpoint(directory));
  for (auto& [service_id, write_state] : content.state_writers) {
    const std::string path =
        fmt::format("{}/{}{}", directory, kServiceFilePrefix, static_cast<int>(service_id));
    CAPFS_ASSIGN_OR_RETURN(const auto file, disk.open_file(path, OpenMode::kCreateEmpty));
    CAPFS_RETURN_IF_ERROR(file->write(0, std::array<std::string_view, 1>{write_state()}));
    // Only a descriptor that was open during a write-back is certain to report its error.
    CAPFS_RETURN_IF_ERROR(file->sync());
  }
  CAPFS_ASSIGN_OR_RETURN(const auto names, disk.list_directory(directory));
  CheckpointStore::FileChecksums new_checksums;
  for (const std::string& name : names) {
    proto::RaftSnapshotFile& description = *content.manifest.add_files();
    if (const auto entry = content.unchanged_files.find(name);
        entry != content.unchanged_files.end()) {
      description = entry->second;
      continue;
    }
    CAPFS_ASSIGN_OR_RETURN(const auto file,
                           disk.open_file(join_path(directory, name), OpenMode::kExisting));
    CAPFS_ASSIGN_OR_RETURN(description, describe_file(*file, name));
    CAPFS_RETURN_IF_ERROR(file->sync());
    new_checksums[name] = description.crc32c();
  }
  // Otherwise the manifest would certify damage that occurred since the store wrote a file.
  CAPFS_RETURN_IF_ERROR(content.verify_checkpoint(directory, new_checksums));
  return write_manifest(disk, directory, content.manifest);
}

}  // namespace

CheckpointStore::FileChecksums list_file_checksums(const raft::SnapshotManifest& manifest) {
  CheckpointStore::FileChecksums checksums;
  for (const proto::RaftSnapshotFile& file : manifest.files()) {
    checksums[file.name()] = file.crc32c();
  }
  return checksums;
}

std::string SnapshotDirectory::get_snapshot_path(raft::LogIndex index) const {
  return fmt::format("{}/{:020}", path_, index);
}

Result<std::optional<raft::SnapshotManifest>> SnapshotDirectory::recover_newest_snapshot() const {
  // After a crash of the process, a snapshot may be visible although its name is not durable.
  CAPFS_RETURN_IF_ERROR(disk_->sync_directory(path_));
  CAPFS_ASSIGN_OR_RETURN(const auto names, disk_->list_directory(path_));
  raft::LogIndex newest_index = 0;
  for (const std::string& name : names) {
    newest_index = std::max(newest_index, parse_number<raft::LogIndex>(name).value_or(0));
  }
  const std::string newest_path = get_snapshot_path(newest_index);
  std::optional<raft::SnapshotManifest> newest;
  if (newest_index != 0) {
    CAPFS_ASSIGN_OR_RETURN(newest, require_existence(read_manifest(newest_index)));
    for (const proto::RaftSnapshotFile& file : newest->files()) {
      CAPFS_RETURN_IF_ERROR(open_verified_file(*disk_, newest_path, file));
    }
  }
  for (const std::string& name : names) {
    const std::string path = join_path(path_, name);
    if (path != newest_path) CAPFS_RETURN_IF_ERROR(remove_tree(*disk_, path));
  }
  return newest;
}

Result<ServiceStates> SnapshotDirectory::read_service_states(
    const raft::SnapshotManifest& manifest) const {
  const std::string directory = get_snapshot_path(manifest.position().index());
  ServiceStates states;
  for (const proto::RaftSnapshotFile& description : manifest.files()) {
    const std::string_view name = description.name();
    if (!name.starts_with(kServiceFilePrefix)) continue;
    const std::string path = join_path(directory, name);
    const auto service_id = parse_number<uint8_t>(name.substr(kServiceFilePrefix.size()));
    if (!service_id) return make_error(ErrorCode::kCorrupt, "{}: invalid service ID", path);
    CAPFS_ASSIGN_OR_RETURN(const auto file, disk_->open_file(path, OpenMode::kExisting));
    CAPFS_ASSIGN_OR_RETURN(const Buffer state, file->read(0, description.size()));
    states[static_cast<ServiceId>(*service_id)] = state.get_view();
  }
  return states;
}

Result<raft::SnapshotManifest> SnapshotDirectory::write_snapshot(SnapshotContent content) const {
  const std::string directory = get_staging_path(SnapshotOrigin::kCreated);
  Result<void> result = remove_tree(*disk_, directory);
  if (result) result = write_content(*disk_, directory, content);
  if (result) return std::move(content.manifest);
  // On a full disk, the log needs this space.
  std::ignore = remove_tree(*disk_, directory);
  return tl::unexpected(std::move(result.error()));
}

Result<void> SnapshotDirectory::publish_snapshot(SnapshotOrigin origin,
                                                 raft::LogIndex index) const {
  CAPFS_RETURN_IF_ERROR(disk_->rename(get_staging_path(origin), get_snapshot_path(index)));
  return disk_->sync_directory(path_);
}

Result<void> SnapshotDirectory::remove_snapshot(raft::LogIndex index) const {
  return remove_tree(*disk_, get_snapshot_path(index));
}

Result<Buffer> SnapshotDirectory::read_chunk(const raft::SnapshotRead& read) const {
  const std::string directory = get_snapshot_path(read.snapshot_index);
  if (read.file_offset == 0) {
    CAPFS_ASSIGN_OR_RETURN(const auto manifest,
                           require_existence(read_manifest(read.snapshot_index)));
    for (const proto::RaftSnapshotFile& description : manifest.files()) {
      if (description.name() != read.file_name) continue;
      CAPFS_RETURN_IF_ERROR(open_verified_file(*disk_, directory, description));
    }
  }
  CAPFS_ASSIGN_OR_RETURN(
      const auto file, disk_->open_file(join_path(directory, read.file_name), OpenMode::kExisting));
  return file->read(read.file_offset, read.size);
}

Result<void> SnapshotDirectory::begin_reception(const raft::SnapshotManifest& manifest) const {
  CAPFS_RETURN_IF_ERROR(check_file_names(manifest));
  CAPFS_RETURN_IF_ERROR(remove_tree(*disk_, get_reception_path()));
  CAPFS_RETURN_IF_ERROR(disk_->create_directory(get_reception_path()));
  for (const proto::RaftSnapshotFile& file : manifest.files()) {
    CAPFS_RETURN_IF_ERROR(
        disk_->open_file(join_path(get_reception_path(), file.name()), OpenMode::kCreateEmpty));
  }
  return {};
}

Result<void> SnapshotDirectory::write_chunk(const raft::SnapshotStep& step) const {
  const std::string path = join_path(get_reception_path(), step.file_name);
  CAPFS_ASSIGN_OR_RETURN(const auto file, disk_->open_file(path, OpenMode::kExisting));
  return file->write(step.file_offset, std::array{step.data.get_view()});
}

Result<void> SnapshotDirectory::finish_reception(
    const raft::SnapshotManifest& manifest,
    const CheckpointStore::CheckpointVerifier& verify_checkpoint) const {
  for (const proto::RaftSnapshotFile& description : manifest.files()) {
    CAPFS_ASSIGN_OR_RETURN(const auto file,
                           open_verified_file(*disk_, get_reception_path(), description));
    CAPFS_RETURN_IF_ERROR(file->sync());
  }
  CAPFS_RETURN_IF_ERROR(verify_checkpoint(get_reception_path(), list_file_checksums(manifest)));
  return write_manifest(*disk_, get_reception_path(), manifest);
}

std::string SnapshotDirectory::get_staging_path(SnapshotOrigin origin) const {
  return join_path(path_, origin == SnapshotOrigin::kCreated ? "creating" : "receiving");
}

Result<raft::SnapshotManifest> SnapshotDirectory::read_manifest(raft::LogIndex index) const {
  const std::string path = join_path(get_snapshot_path(index), kManifestName);
  CAPFS_ASSIGN_OR_RETURN(auto manifest,
                         read_message_file<raft::SnapshotManifest>(*disk_, path, kManifestMagic));
  if (manifest.position().index() != index) {
    return make_error(ErrorCode::kCorrupt, "{}: index={}, expected {}", path,
                      manifest.position().index(), index);
  }
  CAPFS_RETURN_IF_ERROR(check_file_names(manifest));
  return manifest;
}

}  // namespace capfs
