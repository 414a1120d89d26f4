// The commands that back up and restore; see docs/backup.md.

#include <absl/cleanup/cleanup.h>

#include "backup/repository.h"
#include "backup/s3_store.h"
#include "base/posix_disk.h"
#include "base/text.h"
#include "cli/cluster_directory.h"
#include "cli/commands.h"
#include "cli/operations/data_backup_commands.h"
#include "metadata/backup/backup.h"

namespace capfs {
namespace {

struct Target {
  std::unique_ptr<PosixDisk> disk;  // Null for S3.
  std::shared_ptr<ObjectStore> store;
  bool has_metadata_backup = false;
};

Result<Target> open_target(const BackupOptions& options, bool is_writing) {
  Target target;
  if (options.target.starts_with(kS3Scheme)) {
    S3Options s3_options = read_s3_environment();
    if (!options.s3_endpoint.empty()) s3_options.endpoint = options.s3_endpoint;
    s3_options.timeout = options.timeout;
    CAPFS_ASSIGN_OR_RETURN(target.store, create_s3_store(options.target, std::move(s3_options)));
  } else if (options.target.empty() || options.target.find("://") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "target=\"{}\" is neither a directory nor s3://BUCKET/PREFIX",
                      escape_bytes(options.target));
  } else if (!is_writing && !is_existing_path(options.target)) {
    return make_system_error(ENOENT, escape_bytes(options.target));
  } else {
    // A backup with data has its own lock, which admits readers.
    CAPFS_ASSIGN_OR_RETURN(target.disk, is_writing && !options.has_data
                                            ? PosixDisk::open(options.target)
                                            : PosixDisk::open_unlocked(options.target));
    target.store = create_directory_store(*target.disk);
  }
  CAPFS_ASSIGN_OR_RETURN(const auto names, target.store->list_objects(""));
  target.has_metadata_backup = std::ranges::binary_search(names, kMetadataManifestPath);
  return target;
}

Result<void> check_metadata_options(const BackupOptions& options) {
  if (!options.has_data && !options.kept_count && !options.backup_number &&
      options.max_bytes_per_second == 0 && options.source_path.empty() &&
      options.destination_path.empty()) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "--with-data, --keep, --backup, --rate-limit, --path and --to are for backups "
                    "with data, and this one has only metadata");
}

// Calls `use_disk` with the directory of a backup without data. For S3, that is a temporary copy.
Result<proto::BackupManifest> access_metadata_backup(
    const BackupOptions& options, const Target& target, bool is_writing,
    const std::function<Result<proto::BackupManifest>(Disk&)>& use_disk) {
  CAPFS_RETURN_IF_ERROR(check_metadata_options(options));
  if (target.disk) return use_disk(*target.disk);
  CAPFS_ASSIGN_OR_RETURN(const std::filesystem::path directory, create_temporary_directory());
  const absl::Cleanup remove_copy = [&] {
    std::error_code ignored_error;
    std::filesystem::remove_all(directory, ignored_error);
  };
  CAPFS_ASSIGN_OR_RETURN(const auto disk, PosixDisk::open(directory));
  const std::shared_ptr<ObjectStore> copy = create_directory_store(*disk);
  if (!is_writing) CAPFS_RETURN_IF_ERROR(copy_objects(*target.store, *copy, kMetadataManifestPath));
  CAPFS_ASSIGN_OR_RETURN(auto manifest, use_disk(*disk));
  if (is_writing) CAPFS_RETURN_IF_ERROR(copy_objects(*copy, *target.store, kMetadataManifestPath));
  return manifest;
}

Result<void> run_create(const BackupOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const Target target, open_target(options, /*is_writing=*/true));
  if (target.has_metadata_backup) {
    return make_error(ErrorCode::kAlreadyExists, "the target already has a backup of the metadata");
  }
  if (options.has_data) return run_data_create(options, target.store);
  CAPFS_ASSIGN_OR_RETURN(const auto manifest_names, target.store->list_objects(kManifestDirectory));
  if (!manifest_names.empty()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "the target has backups with data; add --with-data");
  }
  CAPFS_ASSIGN_OR_RETURN(const auto session, AdministratorSession::open(options));
  CAPFS_ASSIGN_OR_RETURN(
      const auto manifest,
      access_metadata_backup(options, target, /*is_writing=*/true, [&](Disk& disk) {
        return session->run(create_backup(&session->get_administrator(), &disk));
      }));
  fmt::print("Backed up {}.\n", describe_backup(manifest));
  return {};
}

