#include "metadata/topology/replica_supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "base/shard_placement.h"
#include "base/text.h"
#include "metadata/replica/disk_files.h"
#include "metadata/replica/replica_storage.h"
#include "metadata/topology/creation_token.h"
#include "metadata/topology/data_server_survey.h"
#include "protocol/replica.pb.h"

namespace capfs {
namespace {

constexpr const char* kTopologyPath = "topology";
constexpr const char* kTrashPath = "deleted-shard";
constexpr uint32_t kTopologyMagic = 0x50544643;  // "CFTP"
constexpr Duration kPollInterval = 250ms;
constexpr Duration kFormationPollInterval = 50ms;
constexpr Duration kPollTimeout = 1s;
constexpr Duration kConfirmationLifetime = 2s;
constexpr Duration kMaxWaitDuration = 10s;
constexpr Duration kRetryDelay = 1s;

Task<Result<Reply<proto::PingServerResponse>>> answer_ping(RequestContext /*caller*/,
                                                           proto::PingServerRequest /*request*/) {
  co_return Reply<proto::PingServerResponse>();
}

// Returns those of `shard_ids` that have a directory.
Result<std::vector<ShardId>> list_stored_shards(Disk& disk, std::vector<ShardId> shard_ids) {
  CAPFS_ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.list_directory(""));
  const std::set<std::string> name_set(names.begin(), names.end());
  std::erase_if(shard_ids,
                [&](ShardId id) { return !name_set.contains(get_replica_directory(id)); });
  return shard_ids;
}

// Fails with kInvalidArgument if one of the replicas belongs to another server.
Result<void> check_replica_owner(Disk& disk, const ClusterConfig& config, uint32_t server_index,
                                 const std::vector<ShardId>& shard_ids) {
  CAPFS_ASSIGN_OR_RETURN(const auto stored_ids, list_stored_shards(disk, shard_ids));
  for (const ShardId shard_id : stored_ids) {
    if (const auto identity = read_replica_identity(disk, shard_id)) {
      CAPFS_RETURN_IF_ERROR(
          check_replica_identity(*identity, config.cluster_id, shard_id, server_index));
    }
  }
  return {};
}

// The topology says that a replica is superfluous only if it belongs to the topology's group.
Result<bool> is_replica_deletable(Disk& disk, const ClusterConfig& config, ShardId shard_id) {
  const auto identity = read_replica_identity(disk, shard_id);
  if (identity) {
    return !identity->has_group() ||
           identity->group().incarnation() == get_shard_placement(config, shard_id).incarnation;
  }
  if (has_error(identity, ErrorCode::kCorrupt)) return false;
  if (!has_error(identity, ErrorCode::kNotFound)) return tl::unexpected(identity.error());
  CAPFS_ASSIGN_OR_RETURN(const auto names, disk.list_directory(get_replica_directory(shard_id)));
  return std::ranges::all_of(names, [](const auto& name) { return name.starts_with("identity"); });
}

// True if no replica on `disk` can belong to another file system than that of `config`.
Result<bool> are_replicas_compatible(Disk& disk, const ClusterConfig& config) {
  std::vector<ShardId> shard_ids(kMaxShardCount);
  std::iota(shard_ids.begin(), shard_ids.end(), 0);
  CAPFS_ASSIGN_OR_RETURN(const auto stored_ids, list_stored_shards(disk, std::move(shard_ids)));
  for (const ShardId shard_id : stored_ids) {
    CAPFS_ASSIGN_OR_RETURN(const bool is_compatible, is_replica_deletable(disk, config, shard_id));
    if (!is_compatible) return false;
  }
  return true;
}

// The rename makes the deletion of each directory atomic.
Result<void> delete_replica_directories(Disk& disk, const ClusterConfig& config,
                                        uint32_t server_index,
                                        const std::vector<ShardId>& shard_ids) {
  CAPFS_RETURN_IF_ERROR(remove_tree(disk, kTrashPath));
  CAPFS_RETURN_IF_ERROR(check_replica_owner(disk, config, server_index, shard_ids));
  CAPFS_ASSIGN_OR_RETURN(const auto stored_ids, list_stored_shards(disk, shard_ids));
  for (const ShardId shard_id : stored_ids) {
    const std::string name = get_replica_directory(shard_id);
    CAPFS_ASSIGN_OR_RETURN(const bool is_deletable, is_replica_deletable(disk, config, shard_id));
    if (!is_deletable) {
      spdlog::warn(
          "keeping the unassigned {}, because its identity is damaged or of another file system",
          name);
      continue;
    }
    spdlog::info("deleting {}, because the shard has moved to other servers", name);
    CAPFS_RETURN_IF_ERROR(disk.rename(name, kTrashPath));
    CAPFS_RETURN_IF_ERROR(disk.sync_directory(""));
    CAPFS_RETURN_IF_ERROR(remove_tree(disk, kTrashPath));
  }
  return {};
}

}  // namespace

