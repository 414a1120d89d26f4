#include "rpc/tls_connection.h"

#include <atomic>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <mutex>

#include "rpc/frame_codec.h"
#include "rpc/idle_window_retainer.h"
#include "rpc/network_threads.h"
#include "rpc/queue_delay_limiter.h"
#include "rpc/send_queue.h"
#include "rpc/tcp_socket.h"
#include "rpc/tls_handshake.h"

namespace capfs {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using Socket = asio::posix::stream_descriptor;

// The bytes of one system call, and of one turn of a connection on its thread. Small enough to stay
// in the core's cache between the cipher and the kernel's copy.
constexpr size_t kBatchSize = 256 * kKiB;
// A batch may be this much larger to finish a frame. Otherwise a chunk's header would add a batch.
constexpr size_t kMaxBatchExcess = 16 * kKiB;
// The segment that completes a batch usually extends beyond it.
constexpr size_t kInputBufferSize = kBatchSize + (64 * kKiB);

constexpr size_t kMaxUnreportedFrameSize = 16 * kKiB;
// More than the pings and renewals that can accumulate on a dead connection.
constexpr size_t kMinTransferBytes = 4 * kKiB;
// The sampling of a connection's delay costs two wake-ups of its thread, so it starts only after
// this many bytes.
constexpr size_t kMaxUnmonitoredBytes = 64 * kKiB;

// Charged for the state of a received frame's handler.
constexpr size_t kHandlerOverheadBytes = 2 * kKiB;
// What a connection reads beyond its current frame while its host's budget is exhausted.
constexpr size_t kMinReadSize = 4 * kKiB;
constexpr Duration kMinBudgetPollInterval = 1ms;
constexpr Duration kMaxBudgetPollInterval = 128ms;

// A socket with unsent bytes is checked for a stall at this interval, or twice per round trip.
constexpr Duration kMinStallCheckInterval = 4ms;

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
  // `budgets` is null for an outgoing connection.
  SocketConnection(const Parameters& parameters, Address peer_address,
                   std::shared_ptr<HostMemoryBudgets> budgets)
      : connection_id_(parameters.connection_id),
        side_(budgets ? TlsSide::kServer : TlsSide::kClient),
        own_role_(parameters.own_role),
        peer_address_(std::move(peer_address)),
        options_(parameters.options),
        observer_(parameters.observer),
        budgets_(std::move(budgets)),
        network_(parameters.network),
        send_queue_(options_.max_normal_queue_bytes, options_.max_high_queue_bytes),
        socket_(network_.io_context),
        deferral_timer_(network_.io_context),
        budget_timer_(network_.io_context),
        pacing_timer_(network_.io_context),
        stall_timer_(network_.io_context) {}

  void start_handshake(const Parameters& parameters, FileDescriptor accepted_socket) {
    post_step([this, tls_context = parameters.tls_context, own_role = parameters.own_role,
               socket = std::move(accepted_socket)]() mutable -> Result<void> {
      handshake_ = TlsHandshake::start(
          {network_, std::move(tls_context), own_role, peer_address_, options_.handshake_timeout},
          std::move(socket),
          std::bind_front(&SocketConnection::finish_handshake, shared_from_this()));
      return {};
    });
  }

