#include "rpc/tls_transport.h"

#include <sys/resource.h>

#include <condition_variable>
#include <mutex>
#include <unordered_map>

#include "rpc/connection_pool.h"
#include "rpc/counted_log.h"
#include "rpc/frame_codec.h"
#include "rpc/network_threads.h"
#include "rpc/partial_frame_table.h"
#include "rpc/tcp_listener.h"
#include "rpc/tls_connection.h"
#include "rpc/tls_session.h"

namespace capfs {
namespace {

// A flood must leave descriptors for files and outgoing connections. The kernel assigns the lowest
// free one, so the value of a new descriptor shows how many are in use.
bool is_reserved_descriptor(const FileDescriptor& socket) {
  constexpr rlim_t kMaxReservedCount = 4096;
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 &&
         std::cmp_greater_equal(socket.get(),
                                limit.rlim_cur - std::min(limit.rlim_cur / 8, kMaxReservedCount));
}

// The table on whose behalf the current thread is inside EventLoop::dispatch().
thread_local const void* dispatching_table = nullptr;

struct TransportMetrics {
  explicit TransportMetrics(Metrics& metrics)
      : sent_bytes(metrics.add_counter("capfs_transport_sent_bytes_total",
                                       "Bytes of the frames queued for sending")),
        received_bytes(metrics.add_counter("capfs_transport_received_bytes_total",
                                           "Bytes of the frames received")),
        handshake_failures(metrics.add_counter("capfs_transport_handshake_failures_total",
                                               "Connections that failed before authentication")),
        refused_connections(
            metrics.add_counter("capfs_transport_refused_connections_total",
                                "Incoming connections refused or displaced at a limit")),
        deferred_handshakes(
            metrics.add_counter("capfs_transport_deferred_handshakes_total",
                                "Incoming handshakes that were told to retry later")) {}

