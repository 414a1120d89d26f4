#include "cli/mount_process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/buffer_pool.h"
#include "base/checksum.h"
#include "base/config_file.h"
#include "base/posix_disk.h"
#include "base/text.h"
#include "base/whole_file.h"
#include "cli/daemon_supervisor.h"
#include "cli/monitoring/metrics_server.h"
#include "cli/mount_reload.h"
#include "cli/peer_network.h"
#include "cli/process_runtime.h"
#include "cli/restart_supervisor.h"
#include "cli/session_closer.h"
#include "cli/takeover.h"
#include "client/session_record.h"
#include "fuse/abort_barrier.h"
#include "fuse/channel/thread_priority.h"
#include "fuse/handlers/request_router.h"
#include "fuse/mount/image_shutdown.h"
#include "fuse/mount/kernel_features.h"
#include "fuse/mount/memory_reclaim.h"
#include "fuse/mount/mount_point.h"

namespace capfs {
namespace {

constexpr Duration kDiskLockTimeout = 10s;
constexpr Duration kDiskLockPollInterval = 20ms;

// A killed daemon or its closer may still lock `cache_directory`. If that was emptied, no MountLock
// has waited for them.
Result<std::unique_ptr<PosixDisk>> wait_for_cache_disk(
    const std::filesystem::path& cache_directory) {
  for (Duration duration = 0s;; duration += kDiskLockPollInterval) {
    auto disk = PosixDisk::open(cache_directory);
    if (!has_error(disk, ErrorCode::kBusy) || duration >= kDiskLockTimeout) return disk;
    std::this_thread::sleep_for(kDiskLockPollInterval);
  }
}

// Returns the lock that excludes the previous mount with `cache_directory` and its watchdog.
Result<fuse::MountLock> claim_cache_directory(const std::filesystem::path& cache_directory,
                                              const std::filesystem::path& mount_point,
                                              const ClusterConfig& config) {
  // This creates the directory. It is busy while a killed daemon waits for its watchdog.
  const auto disk = PosixDisk::open(cache_directory);
  if (!disk && disk.error().code != ErrorCode::kBusy) return tl::unexpected(disk.error());
  CAPFS_ASSIGN_OR_RETURN(std::string instance_id, make_instance_id(cache_directory));
  return fuse::MountLock::acquire(cache_directory, mount_point, std::move(instance_id),
                                  config.lease_duration);
}

// If the disk of `options.cache_directory` is read-only, full or broken, it changes `options` so
// that only the lock and the small records are stored, in /run. That gives the mount another
// instance ID, so it ends no sessions whose record in the lock file it could not update.
Result<fuse::MountLock> claim_usable_cache_directory(MountProcessOptions& options,
                                                     const ClusterConfig& config) {
  Result<fuse::MountLock> lock =
      claim_cache_directory(options.cache_directory, options.mount_point, config);
  if (!has_error(lock, ErrorCode::kIoError) && !has_error(lock, ErrorCode::kNoSpace)) return lock;
  std::error_code ignored_error;
  const Sha256 path_hash =
      compute_sha256(std::filesystem::absolute(options.cache_directory, ignored_error).native());
  options.cache_directory =
      "/run/capfs/cache-" + absl::BytesToHexString({path_hash.data(), path_hash.size() / 2});
  options.client_options.disk_cache_bytes = 0;
  options.client_options.spill_bytes = 0;
  spdlog::warn("caching in memory only, with the lock in \"{}\": {}",
               options.cache_directory.native(), lock.error().message);
  return claim_cache_directory(options.cache_directory, options.mount_point, config);
}

// Returns null if the process lacks the privilege and `options` accept that.
Result<std::unique_ptr<fuse::ReadGate>> create_read_gate(const MountProcessOptions& options) {
  auto gate = fuse::ReadGate::create();
  Result<void> result = fuse::check_process_privileges();
  if (result && !gate) result = tl::unexpected(gate.error());
  if (result) return gate;
  if (!options.allows_stale_end_of_file) {
    return make_error(ErrorCode::kNotPermitted,
                      "{}; sendfile, splice, copy_file_range and asynchronous reads could miss "
                      "another client's append: to accept that, add --allow-stale-end-of-file",
                      result.error().message);
  }
  spdlog::warn("reads can miss another client's append: {}", result.error().message);
  return std::move(gate).value_or(nullptr);
}

Task<Result<uint64_t>> fetch_file_size(Client* client, InodeId inode_id) {
  CAPFS_CO_ASSIGN_OR_RETURN(const AttributesResult file, co_await client->get_attributes(inode_id));
  co_return file.attributes.size();
}

// Most containers need `allows_stale_end_of_file`, and have no other cgroup.
Result<void> check_watchdog_cgroup(const MountProcessOptions& options) {
  if (options.should_share_cgroup) return {};
  Result<void> result = fuse::check_watchdog_can_leave_cgroup();
  if (result || !options.allows_stale_end_of_file) return result;
  spdlog::warn("{}", result.error().message);
  return {};
}

// Empty also without a usable cache disk.
std::vector<std::string> list_spooled_programs(const MountProcessOptions& options) {
  if (options.client_options.spill_bytes == 0) return {};
  return absl::StrSplit(options.spooled_programs, ',', absl::SkipWhitespace());
}

bool has_fixed_port(const MountProcessOptions& options) {
  return (options.peer_listen_address && options.peer_listen_address->port != 0) ||
         options.metrics_listen_address;
}

Result<void> serve_mount(const MountProcessOptions& options, const ClusterConfig& config,
                         const MountResources& resources) {
  ClientOptions client_options = options.client_options;
  client_options.reports_uses = true;
  CAPFS_ASSIGN_OR_RETURN(client_options.instance_id, make_instance_id(options.cache_directory));
  client_options.synced_files = resources.watchdog->get_previous_synced_files();
  client_options.sends_link_hints = !options.credentials.identity.scope.subtree.empty();
  ProcessRuntime runtime(config, options.credentials);
  CAPFS_ASSIGN_OR_RETURN(
      const auto metrics_server,
      start_metrics_server(options.metrics_listen_address, runtime,
                           {"mount", client_options.client_name, options.cache_directory}));
  CAPFS_ASSIGN_OR_RETURN(const NetworkLoop* network, runtime.add_loop("client"));
  SystemEventLoop& loop = *network->loop;
  Metrics& metrics = runtime.get_metrics();
  metrics.add_gauge("capfs_cache_disk_limit_bytes", "Limit of the disk cache")
      .Set(static_cast<double>(client_options.disk_cache_bytes));
  fuse::RestartState& restart = *resources.restart;
  metrics
      .add_counter("capfs_fuse_restarts_total", "Crashed daemons of this mount that were replaced")
      .Increment(static_cast<double>(restart.crash_count));
  metrics
      .add_counter("capfs_fuse_takeovers_total", "Running daemons of this mount that were replaced")
      .Increment(static_cast<double>(restart.generation - 1 - restart.crash_count));
  fuse::Connection& connection = *resources.connection;
  fuse::Watchdog& watchdog = *resources.watchdog;

  fuse::NodeTable nodes(watchdog, metrics, client_options.root_inode_id);
  fuse::MountClone clone(connection.get_device(), connection.get_mount_point());
  fuse::NodeOpener opener(connection.get_device(), connection.get_mount_point(), clone, nodes);
  fuse::SystemDentryKernel dentries(loop, connection.get_device(), clone, nodes, opener);
  fuse::EntryCache entries(loop, dentries, metrics, fuse::SystemDentryKernel::get_pin_limit());
  fuse::PendingUnlinks unlinks(dentries);
  fuse::DirectoryLocations locations(loop, dentries, nodes, entries, metrics);
  fuse::NodeRecorder node_recorder(restart, nodes, locations, entries, unlinks);
  const std::unique_ptr<fuse::ReadGate>& gate = resources.gate;
  fuse::SystemNodeKernel kernel(loop, connection.get_device(), opener, gate.get(), metrics,
                                fuse::CacheInvalidator::get_call_timeout(config.lease_duration));
  nodes.set_limit(options.max_node_count,
                  std::bind_front(&fuse::SystemNodeKernel::start_pruning, &kernel));
  fuse::EvictionDescriptors eviction_descriptors(loop, connection.get_device(), kernel, clone);
  nodes.set_cache_change_handler(
      std::bind_front(&fuse::EvictionDescriptors::close_if_unused, &eviction_descriptors));
  fuse::CacheInvalidator invalidator(loop, kernel, nodes, entries, watchdog, metrics,
                                     config.lease_duration);
  fuse::SizeSynchronizer& sizes = invalidator.get_sizes();
  sizes.set_record_handler(
      std::bind_front(&fuse::NodeRecorder::record_write_history, &node_recorder));
  client_options.peer_mode = select_peer_mode(config, options.peer_mode_name);
  const bool has_peers = client_options.peer_mode != PeerMode::kOff;
  client_options.compression_mode = select_compression_mode(config, options.compression_mode_name);
  CAPFS_ASSIGN_OR_RETURN(const PeerNetwork peer_network,
                         create_peer_network(runtime, loop, options.peer_listen_address));
  fuse::AbortBarrier abort_barrier(loop, connection, watchdog, invalidator);
  Client client(loop, *network->transport, *resources.disk, metrics, abort_barrier, config,
                std::move(client_options), peer_network);
  abort_barrier.set_client(&client);
  invalidator.set_client(&client);
  sizes.set_capabilities({std::bind_front(&Client::get_cached_size, &client),
                          std::bind_front(&Client::hold_capability, &client),
                          std::bind_front(&Client::is_mixed, &client),
                          std::bind_front(&Client::is_incomplete, &client),
                          std::bind_front(fetch_file_size, &client)});
  fuse::DirectoryFollower follower(loop, client, dentries, nodes, locations);
  invalidator.set_connection(&connection);
  invalidator.set_follower(&follower);
  fuse::MappingTracker mappings(loop, client, kernel, invalidator.get_pages(), metrics,
                                [&] { invalidator.replay_spooled_pages(); });
  fuse::PinnedPageMonitor pinned_pages(loop, client, kernel, invalidator.get_pages(), nodes,
                                       resources.tracers.pins);
  invalidator.set_pinned_pages(&pinned_pages);
  fuse::SpoolTable spools(
      loop, client, connection, kernel, metrics,
      {options.cache_directory, list_spooled_programs(options), options.allows_ineffective_msync});
  fuse::MountRecorder recorder(loop, client, restart);
  invalidator.set_replay_handler(std::bind_front(&fuse::MountRecorder::record_write, &recorder));
  fuse::RequestRouter router({loop,
                              client,
                              connection,
                              nodes,
                              invalidator,
                              kernel,
                              eviction_descriptors,
                              invalidator.get_pages(),
                              sizes,
                              mappings,
                              pinned_pages,
                              dentries,
                              entries,
                              unlinks,
                              locations,
                              follower,
                              spools,
                              recorder,
                              metrics,
                              options.should_wait_on_close || !connection.get_mount().has_syncfs(),
                              options.min_page_cache_age,
                              options.is_page_prefetch_disabled,
                              resources.ring_offset_support,
                              resources.tracers.transfers.get()},
                             opener);
  if (restart.generation > 1) {
    router.get_restorer().start_restoration(&restart, &node_recorder, &clone);
  }
  const TakeoverListener takeovers(options, config, resources);
  runtime.start_loops();
  // It renews the leases.
  loop.post(fuse::raise_thread_priority);
  if (gate) {
    gate->set_records(&restart.gate_events);
    gate->start_thread(&loop, &opener, std::bind_front(&fuse::RequestRouter::admit_read, &router),
                       fuse::SystemDentryKernel::get_pin_limit() / 16);
  }
  connection.start_threads(&router, &watchdog, options.poll_duration, request_termination);
  clone.start_thread([&] {
    watchdog.close_gate_if_aborted();
    loop.post([&] { router.start_unmount([&] { clone.request_close(); }); });
  });
  // Otherwise the first handoff would wait for these page faults. See journal/reader-cpu.md.
  if (const ClientOptions& limits = options.client_options; has_peers) {
    const size_t byte_count = std::min(3 * limits.read_ahead_bytes, limits.memory_cache_bytes / 2);
    loop.offload(
        WorkKind::kDisk, [byte_count] { BufferPool::get_instance().prefault_slots(byte_count); },
        [] {});
  }
  spdlog::info("mounted on \"{}\"", escape_bytes(connection.get_mount_point().native()));

  takeovers.serve_until_termination(loop, router.get_drainer(), recorder);
  restart.cancel_restarts();
  spdlog::info("committing the buffered writes and unmounting");
  const Result<void> image_result =
      fuse::is_connected(connection.get_device()) && !connection.is_unmounted()
          ? fuse::shut_down_images(connection.get_mount(), clone)
          : Result<void>();
  run_task_and_wait(loop, router.withdraw_aborted_changes());
  const Result<void> spool_result = run_task_and_wait(loop, spools.shut_down());
  if (connection.is_unmounted()) loop.run_and_wait([&] { client.close_all_handles(); });
  Result<void> result = run_task_and_wait(loop, client.shut_down());
  if (result) result = spool_result;
  // From now on the request threads fail every request, so that no invalidation stays blocked.
  runtime.stop_loops();
  abort_barrier.cancel_tasks();
  router.fail_waiting_requests();
  recorder.cancel_tasks();
  spools.cancel_tasks();
  sizes.cancel_tasks();
  mappings.cancel_tasks();
  pinned_pages.cancel_tasks();
  if (gate) gate->stop_thread();
  kernel.wait_for_blocking_calls();
  nodes.set_cache_change_handler(nullptr);
  eviction_descriptors.close_all();
  dentries.stop_threads();
  clone.stop_thread();
  watchdog.deny_waiting_reads();
  connection.stop_threads();
  if (result && connection.has_lost_watchdog()) {
    return make_error(ErrorCode::kIoError, "unmounted because the watchdog process has died");
  }
  return result ? image_result : result;
}

// Does not sync: the file is meaningless after a power loss.
void write_pid_file(const std::filesystem::path& path) {
  if (path.empty()) return;
  const std::string temporary_path = path.native() + ".next";
  if (!(std::ofstream(temporary_path) << getpid() << '\n'
                                      << std::flush) ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    spdlog::warn("{}", check_system_call(-1, "write", path).error().message);
  }
}

// Returns a descriptor that only the exit closes, or -1 for an empty `path`.
Result<int> acquire_exit_lock(const std::filesystem::path& path) {
  if (path.empty()) return -1;
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  CAPFS_RETURN_IF_ERROR(check_system_call(file.get(), "open", path));
  CAPFS_RETURN_IF_ERROR(check_system_call(flock(file.get(), LOCK_EX), "lock", path));
  return file.release();
}

// Returns those of `files` whose session no daemon has closed yet.
std::vector<SyncedFile> select_unclosed_files(const proto::SessionFile& record,
                                              const std::vector<SyncedFile>& files) {
  std::vector<SyncedFile> unclosed_files;
  for (int shard_id = 0; shard_id < record.sessions_size(); ++shard_id) {
    for (const proto::CloseSessionRequest& request : make_close_requests(record, shard_id, files)) {
      for (const InodeId inode_id : request.synced_inode_ids()) {
        unclosed_files.push_back({inode_id, request.session().session_id()});
      }
    }
  }
  return unclosed_files;
}

// The counterpart of take_over_mount().
Result<fuse::MountLock> create_mount(MountProcessOptions& options, const ClusterConfig& config,
                                     MountResources& resources) {
  CAPFS_ASSIGN_OR_RETURN(resources.exit_lock, acquire_exit_lock(options.lock_file));
  CAPFS_ASSIGN_OR_RETURN(fuse::MountLock lock, claim_usable_cache_directory(options, config));
  CAPFS_ASSIGN_OR_RETURN(const std::filesystem::path mount_point,
                         fuse::prepare_mount_point(options.mount_point));
  // Before the mount appears, which its caller takes as success.
  CAPFS_RETURN_IF_ERROR(check_metrics_address(options.metrics_listen_address));
  CAPFS_RETURN_IF_ERROR(create_read_gate(options));
  CAPFS_RETURN_IF_ERROR(check_watchdog_cgroup(options));
  block_termination_signals();
  std::signal(SIGHUP, [](int) { request_termination(); });

  resources.ring_offset_support = fuse::probe_ring_offsets().value_or(fuse::RingOffsetSupport());
  CAPFS_ASSIGN_OR_RETURN(resources.restart_file, fuse::RestartState::create_file());
  CAPFS_ASSIGN_OR_RETURN(resources.restart, fuse::RestartState::map_file(resources.restart_file));
  CAPFS_ASSIGN_OR_RETURN(resources.gate, create_read_gate(options));
  CAPFS_ASSIGN_OR_RETURN(resources.disk, wait_for_cache_disk(options.cache_directory));
  CAPFS_ASSIGN_OR_RETURN(
      resources.connection,
      fuse::Connection::mount({.mount_point = mount_point,
                               .is_read_only = options.is_mount_read_only(),
                               .allows_ineffective_syncfs = options.allows_ineffective_syncfs},
                              fuse::RequestRouter::get_operations(),
                              !list_spooled_programs(options).empty()));
  resources.tracers =
      fuse::MountTracers::load(resources.connection->get_mount().get_device_number());
  return lock;
}

// First makes the checks of create_mount(), because a later failure ends the mount.
Result<fuse::MountLock> replace_daemon(const MountProcessOptions& options,
                                       const ClusterConfig& config, MountResources& resources) {
  if (!options.allows_stale_end_of_file) CAPFS_RETURN_IF_ERROR(fuse::check_process_privileges());
  CAPFS_RETURN_IF_ERROR(check_watchdog_cgroup(options));
  if (!options.lock_file.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--takeover excludes --lock-file, and keeps the lock of the running daemon");
  }
  std::signal(SIGHUP, [](int) { request_termination(); });
  resources.ring_offset_support = fuse::probe_ring_offsets().value_or(fuse::RingOffsetSupport());
  return take_over_mount(options, config, resources);
}

}  // namespace

Result<std::string> make_instance_id(const std::filesystem::path& cache_directory) {
  CAPFS_ASSIGN_OR_RETURN(const std::string boot_id,
                         read_whole_file("/proc/sys/kernel/random/boot_id"));
  struct stat status{};
  if (stat(cache_directory.c_str(), &status) != 0) {
    return make_system_error(
        errno, fmt::format("cache directory \"{}\"", escape_bytes(cache_directory.native())));
  }
  return fmt::format("{}/{}/{}", boot_id.substr(0, boot_id.find('\n')), status.st_dev,
                     status.st_ino);
}

Result<void> run_mount_process(MountProcessOptions options) {
  if (options.should_restart && !options.spooled_programs.empty()) {
    spdlog::warn("a crashed daemon is not restarted, because of --spooled-programs");
  }
  fuse::request_io_flusher_state();
  const pid_t initial_process_id = getpid();
  CAPFS_RETURN_IF_ERROR(supervise_daemon_in_container());
  CAPFS_ASSIGN_OR_RETURN(ClusterConfig config, read_cluster_config(options.cluster_file));
  MountResources resources;
  resources.is_container_init = getpid() != initial_process_id;
  CAPFS_ASSIGN_OR_RETURN(fuse::MountLock lock, options.should_take_over
                                                   ? replace_daemon(options, config, resources)
                                                   : create_mount(options, config, resources));
  resources.disk->limit_page_cache();
  fuse::RestartState& restart = *resources.restart;
  // An unmount waits for FUSE_DESTROY while the supervisor has the device.
  const absl::Cleanup cancel_restarts = [&restart] { restart.cancel_restarts(); };
  options.client_options.records = &restart.client;
  restart.needs_daemon_exit = has_fixed_port(options);
  if (options.should_restart) {
    const uint64_t crash_count = restart.crash_count;
    CAPFS_RETURN_IF_ERROR(supervise_restarts(restart, [&resources] {
      if (resources.tracers.pins) resources.tracers.pins->close_links();
    }));
    if (restart.crash_count != crash_count && can_reload_mount_access(options))
      reload_mount_access(options, config);
  } else {
    restart.supervisor_id = 0;
    ++restart.generation;
  }
  // Before the first reply, so that the caller of any completed request finds this daemon.
  write_pid_file(options.pid_file);
  // The next daemon could not take over a file whose writes bypass the connection.
  if (!options.spooled_programs.empty()) restart.cancel_restarts();
  if (restart.generation > 1) lock.load_synced_files();
  if (!lock.get_synced_files().empty()) {
    CAPFS_ASSIGN_OR_RETURN(const std::string instance_id,
                           make_instance_id(options.cache_directory));
    lock.retain_synced_files(select_unclosed_files(
        read_session_record(*resources.disk, config.cluster_id, instance_id, &restart.client),
        lock.get_synced_files()));
  }
  CAPFS_ASSIGN_OR_RETURN(
      resources.watchdog,
      fuse::Watchdog::start(
          resources.connection->get_device(), resources.connection->get_mount(),
          resources.gate.get(), std::move(lock), kMaxShardCount, config.lease_duration,
          std::bind_front(close_dead_sessions, std::cref(options), std::cref(config)),
          resources.restart, resources.tracers.pins.get()));
  if (!options.should_share_cgroup) resources.watchdog->leave_daemon_cgroup();
  return serve_mount(options, config, resources);
}

}  // namespace capfs