  Result<void> send(Frame frame, Priority priority) override {
    if (send_account_) {
      const size_t footprint = get_frame_footprint(frame);
      if (!send_account_->can_charge(footprint)) {
        return make_error(ErrorCode::kOverloaded, "the frames queued for host={} exceed {} bytes",
                          peer_address_.host, options_.max_host_memory_bytes);
      }
      frame.charge = std::make_shared<MemoryCharge>(send_account_, footprint);
    }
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

  bool is_transferring(Duration max_idle_time) override {
    const std::lock_guard lock(output_mutex_);
    if (is_closed_ || !is_established_) return false;
    const TcpState state = get_tcp_state(socket_.native_handle());
    max_idle_time += 2 * state.round_trip_time;
    // A peer that does not read still acknowledges the probes of its closed window.
    return (state.get_backlog_bytes() >= kMinTransferBytes && state.is_send_window_open &&
            state.acknowledgment_age < max_idle_time) ||
           (has_partial_frame_ && state.received_data_age < max_idle_time);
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

  const PeerIdentity& get_peer() const override { return session_->get_peer(); }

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
      const Result<void> result = step(std::move(arguments)...);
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

  Result<void> start_deferral_timer() {
    deferral_timer_.expires_after(kMaxDeferral);
    deferral_timer_.async_wait(make_handler([this](error_code /*error*/) {
      return send_queue_.end_deferral() ? write_batch() : Result<void>();
    }));
    return {};
  }

  void finish_handshake(Result<AuthenticatedSocket> socket) {
    if (socket && side_ == TlsSide::kServer && own_role_ == Role::kServer) {
      observer_->report_handshake(
          connection_id_, socket->session->get_peer().role,
          [&](NetworkContext& network) { return continue_on(network, *std::move(socket)); });
      return;
    }
    const Result<void> result =
        socket ? establish_connection(*std::move(socket)) : tl::unexpected(socket.error());
    if (!result) fail(result.error());
  }

  std::shared_ptr<TlsConnection> continue_on(NetworkContext& network, AuthenticatedSocket result) {
    auto successor = std::make_shared<SocketConnection>(
        Parameters{connection_id_, network, nullptr, own_role_, options_, observer_}, peer_address_,
        budgets_);
    successor->post_step([self = successor.get(),
                          descriptor = FileDescriptor(result.socket.release()),
                          session = std::move(result.session),
                          input = std::move(result.input)]() mutable -> Result<void> {
      Socket socket(self->network_.io_context);
      error_code error;
      if (socket.assign(descriptor.get(), error))
        return make_system_error(error.value(), "epoll_ctl");
      descriptor.release();
      session->set_output(&self->network_.output_buffer);
      return self->establish_connection({std::move(socket), std::move(session), std::move(input)});
    });
    return successor;
  }

  Result<void> establish_connection(AuthenticatedSocket result) {
    handshake_.reset();
    socket_ = std::move(result.socket);
    session_ = std::move(result.session);
    if (side_ == TlsSide::kClient && get_peer().role != options_.listener_role) {
      return make_error(ErrorCode::kPermissionDenied, "peer={} has role={}, expected {}",
                        get_peer().name, get_role_name(get_peer().role),
                        get_role_name(options_.listener_role));
    }
    if (options_.required_subtree && get_peer().scope.subtree != *options_.required_subtree) {
      return make_error(ErrorCode::kPermissionDenied, "peer={} has another subtree",
                        get_peer().name);
    }
    if (get_peer().role == Role::kWorker || own_role_ != Role::kServer) {
      const bool uses_cubic = limit_incast(socket_.native_handle(), peer_address_.host);
      // A large swarm spreads a long transfer over many peer connections, as short bursts.
      if (uses_cubic && options_.listener_role == Role::kServer) window_retainer_.emplace();
    }
    // Servers are exempt, because two that replicate to each other could deadlock.
    if (budgets_ && get_peer().role != Role::kServer) {
      using BudgetPointer = std::shared_ptr<HostMemoryBudget>;
      receive_account_ =
          std::make_shared<MemoryAccount>(BudgetPointer(budgets_, &budgets_->received));
      send_account_ = std::make_shared<MemoryAccount>(BudgetPointer(budgets_, &budgets_->sent));
    }
    is_established_ = true;
    post_step([this] { return write_batch(); });
    return process_input(result.input);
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
    if (receive_threshold_ == threshold) return;
    if (std::exchange(receive_threshold_, threshold) == 1) {
      delay_acknowledgments(socket_.native_handle());
    }
    set_receive_threshold(socket_.native_handle(), threshold);
  }

  bool may_read() const {
    return is_receiving_ && !is_waiting_for_budget_ &&
           undelivered_bytes_ <= options_.max_undelivered_bytes;
  }

  Result<void> read_batch() {
    if (!may_read()) return {};
    std::string& buffer = network_.input_buffer;
    buffer.resize(kInputBufferSize);
    const size_t size = receive_account_ && receive_account_->is_budget_exhausted()
                            ? std::min(kBatchSize, decoder_.get_missing_size() + kMinReadSize)
                            : kInputBufferSize;
    const auto ciphertext = receive_bytes(socket_.native_handle(), {buffer.data(), size});
    if (ciphertext) return process_input(*ciphertext);
    return make_error(ErrorCode::kUnavailable, "{}{}", ciphertext.error().message,
                      decoder_.has_partial_frame() ? " within a frame" : "");
  }

  // Consumes or copies all of `ciphertext`, and then waits for more.
  Result<void> process_input(std::string_view ciphertext) {
    session_->set_input(ciphertext);
    std::vector<Frame> frames;
    const Result<void> decode_result = decode_frames(frames);
    has_partial_frame_ = decoder_.has_partial_frame();
    Result<void> send_result = send_output();
    if (!frames.empty()) observer_->report_frames(connection_id_, std::move(frames));
    if (const size_t size = decoder_.get_partial_frame_size();
        side_ == TlsSide::kServer && size > kMaxUnreportedFrameSize) {
      observer_->report_partial_frame(connection_id_, size);
    }
    CAPFS_RETURN_IF_ERROR(decode_result);
    wait_for_input();
    return send_result;
  }

  // Returns false if the frame whose prefix was just decoded must not be allocated yet.
  bool try_charge_frame() {
    if (!receive_account_ || frame_charge_ || !decoder_.has_only_prefix()) return true;
    const size_t size = kHandlerOverheadBytes + decoder_.get_missing_size();
    if (!receive_account_->can_charge(size)) return false;
    frame_charge_ = std::make_shared<MemoryCharge>(receive_account_, size);
    budget_poll_interval_ = kMinBudgetPollInterval;
    return true;
  }

  // Polls, so that releasing memory needs no lock and no list of waiters.
  void wait_for_budget() {
    is_waiting_for_budget_ = true;
    budget_timer_.expires_after(budget_poll_interval_);
    budget_poll_interval_ = std::min(2 * budget_poll_interval_, kMaxBudgetPollInterval);
    budget_timer_.async_wait(
        make_handler([this, input = std::string(session_->get_input())](error_code /*error*/) {
          is_waiting_for_budget_ = false;
          return process_input(input);
        }));
  }

  Result<void> decode_frames(std::vector<Frame>& frames) {
    while (try_charge_frame()) {
      CAPFS_ASSIGN_OR_RETURN(const size_t size, session_->decrypt(decoder_.get_input_buffer()));
      if (size == 0) return {};
      CAPFS_ASSIGN_OR_RETURN(std::optional<Frame> frame, decoder_.commit_input(size));
      if (!frame) continue;
      undelivered_bytes_ += get_frame_footprint(*frame);
      frame->charge = std::move(frame_charge_);
      frames.push_back(std::move(*frame));
    }
    wait_for_budget();
    return {};
  }

  // Like every write, it runs on the network thread or under `output_mutex_`.
  Result<size_t> write_to_socket(std::string_view ciphertext) {
    const int descriptor = socket_.native_handle();
    if (window_retainer_ &&
        window_retainer_->record_write(ciphertext.size(), std::chrono::steady_clock::now()) &&
        window_retainer_->should_retain_window(get_tcp_state(descriptor))) {
      return send_without_window_restart(descriptor, ciphertext);
    }
    return send_bytes(descriptor, ciphertext);
  }

  // Writes on the calling thread. Returns false if write_batch() must follow.
  bool try_write_directly() {
    const std::unique_lock lock(output_mutex_, std::try_to_lock);
    if (!lock || is_closed_ || !unsent_output_.empty()) return false;
    thread_local std::string output;
    session_->set_output(&output);
    const bool is_queue_empty = encrypt_batch();
    session_->flush();
    session_->set_output(&network_.output_buffer);
    // The connection's thread meets an error again, and reports it.
    unsent_output_.assign(output, write_to_socket(output).value_or(0));
    monitor_queue_delay(output.size());
    monitor_unsent_bytes();
    output.clear();
    if (!unsent_output_.empty()) post_step([this] { return resume_output(); });
    return is_queue_empty;
  }

  Result<void> write_batch() {
    const std::lock_guard lock(output_mutex_);
    // resume_output() calls this function again.
    if (!unsent_output_.empty() || !is_established_) return {};
    const bool is_queue_empty = encrypt_batch();
    session_->flush();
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
        session_->encrypt({prefix.data(), prefix.size()});
        budget -= std::min(budget, prefix.size());
      }
      const size_t remaining_size = unencrypted_.header.size() + unencrypted_.payload.size();
      if (remaining_size <= budget + kMaxBatchExcess) budget = std::max(budget, remaining_size);
      for (Buffer* part : {&unencrypted_.header, &unencrypted_.payload}) {
        const std::string_view bytes = part->get_view().substr(0, budget);
        session_->encrypt(bytes);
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
      CAPFS_ASSIGN_OR_RETURN(const size_t sent_size, send_batch(output));
      unsent_output_.assign(output, sent_size);
      if (!unsent_output_.empty()) wait_for_output_space();
    } else {
      unsent_output_.append(output);
    }
    output.clear();
    return {};
  }

  // The socket is corked within a frame, so that only the last batch ends in a partial segment.
  Result<size_t> send_batch(std::string_view ciphertext) {
    const int descriptor = socket_.native_handle();
    const bool is_within_frame = !unencrypted_.payload.empty();
    if (is_within_frame && !std::exchange(is_corked_, true)) set_corked(descriptor, true);
    Result<size_t> sent_size = write_to_socket(ciphertext);
    if (!is_within_frame && std::exchange(is_corked_, false)) set_corked(descriptor, false);
    monitor_queue_delay(ciphertext.size());
    monitor_unsent_bytes();
    return sent_size;
  }

  // Called after each write to the socket. Small writes cause no timer.
  void monitor_queue_delay(size_t written_bytes) {
    if (written_bytes < kMinTransferBytes) return;
    unmonitored_bytes_ += written_bytes;
    if (unmonitored_bytes_ < kMaxUnmonitoredBytes) return;
    unmonitored_bytes_ = 0;
    if (is_monitoring_delay_.exchange(true)) return;
    post_step([this] { return schedule_delay_sample(); });
  }

  // Repeats until the socket has neither a backlog nor a rate limit.
  Result<void> schedule_delay_sample() {
    pacing_timer_.expires_after(QueueDelayLimiter::kSampleInterval);
    pacing_timer_.async_wait(make_handler([this](error_code /*error*/) -> Result<void> {
      const std::lock_guard lock(output_mutex_);
      const TcpState state = get_tcp_state(socket_.native_handle());
      if (delay_limiter_.record_sample(state)) {
        set_max_pacing_rate(socket_.native_handle(), delay_limiter_.get_rate_limit());
      }
      is_monitoring_delay_ = state.get_backlog_bytes() > 0 || delay_limiter_.get_rate_limit();
      return is_monitoring_delay_ ? schedule_delay_sample() : Result<void>();
    }));
    return {};
  }

  // Called after each write to the socket. See TcpState::is_send_stalled().
  void monitor_unsent_bytes() {
    if (is_monitoring_stall_ || !has_unsent_bytes(socket_.native_handle()) ||
        is_monitoring_stall_.exchange(true)) {
      return;
    }
    post_step([this] { return schedule_stall_check(kMinStallCheckInterval); });
  }

  // Repeats until the socket has no unsent bytes, or the peer stops reading.
  Result<void> schedule_stall_check(Duration delay) {
    stall_timer_.expires_after(delay);
    stall_timer_.async_wait(make_handler([this](error_code /*error*/) -> Result<void> {
      const std::lock_guard lock(output_mutex_);
      const TcpState state = get_tcp_state(socket_.native_handle());
      if (state.is_send_stalled()) push_unsent_bytes(socket_.native_handle());
      is_monitoring_stall_ = state.unsent_bytes > 0 && state.is_send_window_open;
      if (!is_monitoring_stall_) return {};
      return schedule_stall_check(std::max(kMinStallCheckInterval, state.round_trip_time / 2));
    }));
    return {};
  }

  void wait_for_output_space() {
    socket_.async_wait(Socket::wait_write,
                       make_handler([this](error_code /*error*/) { return resume_output(); }));
  }

  Result<void> resume_output() {
    {
      const std::lock_guard lock(output_mutex_);
      CAPFS_ASSIGN_OR_RETURN(const size_t sent_size, send_batch(unsent_output_));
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
        {error.code, fmt::format("connection with {}: {}", peer_address_.format(), error.message)},
        is_established_);
  }

  // Does not wait for space in the socket: the peer also detects a truncated frame without the
  // alert.
  void send_closing_alert() {
    if (!is_established_ || !unsent_output_.empty()) return;
    session_->write_closing_alert();
    std::ignore = send_bytes(socket_.native_handle(), network_.output_buffer);
    network_.output_buffer.clear();
  }

  void release_resources() {
    const std::lock_guard lock(output_mutex_);
    // The kernel would otherwise send the rest of an abandoned transfer.
    if (is_established_ &&
        get_tcp_state(socket_.native_handle()).unsent_bytes >= kMinTransferBytes) {
      enable_reset_on_close(socket_.native_handle());
    }
    send_closing_alert();
    is_closed_ = true;
    send_queue_.close();
    if (const auto handshake = handshake_.lock()) handshake->cancel();
    error_code error;
    std::ignore = socket_.close(error);
  }

  const ConnectionId connection_id_;
  const TlsSide side_;
  const Role own_role_;
  const Address peer_address_;
  const TlsTransportOptions options_;
  const std::shared_ptr<TlsConnectionObserver> observer_;
  const std::shared_ptr<HostMemoryBudgets> budgets_;
  NetworkContext& network_;

  // Set before the first frame is reported, and so before send() is called.
  std::shared_ptr<MemoryAccount> receive_account_;
  std::shared_ptr<MemoryAccount> send_account_;
  SendQueue send_queue_;
  std::atomic<bool> is_closed_ = false;
  std::atomic<bool> is_established_ = false;
  std::atomic<bool> is_receiving_ = true;
  std::atomic<bool> has_partial_frame_ = false;
  std::atomic<bool> is_monitoring_delay_ = false;
  std::atomic<bool> is_monitoring_stall_ = false;
  std::atomic<size_t> undelivered_bytes_ = 0;
  std::atomic<size_t> unmonitored_bytes_ = 0;

  // Only the network thread uses the members below. After the
  // handshake, try_write_directly() also uses those for output, under `output_mutex_`.
  std::mutex output_mutex_;
  Socket socket_;
  asio::steady_timer deferral_timer_;
  asio::steady_timer budget_timer_;
  asio::steady_timer pacing_timer_;
  asio::steady_timer stall_timer_;
  QueueDelayLimiter delay_limiter_;
  std::optional<IdleWindowRetainer> window_retainer_;
  Duration budget_poll_interval_ = kMinBudgetPollInterval;
  std::weak_ptr<TlsHandshake> handshake_;
  std::unique_ptr<TlsSession> session_;               // Null until the handshake is complete.
  std::shared_ptr<const MemoryCharge> frame_charge_;  // For the frame in `decoder_`.
  FrameDecoder decoder_;
  Frame unencrypted_;          // The remainder of the frame that is being written.
  std::string unsent_output_;  // Not empty exactly while resume_output() is pending.
  int receive_threshold_ = 1;
  bool is_corked_ = false;
  bool is_waiting_for_input_ = false;
  bool is_waiting_for_budget_ = false;
};

}  // namespace

std::shared_ptr<TlsConnection> TlsConnection::connect(const Parameters& parameters,
                                                      const Address& address) {
  auto connection = std::make_shared<SocketConnection>(parameters, address, nullptr);
  connection->start_handshake(parameters, FileDescriptor());
  return connection;
}

std::shared_ptr<TlsConnection> TlsConnection::accept(const Parameters& parameters,
                                                     FileDescriptor socket,
                                                     const Address& peer_address,
                                                     std::shared_ptr<HostMemoryBudgets> budgets) {
  auto connection =
      std::make_shared<SocketConnection>(parameters, peer_address, std::move(budgets));
  connection->start_handshake(parameters, std::move(socket));
  return connection;
}

}  // namespace capfs