  Counter& sent_bytes;
  Counter& received_bytes;
  Counter& handshake_failures;
  Counter& refused_connections;
  Counter& deferred_handshakes;
};

// The open connections of one transport, and the passage of their events to the event loop. Shared
// with the network threads and with queued callbacks, which may outlive the transport.
class ConnectionTable final : public TlsConnectionObserver,
                              public std::enable_shared_from_this<ConnectionTable> {
 public:
  ConnectionTable(EventLoop& loop, NetworkThreads& threads, SslContextPointer tls_context,
                  Role own_role, const TlsTransportOptions& options)
      : loop_(loop),
        threads_(threads),
        own_role_(own_role),
        options_(options),
        metrics_(options.metrics != nullptr ? *options.metrics : unexported_metrics_),
        tls_context_(std::move(tls_context)) {}

  void set_handler(TransportHandler& handler) { handler_ = &handler; }
  TransportMetrics& get_metrics() { return metrics_; }

  ThreadGroup get_listener_group() const { return select_server_group(ThreadGroup::kListener); }

  void replace_tls_context(SslContextPointer tls_context) {
    const std::lock_guard lock(mutex_);
    tls_context_ = std::move(tls_context);
  }

  ConnectionId add_outgoing(const Address& address) {
    const std::lock_guard lock(mutex_);
    const TlsConnection::Parameters parameters =
        make_parameters(select_server_group(ThreadGroup::kServers));
    entries_[parameters.connection_id] = {TlsConnection::connect(parameters, address)};
    return parameters.connection_id;
  }

  void add_incoming(FileDescriptor socket, const Address& peer_address) {
    const bool is_reserved = is_reserved_descriptor(socket);
    const std::lock_guard lock(mutex_);
    if (is_shut_down_) return;
    if (const size_t count = incoming_.count_connections(peer_address.host);
        count >= options_.max_host_connection_count &&
        incoming_.size() >= options_.max_incoming_connection_count / 2) {
      report_limit(fmt::format("connection_count={} for host={}", count, peer_address.host));
      return;
    }
    std::optional<ConnectionId> displaced_id;
    const bool is_pending_full = pending_.size() >= options_.max_pending_connection_count;
    if (is_pending_full || is_reserved ||
        incoming_.size() >= options_.max_incoming_connection_count) {
      report_limit(
          fmt::format("incoming_count={} or pending_count={}", incoming_.size(), pending_.size()));
      displaced_id = (is_pending_full ? pending_ : incoming_).select_displaced(peer_address.host);
      if (!displaced_id) return;
    }
    const TlsConnection::Parameters parameters = make_parameters(get_listener_group());
    incoming_.add_connection(peer_address.host, parameters.connection_id);
    pending_.add_connection(peer_address.host, parameters.connection_id);
    entries_[parameters.connection_id] = {
        TlsConnection::accept(parameters, std::move(socket), peer_address,
                              get_budgets(peer_address.host)),
        peer_address.host};
    if (displaced_id) displace_connection(*displaced_id);
  }

  // Returns null if the connection is closed.
  std::shared_ptr<TlsConnection> find_connection(ConnectionId connection_id) {
    const std::lock_guard lock(mutex_);
    const auto entry = entries_.find(connection_id);
    return entry == entries_.end() ? nullptr : entry->second.connection;
  }

  void close_connection(ConnectionId connection_id) {
    if (const std::optional<Entry> entry = remove_entry(connection_id)) entry->connection->close();
  }

  // Afterwards nothing uses the loop, the threads, the handler or the metrics.
  void shut_down() {
    std::unique_lock lock(mutex_);
    is_shut_down_ = true;
    for (const auto& [connection_id, entry] : std::exchange(entries_, {})) {
      entry.connection->close();
    }
    // The loop is busy or not running, so the other threads only enqueue their callbacks.
    const size_t own_count = dispatching_table == this ? 1 : 0;
    dispatch_finished_.wait(lock, [&] { return dispatch_count_ == own_count; });
  }

  void report_handshake(ConnectionId connection_id, Role peer_role,
                        const Continuation& continue_on) override {
    const std::lock_guard lock(mutex_);
    const auto entry = entries_.find(connection_id);
    if (entry == entries_.end()) return;
    entry->second.connection = continue_on(threads_.get_implementation().select_context(
        peer_role == Role::kWorker ? ThreadGroup::kClients : ThreadGroup::kServers));
  }

  void report_frames(ConnectionId connection_id, std::vector<Frame> frames) override {
    record_frame(connection_id);
    dispatch_to_loop(
        [self = shared_from_this(), connection_id, frames = std::move(frames)]() mutable {
          self->deliver_frames(connection_id, std::move(frames));
        });
  }

  void report_partial_frame(ConnectionId connection_id, size_t size) override {
    const std::lock_guard lock(mutex_);
    if (!entries_.contains(connection_id)) return;
    partial_frames_.set_size(connection_id, size);
    while (partial_frames_.get_total_size() > options_.max_partial_frame_bytes) {
      report_limit(fmt::format("max_partial_frame_bytes={}", options_.max_partial_frame_bytes));
      displace_connection(partial_frames_.get_oldest());
    }
  }

  void report_failure(ConnectionId connection_id, Error error, bool is_established) override {
    dispatch_to_loop(
        [self = shared_from_this(), connection_id, error = std::move(error), is_established] {
          self->deliver_failure(connection_id, error, is_established);
        });
  }

 private:
  struct Entry {
    std::shared_ptr<TlsConnection> connection;
    std::string source_host{};  // Empty if the connection is outgoing.
    bool has_received_frame = false;
  };

  // Only a server has more than one group.
  ThreadGroup select_server_group(ThreadGroup group) const {
    return own_role_ == Role::kServer ? group : ThreadGroup::kClients;
  }

  // Requires `mutex_`.
  TlsConnection::Parameters make_parameters(ThreadGroup group) {
    return {next_connection_id_++,
            threads_.get_implementation().select_context(group),
            tls_context_,
            own_role_,
            options_,
            shared_from_this()};
  }

  // Requires `mutex_`.
  void report_limit(const std::string& limit) {
    metrics_.refused_connections.Increment();
    limit_log_->log_warning("refused a connection at the limit of " + limit);
  }

  // Requires `mutex_`. A budget outlives the host's connections while their requests hold memory.
  std::shared_ptr<HostMemoryBudgets> get_budgets(const std::string& host) {
    if (budgets_.size() > 2 * options_.max_incoming_connection_count) {
      std::erase_if(budgets_, [](const auto& entry) { return entry.second.expired(); });
    }
    std::shared_ptr<HostMemoryBudgets> budgets = budgets_[host].lock();
    if (!budgets) {
      budgets_[host] = budgets =
          std::make_shared<HostMemoryBudgets>(options_.max_host_memory_bytes);
    }
    return budgets;
  }

  std::optional<Entry> remove_entry(ConnectionId connection_id) {
    const std::lock_guard lock(mutex_);
    return extract_entry(connection_id);
  }

  // Requires `mutex_`.
  std::optional<Entry> extract_entry(ConnectionId connection_id) {
    auto node = entries_.extract(connection_id);
    if (!node) return std::nullopt;
    incoming_.remove_connection(node.mapped().source_host, connection_id);
    pending_.remove_connection(node.mapped().source_host, connection_id);
    partial_frames_.remove_frame(connection_id);
    return std::move(node.mapped());
  }

  // Requires `mutex_`.
  void displace_connection(ConnectionId connection_id) {
    const Entry entry = extract_entry(connection_id).value();
    entry.connection->close();
    if (!entry.has_received_frame) return;
    loop_.post(
        [self = shared_from_this(), connection_id] { self->deliver_displacement(connection_id); });
  }

  void record_frame(ConnectionId connection_id) {
    const std::lock_guard lock(mutex_);
    partial_frames_.remove_frame(connection_id);
    const auto entry = entries_.find(connection_id);
    if (entry != entries_.end() && !std::exchange(entry->second.has_received_frame, true)) {
      pending_.remove_connection(entry->second.source_host, connection_id);
    }
  }

  void deliver_displacement(ConnectionId connection_id) {
    if (const std::lock_guard lock(mutex_); is_shut_down_) return;
    handler_->handle_close(connection_id,
                           {ErrorCode::kUnavailable, "displaced at a limit of the listener"});
  }

  void dispatch_to_loop(Callback callback) {
    std::unique_lock lock(mutex_);
    if (is_shut_down_) return;
    ++dispatch_count_;
    lock.unlock();
    dispatching_table = this;
    if (options_.has_concurrent_handler) {
      callback();
    } else {
      loop_.dispatch(std::move(callback));
    }
    dispatching_table = nullptr;
    lock.lock();
    --dispatch_count_;
    if (is_shut_down_) dispatch_finished_.notify_all();
  }

  // The handler may close the connection or destroy the transport, hence the repeated lookup.
  void deliver_frames(ConnectionId connection_id, std::vector<Frame> frames) {
    std::optional<PeerIdentity> peer;
    for (Frame& frame : frames) {
      if (const auto connection = find_connection(connection_id)) {
        if (!peer) peer = connection->get_peer();
        connection->acknowledge_delivery(get_frame_footprint(frame));
      } else {
        return;
      }
      metrics_.received_bytes.Increment(
          static_cast<double>(frame.header.size() + frame.payload.size()));
      handler_->handle_frame(connection_id, *peer, std::move(frame));
    }
  }

  void deliver_failure(ConnectionId connection_id, const Error& error, bool is_established) {
    std::optional<Entry> entry = remove_entry(connection_id);
    if (!entry) return;
    entry->connection.reset();
    const bool is_incoming = !entry->source_host.empty();
    if (!is_established) report_handshake_failure(error, is_incoming);
    if (is_established || !is_incoming) {
      handler_->handle_close(connection_id, {ErrorCode::kUnavailable, error.message});
    }
  }

  void report_handshake_failure(const Error& error, bool is_incoming) {
    if (is_incoming && error.code == ErrorCode::kOverloaded) {
      metrics_.deferred_handshakes.Increment();
      deferral_log_->log_warning("deferred " + error.message);
      return;
    }
    metrics_.handshake_failures.Increment();
    if (is_incoming || error.code == ErrorCode::kNotSupported) {
      refusal_log_->log_warning("refused " + error.message);
    }
  }

  EventLoop& loop_;
  NetworkThreads& threads_;
  const Role own_role_;
  const TlsTransportOptions options_;
  const std::shared_ptr<CountedLog> limit_log_ = std::make_shared<CountedLog>(loop_);
  const std::shared_ptr<CountedLog> deferral_log_ = std::make_shared<CountedLog>(loop_);
  const std::shared_ptr<CountedLog> refusal_log_ = std::make_shared<CountedLog>(loop_);

  TransportHandler* handler_ = nullptr;
  Metrics unexported_metrics_;
  TransportMetrics metrics_;

  std::mutex mutex_;  // Guards the members below.
  std::unordered_map<ConnectionId, Entry> entries_;
  ConnectionId next_connection_id_ = 1;
  std::shared_ptr<SSL_CTX> tls_context_;
  ConnectionPool incoming_;
  ConnectionPool pending_;
  PartialFrameTable partial_frames_;
  std::unordered_map<std::string, std::weak_ptr<HostMemoryBudgets>> budgets_;
  size_t dispatch_count_ = 0;
  std::condition_variable dispatch_finished_;
  bool is_shut_down_ = false;
};

class SocketTransport final : public TlsTransport {
 public:
  SocketTransport(std::shared_ptr<NetworkThreads> threads, std::shared_ptr<ConnectionTable> table)
      : threads_(std::move(threads)), table_(std::move(table)) {}
  SocketTransport(const SocketTransport&) = delete;
  SocketTransport& operator=(const SocketTransport&) = delete;
  ~SocketTransport() override { table_->shut_down(); }

