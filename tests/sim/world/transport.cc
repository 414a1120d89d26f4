#include "sim/world/transport.h"

#include <array>
#include <deque>

#include "rpc/tls_transport.h"

namespace capfs::sim {
namespace {

// The bytes that may be in flight or unread on one connection.
constexpr uint64_t kWindowBytes = 4 * kMiB;
constexpr uint64_t kFrameOverheadBytes = 64;
constexpr uint64_t kMinTransferBytes = 4 * kKiB;
// With segmentation offload.
constexpr uint64_t kMaxPacketBytes = 64 * kKiB;
constexpr Duration kConnectRetryInterval = 250ms;
constexpr int kMaxConnectAttemptCount = 12;
constexpr int kHandshakeStepCount = 4;
constexpr uint64_t kPacketsPerHandshakeStep = 5;
constexpr Duration kAcknowledgementDelay = 40ms;
constexpr Duration kAdmittedTimeout =
    kAdmittedTimeoutFactor * TlsTransportOptions().handshake_timeout;

uint64_t get_wire_size(const Frame& frame) {
  return kFrameOverheadBytes + frame.header.size() + frame.payload.size();
}

Buffer corrupt_payload(const Buffer& payload, Random& random) {
  const size_t offset = random.generate_between(0, payload.size() - 1);
  if (random.generate_bool(0.25)) return payload.slice(0, offset);
  Buffer copy = Buffer::copy_from(payload.get_view());
  copy.get_mutable_data()[offset] ^= 1;
  return copy;
}

struct FrameQueue {
  void push_frame(Frame frame) {
    byte_count += get_wire_size(frame);
    frames.push_back(std::move(frame));
  }
  Frame pop_frame() {
    Frame frame = std::move(frames.front());
    frames.pop_front();
    byte_count -= get_wire_size(frame);
    return frame;
  }

  std::deque<Frame> frames;
  uint64_t byte_count = 0;
};

}  // namespace

struct SimulatedTransport::Socket {
  FrameQueue& get_send_queue(Priority priority) {
    return send_queues.at(get_queue_index(priority));
  }
  // Returns the number of packets that the frame adds to the current batch.
  uint64_t add_to_batch(uint64_t wire_size) {
    const auto count_packets = [&] {
      return (batch_bytes + kMaxPacketBytes - 1) / kMaxPacketBytes;
    };
    if (!has_deferred_frame) batch_bytes = 0;
    const uint64_t initial_count = count_packets();
    batch_bytes += wire_size;
    return count_packets() - initial_count;
  }
  SocketPointer get_open_peer() const {
    SocketPointer socket = peer.lock();
    return socket && socket->is_open ? socket : nullptr;
  }

  SimulatedTransport* transport = nullptr;
  ConnectionId connection_id = 0;
  std::string remote_host;
  Link* outbound_link = nullptr;
  Link* inbound_link = nullptr;
  std::weak_ptr<Socket> peer;
  const PeerIdentity* peer_identity = nullptr;  // Null until the handshake completes.
  bool is_open = true;
  bool is_receiving = true;
  bool is_drain_scheduled = false;
  bool is_deferring = false;
  bool is_waiting_for_window = false;
  TimerId acknowledgement_timer = 0;
  std::array<FrameQueue, 2> send_queues;
  FrameQueue receive_queue;
  uint64_t unread_bytes = 0;
  // Both since the queues were empty. Only a batch with a deferred frame shares packets.
  uint64_t batch_bytes = 0;
  bool has_deferred_frame = false;
  Duration busy_until{};
  // When the last frame of at least kMinTransferBytes has passed this host's interface.
  Duration transfer_end_time{};
  // Of the last in-order frame towards this socket.
  Duration last_arrival_time{};
};

SimulatedTransport::SimulatedTransport(SimulatedNetwork& network, SimulatedEventLoop& loop,
                                       std::string host, PeerIdentity identity, Role listener_role)
    : network_(network),
      loop_(loop),
      host_(std::move(host)),
      identity_(std::move(identity)),
      listener_role_(listener_role) {
  network_.transports_.push_back(this);
}

Result<void> SimulatedTransport::listen(const Address& address) {
  if (address.host != host_ || loop_.is_stopped()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot listen on address={}: the process is on host={}, is_stopped={}",
                      address.format(), host_, loop_.is_stopped());
  }
  if (!network_.listeners_.emplace(address.get_socket_address(), this).second) {
    return make_error(ErrorCode::kAlreadyExists, "address={} is in use", address.format());
  }
  return {};
}

