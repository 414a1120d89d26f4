#include "cli/operations/data_backup_commands.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/chrono.h>

#include "backup/data_backup.h"
#include "backup/data_restore.h"
#include "base/text.h"
#include "cli/direct_client.h"
#include "metadata/administration/quota_calls.h"
#include "metadata/backup/backup.h"

namespace capfs {
namespace {

constexpr Duration kMinProgressInterval = 1s;
constexpr Duration kMaxProgressInterval = 10s;
constexpr Duration kShutdownTimeout = 10s;

std::string format_progress(const BackupProgress& progress) {
  std::string text(progress.phase);
  if (progress.inode_count > 0) text += fmt::format(", {} files", progress.inode_count);
  if (progress.done_bytes > 0 || progress.total_bytes > 0) {
    text += ", " + format_bytes(progress.done_bytes);
  }
  if (progress.total_bytes > 0) {
    text += fmt::format(" of {} ({}%)", format_bytes(progress.total_bytes),
                        std::min<uint64_t>(100 * progress.done_bytes / progress.total_bytes, 100));
  }
  return text;
}

// Like run_task_and_wait(), and prints `progress`, which the task updates, to standard error.
template <typename T>
T run_with_progress(SystemEventLoop& loop, Task<T> task, const BackupProgress& progress) {
  TaskScope scope;
  std::future<T> future = start_task(loop, scope, std::move(task));
  for (Duration interval = kMinProgressInterval;
       future.wait_for(interval) != std::future_status::ready;
       interval = std::min(interval + kMinProgressInterval, kMaxProgressInterval)) {
    BackupProgress current;
    loop.run_and_wait([&] { current = progress; });
    std::fputs((format_progress(current) + "\n").c_str(), stderr);
  }
  loop.run_and_wait([] {});
  return future.get();
}

std::string describe_data_backup(const proto::DataBackupManifest& manifest) {
  std::string text = fmt::format("{} and {}", format_bytes(manifest.data_bytes()),
                                 describe_backup(manifest.source()));
  if (manifest.incomplete_file_count() > 0) {
    text += fmt::format("; {} files were incomplete or being written",
                        manifest.incomplete_file_count());
  }
  if (!manifest.lost_digests().empty()) {
    text += fmt::format("; {} chunks were lost", manifest.lost_digests_size());
  }
  return text;
}

Task<Result<void>> print_backups(Repository* repository, std::vector<StoredBackup> backups) {
  for (const StoredBackup& backup : backups) {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto manifest, co_await repository->read_manifest(backup));
    std::fputs(
        fmt::format("Backup {}: {}.\n", backup.number, describe_data_backup(manifest)).c_str(),
        stdout);
  }
  co_return {};
}

// Returns the backup with `number`, or else all. Fails if there is none.
Task<Result<std::vector<StoredBackup>>> select_backups(Repository* repository,
                                                       std::optional<uint32_t> number) {
  CAPFS_CO_ASSIGN_OR_RETURN(const StoredBackup backup, co_await repository->find_backup(number));
  if (number) co_return std::vector{backup};
  co_return co_await repository->list_backups();
}

Result<RestoreRequest> parse_restore_request(const BackupOptions& options) {
  const std::string source = options.source_path.empty() ? "/" : options.source_path;
  RestoreRequest request;
  CAPFS_ASSIGN_OR_RETURN(request.source, parse_absolute_path(source));
  CAPFS_ASSIGN_OR_RETURN(
      request.destination,
      parse_absolute_path(options.destination_path.empty() ? source : options.destination_path));
  return request;
}

// A successful restore has synced everything. The buffered writes of a failed one can wait without
// a limit, as for space, and a repeated restore replaces their files.
void shut_down_restore_client(SystemEventLoop& loop, Client& client) {
  TaskScope scope;
  const auto shutdown = start_task(loop, scope, client.shut_down());
  if (shutdown.wait_for(kShutdownTimeout) != std::future_status::ready) {
    loop.run_and_wait([&] { client.abandon_sessions("the restore has ended"); });
  }
  shutdown.wait();
  loop.run_and_wait([] {});
}

Result<RestoreResult> restore_through_client(const BackupOptions& options,
                                             AdministratorSession& session,
                                             std::shared_ptr<ObjectStore> store,
                                             const proto::DataBackupManifest& manifest,
                                             const RestoreRequest& request) {
  CAPFS_ASSIGN_OR_RETURN(const std::filesystem::path cache_directory, create_temporary_directory());
  const absl::Cleanup remove_cache = [&] {
    std::error_code ignored_error;
    std::filesystem::remove_all(cache_directory, ignored_error);
  };
  CAPFS_ASSIGN_OR_RETURN(
      const auto runtime,
      ProcessRuntime::create(options.access, Role::kAdministrator, kAdministratorName));
  CAPFS_ASSIGN_OR_RETURN(const NetworkLoop* network, runtime->add_loop("client"));
  CAPFS_ASSIGN_OR_RETURN(const auto client,
                         DirectClient::create(*runtime, *network, cache_directory,
                                              {.client_name = "restore",
                                               .disk_cache_bytes = 0,
                                               .spill_bytes = 0,
                                               .peer_mode = PeerMode::kOff}));
  SystemEventLoop& loop = *network->loop;
  runtime->start_loops();
  Repository repository(loop, std::move(store), options.max_bytes_per_second);
  BackupProgress progress;
  // The session has another loop.
  const auto set_quota = [&](InodeId directory_id, const proto::QuotaLimits& limits) {
    return run_offloaded(loop, WorkKind::kDisk, [&session, directory_id, limits] {
      return session.run(set_quota_limits(&session.get_administrator(), directory_id, limits));
    });
  };
  Result<RestoreResult> result =
      run_with_progress(loop,
                        restore_data_backup(&repository, manifest, &client->get_client(), request,
                                            set_quota, &progress),
                        progress);
  shut_down_restore_client(loop, client->get_client());
  runtime->stop_loops();
  return result;
}

}  // namespace

