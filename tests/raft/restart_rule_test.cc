#include <gtest/gtest.h>

#include "raft/encoding.h"
#include "raft/test_cluster.h"
#include "support/result_assertions.h"

namespace capfs::raft {
namespace {

RestartState get_restart_state(TestCluster& cluster, ServerIndex index) {
  return cluster.get_status(index).restart_state;
}

bool is_between(const Message& message, ServerIndex first, ServerIndex second) {
  return involves_server(message, first) && involves_server(message, second);
}

bool is_restart_message(const Message& message) {
  return message.has_restart_query() || message.has_restart_reply();
}

// Commits an entry on servers 0 and 1 alone, and restarts server 1 without it.
void roll_back_follower(TestCluster& cluster) {
  ASSERT_TRUE(cluster.elect_leader(0));
  const DiskContent old_disk = cluster.get_server(1).disk;
  cluster.isolate_server(2);
  const LogIndex index = cluster.replicate_command(0);
  ASSERT_EQ(cluster.get_applied_index(), index);
  cluster.restart_server(1, old_disk);
}

TEST(RestartRuleTest, OneMemberGroupNeedsNoQuery) {
  TestCluster cluster(1);
  cluster.restart_server(0);
  EXPECT_EQ(get_restart_state(cluster, 0), RestartState::kComplete);
  EXPECT_TRUE(cluster.elect_leader(0));
}

TEST(RestartRuleTest, WaitingReplicaDoesNotVoteAndSaysSo) {
  TestCluster cluster(3);
  roll_back_follower(cluster);
  cluster.isolate_server(0);
  EXPECT_FALSE(cluster.elect_leader(2));
  EXPECT_EQ(get_restart_state(cluster, 1), RestartState::kWaiting);
  EXPECT_EQ(cluster.get_status(1).unanswered_servers, std::vector<ServerIndex>{0});
}

TEST(RestartRuleTest, WaitingReplicaDoesNotAcknowledgeUntilOverride) {
  TestCluster cluster(3);
  ASSERT_TRUE(cluster.elect_leader(0));
  cluster.crash_server(2);
  cluster.restart_server(1);
  const LogIndex index = cluster.replicate_command(0);
  cluster.run_ticks(kRecoveryTicks);
  EXPECT_LT(cluster.get_applied_index(), index);
  cluster.get_node(1).override_restart_wait();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_applied_index() >= index; }));
}

TEST(RestartRuleTest, ReplicaVotesOnlyForLogAsNewAsReported) {
  TestCluster cluster(3);
  roll_back_follower(cluster);
  cluster.should_drop = [](const Message& message) {
    return involves_server(message, 0) && !is_restart_message(message);
  };
  EXPECT_FALSE(cluster.elect_leader(2));
  EXPECT_FALSE(cluster.elect_leader(1));
  EXPECT_EQ(get_restart_state(cluster, 1), RestartState::kCatchingUp);
  cluster.isolate_server(2);
  EXPECT_TRUE(cluster.elect_leader(0));
}

TEST(RestartRuleTest, LeaderRefillsLogThatWentBackwards) {
  TestCluster cluster(3);
  roll_back_follower(cluster);
  const Term term = cluster.get_node(0).get_term();
  cluster.should_drop = nullptr;
  EXPECT_TRUE(
      cluster.run_until([&] { return cluster.get_host(1).state == cluster.get_host(0).state; }));
  EXPECT_EQ(get_restart_state(cluster, 1), RestartState::kComplete);
  EXPECT_EQ(cluster.get_node(0).get_term(), term);
}

TEST(RestartRuleTest, GroupRecoversFromTotalPowerLoss) {
  for (const size_t voter_count : {2, 3, 5}) {
    TestCluster cluster(voter_count);
    ASSERT_TRUE(cluster.elect_leader(0));
    const LogIndex index = cluster.replicate_command(0);
    for (ServerIndex server = 0; server < voter_count; ++server) cluster.restart_server(server);
    EXPECT_TRUE(cluster.run_until([&] { return cluster.get_host(1).applied_index > index; }));
  }
}