SimulatedTransport::SocketPointer SimulatedTransport::add_socket(const std::string& remote_host) {
  auto socket = std::make_shared<Socket>();
  socket->transport = this;
  socket->connection_id = next_connection_id_++;
  socket->remote_host = remote_host;
  socket->outbound_link = &network_.get_link(host_, remote_host);
  socket->inbound_link = &network_.get_link(remote_host, host_);
  sockets_.emplace(socket->connection_id, socket);
  return socket;
}

ConnectionId SimulatedTransport::connect(const Address& address) {
  const SocketPointer socket = add_socket(address.host);
  loop_.schedule_event(network_.generate_latency(*socket->outbound_link) +
                           network_.generate_latency(*socket->inbound_link),
                       [this, socket, address] { attempt_handshake(socket, address, 1); });
  return socket->connection_id;
}

void SimulatedTransport::attempt_handshake(const SocketPointer& socket, const Address& address,
                                           int attempt_count) {
  if (!socket->is_open) return;
  if (socket->outbound_link->is_blocked || socket->inbound_link->is_blocked ||
      !network_.is_host_powered(address.host)) {
    if (attempt_count == kMaxConnectAttemptCount) {
      schedule_failure(socket, 0ns, "connection timed out");
      return;
    }
    loop_.schedule_event(kConnectRetryInterval, [this, socket, address, attempt_count] {
      attempt_handshake(socket, address, attempt_count + 1);
    });
    return;
  }
  const auto listener = network_.listeners_.find(address.get_socket_address());
  if (listener == network_.listeners_.end()) {
    schedule_failure(socket, 0ns, "connection refused");
    return;
  }
  SimulatedTransport& server = *listener->second;
  if (server.identity_.role != listener_role_) {
    schedule_failure(socket, 0ns, "the peer does not have the expected role");
    return;
  }
  const SocketPointer peer = server.add_socket(host_);
  peer->peer = socket;
  socket->peer = peer;
  run_handshake_steps(socket, peer, 0);
}

void SimulatedTransport::run_handshake_steps(const SocketPointer& socket, const SocketPointer& peer,
                                             int step_index) {
  if (step_index == kHandshakeStepCount) {
    peer->peer_identity = &socket->transport->identity_;
    socket->peer_identity = &peer->transport->identity_;
    socket->transport->drain_queues(socket);
    return;
  }
  const SocketPointer& side = step_index % 2 == 0 ? socket : peer;
  if (!side->is_open) return;
  SimulatedTransport* transport = side->transport;
  HostProcessor* processor = transport->network_.find_processor(transport->host_);
  if (processor == nullptr) {
    run_handshake_steps(socket, peer, step_index + 1);
    return;
  }
  const auto finish_step = [socket, peer, step_index](bool is_executed) {
    if (is_executed) {
      socket->transport->loop_.schedule_event(
          socket->transport->network_.generate_latency(*socket->outbound_link),
          std::bind_front(&run_handshake_steps, socket, peer, step_index + 1));
    } else {
      peer->transport->close(peer->connection_id);
    }
  };
  const Duration input_time = processor->process_packets(kPacketsPerHandshakeStep);
  transport->loop_.schedule_event(input_time - transport->get_time(), [=] {
    const bool is_urgent = step_index > 1 || socket->transport->identity_.role != Role::kWorker;
    SimulatedEventLoop& client_loop = socket->transport->loop_;
    if (step_index == 0 || is_urgent) {
      processor->queue_handshake_step(is_urgent, finish_step);
    } else if (const auto delay = processor->admit_handshake_step(peer->remote_host, finish_step)) {
      processor->process_packets(kPacketsPerHandshakeStep);
      client_loop.schedule_event(*delay,
                                 std::bind_front(&run_handshake_steps, socket, peer, step_index));
    } else {
      client_loop.schedule_event(kAdmittedTimeout, [socket] {
        if (socket->peer_identity == nullptr) schedule_failure(socket, 0ns, "handshake timed out");
      });
    }
  });
}

