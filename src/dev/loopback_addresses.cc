#include "dev/loopback_addresses.h"

#include <arpa/inet.h>
#include <sys/socket.h>

#include <random>

#include "base/file_descriptor.h"

namespace capfs {
namespace {

constexpr uint32_t kFirstPort = 10000;
constexpr uint32_t kEndPort = 32768;
constexpr int kMaxAttemptCount = 100;

// Detects a listener on the wildcard address.
Result<void> check_ports(const std::string& host, uint32_t first_port, uint32_t port_count) {
  for (uint32_t port = first_port; port < first_port + port_count; ++port) {
    const FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const sockaddr_in address{
        .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {::inet_addr(host.c_str())}};
    if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
      return make_system_error(errno, fmt::format("bind {}:{}", host, port));
    }
  }
  return {};
}

}  // namespace

Result<void> assign_loopback_addresses(ClusterConfig& config) {
  const size_t port_count = config.metadata_servers.size() + config.data_servers.size();
  if (port_count > kEndPort - kFirstPort) {
    return make_error(ErrorCode::kInvalidArgument, "the servers need {} ports, but the limit is {}",
                      port_count, kEndPort - kFirstPort);
  }
  std::random_device random;
  std::uniform_int_distribution<uint32_t> octets(1, 254);
  std::uniform_int_distribution<uint32_t> first_ports(kFirstPort, kEndPort - port_count);
  const std::string host =
      fmt::format("127.{}.{}.{}", octets(random), octets(random), octets(random));
  uint32_t port = 0;
  for (int attempt_count = 1;; ++attempt_count) {
    port = first_ports(random);
    Result<void> result = check_ports(host, port, port_count);
    if (result) break;
    if (attempt_count == kMaxAttemptCount) return result;
  }
  for (auto* servers : {&config.metadata_servers, &config.data_servers}) {
    for (ServerConfig& server : *servers) server.address = {host, static_cast<uint16_t>(port++)};
  }
  return {};
}

}  // namespace capfs