  void set_handler(TransportHandler& handler) override { table_->set_handler(handler); }

  Result<void> listen(const Address& address) override {
    CAPFS_ASSIGN_OR_RETURN(
        std::unique_ptr<TcpListener> listener,
        TcpListener::open(
            threads_->get_implementation().select_context(table_->get_listener_group()).io_context,
            address, std::bind_front(&ConnectionTable::add_incoming, table_)));
    listeners_.push_back(std::move(listener));
    return {};
  }

  uint16_t get_listen_port() const override {
    return listeners_.empty() ? 0 : listeners_.back()->get_port();
  }

  Result<void> replace_credentials(const Credentials& credentials) override {
    CAPFS_ASSIGN_OR_RETURN(SslContextPointer tls_context, create_tls_context(credentials));
    table_->replace_tls_context(std::move(tls_context));
    return {};
  }

  ConnectionId connect(const Address& address) override { return table_->add_outgoing(address); }

  Result<void> send(ConnectionId connection_id, Frame frame, Priority priority) override {
    const auto connection = table_->find_connection(connection_id);
    if (!connection) {
      return make_error(ErrorCode::kUnavailable, "connection_id={} is closed", connection_id);
    }
    const size_t size = frame.header.size() + frame.payload.size();
    CAPFS_RETURN_IF_ERROR(connection->send(std::move(frame), priority));
    table_->get_metrics().sent_bytes.Increment(static_cast<double>(size));
    return {};
  }