ReplicaSupervisor::ReplicaSupervisor(EventLoop& loop, Transport& transport, Disk& disk,
                                     ClusterConfig config, std::string server_name,
                                     ReplicaLauncher& launcher)
    : loop_(loop),
      disk_(disk),
      config_(std::move(config)),
      server_name_(std::move(server_name)),
      launcher_(launcher),
      endpoint_(loop, transport),
      revocations_(loop, endpoint_, disk, config_),
      root_shard_(endpoint_, config_, kRootShardId),
      changed_(loop) {
  endpoint_.register_call_handler<proto::GetTopologyRequest, proto::GetTopologyResponse>(
      kAllRoles, [this](auto, auto request) { return serve_topology(std::move(request)); });
  endpoint_.register_call_handler<proto::PingServerRequest, proto::PingServerResponse>(
      {Role::kServer}, answer_ping);
  register_creation_token_handler(loop, endpoint_, disk);
}

Task<Result<void>> ReplicaSupervisor::start() {
  CAPFS_CO_RETURN_IF_ERROR(co_await load_topology());
  // An empty server with an outdated file must not form a second root shard.
  if (config_.topology_version == 0 || !find_server_index()) {
    std::ignore = co_await fetch_topology(&loop_, &endpoint_, &config_, kPollTimeout);
  }
  if (config_.topology_version == 0) {
    co_await fetch_topology_through_data_servers(&loop_, &endpoint_, &config_, kPollTimeout);
  }
  if (!find_server_index()) co_await confirm_topology();
  const std::optional<uint32_t> server_index = find_server_index();
  if (!server_index) {
    co_return make_error(ErrorCode::kNotFound,
                         "\"{}\" is not a metadata server of the file or of the running cluster; "
                         "run `capfs server add` first",
                         escape_bytes(server_name_));
  }
  if (config_.topology_version != 0) {
    const Result<void> ownership = co_await run_offloaded(
        loop_, WorkKind::kDisk,
        [disk = &disk_, config = config_, index = *server_index, ids = list_unassigned_shards()] {
          return check_replica_owner(*disk, config, index, ids);
        });
    if (has_error(ownership, ErrorCode::kInvalidArgument)) co_return ownership;
  }
  if (const Result<void> result = listen_on_new_address(); !result) {
    if (config_.topology_version == 0) co_return result;
    // The stored topology may have an address that this machine no longer has.
    const Address failed_address = latest_address_;
    std::ignore = co_await fetch_topology(&loop_, &endpoint_, &config_, kPollTimeout);
    co_await confirm_topology();
    CAPFS_CO_RETURN_IF_ERROR(listen_on_new_address());
    if (latest_address_ == failed_address) co_return result;
  }
  address_ = latest_address_;
  CAPFS_CO_RETURN_IF_ERROR(co_await start_assigned_replicas());
  tasks_.spawn(run_reconciliation());
  tasks_.spawn(run_polls());
  co_return {};
}

// A name that was removed may be added again with another address.
Result<void> ReplicaSupervisor::listen_on_new_address() {
  const std::optional<uint32_t> server_index = find_server_index();
  if (!server_index || config_.metadata_servers[*server_index].address == latest_address_)
    return {};
  latest_address_ = config_.metadata_servers[*server_index].address;
  return endpoint_.listen(latest_address_);
}

Task<Result<void>> ReplicaSupervisor::load_topology() {
  const auto topology = co_await run_offloaded(loop_, WorkKind::kDisk, [disk = &disk_] {
    return read_message_file<proto::ClusterTopology>(*disk, kTopologyPath, kTopologyMagic);
  });
  // The other servers, or the root shard's log, have a copy.
  if (has_error(topology, ErrorCode::kNotFound) || has_error(topology, ErrorCode::kCorrupt)) {
    co_return {};
  }
  CAPFS_CO_RETURN_IF_ERROR(topology);
  CAPFS_CO_RETURN_IF_ERROR(install_topology(*topology, config_));
  stored_version_ = config_.topology_version;
  co_return {};
}

