#pragma once

#include <memory>
#include <optional>

#include "base/event_loop.h"
#include "base/metrics.h"
#include "rpc/certificates.h"
#include "rpc/transport.h"

namespace capfs {

// The threads that do socket I/O and encryption. The transports of one process share one instance.
// Each connection stays on one thread, and a thread starts with its first connection.
class NetworkThreads {
 public:
  // A `thread_count` of 0 means one thread for each core, but at most 8. A server has as many
  // again for its connections with other servers, and one for its listeners.
  explicit NetworkThreads(size_t thread_count = 0);
  NetworkThreads(const NetworkThreads&) = delete;
  NetworkThreads& operator=(const NetworkThreads&) = delete;
  ~NetworkThreads();

  // Blocks until each name has been looked up, so that later timeouts need not cover that.
  void resolve_hosts(const std::vector<ServerConfig>& servers);

  class Implementation;
  Implementation& get_implementation() { return *implementation_; }

 private:
  std::unique_ptr<Implementation> implementation_;
};

// Once the ClientHello is sent, each side waits this many times longer for the other.
inline constexpr int kAdmittedTimeoutFactor = 4;

struct TlsTransportOptions {
  // The role that connect() requires of the peer.
  Role listener_role = Role::kServer;
  // If set, a connection in either direction fails, before it carries a frame, unless the peer's
  // certificate has this subtree.
  std::optional<std::string> required_subtree{};
  // The handler is thread-safe and gets its events on the network threads, concurrently for
  // different connections. Every method but listen() may then be called on any thread.
  bool has_concurrent_handler = false;
  // For the TCP connection to each address of a host, and for a listener's wait for the
  // ClientHello.
  Duration handshake_timeout = 5s;
  // At either limit, or near the process's limit of descriptors, a new connection displaces one of
  // the host that has the most, or else is closed. A connection is pending until its first frame.
  // Above half of the first limit, a host gets no more than `max_host_connection_count`.
  size_t max_incoming_connection_count = 32768;
  size_t max_pending_connection_count = 12288;
  size_t max_host_connection_count = 256;
  // For the frames from, and again for those to, the incoming connections of one host, except those
  // of servers. Above it, reading pauses and send() fails; see MemoryAccount.
  size_t max_host_memory_bytes = 256 * kMiB;
  // Of all incoming connections. Above it, the one with the oldest unfinished frame is closed.
  size_t max_partial_frame_bytes = 2 * kGiB;
  // The remaining limits apply to each connection. A queue below its limit accepts any frame.
  size_t max_normal_queue_bytes = 64 * kMiB;
  size_t max_high_queue_bytes = 16 * kMiB;
  // Reading pauses while more than this waits for the event loop.
  size_t max_undelivered_bytes = 8 * kMiB;
  // Receives the capfs_transport_* metrics, if set. Must outlive the transport.
  Metrics* metrics = nullptr;
};

// A Transport over TCP and mutual TLS 1.3. Frames of one priority arrive in order and at most once.
// Create and destroy it on `loop`, or while `loop` is not running. `loop` must outlive it.
class TlsTransport : public Transport {
 public:
  static Result<std::unique_ptr<TlsTransport>> create(EventLoop& loop,
                                                      std::shared_ptr<NetworkThreads> threads,
                                                      const Credentials& credentials,
                                                      const TlsTransportOptions& options = {});

  // Returns the port of the last successful listen(), which picks a free one for port 0.
  virtual uint16_t get_listen_port() const = 0;
  // Applies to later connections. Thread-safe.
  virtual Result<void> replace_credentials(const Credentials& credentials) = 0;
};

}  // namespace capfs