// Commits an entry on servers 0, 1 and 2 of five, and returns the earlier disks of all servers.
std::vector<DiskContent> commit_on_bare_majority(TestCluster& cluster) {
  EXPECT_TRUE(cluster.elect_leader(0));
  std::vector<DiskContent> old_disks;
  old_disks.reserve(5);
  for (ServerIndex index = 0; index < 5; ++index)
    old_disks.push_back(cluster.get_server(index).disk);
  cluster.should_drop = [](const Message& message) {
    return involves_server(message, 3) || involves_server(message, 4);
  };
  const LogIndex index = cluster.replicate_command(0);
  EXPECT_EQ(cluster.get_applied_index(), index);
  return old_disks;
}

TEST(RestartRuleTest, TwoOldDisksDoNotConfirmEachOther) {
  TestCluster cluster(5);
  const std::vector<DiskContent> old_disks = commit_on_bare_majority(cluster);
  const LogIndex index = cluster.get_applied_index();
  cluster.isolate_server(0);
  for (const ServerIndex server : {1, 2}) cluster.restart_server(server, old_disks[server]);
  cluster.run_ticks(kRecoveryTicks);
  for (const ServerIndex server : {1, 2}) {
    EXPECT_EQ(get_restart_state(cluster, server), RestartState::kWaiting);
    EXPECT_EQ(cluster.get_status(server).unanswered_servers, std::vector<ServerIndex>{0});
  }
  cluster.should_drop = nullptr;
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_host(1).applied_index > index; }));
}

// The parameter is the initial number of voters. Two more are added while the third is isolated.
class GrownGroupTest : public testing::TestWithParam<ServerIndex> {};

TEST_P(GrownGroupTest, OldDisksOfTheSmallerGroupWaitForTheAddedServers) {
  const ServerIndex voter_count = GetParam();
  const ServerIndex old_disk_count = (voter_count + 1) / 2;
  const std::vector<ServerIndex> added_servers{voter_count, voter_count + 1};
  TestCluster cluster(voter_count, {.reports_possible_hosts = true}, /*spare_count=*/2);
  ASSERT_TRUE(cluster.elect_leader(0));
  cluster.run_ticks(kRecoveryTicks);
  const std::array old_disks{cluster.get_server(0).disk, cluster.get_server(1).disk};
  if (voter_count == 3) cluster.isolate_server(2);
  for (const ServerIndex server : added_servers) {
    const ReplicaId replica_id = cluster.get_replica_id(server);
    Node& leader = cluster.get_node(0);
    ASSERT_TRUE(
        cluster.run_until([&] { return leader.add_learner(replica_id, server).has_value(); }));
    ASSERT_TRUE(cluster.run_until([&] { return leader.promote_learner(replica_id).has_value(); }));
  }
  const LogIndex index = cluster.replicate_command(0);
  cluster.run_ticks(kRecoveryTicks);

  cluster.should_drop = [&](const Message& message) {
    return std::max(message.from_server_index(), message.to_server_index()) >= voter_count;
  };
  for (ServerIndex server = 0; server < old_disk_count; ++server)
    cluster.restart_server(server, old_disks.at(server));
  cluster.run_ticks(kRecoveryTicks);
  for (ServerIndex server = 0; server < old_disk_count; ++server) {
    ASSERT_TRUE(cluster.get_node(server).needs_possible_hosts());
    cluster.get_node(server).set_possible_hosts({added_servers.begin(), added_servers.end()});
  }
  cluster.run_ticks(kRecoveryTicks);
  EXPECT_FALSE(cluster.find_leader());
  EXPECT_EQ(cluster.get_status(0).unanswered_servers, added_servers);
  cluster.should_drop = nullptr;
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_host(0).applied_index > index; }));
}

INSTANTIATE_TEST_SUITE_P(VoterCounts, GrownGroupTest, testing::Values(1, 3));

