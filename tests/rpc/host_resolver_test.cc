#include "rpc/host_resolver.h"

#include <gmock/gmock.h>

#include <future>
#include <semaphore>
#include <thread>

#include "support/result_assertions.h"

namespace capfs {
namespace {

using testing::ElementsAre;

// Each lookup of "slow" blocks until the test allows it. The second one fails.
struct NameServer {
  ResolvedHost look_up(const std::string& host) {
    if (host != "slow") return make_error(ErrorCode::kUnavailable, "unknown host");
    const int lookup_number = ++lookup_count;
    allowed_answers.acquire();
    if (lookup_number == 2) return make_error(ErrorCode::kUnavailable, "no name server");
    return std::vector{fmt::format("127.0.0.{}", lookup_number)};
  }

  std::atomic<int> lookup_count = 0;
  std::counting_semaphore<> allowed_answers{0};
};

class HostResolverTest : public testing::Test {
 protected:
  ~HostResolverTest() override { name_server->allowed_answers.release(); }

  std::future<ResolvedHost> resolve_host(const std::string& host) {
    std::promise<ResolvedHost> promise;
    auto future = promise.get_future();
    resolver.resolve_host(host, [promise = std::move(promise)](const ResolvedHost& result) mutable {
      promise.set_value(result);
    });
    return future;
  }

  std::shared_ptr<NameServer> name_server = std::make_shared<NameServer>();
  HostResolver resolver{std::bind_front(&NameServer::look_up, name_server), 0s};
};

TEST_F(HostResolverTest, SlowLookupIsSharedAndDelaysNoOtherName) {
  std::array futures{resolve_host("slow"), resolve_host("slow")};
  EXPECT_ERROR(resolve_host("other").get(), ErrorCode::kUnavailable);
  name_server->allowed_answers.release();
  for (auto& future : futures) EXPECT_THAT(future.get().value(), ElementsAre("127.0.0.1"));
  EXPECT_EQ(name_server->lookup_count, 1);
}

TEST_F(HostResolverTest, LastAnswerIsUsedUntilALookupReplacesIt) {
  name_server->allowed_answers.release(2);
  while (name_server->lookup_count < 3) {
    ASSERT_THAT(resolve_host("slow").get().value(), ElementsAre("127.0.0.1"));
  }
  name_server->allowed_answers.release();
  while (resolve_host("slow").get().value().front() == "127.0.0.1") std::this_thread::yield();
  EXPECT_THAT(resolve_host("slow").get().value(), ElementsAre("127.0.0.3"));
}

}  // namespace
}  // namespace capfs
