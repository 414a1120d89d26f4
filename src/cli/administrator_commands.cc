#include "base/shard_placement.h"
#include "cli/cluster_directory.h"
#include "cli/cluster_status.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/operations/administrator_session.h"
#include "metadata/fsck/file_system_check.h"

namespace capfs {
namespace {

struct StatusOptions {
  ClusterAccess access;
  bool is_json = false;
  bool is_verbose = false;
  Duration timeout = kStatusTimeout;
};

Result<void> run_status(const StatusOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const std::unique_ptr<RpcCaller> caller,
                         RpcCaller::create(options.access, Role::kAdministrator));
  const ClusterStatus status = query_cluster_status(*caller, options.timeout);
  fmt::print("{}", options.is_json ? status.format_json() : status.format_text(options.is_verbose));
  if (status.list_problems().empty()) return {};
  return make_error(ErrorCode::kUnavailable, "the cluster is not healthy");
}

Result<void> run_fsck(const AdministratorOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const auto session, AdministratorSession::open(options));
  RpcCaller& caller = session->get_caller();
  // The other shards are still forming, and have no inode.
  ClusterConfig config = session->get_config();
  const uint32_t shard_count = config.get_placement_shard_count();
  config.shard_count = shard_count;
  CAPFS_ASSIGN_OR_RETURN(const FileSystemReport report,
                         session->run(check_file_system(&caller.get_loop(), &caller.get_endpoint(),
                                                        &config, options.timeout)));
  CAPFS_RETURN_IF_ERROR(session->run(session->get_administrator().refresh_topology()));
  if (session->get_config().get_placement_shard_count() != shard_count) {
    return make_error(ErrorCode::kStaleEpoch,
                      "shard_count rose from {} to {} during the check; run it again", shard_count,
                      session->get_config().get_placement_shard_count());
  }
  for (const std::string& fault : report.faults) fmt::print("{}\n", fault);
  fmt::print("Checked {} inodes, {} entries and {} chunks.\n", report.inode_count,
             report.entry_count, report.chunk_count);
  if (report.faults.empty()) return {};
  return make_error(ErrorCode::kCorrupt, "the file system has fault_count={}",
                    report.faults.size());
}

struct OverrideOptions {
  ClusterAccess access;
  std::string name;
  std::optional<ShardId> shard_id;
};

Result<void> override_restart_wait(const OverrideOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const std::unique_ptr<RpcCaller> caller,
                         RpcCaller::create(options.access, Role::kAdministrator));
  const ClusterConfig& config = caller->get_config();
  CAPFS_ASSIGN_OR_RETURN(const uint32_t server_index,
                         find_server_index(config.metadata_servers, options.name));
  if (options.shard_id >= config.shard_count) {
    return make_error(ErrorCode::kInvalidArgument, "--shard is {}, but the last shard is {}",
                      *options.shard_id, config.shard_count - 1);
  }
  for (ShardId shard_id = 0; shard_id < config.shard_count; ++shard_id) {
    if ((options.shard_id && options.shard_id != shard_id) ||
        !get_shard_placement(config, shard_id).is_host(server_index))
      continue;
    CAPFS_ASSIGN_OR_RETURN(const auto response,
                           caller->call<proto::OverrideRestartWaitResponse>(
                               config.get_replica_address(server_index, shard_id),
                               proto::OverrideRestartWaitRequest()));
    fmt::print("Shard {}: {} {}.\n", shard_id, options.name,
               response.was_waiting() ? "no longer waits" : "was not waiting");
  }
  return {};
}

}  // namespace

void add_administrator_commands(Command parent) {
  Command status = parent.add_subcommand("status", "Report the health of a cluster");
  StatusOptions& status_options = status.set_action(run_status);
  add_cluster_options(status, status_options.access);
  status.add_flag({"--json", "Print a JSON object"}, status_options.is_json);
  status.add_flag({"--verbose", "Also list every replica and data server"},
                  status_options.is_verbose);
  status.add_duration({"--timeout", "Timeout of each request"}, status_options.timeout);

  Command fsck =
      parent.add_subcommand("fsck", "Check the namespace and the chunks of a running cluster");
  add_administrator_options(fsck, fsck.set_action(run_fsck));

  Command override_wait = parent.add_subcommand(
      "override-restart-wait",
      "Let a restarted metadata server vote at once; may lose data if its disk is an old copy");
  OverrideOptions& override_options = override_wait.set_action(override_restart_wait);
  add_cluster_options(override_wait, override_options.access);
  override_wait.add_text({"--name", "The waiting metadata server", /*is_required=*/true},
                         override_options.name);
  override_wait.add_count({"--shard", "Default: every shard"}, override_options.shard_id, 0,
                          kMaxShardCount - 1);

  add_inspection_commands(parent);
  add_status_page_command(parent);
  add_topology_commands(parent);
  add_client_commands(parent);
  add_backup_commands(parent);
}

}  // namespace capfs
