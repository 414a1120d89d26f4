#include "rpc/leader_client.h"

#include <gmock/gmock.h>

#include <deque>

#include "rpc/echo_node.h"
#include "support/result_assertions.h"

namespace capfs {
namespace {

using testing::ElementsAre;

class LeaderClientTest : public testing::Test {
 protected:
  LeaderClientTest() {
    for (const char* name : {"a", "b", "c"}) {
      config.metadata_servers.push_back(
          {.address =
               replicas
                   .emplace_back(world, name, Role::kServer, RpcLimits(), nullptr, 1 + kRootShardId)
                   .address.get_socket_address()});
    }
    leader_client.emplace(client.endpoint, config, kRootShardId);
  }

  void set_leader(std::optional<size_t> leader_index) {
    for (EchoNode& replica : replicas) replica.error_code = ErrorCode::kNotLeader;
    if (leader_index) replicas[*leader_index].error_code.reset();
  }
  Task<Result<Reply<Number>>> make_call(uint64_t value) {
    return leader_client->call<Number>(make_number(value), {.timeout = 1s});
  }
  Result<Reply<Number>> run_call(uint64_t value) {
    return world.run_task(client.process, make_call(value));
  }

  sim::World world{/*seed=*/1};
  std::deque<EchoNode> replicas;
  EchoNode client{world, "client", Role::kWorker};
  ClusterConfig config;
  std::optional<LeaderClient> leader_client;
};

TEST_F(LeaderClientTest, SkipsDeadAndSilentReplicasAndRemembersTheLeader) {
  replicas[0].process.crash();
  replicas[1].process.pause();
  EXPECT_OK(run_call(1));
  EXPECT_EQ(leader_client->get_address(), replicas[2].address);
  const Duration start_time = world.get_time();
  EXPECT_OK(run_call(2));
  EXPECT_LT(world.get_time() - start_time, 1s);
}

TEST_F(LeaderClientTest, TriesEachReplicaOnceAndReportsAnUnknownOutcomeFirst) {
  set_leader(std::nullopt);
  EXPECT_ERROR(run_call(1), ErrorCode::kNotLeader);
  replicas[1].delays[2] = 2s;
  EXPECT_ERROR(run_call(2), ErrorCode::kTimeout);
  for (const EchoNode& replica : replicas) EXPECT_THAT(replica.received_values, ElementsAre(1, 2));
}

TEST_F(LeaderClientTest, ReturnsOtherErrorsWithoutMovingOn) {
  replicas[0].error_code = ErrorCode::kNotFound;
  EXPECT_ERROR(run_call(1), ErrorCode::kNotFound);
  EXPECT_TRUE(replicas[1].received_values.empty());
}

TEST_F(LeaderClientTest, HedgedCallDoesNotWaitForSilentReplicas) {
  const auto run_hedged_call = [&] {
    return world.run_task(client.process,
                          leader_client->call_hedged<Number>(&client.process.get_loop(),
                                                             make_number(1), {.timeout = 1s}));
  };
  set_leader(std::nullopt);
  EXPECT_ERROR(run_hedged_call(), ErrorCode::kNotLeader);
  replicas[0].process.pause();
  EXPECT_ERROR(run_hedged_call(), ErrorCode::kTimeout);
  set_leader(2);
  const Duration start_time = world.get_time();
  EXPECT_OK(run_hedged_call());
  EXPECT_LT(world.get_time() - start_time, 1s);
  EXPECT_EQ(leader_client->get_address(), replicas[2].address);
  replicas[1].received_values.clear();
  EXPECT_OK(run_hedged_call());
  EXPECT_TRUE(replicas[1].received_values.empty());
}

TEST_F(LeaderClientTest, ConcurrentCallersAllReachTheNewLeader) {
  world.get_network().set_default_conditions({.reordering_rate = 0.5});
  for (const size_t leader_index : {1, 0, 2, 1}) {
    set_leader(leader_index);
    std::vector<sim::PendingTask<Result<Reply<Number>>>> calls;
    calls.reserve(50);
    for (int value = 0; value < 50; ++value) {
      calls.push_back(client.process.start_task(make_call(value)));
    }
    world.advance_time(1s);
    for (const auto& call : calls) EXPECT_OK(call.get_result());
    EXPECT_EQ(leader_client->get_address(), replicas[leader_index].address);
  }
}

TEST_F(LeaderClientTest, OneSlowCallDoesNotDivertOthersFromALiveLeader) {
  set_leader(0);
  replicas[0].delays[1] = replicas[1].delays[1] = 10s;
  const auto slow_call = client.process.start_task(make_call(1));
  EXPECT_OK(run_call(2));
  world.advance_time(1500ms);
  EXPECT_THAT(replicas[1].received_values, ElementsAre(1));
  EXPECT_EQ(leader_client->get_address(), replicas[0].address);
}

}  // namespace
}  // namespace capfs
