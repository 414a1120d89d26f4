#include "metadata/backup/backup.h"

#include <spdlog/spdlog.h>

#include "base/shard_placement.h"
#include "base/text.h"
#include "metadata/backup/member_selection.h"
#include "protocol/collection_lease.h"
#include "protocol/data.pb.h"
#include "rpc/revocation_list.h"

namespace capfs {
namespace {

using Control = proto::ControlExportRequest;

constexpr uint32_t kManifestMagic = 0x4d424643;  // "CFBM"
constexpr uint32_t kPageMagic = 0x50424643;      // "CFBP"
constexpr uint32_t kBackupFormatVersion = 2;
// Its manifest lacks the shards' leases.
constexpr uint32_t kOldestBackupFormatVersion = 1;
constexpr int kMaxAttemptCount = 5;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kDataServerTimeout = 5s;

// A restore must skip the IDs that were assigned after the backup, also after earlier restores. So
// it derives them from the time, at a rate that no shard sustains. See docs/protocol/backup.md.
uint64_t compute_counter_floor(int64_t wall_time_ns) {
  constexpr Duration kEpoch = 1'577'836'800s;  // 2020-01-01
  return std::max(Duration(wall_time_ns) - kEpoch, Duration(0)) / 16us;
}

std::string get_page_path(ShardId shard_id, uint64_t page_index) {
  return fmt::format("shard-{}-{}", shard_id, page_index);
}

template <typename Message>
Result<Message> read_backup_file(Disk& disk, const std::string& path, uint32_t magic) {
  Result<std::string> content = read_checked_file(disk, path, magic, kBackupFormatVersion);
  if (has_error(content, ErrorCode::kNotSupported)) {
    auto old_content = read_checked_file(disk, path, magic, kOldestBackupFormatVersion);
    if (!has_error(old_content, ErrorCode::kNotSupported)) content = std::move(old_content);
  }
  CAPFS_RETURN_IF_ERROR(content);
  Message message;
  if (message.ParseFromString(*content)) return message;
  return make_error(ErrorCode::kCorrupt, "{}: malformed {}", path, message.GetTypeName());
}

Result<proto::BackupPage> read_page(Disk& disk, uint64_t backup_id, ShardId shard_id,
                                    uint64_t page_index) {
  const std::string path = get_page_path(shard_id, page_index);
  CAPFS_ASSIGN_OR_RETURN(auto page, read_backup_file<proto::BackupPage>(disk, path, kPageMagic));
  if (page.backup_id() == backup_id && page.shard_id() == shard_id &&
      page.page_index() == page_index)
    return page;
  return make_error(ErrorCode::kCorrupt,
                    "{} is page_index={} of shard_id={} of backup_id={:x}, expected backup_id={:x}",
                    path, page.page_index(), page.shard_id(), page.backup_id(), backup_id);
}

Task<Result<void>> administer_shard(Administrator* administrator, ShardId shard_id,
                                    proto::AdministerShardRequest request) {
  CAPFS_CO_RETURN_IF_ERROR(co_await administrator->call_shard<proto::AdministerShardResponse>(
      shard_id, std::move(request)));
  co_return {};
}

bool is_draining(const proto::ClusterMap& map, const std::string& server_name) {
  const auto server = std::ranges::find(map.servers(), server_name, &proto::DataServerEntry::name);
  return server != map.servers().end() && server->state() == proto::TopologyServer::DRAINING;
}

Task<Result<void>> write_page(Disk* disk, proto::BackupPage page) {
  co_return write_checked_file(*disk, get_page_path(page.shard_id(), page.page_index()), kPageMagic,
                               kBackupFormatVersion, page.SerializeAsString());
}

Task<Result<void>> control_hold(Administrator* administrator, Control request, ShardId shard_id) {
  CAPFS_CO_RETURN_IF_ERROR(
      co_await administrator->call_shard<proto::ControlExportResponse>(shard_id, request));
  co_return {};
}

class NamespaceExport {
 public:
  NamespaceExport(Administrator& administrator, uint64_t backup_id, bool holds_chunks,
                  ExportHandler handle_page)
      : administrator_(administrator),
        holds_chunks_(holds_chunks),
        handle_page_(std::move(handle_page)) {
    manifest_.set_cluster_id(administrator.get_config().cluster_id);
    manifest_.set_backup_id(backup_id);
    manifest_.set_wall_time_ns(administrator.get_loop().get_wall_time_ns());
  }

