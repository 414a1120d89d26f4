#include "rpc/tcp_listener.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

namespace capfs {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kAcceptRetryDelay = 200ms;

// Stores the bound port in `endpoint`.
Result<FileDescriptor> open_listening_socket(tcp::endpoint& endpoint,
                                             const std::string& operation) {
  FileDescriptor socket(
      ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  socklen_t size = endpoint.size();
  if (!socket.is_open() ||
      setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      bind(socket.get(), endpoint.data(), size) != 0 || listen(socket.get(), SOMAXCONN) != 0 ||
      getsockname(socket.get(), endpoint.data(), &size) != 0) {
    return make_system_error(errno, operation);
  }
  return socket;
}

}  // namespace

class TcpListener::Acceptor : public std::enable_shared_from_this<Acceptor> {
 public:
  Acceptor(asio::io_context& context, FileDescriptor socket, AcceptHandler handler)
      : descriptor_(socket.release()),
        socket_(context, descriptor_),
        retry_timer_(context),
        handler_(std::move(handler)) {}

  void start() { asio::post(socket_.get_executor(), make_accept_step()); }

  // shutdown() frees the port at once, and wakes the pending wait, whose accept4() then fails.
  void stop() const { shutdown(descriptor_, SHUT_RDWR); }

 private:
  struct AcceptStep {
    void operator()(error_code /*error*/ = {}) const { acceptor->accept_connection(); }
    std::shared_ptr<Acceptor> acceptor;
  };

  AcceptStep make_accept_step() { return {shared_from_this()}; }

  void accept_connection() {
    tcp::endpoint peer;
    socklen_t size = peer.capacity();
    FileDescriptor socket(accept4(descriptor_, peer.data(), &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.is_open()) {
      handler_(std::move(socket), {peer.address().to_string(), peer.port()});
    } else if (errno == EINVAL) {
      return;  // After stop().
    } else if (errno != EAGAIN && errno != ECONNABORTED) {
      // Typically EMFILE. The socket stays readable, so retrying at once would spin.
      spdlog::warn("{}", make_system_error(errno, "accept").value().message);
      retry_timer_.expires_after(kAcceptRetryDelay);
      retry_timer_.async_wait(make_accept_step());
      return;
    }
    socket_.async_wait(asio::posix::stream_descriptor::wait_read, make_accept_step());
  }

  const int descriptor_;
  asio::posix::stream_descriptor socket_;  // Owns `descriptor_`.
  asio::steady_timer retry_timer_;
  AcceptHandler handler_;
};

Result<std::unique_ptr<TcpListener>> TcpListener::open(asio::io_context& context,
                                                       const Address& address,
                                                       AcceptHandler handler) {
  const std::string operation = "listen on " + address.format();
  error_code error;
  const auto results = tcp::resolver(context).resolve(
      address.host, std::to_string(address.port),
      tcp::resolver::numeric_service | tcp::resolver::passive, error);
  Result<FileDescriptor> socket =
      make_error(ErrorCode::kInvalidArgument, "{}: {}", operation, error.message());
  for (tcp::endpoint endpoint : results) {
    socket = open_listening_socket(endpoint, operation);
    if (!socket) continue;
    auto acceptor = std::make_shared<Acceptor>(context, std::move(*socket), std::move(handler));
    acceptor->start();
    return std::unique_ptr<TcpListener>(new TcpListener(std::move(acceptor), endpoint.port()));
  }
  return tl::unexpected(socket.error());
}

TcpListener::~TcpListener() { acceptor_->stop(); }

}  // namespace capfs
