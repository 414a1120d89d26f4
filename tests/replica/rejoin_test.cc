#include <gmock/gmock.h>

#include "metadata/replica/disk_files.h"
#include "replica/test_group.h"

namespace capfs {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

// A group with a snapshot and several log segments on each disk.
class RejoinTest : public testing::Test {
 protected:
  void SetUp() override {
    group.start_and_wait_for_leader();
    ASSERT_TRUE(group.commit_commands(100));
    leader = group.start_and_wait_for_leader();
    // Lets each replica finish its newest snapshot and remove the previous one.
    group.get_world().advance_time(1s);
    victim = (leader + 1) % 3;
    other = (leader + 2) % 3;
    initial_replica_id = group.get_status(victim).replica_id();
  }

  sim::SimulatedDisk& get_disk() { return group.get_disk(victim); }

  std::string get_snapshot_file(std::string_view name) {
    const std::string directory = "shard-0/state/snapshots";
    const std::vector<std::string> names = get_disk().list_directory(directory).value();
    EXPECT_EQ(names.size(), 1);
    return fmt::format("{}/{}/{}", directory, names.at(0), name);
  }

  void expect_new_identity() {
    group.expect_full_recovery();
    EXPECT_NE(group.get_status(victim).replica_id(), initial_replica_id);
    EXPECT_EQ(group.get_status(victim).members_size(), 3);
  }

  void expect_refusal(ErrorCode code, const std::string& message) {
    const uint64_t written_bytes = get_disk().get_statistics().written_bytes;
    const uint64_t used_bytes = get_disk().get_used_bytes();
    const Result<void> result = group.start_server(victim);
    ASSERT_TRUE(has_error_code(result, code));
    EXPECT_THAT(result.error().message, HasSubstr(message));
    EXPECT_EQ(get_disk().get_statistics().written_bytes, written_bytes);
    EXPECT_EQ(get_disk().get_used_bytes(), used_bytes);
  }