Result<void> run_list(const BackupOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const Target target, open_target(options, /*is_writing=*/false));
  return run_data_list(target.store);
}

Result<void> run_verify(const BackupOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const Target target, open_target(options, /*is_writing=*/false));
  if (!target.has_metadata_backup) return run_data_verify(options, target.store);
  CAPFS_ASSIGN_OR_RETURN(
      const auto manifest,
      access_metadata_backup(options, target, /*is_writing=*/false, verify_backup));
  fmt::print("The backup is intact: {}.\n", describe_backup(manifest));
  return {};
}

Result<void> run_restore(const BackupOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const Target target, open_target(options, /*is_writing=*/false));
  if (!target.has_metadata_backup) return run_data_restore(options, target.store);
  CAPFS_ASSIGN_OR_RETURN(const auto session, AdministratorSession::open(options));
  CAPFS_ASSIGN_OR_RETURN(
      const auto manifest,
      access_metadata_backup(options, target, /*is_writing=*/false, [&](Disk& disk) {
        return session->run(restore_backup(&session->get_administrator(), &disk));
      }));
  fmt::print(
      "Restored {}.\nRestart the data servers and remount the clients. No chunk is deleted until "
      "`capfs collection resume`.\n",
      describe_backup(manifest));
  return {};
}

template <bool IsPaused>
Result<void> run_collection(const AdministratorOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const auto session, AdministratorSession::open(options));
  CAPFS_RETURN_IF_ERROR(
      session->run(set_collection_paused(&session->get_administrator(), IsPaused)));
  fmt::print("The collection of unreferenced chunks is {}.\n", IsPaused ? "paused" : "running");
  return {};
}

BackupOptions& add_backup_action(Command command, Result<void> (*run)(const BackupOptions&)) {
  BackupOptions& options = command.set_action(run);
  command.add_text({"TARGET", "A directory, or s3://BUCKET/PREFIX", /*is_required=*/true},
                   options.target);
  command.add_text({"--s3-endpoint", "The store's URL; by default $AWS_ENDPOINT_URL"},
                   options.s3_endpoint);
  add_administrator_options(command, options);
  return options;
}

BackupOptions& add_transfer_action(Command command, Result<void> (*run)(const BackupOptions&)) {
  BackupOptions& options = add_backup_action(command, run);
  command.add_flag({"--with-data", "The backup also has the content of the files"},
                   options.has_data);
  command.add_size({"--rate-limit", "Bytes per second to or from the target; 0 for no limit"},
                   options.max_bytes_per_second);
  return options;
}

}  // namespace

void add_backup_commands(Command parent) {
  Command backup = parent.add_subcommand("backup", "Back up and restore the files or the metadata");
  Command create =
      backup.add_subcommand("create", "Write a consistent backup of a running cluster");
  create.add_count({"--keep", "Afterwards, remove all but this many backups"},
                   add_transfer_action(create, run_create).kept_count, 1, UINT32_MAX);
  add_backup_action(backup.add_subcommand("list", "List the backups with data"), run_list);
  Command verify = backup.add_subcommand("verify", "Check that backups are complete and intact");
  verify.add_count({"--backup", "The number of one backup; by default all"},
                   add_transfer_action(verify, run_verify).backup_number, 1, UINT32_MAX);
  Command restore = backup.add_subcommand(
      "restore", "Restore files into a running cluster, or metadata into empty metadata servers");
  BackupOptions& options = add_transfer_action(restore, run_restore);
  restore.add_count({"--backup", "The backup's number; by default the newest"},
                    options.backup_number, 1, UINT32_MAX);
  restore.add_text({"--path", "Only this file or tree, from the root of the file system"},
                   options.source_path);
  restore.add_text({"--to", "Its new path, which must not exist; by default the old one"},
                   options.destination_path);

  Command collection =
      parent.add_subcommand("collection", "Pause or resume the deletion of unreferenced chunks");
  Command pause = collection.add_subcommand("pause", "Keep every chunk");
  add_administrator_options(pause, pause.set_action(run_collection<true>));
  Command resume = collection.add_subcommand("resume", "Delete the unreferenced chunks");
  add_administrator_options(resume, resume.set_action(run_collection<false>));
}

}  // namespace capfs
