#include <gtest/gtest.h>

#include "client/peer/peer_reader.h"
#include "sim/world/world.h"

namespace capfs::sim {
namespace {

struct PeerNode {
  PeerNode(World& world, const std::string& host)
      : address{host, 7300}, process(world.get_host(host).start_process(Role::kWorker)) {
    EXPECT_TRUE(endpoint.listen(address));
  }
  ~PeerNode() { process.crash(); }

  Address address;
  SimulatedProcess& process;
  RpcEndpoint endpoint{process.get_loop(), process.get_peer_transport()};
  PeerTable peers{process.get_loop(), endpoint};
};

TEST(PeerTableTest, NewConnectionDoesNotDisplaceTheSelectedSourceFromAFullTable) {
  World world(/*seed=*/1);
  const PeerNode source(world, "source");
  PeerNode client(world, "client");
  client.peers.connect_peer(source.address);
  world.advance_time(1s);
  for (uint16_t port = 1; port < kMaxPeerCount; ++port) client.peers.connect_peer({"source", port});
  world.advance_time(15s);
  ASSERT_EQ(client.peers.find_peer(source.address)->state, Peer::State::kConnected);

  const auto plan = std::make_shared<SwarmPlan>(
      SwarmPlan{.members = {{.address = source.address, .completed_offset = 1},
                            {.address = {"source", kMaxPeerCount}, .completed_offset = 1}},
                .member_count = 3});
  Metrics metrics;
  PeerReader reader(client.process.get_loop(), client.endpoint, client.peers, metrics);
  EXPECT_FALSE(
      world.run_task(client.process, reader.read_chunk(PeerRoute(plan, 0, 0), {}, {}, {})));
  EXPECT_EQ(metrics.get_value("capfs_peer_requests_total"), 1);
  EXPECT_NE(client.peers.find_peer(source.address), nullptr);
  EXPECT_EQ(client.peers.find_peer({"source", 1}), nullptr);
}

TEST(PeerTableTest, FullTableKeepsTheExclusionOfAPeerThatSentWrongBytes) {
  World world(/*seed=*/1);
  const PeerNode source(world, "source");
  PeerNode client(world, "client");
  client.peers.connect_peer(source.address);
  world.advance_time(1s);
  ASSERT_TRUE(client.peers.exclude_peer(source.address, {ErrorCode::kCorrupt, "wrong digest"}));
  for (uint16_t port = 1; port <= kMaxPeerCount; ++port) {
    client.peers.connect_peer({"source", port});
    world.advance_time(1s);
  }
  EXPECT_TRUE(client.peers.has_failed(source.address));
}

}  // namespace
}  // namespace capfs::sim
