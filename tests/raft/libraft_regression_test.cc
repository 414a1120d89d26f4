#include <gtest/gtest.h>

#include "raft/test_cluster.h"
#include "support/result_assertions.h"

namespace capfs::raft {
namespace {

// Each test is named for the commit that fixed its bug in canonical/raft after version 0.15.0. The
// test for 857e17e, a failed append, is in log_store_test.cc.

bool is_append_or_heartbeat(const Message& message) {
  return message.has_append_request() || message.has_heartbeat();
}

// Figure 8 of the Raft paper.
TEST(LibraftRegressionTest, EntryOfEarlierTermIsNotCommittedByCounting_524f735) {
  TestCluster cluster(3, {.max_batch_bytes = 1});
  ASSERT_TRUE(cluster.elect_leader(0));
  cluster.should_drop = is_append_or_heartbeat;
  const LogIndex index = cluster.replicate_command(0);
  cluster.should_drop = [](const Message& message) {
    return is_append_or_heartbeat(message) || involves_server(message, 0);
  };
  ASSERT_TRUE(cluster.elect_leader(2));

  // Server 0 leads again, and copies its old entry, but not its no-op, to server 1.
  cluster.should_drop = [&](const Message& message) {
    const proto::RaftAppendRequest& request = message.append_request();
    return involves_server(message, 2) ||
           (!request.entries().empty() && request.previous().index() >= index);
  };
  ASSERT_TRUE(cluster.elect_leader(0));
  cluster.run_ticks(kRecoveryTicks);
  ASSERT_EQ(cluster.get_status(1).durable_index, index);
  EXPECT_LT(cluster.get_status(0).commit_index, index);

  cluster.isolate_server(0);
  ASSERT_TRUE(cluster.elect_leader(2));
  EXPECT_GT(cluster.get_applied_index(), index);
}

TEST(LibraftRegressionTest, ElectionCommitsEarlierEntriesWithoutProposal_29bb302) {
  TestCluster cluster(3);
  ASSERT_TRUE(cluster.elect_leader(0));
  cluster.should_drop = [](const Message& message) { return message.has_append_reply(); };
  const LogIndex index = cluster.replicate_command(0);
  cluster.isolate_server(0);
  ASSERT_TRUE(cluster.elect_leader(1));
  EXPECT_EQ(cluster.get_host(1).applied_index, index + 1);
  EXPECT_EQ(cluster.get_server(1).disk.log.entries.back().type, EntryType::kNoOp);
}

TEST(LibraftRegressionTest, WriteOfEarlierTermAcknowledgesNothingInNewTerm_35479fc) {
  TestCluster cluster(5);
  ASSERT_TRUE(cluster.elect_leader(0));
  cluster.get_server(1).is_disk_paused = true;
  cluster.should_drop = [](const Message& message) { return message.to_server_index() > 1; };
  const LogIndex index = cluster.replicate_command(0);
  cluster.isolate_server(0);
  ASSERT_TRUE(cluster.elect_leader(2));
  cluster.run_ticks(kRecoveryTicks);
  ASSERT_EQ(cluster.get_status(1).last_index, index);

  // The outstanding write holds the entry that the new leader's no-op has replaced.
  cluster.get_host(1).complete_log_write();
  cluster.execute_output(1);
  ASSERT_EQ(cluster.network.size(), 1);
  EXPECT_EQ(cluster.network[0].append_reply().received_index(), index);
  EXPECT_EQ(cluster.network[0].append_reply().durable_index(), index - 1);
}

TEST(LibraftRegressionTest, TruncationRestoresMembershipOfSnapshot_baa8f52) {
  TestCluster cluster(3, {.min_retained_bytes = 0}, /*spare_count=*/1);
  ASSERT_TRUE(cluster.elect_leader(0));
  const Membership membership = cluster.get_status(0).membership;
  cluster.isolate_server(0);
  ASSERT_OK(cluster.get_node(0).add_learner(cluster.get_replica_id(3), 3));
  cluster.take_snapshot(0);
  ASSERT_TRUE(cluster.elect_leader(1));
  cluster.restart_server(0);
  ASSERT_NE(cluster.get_status(0).membership, membership);
  cluster.should_drop = nullptr;
  cluster.run_ticks(kRecoveryTicks);
  EXPECT_EQ(cluster.get_status(0).membership, membership);
}

TEST(LibraftRegressionTest, NoCampaignDuringSnapshotInstallation_4fbd3c0) {
  TestCluster cluster(3, {.min_retained_bytes = 0});
  ASSERT_TRUE(cluster.elect_leader(0));
  cluster.isolate_server(2);
  cluster.run_ticks(kRecoveryTicks);
  const LogIndex index = cluster.replicate_command(0);
  cluster.take_snapshot(0);
  cluster.should_drop = nullptr;
  cluster.get_server(2).is_disk_paused = true;
  MemoryHost& host = cluster.get_host(2);
  ASSERT_TRUE(cluster.run_until([&] {
    if (!host.snapshot_step) return false;
    if (host.snapshot_step->kind == SnapshotStep::Kind::kInstall) return true;
    host.complete_snapshot_step();
    return false;
  }));

  cluster.isolate_server(2);
  cluster.dropped_messages.clear();
  cluster.run_ticks(kRecoveryTicks);
  EXPECT_TRUE(std::ranges::none_of(cluster.dropped_messages, &Message::has_vote_request));
  host.complete_snapshot_step();
  EXPECT_EQ(cluster.get_status(2).applied_index, index);
}

TEST(LibraftRegressionTest, CandidateDoesNotWinWithUnpersistedEntries_a54636b) {
  TestCluster cluster(3);
  ASSERT_TRUE(cluster.elect_leader(0));
  cluster.get_server(1).is_disk_paused = true;
  const LogIndex index = cluster.replicate_command(0);
  cluster.crash_server(0);
  EXPECT_FALSE(cluster.elect_leader(1));
  EXPECT_EQ(cluster.get_server(2).disk.log.hard_state.voted_for, cluster.get_replica_id(1));
  cluster.get_server(1).is_disk_paused = false;
  ASSERT_TRUE(cluster.elect_leader(1));
  EXPECT_GT(cluster.get_applied_index(), index);
}

TEST(LibraftRegressionTest, VoterComparesItsUnpersistedEntriesToo_634cb11) {
  TestCluster cluster(3);
  ASSERT_TRUE(cluster.elect_leader(0));
  cluster.get_server(1).is_disk_paused = true;
  cluster.isolate_server(2);
  cluster.replicate_command(0);
  cluster.isolate_server(0);
  const Term term = cluster.get_node(2).get_term();
  EXPECT_FALSE(cluster.elect_leader(2));
  EXPECT_EQ(cluster.get_node(2).get_term(), term);
}

TEST(LibraftRegressionTest, RestartSurvivesCommitAheadOfStoredLog_d144504) {
  TestCluster cluster(3, {.min_retained_bytes = 0});
  ASSERT_TRUE(cluster.elect_leader(0));
  cluster.get_server(2).is_disk_paused = true;
  const LogIndex index = cluster.replicate_command(0);
  cluster.run_ticks(kRecoveryTicks);
  ASSERT_EQ(cluster.get_host(2).applied_index, index);
  ASSERT_LT(cluster.get_status(2).durable_index, index);
  cluster.take_snapshot(2);

  cluster.restart_server(2);
  cluster.get_server(2).is_disk_paused = false;
  cluster.replicate_command(0);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_host(2).applied_index == index + 1; }));
}

}  // namespace
}  // namespace capfs::raft
