#include <gmock/gmock.h>

#include "replica/test_group.h"
#include "support/temporary_directory.h"

namespace capfs {
namespace {

constexpr const char* kCreatedSnapshots = "capfs_replica_created_snapshots_total";
constexpr const char* kInstalledSnapshots = "capfs_replica_installed_snapshots_total";
constexpr const char* kSnapshotDirectory = "shard-0/state/snapshots";

// Returns a stopped follower that lacks entries which the others have compacted.
uint32_t create_lagging_follower(TestGroup& group) {
  const uint32_t follower = (group.start_and_wait_for_leader() + 1) % 3;
  group.kill_server(follower);
  group.get_world().advance_time(1s);
  EXPECT_TRUE(group.commit_commands(150));
  group.get_world().advance_time(1s);
  return follower;
}

TEST(SnapshotTest, SnapshotsBoundTheLogAndReplaceEachOther) {
  TestGroup group;
  group.start_and_wait_for_leader();
  ASSERT_TRUE(group.commit_commands(1000));
  group.get_world().advance_time(1s);
  for (uint32_t index = 0; index < 3; ++index) {
    EXPECT_GT(group.get_metric(index, kCreatedSnapshots), 10);
    EXPECT_EQ(group.get_disk(index).list_directory(kSnapshotDirectory)->size(), 1);
    EXPECT_LT(group.get_disk(index).list_directory("shard-0/state/log")->size(), 10);
  }
}

TEST(SnapshotTest, TransferSurvivesAnUnreliableNetwork) {
  TestGroup group;
  const uint32_t follower = create_lagging_follower(group);
  group.get_world().get_network().set_default_conditions(
      {.loss_rate = 0.1, .duplication_rate = 0.1, .reordering_rate = 0.1});
  group.expect_full_recovery();
  EXPECT_GE(group.get_metric(follower, kInstalledSnapshots), 1);
}

TEST(SnapshotTest, DamagedSnapshotOfTheLeaderIsNotInstalled) {
  TestGroup group;
  const uint32_t follower = create_lagging_follower(group);
  const uint32_t leader = group.find_leader().value();
  sim::SimulatedDisk& disk = group.get_disk(leader);
  disk.flip_bit(fmt::format("{}/{}/entries", kSnapshotDirectory,
                            disk.list_directory(kSnapshotDirectory)->front()),
                1500);
  ASSERT_OK(group.start_server(follower));
  ASSERT_TRUE(group.wait_until_replicated());
  EXPECT_GE(group.get_metric(leader, "capfs_replica_snapshot_errors_total"), 1);

  const uint64_t replica_id = group.get_status(leader).replica_id();
  group.kill_server(leader);
  group.expect_full_recovery();
  EXPECT_EQ(group.get_status(leader).replica_id(), replica_id);
}

TEST(SnapshotTest, RocksDbIsRestoredAndTransferred) {
  const TemporaryDirectory directory;
  TestGroup group({.rocksdb_directory = directory.get_path()});
  const uint32_t follower = create_lagging_follower(group);
  group.expect_full_recovery();
  EXPECT_GE(group.get_metric(follower, kInstalledSnapshots), 1);

  // The follower takes snapshots of its own on top of the received one.
  ASSERT_TRUE(group.commit_commands(100));
  const uint64_t replica_id = group.get_status(follower).replica_id();
  for (uint32_t index = 0; index < 3; ++index) group.kill_server(index);
  group.expect_full_recovery();
  EXPECT_EQ(group.get_status(follower).replica_id(), replica_id);

  group.kill_server(follower);
  const std::filesystem::path state_directory = directory.get_path() / std::to_string(follower);
  for (const auto& entry : std::filesystem::recursive_directory_iterator(state_directory)) {
    if (entry.path().extension() == ".sst") std::filesystem::resize_file(entry.path(), 100);
  }
  group.expect_full_recovery();
  EXPECT_NE(group.get_status(follower).replica_id(), replica_id);
}

// The parameter selects a power loss, or a crash of the process that a power loss follows as soon
// as the restarted replica has committed something.
class SnapshotFaultTest : public testing::TestWithParam<bool> {
 protected:
  static void arm_fault(sim::SimulatedHost& host, uint64_t operation_index) {
    if (GetParam()) {
      host.cut_power_at_disk_operation(operation_index);
    } else {
      host.crash_at_disk_operation(operation_index);
    }
  }

  static void expect_recovery_with_same_identity(TestGroup& group, uint32_t victim,
                                                 uint64_t replica_id) {
    // A later snapshot would hide that the restored one is not durable.
    group.get_options(victim).snapshot_threshold_bytes = kGiB;
    group.expect_full_recovery();
    EXPECT_TRUE(group.commit_commands(10));
    group.get_host(victim).cut_power(sim::PowerLossMode::kDropUnsynced);
    group.expect_full_recovery();
    EXPECT_EQ(group.get_status(victim).replica_id(), replica_id);
  }
};
INSTANTIATE_TEST_SUITE_P(Faults, SnapshotFaultTest, testing::Bool());

TEST_P(SnapshotFaultTest, FaultAtEachDiskOperationOfCreationLosesNothing) {
  bool has_completed_snapshots = false;
  for (uint64_t operation_index = 0; !has_completed_snapshots; ++operation_index) {
    SCOPED_TRACE(fmt::format("operation_index={}", operation_index));
    // With one server, no other replica can hide a loss.
    TestGroup group({.seed = operation_index, .server_count = 1, .snapshot_threshold_bytes = 512});
    group.get_options(0).log_segment_bytes = 128;
    group.get_options(0).raft_options.min_retained_bytes = 0;
    group.start_and_wait_for_leader();
    const uint64_t replica_id = group.get_status(0).replica_id();
    arm_fault(group.get_host(0), operation_index);
    while (group.commit_commands(1, /*timeout=*/100ms)) continue;
    has_completed_snapshots = group.get_metric(0, kCreatedSnapshots) >= 4;
    expect_recovery_with_same_identity(group, 0, replica_id);
    ASSERT_FALSE(HasFailure());
  }
}

TEST_P(SnapshotFaultTest, FaultAtEachDiskOperationOfInstallationLosesNothing) {
  for (uint64_t operation_index = 0;; ++operation_index) {
    SCOPED_TRACE(fmt::format("operation_index={}", operation_index));
    TestGroup group({.seed = operation_index});
    const uint32_t victim = create_lagging_follower(group);
    ASSERT_OK(group.start_server(victim));
    const uint64_t replica_id = group.get_status(victim).replica_id();
    arm_fault(group.get_host(victim), operation_index);
    if (!group.get_world().run_until([&] { return !group.is_running(victim); }, 3s)) {
      EXPECT_EQ(group.get_metric(victim, kInstalledSnapshots), 1);
      return;
    }
    expect_recovery_with_same_identity(group, victim, replica_id);
    ASSERT_FALSE(HasFailure());
  }
}

}  // namespace
}  // namespace capfs
