#include "metadata/replica/replica_storage.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/text.h"
#include "metadata/replica/disk_files.h"
#include "metadata/replica/state_machine.h"

namespace capfs {
namespace {

// In a smaller group, the other replicas are not a majority that could admit a new identity.
constexpr size_t kMinServerCountForReplacement = 3;

}  // namespace

Result<void> check_replica_identity(const proto::ReplicaIdentity& identity,
                                    const std::string& cluster_id, ShardId shard_id,
                                    uint32_t server_index) {
  if (identity.cluster_id() == cluster_id && identity.shard_id() == shard_id &&
      (identity.server_index() == server_index || !identity.has_group())) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} belongs to cluster_id={} shard_id={} server_index={}, but this replica has "
                    "cluster_id={} shard_id={} server_index={}; use another state directory",
                    get_replica_directory(shard_id), escape_bytes(identity.cluster_id()),
                    identity.shard_id(), identity.server_index(), cluster_id, shard_id,
                    server_index);
}

Result<proto::ReplicaIdentity> read_replica_identity(Disk& disk, ShardId shard_id) {
  return read_message_file<proto::ReplicaIdentity>(
      disk, get_replica_directory(shard_id) + "/identity", kIdentityMagic);
}

ReplicaStorage::ReplicaStorage(Disk& disk, ReplicaOptions options)
    : disk_(disk),
      options_(std::move(options)),
      directory_(get_replica_directory(options_.shard_id)),
      snapshots_(disk, get_path("state/snapshots")) {}

Result<OpenedReplica> ReplicaStorage::open(const OpenSeeds& seeds) {
  CAPFS_RETURN_IF_ERROR(create_durable_directory(disk_, "", directory_));
  CAPFS_ASSIGN_OR_RETURN(proto::ReplicaIdentity identity, open_identity());
  if (opened_store_count_ == 0) CAPFS_RETURN_IF_ERROR(remove_tree(disk_, get_path("stores")));
  CAPFS_RETURN_IF_ERROR(disk_.create_directory(get_path("stores")));

  Result<OpenedReplica> opened = open_state(seeds);
  if (has_error(opened, ErrorCode::kCorrupt)) {
    CAPFS_RETURN_IF_ERROR(check_replaceable(opened.error()));
    CAPFS_RETURN_IF_ERROR(move_state_aside());
    opened = open_state(seeds);
  }
  if (!opened) return opened;
  opened->identity = std::move(identity);
  CAPFS_ASSIGN_OR_RETURN(opened->has_damaged_state, has_entry("damaged"));
  return opened;
}

Result<void> ReplicaStorage::write_identity(const proto::ReplicaIdentity& identity) const {
  return write_checked_file(disk_, get_path("identity"), kIdentityMagic, kReplicaFormatVersion,
                            identity.SerializeAsString());
}

Result<void> ReplicaStorage::remove_damaged_state() const {
  return remove_tree(disk_, get_path("damaged"));
}

Result<RestoredState> ReplicaStorage::restore_state(
    std::optional<raft::SnapshotManifest> manifest) {
  RestoredState state;
  StoreLocation location{.working_directory =
                             get_path(fmt::format("stores/{}", opened_store_count_++))};
  if (manifest) {
    location.checkpoint_directory = snapshots_.get_snapshot_path(manifest->position().index());
    CAPFS_ASSIGN_OR_RETURN(state.service_states, snapshots_.read_service_states(*manifest));
  }
  CAPFS_ASSIGN_OR_RETURN(state.store, options_.store_factory(disk_, location));
  state.manifest = std::move(manifest);
  return state;
}

