#pragma once

#include <atomic>
#include <list>
#include <thread>

#include "base/cluster_config.h"
#include "base/file_descriptor.h"

namespace capfs {

// A loopback TCP proxy that can hold large replies, while small ones on other connections pass. So
// the server stays alive for its client, and a fetch stays in flight.
class HoldingProxy {
 public:
  HoldingProxy(const Address& address, Address server_address);
  ~HoldingProxy();

  void set_holding(bool is_holding) { is_holding_ = is_holding; }
  bool has_held_reply() const { return has_held_reply_; }

 private:
  struct Connection {
    FileDescriptor client;
    FileDescriptor server;
    std::jthread request_thread;
    std::jthread reply_thread;
  };

  void accept_connections();
  void forward_bytes(int source, int destination, bool is_reply);

  Address server_address_;
  FileDescriptor listener_;
  std::atomic<bool> is_holding_ = false;
  std::atomic<bool> has_held_reply_ = false;
  std::list<Connection> connections_;
  std::thread accept_thread_;
};

}  // namespace capfs