TEST(RestartRuleTest, OneSilentServerOutsideTheGroupDelaysNoRestart) {
  TestCluster cluster(3, {.reports_possible_hosts = true}, /*spare_count=*/1);
  ASSERT_TRUE(cluster.elect_leader(0));
  cluster.crash_server(3);
  for (const ServerIndex server : {0, 1, 2}) {
    cluster.restart_server(server);
    cluster.get_node(server).set_possible_hosts({0, 1, 2, 3});
  }
  EXPECT_TRUE(cluster.elect_leader(0));
}

TEST(RestartRuleTest, FiveRestartedVotersWaitOnlyIfFourServersAreSilent) {
  for (const ServerIndex silent_count : {3, 4}) {
    TestCluster cluster(5, {.reports_possible_hosts = true}, /*spare_count=*/4);
    ASSERT_TRUE(cluster.elect_leader(0));
    cluster.run_ticks(kRecoveryTicks);
    for (ServerIndex server = 5; server < 5 + silent_count; ++server) cluster.crash_server(server);
    for (ServerIndex server = 0; server < 5; ++server) {
      cluster.restart_server(server);
      cluster.get_node(server).set_possible_hosts({5, 6, 7, 8});
    }
    EXPECT_EQ(cluster.elect_leader(0), silent_count == 3) << "silent_count=" << silent_count;
  }
}

TEST(RestartRuleTest, ThreeOldDisksDoNotHideAGrowthFromFiveVotersToSeven) {
  TestCluster cluster(5, {.reports_possible_hosts = true}, /*spare_count=*/2);
  ASSERT_TRUE(cluster.elect_leader(0));
  cluster.run_ticks(kRecoveryTicks);
  const std::array old_disks{cluster.get_server(0).disk, cluster.get_server(1).disk,
                             cluster.get_server(2).disk};
  const auto drop_messages_of = [&](ServerIndex first, ServerIndex second) {
    cluster.should_drop = [=](const Message& message) {
      return involves_server(message, first) || involves_server(message, second);
    };
  };
  const auto add_learner = [&](ServerIndex server) {
    return cluster.run_until([&] {
      return cluster.get_node(0).add_learner(cluster.get_replica_id(server), server).has_value();
    });
  };
  const auto promote_learner = [&](ServerIndex server) {
    return cluster.run_until([&] {
      return cluster.get_node(0).promote_learner(cluster.get_replica_id(server)).has_value();
    });
  };
  drop_messages_of(3, 4);
  ASSERT_TRUE(add_learner(5) && promote_learner(5) && add_learner(6));
  ASSERT_FALSE(promote_learner(6));
  cluster.should_drop = nullptr;
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.get_node(0).promote_learner(cluster.get_replica_id(6)).has_value(); }));
  drop_messages_of(3, 4);
  const LogIndex index = cluster.replicate_command(0);
  cluster.run_ticks(kRecoveryTicks);
  ASSERT_GE(cluster.get_applied_index(), index);

  drop_messages_of(5, 6);
  for (ServerIndex server = 0; server < 5; ++server) {
    cluster.restart_server(server, server < 3 ? std::optional(old_disks.at(server)) : std::nullopt);
    cluster.get_node(server).set_possible_hosts({5, 6});
  }
  cluster.run_ticks(kRecoveryTicks);
  EXPECT_FALSE(cluster.find_leader());
  cluster.should_drop = nullptr;
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_host(0).applied_index > index; }));
}

