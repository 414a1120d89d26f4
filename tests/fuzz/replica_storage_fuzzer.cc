// Opens a replica's directory after replacing or damaging one of its files. Damage must never yield
// different content under the same identity, and files with valid checksums must never abort.

#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include <array>

#include "base/check.h"
#include "metadata/replica/disk_files.h"
#include "metadata/replica/replica_storage.h"
#include "metadata/store/store_factories.h"
#include "sim/world/disk.h"

namespace capfs {
namespace {

constexpr raft::ReplicaId kReplicaId = 1;
constexpr raft::LogIndex kSnapshotIndex = 5;

ReplicaOptions make_options() {
  return {.config = {.cluster_id = "fuzz", .metadata_servers = std::vector<ServerConfig>(3)},
          .store_factory = create_memory_store_factory()};
}

void check_success(const Result<void>& result) {
  CAPFS_CHECK(result, "{}", result.error().format());
}

void write_bytes(Disk& disk, const std::string& path, uint64_t offset, std::string_view bytes) {
  const auto file = disk.open_file(path, OpenMode::kCreateIfMissing).value();
  check_success(file->write(offset, std::array{bytes}));
}

// Returns the directory of the snapshot. `checkpoint_suffix` is covered by a valid checksum.
std::string create_state(Disk& disk, const std::string& checkpoint_suffix) {
  ReplicaStorage storage(disk, make_options());
  const OpenedReplica opened = storage.open({.new_replica_id = kReplicaId}).value();
  check_success(opened.state.store->write("key", "value", IoMode::kBlocking));
  SnapshotContent content;
  content.state_writers[ServiceId::kFiles] = [] { return std::string("state"); };
  content.write_checkpoint = [&](const std::string& directory) {
    Result<void> result =
        opened.state.store->begin_checkpoint(IoMode::kBlocking).value()(directory);
    write_bytes(disk, directory + "/entries", /*offset=*/16, checkpoint_suffix);
    return result;
  };
  content.verify_checkpoint = opened.state.store->get_checkpoint_verifier();
  content.manifest.mutable_position()->set_term(1);
  content.manifest.mutable_position()->set_index(kSnapshotIndex);
  proto::RaftMember& member = *content.manifest.mutable_membership()->add_members();
  member.set_replica_id(kReplicaId);
  member.set_is_voter(true);
  const SnapshotDirectory& snapshots = storage.get_snapshots();
  snapshots.write_snapshot(std::move(content)).value();
  check_success(snapshots.publish_snapshot(SnapshotOrigin::kCreated, kSnapshotIndex));
  return snapshots.get_snapshot_path(kSnapshotIndex);
}

Result<OpenedReplica> open_state(Disk& disk) {
  return ReplicaStorage(disk, make_options()).open({.new_replica_id = kReplicaId + 1});
}

void open_damaged_state(Disk& disk, FuzzedDataProvider& input) {
  const std::string snapshot = create_state(disk, "");
  const std::string path = input.PickValueInArray<std::string>(
      {snapshot + "/snapshot-manifest", snapshot + "/entries", snapshot + "/service-1"});
  const auto offset = input.ConsumeIntegral<uint8_t>();
  write_bytes(disk, path, offset, input.ConsumeRemainingBytesAsString());

  OpenedReplica opened = open_state(disk).value();
  if (opened.replica_id == kReplicaId) {
    CAPFS_CHECK(opened.state.store->get("key", IoMode::kBlocking).value() == "value" &&
                    opened.state.service_states[ServiceId::kFiles] == "state",
                "undetected damage in {} at offset={}", path, offset);
  } else {
    CAPFS_CHECK(opened.has_damaged_state && !opened.state.manifest, "{} was not set aside", path);
  }
}

// Appended protobuf fields replace or extend the valid ones.
void extend_message_file(Disk& disk, const std::string& path, uint32_t magic,
                         const std::string& suffix) {
  const std::string content = read_checked_file(disk, path, magic, kReplicaFormatVersion).value();
  check_success(write_checked_file(disk, path, magic, kReplicaFormatVersion, content + suffix));
}

void open_state_with_valid_checksums(Disk& disk, FuzzedDataProvider& input) {
  const int target = input.ConsumeIntegralInRange(0, 2);
  const std::string bytes = input.ConsumeRemainingBytesAsString();
  const std::string snapshot = create_state(disk, target == 0 ? bytes : "");
  if (target == 1) extend_message_file(disk, "shard-0/identity", kIdentityMagic, bytes);
  if (target == 2)
    extend_message_file(disk, snapshot + "/snapshot-manifest", kManifestMagic, bytes);
  const Result<OpenedReplica> opened = open_state(disk);
  CAPFS_CHECK(opened || has_error(opened, ErrorCode::kInvalidArgument), "{}",
              opened.error().format());
}

}  // namespace
}  // namespace capfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace capfs;
  spdlog::set_level(spdlog::level::off);
  const google::protobuf::LogSilencer protobuf_log_silencer;
  FuzzedDataProvider input(data, size);
  sim::Random random(/*seed=*/1);
  sim::SimulatedDisk disk(random);
  if (input.ConsumeBool()) {
    open_damaged_state(disk, input);
  } else {
    open_state_with_valid_checksums(disk, input);
  }
  return 0;
}
