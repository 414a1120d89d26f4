#include <gmock/gmock.h>

#include "rpc/echo_node.h"
#include "support/result_assertions.h"

namespace capfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using Text = google::protobuf::BytesValue;
using PendingCall = sim::PendingTask<Result<Reply<Number>>>;

class EndpointTest : public testing::Test {
 protected:
  EndpointTest() {
    client->endpoint.add_disconnect_handler(
        [this](const Address& address) { disconnected_addresses.push_back(address); });
  }

  PendingCall start_call(uint64_t value, CallOptions options = {.timeout = 1h}) {
    return client->process.start_task(
        client->endpoint.call<Number>(server->address, make_number(value), std::move(options)));
  }
  std::vector<PendingCall> start_calls(uint64_t count, const Buffer& payload = {}) {
    std::vector<PendingCall> calls;
    calls.reserve(count);
    for (uint64_t value = 0; value < count; ++value) {
      calls.push_back(start_call(value, {.timeout = 1h, .payload = payload}));
    }
    return calls;
  }
  Result<Reply<Number>> finish_call(const PendingCall& call) {
    CAPFS_CHECK(world.run_until_complete(call, 2h), "the call did not complete");
    return call.get_result();
  }
  void expect_own_replies(const std::vector<PendingCall>& calls) {
    for (uint64_t value = 0; value < calls.size(); ++value) {
      const Result<Reply<Number>> reply = finish_call(calls[value]);
      ASSERT_OK(reply);
      EXPECT_EQ(reply->body.value(), value);
    }
  }
  // Bypasses the client's endpoint.
  ConnectionId send_raw_header(const Buffer& header) {
    Transport& transport = client->process.get_transport();
    const ConnectionId connection_id = transport.connect(server->address);
    EXPECT_OK(transport.send(connection_id, {.header = header}, Priority::kNormal));
    world.advance_time(1s);
    return connection_id;
  }

  sim::World world{/*seed=*/1};
  std::optional<EchoNode> server{std::in_place, world, "server", Role::kServer,
                                 RpcLimits{.max_handler_count = 4, .max_request_bytes = 4 * kMiB}};
  std::optional<EchoNode> client{std::in_place, world, "client", Role::kWorker};
  std::vector<Address> disconnected_addresses;
  Buffer megabyte = Buffer::copy_from(std::string(kMiB, 'x'));
};

TEST_F(EndpointTest, ReconnectionsBackOffAndCallsStillFailAtOnce) {
  server.reset();
  for (int index = 0; index < 1000; ++index) {
    const PendingCall call = start_call(1);
    world.advance_time(10ms);
    EXPECT_ERROR(call.get_result(), ErrorCode::kUnavailable);
  }
  EXPECT_THAT(disconnected_addresses.size(), testing::AllOf(testing::Ge(20), testing::Le(50)));
  server.emplace(world, "server", Role::kServer);
  world.advance_time(500ms);
  EXPECT_OK(finish_call(start_call(1)));
}

TEST_F(EndpointTest, CallReturnsBodyAndPayloadOrTheHandlersError) {
  const auto reply = finish_call(start_call(7, {.payload = Buffer::copy_from("data")}));
  ASSERT_OK(reply);
  EXPECT_EQ(reply->body.value(), 7);
  EXPECT_EQ(reply->payload.get_view(), "data");

  server->error_code = ErrorCode::kNoSpace;
  const auto failure = finish_call(start_call(7));
  ASSERT_TRUE(has_error_code(failure, ErrorCode::kNoSpace));
  EXPECT_EQ(failure.error().message, "refused by server");
}

