#include <latch>

#include "rpc/echo_node.h"
#include "rpc/tls_process.h"
#include "support/result_assertions.h"

namespace capfs {
namespace {

constexpr int kCallCount = 200;

class UnreadRepliesTest : public testing::Test {
 protected:
  ~UnreadRepliesTest() override {
    client.loop.stop();
    server.loop.stop();
  }

  // Replies only once all handlers run, so that a full send queue keeps none from starting.
  Task<Result<Reply<Number>>> serve_call() {
    ++handler_count;
    while (handler_count < kCallCount) co_await sleep_for(server.loop, 1ms);
    replies_created.count_down();
    co_return Reply<Number>{.payload = Buffer::copy_from(std::string(kMiB, 'x'))};
  }

  Task<> run_call(Address address) {
    const auto reply = co_await client_endpoint.call<Number>(address, Number(), {.timeout = 120s});
    if (reply) {
      ++success_count;
    } else {
      EXPECT_ERROR(reply, ErrorCode::kOverloaded);
    }
    calls_finished.count_down();
  }

  TlsProcess server{issue_test_credentials(Role::kServer, "server"),
                    {.max_host_memory_bytes = 4 * kMiB}};
  TlsProcess client{issue_test_credentials(Role::kWorker, "client")};
  RpcEndpoint server_endpoint{server.loop, *server.transport};
  RpcEndpoint client_endpoint{client.loop, *client.transport};
  int handler_count = 0;
  int success_count = 0;
  std::latch replies_created{kCallCount};
  std::latch calls_finished{kCallCount};
  TaskScope calls;
};

TEST_F(UnreadRepliesTest, ServerKeepsOnlyThoseWithinTheBudgetOfTheHost) {
  constexpr ConnectionId kFirstConnectionId = 1;
  server_endpoint.register_call_handler<Number, Number>(kAllRoles,
                                                        [this](auto&&...) { return serve_call(); });
  const Address address = server.listen_on_loopback();
  client.loop.run_and_wait([&] {
    for (int index = 0; index < kCallCount; ++index) calls.spawn(run_call(address));
    client.transport->set_receiving(kFirstConnectionId, false);
  });
  replies_created.wait();
  client.loop.run_and_wait([&] { client.transport->set_receiving(kFirstConnectionId, true); });
  calls_finished.wait();
  EXPECT_GE(success_count, 4);
  EXPECT_LT(success_count, 32);
}

}  // namespace
}  // namespace capfs
