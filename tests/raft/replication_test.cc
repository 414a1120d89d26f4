#include <gtest/gtest.h>

#include "raft/test_cluster.h"
#include "support/result_assertions.h"

namespace capfs::raft {
namespace {

class ReplicationTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster.elect_leader(0)); }

  TestCluster cluster{3,
                      {.max_command_bytes = 2000,
                       .max_batch_bytes = 2500,
                       .max_in_flight_bytes = 10'000,
                       .max_uncommitted_bytes = 50'000,
                       .max_bytes_after_snapshot = 200'000}};
  Node& leader = cluster.get_node(0);
  const Buffer command = Buffer::copy_from(std::string(1000, 'c'));
};

TEST_F(ReplicationTest, OnlyLeaderAcceptsRequests) {
  EXPECT_ERROR(cluster.get_node(1).propose(command), ErrorCode::kNotLeader);
  EXPECT_ERROR(cluster.get_node(1).request_read(), ErrorCode::kNotLeader);
  EXPECT_EQ(cluster.get_node(1).get_leader_server_index(), 0);
}

TEST_F(ReplicationTest, CommitWaitsForDurableMajority) {
  cluster.get_server(1).is_disk_paused = cluster.get_server(2).is_disk_paused = true;
  const LogIndex index = cluster.replicate_command(0);
  cluster.run_ticks(kRecoveryTicks);
  EXPECT_LT(cluster.get_applied_index(), index);
  cluster.get_server(1).is_disk_paused = false;
  cluster.deliver_messages();
  EXPECT_EQ(cluster.get_applied_index(), index);
}

TEST_F(ReplicationTest, LeaderSendsWhileItSyncs) {
  cluster.get_server(0).is_disk_paused = true;
  const LogIndex index = cluster.replicate_command(0);
  EXPECT_EQ(cluster.get_host(0).applied_index, index);
  EXPECT_LT(cluster.get_status(0).durable_index, index);
}

TEST_F(ReplicationTest, LeaderCountsItselfOnlyAfterItsSync) {
  cluster.crash_server(2);
  cluster.get_server(0).is_disk_paused = true;
  const LogIndex index = cluster.replicate_command(0);
  EXPECT_LT(cluster.get_applied_index(), index);
  cluster.get_host(0).complete_log_write();
  EXPECT_EQ(cluster.get_status(0).commit_index, index);
}

TEST_F(ReplicationTest, ProposalsDuringSyncShareNextWrite) {
  cluster.get_server(0).is_disk_paused = true;
  for (int count = 0; count < 11; ++count) cluster.replicate_command(0);
  cluster.get_host(0).complete_log_write();
  cluster.execute_output(0);
  EXPECT_EQ(cluster.get_host(0).log_write->entries.size(), 10);
}

TEST_F(ReplicationTest, AppendsArePipelinedWithinBatchAndWindowLimits) {
  for (int count = 0; count < 40; ++count) ASSERT_OK(leader.propose(command));
  cluster.execute_output(0);
  int message_count = 0;
  for (const Message& message : cluster.network) {
    if (message.to_server_index() != 1 || !message.has_append_request()) continue;
    EXPECT_EQ(message.append_request().entries_size(), 2);
    ++message_count;
  }
  EXPECT_EQ(message_count, 5);
  cluster.deliver_messages();
  EXPECT_EQ(cluster.get_status(1).durable_index, cluster.get_status(0).last_index);
}

TEST_F(ReplicationTest, FollowerWithSlowDiskBuffersOneWindow) {
  cluster.get_server(2).is_disk_paused = true;
  for (int count = 0; count < 100; ++count) cluster.replicate_command(0, command.get_view());
  cluster.run_ticks(kRecoveryTicks);
  EXPECT_LT(cluster.get_status(2).log_bytes, 13'000);
}

TEST_F(ReplicationTest, ProposalsBeyondLimitsAreRefused) {
  EXPECT_ERROR(leader.propose(Buffer::allocate(2001)), ErrorCode::kInvalidArgument);
  while (leader.propose(command)) {
  }
  EXPECT_ERROR(leader.propose(command), ErrorCode::kOverloaded);
  EXPECT_LT(cluster.get_status(0).log_bytes, 52'000);

  do {
    cluster.deliver_messages();
  } while (leader.propose(command));
  EXPECT_NEAR(leader.get_applied_bytes_after_snapshot(), 200'000, 2000);
  cluster.take_snapshot(0);
  EXPECT_OK(leader.propose(command));
}

TEST_F(ReplicationTest, LostAppendIsSentAgain) {
  cluster.isolate_server(2);
  const LogIndex index = cluster.replicate_command(0);
  cluster.should_drop = nullptr;
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_host(2).applied_index == index; }));
}

TEST_F(ReplicationTest, DelayedAppendDoesNotTruncate) {
  cluster.isolate_server(2);
  cluster.replicate_command(0);
  const Message delayed = cluster.dropped_messages.back();
  cluster.should_drop = nullptr;
  const LogIndex index = cluster.replicate_command(0);
  cluster.deliver_message(delayed);
  EXPECT_EQ(cluster.get_status(2).last_index, index);
}

TEST_F(ReplicationTest, ConflictingSuffixIsReplacedInFewRoundTrips) {
  cluster.isolate_server(0);
  for (int count = 0; count < 100; ++count) cluster.replicate_command(0, "lost");
  ASSERT_TRUE(cluster.elect_leader(1));
  for (int count = 0; count < 100; ++count) cluster.replicate_command(1, "kept");
  int rejection_count = 0;
  cluster.should_drop = [&](const Message& message) {
    rejection_count += message.has_append_rejection();
    return false;
  };
  EXPECT_TRUE(
      cluster.run_until([&] { return cluster.get_host(0).state == cluster.get_host(1).state; }));
  EXPECT_LE(rejection_count, 2);
}

TEST_F(ReplicationTest, ReadsOfOneBatchShareOneHeartbeatAndWriteNothing) {
  const ReadId read_id = cluster.request_read(0);
  EXPECT_EQ(cluster.request_read(0), read_id);
  cluster.execute_output(0);
  EXPECT_EQ(cluster.network.size(), 2);
  EXPECT_FALSE(cluster.get_host(0).log_write);
  EXPECT_LT(cluster.get_host(0).confirmed_read_id, read_id);
  EXPECT_GT(cluster.request_read(0), read_id);
  cluster.deliver_messages();
  EXPECT_GT(cluster.get_host(0).confirmed_read_id, read_id);
}

TEST_F(ReplicationTest, ReadIsNotConfirmedByRepliesThatPrecedeIt) {
  cluster.should_drop = [](const Message& message) { return message.to_server_index() == 0; };
  cluster.request_read(0);
  cluster.deliver_messages();
  const ReadId read_id = cluster.request_read(0);
  cluster.execute_output(0);
  for (const Message& message : cluster.dropped_messages) cluster.deliver_message(message);
  cluster.execute_output(0);
  EXPECT_EQ(cluster.get_host(0).confirmed_read_id, read_id - 1);
}

TEST_F(ReplicationTest, ReadWaitsForCommitInLeadersTerm) {
  cluster.crash_server(0);
  cluster.should_drop = [](const Message& message) { return message.has_append_request(); };
  ASSERT_TRUE(cluster.elect_leader(1));
  const ReadId read_id = cluster.request_read(1);
  cluster.run_ticks(kRecoveryTicks);
  EXPECT_LT(cluster.get_host(1).confirmed_read_id, read_id);
  cluster.should_drop = nullptr;
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_host(1).confirmed_read_id == read_id; }));
}

