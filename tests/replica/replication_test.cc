#include <gmock/gmock.h>

#include "base/checksum.h"
#include "replica/test_group.h"

namespace capfs {
namespace {

using testing::HasSubstr;

class GroupSizeTest : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(ServerCounts, GroupSizeTest, testing::Values(1, 2, 3, 5));

TEST_P(GroupSizeTest, TotalPowerLossLosesNoAcknowledgedCommand) {
  TestGroup group({.server_count = GetParam()});
  for (size_t round = 0; round < 10; ++round) {
    group.start_stopped_servers();
    ASSERT_TRUE(group.commit_commands(1 + (7 * round)));
    for (uint32_t index = 0; index < GetParam(); ++index) group.get_host(index).cut_power();
  }
  group.expect_full_recovery();
}

TEST(ReplicationTest, CommitTakesOneRoundTripAndOneLogWrite) {
  TestGroup group({.snapshot_threshold_bytes = kMiB});
  const uint32_t leader = group.start_and_wait_for_leader();
  constexpr Duration kLatency = 200us;
  constexpr Duration kOffloadDelay = 100us;
  group.get_world().get_network().set_default_conditions({.latency = {kLatency, kLatency}});
  for (uint32_t index = 0; index < 3; ++index) {
    group.get_process(index).get_loop().set_offload_delay(WorkKind::kDisk,
                                                          {kOffloadDelay, kOffloadDelay});
  }
  ASSERT_TRUE(group.commit_commands(1));
  group.get_world().advance_time(5ms);

  const Duration start_time = group.get_world().get_time();
  ASSERT_TRUE(group.commit_commands(1));
  EXPECT_LE(group.get_world().get_time() - start_time, (2 * kLatency) + (2 * kOffloadDelay) + 5us);
  EXPECT_EQ(group.find_leader(), leader);
}

TEST(ReplicationTest, ProposalsOfOneLoopIterationShareOneLogWrite) {
  TestGroup group({.snapshot_threshold_bytes = kMiB});
  const uint32_t leader = group.start_and_wait_for_leader();
  const double initial_count = group.get_metric(leader, "capfs_replica_log_writes_total");
  for (int count = 0; count < 100; ++count) {
    ASSERT_OK(group.get_service(leader).propose(group.generate_command()));
  }
  group.get_world().advance_time(1s);
  EXPECT_EQ(group.get_history().acknowledged_commands.size(), 100);
  EXPECT_EQ(group.get_metric(leader, "capfs_replica_log_writes_total"), initial_count + 1);
}

TEST(ReplicationTest, ReplicatesTheLargestCommandAndRefusesALargerOne) {
  TestGroup group;
  for (uint32_t index = 0; index < 3; ++index) group.get_options(index).raft_options = {};
  RecordingService& service = group.get_service(group.start_and_wait_for_leader());
  EXPECT_ERROR(service.propose(std::string(kMaxCommandBytes + 1, 'x')),
               ErrorCode::kInvalidArgument);
  ASSERT_OK(service.propose(std::string(kMaxCommandBytes, 'x')));
  group.expect_full_recovery();
  EXPECT_EQ(group.get_history().acknowledged_commands.size(), 2);
}

TEST(ReplicationTest, FailoverTakesAboutOneSecond) {
  std::vector<Duration> durations;
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    TestGroup group({.seed = seed});
    const uint32_t leader = group.start_and_wait_for_leader();
    ASSERT_TRUE(group.commit_commands(3));
    group.get_host(leader).cut_power();
    const Duration start_time = group.get_world().get_time();
    ASSERT_TRUE(group.commit_commands(1));
    durations.push_back(group.get_world().get_time() - start_time);
    group.expect_full_recovery();
  }
  std::ranges::sort(durations);
  RecordProperty("median_ms", static_cast<int>(durations[50] / 1ms));
  RecordProperty("max_ms", static_cast<int>(durations.back() / 1ms));
  EXPECT_LE(durations[90], 1s);
  EXPECT_LE(durations.back(), 2s);
}

TEST(ReplicationTest, PlannedShutdownNeedsNoElectionTimeout) {
  TestGroup group;
  const uint32_t leader = group.start_and_wait_for_leader();
  group.get_world().run_task(group.get_process(leader),
                             group.get_replica(leader).transfer_leadership());
  group.kill_server(leader);
  EXPECT_TRUE(group.commit_commands(1, /*timeout=*/50ms));
}

TEST(ReplicationTest, IsolatedLeaderConfirmsNoReadAndAcknowledgesNothing) {
  TestGroup group;
  const uint32_t leader = group.start_and_wait_for_leader();
  RecordingService& service = group.get_service(leader);
  sim::World& world = group.get_world();
  EXPECT_OK(world.run_task(group.get_process(leader), service.read_linearizably()));

  world.get_network().isolate_host(group.get_host(leader).get_name());
  ASSERT_OK(service.propose("isolated"));
  EXPECT_ERROR(world.run_task(group.get_process(leader), service.read_linearizably()),
               ErrorCode::kNotLeader);
  EXPECT_ERROR(service.propose("refused"), ErrorCode::kNotLeader);
  ASSERT_TRUE(group.commit_commands(1));
  world.get_network().heal_partitions();
  group.expect_full_recovery();
  EXPECT_FALSE(group.has_applied_command(leader, "isolated"));
}

TEST(ReplicationTest, FailedSyncsAcknowledgeNothingAndHealWithoutARestart) {
  TestGroup group;
  const uint32_t leader = group.start_and_wait_for_leader();
  const uint32_t follower = (leader + 1) % 3;
  ASSERT_TRUE(group.commit_commands(30));
  ASSERT_TRUE(group.wait_until_replicated());
  for (const uint32_t index : {leader, follower}) {
    group.get_disk(index).set_conditions({.sync_error_rate = 1});
  }
  EXPECT_FALSE(group.commit_commands(1, /*timeout=*/5s));
  EXPECT_EQ(group.get_status(leader).role(), proto::REPLICA_ROLE_FAILED);
  EXPECT_THAT(group.get_status(leader).failure_message(), testing::Not(testing::IsEmpty()));

  for (const uint32_t index : {leader, follower}) group.get_disk(index).set_conditions({});
  group.expect_full_recovery();
}

TEST(ReplicationTest, FullDisksLoseNothing) {
  TestGroup group;
  group.start_and_wait_for_leader();
  for (uint32_t index = 0; index < 3; ++index) {
    sim::SimulatedDisk& disk = group.get_disk(index);
    disk.set_conditions({.capacity_bytes = disk.get_used_bytes() + (16 * kKiB)});
  }
  EXPECT_FALSE(group.commit_commands(10'000, /*timeout=*/10s));
  EXPECT_GT(group.get_history().acknowledged_commands.size(), 0);
  for (uint32_t index = 0; index < 3; ++index) {
    group.get_host(index).cut_power();
    group.get_disk(index).set_conditions({});
  }
  group.expect_full_recovery();
}

TEST(ReplicationTest, ReplicaThatStartsOnAFailingDiskRetries) {
  TestGroup group;
  group.start_and_wait_for_leader();
  ASSERT_TRUE(group.commit_commands(30));
  group.get_disk(0).set_conditions({.write_error_rate = 1});
  ASSERT_OK(group.start_server(0));
  EXPECT_EQ(group.get_status(0).role(), proto::REPLICA_ROLE_FAILED);
  ASSERT_TRUE(group.commit_commands(30));
  group.get_disk(0).set_conditions({});
  group.expect_full_recovery();
}

TEST(ReplicationTest, FollowerWithAStalledStoreBoundsItsUnappliedEntries) {
  TestGroup group({.snapshot_threshold_bytes = kMiB});
  for (uint32_t index = 0; index < 3; ++index) {
    group.get_options(index).raft_options.max_uncommitted_bytes = 4 * kKiB;
  }
  const uint32_t follower = (group.start_and_wait_for_leader() + 1) % 3;
  group.get_disk(follower).set_conditions({.store_miss_rate = 1, .store_miss_delay = 20s});
  ASSERT_TRUE(group.commit_commands(500, /*timeout=*/10s));
  const proto::GetReplicaStatusResponse status = group.get_status(follower);
  EXPECT_GT(status.commit_index(), status.applied_index());
  EXPECT_LT(status.commit_index(), status.applied_index() + 100);
  group.get_disk(follower).set_conditions({});
  group.expect_full_recovery();
}

TEST(ReplicationTest, StatusReportsMembersAndMetrics) {
  TestGroup group;
  const uint32_t leader = group.start_and_wait_for_leader();
  const uint32_t follower = (leader + 1) % 3;
  group.kill_server(follower);
  group.get_world().advance_time(2s);

  proto::GetReplicaStatusRequest request;
  request.set_include_metrics(true);
  using Response = proto::GetReplicaStatusResponse;
  const auto status = group.call_server<Response>(leader, Role::kAdministrator, request);
  ASSERT_OK(status);
  EXPECT_EQ(status->role(), proto::REPLICA_ROLE_LEADER);
  EXPECT_EQ(status->leader_server_index(), leader);
  EXPECT_FALSE(status->is_fully_replicated());
  ASSERT_EQ(status->members_size(), 3);
  for (const auto& member : status->members()) {
    EXPECT_EQ(member.is_caught_up(), member.server_index() != follower);
  }
  EXPECT_THAT(status->metrics_text(), HasSubstr("capfs_replica_leading{shard=\"0\"} 1"));
  EXPECT_ERROR(group.call_server<Response>(leader, Role::kWorker, request),
               ErrorCode::kPermissionDenied);
}

TEST(ReplicationTest, RefusesMalformedMessagesAndIgnoresWorkers) {
  TestGroup group;
  group.start_and_wait_for_leader();
  const auto send_message = [&](Role role, uint32_t format_version, uint32_t crc32c) {
    sim::SimulatedProcess& process = group.get_world().get_host("sender").start_process(role);
    RpcEndpoint endpoint(process.get_loop(), process.get_transport());
    proto::ReplicationMessage message;
    message.set_format_version(format_version);
    message.set_incarnation(group.get_status(0).incarnation());
    message.set_payload_crc32c(crc32c);
    endpoint.send(group.get_options(0).config.get_replica_address(0, 0), message,
                  {.payload = Buffer::copy_from("malformed")});
    group.get_world().advance_time(100ms);
    process.crash();
    return group.get_metric(0, "capfs_replica_refused_messages_total");
  };
  EXPECT_EQ(send_message(Role::kWorker, 1, 0), 0);
  EXPECT_EQ(send_message(Role::kServer, 2, 0), 1);
  EXPECT_EQ(send_message(Role::kServer, 1, 0), 2);
  EXPECT_EQ(send_message(Role::kServer, 1, compute_crc32c("malformed")), 3);
  group.expect_full_recovery();
}

}  // namespace
}  // namespace capfs
