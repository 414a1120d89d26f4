#include "rpc/handshake_admission.h"

#include <gtest/gtest.h>

#include "rpc/echo_node.h"
#include "support/result_assertions.h"

namespace capfs {
namespace {

TEST(HandshakeAdmissionTest, FloodOfOneHostLeavesCapacityForOthers) {
  HandshakeAdmission admission;
  size_t admitted_count = 0;
  for (int index = 0; index < 100'000; ++index) {
    const auto retry_delay = admission.admit_handshake("flood", TimePoint());
    admitted_count += retry_delay ? 0 : 1;
    ASSERT_LE(retry_delay.value_or(0s), HandshakeAdmission::kMaxRetryDelay);
  }
  EXPECT_LE(admitted_count, 512);
  EXPECT_EQ(admission.admit_handshake("other", TimePoint()), std::nullopt);
}

// The handshakes take 40 s, twice the timeout of an admitted one.
TEST(HandshakeAdmissionTest, StormWastesNoHandshakeAndDoesNotDelayAServer) {
  constexpr size_t kClientCount = 2000;
  sim::World world(1);
  EchoNode server(world, "server", Role::kServer);
  const sim::HostProcessor& processor =
      world.get_network().set_host_costs("server", {.handshake_time = 20ms});
  std::deque<EchoNode> clients;
  const auto start_call = [&](Role role) {
    EchoNode& client = clients.emplace_back(world, fmt::format("client-{}", clients.size()), role);
    return client.process.start_task(
        client.endpoint.call<Number>(server.address, make_number(1), {.timeout = 50s}));
  };
  std::vector<sim::PendingTask<Result<Reply<Number>>>> calls;
  while (calls.size() < kClientCount) calls.push_back(start_call(Role::kWorker));
  world.advance_time(5s);
  calls.push_back(start_call(Role::kServer));
  EXPECT_TRUE(world.run_until_complete(calls.back(), 200ms));
  for (const auto& call : calls) {
    ASSERT_TRUE(world.run_until_complete(call, 60s));
    ASSERT_OK(call.get_result());
  }
  EXPECT_EQ(processor.get_handshake_count(), kClientCount + 1);
  EXPECT_GT(processor.get_deferred_handshake_count(), 0);
  EXPECT_LT(processor.get_deferred_handshake_count(), 3 * kClientCount);
}

}  // namespace
}  // namespace capfs