bool SimulatedTransport::has_handshake_backlog() {
  const HostProcessor* processor = network_.find_processor(host_);
  return processor != nullptr && processor->has_handshake_backlog();
}

Result<void> SimulatedTransport::send(ConnectionId connection_id, Frame frame, Priority priority) {
  if (frame.header.size() > kMaxFrameHeaderSize || frame.payload.size() > kMaxFramePayloadSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "frame too large: header_size={} payload_size={}", frame.header.size(),
                      frame.payload.size());
  }
  const auto entry = sockets_.find(connection_id);
  if (entry == sockets_.end() || loop_.is_stopped()) {
    return make_error(ErrorCode::kUnavailable, "connection_id={} is closed", connection_id);
  }
  FrameQueue& queue = entry->second->get_send_queue(priority);
  if (queue.byte_count > 0 &&
      queue.byte_count + get_wire_size(frame) > network_.queue_capacity_bytes_) {
    return make_error(ErrorCode::kOverloaded, "connection_id={} has queued_bytes={}", connection_id,
                      queue.byte_count);
  }
  queue.push_frame(std::move(frame));
  if (priority == Priority::kDeferred) {
    defer_drain(entry->second);
  } else {
    drain_queues(entry->second);
  }
  return {};
}

void SimulatedTransport::defer_drain(const SocketPointer& socket) {
  socket->has_deferred_frame = true;
  if (std::exchange(socket->is_deferring, true)) return;
  loop_.schedule_event(kMaxDeferral, [this, socket] {
    socket->is_deferring = false;
    drain_queues(socket);
  });
}

void SimulatedTransport::drain_queues(const SocketPointer& socket) {
  if (!socket->is_open || socket->peer_identity == nullptr || socket->is_drain_scheduled) return;
  while (true) {
    FrameQueue* queue = &socket->get_send_queue(Priority::kHigh);
    if (queue->frames.empty()) queue = &socket->get_send_queue(Priority::kNormal);
    if (queue->frames.empty()) {
      socket->batch_bytes = 0;
      socket->has_deferred_frame = false;
      return;
    }
    if (socket->busy_until > get_time()) break;
    const SocketPointer peer = socket->get_open_peer();
    socket->is_waiting_for_window = peer && peer->unread_bytes >= kWindowBytes;
    if (socket->is_waiting_for_window) return;
    if (Frame frame = queue->pop_frame(); frame.claim_for_sending()) {
      transmit_frame(socket, std::move(frame));
    }
  }
  socket->is_drain_scheduled = true;
  loop_.schedule_event(socket->busy_until - get_time(), [this, socket] {
    socket->is_drain_scheduled = false;
    drain_queues(socket);
  });
}

