// The commands that back up and restore the metadata; see docs/operations.md.

#include <fmt/chrono.h>

#include "base/posix_disk.h"
#include "base/text.h"
#include "cli/cluster_directory.h"
#include "cli/commands.h"
#include "cli/operations/administrator_session.h"
#include "metadata/backup/backup.h"

namespace capfs {
namespace {

struct BackupOptions : AdministratorOptions {
  std::filesystem::path directory;
};

std::string describe_backup(const proto::BackupManifest& manifest) {
  uint64_t inode_count = 0;
  for (const proto::BackupManifest::Shard& shard : manifest.shards())
    inode_count += shard.inode_count();
  return fmt::format("{} inodes in {} shards of the cluster {}, as of {:%Y-%m-%dT%H:%M:%S}Z",
                     inode_count, manifest.shards_size(), escape_bytes(manifest.cluster_id()),
                     fmt::gmtime(static_cast<std::time_t>(Duration(manifest.wall_time_ns()) / 1s)));
}

Result<std::unique_ptr<PosixDisk>> open_existing_directory(const std::filesystem::path& directory) {
  if (is_existing_path(directory)) return PosixDisk::open(directory);
  return make_system_error(ENOENT, escape_bytes(directory.native()));
}

Result<void> run_create(const BackupOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const auto session, AdministratorSession::open(options));
  CAPFS_ASSIGN_OR_RETURN(const auto disk, PosixDisk::open(options.directory));
  CAPFS_ASSIGN_OR_RETURN(const auto manifest,
                         session->run(create_backup(&session->get_administrator(), disk.get())));
  fmt::print("Backed up {}.\n", describe_backup(manifest));
  return {};
}

Result<void> run_verify(const BackupOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const auto disk, open_existing_directory(options.directory));
  CAPFS_ASSIGN_OR_RETURN(const auto manifest, verify_backup(*disk));
  fmt::print("The backup is intact: {}.\n", describe_backup(manifest));
  return {};
}

Result<void> run_restore(const BackupOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const auto disk, open_existing_directory(options.directory));
  CAPFS_ASSIGN_OR_RETURN(const auto session, AdministratorSession::open(options));
  CAPFS_ASSIGN_OR_RETURN(const auto manifest,
                         session->run(restore_backup(&session->get_administrator(), disk.get())));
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
  command.add_path({"DIR", "The backup's directory", /*is_required=*/true}, options.directory);
  return options;
}

}  // namespace

void add_backup_commands(Command parent) {
  Command backup = parent.add_subcommand("backup", "Back up and restore the metadata");
  const Command create =
      backup.add_subcommand("create", "Write a consistent backup of a running cluster");
  add_administrator_options(create, add_backup_action(create, run_create));
  add_backup_action(backup.add_subcommand("verify", "Check that a backup is complete and intact"),
                    run_verify);
  const Command restore =
      backup.add_subcommand("restore", "Load a backup into metadata servers that started empty");
  add_administrator_options(restore, add_backup_action(restore, run_restore));

  Command collection =
      parent.add_subcommand("collection", "Pause or resume the deletion of unreferenced chunks");
  Command pause = collection.add_subcommand("pause", "Keep every chunk");
  add_administrator_options(pause, pause.set_action(run_collection<true>));
  Command resume = collection.add_subcommand("resume", "Delete the unreferenced chunks");
  add_administrator_options(resume, resume.set_action(run_collection<false>));
}

}  // namespace capfs
