#include <gtest/gtest.h>

#include "raft/test_cluster.h"
#include "support/result_assertions.h"

namespace capfs::raft {
namespace {

constexpr size_t kSnapshotBytes = 100'000;

// Server 2 is isolated, and needs entries that the leader has compacted.
class SnapshotTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.elect_leader(0));
    cluster.isolate_server(2);
    cluster.run_ticks(kRecoveryTicks);
    snapshot_index = cluster.replicate_command(0);
    cluster.take_snapshot(0, kSnapshotBytes);
    cluster.should_drop = [this](const Message& message) {
      sent_bytes += message.snapshot_chunk().data().size();
      return message.has_snapshot_chunk() && should_drop_chunk();
    };
  }

  bool wait_until_caught_up() {
    return cluster.run_until(
        [&] { return cluster.get_host(2).state == cluster.get_host(0).state; });
  }

  void stall_transfer_halfway() {
    should_drop_chunk = [&] { return sent_bytes > kSnapshotBytes / 2; };
    ASSERT_TRUE(cluster.run_until(should_drop_chunk));
  }

  void resume_transfer() {
    should_drop_chunk = [] { return false; };
  }

  // In each round, the link carries a fifth of a snapshot and the log grows by `command_bytes`.
  bool catch_up_during_commands(size_t command_bytes) {
    size_t byte_limit = 0;
    should_drop_chunk = [&] { return sent_bytes > byte_limit; };
    for (int round = 0; round < 100 && cluster.get_status(2).applied_index < snapshot_index;
         ++round) {
      byte_limit = sent_bytes + (kSnapshotBytes / 5);
      cluster.run_ticks(Options().min_election_ticks);
      cluster.replicate_command(0, std::string(command_bytes, 'x'));
      cluster.take_snapshot(0, kSnapshotBytes);
    }
    resume_transfer();
    return cluster.get_status(2).applied_index >= snapshot_index;
  }

  TestCluster cluster{3,
                      {.max_in_flight_bytes = 4000,
                       .snapshot_chunk_bytes = 1000,
                       .min_retained_bytes = 0,
                       .max_retained_bytes = 10'000}};
  LogIndex snapshot_index = 0;
  size_t sent_bytes = 0;
  std::function<bool()> should_drop_chunk = [] { return false; };
};

TEST_F(SnapshotTest, LaggingFollowerReceivesEveryFileOnce) {
  EXPECT_EQ(cluster.get_status(0).log_bytes, 0);
  ASSERT_TRUE(wait_until_caught_up());
  EXPECT_EQ(cluster.get_server(2).disk.snapshot->files, cluster.get_server(0).disk.snapshot->files);
  EXPECT_LT(sent_bytes, kSnapshotBytes + 100);
}

TEST_F(SnapshotTest, SlowReceiverLimitsBytesInFlight) {
  cluster.get_server(2).is_disk_paused = true;
  cluster.run_ticks(kRecoveryTicks);
  EXPECT_EQ(sent_bytes, 4000);
  EXPECT_TRUE(cluster.get_status(0).followers[0].is_receiving_snapshot ||
              cluster.get_status(0).followers[1].is_receiving_snapshot);
}

TEST_F(SnapshotTest, TransferResumesAfterLostChunks) {
  stall_transfer_halfway();
  resume_transfer();
  ASSERT_TRUE(wait_until_caught_up());
  EXPECT_LT(sent_bytes, kSnapshotBytes + 5000);
}

TEST_F(SnapshotTest, TransferSurvivesRestartOfReceiver) {
  stall_transfer_halfway();
  cluster.restart_server(2);
  resume_transfer();
  EXPECT_TRUE(wait_until_caught_up());
}

TEST_F(SnapshotTest, TransferKeepsItsSnapshotAndFollowingEntries) {
  stall_transfer_halfway();
  cluster.replicate_command(0);
  cluster.take_snapshot(0);
  EXPECT_TRUE(cluster.get_node(0).is_snapshot_in_use(snapshot_index));
  resume_transfer();
  ASSERT_TRUE(wait_until_caught_up());
  cluster.run_ticks(1);
  EXPECT_EQ(cluster.get_status(2).snapshot_index, snapshot_index);
  EXPECT_FALSE(cluster.get_node(0).is_snapshot_in_use(snapshot_index));
  EXPECT_EQ(cluster.get_status(0).log_bytes, 0);
}

TEST_F(SnapshotTest, SilentFollowerKeepsItsSnapshotForLimitedTime) {
  stall_transfer_halfway();
  cluster.isolate_server(2);
  cluster.replicate_command(0);
  cluster.take_snapshot(0);
  cluster.run_ticks(kRecoveryTicks);
  EXPECT_TRUE(cluster.get_node(0).is_snapshot_in_use(snapshot_index));
  cluster.run_ticks(Options().max_snapshot_silence_ticks);
  EXPECT_FALSE(cluster.get_node(0).is_snapshot_in_use(snapshot_index));
}

TEST(SnapshotLayoutTest, MapsOffsetsBeyondFourGibibytesAndSkipsEmptyFiles) {
  auto manifest = std::make_shared<SnapshotManifest>();
  for (const uint64_t size : {5 * kGiB, uint64_t{0}, 6 * kGiB}) {
    proto::RaftSnapshotFile& file = *manifest->add_files();
    file.set_name(std::to_string(size / kGiB));
    file.set_size(size);
  }
  const SnapshotLayout layout(manifest);
  EXPECT_EQ(layout.get_total_bytes(), 11 * kGiB);
  EXPECT_EQ(layout.find_location((5 * kGiB) - 1).remaining_file_bytes, 1);
  EXPECT_EQ(layout.find_location(5 * kGiB).file_name, "6");
  EXPECT_EQ(layout.find_location(10 * kGiB).file_offset, 5 * kGiB);
}

TEST_F(SnapshotTest, RetentionForStalledFollowerIsBounded) {
  stall_transfer_halfway();
  for (int count = 0; count < 500; ++count) {
    cluster.replicate_command(0);
    cluster.take_snapshot(0);
    ASSERT_LE(cluster.get_status(0).log_bytes, 10'000);
  }
  resume_transfer();
  EXPECT_TRUE(wait_until_caught_up());
}

TEST_F(SnapshotTest, FollowerCatchesUpWhileTheLogGrowsSlowly) {
  EXPECT_TRUE(catch_up_during_commands(1000));
}

// The link is five times as fast as the log, but the log grows by more than
// `max_retained_bytes` during each transfer.
TEST_F(SnapshotTest, FollowerCatchesUpWhileTheLogOutgrowsItsRetention) {
  EXPECT_TRUE(catch_up_during_commands(4000));
  // The log must continue from the installed snapshot.
  const size_t transferred_bytes = sent_bytes;
  ASSERT_TRUE(wait_until_caught_up());
  EXPECT_EQ(sent_bytes, transferred_bytes);
  cluster.run_ticks(1);
  EXPECT_EQ(cluster.get_status(0).log_bytes, 0);

  // The additional retention has ended.
  cluster.isolate_server(2);
  cluster.replicate_command(0, std::string(20'000, 'x'));
  cluster.take_snapshot(0);
  EXPECT_EQ(cluster.get_status(0).log_bytes, 0);
}

TEST_F(SnapshotTest, RetentionForRepeatedTransferIsBoundedByItsProgress) {
  stall_transfer_halfway();
  cluster.replicate_command(0, std::string(20'000, 'x'));
  cluster.take_snapshot(0, kSnapshotBytes);
  sent_bytes = 0;
  stall_transfer_halfway();
  uint64_t max_log_bytes = 0;
  for (int count = 0; count < 200; ++count) {
    cluster.replicate_command(0, std::string(1000, 'x'));
    cluster.take_snapshot(0);
    max_log_bytes = std::max(max_log_bytes, cluster.get_status(0).log_bytes);
  }
  EXPECT_GT(max_log_bytes, kSnapshotBytes / 2);
  EXPECT_LE(max_log_bytes, 10'000 + sent_bytes);
  EXPECT_EQ(cluster.get_status(0).log_bytes, 0);
}

TEST_F(SnapshotTest, RestartBetweenInstallationAndLogResetKeepsSnapshot) {
  const StoredLog old_log = cluster.get_server(2).disk.log;
  ASSERT_TRUE(wait_until_caught_up());
  cluster.restart_server(2, DiskContent{old_log, cluster.get_server(2).disk.snapshot});
  EXPECT_EQ(cluster.get_status(2).last_index, snapshot_index);
  cluster.replicate_command(0);
  EXPECT_TRUE(wait_until_caught_up());
}

TEST_F(SnapshotTest, CompactedLogWithoutSnapshotIsRefused) {
  cluster.replicate_command(0);
  EXPECT_ERROR(Node::create({}, cluster.get_server(0).disk.log, std::nullopt), ErrorCode::kCorrupt);
}

TEST_F(SnapshotTest, FileNameOutsideSnapshotDirectoryIsRefused) {
  for (const char* name : {"", "..", "a/b", "/a"}) {
    SnapshotManifest manifest = cluster.get_node(0).begin_snapshot();
    manifest.add_files()->set_name(name);
    EXPECT_ERROR(cluster.get_node(0).complete_snapshot(manifest), ErrorCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace capfs::raft
