#include "acceptance/holding_proxy.h"

#include <arpa/inet.h>
#include <sys/socket.h>

#include <array>

#include "base/check.h"

namespace capfs {
namespace {

constexpr ssize_t kMinHeldBytes = 8 * kKiB;

sockaddr_in make_socket_address(const Address& address) {
  sockaddr_in socket_address{.sin_family = AF_INET, .sin_port = htons(address.port)};
  CAPFS_CHECK(inet_pton(AF_INET, address.host.c_str(), &socket_address.sin_addr) == 1, "host={}",
              address.host);
  return socket_address;
}

FileDescriptor create_socket() {
  return FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
}

}  // namespace

HoldingProxy::HoldingProxy(const Address& address, Address server_address)
    : server_address_(std::move(server_address)), listener_(create_socket()) {
  const sockaddr_in socket_address = make_socket_address(address);
  const int is_enabled = 1;
  CAPFS_CHECK(
      setsockopt(listener_.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) == 0 &&
          bind(listener_.get(), reinterpret_cast<const sockaddr*>(&socket_address),
               sizeof(socket_address)) == 0 &&
          listen(listener_.get(), SOMAXCONN) == 0,
      "address={} errno={}", address.format(), errno);
  accept_thread_ = std::thread([this] { accept_connections(); });
}

HoldingProxy::~HoldingProxy() {
  is_holding_ = false;
  shutdown(listener_.get(), SHUT_RDWR);
  accept_thread_.join();
  for (const Connection& connection : connections_) shutdown(connection.client.get(), SHUT_RDWR);
}

void HoldingProxy::accept_connections() {
  const sockaddr_in server_address = make_socket_address(server_address_);
  for (int client; (client = accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)) >= 0;) {
    Connection connection{.client = FileDescriptor(client), .server = create_socket()};
    const int server = connection.server.get();
    if (connect(server, reinterpret_cast<const sockaddr*>(&server_address),
                sizeof(server_address)) != 0) {
      continue;
    }
    connection.request_thread = std::jthread([=, this] { forward_bytes(client, server, false); });
    connection.reply_thread = std::jthread([=, this] { forward_bytes(server, client, true); });
    connections_.push_back(std::move(connection));
  }
}

void HoldingProxy::forward_bytes(int source, int destination, bool is_reply) {
  std::array<char, 64 * kKiB> buffer;
  for (ssize_t size; (size = recv(source, buffer.data(), buffer.size(), 0)) > 0;) {
    while (is_reply && size >= kMinHeldBytes && is_holding_) {
      has_held_reply_ = true;
      std::this_thread::sleep_for(1ms);
    }
    if (send(destination, buffer.data(), size, MSG_NOSIGNAL) != size) break;
  }
  shutdown(destination, SHUT_RDWR);
}

}  // namespace capfs