  bool is_open(ConnectionId connection_id) override {
    return table_->find_connection(connection_id) != nullptr;
  }

  bool is_transferring(ConnectionId connection_id, Duration max_idle_time) override {
    const auto connection = table_->find_connection(connection_id);
    return connection && connection->is_transferring(max_idle_time);
  }

  void set_receiving(ConnectionId connection_id, bool is_enabled) override {
    if (const auto connection = table_->find_connection(connection_id)) {
      connection->set_receiving(is_enabled);
    }
  }

  void close(ConnectionId connection_id) override { table_->close_connection(connection_id); }

  bool has_handshake_backlog() override {
    HandshakeQueues& queues = threads_->get_implementation().get_handshake_queues();
    return queues.select_queue(/*is_incoming=*/true, /*is_reserved=*/false).has_backlog();
  }

 private:
  std::shared_ptr<NetworkThreads> threads_;
  std::shared_ptr<ConnectionTable> table_;
  std::vector<std::unique_ptr<TcpListener>> listeners_;
};

}  // namespace

Result<std::unique_ptr<TlsTransport>> TlsTransport::create(EventLoop& loop,
                                                           std::shared_ptr<NetworkThreads> threads,
                                                           const Credentials& credentials,
                                                           const TlsTransportOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(SslContextPointer tls_context, create_tls_context(credentials));
  auto table = std::make_shared<ConnectionTable>(loop, *threads, std::move(tls_context),
                                                 credentials.identity.role, options);
  return std::make_unique<SocketTransport>(std::move(threads), std::move(table));
}

}  // namespace capfs
