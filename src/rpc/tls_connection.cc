#include "rpc/tls_connection.h"

#include <sys/socket.h>

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <mutex>

#include "rpc/frame_codec.h"
#include "rpc/network_threads.h"
#include "rpc/send_queue.h"
#include "rpc/tcp_socket.h"
#include "rpc/tls_session.h"

namespace capfs {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using Socket = asio::posix::stream_descriptor;

// The bytes of one system call, and of one turn of a connection on its thread. Small enough to stay
// in the core's cache between the cipher and the kernel's copy.
constexpr size_t kBatchSize = 256 * kKiB;

// What an unauthenticated connection may keep in the queue of the handshake threads.
constexpr size_t kMaxHandshakeInputSize = 4 * kKiB;
constexpr size_t kMaxUnreportedFrameSize = 16 * kKiB;
// A server that has accepted the connection may have thousands of other handshakes to do first.
constexpr int kBusyServerTimeoutFactor = 4;

// Waking the connection's thread takes longer than sending a frame of this size.
constexpr size_t kMaxDirectFrameSize = 80 * kKiB;

// Limits the frames that the calling thread sends itself. A busy event loop leaves the rest to the
// network threads, which also combine the frames of one connection.
bool admit_direct_send() {
  constexpr Duration kInterval = 50us;
  constexpr int kBurstCount = 4;
  thread_local std::chrono::steady_clock::time_point refill_time;
  const auto now = std::chrono::steady_clock::now();
  if (refill_time >= now + ((kBurstCount - 1) * kInterval)) return false;
  refill_time = std::max(refill_time, now) + kInterval;
  return true;
}

class SocketConnection final : public TlsConnection,
                               public std::enable_shared_from_this<SocketConnection> {
 public:
  SocketConnection(const Parameters& parameters, TlsSide side, Address peer_address)
      : connection_id_(parameters.connection_id),
        side_(side),
        peer_address_(std::move(peer_address)),
        options_(parameters.options),
        observer_(parameters.observer),
        network_(parameters.network),
        send_queue_(options_.max_normal_queue_bytes, options_.max_high_queue_bytes),
        socket_(network_.io_context),
        handshake_timer_(network_.io_context),
        deferral_timer_(network_.io_context),
        session_(parameters.tls_context, side, &network_.output_buffer) {}

  void start_connecting() {
    post_step([this]() -> Result<void> {
      start_handshake_timer(options_.handshake_timeout);
      error_code error;
      const asio::ip::address address = asio::ip::make_address(peer_address_.host, error);
      if (error) {
        resolve_host();
        return {};
      }
      endpoints_.emplace_back(address, peer_address_.port);
      return connect_next_endpoint(EADDRNOTAVAIL);
    });
  }

  void start_accepted(FileDescriptor socket) {
    post_step([this, socket = std::move(socket)]() mutable -> Result<void> {
      start_handshake_timer(options_.handshake_timeout);
      CAPFS_RETURN_IF_ERROR(assign_socket(std::move(socket)));
      wait_for_input();
      return {};
    });
  }

  Result<void> send(Frame frame, Priority priority) override {
    const bool is_small = frame.header.size() + frame.payload.size() <= kMaxDirectFrameSize;
    CAPFS_ASSIGN_OR_RETURN(const SendQueue::WriterAction action,
                           send_queue_.push_frame(std::move(frame), priority));
    if (action == SendQueue::WriterAction::kStartDeferral) {
      post_step([this] { return start_deferral_timer(); });
    } else if (action == SendQueue::WriterAction::kWake &&
               !(is_small && admit_direct_send() && try_write_directly())) {
      post_step([this] { return write_batch(); });
    }
    return {};
  }

  void set_receiving(bool is_enabled) override {
    is_receiving_ = is_enabled;
    if (is_enabled) post_resume_reading();
  }

  void close() override {
    send_queue_.close();
    post_step([this]() -> Result<void> {
      release_resources();
      return {};
    });
  }

  const PeerIdentity& get_peer() const override { return session_.get_peer(); }

  void acknowledge_delivery(size_t footprint) override {
    if (undelivered_bytes_.fetch_sub(footprint) > options_.max_undelivered_bytes) {
      post_resume_reading();
    }
  }

 private:
  // Returns an Asio handler that runs `step` unless the connection is closed, and closes the
  // connection if `step` fails.
  template <typename Step>
  auto make_handler(Step step) {
    return [this, self = shared_from_this(), step = std::move(step)](auto... arguments) mutable {
      if (is_closed_) return;
      const Result<void> result = step(arguments...);
      if (!result) fail(result.error());
    };
  }

  template <typename Step>
  void post_step(Step step) {
    asio::post(network_.io_context, make_handler(std::move(step)));
  }

  void post_resume_reading() {
    post_step([this]() -> Result<void> {
      if (is_established_) wait_for_input();
      return {};
    });
  }

  void start_handshake_timer(Duration timeout) {
    handshake_timer_.expires_after(timeout);
    handshake_timer_.async_wait(make_handler([this](error_code error) -> Result<void> {
      if (error || is_established_) return {};
      return make_error(ErrorCode::kUnavailable, "no handshake within timeout={}ms",
                        options_.handshake_timeout / 1ms);
    }));
  }

  Result<void> start_deferral_timer() {
    deferral_timer_.expires_after(kMaxDeferral);
    deferral_timer_.async_wait(make_handler([this](error_code /*error*/) {
      return send_queue_.end_deferral() ? write_batch() : Result<void>();
    }));
    return {};
  }

  void resolve_host() {
    resolver_.emplace(network_.io_context)
        .async_resolve(
            peer_address_.host, std::to_string(peer_address_.port), tcp::resolver::numeric_service,
            make_handler([this](error_code error,
                                const tcp::resolver::results_type& results) -> Result<void> {
              if (error) return make_error(ErrorCode::kUnavailable, "resolve: {}", error.message());
              endpoints_.assign(results.begin(), results.end());
              return connect_next_endpoint(EADDRNOTAVAIL);
            }));
  }

  // Asio's own sockets lack SOCK_CLOEXEC, so a child process would keep the connection open.
  Result<void> connect_next_endpoint(int last_error_number) {
    for (; !endpoints_.empty(); endpoints_.pop_front()) {
      const tcp::endpoint& endpoint = endpoints_.front();
      FileDescriptor socket(
          ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
      if (!socket.is_open() || (::connect(socket.get(), endpoint.data(), endpoint.size()) != 0 &&
                                errno != EINPROGRESS)) {
        last_error_number = errno;
        continue;
      }
      endpoints_.pop_front();
      CAPFS_RETURN_IF_ERROR(assign_socket(std::move(socket)));
      socket_.async_wait(Socket::wait_write, make_handler([this](error_code /*error*/) {
                           return finish_connecting();
                         }));
      return {};
    }
    return make_system_error(last_error_number, "connect");
  }

  Result<void> finish_connecting() {
    const int error_number = take_socket_error(socket_.native_handle());
    if (error_number != 0) return connect_next_endpoint(error_number);
    start_handshake_timer(kBusyServerTimeoutFactor * options_.handshake_timeout);
    start_handshake_step({});
    return {};
  }

  Result<void> assign_socket(FileDescriptor socket) {
    // The limit keeps waiting frames in the send queue, where a kHigh frame can overtake them.
    CAPFS_RETURN_IF_ERROR(configure_socket(socket.get(), /*max_unsent_bytes=*/2 * kBatchSize));
    error_code error;
    std::ignore = socket_.close(error);
    if (socket_.assign(socket.get(), error)) return make_system_error(error.value(), "epoll_ctl");
    socket.release();
    return {};
  }

  // Nothing is read, and the timer stands still, until finish_handshake_step().
  void start_handshake_step(std::string_view input) {
    const Duration remaining_time = handshake_timer_.expiry() - std::chrono::steady_clock::now();
    handshake_timer_.cancel();
    handshake_input_ = input;
    network_.offload_handshake(
        side_ == TlsSide::kServer, [this, self = shared_from_this(), remaining_time,
                                    deadline = get_step_deadline()]() mutable {
          std::string output;
          session_.set_input(handshake_input_);
          Result<bool> is_complete = false;
          if (std::chrono::steady_clock::now() > deadline) {
            is_complete = make_error(ErrorCode::kOverloaded,
                                     "the handshake did not start within timeout={}ms",
                                     options_.handshake_timeout / 1ms);
          } else if (!is_closed_) {
            is_complete = session_.continue_handshake(&output);
          }
          // The network thread must drop the last reference.
          auto handler = make_handler([this, remaining_time, output = std::move(output),
                                       is_complete = std::move(is_complete)] {
            start_handshake_timer(remaining_time);
            return finish_handshake_step(output, is_complete);
          });
          self.reset();
          asio::post(network_.io_context, std::move(handler));
        });
  }

  // `output` is the handshake, or the alert that tells the peer why it was refused.
  Result<void> finish_handshake_step(const std::string& output, const Result<bool>& is_complete) {
    network_.output_buffer = output;
    const Result<void> send_result = send_output();
    CAPFS_RETURN_IF_ERROR(is_complete);
    CAPFS_RETURN_IF_ERROR(send_result);
    if (*is_complete) {
      CAPFS_RETURN_IF_ERROR(establish_connection());
      CAPFS_RETURN_IF_ERROR(process_input());
      std::string().swap(handshake_input_);
    }
    wait_for_input();
    return {};
  }

  Result<void> establish_connection() {
    if (side_ == TlsSide::kClient && get_peer().role != options_.listener_role) {
      return make_error(ErrorCode::kPermissionDenied, "peer={} has role={}, expected {}",
                        get_peer().name, get_role_name(get_peer().role),
                        get_role_name(options_.listener_role));
    }
    is_established_ = true;
    handshake_timer_.cancel();
    post_step([this] { return write_batch(); });
    return {};
  }

  void wait_for_input() {
    if (is_waiting_for_input_ || !may_read()) return;
    is_waiting_for_input_ = true;
    update_receive_threshold();
    socket_.async_wait(Socket::wait_read, make_handler([this](error_code /*error*/) {
                         is_waiting_for_input_ = false;
                         return read_batch();
                       }));
  }

  // Within a large frame, the thread wakes once for each batch and not for each packet. The session
  // may hold up to one record of the missing bytes.
  void update_receive_threshold() {
    constexpr size_t kMaxBufferedBytes = SSL3_RT_MAX_PACKET_SIZE;
    const size_t missing_size = decoder_.get_missing_size();
    const int threshold = static_cast<int>(
        std::clamp(missing_size, kMaxBufferedBytes + 1, kMaxBufferedBytes + kBatchSize) -
        kMaxBufferedBytes);
    if (std::exchange(receive_threshold_, threshold) == threshold) return;
    set_receive_threshold(socket_.native_handle(), threshold);
  }

  bool may_read() const {
    return !is_established_ ||
           (is_receiving_ && undelivered_bytes_ <= options_.max_undelivered_bytes);
  }

  // Returns the time after which the handshake step for the input just read is not worth starting.
  // Under overload, a listener would otherwise spend its time on handshakes that the peer abandons
  // before they finish. See journal/subtrees-and-revocation.md.
  TimePoint get_step_deadline() {
    if (side_ == TlsSide::kClient || std::exchange(has_started_handshake_, true))
      return TimePoint::max();
    return std::chrono::steady_clock::now() - get_time_since_last_input(socket_.native_handle()) +
           options_.handshake_timeout;
  }

  Result<void> read_batch() {
    if (!may_read()) return {};
    std::string& buffer = network_.input_buffer;
    buffer.resize(kBatchSize);
    const ssize_t size = recv(socket_.native_handle(), buffer.data(),
                              is_established_ ? buffer.size() : kMaxHandshakeInputSize, 0);
    if (size == 0) {
      return make_error(ErrorCode::kUnavailable, "closed by the peer{}",
                        decoder_.has_partial_frame() ? " within a frame" : "");
    }
    if (size < 0 && errno != EAGAIN && errno != EINTR) return make_system_error(errno, "receive");
    if (size > 0) {
      const std::string_view ciphertext(buffer.data(), size);
      if (!is_established_) {
        start_handshake_step(ciphertext);
        return {};
      }
      session_.set_input(ciphertext);
      CAPFS_RETURN_IF_ERROR(process_input());
    }
    wait_for_input();
    return {};
  }

  // Consumes all of the session's input, because its buffer belongs to the thread.
  Result<void> process_input() {
    std::vector<Frame> frames;
    const Result<void> decode_result = decode_frames(frames);
    const Result<void> send_result = send_output();
    if (!frames.empty()) observer_->report_frames(connection_id_, std::move(frames));
    if (const size_t size = decoder_.get_partial_frame_size();
        side_ == TlsSide::kServer && size > kMaxUnreportedFrameSize) {
      observer_->report_partial_frame(connection_id_, size);
    }
    return decode_result ? send_result : decode_result;
  }

  Result<void> decode_frames(std::vector<Frame>& frames) {
    while (true) {
      CAPFS_ASSIGN_OR_RETURN(const size_t size, session_.decrypt(decoder_.get_input_buffer()));
      if (size == 0) return {};
      CAPFS_ASSIGN_OR_RETURN(std::optional<Frame> frame, decoder_.commit_input(size));
      if (!frame) continue;
      undelivered_bytes_ += get_frame_footprint(*frame);
      frames.push_back(std::move(*frame));
    }
  }

  // Writes on the calling thread. Returns false if write_batch() must follow.
  bool try_write_directly() {
    const std::unique_lock lock(output_mutex_, std::try_to_lock);
    if (!lock || is_closed_ || !unsent_output_.empty()) return false;
    thread_local std::string output;
    session_.set_output(&output);
    const bool is_queue_empty = encrypt_batch();
    session_.flush();
    session_.set_output(&network_.output_buffer);
    // The connection's thread meets an error again, and reports it.
    unsent_output_.assign(output, send_bytes(socket_.native_handle(), output).value_or(0));
    output.clear();
    if (!unsent_output_.empty()) post_step([this] { return resume_output(); });
    return is_queue_empty;
  }

  Result<void> write_batch() {
    const std::lock_guard lock(output_mutex_);
    // resume_output() calls this function again.
    if (!unsent_output_.empty() || !is_established_) return {};
    const bool is_queue_empty = encrypt_batch();
    session_.flush();
    CAPFS_RETURN_IF_ERROR(send_output());
    if (!is_queue_empty && unsent_output_.empty()) post_step([this] { return write_batch(); });
    return {};
  }

  // Returns true if no frame is left.
  bool encrypt_batch() {
    for (size_t budget = kBatchSize; budget > 0;) {
      if (unencrypted_.header.empty() && unencrypted_.payload.empty()) {
        std::optional<Frame> frame = send_queue_.pop_frame();
        unencrypted_ = frame ? std::move(*frame) : Frame{};
        if (!frame) return true;
        const FramePrefix prefix = encode_frame_prefix(unencrypted_);
        session_.encrypt({prefix.data(), prefix.size()});
        budget -= std::min(budget, prefix.size());
      }
      for (Buffer* part : {&unencrypted_.header, &unencrypted_.payload}) {
        const std::string_view bytes = part->get_view().substr(0, budget);
        session_.encrypt(bytes);
        budget -= bytes.size();
        *part = part->slice(bytes.size(), part->size() - bytes.size());
      }
    }
    return false;
  }

  // Sends the thread's output buffer, and keeps what the socket does not take.
  Result<void> send_output() {
    std::string& output = network_.output_buffer;
    if (output.empty()) return {};
    if (unsent_output_.empty()) {
      CAPFS_ASSIGN_OR_RETURN(const size_t sent_size, send_bytes(socket_.native_handle(), output));
      unsent_output_.assign(output, sent_size);
      if (!unsent_output_.empty()) wait_for_output_space();
    } else {
      unsent_output_.append(output);
    }
    output.clear();
    return {};
  }

  void wait_for_output_space() {
    socket_.async_wait(Socket::wait_write,
                       make_handler([this](error_code /*error*/) { return resume_output(); }));
  }

  Result<void> resume_output() {
    {
      const std::lock_guard lock(output_mutex_);
      CAPFS_ASSIGN_OR_RETURN(const size_t sent_size,
                             send_bytes(socket_.native_handle(), unsent_output_));
      unsent_output_.erase(0, sent_size);
      if (!unsent_output_.empty()) {
        wait_for_output_space();
        return {};
      }
      unsent_output_.shrink_to_fit();
    }
    return write_batch();
  }

  void fail(const Error& error) {
    // The next connection on this thread must not send what this one left behind.
    network_.output_buffer.clear();
    release_resources();
    observer_->report_failure(
        connection_id_,
        {ErrorCode::kUnavailable,
         fmt::format("connection with {}: {}", peer_address_.format(), error.message)},
        is_established_);
  }

  // Does not wait for space in the socket: the peer also detects a truncated frame without the
  // alert.
  void send_closing_alert() {
    if (!is_established_ || !unsent_output_.empty()) return;
    session_.write_closing_alert();
    std::ignore = send_bytes(socket_.native_handle(), network_.output_buffer);
    network_.output_buffer.clear();
  }

  void release_resources() {
    const std::lock_guard lock(output_mutex_);
    send_closing_alert();
    is_closed_ = true;
    send_queue_.close();
    handshake_timer_.cancel();
    if (resolver_) resolver_->cancel();
    error_code error;
    std::ignore = socket_.close(error);
  }

  const ConnectionId connection_id_;
  const TlsSide side_;
  const Address peer_address_;
  const TlsTransportOptions options_;
  const std::shared_ptr<TlsConnectionObserver> observer_;
  NetworkContext& network_;

  SendQueue send_queue_;
  std::atomic<bool> is_closed_ = false;
  std::atomic<bool> is_receiving_ = true;
  std::atomic<size_t> undelivered_bytes_ = 0;

  // Only the network thread uses the members below, or a handshake step in its place. After the
  // handshake, try_write_directly() also uses those for output, under `output_mutex_`.
  std::mutex output_mutex_;
  Socket socket_;
  asio::steady_timer handshake_timer_;
  asio::steady_timer deferral_timer_;
  std::optional<tcp::resolver> resolver_;
  std::deque<tcp::endpoint> endpoints_;  // Not tried yet.
  std::string handshake_input_;
  TlsSession session_;
  FrameDecoder decoder_;
  Frame unencrypted_;          // The remainder of the frame that is being written.
  std::string unsent_output_;  // Not empty exactly while resume_output() is pending.
  bool has_started_handshake_ = false;
  int receive_threshold_ = 1;
  bool is_established_ = false;
  bool is_waiting_for_input_ = false;
};

}  // namespace

std::shared_ptr<TlsConnection> TlsConnection::connect(const Parameters& parameters,
                                                      const Address& address) {
  auto connection = std::make_shared<SocketConnection>(parameters, TlsSide::kClient, address);
  connection->start_connecting();
  return connection;
}

std::shared_ptr<TlsConnection> TlsConnection::accept(const Parameters& parameters,
                                                     FileDescriptor socket,
                                                     const Address& peer_address) {
  auto connection = std::make_shared<SocketConnection>(parameters, TlsSide::kServer, peer_address);
  connection->start_accepted(std::move(socket));
  return connection;
}

}  // namespace capfs
