#include "data/swarm_tracker.h"

#include <gtest/gtest.h>

#include "client/peer/peer_route.h"
#include "sim/world/world.h"
#include "support/result_assertions.h"

namespace capfs::sim {
namespace {

constexpr uint32_t kRowSize = 4;
constexpr size_t kMaxMemberCount = 100;

// A member is named by its port.
class SwarmTrackerTest : public testing::Test {
 protected:
  static Address make_address(uint16_t port) { return {"host", port}; }
  static proto::JoinSwarmRequest make_request(uint16_t port) {
    proto::JoinSwarmRequest request;
    *request.mutable_address() = encode_peer_address(make_address(port));
    request.mutable_shape()->set_row_size(kRowSize);
    request.mutable_shape()->set_root_row_count(1);
    request.mutable_shape()->set_fan_out(2);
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

  World world{1};
  Metrics metrics;
  SwarmTracker tracker{world.get_host("data").start_process().get_loop(), metrics, kMaxMemberCount};
};

TEST_F(SwarmTrackerTest, EverySourceHasALowerRankAndOneRowUsesTheServers) {
  for (uint16_t member_count = 1; member_count <= 40; ++member_count) {
    join(member_count);
    for (uint64_t segment_index = 0; segment_index < 24; ++segment_index) {
      const auto get_route = [&](uint16_t port) {
        return compute_route(join(port), make_address(port), segment_index, /*must_relay=*/false);
      };
      int root_count = 0;
      for (uint16_t port = 1; port <= member_count; ++port) {
        const PeerRoute route = get_route(port);
        root_count += route.sources.empty() ? 1 : 0;
        for (const Address& source : route.sources)
          ASSERT_LT(get_route(source.port).rank, route.rank);
      }
      ASSERT_EQ(root_count, 1) << "member_count=" << member_count;
    }
  }
}

TEST_F(SwarmTrackerTest, ReportRemovesOnlyASilentMemberAndTheLastTakesItsPosition) {
  join_members(6);
  proto::JoinSwarmRequest report = make_request(1);
  *report.add_failed_members() = encode_peer_address(make_address(2));
  EXPECT_EQ(send(report)->member_count(), 6);
  world.advance_time(2s);
  EXPECT_EQ(send(report)->member_count(), 5);
  EXPECT_EQ(join(5).position(), 4);
  EXPECT_EQ(join(6).position(), 1);
}

TEST_F(SwarmTrackerTest, MemberOfAFailedTrackerKeepsItsPosition) {
  proto::JoinSwarmRequest request = make_request(1);
  request.set_position(17);
  EXPECT_EQ(send(request)->position(), 17);
  world.advance_time(1s);
  EXPECT_EQ(send(request)->position(), 17);
  world.advance_time(5s);
  EXPECT_EQ(send(request)->position(), 0);
}

TEST_F(SwarmTrackerTest, PassiveMemberHasSourcesButRelaysNothing) {
  join_members(6);
  proto::JoinSwarmRequest request = make_request(1);
  request.set_is_passive(true);
  const proto::JoinSwarmResponse plan = send(request).value();
  EXPECT_EQ(plan.member_count(), 5);
  for (uint64_t segment_index = 0; segment_index < kRowSize; ++segment_index) {
    EXPECT_EQ(compute_route(plan, make_address(1), segment_index, false).rank, kLeafRank);
  }
}

TEST_F(SwarmTrackerTest, MembersAreBoundedAndExpire) {
  join_members(kMaxMemberCount);
  EXPECT_ERROR(send(make_request(1000)), ErrorCode::kOverloaded);
  world.advance_time(11s);
  EXPECT_EQ(join(1000).member_count(), 1);
}

TEST_F(SwarmTrackerTest, RefusesInvalidRequests) {
  EXPECT_ERROR(send(make_request(0)), ErrorCode::kInvalidArgument);
  proto::JoinSwarmRequest request = make_request(1);
  request.mutable_shape()->set_row_size(0);
  EXPECT_ERROR(send(request), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace capfs::sim