// Three disks are old in turn, but never more than two at a time.
TEST(RestartRuleTest, AnswerDoesNotCountTogetherWithThatOfLaterProcess) {
  TestCluster cluster(5);
  const std::vector<DiskContent> old_disks = commit_on_bare_majority(cluster);
  const auto is_query_of = [](const Message& message, ServerIndex index) {
    return (message.has_restart_query() && message.from_server_index() == index) ||
           (message.has_restart_reply() && message.to_server_index() == index);
  };
  cluster.should_drop = [&](const Message& message) {
    return !is_query_of(message, 1) || involves_server(message, 0);
  };
  for (const ServerIndex server : {1, 2}) cluster.restart_server(server, old_disks[server]);
  cluster.run_ticks(Options().min_election_ticks / 2);

  cluster.should_drop = [&](const Message& message) {
    return !is_between(message, 0, 2) && !is_query_of(message, 2);
  };
  ASSERT_TRUE(
      cluster.run_until([&] { return get_restart_state(cluster, 2) == RestartState::kComplete; }));
  cluster.isolate_server(2);
  cluster.restart_server(0, old_disks[0]);
  cluster.run_ticks(kRecoveryTicks);
  EXPECT_EQ(get_restart_state(cluster, 1), RestartState::kWaiting);
  EXPECT_EQ(cluster.get_status(1).unanswered_servers, std::vector<ServerIndex>{2});
}

TEST(RestartRuleTest, FourRestartedReplicasNameTheFifthAndObeyTheOverride) {
  TestCluster cluster(5);
  ASSERT_TRUE(cluster.elect_leader(0));
  const LogIndex index = cluster.replicate_command(0);
  cluster.crash_server(0);
  for (ServerIndex server = 1; server < 5; ++server) cluster.restart_server(server);
  cluster.run_ticks(kRecoveryTicks);
  EXPECT_FALSE(cluster.find_leader());
  for (ServerIndex server = 1; server < 5; ++server) {
    EXPECT_EQ(cluster.get_status(server).unanswered_servers, std::vector<ServerIndex>{0});
    cluster.get_node(server).override_restart_wait();
  }
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_host(1).applied_index > index; }));
}

TEST(RestartRuleTest, FiveReplicasRecoverFromTotalPowerLossWithOneEmptyDisk) {
  TestCluster cluster(5);
  ASSERT_TRUE(cluster.elect_leader(0));
  const LogIndex index = cluster.replicate_command(0);
  cluster.restart_server(0, cluster.make_empty_disk());
  for (ServerIndex server = 1; server < 5; ++server) cluster.restart_server(server);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_host(1).applied_index > index; }));
}

// Only server 0 has a disk fault, but it gets the same answers as after the loss of two disks.
TEST(RestartRuleTest, EmptyDisksOfTwoRemovedVotersDoNotConfirmOldDisk) {
  TestCluster cluster(5, Options(), 2);
  ASSERT_TRUE(cluster.elect_leader(0));
  const DiskContent old_disk = cluster.get_server(0).disk;
  cluster.should_drop = [](const Message& message) {
    return involves_server(message, 1) || involves_server(message, 2);
  };
  Node& leader = cluster.get_node(0);
  for (const ServerIndex server : {3, 4}) {
    const ReplicaId removed_id = cluster.get_replica_id(server);
    const ReplicaId added_id = cluster.get_replica_id(server + 2);
    ASSERT_TRUE(leader.add_learner(added_id, server + 2));
    cluster.run_ticks(kRecoveryTicks);
    ASSERT_TRUE(leader.promote_learner(added_id));
    cluster.run_ticks(kRecoveryTicks);
    ASSERT_TRUE(leader.remove_member(removed_id));
    cluster.run_ticks(kRecoveryTicks);
  }
  const LogIndex index = cluster.replicate_command(0);
  ASSERT_EQ(cluster.get_applied_index(), index);

  cluster.should_drop = [](const Message& message) {
    return involves_server(message, 5) || involves_server(message, 6);
  };
  for (const ServerIndex server : {3, 4}) cluster.restart_server(server, cluster.make_empty_disk());
  cluster.restart_server(0, old_disk);
  cluster.run_ticks(kRecoveryTicks);
  EXPECT_EQ(get_restart_state(cluster, 0), RestartState::kWaiting);
  EXPECT_FALSE(cluster.find_leader());
}

TEST(RestartRuleTest, FiveReplicasWithTwoEmptyDisksRecoverAfterOverride) {
  TestCluster cluster(5);
  ASSERT_TRUE(cluster.elect_leader(0));
  const LogIndex index = cluster.replicate_command(0);
  for (const ServerIndex server : {3, 4}) cluster.restart_server(server, cluster.make_empty_disk());
  for (const ServerIndex server : {0, 1, 2}) cluster.restart_server(server);
  cluster.run_ticks(kRecoveryTicks);
  for (const ServerIndex server : {0, 1, 2}) cluster.get_node(server).override_restart_wait();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_host(1).applied_index > index; }));
}

