#pragma once

#include "sim/world/event_loop.h"
#include "sim/world/network.h"

namespace capfs::sim {

// The connections of one simulated process. It listens only on addresses of its own host.
class SimulatedTransport final : public Transport {
 public:
  SimulatedTransport(SimulatedNetwork& network, SimulatedEventLoop& loop, std::string host,
                     PeerIdentity identity, Role listener_role = Role::kServer);

  void set_handler(TransportHandler& handler) override { handler_ = &handler; }
  Result<void> listen(const Address& address) override;
  ConnectionId connect(const Address& address) override;
  Result<void> send(ConnectionId connection_id, Frame frame, Priority priority) override;
  bool is_open(ConnectionId connection_id) override { return sockets_.contains(connection_id); }
  bool is_transferring(ConnectionId connection_id, Duration max_idle_time) override;
  void set_receiving(ConnectionId connection_id, bool is_enabled) override;
  void close(ConnectionId connection_id) override;
  bool has_handshake_backlog() override;

  const std::string& get_host() const { return host_; }
  size_t get_connection_count() const { return sockets_.size(); }
  size_t count_connections(const std::string& remote_host) const;
  void reset_connections(const std::string& remote_host);
  // Stops listening and closes every connection. The peers are notified if the host has power.
  void shut_down();

 private:
  // One end of a connection.
  struct Socket;
  using SocketPointer = std::shared_ptr<Socket>;

  SocketPointer add_socket(const std::string& remote_host);
  void attempt_handshake(const SocketPointer& socket, const Address& address, int attempt_count);
  // Runs the steps from `step_index` that cost processor time, alternately on the connecting
  // `socket` and on the accepted `peer`, and then establishes the connection.
  static void run_handshake_steps(const SocketPointer& socket, const SocketPointer& peer,
                                  int step_index);
  // Sends queued frames as far as bandwidth and the peer's window allow.
  void drain_queues(const SocketPointer& socket);
  void defer_drain(const SocketPointer& socket);
  void transmit_frame(const SocketPointer& socket, Frame frame);
  // Schedules a delivery on the loop of `socket`. The frame occupies the window until then.
  static void schedule_arrival(const SocketPointer& socket, Duration delay, Frame frame,
                               uint64_t packet_count = 1);
  // Charges both hosts a packet, unless a frame in the other direction carries the acknowledgement.
  void schedule_acknowledgement(const SocketPointer& socket);
  static void receive_frame(const SocketPointer& socket, Frame frame);
  void deliver_frames(const SocketPointer& socket);
  // Closes `socket` after `delay` and tells the handler. `reason` has static storage.
  static void schedule_failure(const SocketPointer& socket, Duration delay, const char* reason);
  Duration get_time() const { return network_.scheduler_.get_time(); }

  SimulatedNetwork& network_;
  SimulatedEventLoop& loop_;
  std::string host_;
  PeerIdentity identity_;
  Role listener_role_;  // That connect() requires.
  TransportHandler* handler_ = nullptr;
  ConnectionId next_connection_id_ = 1;
  std::map<ConnectionId, SocketPointer> sockets_;
};

}  // namespace capfs::sim
