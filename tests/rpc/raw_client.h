#pragma once

// Clients for input that TlsTransport never produces. Each address is on the loopback interface.

#include <arpa/inet.h>
#include <sys/socket.h>

#include <csignal>

#include "base/check.h"
#include "base/file_descriptor.h"
#include "rpc/tls_session.h"

namespace capfs {

inline FileDescriptor connect_socket(const Address& address,
                                     const std::string& source_host = "127.0.0.1") {
  FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in source{.sin_family = AF_INET, .sin_addr = {inet_addr(source_host.c_str())}};
  const sockaddr_in peer{.sin_family = AF_INET,
                         .sin_port = htons(address.port),
                         .sin_addr = {inet_addr(address.host.c_str())}};
  // Otherwise bind() would take a port from every other test, whatever its destination.
  const int enabled = 1;
  setsockopt(descriptor.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &enabled, sizeof(enabled));
  CAPFS_CHECK(
      bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&source), sizeof(source)) == 0 &&
          connect(descriptor.get(), reinterpret_cast<const sockaddr*>(&peer), sizeof(peer)) == 0,
      "connect: errno={}", errno);
  return descriptor;
}

// Blocks until the peer closes the connection or sends a byte.
inline bool is_closed_by_peer(const FileDescriptor& descriptor) {
  char byte = 0;
  return recv(descriptor.get(), &byte, 1, 0) <= 0;
}

// A blocking OpenSSL client.
class RawTlsClient {
 public:
  RawTlsClient(const Address& address, const Credentials& credentials,
               const std::function<void(SSL*)>& configure = nullptr,
               const std::string& source_host = "127.0.0.1")
      : socket_(connect_socket(address, source_host)),
        context_(create_tls_context(credentials).value()) {
    std::ignore = std::signal(SIGPIPE, SIG_IGN);
    if (configure) configure(ssl_.get());
    SSL_set_fd(ssl_.get(), socket_.get());
    SSL_connect(ssl_.get());
  }

  void write_bytes(std::string_view bytes) {
    SSL_write(ssl_.get(), bytes.data(), static_cast<int>(bytes.size()));
  }
  bool is_disconnected() {
    char byte = 0;
    return SSL_read(ssl_.get(), &byte, 1) <= 0;
  }
  bool has_received_close_notification() const {
    return (SSL_get_shutdown(ssl_.get()) & SSL_RECEIVED_SHUTDOWN) != 0;
  }

 private:
  FileDescriptor socket_;
  SslContextPointer context_;
  SslPointer ssl_{SSL_new(context_.get())};
};

}  // namespace capfs
