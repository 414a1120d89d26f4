#include <gmock/gmock.h>

#include <algorithm>

#include "sim/world/world.h"
#include "support/result_assertions.h"

namespace capfs::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct RecordingHandler : TransportHandler {
  void handle_frame(ConnectionId connection_id, const PeerIdentity& peer, Frame frame) override {
    last_connection_id = connection_id;
    last_peer = peer;
    values.push_back(std::stoi(std::string(frame.header.get_view())));
  }
  void handle_close(ConnectionId /*connection_id*/, const Error& error) override {
    close_messages.push_back(error.message);
  }

  ConnectionId last_connection_id = 0;
  PeerIdentity last_peer;
  std::vector<int> values;
  std::vector<std::string> close_messages;
};

Frame make_frame(int value, size_t payload_size = 0) {
  return {Buffer::copy_from(std::to_string(value)), Buffer::allocate(payload_size)};
}

// A client that has an established connection to a server.
struct ConnectedPair {
  explicit ConnectedPair(uint64_t seed = 1) : world(seed) {
    server.get_transport().set_handler(server_events);
    client.get_transport().set_handler(client_events);
    EXPECT_OK(server.get_transport().listen({"server", 1}));
    connection_id = client.get_transport().connect({"server", 1});
    world.advance_time(1ms);
  }

  Result<void> send_value(int value, size_t payload_size = 0,
                          Priority priority = Priority::kNormal) {
    return client.get_transport().send(connection_id, make_frame(value, payload_size), priority);
  }
  // Sends the values [begin, end) and waits for their delivery.
  void send_range(int begin, int end) {
    for (int value = begin; value < end; ++value) EXPECT_OK(send_value(value));
    world.advance_time(1s);
  }

  RecordingHandler server_events;
  RecordingHandler client_events;
  World world;
  SimulatedNetwork& network = world.get_network();
  SimulatedProcess& server = world.get_host("server").start_process();
  SimulatedProcess& client = world.get_host("client").start_process(Role::kWorker);
  ConnectionId connection_id = 0;
};

class SimulatedNetworkTest : public testing::Test, public ConnectedPair {};

TEST_F(SimulatedNetworkTest, DeliversInOrderWithThePeerIdentity) {
  send_range(0, 100);
  EXPECT_EQ(server_events.values.size(), 100);
  EXPECT_TRUE(std::ranges::is_sorted(server_events.values));
  EXPECT_EQ(server_events.last_peer.name, "client");
  EXPECT_EQ(server_events.last_peer.role, Role::kWorker);
}

TEST_F(SimulatedNetworkTest, AppliesLatencyBandwidthAndPriority) {
  network.set_default_conditions({.latency = {1s, 1s}, .bytes_per_second = kMiB});
  for (int value = 0; value < 3; ++value) ASSERT_OK(send_value(value, kMiB));
  ASSERT_OK(send_value(9, 0, Priority::kHigh));
  ASSERT_TRUE(world.run_until([&] { return server_events.values.size() == 4; }));
  EXPECT_THAT(server_events.values, ElementsAre(0, 9, 1, 2));
  EXPECT_EQ(std::chrono::round<std::chrono::seconds>(world.get_time()), 4s);
}

TEST_F(SimulatedNetworkTest, QueueFillsWhileThePeerDoesNotRead) {
  network.set_queue_capacity(4 * kMiB);
  send_range(0, 1);
  server.get_transport().set_receiving(server_events.last_connection_id, false);
  int sent_count = 1;
  for (; sent_count < 100 && send_value(sent_count, kMiB); ++sent_count) world.advance_time(1s);
  EXPECT_ERROR(send_value(0, kMiB), ErrorCode::kOverloaded);
  EXPECT_ERROR(send_value(0, kMaxFramePayloadSize + 1), ErrorCode::kInvalidArgument);
  EXPECT_OK(send_value(0, 0, Priority::kHigh));
  EXPECT_EQ(server_events.values.size(), 1);
  server.get_transport().set_receiving(server_events.last_connection_id, true);
  world.advance_time(1s);
  EXPECT_EQ(server_events.values.size(), sent_count + 1);
}

TEST_F(SimulatedNetworkTest, PausedProcessReceivesAfterItResumes) {
  server.pause();
  send_range(0, 2);
  EXPECT_THAT(server_events.values, ElementsAre());
  server.resume();
  world.advance_time(1s);
  EXPECT_THAT(server_events.values, ElementsAre(0, 1));
}

TEST_F(SimulatedNetworkTest, CrashClosesConnectionsAndRefusesNewOnes) {
  server.crash();
  client.get_transport().connect({"server", 1});
  world.advance_time(1s);
  EXPECT_THAT(client_events.close_messages,
              testing::UnorderedElementsAre(HasSubstr("closed by peer"), HasSubstr("refused")));
  EXPECT_ERROR(send_value(0), ErrorCode::kUnavailable);
}