void SimulatedTransport::transmit_frame(const SocketPointer& socket, Frame frame) {
  Link& link = *socket->outbound_link;
  const LinkConditions& conditions = network_.get_conditions(link);
  Random& random = network_.scheduler_.get_random();
  const uint64_t wire_size = get_wire_size(frame);
  const uint64_t packet_count = socket->add_to_batch(wire_size);
  ++link.sent_frame_count;
  if (packet_count == 0) ++link.coalesced_frame_count;
  link.sent_bytes += wire_size;
  link.busy_until = std::max(link.busy_until, get_time()) +
                    Duration(wire_size * std::nano::den / conditions.bytes_per_second);
  socket->busy_until = link.busy_until;
  if (HostInterface* interface = network_.find_interface(host_, wire_size)) {
    interface->send_end_time =
        std::max(interface->send_end_time, get_time()) + interface->get_transfer_time(wire_size);
    socket->busy_until = std::max(socket->busy_until, interface->send_end_time);
  }
  if (wire_size >= kMinTransferBytes) socket->transfer_end_time = socket->busy_until;
  Duration departure_time = socket->busy_until;
  if (HostProcessor* processor = network_.find_processor(host_)) {
    departure_time =
        std::max(departure_time, processor->process_frame(packet_count, /*is_received=*/false));
  }
  loop_.cancel_timer(std::exchange(socket->acknowledgement_timer, 0));
  if (link.is_blocked || random.generate_bool(conditions.loss_rate)) return;
  if (link.payload_corruption_rate > 0 && !frame.payload.empty() &&
      random.generate_bool(link.payload_corruption_rate)) {
    frame.payload = corrupt_payload(frame.payload, random);
  }

  Duration arrival_time =
      network_.pass_uplinks(host_, socket->remote_host, wire_size, departure_time) +
      network_.generate_latency(link);
  const SocketPointer peer = socket->get_open_peer();
  if (!peer) {
    if (!socket->inbound_link->is_blocked && network_.is_host_powered(socket->remote_host)) {
      schedule_failure(socket, std::max(arrival_time, socket->last_arrival_time) - get_time(),
                       "connection reset by peer");
    }
    return;
  }
  if (link.hold_filter && link.hold_filter(frame)) {
    link.held_deliveries.emplace_back([peer, frame = std::move(frame)] {
      schedule_arrival(peer, peer->last_arrival_time - peer->transport->get_time(), frame);
    });
    return;
  }
  if (random.generate_bool(conditions.reordering_rate)) {
    arrival_time += random.generate_duration(conditions.reordering_delay);
  } else {
    arrival_time = std::max(arrival_time, peer->last_arrival_time);
    peer->last_arrival_time = arrival_time;
  }
  const Duration delay = arrival_time - get_time();
  if (random.generate_bool(conditions.duplication_rate)) {
    schedule_arrival(peer, delay + random.generate_duration(conditions.reordering_delay), frame);
  }
  schedule_arrival(peer, delay, std::move(frame), packet_count);
}

void SimulatedTransport::schedule_arrival(const SocketPointer& socket, Duration delay, Frame frame,
                                          uint64_t packet_count) {
  socket->unread_bytes += get_wire_size(frame);
  socket->transport->loop_.schedule_event(delay, [socket, packet_count,
                                                  frame = std::move(frame)]() mutable {
    SimulatedTransport& transport = *socket->transport;
    const uint64_t wire_size = get_wire_size(frame);
    const Duration now = transport.get_time();
    std::optional<Duration> delivery_time;
    if (HostInterface* interface = transport.network_.find_interface(transport.host_, wire_size)) {
      delivery_time = interface->receive_end_time =
          std::max(now, interface->receive_end_time + interface->get_transfer_time(wire_size));
      socket->transfer_end_time = std::max(socket->transfer_end_time, *delivery_time);
    }
    if (HostProcessor* processor = transport.network_.find_processor(transport.host_)) {
      delivery_time = std::max(delivery_time.value_or(now),
                               processor->process_frame(packet_count, /*is_received=*/true));
    }
    transport.schedule_acknowledgement(socket);
    if (delivery_time) {
      transport.loop_.schedule_event(*delivery_time - now,
                                     std::bind_front(&receive_frame, socket, std::move(frame)));
    } else {
      receive_frame(socket, std::move(frame));
    }
  });
}