TEST_F(EndpointTest, RefusesOtherRolesAndUnknownMethods) {
  client.emplace(world, "administrator", Role::kAdministrator);
  EXPECT_ERROR(finish_call(start_call(1)), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(
      world.run_task(client->process, client->endpoint.call<Number>(server->address, Text())),
      ErrorCode::kNotSupported);
  EXPECT_THAT(server->received_values, IsEmpty());
}

TEST_F(EndpointTest, MessagesTravelInBothDirectionsAndRespectRoles) {
  std::vector<std::string> senders;
  server->endpoint.register_message_handler<Text>(
      {Role::kWorker}, [&](const RequestContext& context, Text message) {
        senders.push_back(context.peer.name);
        EXPECT_TRUE(server->endpoint.send(context.connection_id, message));
      });
  client->endpoint.register_message_handler<Text>(
      {Role::kServer}, [&](const RequestContext& context, Text /*message*/) {
        senders.push_back(context.peer.name);
      });
  EchoNode administrator(world, "administrator", Role::kAdministrator);
  EXPECT_TRUE(administrator.endpoint.send(server->address, Text()));
  EXPECT_TRUE(client->endpoint.send(server->address, Text()));
  // Number has a call handler only.
  EXPECT_TRUE(client->endpoint.send(server->address, make_number(1)));
  world.advance_time(1s);
  EXPECT_THAT(senders, ElementsAre("client", "server"));
  EXPECT_THAT(server->received_values, IsEmpty());
}

TEST_F(EndpointTest, OversizedRequestAndReplyFailWithoutATimeout) {
  const Buffer oversized = Buffer::allocate(kMaxFramePayloadSize + 1);
  EXPECT_ERROR(finish_call(start_call(1, {.payload = oversized})), ErrorCode::kInvalidArgument);
  server->reply_payload = oversized;
  EXPECT_ERROR(finish_call(start_call(1)), ErrorCode::kInvalidArgument);
}

TEST_F(EndpointTest, PendingCallFailsWhenTheServerCrashesAndTheNextOneReconnects) {
  server->delays[1] = 1h;
  const PendingCall call = start_call(1);
  world.advance_time(1s);
  server.emplace(world, "server", Role::kServer);
  EXPECT_ERROR(finish_call(call), ErrorCode::kUnavailable);
  EXPECT_LT(world.get_time(), 1100ms);
  EXPECT_THAT(disconnected_addresses, ElementsAre(server->address));
  EXPECT_OK(finish_call(start_call(2)));
}

TEST_F(EndpointTest, TimeoutKeepsAConnectionThatAnswersPings) {
  server->delays = {{1, 20s}, {2, 10s}};
  const PendingCall slow_call = start_call(1);
  EXPECT_ERROR(finish_call(start_call(2, {.timeout = 1s})), ErrorCode::kTimeout);
  EXPECT_EQ(finish_call(slow_call).value().body.value(), 1);
  EXPECT_THAT(disconnected_addresses, IsEmpty());
}

TEST_F(EndpointTest, SilentConnectionIsReplaced) {
  ASSERT_OK(finish_call(start_call(1)));
  world.get_host("server").cut_power();
  server.emplace(world, "server", Role::kServer);
  world.get_network().block_link("server", "client");
  const PendingCall long_call = start_call(2);
  EXPECT_ERROR(finish_call(start_call(3, {.timeout = 1s})), ErrorCode::kTimeout);
  EXPECT_ERROR(finish_call(long_call), ErrorCode::kUnavailable);
  EXPECT_LT(world.get_time(), 5s);
  world.get_network().heal_partitions();
  EXPECT_OK(finish_call(start_call(4)));
}

TEST_F(EndpointTest, ReplyToADestroyedCallerIsDropped) {
  server->delays[1] = 2s;
  {
    const PendingCall call = start_call(1);
    world.advance_time(1s);
  }
  world.advance_time(2s);
  EXPECT_EQ(finish_call(start_call(2)).value().body.value(), 2);
}

TEST_F(EndpointTest, CallerMayOutliveTheEndpoint) {
  server->delays[1] = 1h;
  sim::SimulatedProcess& process = world.get_host("other").start_process();
  std::optional<RpcEndpoint> endpoint(std::in_place, process.get_loop(), process.get_transport());
  const PendingCall call =
      process.start_task(endpoint->call<Number>(server->address, make_number(1)));
  world.advance_time(1s);
  endpoint.reset();
  EXPECT_ERROR(finish_call(call), ErrorCode::kUnavailable);
}

TEST_F(EndpointTest, BlockedHandlersQueueRequestsButNotHighPriorityOnes) {
  server->delays = {{0, 10s}, {1, 10s}, {2, 10s}, {3, 10s}};
  const std::vector<PendingCall> calls = start_calls(3000);
  world.advance_time(1s);
  EXPECT_OK(finish_call(start_call(9999, {.priority = Priority::kHigh})));
  EXPECT_THAT(server->received_values, ElementsAre(0, 1, 2, 3, 9999));
  expect_own_replies(calls);
  EXPECT_TRUE(std::is_sorted(server->received_values.begin() + 5, server->received_values.end()));
}

TEST_F(EndpointTest, RequestBytesCauseBackpressureAtTheSender) {
  server->delays = {{0, 100s}, {1, 100s}, {2, 100s}, {3, 100s}};
  std::vector<PendingCall> calls;
  do {
    ASSERT_LT(calls.size(), 100);
    calls.push_back(start_call(calls.size(), {.timeout = 1h, .payload = megabyte}));
    world.advance_time(100ms);
  } while (!calls.back().is_complete());
  EXPECT_ERROR(calls.back().get_result(), ErrorCode::kOverloaded);
  calls.pop_back();
  expect_own_replies(calls);
}

TEST_F(EndpointTest, RepliesWaitForAFullSendQueue) {
  world.get_network().set_queue_capacity(2 * kMiB);
  world.get_network().set_link_conditions("server", "client", {{.bytes_per_second = 10 * kMiB}});
  server->reply_payload = megabyte;
  const std::vector<PendingCall> calls = start_calls(100);
  world.advance_time(500ms);
  EXPECT_LT(server->received_values.size(), 20);
  expect_own_replies(calls);
}

TEST_F(EndpointTest, PeerThatReadsNoReplyIsDisconnected) {
  server->reply_payload = megabyte;
  server->delays[0] = server->delays[1] = server->delays[2] = server->delays[3] = 2s;
  const std::vector<PendingCall> calls = start_calls(200);
  world.advance_time(1s);
  client->process.pause();
  world.advance_time(50s);
  EXPECT_EQ(server->process.get_transport().get_connection_count(), 1);
  world.advance_time(20s);
  EXPECT_EQ(server->process.get_transport().get_connection_count(), 0);
}

TEST_F(EndpointTest, CancelledHandlersFreeTheirSlots) {
  server->delays = {{0, 2s}, {1, 2s}, {2, 2s}, {3, 2s}};
  const std::vector<PendingCall> calls = start_calls(5, megabyte);
  world.advance_time(1s);
  server->endpoint.cancel_handlers();
  EXPECT_OK(finish_call(start_call(9)));
  world.advance_time(5s);
  EXPECT_FALSE(calls.front().is_complete());
}

TEST_F(EndpointTest, MalformedEnvelopeClosesTheConnectionButAMalformedBodyDoesNot) {
  send_raw_header(Buffer::copy_from("short"));
  send_raw_header(Buffer::copy_from(std::string(kEnvelopeSize, '\xff')));
  EXPECT_EQ(server->process.get_transport().get_connection_count(), 0);
  send_raw_header(write_envelope(
      {.kind = EnvelopeKind::kRequest, .method_id = compute_method_id(Number().GetTypeName())},
      serialize_text_body("\xff")));
  EXPECT_EQ(server->process.get_transport().get_connection_count(), 1);
  EXPECT_THAT(server->received_values, IsEmpty());
}

TEST_F(EndpointTest, DuplicatedAndReorderedFramesNeverMismatchReplies) {
  world.get_network().set_default_conditions({.duplication_rate = 0.3, .reordering_rate = 0.3});
  expect_own_replies(start_calls(500));
  EXPECT_THAT(server->received_values, SizeIs(testing::Gt(500)));
}

}  // namespace
}  // namespace capfs