TEST_F(ReplicationTest, MalformedMessagesAreRefused) {
  cluster.isolate_server(2);
  cluster.replicate_command(0);
  const Message valid = cluster.dropped_messages.back();
  const auto get_entry = [](Message& message) {
    return message.mutable_append_request()->mutable_entries(0);
  };
  const std::vector<std::function<void(Message&)>> mutations{
      [](Message& message) { message.set_format_version(2); },
      [](Message& message) { message.clear_body(); },
      [](Message& message) { message.set_from_replica_id(0); },
      [](Message& message) { message.set_term(UINT64_MAX); },
      [](Message& message) { message.mutable_append_request()->mutable_previous()->set_term(0); },
      [](Message& message) { message.mutable_snapshot_offer(); },
      [&](Message& message) { get_entry(message)->set_term(message.term() + 1); },
      [&](Message& message) { get_entry(message)->set_type(9); },
      [&](Message& message) { get_entry(message)->set_type(3); },
      // Would overwrite the committed first entry.
      [](Message& message) { message.mutable_append_request()->clear_previous(); }};
  for (const auto& mutate_message : mutations) {
    Message message = valid;
    mutate_message(message);
    EXPECT_FALSE(cluster.get_node(2).receive(message)) << message.DebugString();
    EXPECT_FALSE(cluster.get_node(2).has_output());
  }
}

TEST_F(ReplicationTest, AcknowledgementBeyondLogIsRefused) {
  cluster.should_drop = [](const Message& message) { return message.has_append_reply(); };
  const LogIndex index = cluster.replicate_command(0);
  Message message = cluster.dropped_messages.back();
  message.mutable_append_reply()->set_received_index(index + 1);
  EXPECT_ERROR(leader.receive(message), ErrorCode::kInvalidArgument);
  EXPECT_LT(cluster.get_status(0).commit_index, index);
}

}  // namespace
}  // namespace capfs::raft
