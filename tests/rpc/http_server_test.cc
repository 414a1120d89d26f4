#include "rpc/http_server.h"

#include <gmock/gmock.h>

#include <deque>

#include "rpc/http_client.h"
#include "support/result_assertions.h"

namespace capfs {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

Result<HttpDocument> get_document(std::string_view path) {
  if (path == "/failure") return make_error(ErrorCode::kUnavailable, "cause");
  if (path != "/") return make_error(ErrorCode::kNotFound, "unknown path");
  return HttpDocument{"text/plain", "content"};
}

class HttpServerTest : public testing::Test {
 public:
  void start_server(const HttpLimits& limits) {
    server = HttpServer::start({"127.0.0.1", 0}, get_document, limits).value();
  }
  std::string send_request(std::string_view line, std::string_view host = "localhost",
                           std::string_view remainder = "\r\n") const {
    return exchange_http_bytes(server->get_address(),
                               fmt::format("{} HTTP/1.1\r\nHost: {}\r\n{}", line, host, remainder));
  }

  void SetUp() override { start_server({.timeout = 600s}); }

  std::unique_ptr<HttpServer> server;
};

TEST_F(HttpServerTest, AnswersGetAndHead) {
  EXPECT_THAT(send_request("GET /?query"),
              AllOf(StartsWith("HTTP/1.1 200"), HasSubstr("default-src 'none'"),
                    EndsWith("\r\n\r\ncontent")));
  EXPECT_THAT(send_request("HEAD /"), AllOf(HasSubstr("Content-Length: 7"), EndsWith("\r\n\r\n")));
  EXPECT_THAT(send_request("GET /other"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(send_request("GET /failure"), AllOf(StartsWith("HTTP/1.1 503"), EndsWith("cause\n")));
}

TEST_F(HttpServerTest, RefusesForeignHostOnLoopback) {
  for (const char* host : {"LocalHost:8000", "127.0.0.1", "127.1.2.3:1", "[::1]", "[::1]:80"}) {
    EXPECT_THAT(send_request("GET /", host), StartsWith("HTTP/1.1 200")) << host;
  }
  for (const char* host : {"", "site.invalid", "localhost.site.invalid:80", "127.0.0.1.invalid"}) {
    EXPECT_THAT(send_request("GET /", host), StartsWith("HTTP/1.1 403")) << host;
  }
}

TEST_F(HttpServerTest, RefusesInvalidAndOversizedRequests) {
  EXPECT_THAT(send_request("POST /"), StartsWith("HTTP/1.1 405"));
  EXPECT_THAT(send_request("\x16\x03\x01"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(send_request("GET /" + std::string(kMiB, 'x')), StartsWith("HTTP/1.1 431"));
  for (const char* field : {"Content-Length: 99999999999", "Transfer-Encoding: chunked"}) {
    EXPECT_THAT(send_request("GET /", "localhost", fmt::format("{}\r\n\r\n", field)),
                StartsWith("HTTP/1.1 413"));
  }
  EXPECT_THAT(send_request("GET /"), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, NewConnectionDisplacesTheOldest) {
  start_server({.max_connection_count = 4, .timeout = 600s});
  std::deque<HttpClient> idle_clients;
  for (int index = 0; index < 20; ++index) idle_clients.emplace_back(server->get_address());
  for (int index = 0; index < 16; ++index) EXPECT_EQ(idle_clients[index].read_response(), "");
  EXPECT_THAT(send_request("GET /"), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, ClosesUnfinishedRequestAfterTimeout) {
  start_server({.timeout = 50ms});
  EXPECT_EQ(send_request("GET /", "localhost", /*remainder=*/""), "");
}

TEST_F(HttpServerTest, StopsWithAnOpenConnection) {
  const HttpClient idle_client(server->get_address());
  ASSERT_THAT(send_request("GET /"), StartsWith("HTTP/1.1 200"));
  server.reset();
  EXPECT_EQ(idle_client.read_response(), "");
}

}  // namespace
}  // namespace capfs
