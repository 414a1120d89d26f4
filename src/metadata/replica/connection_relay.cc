#include "metadata/replica/connection_relay.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/text.h"

namespace capfs {
namespace {

// Relayed frames delay neither Raft nor the calls between shards.
constexpr uint32_t kRelayConnectionIndex = 3;
constexpr Duration kRelayCheckInterval = 100ms;
// A client repeats an opening after at most one call timeout for each replica.
constexpr Duration kMinRelayIdleTimeout = 60s;

bool is_renewal_or_opening(const Envelope& envelope) {
  static const uint32_t kRenewalId = compute_method_id("capfs.proto.RenewSessionRequest");
  static const uint32_t kOpeningId = compute_method_id("capfs.proto.OpenSessionRequest");
  return envelope.kind == EnvelopeKind::kRequest &&
         (envelope.method_id == kRenewalId || envelope.method_id == kOpeningId);
}

proto::RelayedPeer encode_peer(const PeerIdentity& peer) {
  proto::RelayedPeer message;
  message.set_is_administrator(peer.role == Role::kAdministrator);
  message.set_name(peer.name);
  message.set_subtree(peer.scope.subtree);
  message.set_is_read_only(peer.scope.is_read_only);
  message.set_squashes_root(peer.scope.squashes_root);
  message.set_serial(peer.serial);
  message.set_expiry_time_ns(peer.expiry_time_ns);
  return message;
}

PeerIdentity decode_peer(const proto::RelayedPeer& message) {
  return {.role = message.is_administrator() ? Role::kAdministrator : Role::kWorker,
          .name = message.name(),
          .scope = {.subtree = message.subtree(),
                    .is_read_only = message.is_read_only(),
                    .squashes_root = message.squashes_root()},
          .serial = message.serial(),
          .expiry_time_ns = message.expiry_time_ns()};
}

}  // namespace

void ConnectionRelay::register_handlers(ReplicaContext& context) {
  context_ = &context;
  RpcEndpoint& endpoint = context.get_endpoint();
  endpoint.register_message_handler<proto::StartRelays>(
      {Role::kServer}, [this](const auto& /*sender*/, auto message) { start_relays(message); });
  endpoint.register_message_handler<proto::RelayedClientFrame>(
      {Role::kServer}, std::bind_front(&ConnectionRelay::deliver_client_frame, this));
  endpoint.register_message_handler<proto::RelayedLeaderFrame>(
      {Role::kServer}, std::bind_front(&ConnectionRelay::relay_leader_frame, this));
  endpoint.add_disconnect_handler([this](const Address& address) {
    for (const auto& [connection_id, relay] : relays_) {
      if (relay.is_active && relay.leader_address == address) report_closed_channel(connection_id);
    }
  });
}

// ---- Transport ----

void ConnectionRelay::set_handler(TransportHandler& handler) {
  handler_ = &handler;
  transport_.set_handler(*this);
}

Result<void> ConnectionRelay::send(ConnectionId connection_id, Frame frame, Priority priority) {
  if (!is_relayed(connection_id)) return transport_.send(connection_id, std::move(frame), priority);
  if (!is_open(connection_id)) {
    return make_error(ErrorCode::kUnavailable, "relayed connection_id={} is closed", connection_id);
  }
  const auto [follower_id, client_id] = relayed_connections_.at(connection_id).route;
  proto::RelayedLeaderFrame message;
  message.set_connection_id(client_id);
  message.set_header(std::string(frame.header.get_view()));
  if (context_->get_endpoint().send(follower_id, message,
                                    {.priority = priority, .payload = std::move(frame.payload)})) {
    return {};
  }
  return make_error(ErrorCode::kOverloaded, "the queue of relayed connection_id={} is full",
                    connection_id);
}

bool ConnectionRelay::is_open(ConnectionId connection_id) {
  if (!is_relayed(connection_id)) return transport_.is_open(connection_id);
  const auto entry = relayed_connections_.find(connection_id);
  return entry != relayed_connections_.end() && transport_.is_open(entry->second.route.first);
}

bool ConnectionRelay::is_transferring(ConnectionId connection_id, Duration max_idle_time) {
  return !is_relayed(connection_id) && transport_.is_transferring(connection_id, max_idle_time);
}

void ConnectionRelay::set_receiving(ConnectionId connection_id, bool is_enabled) {
  if (!is_relayed(connection_id)) return transport_.set_receiving(connection_id, is_enabled);
  const auto entry = relayed_connections_.find(connection_id);
  if (entry != relayed_connections_.end()) entry->second.is_receiving = is_enabled;
}

void ConnectionRelay::close(ConnectionId connection_id) {
  if (!is_relayed(connection_id)) {
    transport_.close(connection_id);
    // The handler must receive no event inside this call.
    if (!relays_.empty() || !relayed_ids_.empty()) tasks_.spawn(handle_local_close(connection_id));
    return;
  }
  const auto node = relayed_connections_.extract(connection_id);
  if (!node) return;
  const Route& route = node.mapped().route;
  relayed_ids_.erase(route);
  proto::RelayedLeaderFrame message;
  message.set_connection_id(route.second);
  context_->get_endpoint().send(route.first, message);
}

void ConnectionRelay::release(ConnectionId connection_id) {
  if (!is_relayed(connection_id)) transport_.release(connection_id);
}

void ConnectionRelay::handle_frame(ConnectionId connection_id, const PeerIdentity& peer,
                                   Frame frame) {
  if (peer.role != Role::kServer) client_message_count_.Increment();
  if (!relay_client_frame(connection_id, peer, frame)) {
    handler_->handle_frame(connection_id, peer, std::move(frame));
  }
}

void ConnectionRelay::handle_close(ConnectionId connection_id, const Error& error) {
  handler_->handle_close(connection_id, error);
  close_dependent_connections(connection_id);
}

Task<> ConnectionRelay::handle_local_close(ConnectionId connection_id) {
  co_await yield_to_loop(context_->get_loop());
  close_dependent_connections(connection_id);
}

void ConnectionRelay::close_dependent_connections(ConnectionId connection_id) {
  end_relay(connection_id);
  while (true) {
    const auto entry = relayed_ids_.lower_bound({connection_id, 0});
    if (entry == relayed_ids_.end() || entry->first.first != connection_id) return;
    close_route(entry->first);
  }
}

// ---- The follower ----

void ConnectionRelay::start_relays(const proto::StartRelays& message) {
  const ClusterConfig& config = context_->get_config();
  const uint32_t leader_index = message.server_index();
  if (context_->find_leader_server_index() != leader_index ||
      leader_index == context_->get_server_index() ||
      leader_index >= config.metadata_servers.size()) {
    return;
  }
  for (const ConnectionId connection_id : message.connection_ids()) {
    if (!transport_.is_open(connection_id)) continue;
    relays_.try_emplace(connection_id, Relay{.leader_index = leader_index,
                                             .leader_address = config.get_replica_address(
                                                 leader_index, context_->get_shard_id()),
                                             .renewal_time = context_->get_loop().get_time()});
  }
  if (expiry_task_.get_task_count() == 0) expiry_task_.spawn(end_outdated_relays());
}

bool ConnectionRelay::relay_client_frame(ConnectionId connection_id, const PeerIdentity& peer,
                                         const Frame& frame) {
  const auto entry = relays_.find(connection_id);
  if (entry == relays_.end() || peer.role == Role::kServer) return false;
  Relay& relay = entry->second;
  if (is_outdated(relay)) {
    end_relay(connection_id);
    return false;
  }
  const Result<Envelope> envelope = parse_envelope(frame.header.get_view());
  if (!envelope || envelope->kind == EnvelopeKind::kPing) return false;
  // The endpoint closes the connection of an expired certificate.
  if (peer.expiry_time_ns != 0 && peer.expiry_time_ns < context_->get_loop().get_wall_time_ns()) {
    return false;
  }
  if (is_renewal_or_opening(*envelope)) {
    relay.renewal_time = context_->get_loop().get_time();
    if (!std::exchange(relay.is_active, true)) {
      spdlog::info("shard {}: relaying peer={}, which does not reach leader_server_index={}",
                   context_->get_shard_id(), escape_bytes(peer.name), relay.leader_index);
    }
  }
  if (!relay.is_active) return false;
  proto::RelayedClientFrame message;
  message.set_connection_id(connection_id);
  message.set_header(std::string(frame.header.get_view()));
  *message.mutable_peer() = encode_peer(peer);
  context_->get_endpoint().send(relay.leader_address, message,
                                {.priority = envelope->priority,
                                 .connection_index = kRelayConnectionIndex,
                                 .payload = frame.payload});
  return true;
}

void ConnectionRelay::relay_leader_frame(const RequestContext& sender,
                                         const proto::RelayedLeaderFrame& message) {
  const auto entry = relays_.find(message.connection_id());
  if (entry == relays_.end() ||
      context_->get_endpoint().find_sender_address(sender) != entry->second.leader_address) {
    return;
  }
  const Result<Envelope> envelope = parse_envelope(message.header());
  if (!envelope) return report_closed_channel(entry->first);
  std::ignore = transport_.send(entry->first, {Buffer::copy_from(message.header()), sender.payload},
                                envelope->priority);
}

Task<> ConnectionRelay::end_outdated_relays() {
  while (!relays_.empty()) {
    co_await sleep_for(context_->get_loop(), kRelayCheckInterval);
    for (auto entry = relays_.begin(); entry != relays_.end();) {
      const auto& [connection_id, relay] = *entry++;
      if (is_outdated(relay)) end_relay(connection_id);
    }
  }
}

bool ConnectionRelay::is_outdated(const Relay& relay) const {
  const Duration timeout = std::max(kMinRelayIdleTimeout, context_->get_config().lease_duration);
  return context_->find_leader_server_index() != relay.leader_index ||
         context_->get_loop().get_time() > relay.renewal_time + timeout;
}

void ConnectionRelay::end_relay(ConnectionId connection_id) {
  const auto node = relays_.extract(connection_id);
  if (!node || !node.mapped().is_active) return;
  report_closed_channel(connection_id);
  proto::RelayedClientFrame message;
  message.set_connection_id(connection_id);
  context_->get_endpoint().send(node.mapped().leader_address, message,
                                {.connection_index = kRelayConnectionIndex});
}

void ConnectionRelay::report_closed_channel(ConnectionId connection_id) {
  const Address address = context_->get_config().get_replica_address(context_->get_server_index(),
                                                                     context_->get_shard_id());
  std::ignore =
      transport_.send(connection_id,
                      make_control_frame(EnvelopeKind::kChannelClosed,
                                         {.priority = Priority::kHigh, .channel = address.channel}),
                      Priority::kHigh);
}

// ---- The leader ----

void ConnectionRelay::deliver_client_frame(const RequestContext& sender,
                                           const proto::RelayedClientFrame& message) {
  const Route route{sender.connection_id, message.connection_id()};
  if (message.header().empty()) return close_route(route);
  const auto [entry, is_new] = relayed_ids_.try_emplace(route, last_relayed_id_ + 1);
  if (is_new) {
    relayed_connections_[++last_relayed_id_] = {
        .route = route, .account = std::make_shared<MemoryAccount>(budget_)};
  }
  const ConnectionId connection_id = entry->second;
  const RelayedConnection& connection = relayed_connections_.at(connection_id);
  const size_t size = message.header().size() + sender.payload.size();
  // Backpressure would also stop the follower's other clients.
  if (!connection.is_receiving || !connection.account->can_charge(size)) return;
  handler_->handle_frame(connection_id, decode_peer(message.peer()),
                         {.header = Buffer::copy_from(message.header()),
                          .payload = sender.payload,
                          .charge = std::make_shared<MemoryCharge>(connection.account, size)});
}

void ConnectionRelay::close_route(Route route) {
  const auto node = relayed_ids_.extract(route);
  if (!node) return;
  relayed_connections_.erase(node.mapped());
  handler_->handle_close(node.mapped(), {ErrorCode::kUnavailable, "the relay has ended"});
}

}  // namespace capfs