  Task<Result<proto::BackupManifest>> read_namespace() {
    CAPFS_CO_RETURN_IF_ERROR(co_await administrator_.refresh_topology());
    // The other shards are still forming, and have no inode.
    while (std::cmp_less(manifest_.shards_size(),
                         administrator_.get_config().get_placement_shard_count()))
      manifest_.add_shards();
    const Result<void> result = co_await export_shards();
    std::ignore = co_await control_shards(Control::END);  // An export also ends by itself.
    CAPFS_CO_RETURN_IF_ERROR(result);
    // The map is read last, so it has every copyset that the records name.
    CAPFS_CO_ASSIGN_OR_RETURN(auto response,
                              co_await administrator_.call_shard<proto::GetClusterMapResponse>(
                                  kRootShardId, proto::GetClusterMapRequest()));
    *manifest_.mutable_map() = std::move(*response.mutable_map());
    CAPFS_CO_ASSIGN_OR_RETURN(*manifest_.mutable_revocations(),
                              co_await administrator_.call_shard<proto::Revocations>(
                                  kRootShardId, proto::GetRevocationsRequest()));
    co_return manifest_;
  }

 private:
  Task<Result<void>> export_shards() {
    for (const Control::Step step : {Control::PAUSE, Control::BEGIN, Control::RESUME}) {
      CAPFS_CO_RETURN_IF_ERROR(co_await control_shards(step));
    }
    CAPFS_CO_RETURN_IF_ERROR(co_await administrator_.refresh_topology());
    if (std::cmp_not_equal(manifest_.shards_size(),
                           administrator_.get_config().get_placement_shard_count())) {
      co_return make_error(ErrorCode::kStaleEpoch, "shards were added during the backup");
    }
    co_return co_await administrator_.run_on_shards(
        std::bind_front(&NamespaceExport::read_pages, this), manifest_.shards_size());
  }

  Task<Result<void>> control_shards(Control::Step step) {
    return administrator_.run_on_shards(
        std::bind_front(&NamespaceExport::control_shard, this, step), manifest_.shards_size());
  }

  Task<Result<void>> control_shard(Control::Step step, ShardId shard_id) {
    Control request;
    request.set_backup_id(manifest_.backup_id());
    request.set_step(step);
    request.set_holds_chunks(holds_chunks_);
    CAPFS_CO_ASSIGN_OR_RETURN(
        const auto response,
        co_await administrator_.call_shard<proto::ControlExportResponse>(shard_id, request));
    if (response.has_counters()) {
      *manifest_.mutable_shards(static_cast<int>(shard_id))->mutable_counters() =
          response.counters();
    }
    co_return {};
  }

  Task<Result<void>> read_pages(ShardId shard_id) {
    proto::BackupManifest::Shard& shard = *manifest_.mutable_shards(static_cast<int>(shard_id));
    proto::ReadExportRequest request;
    request.set_backup_id(manifest_.backup_id());
    while (!request.cursor().is_at_end()) {
      CAPFS_CO_ASSIGN_OR_RETURN(
          auto response,
          co_await administrator_.call_shard<proto::ReadExportResponse>(shard_id, request));
      *request.mutable_cursor() = response.cursor();
      proto::BackupPage page;
      page.set_backup_id(manifest_.backup_id());
      page.set_shard_id(shard_id);
      page.set_page_index(shard.page_count());
      *page.mutable_records() = std::move(*response.mutable_records());
      shard.set_page_count(shard.page_count() + 1);
      shard.set_inode_count(shard.inode_count() + page.records().inodes_size());
      CAPFS_CO_RETURN_IF_ERROR(co_await handle_page_(std::move(page)));
    }
    co_return {};
  }

  Administrator& administrator_;
  bool holds_chunks_;
  ExportHandler handle_page_;
  proto::BackupManifest manifest_;
};

class BackupRestorer {
 public:
  BackupRestorer(Administrator& administrator, Disk& disk, const proto::BackupManifest& manifest)
      : administrator_(administrator),
        disk_(disk),
        manifest_(manifest),
        wall_time_ns_(administrator.get_loop().get_wall_time_ns()) {}

