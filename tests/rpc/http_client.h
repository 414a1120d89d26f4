#pragma once

#include <arpa/inet.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <string>

#include "base/cluster_config.h"
#include "base/file_descriptor.h"

namespace capfs {

// A blocking TCP connection to an IPv4 address, for requests that need not be valid HTTP.
class HttpClient {
 public:
  explicit HttpClient(const Address& address)
      : socket_(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    const timeval timeout{.tv_sec = 120};
    ::setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
    const sockaddr_in peer{.sin_family = AF_INET,
                           .sin_port = htons(address.port),
                           .sin_addr = {::inet_addr(address.host.c_str())}};
    is_connected_ =
        ::connect(socket_.get(), reinterpret_cast<const sockaddr*>(&peer), sizeof(peer)) == 0;
  }

  void send_bytes(std::string_view bytes) const {
    ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }

  // Returns what arrives until the server closes the connection, or else a description.
  std::string read_response() const {
    if (!is_connected_) return "(not connected)";
    std::string response;
    std::array<char, 16 * kKiB> buffer{};
    ssize_t size = 0;
    while ((size = ::read(socket_.get(), buffer.data(), buffer.size())) > 0) {
      response.append(buffer.data(), size);
    }
    return size < 0 && errno == EAGAIN ? "(timeout)" : response;
  }

 private:
  FileDescriptor socket_;
  bool is_connected_ = false;
};

inline std::string exchange_http_bytes(const Address& address, std::string_view request) {
  const HttpClient client(address);
  client.send_bytes(request);
  return client.read_response();
}

// Returns the body of the response, whatever its status. HTTP/1.0 excludes the chunked encoding.
inline std::string fetch_http_body(const Address& address, std::string_view target) {
  const std::string response = exchange_http_bytes(
      address, fmt::format("GET {} HTTP/1.0\r\nHost: {}\r\n\r\n", target, address.format()));
  const size_t header_end = response.find("\r\n\r\n");
  return header_end == std::string::npos ? response : response.substr(header_end + 4);
}

}  // namespace capfs