TEST(RestartRuleTest, ReplicaNamesTheSilentServerWithTheNewestLog) {
  TestCluster cluster(3);
  roll_back_follower(cluster);
  cluster.should_drop = [](const Message& message) { return !is_restart_message(message); };
  cluster.run_ticks(kRecoveryTicks);
  ASSERT_EQ(get_restart_state(cluster, 1), RestartState::kCatchingUp);
  EXPECT_EQ(cluster.get_status(1).unanswered_servers, std::vector<ServerIndex>{});
  cluster.isolate_server(0);
  cluster.run_ticks(kRecoveryTicks);
  EXPECT_EQ(cluster.get_status(1).unanswered_servers, std::vector<ServerIndex>{0});
}

TEST(RestartRuleTest, AnswersToEarlierProcessAreIgnored) {
  TestCluster cluster(3);
  cluster.should_drop = [](const Message& message) { return message.has_restart_reply(); };
  cluster.restart_server(1);
  cluster.run_ticks(1);
  cluster.restart_server(1);
  ASSERT_EQ(cluster.dropped_messages.size(), 2);
  for (const Message& message : cluster.dropped_messages) cluster.deliver_message(message);
  EXPECT_EQ(get_restart_state(cluster, 1), RestartState::kWaiting);
}

TEST(RestartRuleTest, ForgottenVoteIsNotCastAgain) {
  TestCluster cluster(3);
  const DiskContent old_disk = cluster.get_server(1).disk;
  cluster.should_drop = [](const Message& message) {
    return message.has_append_request() || message.has_heartbeat() || is_between(message, 0, 2);
  };
  ASSERT_TRUE(cluster.elect_leader(0));
  Message request = *std::ranges::find_if(cluster.dropped_messages, [](const Message& message) {
    return message.has_vote_request() && !message.vote_request().is_pre_vote();
  });
  cluster.restart_server(1, old_disk);
  cluster.run_ticks(1);
  ASSERT_NE(get_restart_state(cluster, 1), RestartState::kWaiting);

  // Server 2 asks for the same term, with a log that is new enough.
  request.set_from_replica_id(cluster.get_replica_id(2));
  request.set_from_server_index(2);
  request.set_to_replica_id(cluster.get_replica_id(1));
  request.set_to_server_index(1);
  encode_position({request.term(), 9}, *request.mutable_vote_request()->mutable_last_position());
  cluster.deliver_message(request);
  cluster.deliver_messages();
  EXPECT_EQ(cluster.get_server(1).disk.log.hard_state, HardState{.term = request.term()});
}

// The replicas that answer the query do not have the entry yet, and so cannot report it.
TEST(RestartRuleTest, AcknowledgementForgottenBeforeCommitIsNotCounted) {
  TestCluster cluster(5);
  ASSERT_TRUE(cluster.elect_leader(0));
  const DiskContent old_disk = cluster.get_server(1).disk;
  std::optional<Message> acknowledgement;
  cluster.should_drop = [&](const Message& message) {
    if (message.has_append_reply()) acknowledgement = message;
    return !is_between(message, 0, 1);
  };
  const LogIndex index = cluster.replicate_command(0);
  cluster.isolate_server(0);
  cluster.restart_server(1, old_disk);
  cluster.run_ticks(1);
  ASSERT_EQ(get_restart_state(cluster, 1), RestartState::kComplete);

  cluster.should_drop = [](const Message& message) { return !is_between(message, 0, 2); };
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(2).durable_index == index; }));
  EXPECT_LT(cluster.get_applied_index(), index);
  // Nor is a copy of the acknowledgement that was delayed in the network.
  cluster.deliver_message(acknowledgement.value());
  EXPECT_LT(cluster.get_status(0).commit_index, index);
  cluster.crash_server(0);
  cluster.isolate_server(2);
  EXPECT_TRUE(cluster.elect_leader(3));
}

