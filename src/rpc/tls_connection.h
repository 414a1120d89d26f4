#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/file_descriptor.h"
#include "rpc/memory_budget.h"
#include "rpc/openssl.h"
#include "rpc/tls_transport.h"

namespace capfs {

struct NetworkContext;
class TlsConnection;

struct HostMemoryBudgets {
  explicit HostMemoryBudgets(size_t max_bytes) : received{max_bytes}, sent{max_bytes} {}

  HostMemoryBudget received;
  HostMemoryBudget sent;
};

// Receives the events of connections, on their network threads.
class TlsConnectionObserver {
 public:
  virtual ~TlsConnectionObserver() = default;

  // The handshake of a server's incoming connection has authenticated a peer with `peer_role`.
  // Unless the connection is closed, the observer replaces it by the result of `continue_on` for
  // the thread that is to carry its frames.
  using Continuation = std::function<std::shared_ptr<TlsConnection>(NetworkContext&)>;
  virtual void report_handshake(ConnectionId connection_id, Role peer_role,
                                const Continuation& continue_on) = 0;
  virtual void report_frames(ConnectionId connection_id, std::vector<Frame> frames) = 0;
  // The bytes received of an incoming connection's unfinished frame, unless they are few.
  virtual void report_partial_frame(ConnectionId connection_id, size_t size) = 0;
  // The last event.
  virtual void report_failure(ConnectionId connection_id, Error error, bool is_established) = 0;
};

// One socket with its TLS session and its queues. All I/O and encryption happen on the thread of
// its NetworkContext, which must outlive it. Every method is thread-safe and does not block.
class TlsConnection {
 public:
  struct Parameters {
    ConnectionId connection_id;
    NetworkContext& network;
    std::shared_ptr<SSL_CTX> tls_context;
    Role own_role;
    const TlsTransportOptions& options;
    std::shared_ptr<TlsConnectionObserver> observer;
  };

  static std::shared_ptr<TlsConnection> connect(const Parameters& parameters,
                                                const Address& address);
  // `socket` is non-blocking and connected to `peer_address`, whose host has `budgets`.
  static std::shared_ptr<TlsConnection> accept(const Parameters& parameters, FileDescriptor socket,
                                               const Address& peer_address,
                                               std::shared_ptr<HostMemoryBudgets> budgets);

  virtual ~TlsConnection() = default;

  // As in Transport.
  virtual Result<void> send(Frame frame, Priority priority) = 0;
  virtual bool is_transferring(Duration max_idle_time) = 0;
  virtual void set_receiving(bool is_enabled) = 0;
  virtual void close() = 0;

  // Valid once frames were reported.
  virtual const PeerIdentity& get_peer() const = 0;
  // Reports that frames with this total get_frame_footprint() have reached their handler.
  virtual void acknowledge_delivery(size_t footprint) = 0;
};

}  // namespace capfs
