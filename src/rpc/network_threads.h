#pragma once

// The inside of NetworkThreads. Private to the rpc layer, because it includes Asio.

#include <boost/asio/io_context.hpp>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/thread_pool.h"
#include "rpc/tls_transport.h"

namespace capfs {

// What the connections of one thread share. A handler leaves nothing in the buffers, so an idle
// connection needs none of its own.
struct NetworkContext {
  // Runs `job` on a thread of lower priority, so that a burst of handshakes does not delay the
  // established connections. See journal/connection-storms.md.
  // Outgoing handshakes have their own threads: a new leader's must not queue behind its clients'.
  void offload_handshake(bool is_incoming, Callback job);

  ThreadPool* incoming_handshake_pool = nullptr;
  ThreadPool* outgoing_handshake_pool = nullptr;
  std::string input_buffer;
  std::string output_buffer;
  boost::asio::io_context io_context{/*concurrency_hint=*/1};
};

class NetworkThreads::Implementation {
 public:
  explicit Implementation(size_t thread_count)
      : thread_count_(thread_count),
        incoming_handshake_pool_("accept", thread_count),
        outgoing_handshake_pool_("connect", thread_count) {}
  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;
  ~Implementation();

  // Returns the contexts in rotation. Thread-safe.
  NetworkContext& select_context();

 private:
  struct Worker {
    std::shared_ptr<NetworkContext> context;
    std::thread thread;
  };

  const size_t thread_count_;
  std::mutex mutex_;
  std::vector<Worker> workers_;
  size_t selection_count_ = 0;
  // Their jobs use the contexts.
  ThreadPool incoming_handshake_pool_;
  ThreadPool outgoing_handshake_pool_;
};

}  // namespace capfs