TEST_F(SimulatedNetworkTest, PowerLossIsSilentUntilTheHostReturns) {
  world.get_host("server").cut_power();
  send_range(0, 1);
  EXPECT_THAT(client_events.close_messages, ElementsAre());
  client.get_transport().connect({"server", 1});
  world.advance_time(10s);
  world.get_host("server").power_on();
  send_range(1, 2);
  EXPECT_THAT(client_events.close_messages,
              ElementsAre(HasSubstr("timed out"), HasSubstr("reset by peer")));
}

TEST_F(SimulatedNetworkTest, ResetNotifiesBothEnds) {
  network.reset_connections("client", "server");
  world.advance_time(1s);
  EXPECT_EQ(client_events.close_messages.size(), 1);
  EXPECT_EQ(server_events.close_messages.size(), 1);
}

TEST_F(SimulatedNetworkTest, OneWayPartitionDropsOneDirection) {
  send_range(0, 1);
  network.block_link("client", "server");
  ASSERT_OK(server.get_transport().send(server_events.last_connection_id, make_frame(7),
                                        Priority::kNormal));
  send_range(1, 2);
  network.heal_partitions();
  send_range(2, 3);
  network.isolate_host("server");
  send_range(3, 4);
  EXPECT_THAT(server_events.values, ElementsAre(0, 2));
  EXPECT_THAT(client_events.values, ElementsAre(7));
}

TEST_F(SimulatedNetworkTest, HoldsSelectedFramesUntilTheirRelease) {
  network.hold_frames("client", "server",
                      [](const Frame& frame) { return frame.header.get_view() != "1"; });
  send_range(0, 3);
  EXPECT_EQ(network.get_held_frame_count("client", "server"), 2);
  network.release_frames("client", "server");
  send_range(3, 4);
  EXPECT_THAT(server_events.values, ElementsAre(1, 0, 2, 3));
}

TEST_F(SimulatedNetworkTest, InjectsLossDuplicationAndReordering) {
  network.set_link_conditions("client", "server", LinkConditions{.loss_rate = 0.5});
  send_range(0, 1000);
  EXPECT_NEAR(static_cast<double>(std::exchange(server_events.values, {}).size()), 500, 100);
  network.set_link_conditions("client", "server", LinkConditions{.duplication_rate = 0.5});
  send_range(0, 1000);
  EXPECT_NEAR(static_cast<double>(std::exchange(server_events.values, {}).size()), 1500, 100);
  network.set_link_conditions("client", "server", LinkConditions{.reordering_rate = 0.5});
  send_range(0, 1000);
  EXPECT_EQ(server_events.values.size(), 1000);
  EXPECT_FALSE(std::ranges::is_sorted(server_events.values));
}

TEST(SimulatedWorldTest, SeedDeterminesTheTrace) {
  const auto run_seed = [](uint64_t seed) {
    ConnectedPair pair(seed);
    pair.network.set_default_conditions(
        {.loss_rate = 0.1, .duplication_rate = 0.1, .reordering_rate = 0.1});
    pair.send_range(0, 200);
    return std::pair(pair.world.get_trace_hash(), pair.server_events.values);
  };
  EXPECT_EQ(run_seed(1), run_seed(1));
  EXPECT_NE(run_seed(1).first, run_seed(2).first);
  EXPECT_NE(run_seed(1).second, run_seed(2).second);
}

TEST(NetworkTest, HostCostsLimitTheMessageRate) {
  ConnectedPair pair;
  pair.network.set_host_costs("server", {.packet_time = 4ms, .message_time = 6ms});
  pair.send_range(0, 300);
  EXPECT_EQ(pair.server_events.values.size(), 99);
  pair.world.advance_time(3s);
  EXPECT_EQ(pair.server_events.values.size(), 300);
  EXPECT_TRUE(std::ranges::is_sorted(pair.server_events.values));
}

TEST(NetworkTest, RequestAndReplyCostThreePackets) {
  ConnectedPair pair;
  const HostProcessor& processor = pair.network.set_host_costs("server", {});
  ASSERT_OK(pair.send_value(1));
  pair.world.advance_time(1ms);
  ASSERT_OK(pair.server.get_transport().send(pair.server_events.last_connection_id, make_frame(2),
                                             Priority::kNormal));
  pair.world.advance_time(1s);
  EXPECT_EQ(processor.get_packet_count(), 3);
}

TEST(NetworkTest, HandshakesQueueWithoutBlockingAnEstablishedConnection) {
  ConnectedPair pair;
  const HostProcessor& processor = pair.network.set_host_costs("server", {.handshake_time = 100ms});
  for (int index = 0; index < 8; ++index) pair.client.get_transport().connect({"server", 1});
  pair.world.advance_time(100ms);
  ASSERT_OK(pair.send_value(1));
  pair.world.advance_time(60ms);
  EXPECT_THAT(pair.server_events.values, ElementsAre(1));
  EXPECT_LE(processor.get_handshake_count(), 2);
  pair.world.advance_time(2s);
  EXPECT_EQ(processor.get_handshake_count(), 8);
  EXPECT_EQ(pair.network.count_connections("server", "client"), 9);
}

}  // namespace
}  // namespace capfs::sim