Result<proto::ReplicaIdentity> ReplicaStorage::open_identity() const {
  auto stored = read_replica_identity(disk_, options_.shard_id);
  if (stored) {
    CAPFS_RETURN_IF_ERROR(check_replica_identity(*stored, options_.config.cluster_id,
                                                 options_.shard_id, options_.server_index));
    stored->set_server_index(options_.server_index);  // Stored together with the group.
    return stored;
  }
  if (!has_error(stored, ErrorCode::kNotFound) && !has_error(stored, ErrorCode::kCorrupt)) {
    return stored;
  }
  proto::ReplicaIdentity identity;
  identity.set_cluster_id(options_.config.cluster_id);
  identity.set_shard_id(options_.shard_id);
  identity.set_server_index(options_.server_index);
  CAPFS_ASSIGN_OR_RETURN(const bool has_state, has_entry("state"));
  CAPFS_ASSIGN_OR_RETURN(const bool has_damaged_state, has_entry("damaged"));
  if (has_state || has_damaged_state || has_error(stored, ErrorCode::kCorrupt)) {
    CAPFS_RETURN_IF_ERROR(check_replaceable(stored.error()));
    if (has_state) CAPFS_RETURN_IF_ERROR(move_state_aside());
    identity.set_has_unknown_history(true);
  }
  CAPFS_RETURN_IF_ERROR(write_identity(identity));
  return identity;
}

Result<OpenedReplica> ReplicaStorage::open_state(const OpenSeeds& seeds) {
  CAPFS_RETURN_IF_ERROR(create_durable_directory(disk_, directory_, "state"));
  CAPFS_RETURN_IF_ERROR(create_durable_directory(disk_, get_path("state"), "snapshots"));
  CAPFS_ASSIGN_OR_RETURN(auto manifest, snapshots_.recover_newest_snapshot());
  CAPFS_ASSIGN_OR_RETURN(
      raft::LogStore::Opened log,
      raft::LogStore::open(disk_, {.directory = get_path("state/log"),
                                   .new_replica_id = seeds.new_replica_id,
                                   .segment_bytes = options_.log_segment_bytes}));
  if (log.log.is_new && manifest) {
    return make_error(ErrorCode::kCorrupt, "{}: snapshot_index={} exists, but the log is missing",
                      directory_, manifest->position().index());
  }
  raft::Options raft_options = options_.raft_options;
  raft_options.server_index = options_.server_index;
  raft_options.reports_possible_hosts = true;
  raft_options.random_seed = seeds.node_seed;
  raft_options.max_command_bytes = kMaxCommandBytes + kCommandHeaderBytes;

  OpenedReplica opened{.replica_id = log.log.replica_id, .log_store = std::move(log.store)};
  CAPFS_ASSIGN_OR_RETURN(opened.node,
                         raft::Node::create(raft_options, std::move(log.log), manifest));
  CAPFS_ASSIGN_OR_RETURN(opened.state, restore_state(manifest));
  // Releases before 0.4.0 published snapshots without this check.
  if (manifest) {
    CAPFS_RETURN_IF_ERROR(opened.state.store->get_checkpoint_verifier()(
        snapshots_.get_snapshot_path(manifest->position().index()),
        list_file_checksums(*manifest)));
  }
  return opened;
}

Result<void> ReplicaStorage::check_replaceable(const Error& damage) const {
  const size_t server_count = options_.get_placement().server_indices.size();
  if (server_count < kMinServerCountForReplacement) {
    return make_error(ErrorCode::kCorrupt,
                      "{} is damaged, and metadata_server_count={} is too small to replace it: {}",
                      directory_, server_count, damage.message);
  }
  spdlog::error("{} is damaged and rejoins with a new identity: {}", directory_, damage.message);
  return {};
}

// If several replicas are damaged, the state that is moved aside may be the last copy of some data.
Result<void> ReplicaStorage::move_state_aside() const {
  CAPFS_ASSIGN_OR_RETURN(const bool has_damaged_state, has_entry("damaged"));
  // An existing copy is from the last identity that voted. The rename makes the removal atomic.
  const std::string destination = get_path(has_damaged_state ? "discarded" : "damaged");
  CAPFS_RETURN_IF_ERROR(remove_tree(disk_, destination));
  CAPFS_RETURN_IF_ERROR(disk_.rename(get_path("state"), destination));
  CAPFS_RETURN_IF_ERROR(disk_.sync_directory(directory_));
  return remove_tree(disk_, get_path("discarded"));
}

Result<bool> ReplicaStorage::has_entry(std::string_view name) const {
  CAPFS_ASSIGN_OR_RETURN(const auto names, disk_.list_directory(directory_));
  return std::ranges::find(names, name) != names.end();
}

std::string ReplicaStorage::get_path(std::string_view name) const {
  return fmt::format("{}/{}", directory_, name);
}

}  // namespace capfs
