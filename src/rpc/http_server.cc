#include "rpc/http_server.h"

#include <absl/strings/match.h>

#include <array>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <deque>
#include <thread>

#include "base/config_file.h"
#include "base/thread_pool.h"
#include "base/thread_start.h"
#include "rpc/tcp_listener.h"

namespace capfs {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;
using Request = http::request<http::empty_body>;
using Response = http::response<http::string_body>;

struct Site {
  HttpServer::Handler handler;
  HttpLimits limits;
  bool is_loopback = false;
};

bool is_loopback_host(const std::string& host) {
  error_code error;
  return absl::EqualsIgnoreCase(host, "localhost") ||
         (asio::ip::make_address(host, error).is_loopback() && !error);
}

// The port is optional, and is not compared: an SSH tunnel changes it.
bool has_loopback_host_header(const Request& request) {
  const std::string header = request[http::field::host];
  Result<Address> address = parse_address(header);
  if (!address) address = parse_address(header + ":80");
  return address && is_loopback_host(address->host);
}

Response make_response(http::status status, HttpDocument document) {
  Response response(status, /*version=*/11, std::move(document.body));
  response.set(http::field::content_type, document.content_type);
  response.set(http::field::allow, "GET, HEAD");
  response.set(http::field::cache_control, "no-store");
  response.set("Content-Security-Policy",
               "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'");
  response.set("X-Content-Type-Options", "nosniff");
  response.keep_alive(false);
  response.prepare_payload();
  return response;
}

Response make_refusal(http::status status, const std::string& cause) {
  return make_response(status, {"text/plain; charset=utf-8", cause + "\n"});
}

Response answer_request(const Site& site, const Request& request) {
  if (site.is_loopback && !has_loopback_host_header(request)) {
    return make_refusal(http::status::forbidden,
                        "the Host header must be localhost or a loopback address");
  }
  if (request.method() != http::verb::get && request.method() != http::verb::head) {
    return make_refusal(http::status::method_not_allowed, "the method must be GET or HEAD");
  }
  const std::string_view target = request.target();
  Result<HttpDocument> document = site.handler(target.substr(0, target.find('?')));
  if (document) return make_response(http::status::ok, std::move(*document));
  return make_refusal(has_error(document, ErrorCode::kNotFound) ? http::status::not_found
                                                                : http::status::service_unavailable,
                      document.error().message);
}

// Its pending operations own it.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // The protocol of the socket matters only to calls that take an address.
  Connection(const Site& site, asio::io_context& context, FileDescriptor socket)
      : site_(site), socket_(context), timer_(context) {
    error_code error;
    if (!socket_.assign(tcp::v4(), socket.get(), error)) std::ignore = socket.release();
  }

  void read_request() {
    restart_timer();
    parser_.header_limit(site_.limits.max_request_bytes);
    parser_.body_limit(0);
    http::async_read_header(
        socket_, buffer_, parser_,
        [self = shared_from_this()](error_code error, size_t) { self->write_response(error); });
  }

  void close_socket() {
    error_code ignored_error;
    std::ignore = socket_.close(ignored_error);
  }

 private:
  void restart_timer() {
    timer_.expires_after(site_.limits.timeout);
    timer_.async_wait([weak_self = weak_from_this()](error_code error) {
      if (const auto self = weak_self.lock(); self && !error) self->close_socket();
    });
  }

  void write_response(error_code read_error) {
    if (!socket_.is_open()) return;
    if (read_error == http::error::header_limit) {
      response_ = make_refusal(
          http::status::request_header_fields_too_large,
          fmt::format("the request is larger than {} bytes", site_.limits.max_request_bytes));
    } else if (read_error == http::error::body_limit || (!read_error && !parser_.is_done())) {
      response_ = make_refusal(http::status::payload_too_large, "a request must have no body");
    } else if (read_error) {
      response_ = make_refusal(http::status::bad_request, read_error.message());
    } else {
      response_ = answer_request(site_, parser_.get());
      if (parser_.get().method() == http::verb::head) response_.body().clear();
    }
    restart_timer();
    http::async_write(socket_, response_, [self = shared_from_this()](error_code error, size_t) {
      if (!error && !self->socket_.shutdown(tcp::socket::shutdown_send, error)) {
        self->discard_input();
      }
    });
  }

  // Closing a socket with unread input resets the connection, which can destroy the response.
  // NOLINTBEGIN(misc-no-recursion): the handler runs after the call has returned.
  void discard_input() {
    socket_.async_read_some(asio::buffer(discarded_bytes_),
                            [self = shared_from_this()](error_code error, size_t) {
                              if (!error) self->discard_input();
                            });
  }
  // NOLINTEND(misc-no-recursion)

  const Site& site_;
  tcp::socket socket_;
  asio::steady_timer timer_;
  boost::beast::flat_buffer buffer_;
  http::request_parser<http::empty_body> parser_;
  Response response_;
  std::array<char, 4 * kKiB> discarded_bytes_{};
};

}  // namespace

class HttpServer::Implementation {
 public:
  explicit Implementation(Site site) : site_(std::move(site)) {}
  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;
  ~Implementation() { context_.stop(); }

  // Returns the bound port.
  Result<uint16_t> start_listening(const Address& address) {
    CAPFS_ASSIGN_OR_RETURN(
        listener_, TcpListener::open(context_, address, [this](FileDescriptor socket, const auto&) {
          add_connection(std::move(socket));
        }));
    thread_ = start_thread_with_retries<std::jthread>([this] {
      set_thread_name("http");
      context_.run();
    });
    return listener_->get_port();
  }

 private:
  void add_connection(FileDescriptor socket) {
    std::erase_if(connections_, [](const auto& connection) { return connection.expired(); });
    if (connections_.size() >= site_.limits.max_connection_count) {
      connections_.front().lock()->close_socket();
      connections_.pop_front();
    }
    const auto connection = std::make_shared<Connection>(site_, context_, std::move(socket));
    connections_.push_back(connection);
    connection->read_request();
  }

  Site site_;
  asio::io_context context_{/*concurrency_hint=*/1};
  std::deque<std::weak_ptr<Connection>> connections_;  // Oldest first.
  std::unique_ptr<TcpListener> listener_;
  std::jthread thread_;
};

Result<std::unique_ptr<HttpServer>> HttpServer::start(const Address& address, Handler handler,
                                                      const HttpLimits& limits) {
  auto implementation = std::make_unique<Implementation>(
      Site{std::move(handler), limits, is_loopback_host(address.host)});
  CAPFS_ASSIGN_OR_RETURN(const uint16_t port, implementation->start_listening(address));
  return std::unique_ptr<HttpServer>(
      new HttpServer(std::move(implementation), {address.host, port}));
}

HttpServer::HttpServer(std::unique_ptr<Implementation> implementation, Address address)
    : implementation_(std::move(implementation)), address_(std::move(address)) {}

HttpServer::~HttpServer() = default;

}  // namespace capfs