  Task<Result<void>> restore_cluster() {
    CAPFS_CO_RETURN_IF_ERROR(co_await administrator_.refresh_topology());
    CAPFS_CO_RETURN_IF_ERROR(check_cluster());
    const TimePoint start_time = administrator_.get_loop().get_time();
    const uint32_t shard_count = administrator_.get_config().shard_count;
    CAPFS_CO_RETURN_IF_ERROR(
        co_await administrator_.run_on_shards(std::bind_front(&BackupRestorer::check_shard, this)));
    // The root shard begins first and finishes last, so no client mounts a part of the file system.
    CAPFS_CO_RETURN_IF_ERROR(co_await begin_shard(kRootShardId));
    CAPFS_CO_RETURN_IF_ERROR(co_await administrator_.run_on_shards(
        std::bind_front(&BackupRestorer::fill_shard, this), shard_count));
    CAPFS_CO_RETURN_IF_ERROR(
        co_await restore_revocations(&administrator_, co_await collect_revocations()));
    CAPFS_CO_RETURN_IF_ERROR(co_await restore_copysets(shard_count));
    co_await wait_for_old_leases(start_time);
    for (ShardId shard_id = shard_count; shard_id-- > 0;) {
      proto::AdministerShardRequest finish = make_request();
      finish.mutable_finish_restore();
      CAPFS_CO_RETURN_IF_ERROR(
          co_await administer_shard(&administrator_, shard_id, std::move(finish)));
    }
    co_return {};
  }

 private:
  Result<void> check_cluster() const {
    const ClusterConfig& config = administrator_.get_config();
    if (manifest_.cluster_id() != config.cluster_id) {
      return make_error(ErrorCode::kInvalidArgument, "the backup has cluster_id={}, expected {}",
                        escape_bytes(manifest_.cluster_id()), config.cluster_id);
    }
    if (std::cmp_less(config.shard_count, manifest_.shards_size())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the backup has {0} shards, but the cluster has {1}; run `capfs set-shards "
                        "--count {0} --wait`",
                        manifest_.shards_size(), config.shard_count);
    }
    if (wall_time_ns_ <= manifest_.wall_time_ns()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "this machine's clock is behind the time of the backup");
    }
    return {};
  }

  // A client of the old servers, which stopped before `start_time`, uses its caches until then.
  Task<> wait_for_old_leases(TimePoint start_time) {
    Duration lease_duration = administrator_.get_config().lease_duration;
    for (const proto::BackupManifest::Shard& shard : manifest_.shards()) {
      lease_duration = std::max(lease_duration, Duration(shard.counters().max_lease_duration_ns()));
    }
    EventLoop& loop = administrator_.get_loop();
    const Duration delay = start_time + lease_duration - loop.get_time();
    if (delay <= 0s) co_return;
    spdlog::info("waiting {} ms for the leases of the earlier mounts to end", delay / 1ms);
    co_await sleep_for(loop, delay);
  }

