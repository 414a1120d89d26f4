#include "rpc/tls_handshake.h"

#include <absl/strings/numbers.h>
#include <sys/socket.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "rpc/tcp_socket.h"

namespace capfs {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using Socket = asio::posix::stream_descriptor;

// What an unauthenticated connection may keep in a HandshakeQueue.
constexpr size_t kMaxInputSize = 4 * kKiB;
constexpr int kMaxRetryCount = 16;
// Followed by a delay in decimal milliseconds. No TLS record starts like this.
constexpr std::string_view kRetryPrefix = "RETRY ";

class SocketHandshake final : public TlsHandshake,
                              public std::enable_shared_from_this<SocketHandshake> {
 public:
  SocketHandshake(Parameters parameters, TlsSide side, Handler handler)
      : parameters_(std::move(parameters)),
        network_(parameters_.network),
        side_(side),
        handler_(std::move(handler)),
        socket_(network_.io_context),
        timer_(network_.io_context),
        is_reserved_(side == TlsSide::kClient && parameters_.own_role != Role::kWorker) {}

  // The ClientHello precedes the TCP connection, so a busy client keeps no listener waiting.
  void start_connecting() { check_result(submit_step()); }
  void start_accepted(FileDescriptor socket) {
    start_timeout(parameters_.timeout);
    check_result(assign_socket(std::move(socket)));
    if (!is_finished_) wait_for_input();
  }

  void cancel() override {
    is_finished_ = true;
    handler_ = nullptr;
    close_socket();
  }

 private:
  // Returns a callback that runs `step`, unless cancel_waits() is called first.
  template <typename Step>
  auto make_callback(Step step) {
    return [this, self = shared_from_this(), generation = wait_generation_,
            step = std::move(step)](auto&&... /*error*/) mutable {
      if (generation == wait_generation_) check_result(step());
    };
  }

  void check_result(const Result<void>& result) {
    if (!result) finish(tl::unexpected(result.error()));
  }

  void finish(Result<AuthenticatedSocket> result) {
    Handler handler = std::move(handler_);
    cancel();
    handler(std::move(result));
  }

  void cancel_waits() {
    ++wait_generation_;
    timer_.cancel();
  }

  void close_socket() {
    cancel_waits();
    error_code error;
    std::ignore = socket_.close(error);
  }

  template <typename Step>
  void start_timer(Duration delay, Step step) {
    cancel_waits();
    timer_.expires_after(delay);
    timer_.async_wait(make_callback(std::move(step)));
  }

  void start_timeout(Duration timeout) {
    timeout_ = remaining_time_ = timeout;
    resume_timeout();
  }

  void resume_timeout() {
    start_timer(remaining_time_, [this]() -> Result<void> {
      return make_error(ErrorCode::kUnavailable, "no handshake within timeout={}ms",
                        timeout_ / 1ms);
    });
  }

  void resolve_host() {
    auto connect = make_callback([this]() -> Result<void> {
      CAPFS_RETURN_IF_ERROR(addresses_);
      return connect_next_address(EADDRNOTAVAIL);
    });
    network_.resolver.resolve_host(
        parameters_.peer_address.host,
        [this, connect = std::move(connect)](const ResolvedHost& addresses) mutable {
          addresses_ = addresses;
          asio::post(network_.io_context, std::move(connect));
        });
  }

  // Asio's own sockets lack SOCK_CLOEXEC, so a child process would keep the connection open.
  Result<void> connect_next_address(int last_error_number) {
    close_socket();
    while (next_address_index_ < addresses_->size()) {
      error_code error;
      const asio::ip::tcp::endpoint endpoint(
          asio::ip::make_address((*addresses_)[next_address_index_++], error),
          parameters_.peer_address.port);
      if (error) continue;
      FileDescriptor socket(
          ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
      if (!socket.is_open() || (::connect(socket.get(), endpoint.data(), endpoint.size()) != 0 &&
                                errno != EINPROGRESS)) {
        last_error_number = errno;
        continue;
      }
      CAPFS_RETURN_IF_ERROR(assign_socket(std::move(socket)));
      start_timer(parameters_.timeout, [this] { return connect_next_address(ETIMEDOUT); });
      socket_.async_wait(Socket::wait_write, make_callback([this] { return finish_connecting(); }));
      return {};
    }
    return make_system_error(last_error_number, "connect");
  }

  Result<void> finish_connecting() {
    const int error_number = take_socket_error(socket_.native_handle());
    if (error_number != 0) return connect_next_address(error_number);
    start_timeout(kAdmittedTimeoutFactor * parameters_.timeout);
    wait_for_input();
    return send_output();
  }

  Result<void> assign_socket(FileDescriptor socket) {
    CAPFS_RETURN_IF_ERROR(configure_socket(socket.get()));
    error_code error;
    if (socket_.assign(socket.get(), error)) return make_system_error(error.value(), "epoll_ctl");
    socket.release();
    return {};
  }

  // A whole handshake fits into the buffer of a new socket.
  Result<void> send_output() {
    if (output_.empty()) return {};
    CAPFS_ASSIGN_OR_RETURN(const size_t size, send_bytes(socket_.native_handle(), output_));
    if (size < output_.size()) return make_system_error(ENOBUFS, "send");
    return {};
  }

  void wait_for_input() {
    socket_.async_wait(Socket::wait_read, make_callback([this] { return read_input(); }));
  }

  Result<void> read_input() {
    std::array<char, kMaxInputSize> buffer{};
    CAPFS_ASSIGN_OR_RETURN(input_, receive_bytes(socket_.native_handle(), buffer));
    if (input_.empty()) {
      wait_for_input();
      return {};
    }
    if (!std::exchange(has_input_, true)) {
      if (side_ == TlsSide::kServer) {
        has_reservation_claim_ = input_.find(kReservedCapacityName) != std::string::npos;
        is_reserved_ = has_reservation_claim_ &&
                       network_.handshake_queues.get_reservation_limiter().admit_claim(
                           parameters_.peer_address.host, std::chrono::steady_clock::now());
      } else if (input_.starts_with(kRetryPrefix)) {
        return schedule_retry();
      }
    }
    // The timeout stands still while the step waits for a thread.
    remaining_time_ = timer_.expiry() - std::chrono::steady_clock::now();
    cancel_waits();
    return submit_step();
  }

  // The listener has not processed the ClientHello in `output_`, so the retry sends it again.
  Result<void> schedule_retry() {
    uint32_t delay_ms = 0;
    if (!absl::SimpleAtoi(input_.substr(kRetryPrefix.size()), &delay_ms) ||
        ++retry_count_ > kMaxRetryCount) {
      return make_error(ErrorCode::kOverloaded,
                        "the peer is overloaded, and admitted no handshake in {} attempts",
                        retry_count_);
    }
    close_socket();
    has_input_ = false;
    --next_address_index_;
    const Duration min_delay = 1ms * (1 << retry_count_);
    start_timer(
        std::min(std::max<Duration>(delay_ms * 1ms, min_delay), HandshakeAdmission::kMaxRetryDelay),
        [this] { return connect_next_address(EADDRNOTAVAIL); });
    return {};
  }

  Result<void> submit_step() {
    // The callback keeps this object alive, and returns that reference to the network thread.
    Callback step = [this, callback = make_callback([this] { return finish_step(); })]() mutable {
      if (!is_finished_) run_step();
      asio::post(network_.io_context, std::move(callback));
    };
    HandshakeQueue& queue =
        network_.handshake_queues.select_queue(side_ == TlsSide::kServer, is_reserved_);
    if (side_ == TlsSide::kClient || has_hello_) {
      queue.submit_step(/*is_first=*/!has_hello_, std::move(step));
      return {};
    }
    const auto retry_delay = queue.admit_step(parameters_.peer_address.host, std::move(step));
    if (!retry_delay) return {};
    output_ = fmt::format("{}{}", kRetryPrefix, *retry_delay / 1ms);
    std::ignore = send_output();
    return make_error(ErrorCode::kOverloaded, "too many handshakes are queued: retry_delay={}ms",
                      *retry_delay / 1ms);
  }

  // Runs on a thread of a HandshakeQueue.
  void run_step() {
    if (!session_) {
      session_ =
          std::make_unique<TlsSession>(*parameters_.tls_context, side_, &network_.output_buffer);
      if (side_ == TlsSide::kClient && is_reserved_) session_->request_reserved_capacity();
    }
    output_.clear();
    session_->set_input(input_);
    step_result_ = session_->continue_handshake(&output_);
  }

  Result<void> finish_step() {
    const bool is_hello = !has_hello_ && !output_.empty();
    has_hello_ |= is_hello;
    if (!socket_.is_open()) {
      CAPFS_RETURN_IF_ERROR(step_result_);
      resolve_host();
      return {};
    }
    // After an error, the output is the alert that tells the peer why it was refused.
    const Result<void> send_result = send_output();
    CAPFS_RETURN_IF_ERROR(step_result_);
    CAPFS_RETURN_IF_ERROR(send_result);
    if (*step_result_) return report_success();
    if (is_hello) {
      start_timeout(kAdmittedTimeoutFactor * parameters_.timeout);
    } else {
      resume_timeout();
    }
    wait_for_input();
    return {};
  }

  Result<void> report_success() {
    if (has_reservation_claim_ && session_->get_peer().role == Role::kWorker) {
      return make_error(ErrorCode::kPermissionDenied, "worker={} requested reserved capacity",
                        session_->get_peer().name);
    }
    if (has_reservation_claim_) {
      network_.handshake_queues.get_reservation_limiter().confirm_claim(
          parameters_.peer_address.host, is_reserved_);
    }
    std::string input(session_->get_input());
    finish(AuthenticatedSocket{std::move(socket_), std::move(session_), std::move(input)});
    return {};
  }

  const Parameters parameters_;
  NetworkContext& network_;
  const TlsSide side_;
  Handler handler_;
  Socket socket_;
  asio::steady_timer timer_;
  uint64_t wait_generation_ = 0;
  Duration timeout_{};
  Duration remaining_time_{};
  size_t next_address_index_ = 0;
  int retry_count_ = 0;
  bool is_reserved_;
  bool has_reservation_claim_ = false;  // The received ClientHello has kReservedCapacityName.
  bool has_input_ = false;
  bool has_hello_ = false;  // This side has produced its first message.
  std::atomic<bool> is_finished_ = false;

  // The resolver or a step uses these while the network thread waits for it.
  ResolvedHost addresses_;
  std::unique_ptr<TlsSession> session_;
  std::string input_;
  std::string output_;
  Result<bool> step_result_ = false;  // True once the handshake is complete.
};

}  // namespace

std::shared_ptr<TlsHandshake> TlsHandshake::start(Parameters parameters,
                                                  FileDescriptor accepted_socket, Handler handler) {
  const TlsSide side = accepted_socket.is_open() ? TlsSide::kServer : TlsSide::kClient;
  auto handshake =
      std::make_shared<SocketHandshake>(std::move(parameters), side, std::move(handler));
  if (side == TlsSide::kServer) {
    handshake->start_accepted(std::move(accepted_socket));
  } else {
    handshake->start_connecting();
  }
  return handshake;
}

}  // namespace capfs
