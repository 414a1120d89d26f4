#pragma once

// Private to the rpc layer, because it includes Asio.

#include <boost/asio/posix/stream_descriptor.hpp>

#include "base/file_descriptor.h"
#include "rpc/network_threads.h"
#include "rpc/tls_session.h"

namespace capfs {

struct AuthenticatedSocket {
  boost::asio::posix::stream_descriptor socket;
  std::unique_ptr<TlsSession> session;
  std::string input;  // The ciphertext that followed the handshake.
};

// Takes a connection through name resolution, TCP, admission and the TLS handshake. Used only on
// the thread of its NetworkContext.
class TlsHandshake {
 public:
  struct Parameters {
    NetworkContext& network;
    std::shared_ptr<SSL_CTX> tls_context;
    Role own_role;
    Address peer_address;
    Duration timeout;  // See TlsTransportOptions::handshake_timeout.
  };
  // The error is kOverloaded if the listener did not admit the handshake.
  using Handler = absl::AnyInvocable<void(Result<AuthenticatedSocket>)>;

  // Connects, unless `accepted_socket` is open.
  static std::shared_ptr<TlsHandshake> start(Parameters parameters, FileDescriptor accepted_socket,
                                             Handler handler);
  virtual ~TlsHandshake() = default;

  // Destroys the handler without calling it.
  virtual void cancel() = 0;
};

}  // namespace capfs