  // Drains, repairs and rebalancing may have moved the copysets since the backup.
  Task<Result<void>> restore_copysets(uint32_t shard_count) {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto current,
                              co_await administrator_.call_shard<proto::GetClusterMapResponse>(
                                  kRootShardId, proto::GetClusterMapRequest()));
    if (current.map().has_restore()) co_return {};  // By an interrupted restore.
    CAPFS_CO_RETURN_IF_ERROR(validate_cluster_map(manifest_.map(), manifest_.cluster_id()));
    std::vector<DataServerInventory> inventories;
    std::vector<Task<>> queries;
    for (const ServerConfig& server : administrator_.get_config().data_servers) {
      if (!server.is_removed()) queries.push_back(fetch_inventory(server, &inventories));
    }
    co_await wait_for_all(administrator_.get_loop(), std::move(queries));
    proto::RestoreClusterMapRequest request;
    CAPFS_CO_ASSIGN_OR_RETURN(*request.mutable_map(),
                              select_restored_members(manifest_.map(), inventories));
    request.set_restore_time_ns(wall_time_ns_);
    request.set_shard_count(shard_count);
    CAPFS_CO_RETURN_IF_ERROR(co_await administrator_.call_shard<proto::RestoreClusterMapResponse>(
        kRootShardId, request));
    // Only afterwards, because the restored map takes only servers in service as members.
    for (const DataServerInventory& inventory : inventories) {
      const std::string& name = inventory.server.name;
      // A single map may predate a `server resume`.
      const bool is_confirmed =
          2 * std::ranges::count_if(
                  inventories, [&](const auto& other) { return is_draining(other.map, name); }) >
          std::ssize(inventories);
      if (is_confirmed && co_await drain_server(name)) continue;
      if (is_confirmed || is_draining(request.map(), name)) {
        spdlog::warn(
            "server={0} was draining, and is in service again; `capfs server drain {0}` repeats "
            "the drain",
            name);
      }
    }
    co_return {};
  }

  Task<> fetch_inventory(ServerConfig server, std::vector<DataServerInventory>* inventories) {
    RpcEndpoint& endpoint = administrator_.get_endpoint();
    const CallOptions options{.timeout = kDataServerTimeout};
    DataServerInventory inventory{.server = server};
    proto::PingDataServerRequest request;
    request.set_includes_copysets(true);
    const auto reply =
        co_await endpoint.call<proto::PingDataServerResponse>(server.address, request, options);
    if (reply) {
      inventory.has_answered = true;
      inventory.copyset_bytes.assign(reply->body.copyset_bytes().begin(),
                                     reply->body.copyset_bytes().end());
      const auto map_reply = co_await endpoint.call<proto::GetClusterMapResponse>(
          server.address, proto::GetClusterMapRequest(), options);
      if (map_reply) inventory.map = map_reply->body.map();
    } else {
      spdlog::warn("cannot read the copysets of server={}: {}", server.name, reply.error().message);
    }
    inventories->push_back(std::move(inventory));
  }

  Task<Result<void>> drain_server(const std::string& name) {
    proto::ChangeTopologyRequest request;
    request.mutable_drain_servers()->add_names(name);
    return administrator_.change_topology(std::move(request));
  }

  // The data servers' copies of the list also have the revocations since the backup.
  Task<proto::Revocations> collect_revocations() {
    RevocationList list;
    list.merge(manifest_.revocations());
    std::vector<Task<>> queries;
    for (const ServerConfig& server : administrator_.get_config().data_servers) {
      if (!server.is_removed()) queries.push_back(merge_revocations(server, &list));
    }
    co_await wait_for_all(administrator_.get_loop(), std::move(queries));
    co_return list.list_entries();
  }

  Task<> merge_revocations(ServerConfig server, RevocationList* list) {
    const auto reply = co_await administrator_.get_endpoint().call<proto::Revocations>(
        server.address, proto::GetRevocationsRequest(), {.timeout = kDataServerTimeout});
    if (reply) {
      list->merge(reply->body);
    } else {
      spdlog::warn("cannot read the revocations of server={}: {}", server.name,
                   reply.error().message);
    }
  }

  const proto::BackupManifest::Shard& get_shard(ShardId shard_id) const {
    return std::cmp_less(shard_id, manifest_.shards_size())
               ? manifest_.shards(static_cast<int>(shard_id))
               : proto::BackupManifest::Shard::default_instance();
  }

  proto::AdministerShardRequest make_request() const {
    proto::AdministerShardRequest request;
    request.set_backup_id(manifest_.backup_id());
    return request;
  }

  // A counter above the floor of the backup's time stems from a restore by release 0.3.0.
  uint64_t raise_counter(uint64_t saved_counter, uint64_t offset = 0) const {
    const uint64_t saved_floor = compute_counter_floor(manifest_.wall_time_ns()) + offset;
    return compute_counter_floor(wall_time_ns_) + offset +
           (std::max(saved_counter, saved_floor) - saved_floor);
  }

  Task<Result<void>> begin_shard(ShardId shard_id, bool is_dry_run = false) {
    const proto::ShardCounters& saved = get_shard(shard_id).counters();
    proto::AdministerShardRequest request = make_request();
    request.set_is_dry_run(is_dry_run);
    proto::ShardCounters& counters = *request.mutable_begin_restore();
    counters.set_last_session_id(raise_counter(saved.last_session_id()));
    counters.set_last_inode_sequence(
        raise_counter(saved.last_inode_sequence(), get_sequence_offset(shard_id)));
    counters.set_last_name_sequence(raise_counter(saved.last_name_sequence()));
    return administer_shard(&administrator_, shard_id, std::move(request));
  }

  Task<Result<void>> check_shard(ShardId shard_id) {
    const Result<void> result = co_await begin_shard(shard_id, /*is_dry_run=*/true);
    co_return has_error(result, ErrorCode::kAlreadyExists) ? Result<void>() : result;
  }

  Task<Result<void>> fill_shard(ShardId shard_id) {
    const Result<void> result = co_await begin_shard(shard_id);
    if (has_error(result, ErrorCode::kAlreadyExists)) co_return {};  // By an interrupted restore.
    CAPFS_CO_RETURN_IF_ERROR(result);
    for (uint64_t page_index = 0; page_index < get_shard(shard_id).page_count(); ++page_index) {
      CAPFS_CO_ASSIGN_OR_RETURN(auto page,
                                read_page(disk_, manifest_.backup_id(), shard_id, page_index));
      proto::AdministerShardRequest request = make_request();
      *request.mutable_restore_records() = std::move(*page.mutable_records());
      CAPFS_CO_RETURN_IF_ERROR(
          co_await administer_shard(&administrator_, shard_id, std::move(request)));
    }
    co_return {};
  }

  Administrator& administrator_;
  Disk& disk_;
  const proto::BackupManifest& manifest_;
  int64_t wall_time_ns_;
};

}  // namespace

