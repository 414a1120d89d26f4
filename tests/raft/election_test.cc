#include <gtest/gtest.h>

#include "raft/test_cluster.h"
#include "support/result_assertions.h"

namespace capfs::raft {
namespace {

constexpr uint32_t kTicksPerSecond = 1s / kTickInterval;

TEST(ElectionTest, OnlyVoterElectsItselfAtFirstTick) {
  TestCluster cluster(1);
  cluster.run_ticks(1);
  EXPECT_TRUE(cluster.get_node(0).is_leader_ready());
}

TEST(ElectionTest, BootstrapOnOneVoterReachesTheOthers) {
  TestCluster cluster(0, {}, 3);
  Membership membership;
  for (ServerIndex index = 0; index < 3; ++index) {
    membership.push_back({cluster.get_replica_id(index), index, true});
  }
  ASSERT_OK(cluster.get_node(0).bootstrap(membership));
  ASSERT_TRUE(cluster.elect_leader(0));
  EXPECT_EQ(cluster.get_status(2).membership.size(), 3);
  EXPECT_ERROR(cluster.get_node(2).bootstrap(membership), ErrorCode::kAlreadyExists);
}

TEST(ElectionTest, MinorityElectsNobody) {
  TestCluster cluster(5);
  for (const ServerIndex index : {2, 3, 4}) cluster.crash_server(index);
  EXPECT_FALSE(cluster.run_until([&] { return cluster.find_leader().has_value(); }));
}

TEST(ElectionTest, CandidateWithOlderLogIsRefused) {
  TestCluster cluster(3);
  ASSERT_TRUE(cluster.elect_leader(0));
  cluster.isolate_server(2);
  cluster.replicate_command(0);
  cluster.isolate_server(0);
  EXPECT_FALSE(cluster.elect_leader(2));
  EXPECT_TRUE(cluster.elect_leader(1));
}

TEST(ElectionTest, ReplicaVotesOncePerTerm) {
  TestCluster cluster(3);
  cluster.should_drop = [](const Message& message) {
    return message.has_vote_request() && !message.vote_request().is_pre_vote();
  };
  ASSERT_FALSE(cluster.elect_leader(0));
  Message request = cluster.dropped_messages.back();
  ASSERT_EQ(request.to_server_index(), 2);
  cluster.should_drop = [](const Message&) { return true; };
  cluster.dropped_messages.clear();
  for (const ServerIndex candidate : {0, 1}) {
    request.set_from_replica_id(cluster.get_replica_id(candidate));
    request.set_from_server_index(candidate);
    cluster.deliver_message(request);
    cluster.deliver_messages();
  }
  ASSERT_EQ(cluster.dropped_messages.size(), 1);
  EXPECT_TRUE(cluster.dropped_messages[0].vote_reply().is_granted());
  EXPECT_EQ(cluster.dropped_messages[0].to_server_index(), 0);
}

TEST(ElectionTest, VoteIsSentOnlyWhenDurable) {
  TestCluster cluster(2);
  cluster.get_server(1).is_disk_paused = true;
  EXPECT_FALSE(cluster.elect_leader(0));
  cluster.get_server(1).is_disk_paused = false;
  EXPECT_TRUE(cluster.elect_leader(0));
}

TEST(ElectionTest, PreVoteKeepsRejoiningReplicaFromDeposingLeader) {
  TestCluster cluster(3);
  ASSERT_TRUE(cluster.elect_leader(0));
  const Term term = cluster.get_node(0).get_term();
  cluster.isolate_server(2);
  cluster.run_ticks(kRecoveryTicks);
  // Server 2 has the newest log and reaches both others, but receives nothing from the leader.
  cluster.should_drop = [](const Message& message) {
    return message.from_server_index() == 0 && message.to_server_index() == 2;
  };
  cluster.run_ticks(kRecoveryTicks);
  EXPECT_EQ(cluster.find_leader(), 0);
  EXPECT_EQ(cluster.get_node(2).get_term(), term);
}

TEST(ElectionTest, LeaderWithoutQuorumStepsDown) {
  TestCluster cluster(3);
  ASSERT_TRUE(cluster.elect_leader(0));
  cluster.should_drop = [](const Message& message) { return message.to_server_index() == 0; };
  cluster.run_ticks(Options().max_election_ticks + 1);
  EXPECT_FALSE(cluster.get_node(0).is_leader());
  EXPECT_TRUE(cluster.elect_leader(1));
}

TEST(ElectionTest, LeaderWithManyClientMessagesStepsDownAfterThreeTimeouts) {
  TestCluster cluster(3);
  ASSERT_TRUE(cluster.elect_leader(0));
  cluster.should_drop = [](const Message& message) { return message.to_server_index() == 0; };
  for (uint32_t tick = 0; tick <= 3 * Options().max_election_ticks; ++tick) {
    if (tick == 2 * Options().max_election_ticks) EXPECT_TRUE(cluster.get_node(0).is_leader());
    for (int count = 0; count < 10; ++count) cluster.get_node(0).record_client_message();
    cluster.run_ticks(1);
  }
  EXPECT_FALSE(cluster.get_node(0).is_leader());
}

TEST(ElectionTest, TimeSincePreviousLeaderCountsFromTheLastContactOfAnyVoter) {
  constexpr int64_t kOutageTicks = 200;
  TestCluster cluster(3);
  ASSERT_TRUE(cluster.elect_leader(0));
  cluster.run_ticks(10);
  bool is_leader_dead = false;
  // Server 1 loses the leader long before server 2 does, and only server 1 can campaign.
  cluster.should_drop = [&](const Message& message) {
    if (message.from_server_index() == 0) return is_leader_dead || message.to_server_index() == 1;
    return message.from_server_index() == 2 && message.has_vote_request();
  };
  cluster.run_ticks(kOutageTicks);
  ASSERT_TRUE(cluster.get_node(0).is_leader());
  EXPECT_TRUE(cluster.get_node(1).is_leader_overdue());
  EXPECT_FALSE(cluster.get_node(2).is_leader_overdue());

  is_leader_dead = true;
  cluster.run_ticks(kOutageTicks);
  ASSERT_TRUE(cluster.get_node(1).is_leader());
  const int64_t tick_count = cluster.get_node(1).count_ticks_since_previous_leader();
  EXPECT_LT(tick_count, kOutageTicks + Options().heartbeat_ticks);
  EXPECT_GT(tick_count, kOutageTicks - 10);
}

TEST(ElectionTest, LeaderWithStalledDiskIsReplaced) {
  TestCluster cluster(3);
  ASSERT_TRUE(cluster.elect_leader(0));
  cluster.get_server(0).is_disk_paused = true;
  cluster.replicate_command(0);
  cluster.run_ticks(Options().max_write_ticks);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.find_leader().value_or(0) != 0; }));
}