  TestGroup group;
  uint32_t leader = 0;
  uint32_t victim = 0;
  uint32_t other = 0;
  uint64_t initial_replica_id = 0;
};

TEST_F(RejoinTest, EveryDiskCanBeReplacedInTurn) {
  for (uint32_t index = 0; index < 3; ++index) {
    group.kill_server(index);
    group.get_disk(index).erase_all();
    group.expect_full_recovery();
    EXPECT_GE(group.get_metric(index, "capfs_replica_installed_snapshots_total"), 1);
  }
  expect_new_identity();
}

TEST_F(RejoinTest, OldDiskElectsNoLeaderThatLacksAcknowledgedCommands) {
  const sim::DiskImage old_image = get_disk().copy_image();
  sim::SimulatedNetwork& network = group.get_world().get_network();
  network.isolate_host(group.get_host(other).get_name());
  ASSERT_TRUE(group.commit_commands(5));
  group.kill_server(leader);
  group.kill_server(victim);
  get_disk().restore_image(old_image);
  network.heal_partitions();
  ASSERT_OK(group.start_server(victim));

  EXPECT_FALSE(group.commit_commands(1, /*timeout=*/10s));
  EXPECT_TRUE(group.get_status(victim).is_waiting_after_restart());
  EXPECT_THAT(group.get_status(victim).unanswered_server_indices(), ElementsAre(leader));
  group.expect_full_recovery();
}

TEST_F(RejoinTest, DiskOfAReplacedIdentityRejoins) {
  group.kill_server(victim);
  const sim::DiskImage old_image = get_disk().copy_image();
  get_disk().erase_all();
  expect_new_identity();
  ASSERT_TRUE(group.commit_commands(100));
  group.kill_server(victim);
  get_disk().restore_image(old_image);
  group.expect_full_recovery();
}

TEST_F(RejoinTest, OnlyAnAdministratorOverridesTheRestartRule) {
  group.kill_server(other);
  ASSERT_OK(group.start_server(victim));
  EXPECT_FALSE(group.commit_commands(1, /*timeout=*/5s));

  using Response = proto::OverrideRestartWaitResponse;
  const proto::OverrideRestartWaitRequest request;
  EXPECT_ERROR(group.call_server<Response>(victim, Role::kServer, request),
               ErrorCode::kPermissionDenied);
  EXPECT_TRUE(group.call_server<Response>(victim, Role::kAdministrator, request)->was_waiting());
  EXPECT_TRUE(group.commit_commands(1));
  EXPECT_FALSE(group.call_server<Response>(victim, Role::kAdministrator, request)->was_waiting());
  group.expect_full_recovery();
}

TEST_F(RejoinTest, DamageInAnyKindOfFileLeadsToANewIdentity) {
  const std::vector<std::function<std::string()>> path_getters{
      [] { return "shard-0/identity"; }, [&] { return get_snapshot_file("snapshot-manifest"); },
      [&] { return get_snapshot_file("entries"); }, [&] { return get_snapshot_file("service-1"); }};
  for (const auto& get_path : path_getters) {
    initial_replica_id = group.get_status(victim).replica_id();
    group.kill_server(victim);
    get_disk().flip_bit(get_path(), 5);
    ASSERT_OK(group.start_server(victim));
    EXPECT_THAT(*get_disk().list_directory("shard-0"), Contains("damaged"));
    expect_new_identity();
    group.get_world().advance_time(2s);
    EXPECT_THAT(*get_disk().list_directory("shard-0"), Not(Contains("damaged")));
  }
}

TEST_F(RejoinTest, DamagedLogLeadsToANewIdentity) {
  ASSERT_TRUE(group.commit_commands(3));
  group.kill_server(victim);
  const std::string directory = "shard-0/state/log";
  get_disk().flip_bit(directory + "/" + get_disk().list_directory(directory)->front(), 30);
  expect_new_identity();
}

TEST_F(RejoinTest, MissingLogLeadsToANewIdentity) {
  group.kill_server(victim);
  ASSERT_OK(get_disk().rename("shard-0/state/log", "elsewhere"));
  expect_new_identity();
}

TEST_F(RejoinTest, RefusesTheStateOfAnotherCluster) {
  group.get_options(victim).config.cluster_id = "other-cluster";
  expect_refusal(ErrorCode::kInvalidArgument, "belongs to cluster_id=test-cluster");
}

TEST_F(RejoinTest, RefusesTheStateOfAnotherServer) {
  group.kill_server(victim);
  get_disk().restore_image(group.get_disk(other).copy_image());
  expect_refusal(ErrorCode::kInvalidArgument, fmt::format("server_index={}, but", other));
}

TEST_F(RejoinTest, RefusesTheStateOfAnotherShard) {
  group.kill_server(victim);
  ASSERT_OK(get_disk().rename("shard-0", "shard-1"));
  group.get_options(victim).config.shard_count = 2;
  group.get_options(victim).shard_id = 1;
  expect_refusal(ErrorCode::kInvalidArgument, "cluster_id=test-cluster shard_id=0");
}

TEST_F(RejoinTest, RefusesUnknownFormatVersions) {
  group.kill_server(victim);
  ASSERT_OK(write_checked_file(get_disk(), get_snapshot_file("snapshot-manifest"), kManifestMagic,
                               2, "future"));
  expect_refusal(ErrorCode::kNotSupported, "snapshot-manifest: format_version=2");
  ASSERT_OK(write_checked_file(get_disk(), "shard-0/identity", kIdentityMagic, 2, "future"));
  expect_refusal(ErrorCode::kNotSupported, "identity: format_version=2");
}

TEST_F(RejoinTest, DiskOfAnEarlierFileSystemStaysOutOfTheGroup) {
  TestGroup earlier_group({.seed = 2});
  earlier_group.start_and_wait_for_leader();
  ASSERT_TRUE(earlier_group.commit_commands(200));
  group.kill_server(victim);
  get_disk().restore_image(earlier_group.get_disk(victim).copy_image());
  ASSERT_OK(group.start_server(victim));

  EXPECT_FALSE(group.wait_until_replicated(/*timeout=*/5s));
  EXPECT_TRUE(group.commit_commands(5));
  EXPECT_GT(group.get_metric(victim, "capfs_replica_refused_messages_total"), 0);
  EXPECT_EQ(group.get_status(victim).incarnation(), earlier_group.get_status(0).incarnation());
}

TEST(SingleServerTest, KeepsDamagedStateAndRefusesToStart) {
  TestGroup group({.server_count = 1});
  group.start_and_wait_for_leader();
  ASSERT_TRUE(group.commit_commands(5));
  group.kill_server(0);
  sim::SimulatedDisk& disk = group.get_disk(0);
  const auto identity_file = disk.open_file("shard-0/identity", OpenMode::kExisting).value();
  const Buffer identity = Buffer::copy_from(identity_file->read(0, kKiB)->get_view());
  disk.flip_bit("shard-0/identity", 20);
  EXPECT_ERROR(group.start_server(0), ErrorCode::kCorrupt);
  ASSERT_OK(identity_file->write(0, std::array{identity.get_view()}));
  group.expect_full_recovery();
}

TEST(ConfigurationTest, AddedServersBecomeVoters) {
  TestGroup group({.server_count = 5});
  const ClusterConfig full_config = group.get_options(0).config;
  for (uint32_t index = 0; index < 3; ++index) {
    group.get_options(index).config.metadata_servers.resize(3);
    ASSERT_OK(group.start_server(index));
  }
  ASSERT_TRUE(group.commit_commands(100));
  for (uint32_t index = 0; index < 3; ++index) {
    group.get_options(index).config = full_config;
    group.kill_server(index);
  }
  group.expect_full_recovery();
  EXPECT_EQ(group.get_status(4).members_size(), 5);
}

}  // namespace
}  // namespace capfs