TEST(RestartRuleTest, VoteForgottenBeforeElectionEndsIsNotCounted) {
  TestCluster cluster(5);
  const DiskContent old_disk = cluster.get_server(1).disk;
  std::optional<Message> vote;
  cluster.should_drop = [&](const Message& message) {
    if (message.has_vote_reply() && !message.vote_reply().is_pre_vote()) vote = message;
    const bool is_pre_vote =
        message.vote_request().is_pre_vote() || message.vote_reply().is_pre_vote();
    return !is_between(message, 0, 1) && (!is_pre_vote || message.term() > 1);
  };
  ASSERT_FALSE(cluster.elect_leader(0));
  ASSERT_EQ(cluster.get_server(1).disk.log.hard_state.voted_for, cluster.get_replica_id(0));
  cluster.should_drop = [](const Message& message) {
    return involves_server(message, 0) || !is_restart_message(message);
  };
  cluster.restart_server(1, old_disk);
  cluster.run_ticks(1);
  ASSERT_EQ(get_restart_state(cluster, 1), RestartState::kComplete);

  cluster.should_drop = [](const Message& message) {
    return !is_between(message, 0, 2) || message.vote_request().is_pre_vote();
  };
  EXPECT_FALSE(cluster.elect_leader(0));
  // Nor is a copy of the vote that was delayed in the network.
  cluster.deliver_message(vote.value());
  EXPECT_FALSE(cluster.find_leader());
  EXPECT_EQ(cluster.get_server(2).disk.log.hard_state.voted_for, cluster.get_replica_id(0));
}

TEST(RestartRuleTest, UncommittedRemovalDoesNotShrinkQuery) {
  TestCluster cluster(3);
  ASSERT_TRUE(cluster.elect_leader(2));
  const DiskContent old_disk = cluster.get_server(1).disk;
  cluster.isolate_server(2);
  ASSERT_OK(cluster.get_node(2).remove_member(cluster.get_replica_id(0)));
  ASSERT_TRUE(cluster.elect_leader(0));

  // Server 2 has the newest log that server 1 can reach, in which they are the only voters.
  cluster.isolate_server(0);
  cluster.restart_server(1, old_disk);
  cluster.run_ticks(kRecoveryTicks);
  EXPECT_EQ(get_restart_state(cluster, 1), RestartState::kWaiting);
}

TEST(RestartRuleTest, CommittedRemovalSurvivesTotalPowerLoss) {
  TestCluster cluster(3);
  ASSERT_TRUE(cluster.elect_leader(0));
  cluster.crash_server(2);
  ASSERT_OK(cluster.get_node(0).remove_member(cluster.get_replica_id(2)));
  cluster.deliver_messages();
  cluster.restart_server(0);
  cluster.restart_server(1);
  EXPECT_TRUE(cluster.elect_leader(1));
}

TEST(RestartRuleTest, OldMembershipDoesNotShrinkQuery) {
  TestCluster cluster(2, {}, /*spare_count=*/1);
  ASSERT_TRUE(cluster.elect_leader(0));
  ASSERT_OK(cluster.get_node(0).add_learner(cluster.get_replica_id(2), 2));
  cluster.run_ticks(kRecoveryTicks);
  const DiskContent old_disk = cluster.get_server(0).disk;
  cluster.isolate_server(1);
  ASSERT_OK(cluster.get_node(0).promote_learner(cluster.get_replica_id(2)));
  const LogIndex index = cluster.replicate_command(0);
  ASSERT_EQ(cluster.get_applied_index(), index);

  // Servers 0 and 1 both believe that they are the only voters.
  cluster.isolate_server(2);
  cluster.restart_server(0, old_disk);
  EXPECT_FALSE(cluster.elect_leader(1));
  cluster.should_drop = nullptr;
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_host(0).applied_index > index; }));
}

}  // namespace
}  // namespace capfs::raft
