#include "cli/session_closer.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

#include "base/posix_disk.h"
#include "cli/mount_reload.h"
#include "cli/rpc_caller.h"
#include "client/session_record.h"
#include "rpc/leader_client.h"
#include "rpc/topology/topology.h"

namespace capfs {
namespace {

// Covers a failover. A session that is still open afterwards ends with its lease.
constexpr unsigned kProcessTimeoutSeconds = 3;
constexpr Duration kCallTimeout = 1s;
constexpr Duration kRetryDelay = 50ms;

Result<proto::SessionFile> read_record(const MountProcessOptions& options,
                                       const ClusterConfig& config) {
  CAPFS_ASSIGN_OR_RETURN(const std::string instance_id, make_instance_id(options.cache_directory));
  // PosixDisk::open() of the path would create the directory again, if it was removed meanwhile.
  const FileDescriptor directory(open(options.cache_directory.c_str(), O_PATH | O_CLOEXEC));
  CAPFS_RETURN_IF_ERROR(check_system_call(directory.get(), "open", options.cache_directory));
  CAPFS_ASSIGN_OR_RETURN(const auto disk,
                         PosixDisk::open(fmt::format("/proc/self/fd/{}", directory.get())));
  return read_session_record(*disk, config.cluster_id, instance_id, options.client_options.records);
}

Task<> close_session(RpcCaller* caller, ShardId shard_id, proto::CloseSessionRequest request) {
  LeaderClient leader(caller->get_endpoint(), caller->get_config(), shard_id);
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    const auto reply = co_await leader.call_hedged<proto::CloseSessionResponse>(
        &caller->get_loop(), request, {.timeout = kCallTimeout});
    if (reply) co_return;
    if (is_first_attempt) {
      spdlog::warn("cannot yet end the session on shard_id={}: {}", shard_id,
                   reply.error().message);
    }
    // The shard may have moved since the cluster file was written.
    std::ignore = co_await fetch_topology(&caller->get_loop(), &caller->get_endpoint(),
                                          &caller->get_mutable_config(), kCallTimeout);
    co_await sleep_for(caller->get_loop(), kRetryDelay);
  }
}

Task<> close_sessions(RpcCaller* caller, proto::SessionFile record,
                      std::vector<SyncedFile> synced_files) {
  std::vector<Task<>> closings;
  for (int shard_id = 0; shard_id < record.sessions_size(); ++shard_id) {
    for (auto& request : make_close_requests(record, shard_id, synced_files)) {
      closings.push_back(close_session(caller, shard_id, std::move(request)));
    }
  }
  co_await wait_for_all(caller->get_loop(), std::move(closings));
}

}  // namespace

Result<void> close_dead_sessions(MountProcessOptions options, ClusterConfig config,
                                 const std::vector<SyncedFile>& synced_files,
                                 FileDescriptor mount_lock) {
  std::signal(SIGALRM, SIG_DFL);
  alarm(kProcessTimeoutSeconds);
  CAPFS_ASSIGN_OR_RETURN(proto::SessionFile record, read_record(options, config));
  mount_lock = {};

  reload_mount_access(options, config);
  auto runtime = std::make_unique<ProcessRuntime>(config, options.credentials);
  CAPFS_ASSIGN_OR_RETURN(NetworkLoop* const network, runtime->add_loop("rpc"));
  RpcCaller caller(std::move(runtime), *network);
  run_task_and_wait(caller.get_loop(), close_sessions(&caller, std::move(record), synced_files));
  spdlog::info("ended the sessions of the dead mount daemon");
  return {};
}

}  // namespace capfs
