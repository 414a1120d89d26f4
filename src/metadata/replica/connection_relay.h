#pragma once

#include <map>

#include "metadata/replica/replicated_service.h"
#include "protocol/replica.pb.h"
#include "rpc/memory_budget.h"

namespace capfs {

// The transport of a replica's endpoint. It connects the leader with clients that reach only a
// follower. At the leader's request, the follower passes on all frames of a client's connection, in
// both directions. The client takes the follower for the leader, and the leader's endpoint sees one
// more connection, with the client's identity. Frames may be lost, as on any transport.
class ConnectionRelay final : public Transport, private TransportHandler {
 public:
  // True for the ID under which the leader's endpoint sees a relayed connection.
  static bool is_relayed(ConnectionId connection_id) { return (connection_id & kRelayedBit) != 0; }

  // Counts each frame that a client sends to this replica in `client_message_count`. Both arguments
  // must outlive it.
  ConnectionRelay(Transport& transport, Counter& client_message_count)
      : transport_(transport), client_message_count_(client_message_count) {}

  // Call once, before the endpoint of `context` listens.
  void register_handlers(ReplicaContext& context);

  void set_handler(TransportHandler& handler) override;
  Result<void> listen(const Address& address) override { return transport_.listen(address); }
  ConnectionId connect(const Address& address) override { return transport_.connect(address); }
  Result<void> send(ConnectionId connection_id, Frame frame, Priority priority) override;
  bool is_open(ConnectionId connection_id) override;
  bool is_transferring(ConnectionId connection_id, Duration max_idle_time) override;
  void set_receiving(ConnectionId connection_id, bool is_enabled) override;
  void close(ConnectionId connection_id) override;
  void release(ConnectionId connection_id) override;
  bool has_handshake_backlog() override { return transport_.has_handshake_backlog(); }

 private:
  static constexpr ConnectionId kRelayedBit = ConnectionId{1} << 63;
  static constexpr size_t kMaxRelayedBytes = 256 * kMiB;

  // The follower's side.
  struct Relay {
    uint32_t leader_index = 0;
    Address leader_address;
    // Of the leader's request, or of the client's last renewal or opening since.
    TimePoint renewal_time;
    // Set by the first such call. So only connections with a session are relayed.
    bool is_active = false;
  };

  // The leader's connection with the follower, and the follower's connection with the client.
  using Route = std::pair<ConnectionId, ConnectionId>;

  // The leader's side.
  struct RelayedConnection {
    Route route;
    std::shared_ptr<MemoryAccount> account;
    bool is_receiving = true;
  };

  void handle_frame(ConnectionId connection_id, const PeerIdentity& peer, Frame frame) override;
  void handle_close(ConnectionId connection_id, const Error& error) override;
  Task<> handle_local_close(ConnectionId connection_id);
  // Call for each connection of `transport_` that has ended.
  void close_dependent_connections(ConnectionId connection_id);

  void start_relays(const proto::StartRelays& message);
  // Returns false if the frame is for this replica.
  bool relay_client_frame(ConnectionId connection_id, const PeerIdentity& peer, const Frame& frame);
  void relay_leader_frame(const RequestContext& sender, const proto::RelayedLeaderFrame& message);
  Task<> end_outdated_relays();
  bool is_outdated(const Relay& relay) const;
  // Ignores a connection without a relay.
  void end_relay(ConnectionId connection_id);
  // Makes the client's pending calls to this shard fail.
  void report_closed_channel(ConnectionId connection_id);

  void deliver_client_frame(const RequestContext& sender, const proto::RelayedClientFrame& message);
  // Ignores an unknown route.
  void close_route(Route route);

  Transport& transport_;
  Counter& client_message_count_;
  TransportHandler* handler_ = nullptr;
  ReplicaContext* context_ = nullptr;
  std::map<ConnectionId, Relay> relays_;

  std::map<ConnectionId, RelayedConnection> relayed_connections_;
  std::map<Route, ConnectionId> relayed_ids_;
  ConnectionId last_relayed_id_ = kRelayedBit;
  const std::shared_ptr<HostMemoryBudget> budget_ =
      std::make_shared<HostMemoryBudget>(kMaxRelayedBytes);
  TaskScope expiry_task_;
  TaskScope tasks_;
};

}  // namespace capfs
