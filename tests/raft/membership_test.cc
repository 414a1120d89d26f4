#include <gtest/gtest.h>

#include "raft/test_cluster.h"
#include "support/result_assertions.h"

namespace capfs::raft {
namespace {

class MembershipTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster.elect_leader(0)); }

  TestCluster cluster{3, {}, /*spare_count=*/1};
  Node& leader = cluster.get_node(0);
  const ReplicaId spare_id = cluster.get_replica_id(3);
};

TEST_F(MembershipTest, LearnerReplicatesButIsNotCounted) {
  ASSERT_OK(leader.add_learner(spare_id, 3));
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_host(3).applied_index == 3; }));
  cluster.crash_server(1);
  cluster.crash_server(2);
  const LogIndex index = cluster.replicate_command(0);
  const ReadId read_id = cluster.request_read(0);
  cluster.run_ticks(kRecoveryTicks);
  EXPECT_EQ(cluster.get_status(3).durable_index, index);
  EXPECT_LT(cluster.get_applied_index(), index);
  EXPECT_LT(cluster.get_host(0).confirmed_read_id, read_id);
  EXPECT_FALSE(cluster.find_leader());
}

TEST_F(MembershipTest, LearnerDoesNotCampaign) {
  ASSERT_OK(leader.add_learner(spare_id, 3));
  cluster.run_ticks(kRecoveryTicks);
  cluster.crash_server(0);
  EXPECT_FALSE(cluster.elect_leader(3));
}

TEST_F(MembershipTest, PromotionWaitsForLearnerToCatchUp) {
  cluster.isolate_server(3);
  ASSERT_OK(leader.add_learner(spare_id, 3));
  cluster.run_ticks(kRecoveryTicks);
  EXPECT_ERROR(leader.promote_learner(spare_id), ErrorCode::kBusy);
  cluster.should_drop = nullptr;
  EXPECT_TRUE(cluster.run_until([&] { return leader.promote_learner(spare_id).has_value(); }));
}

TEST_F(MembershipTest, NewVoterIsNotCountedBeforeItStoresItsPromotion) {
  ASSERT_OK(leader.add_learner(spare_id, 3));
  cluster.run_ticks(kRecoveryTicks);
  cluster.should_drop = [](const Message& message) { return message.has_append_reply(); };
  const LogIndex index = cluster.replicate_command(0);
  ASSERT_OK(leader.promote_learner(spare_id));
  for (const Message& message : cluster.dropped_messages) cluster.deliver_message(message);
  EXPECT_LT(cluster.get_status(0).commit_index, index);
}

TEST_F(MembershipTest, OneChangeAtATime) {
  ASSERT_OK(leader.add_learner(spare_id, 3));
  EXPECT_ERROR(leader.remove_member(cluster.get_replica_id(2)), ErrorCode::kBusy);
  cluster.deliver_messages();
  EXPECT_OK(leader.remove_member(cluster.get_replica_id(2)));
}

TEST_F(MembershipTest, ChangeWaitsForCommitInLeadersTerm) {
  cluster.run_ticks(kRecoveryTicks);
  cluster.crash_server(0);
  cluster.should_drop = [](const Message& message) { return message.has_append_request(); };
  ASSERT_TRUE(cluster.elect_leader(1));
  EXPECT_ERROR(cluster.get_node(1).add_learner(spare_id, 3), ErrorCode::kBusy);
}

TEST_F(MembershipTest, InvalidChangesAreRefused) {
  EXPECT_ERROR(leader.add_learner(0, 3), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(leader.add_learner(cluster.get_replica_id(1), 1), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(leader.promote_learner(spare_id), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(leader.remove_member(cluster.get_replica_id(0)), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(leader.transfer_leadership(spare_id), ErrorCode::kInvalidArgument);
}

TEST_F(MembershipTest, RemovalThatLeavesNoActiveMajorityIsRefused) {
  cluster.crash_server(2);
  cluster.run_ticks(kRecoveryTicks);
  EXPECT_ERROR(leader.remove_member(cluster.get_replica_id(1)), ErrorCode::kBusy);
}

TEST_F(MembershipTest, RemovedReplicaDoesNotDisruptGroup) {
  ASSERT_OK(leader.remove_member(cluster.get_replica_id(2)));
  const Term term = leader.get_term();
  cluster.run_ticks(kRecoveryTicks);
  EXPECT_TRUE(leader.is_leader());
  EXPECT_EQ(leader.get_term(), term);
}

TEST_F(MembershipTest, EmptyDiskDoesNotVoteForItsOldIdentity) {
  cluster.isolate_server(1);
  cluster.replicate_command(0);
  cluster.isolate_server(0);
  cluster.restart_server(2, cluster.make_empty_disk());
  EXPECT_FALSE(cluster.elect_leader(1));
}

TEST_F(MembershipTest, EmptyDiskReplacesOldIdentity) {
  const ReplicaId old_id = cluster.get_replica_id(2);
  cluster.restart_server(2, cluster.make_empty_disk());
  const ReplicaId new_id = cluster.get_replica_id(2);
  ASSERT_OK(leader.add_learner(new_id, 2));
  cluster.run_ticks(kRecoveryTicks);
  EXPECT_ERROR(leader.promote_learner(new_id), ErrorCode::kInvalidArgument);
  ASSERT_OK(leader.remove_member(old_id));
  cluster.deliver_messages();
  ASSERT_OK(leader.promote_learner(new_id));
  cluster.deliver_messages();
  cluster.crash_server(0);
  EXPECT_TRUE(cluster.elect_leader(2));
}

TEST_F(MembershipTest, DiskOfAnotherServerIsRefused) {
  EXPECT_ERROR(Node::create({.server_index = 2}, cluster.get_server(1).disk.log, std::nullopt),
               ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace capfs::raft
