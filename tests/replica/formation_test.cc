#include "replica/test_group.h"

namespace capfs {
namespace {

void expect_one_group(TestGroup& group) {
  group.expect_full_recovery();
  EXPECT_NE(group.get_status(0).incarnation(), 0);
  for (uint32_t index = 1; index < group.get_server_count(); ++index) {
    EXPECT_EQ(group.get_status(index).incarnation(), group.get_status(0).incarnation());
  }
}

TEST(FormationTest, WaitsForEveryServer) {
  TestGroup group;
  ASSERT_OK(group.start_server(0));
  ASSERT_OK(group.start_server(1));
  EXPECT_FALSE(group.commit_commands(1, /*timeout=*/10s));
  EXPECT_EQ(group.get_status(0).role(), proto::REPLICA_ROLE_JOINING);
  EXPECT_EQ(group.get_status(0).incarnation(), 0);
  expect_one_group(group);
}

TEST(FormationTest, MajorityOfEmptyDisksFormsNoSecondGroup) {
  TestGroup group;
  group.start_and_wait_for_leader();
  ASSERT_TRUE(group.commit_commands(5));
  for (const uint32_t index : {0, 1}) {
    group.kill_server(index);
    group.get_disk(index).erase_all();
  }
  group.get_world().advance_time(2s);
  group.start_stopped_servers();
  EXPECT_FALSE(group.commit_commands(1, /*timeout=*/20s));
  EXPECT_EQ(group.get_status(0).incarnation(), 0);
}

TEST(FormationTest, DamagedIdentityDoesNotCountAsEmpty) {
  for (uint32_t damaged_index = 0; damaged_index < 3; ++damaged_index) {
    TestGroup group;
    group.start_and_wait_for_leader();
    for (uint32_t index = 0; index < 3; ++index) {
      group.kill_server(index);
      if (index != damaged_index) group.get_disk(index).erase_all();
    }
    group.get_disk(damaged_index).flip_bit("shard-0/identity", 20);
    group.start_stopped_servers();
    EXPECT_FALSE(group.commit_commands(1, /*timeout=*/10s));
    EXPECT_OK(group.get_disk(damaged_index).list_directory("shard-0/damaged/log"));
  }
}

TEST(FormationTest, DelayedResponseOfALostGroupIsDiscarded) {
  TestGroup group;
  sim::World& world = group.get_world();
  group.start_stopped_servers();
  ASSERT_TRUE(world.run_until([&] { return group.get_status(0).incarnation() != 0; }));
  const uint64_t lost_incarnation = group.get_status(0).incarnation();
  const std::string incarnation_bytes(reinterpret_cast<const char*>(&lost_incarnation), 8);
  for (const char* host : {"metadata-1", "metadata-2"}) {
    world.get_network().hold_frames("metadata-0", host, [=](const Frame& frame) {
      return frame.header.get_view().find(incarnation_bytes) != std::string_view::npos;
    });
  }
  ASSERT_TRUE(world.run_until(
      [&] { return world.get_network().get_held_frame_count("metadata-0", "metadata-1") > 0; }));

  group.get_host(0).cut_power();
  group.get_disk(0).erase_all();
  ASSERT_OK(group.start_server(0));
  ASSERT_TRUE(world.run_until([&] { return group.get_status(0).incarnation() != 0; }));
  for (const char* host : {"metadata-1", "metadata-2"}) {
    world.get_network().release_frames("metadata-0", host);
  }
  expect_one_group(group);
  EXPECT_NE(group.get_status(0).incarnation(), lost_incarnation);
}

enum class Fault : uint8_t { kCrash, kPowerLoss, kTotalPowerLoss, kDiskLoss };

// Returns false if the group forms within fewer disk operations than `operation_index`.
bool run_formation_with_fault(uint32_t server_count, uint32_t victim, Fault fault,
                              uint64_t operation_index) {
  SCOPED_TRACE(fmt::format("victim={} operation_index={}", victim, operation_index));
  TestGroup group({.seed = operation_index, .server_count = server_count});
  sim::SimulatedHost& host = group.get_host(victim);
  if (fault == Fault::kCrash) {
    host.crash_at_disk_operation(operation_index);
  } else {
    host.cut_power_at_disk_operation(operation_index);
  }
  for (uint32_t index = 0; index < server_count; ++index) std::ignore = group.start_server(index);
  if (!group.get_world().run_until([&] { return !host.is_up(); }, 3s)) return false;

  if (fault == Fault::kDiskLoss) group.get_disk(victim).erase_all();
  for (uint32_t index = 0; fault == Fault::kTotalPowerLoss && index < server_count; ++index) {
    group.get_host(index).cut_power();
  }
  expect_one_group(group);
  return !testing::Test::HasFailure();
}

class FormationFaultTest : public testing::TestWithParam<std::tuple<uint32_t, Fault>> {};
INSTANTIATE_TEST_SUITE_P(Faults, FormationFaultTest,
                         testing::Combine(testing::Values(1, 3, 5),
                                          testing::Values(Fault::kCrash, Fault::kPowerLoss,
                                                          Fault::kTotalPowerLoss,
                                                          Fault::kDiskLoss)));

TEST_P(FormationFaultTest, FaultAtEachDiskOperationLeavesOneGroup) {
  const auto [server_count, fault] = GetParam();
  for (uint32_t victim = 0; victim < std::min(server_count, 2U); ++victim) {
    uint64_t operation_index = 0;
    while (run_formation_with_fault(server_count, victim, fault, operation_index)) {
      ++operation_index;
    }
    EXPECT_GT(operation_index, 20);
  }
}

}  // namespace
}  // namespace capfs