std::string describe_backup(const proto::BackupManifest& manifest) {
  uint64_t inode_count = 0;
  for (const proto::BackupManifest::Shard& shard : manifest.shards())
    inode_count += shard.inode_count();
  return fmt::format("{} inodes in {} shards of the cluster {}, as of {:%Y-%m-%dT%H:%M:%S}Z",
                     inode_count, manifest.shards_size(), escape_bytes(manifest.cluster_id()),
                     fmt::gmtime(static_cast<std::time_t>(Duration(manifest.wall_time_ns()) / 1s)));
}

Result<void> run_data_create(const BackupOptions& options, std::shared_ptr<ObjectStore> store) {
  CAPFS_ASSIGN_OR_RETURN(const auto session, AdministratorSession::open(options));
  SystemEventLoop& loop = session->get_caller().get_loop();
  Repository repository(loop, std::move(store), options.max_bytes_per_second);
  BackupProgress progress;
  CAPFS_ASSIGN_OR_RETURN(
      const DataBackupResult result,
      run_with_progress(loop,
                        create_data_backup(&repository, &session->get_administrator(),
                                           {options.kept_count, options.timeout}, &progress),
                        progress));
  fmt::print("Backed up {}.\nThis is backup {}. It has added {} to the target.\n",
             describe_data_backup(result.manifest), result.number,
             format_bytes(result.written_bytes));
  if (!result.manifest.lost_digests().empty()) {
    return make_error(
        ErrorCode::kCorrupt,
        "the backup lacks {} chunks that the cluster has lost, and no older backup was "
        "removed; `capfs fsck` names their files",
        result.manifest.lost_digests_size());
  }
  CAPFS_ASSIGN_OR_RETURN(const PruningResult pruning, result.pruning);
  if (options.kept_count) {
    fmt::print("Removed {} older backups and {}.\n", pruning.removed_count,
               format_bytes(pruning.freed_bytes));
  }
  for (const uint32_t number : pruning.damaged_numbers) {
    fmt::print(
        "Backup {} lacks a part of its metadata, so no data is removed while it is kept. To give "
        "it up, remove its object in {}/.\n",
        number, kManifestDirectory);
  }
  if (pruning.foreign_count > 0) {
    fmt::print(
        "Kept {} backups of other incarnations of the file system. To give one up, remove its "
        "object in {}/.\n",
        pruning.foreign_count, kManifestDirectory);
  }
  return {};
}

Result<void> run_data_list(std::shared_ptr<ObjectStore> store) {
  SystemEventLoop loop;
  loop.start();
  Repository repository(loop, std::move(store));
  CAPFS_ASSIGN_OR_RETURN(const auto backups,
                         run_task_and_wait(loop, select_backups(&repository, std::nullopt)));
  return run_task_and_wait(loop, print_backups(&repository, backups));
}

Result<void> run_data_verify(const BackupOptions& options, std::shared_ptr<ObjectStore> store) {
  SystemEventLoop loop;
  loop.start();
  Repository repository(loop, std::move(store), options.max_bytes_per_second);
  CAPFS_ASSIGN_OR_RETURN(
      const auto backups,
      run_task_and_wait(loop, select_backups(&repository, options.backup_number)));
  BackupProgress progress;
  CAPFS_RETURN_IF_ERROR(
      run_with_progress(loop, verify_data_backups(&repository, backups, &progress), progress));
  fmt::print("These backups are intact:\n");
  return run_task_and_wait(loop, print_backups(&repository, backups));
}

Result<void> run_data_restore(const BackupOptions& options, std::shared_ptr<ObjectStore> store) {
  CAPFS_ASSIGN_OR_RETURN(const RestoreRequest request, parse_restore_request(options));
  CAPFS_ASSIGN_OR_RETURN(const auto session, AdministratorSession::open(options));
  Repository repository(session->get_caller().get_loop(), store);
  CAPFS_ASSIGN_OR_RETURN(const auto backup,
                         session->run(repository.find_backup(options.backup_number)));
  CAPFS_ASSIGN_OR_RETURN(const auto manifest, session->run(repository.read_manifest(backup)));
  // Another cluster has another certificate authority.
  if (request.destination.empty() &&
      manifest.source().cluster_id() == session->get_config().cluster_id) {
    CAPFS_RETURN_IF_ERROR(session->run(
        restore_revocations(&session->get_administrator(), manifest.source().revocations())));
  }
  CAPFS_ASSIGN_OR_RETURN(
      const RestoreResult result,
      restore_through_client(options, *session, std::move(store), manifest, request));
  fmt::print("Restored {} entries with {} from backup {}, which has {}.\n", result.entry_count,
             format_bytes(result.data_bytes), backup.number, describe_backup(manifest.source()));
  if (result.incomplete_file_count > 0) {
    fmt::print("{} files are incomplete, as in the backup; see `capfs recover`.\n",
               result.incomplete_file_count);
  }
  return {};
}

}  // namespace capfs
