#include <gmock/gmock.h>

#include "rpc/echo_node.h"
#include "support/result_assertions.h"

namespace capfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using Text = google::protobuf::BytesValue;

class ChannelRouterTest : public testing::Test {
 protected:
  ChannelRouterTest() {
    for (ChannelId channel = 0; channel < 3; ++channel) start_channel(channel);
    client.endpoint.add_disconnect_handler(
        [this](const Address& address) { disconnected_channels.push_back(address.channel); });
  }

  void start_channel(ChannelId channel) {
    channels.at(channel) =
        std::make_unique<EchoNode>(world, "server", Role::kServer, RpcLimits(), &router, channel);
  }
  static Address get_address(ChannelId channel) { return {"server", 7000, channel}; }
  Task<Result<Reply<Number>>> make_call(ChannelId channel, CallOptions options = {}) {
    return client.endpoint.call<Number>(get_address(channel), make_number(channel),
                                        std::move(options));
  }
  Result<Reply<Number>> run_call(ChannelId channel, CallOptions options = {}) {
    return world.run_task(client.process, make_call(channel, std::move(options)));
  }

  sim::World world{1};
  sim::SimulatedProcess& listener = world.get_host("server").start_process();
  ChannelRouter router{listener.get_transport()};
  std::array<std::unique_ptr<EchoNode>, 3> channels;
  EchoNode client{world, "client", Role::kWorker};
  std::vector<ChannelId> disconnected_channels;
};

TEST_F(ChannelRouterTest, OneConnectionReachesEveryChannel) {
  for (ChannelId channel = 0; channel < 3; ++channel) ASSERT_OK(run_call(channel));
  for (ChannelId channel = 0; channel < 3; ++channel) {
    EXPECT_THAT(channels.at(channel)->received_values, ElementsAre(channel));
  }
  EXPECT_EQ(listener.get_transport().get_connection_count(), 1);
}

TEST_F(ChannelRouterTest, StalledChannelHasABoundedBacklogAndDelaysNoOther) {
  channels[1]->process.pause();
  const Buffer megabyte = Buffer::copy_from(std::string(kMiB, 'x'));
  for (size_t index = 0; index < ChannelRouter::kMaxClientBacklogBytes / kMiB; ++index) {
    EXPECT_ERROR(run_call(1, {.timeout = 30s, .payload = megabyte}), ErrorCode::kTimeout);
  }
  EXPECT_ERROR(run_call(1), ErrorCode::kOverloaded);
  const auto high_call = client.process.start_task(make_call(1, {.priority = Priority::kHigh}));
  EXPECT_OK(run_call(2, {.payload = megabyte}));
  channels[1]->process.resume();
  ASSERT_TRUE(world.run_until_complete(high_call, 1s));
  EXPECT_OK(high_call.get_result());
  EXPECT_OK(run_call(1));
  EXPECT_THAT(disconnected_channels, IsEmpty());
}

TEST_F(ChannelRouterTest, StoppedChannelFailsOnlyItsOwnCalls) {
  channels[1]->delays[1] = channels[2]->delays[2] = 2s;
  const auto failed_call = client.process.start_task(make_call(1));
  const auto other_call = client.process.start_task(make_call(2));
  world.advance_time(1s);
  channels[1].reset();
  ASSERT_TRUE(world.run_until_complete(failed_call, 10ms));
  EXPECT_ERROR(failed_call.get_result(), ErrorCode::kUnavailable);
  EXPECT_THAT(disconnected_channels, ElementsAre(1));
  EXPECT_ERROR(run_call(1), ErrorCode::kUnavailable);
  ASSERT_TRUE(world.run_until_complete(other_call, 2s));
  EXPECT_OK(other_call.get_result());
  start_channel(1);
  EXPECT_OK(run_call(1));
}

TEST_F(ChannelRouterTest, EveryChannelLearnsThatAnotherHasClosedTheConnection) {
  for (const ChannelId channel : {1, 2}) client.endpoint.prepare_connection(get_address(channel));
  world.advance_time(1s);
  EXPECT_THAT(channels[2]->endpoint.list_client_connections(), SizeIs(1));
  channels[1]->endpoint.set_peer_filter([](const PeerIdentity&) -> Result<void> {
    return make_error(ErrorCode::kPermissionDenied, "revoked");
  });
  world.advance_time(1s);
  EXPECT_THAT(channels[2]->endpoint.list_client_connections(), IsEmpty());
  EXPECT_THAT(disconnected_channels, ElementsAre(1, 2));
}

TEST_F(ChannelRouterTest, AnswerToAMessageReachesTheChannelThatSentIt) {
  client.endpoint.register_message_handler<Text>(
      kAllRoles, [&](const RequestContext& context, const Text& text) {
        client.endpoint.send(context, text);
      });
  int answer_count = 0;
  RpcEndpoint& endpoint = channels[2]->endpoint;
  endpoint.register_message_handler<Text>(kAllRoles, [&](auto&&...) { ++answer_count; });
  ASSERT_OK(run_call(2));
  endpoint.send(endpoint.list_client_connections().at(0), Text());
  world.advance_time(1s);
  EXPECT_EQ(answer_count, 1);
}

TEST_F(ChannelRouterTest, DeferredFrameLeavesWithAnotherChannelsFrameOrAfterItsDelay) {
  ASSERT_OK(run_call(0));
  const auto call = client.process.start_task(make_call(1, {.priority = Priority::kDeferred}));
  world.advance_time(kMaxDeferral / 2);
  EXPECT_THAT(channels[1]->received_values, IsEmpty());
  ASSERT_OK(run_call(0));
  EXPECT_THAT(channels[1]->received_values, SizeIs(1));
  EXPECT_OK(run_call(2, {.timeout = 3 * kMaxDeferral, .priority = Priority::kDeferred}));
}

}  // namespace
}  // namespace capfs