Task<Result<void>> ReplicaSupervisor::store_topology() {
  while (stored_version_ != config_.topology_version) {
    const proto::ClusterTopology topology = encode_topology(config_);
    CAPFS_CO_RETURN_IF_ERROR(co_await run_offloaded(
        loop_, WorkKind::kDisk, [disk = &disk_, content = topology.SerializeAsString()] {
          return write_checked_file(*disk, kTopologyPath, kTopologyMagic, kReplicaFormatVersion,
                                    content);
        }));
    stored_version_ = topology.version();
  }
  co_return {};
}

std::optional<uint32_t> ReplicaSupervisor::find_server_index() const {
  const auto& servers = config_.metadata_servers;
  const auto server = std::ranges::find(servers, server_name_, &ServerConfig::name);
  if (server == servers.end()) return std::nullopt;
  return server - servers.begin();
}

// The file may be outdated, so it only decides where the root shard of a new cluster forms.
bool ReplicaSupervisor::is_assigned(ShardId shard_id) const {
  const std::optional<uint32_t> server_index = find_server_index();
  return server_index && (config_.topology_version != 0 || shard_id == kRootShardId) &&
         get_shard_placement(config_, shard_id).is_host(*server_index);
}

bool ReplicaSupervisor::is_current() const {
  return confirmed_version_ != 0 && loop_.get_time() - confirmation_time_ < kConfirmationLifetime;
}

Task<Result<void>> ReplicaSupervisor::start_assigned_replicas() {
  stop_replicas_with_other_index();
  Result<void> result;
  std::vector<Task<>> starts;
  for (ShardId shard_id = 0; shard_id < config_.shard_count; ++shard_id) {
    if (is_assigned(shard_id) && !running_shard_ids_.contains(shard_id)) {
      starts.push_back(start_replica(shard_id, &result));
    }
  }
  co_await wait_for_all(loop_, std::move(starts));
  co_return result;
}

Task<> ReplicaSupervisor::start_replica(ShardId shard_id, Result<void>* result) {
  Result<void> outcome =
      co_await launcher_.start_replica(config_, find_server_index().value_or(0), shard_id);
  if (outcome) {
    running_shard_ids_.insert(shard_id);
  } else {
    *result = std::move(outcome);
  }
}

// A replica that was started without a topology has the server index of the file.
void ReplicaSupervisor::stop_replicas_with_other_index() {
  if (find_server_index() == running_server_index_) return;
  for (const ShardId shard_id : std::exchange(running_shard_ids_, {})) {
    launcher_.stop_replica(shard_id);
  }
  running_server_index_ = find_server_index();
}

std::vector<ShardId> ReplicaSupervisor::list_unassigned_shards() const {
  std::vector<ShardId> shard_ids;
  for (ShardId shard_id = 0; shard_id < config_.shard_count; ++shard_id) {
    if (!is_assigned(shard_id)) shard_ids.push_back(shard_id);
  }
  return shard_ids;
}

Task<Result<void>> ReplicaSupervisor::delete_unassigned_replicas() {
  const std::optional<uint32_t> server_index = find_server_index();
  const std::vector<ShardId> shard_ids = list_unassigned_shards();
  if (!server_index || shard_ids.empty()) co_return {};
  for (const ShardId shard_id : shard_ids) {
    if (running_shard_ids_.erase(shard_id) != 0) launcher_.stop_replica(shard_id);
  }
  co_return co_await run_offloaded(
      loop_, WorkKind::kDisk, [disk = &disk_, config = config_, index = *server_index, shard_ids] {
        return delete_replica_directories(*disk, config, index, shard_ids);
      });
}

Task<bool> ReplicaSupervisor::confirm_topology() {
  proto::GetTopologyRequest request;
  request.set_accepts_follower(true);
  // A follower replies only with a newer version, and the leader is asked at most twice.
  for (bool is_confirmed = false; !is_confirmed;) {
    request.set_incarnation(config_.root_incarnation);
    request.set_known_version(request.accepts_follower() ? config_.topology_version : 0);
    const auto reply = co_await root_shard_.call_hedged<proto::GetTopologyResponse>(
        &loop_, request, {.timeout = kPollTimeout, .priority = Priority::kHigh});
    if (!reply) co_return false;
    is_confirmed = reply->body.is_current();
    if (reply->body.has_topology()) {
      if (const auto result = install_topology(reply->body.topology(), config_); !result) {
        spdlog::error("{}", result.error().message);
        if (is_confirmed) {
          foreign_topology_ = reply->body.topology();
          changed_.notify_all();
        }
        // Limits the rate of that message, unless the topology is adopted.
        const TimePoint end_time = loop_.get_time() + kMaxWaitDuration;
        while (config_.root_incarnation == request.incarnation() && loop_.get_time() < end_time) {
          co_await sleep_for(loop_, kPollInterval);
        }
        co_return false;
      }
    } else if (is_confirmed && request.accepts_follower() && !is_current()) {
      // A version says nothing about the incarnation, which a restore changes. So the first
      // confirmation after a start or an outage needs the leader's whole topology.
      request.set_accepts_follower(false);
      is_confirmed = false;
    }
  }
  confirmed_version_ = config_.topology_version;
  confirmation_time_ = loop_.get_time();
  co_return true;
}