TEST(ElectionTest, DeadLeaderIsReplacedWithinOneSimulatedSecond) {
  std::vector<uint32_t> tick_counts;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    TestCluster cluster(seed % 2 == 0 ? 3 : 5, {.random_seed = seed});
    ASSERT_TRUE(cluster.elect_leader(0));
    cluster.crash_server(0);
    uint32_t& tick_count = tick_counts.emplace_back();
    for (; !cluster.find_leader() && tick_count < kRecoveryTicks; ++tick_count)
      cluster.run_ticks(1);
  }
  std::ranges::sort(tick_counts);
  fmt::print("failover ticks: median={} maximum={}\n", tick_counts[100], tick_counts.back());
  EXPECT_LE(tick_counts.back(), kTicksPerSecond);
}

TEST(ElectionTest, SyncsOfOneSecondCauseNoExtraElection) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    TestCluster cluster(3, {.random_seed = seed});
    for (ServerIndex index = 0; index < 3; ++index) {
      cluster.get_server(index).write_delay_ticks = kTicksPerSecond;
    }
    ASSERT_TRUE(cluster.run_until([&] { return cluster.find_leader().has_value(); }));
    const ServerIndex leader = *cluster.find_leader();
    for (int count = 0; count < 20; ++count) {
      cluster.replicate_command(leader);
      cluster.run_ticks(kTicksPerSecond / 2);
    }
    EXPECT_EQ(cluster.get_node(leader).get_term(), 2) << "seed=" << seed;
    EXPECT_GT(cluster.get_applied_index(), 15);
  }
}

TEST(TransferTest, TargetCatchesUpAndTakesOver) {
  TestCluster cluster(3);
  ASSERT_TRUE(cluster.elect_leader(0));
  cluster.isolate_server(2);
  cluster.replicate_command(0);
  ASSERT_OK(cluster.get_node(0).transfer_leadership(cluster.get_replica_id(2)));
  EXPECT_ERROR(cluster.get_node(0).propose({}), ErrorCode::kBusy);
  cluster.should_drop = nullptr;
  EXPECT_TRUE(cluster.run_until([&] { return cluster.find_leader() == 2; },
                                Options().min_election_ticks - 1));
}

TEST(TransferTest, LeaderResumesWhenTargetIsDown) {
  TestCluster cluster(3);
  ASSERT_TRUE(cluster.elect_leader(0));
  cluster.crash_server(2);
  ASSERT_OK(cluster.get_node(0).transfer_leadership(cluster.get_replica_id(2)));
  cluster.run_ticks(Options().max_election_ticks);
  EXPECT_OK(cluster.get_node(0).propose({}));
}

TEST(ElectionTest, ReplicaThatDeclinesTheLeadershipWinsOnlyIfNoOtherCan) {
  TestCluster cluster(3);
  ASSERT_TRUE(cluster.elect_leader(0));
  cluster.get_node(1).set_declines_leadership(true);
  cluster.run_ticks(Options().heartbeat_ticks);
  for (const FollowerStatus& follower : cluster.get_status(0).followers) {
    EXPECT_EQ(follower.declines_leadership, follower.member.server_index == 1);
  }
  cluster.isolate_server(0);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.find_leader().value_or(0) != 0; }));
  EXPECT_EQ(cluster.find_leader(), 2);
  cluster.should_drop = nullptr;
  cluster.run_ticks(kRecoveryTicks);
  cluster.isolate_server(2);
  EXPECT_TRUE(cluster.elect_leader(1));
}

}  // namespace
}  // namespace capfs::raft
