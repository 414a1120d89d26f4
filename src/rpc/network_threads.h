#pragma once

// The inside of NetworkThreads. Private to the rpc layer, because it includes Asio.

#include <array>
#include <boost/asio/io_context.hpp>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "rpc/handshake_queue.h"
#include "rpc/host_resolver.h"
#include "rpc/reservation_limiter.h"
#include "rpc/tls_transport.h"

namespace capfs {

// Workers' incoming handshakes run on threads of lower priority, so that a burst of them does not
// delay the established connections. Those of servers and administrators have reserved threads.
// Outgoing ones have the normal priority: on a busy worker, a preempted thread of lower priority
// would hold the locks of the allocator and of OpenSSL for longer than a lease.
class HandshakeQueues {
 public:
  explicit HandshakeQueues(size_t thread_count);

  HandshakeQueue& select_queue(bool is_incoming, bool is_reserved) {
    return queues_.at((is_reserved ? 2 : 0) + (is_incoming ? 1 : 0));
  }
  ReservationLimiter& get_reservation_limiter() { return reservation_limiter_; }

 private:
  ReservationLimiter reservation_limiter_;
  std::array<HandshakeQueue, 4> queues_;
};

// What the connections of one thread share. A handler leaves nothing in the buffers, so an idle
// connection needs none of its own.
struct NetworkContext {
  HandshakeQueues& handshake_queues;
  HostResolver& resolver;
  std::string input_buffer{};
  std::string output_buffer{};
  boost::asio::io_context io_context{/*concurrency_hint=*/1};
};

// A thread serves its ready sockets in turn, and thousands of clients make each turn long. So a
// server keeps the sockets of other servers, and those of its handshakes, on separate threads.
enum class ThreadGroup : uint8_t { kClients, kServers, kListener };

class NetworkThreads::Implementation {
 public:
  explicit Implementation(size_t thread_count)
      : thread_count_(thread_count), handshake_queues_(thread_count) {}
  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;
  ~Implementation();

  // Returns the contexts of `group` in rotation. Thread-safe.
  NetworkContext& select_context(ThreadGroup group = ThreadGroup::kClients);
  HostResolver& get_resolver() { return resolver_; }
  HandshakeQueues& get_handshake_queues() { return handshake_queues_; }

 private:
  struct Worker {
    std::shared_ptr<NetworkContext> context;
    std::thread thread;
  };

  struct Group {
    std::vector<Worker> workers;
    size_t selection_count = 0;
  };

  const size_t thread_count_;
  std::mutex mutex_;
  std::array<Group, 3> groups_;  // By ThreadGroup.
  // Their jobs use the contexts.
  HandshakeQueues handshake_queues_;
  HostResolver resolver_;
};

}  // namespace capfs