void SimulatedTransport::schedule_acknowledgement(const SocketPointer& socket) {
  const std::array processors{network_.find_processor(host_),
                              network_.find_processor(socket->remote_host)};
  if (socket->acknowledgement_timer != 0 || std::ranges::count(processors, nullptr) == 2) return;
  socket->acknowledgement_timer = loop_.schedule_event(kAcknowledgementDelay, [socket, processors] {
    socket->acknowledgement_timer = 0;
    ++socket->outbound_link->acknowledgement_count;
    for (HostProcessor* processor : processors) {
      if (processor != nullptr) processor->process_packets(1);
    }
  });
}

void SimulatedTransport::receive_frame(const SocketPointer& socket, Frame frame) {
  socket->receive_queue.push_frame(std::move(frame));
  socket->transport->deliver_frames(socket);
}

void SimulatedTransport::deliver_frames(const SocketPointer& socket) {
  while (socket->is_open && socket->is_receiving && !socket->receive_queue.frames.empty()) {
    Frame frame = socket->receive_queue.pop_frame();
    socket->unread_bytes -= get_wire_size(frame);
    handler_->handle_frame(socket->connection_id, *socket->peer_identity, std::move(frame));
  }
  const SocketPointer peer = socket->get_open_peer();
  if (peer && std::exchange(peer->is_waiting_for_window, false)) {
    peer->transport->loop_.post([peer] { peer->transport->drain_queues(peer); });
  }
}

void SimulatedTransport::schedule_failure(const SocketPointer& socket, Duration delay,
                                          const char* reason) {
  socket->transport->loop_.schedule_event(delay, [socket, reason] {
    if (!socket->is_open) return;
    socket->transport->close(socket->connection_id);
    socket->transport->handler_->handle_close(
        socket->connection_id,
        {ErrorCode::kUnavailable, fmt::format("{}: host={}", reason, socket->remote_host)});
  });
}

// A transfer on an open link never pauses.
bool SimulatedTransport::is_transferring(ConnectionId connection_id, Duration /*max_idle_time*/) {
  const auto entry = sockets_.find(connection_id);
  if (entry == sockets_.end()) return false;
  const Socket& socket = *entry->second;
  const SocketPointer peer = socket.get_open_peer();
  return peer && !socket.outbound_link->is_blocked && !socket.inbound_link->is_blocked &&
         std::max(socket.transfer_end_time, peer->transfer_end_time) > get_time();
}

void SimulatedTransport::set_receiving(ConnectionId connection_id, bool is_enabled) {
  const auto entry = sockets_.find(connection_id);
  if (entry == sockets_.end() || entry->second->is_receiving == is_enabled) return;
  entry->second->is_receiving = is_enabled;
  if (is_enabled) loop_.post([this, socket = entry->second] { deliver_frames(socket); });
}

void SimulatedTransport::close(ConnectionId connection_id) {
  const auto node = sockets_.extract(connection_id);
  if (node.empty()) return;
  Socket& socket = *node.mapped();
  socket.is_open = false;
  const SocketPointer peer = socket.get_open_peer();
  if (!peer) return;
  if (peer->is_waiting_for_window) {
    peer->transport->loop_.post([peer] { peer->transport->drain_queues(peer); });
  }
  if (socket.outbound_link->is_blocked || !network_.is_host_powered(host_)) return;
  schedule_failure(peer,
                   std::max(network_.generate_latency(*socket.outbound_link),
                            peer->last_arrival_time - get_time()),
                   "connection closed by peer");
}

size_t SimulatedTransport::count_connections(const std::string& remote_host) const {
  return std::ranges::count_if(
      sockets_, [&](const auto& entry) { return entry.second->remote_host == remote_host; });
}

void SimulatedTransport::reset_connections(const std::string& remote_host) {
  for (const auto& [connection_id, socket] : sockets_) {
    if (socket->remote_host == remote_host) schedule_failure(socket, 0ns, "connection reset");
  }
}

void SimulatedTransport::shut_down() {
  std::erase_if(network_.listeners_, [&](const auto& entry) { return entry.second == this; });
  std::erase(network_.transports_, this);
  while (!sockets_.empty()) close(sockets_.begin()->first);
}

}  // namespace capfs::sim