Task<Result<proto::BackupManifest>> export_namespace(Administrator* administrator,
                                                     uint64_t backup_id, bool holds_chunks,
                                                     ExportHandler handle_page) {
  co_return co_await NamespaceExport(*administrator, backup_id, holds_chunks,
                                     std::move(handle_page))
      .read_namespace();
}

Task<Result<void>> control_holds(Administrator* administrator, uint64_t backup_id,
                                 Control::Step step) {
  Control request;
  request.set_backup_id(backup_id);
  request.set_step(step);
  return administrator->run_on_shards(std::bind_front(&control_hold, administrator, request),
                                      administrator->get_config().get_placement_shard_count());
}

Task<Result<void>> restore_revocations(Administrator* administrator,
                                       proto::Revocations revocations) {
  for (const proto::Revocation& revocation : revocations.entries()) {
    proto::AddRevocationRequest request;
    *request.mutable_revocation() = revocation;
    CAPFS_CO_RETURN_IF_ERROR(
        co_await administrator->call_shard<proto::AddRevocationResponse>(kRootShardId, request));
  }
  co_return {};
}

Task<Result<proto::BackupManifest>> create_backup(Administrator* administrator, Disk* disk) {
  CAPFS_CO_ASSIGN_OR_RETURN(const std::vector<std::string> names, disk->list_directory(""));
  if (std::ranges::count(names, kMetadataManifestPath) != 0) {
    co_return make_error(ErrorCode::kAlreadyExists, "the directory already has a backup");
  }
  for (int attempt_count = 1;; ++attempt_count) {
    Result<proto::BackupManifest> manifest =
        co_await export_namespace(administrator, administrator->get_loop().generate_random() | 1,
                                  /*holds_chunks=*/false, std::bind_front(&write_page, disk));
    if (manifest) {
      CAPFS_CO_RETURN_IF_ERROR(write_checked_file(*disk, kMetadataManifestPath, kManifestMagic,
                                                  kBackupFormatVersion,
                                                  manifest->SerializeAsString()));
    }
    if (!has_error(manifest, ErrorCode::kStaleEpoch) || attempt_count == kMaxAttemptCount)
      co_return manifest;
    spdlog::warn("starting the backup again: {}", manifest.error().message);
    co_await sleep_for(administrator->get_loop(), kRetryDelay);
  }
}

Result<proto::BackupManifest> verify_backup(Disk& disk) {
  CAPFS_ASSIGN_OR_RETURN(auto manifest, read_backup_file<proto::BackupManifest>(
                                            disk, kMetadataManifestPath, kManifestMagic));
  for (int shard_id = 0; shard_id < manifest.shards_size(); ++shard_id) {
    for (uint64_t page_index = 0; page_index < manifest.shards(shard_id).page_count();
         ++page_index) {
      CAPFS_RETURN_IF_ERROR(read_page(disk, manifest.backup_id(), shard_id, page_index));
    }
  }
  return manifest;
}

Task<Result<proto::BackupManifest>> restore_backup(Administrator* administrator, Disk* disk) {
  CAPFS_CO_ASSIGN_OR_RETURN(proto::BackupManifest manifest, verify_backup(*disk));
  CAPFS_CO_RETURN_IF_ERROR(
      co_await BackupRestorer(*administrator, *disk, manifest).restore_cluster());
  co_return manifest;
}

Task<Result<void>> set_collection_paused(Administrator* administrator, bool is_paused) {
  CAPFS_CO_RETURN_IF_ERROR(co_await administrator->refresh_topology());
  proto::AdministerShardRequest request;
  request.set_pause_collection(is_paused);
  const auto change_other_shard = [&](ShardId index) {
    return administer_shard(administrator, index + 1, request);
  };
  // The data servers obey the root shard, so it pauses first and resumes last. A shard that has not
  // formed yet is covered by that.
  const ClusterConfig& config = administrator->get_config();
  if (!is_paused) {
    std::vector<Task<Result<void>>> changes;
    for (ShardId index = 0; index + 1 < config.shard_count; ++index) {
      if (!is_shard_unformed(config, index + 1)) changes.push_back(change_other_shard(index));
    }
    CAPFS_CO_RETURN_IF_ERROR(co_await administrator->run_concurrently(std::move(changes)));
    co_return co_await administer_shard(administrator, kRootShardId, request);
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await administer_shard(administrator, kRootShardId, request));
  CAPFS_CO_RETURN_IF_ERROR(co_await administrator->run_on_shards(
      change_other_shard, std::max(config.get_placement_shard_count(), 1U) - 1));
  co_await sleep_for(administrator->get_loop(), kCollectionLeaseDuration * 5 / 4);  // For drift.
  co_return {};
}

}  // namespace capfs
