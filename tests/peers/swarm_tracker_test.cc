#include "data/swarm_tracker.h"

#include <gtest/gtest.h>

#include "client/peer/peer_route.h"
#include "sim/world/world.h"
#include "support/result_assertions.h"

namespace capfs::sim {
namespace {

constexpr size_t kMaxMemberCount = 100;

// A member is named by its port.
class SwarmTrackerTest : public testing::Test {
 protected:
  static Address make_address(uint16_t port) { return {"host", port}; }
  static RingPosition get_position(uint16_t port) {
    return compute_ring_position(make_address(port));
  }
  static proto::JoinSwarmRequest make_request(uint16_t port) {
    proto::JoinSwarmRequest request;
    *request.mutable_address() = encode_peer_address(make_address(port));
    request.set_lifetime_ms(10'000);
    return request;
  }
  Result<proto::JoinSwarmResponse> send(const proto::JoinSwarmRequest& request) {
    return tracker.join_swarm(request, /*subtree=*/"");
  }
  proto::JoinSwarmResponse join(uint16_t port) { return send(make_request(port)).value(); }
  void join_members(uint16_t count) {
    for (uint16_t port = 1; port <= count; ++port) join(port);
  }
  std::shared_ptr<SwarmPlan> fetch_plan(uint16_t port) {
    auto plan =
        std::make_shared<SwarmPlan>(SwarmPlan::Member{make_address(port), get_position(port)});
    plan->apply_response(join(port));
    return plan;
  }

  World world{1};
  Metrics metrics;
  SwarmTracker tracker{world.get_host("data").start_process().get_loop(), metrics, kMaxMemberCount};
};

TEST_F(SwarmTrackerTest, EverySourceHasALowerRankAndOneMemberHasNone) {
  std::map<uint16_t, PeerRoute> referrals;
  for (uint16_t member_count = 1; member_count <= 40; ++member_count) {
    referrals[member_count] = PeerRoute(fetch_plan(member_count));
    std::map<uint16_t, std::shared_ptr<SwarmPlan>> plans;
    for (uint16_t port = 1; port <= member_count; ++port) plans[port] = fetch_plan(port);
    // Index 0 stands for the swarm of one chunk.
    for (uint64_t segment_index = 0; segment_index < 24; ++segment_index) {
      const auto get_route = [&](uint16_t port) {
        return segment_index == 0 ? referrals.at(port)
                                  : PeerRoute(plans.at(port), /*swarm_id=*/0, segment_index * kMiB);
      };
      int root_count = 0;
      for (uint16_t port = 1; port <= member_count; ++port) {
        const PeerRoute route = get_route(port);
        root_count += route.list_sources().empty() ? 1 : 0;
        for (const PeerSource& source : route.list_sources()) {
          ASSERT_LT(get_route(source.address.port).get_rank(), route.get_rank());
        }
      }
      ASSERT_EQ(root_count, 1) << "member_count=" << member_count;
    }
  }
}

TEST_F(SwarmTrackerTest, PlanIsSmallAndListsEveryConnectedMember) {
  join_members(kMaxMemberCount);
  EXPECT_LE(join(1).members_size(), 20);
  proto::JoinSwarmRequest request = make_request(1);
  for (uint16_t port = 71; port <= 130; ++port) request.add_connected_positions(get_position(port));
  const proto::JoinSwarmResponse plan = send(request).value();
  EXPECT_EQ(std::ranges::count_if(plan.members(),
                                  [](const auto& member) { return member.address().port() >= 71; }),
            30);
}

TEST_F(SwarmTrackerTest, EachMemberOfARackIsItsOnlyEntryForAFairShareOfTheChunks) {
  constexpr uint16_t kRackCount = 12;
  constexpr uint16_t kRackSize = 8;
  constexpr int kChunkCount = 200;
  const auto fetch_rack_plan = [&](uint16_t port) {
    proto::JoinSwarmRequest request = make_request(port);
    request.set_rack_id(1 + (port % kRackCount));
    request.set_needs_even_spacing(true);
    auto plan = std::make_shared<SwarmPlan>(SwarmPlan::Member{
        .address = make_address(port), .location = {.rack_id = request.rack_id()}});
    plan->apply_response(send(request).value());
    return plan;
  };
  for (uint16_t port = 1; port <= kRackCount * kRackSize; ++port) fetch_rack_plan(port);
  int total_entry_count = 0;
  for (uint16_t port = 1; port <= kRackCount * kRackSize; ++port) {
    const auto plan = fetch_rack_plan(port);
    int entry_count = 0;
    for (uint64_t index = 0; index < kChunkCount; ++index) {
      entry_count += PeerRoute(plan, /*swarm_id=*/0, index * kMiB).has_near_source() ? 0 : 1;
    }
    EXPECT_NEAR(entry_count, double{kChunkCount} / kRackSize, 3) << "port=" << port;
    total_entry_count += entry_count;
  }
  EXPECT_EQ(total_entry_count, kRackCount * kChunkCount);
}

TEST_F(SwarmTrackerTest, MemberThatHasTheChunkIsASourceAtAnyRank) {
  proto::JoinSwarmRequest request = make_request(1);
  request.set_completed_offset(32 * kMiB);
  ASSERT_OK(send(request));
  for (uint64_t offset = 0; offset < 32 * kMiB; offset += kMiB) {
    EXPECT_EQ(PeerRoute(fetch_plan(2), /*swarm_id=*/0, offset).list_sources().size(), 1);
  }
}

TEST_F(SwarmTrackerTest, ReportRemovesOnlyASilentMember) {
  join_members(6);
  proto::JoinSwarmRequest report = make_request(1);
  report.add_failed_positions(get_position(2));
  EXPECT_EQ(send(report)->member_count(), 6);
  world.advance_time(2s);
  EXPECT_EQ(send(report)->member_count(), 5);
}

TEST_F(SwarmTrackerTest, MembersAreBoundedAndExpire) {
  join_members(kMaxMemberCount);
  EXPECT_ERROR(send(make_request(1000)), ErrorCode::kOverloaded);
  world.advance_time(11s);
  EXPECT_EQ(join(1000).member_count(), 1);
}

TEST_F(SwarmTrackerTest, MemberOfAnEarlierTrackerKeepsItsJoinIndexAndRingPoint) {
  proto::JoinSwarmRequest request = make_request(1);
  request.set_join_index(7);
  request.set_ring_point(9);
  EXPECT_EQ(send(request)->join_index(), 7);
  EXPECT_EQ(send(request)->ring_point(), 9);
  EXPECT_EQ(join(2).join_index(), 8);
}

TEST_F(SwarmTrackerTest, RefusesInvalidRequests) {
  EXPECT_ERROR(send(make_request(0)), ErrorCode::kInvalidArgument);
  proto::JoinSwarmRequest request = make_request(1);
  request.mutable_connected_positions()->Resize(1000, 0);
  EXPECT_ERROR(send(request), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace capfs::sim
