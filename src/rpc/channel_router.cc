#include "rpc/channel_router.h"

#include <array>
#include <atomic>
#include <thread>

#include "rpc/frame_codec.h"

namespace capfs {
namespace {

// Separates the listener's connection IDs from those of an outgoing transport.
constexpr ConnectionId kIncomingBit = ConnectionId{1} << 62;

bool is_incoming(ConnectionId connection_id) { return (connection_id & kIncomingBit) != 0; }
ConnectionId get_inner_id(ConnectionId connection_id) { return connection_id & ~kIncomingBit; }

}  // namespace

// One channel of one connection.
struct ChannelRouter::Stream {
  ChannelTransport& transport;
  const ConnectionId connection_id;  // With kIncomingBit.
  const PeerIdentity peer;
  std::array<std::atomic<size_t>, kQueueCount> backlog_bytes{};
  std::atomic<bool> is_receiving = true;
  std::atomic<bool> is_closed = false;
};

class ChannelRouter::ChannelTransport final : public Transport {
 public:
  ChannelTransport(ChannelRouter& router, EventLoop& loop, Transport& outgoing)
      : router_(router), loop_(loop), outgoing_(outgoing) {}
  ChannelTransport(const ChannelTransport&) = delete;
  ChannelTransport& operator=(const ChannelTransport&) = delete;
  ~ChannelTransport() override {
    if (channel_) router_.remove_channel(*channel_);
    // The loop has stopped, so a dispatch only destroys its callback.
    while (dispatch_count != 0) std::this_thread::yield();
  }

  void set_handler(TransportHandler& handler) override {
    handler_ = &handler;
    outgoing_.set_handler(handler);
  }
  Result<void> listen(const Address& address) override {
    CAPFS_RETURN_IF_ERROR(router_.add_channel(address, *this));
    channel_ = address.channel;
    return {};
  }
  ConnectionId connect(const Address& address) override { return outgoing_.connect(address); }
  Result<void> send(ConnectionId connection_id, Frame frame, Priority priority) override {
    return get_owner(connection_id).send(get_inner_id(connection_id), std::move(frame), priority);
  }
  bool is_open(ConnectionId connection_id) override {
    return get_owner(connection_id).is_open(get_inner_id(connection_id));
  }
  bool is_transferring(ConnectionId connection_id, Duration max_idle_time) override {
    return get_owner(connection_id).is_transferring(get_inner_id(connection_id), max_idle_time);
  }
  void set_receiving(ConnectionId connection_id, bool is_enabled) override {
    if (!is_incoming(connection_id)) {
      outgoing_.set_receiving(connection_id, is_enabled);
    } else if (const auto stream = find_stream(connection_id)) {
      stream->is_receiving = is_enabled;
    }
  }
  void close(ConnectionId connection_id) override {
    get_owner(connection_id).close(get_inner_id(connection_id));
    if (!is_incoming(connection_id)) return;
    if (const auto stream = find_stream(connection_id)) stream->is_closed = true;
    router_.handle_close(get_inner_id(connection_id),
                         {ErrorCode::kUnavailable, "closed by another channel"});
  }
  void release(ConnectionId connection_id) override {
    if (!is_incoming(connection_id)) outgoing_.close(connection_id);
  }
  bool has_handshake_backlog() override { return router_.listener_.has_handshake_backlog(); }

  // The remaining methods are thread-safe.
  Result<void> dispatch_frame(std::shared_ptr<Stream> stream, Priority priority, Frame frame) {
    std::atomic<size_t>& backlog_bytes = stream->backlog_bytes.at(get_queue_index(priority));
    const size_t limit =
        stream->peer.role == Role::kServer ? kMaxServerBacklogBytes : kMaxClientBacklogBytes;
    if (backlog_bytes >= limit || !stream->is_receiving) {
      return make_error(ErrorCode::kOverloaded,
                        "the channel is overloaded: backlog_bytes={} limit={} is_receiving={}",
                        backlog_bytes.load(), limit, stream->is_receiving.load());
    }
    backlog_bytes += get_frame_footprint(frame);
    loop_.dispatch(
        [this, &backlog_bytes, stream = std::move(stream), frame = std::move(frame)]() mutable {
          backlog_bytes -= get_frame_footprint(frame);
          if (stream->is_closed) return;
          handler_->handle_frame(stream->connection_id, stream->peer, std::move(frame));
        });
    return {};
  }
  void post_close(std::shared_ptr<Stream> stream, const Error& error) {
    loop_.post([this, stream = std::move(stream), error] {
      if (!stream->is_closed.exchange(true)) handler_->handle_close(stream->connection_id, error);
    });
  }

  std::atomic<size_t> dispatch_count = 0;

