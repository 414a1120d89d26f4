#pragma once

#include <boost/asio/ts/netfwd.hpp>
#include <functional>
#include <memory>

#include "base/cluster_config.h"
#include "base/file_descriptor.h"

namespace capfs {

// Accepts TCP connections on the thread of an io_context, which must outlive it.
class TcpListener {
 public:
  // Receives a non-blocking socket. May still be called shortly after the listener is destroyed.
  using AcceptHandler = std::function<void(FileDescriptor socket, const Address& peer_address)>;

  // Binds to the first usable address of `address.host`. Blocks while it resolves that name.
  static Result<std::unique_ptr<TcpListener>> open(boost::asio::io_context& context,
                                                   const Address& address, AcceptHandler handler);
  TcpListener(const TcpListener&) = delete;
  TcpListener& operator=(const TcpListener&) = delete;
  // The port is free when it returns.
  ~TcpListener();

  uint16_t get_port() const { return port_; }

 private:
  class Acceptor;
  TcpListener(std::shared_ptr<Acceptor> acceptor, uint16_t port)
      : acceptor_(std::move(acceptor)), port_(port) {}

  std::shared_ptr<Acceptor> acceptor_;
  uint16_t port_;
};

}  // namespace capfs