// A server that started empty may have taken its topology from one with a disk from before a
// restore. It has nothing of that file system then, and follows the one that has a leader.
Task<Result<void>> ReplicaSupervisor::adopt_foreign_topology(proto::ClusterTopology topology) {
  ClusterConfig config = config_;
  config.topology_version = 0;
  if (!install_topology(topology, config)) co_return {};
  CAPFS_CO_ASSIGN_OR_RETURN(const bool is_compatible,
                            co_await run_offloaded(loop_, WorkKind::kDisk, [disk = &disk_, config] {
                              return are_replicas_compatible(*disk, config);
                            }));
  if (!is_compatible) co_return {};
  spdlog::warn(
      "replacing the topology of incarnation={:x}, of which this server has no replica, by that of "
      "incarnation={:x}",
      config_.root_incarnation, config.root_incarnation);
  for (const ShardId shard_id : std::exchange(running_shard_ids_, {})) {
    launcher_.stop_replica(shard_id);
  }
  config_ = std::move(config);
  stored_version_ = confirmed_version_ = 0;
  co_return {};
}

Task<> ReplicaSupervisor::run_polls() {
  TimePoint fetch_time = loop_.get_time();
  while (true) {
    const std::pair previous_versions(config_.topology_version, confirmed_version_);
    // The root shard may have moved to servers that this one does not expect.
    if (!co_await confirm_topology() && loop_.get_time() - fetch_time >= kRetryDelay) {
      std::ignore = co_await fetch_topology(&loop_, &endpoint_, &config_, kPollTimeout);
      // An old disk may know none of the servers that have the current topology.
      if (confirmed_version_ == 0 && config_.topology_version != 0)
        co_await fetch_topology_through_data_servers(&loop_, &endpoint_, &config_, kPollTimeout);
      fetch_time = loop_.get_time();
    }
    if (previous_versions != std::pair(config_.topology_version, confirmed_version_)) {
      changed_.notify_all();
    }
    const bool is_forming =
        config_.topology_version == 0 || config_.shard_placements.back().incarnation == 0;
    co_await sleep_for(loop_, is_forming ? kFormationPollInterval : kPollInterval);
  }
}

Task<> ReplicaSupervisor::run_reconciliation() {
  for (uint64_t cleaned_version = 0;;) {
    Result<void> result;
    if (auto topology = std::exchange(foreign_topology_, std::nullopt)) {
      result = co_await adopt_foreign_topology(*std::move(topology));
      cleaned_version = 0;
    }
    // A replica reports only a stored version, so a restart cannot take that report back.
    if (result) result = co_await store_topology();
    const uint64_t version = config_.topology_version;
    if (const Result<void> listen_result = listen_on_new_address(); !listen_result) {
      spdlog::error("topology_version={} has another address for server={}: {}", version,
                    server_name_, listen_result.error().message);
    }
    stop_replicas_with_other_index();
    if (result && version != 0) launcher_.install_topology(encode_topology(config_));
    if (auto start_result = co_await start_assigned_replicas(); !start_result)
      result = start_result;
    // Another server's copy of the topology may be older than a replica on this disk.
    if (result && cleaned_version != version && confirmed_version_ == version &&
        config_.topology_version == version) {
      result = co_await delete_unassigned_replicas();
      if (result) cleaned_version = version;
    }
    if (!result) {
      spdlog::error("cannot apply topology_version={}: {}", version, result.error().message);
      co_await sleep_for(loop_, kRetryDelay);
    } else if (config_.topology_version == version && !foreign_topology_ &&
               (confirmed_version_ != version || cleaned_version == version)) {
      co_await changed_.wait();
    }
  }
}

Task<Result<Reply<proto::GetTopologyResponse>>> ReplicaSupervisor::serve_topology(
    proto::GetTopologyRequest request) {
  if (config_.topology_version <= request.known_version() && is_current()) {
    co_await changed_.wait_for(std::min<Duration>(request.wait_ms() * 1ms, kMaxWaitDuration));
  }
  co_return Reply<proto::GetTopologyResponse>{
      .body = make_topology_response(config_, request, is_current())};
}

}  // namespace capfs