 private:
  Transport& get_owner(ConnectionId connection_id) {
    return is_incoming(connection_id) ? router_.listener_ : outgoing_;
  }
  std::shared_ptr<Stream> find_stream(ConnectionId connection_id) {
    return channel_ ? router_.find_stream(get_inner_id(connection_id), *channel_) : nullptr;
  }

  ChannelRouter& router_;
  EventLoop& loop_;
  Transport& outgoing_;
  TransportHandler* handler_ = nullptr;
  std::optional<ChannelId> channel_;
};

ChannelRouter::ChannelRouter(Transport& listener) : listener_(listener) {
  listener_.set_handler(*this);
}

std::unique_ptr<Transport> ChannelRouter::create_transport(EventLoop& loop, Transport& outgoing) {
  return std::make_unique<ChannelTransport>(*this, loop, outgoing);
}

void ChannelRouter::handle_frame(ConnectionId connection_id, const PeerIdentity& peer,
                                 Frame frame) {
  const Result<Envelope> envelope = parse_envelope(frame.header.get_view());
  if (!envelope) {
    listener_.close(connection_id);
    handle_close(connection_id, envelope.error());
    return;
  }
  std::shared_ptr<Stream> stream = start_dispatch(connection_id, peer, envelope->channel);
  if (!stream) {
    report_closed_channel(connection_id, envelope->channel);
    return;
  }
  // A stalled loop must not make the connection look dead. The loop gets the pong, which only tells
  // it of the connection.
  if (envelope->kind == EnvelopeKind::kPing) {
    frame.header = make_control_frame(EnvelopeKind::kPong, *envelope).header;
    std::ignore = listener_.send(connection_id, {.header = frame.header}, envelope->priority);
  }
  ChannelTransport& transport = stream->transport;
  const Result<void> result =
      transport.dispatch_frame(std::move(stream), envelope->priority, std::move(frame));
  --transport.dispatch_count;
  if (!result && envelope->kind == EnvelopeKind::kRequest) {
    std::ignore = listener_.send(connection_id, make_error_reply(*envelope, result.error()),
                                 envelope->priority);
  }
}

void ChannelRouter::handle_close(ConnectionId connection_id, const Error& error) {
  const MutexLock lock(mutex_);
  const auto node = connections_.extract(connection_id);
  if (!node) return;
  for (const auto& [channel, stream] : node.mapped()) stream->transport.post_close(stream, error);
}

Result<void> ChannelRouter::add_channel(const Address& address, ChannelTransport& transport) {
  const MutexLock lock(mutex_);
  if (!listen_addresses_.contains(address.get_socket_address())) {
    CAPFS_RETURN_IF_ERROR(listener_.listen(address.get_socket_address()));
    listen_addresses_.insert(address.get_socket_address());
  }
  if (channels_.emplace(address.channel, &transport).first->second == &transport) return {};
  return make_error(ErrorCode::kAlreadyExists, "channel={} of address={} is in use",
                    address.channel, address.format());
}

void ChannelRouter::remove_channel(ChannelId channel) {
  const MutexLock lock(mutex_);
  channels_.erase(channel);
  for (auto& [connection_id, streams] : connections_) {
    if (streams.erase(channel) != 0) report_closed_channel(connection_id, channel);
  }
}

std::shared_ptr<ChannelRouter::Stream> ChannelRouter::start_dispatch(ConnectionId connection_id,
                                                                     const PeerIdentity& peer,
                                                                     ChannelId channel) {
  const MutexLock lock(mutex_);
  const auto entry = channels_.find(channel);
  if (entry == channels_.end()) return nullptr;
  const auto [connection, is_new] = connections_.try_emplace(connection_id);
  // Another thread may have closed it, and then no later event would remove the entry.
  if (is_new && !listener_.is_open(connection_id)) {
    connections_.erase(connection);
    return nullptr;
  }
  std::shared_ptr<Stream>& stream = connection->second[channel];
  if (!stream)
    stream = std::make_shared<Stream>(*entry->second, connection_id | kIncomingBit, peer);
  ++entry->second->dispatch_count;
  return stream;
}

std::shared_ptr<ChannelRouter::Stream> ChannelRouter::find_stream(ConnectionId connection_id,
                                                                  ChannelId channel) {
  const MutexLock lock(mutex_);
  const auto connection = connections_.find(connection_id);
  if (connection == connections_.end()) return nullptr;
  const auto stream = connection->second.find(channel);
  return stream == connection->second.end() ? nullptr : stream->second;
}

// With kNormal, the frame follows all that the channel has sent.
void ChannelRouter::report_closed_channel(ConnectionId connection_id, ChannelId channel) {
  std::ignore = listener_.send(
      connection_id, make_control_frame(EnvelopeKind::kChannelClosed, {.channel = channel}),
      Priority::kNormal);
}

}  // namespace capfs
