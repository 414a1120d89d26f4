#include "cli/peer_network.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>

namespace capfs {
namespace {

constexpr size_t kMaxIncomingConnectionCount = 1024;
constexpr size_t kMaxQueueBytes = 16 * kMiB;

// Connecting a UDP socket selects a route and sends nothing.
Result<std::string> find_local_host(const std::vector<ServerConfig>& servers) {
  using boost::asio::ip::udp;
  boost::asio::io_context context;
  boost::system::error_code error;
  for (const ServerConfig& server : servers) {
    for (const udp::endpoint endpoint : udp::resolver(context).resolve(
             server.address.host, std::to_string(server.address.port), error)) {
      udp::socket socket(context);
      if (socket.connect(endpoint, error)) continue;
      const udp::endpoint local_endpoint = socket.local_endpoint(error);
      if (!error) return local_endpoint.address().to_string();
    }
  }
  return make_error(ErrorCode::kUnavailable, "no route to a server: {}", error.message());
}

bool is_wildcard(const std::string& host) {
  boost::system::error_code error;
  return boost::asio::ip::make_address(host, error).is_unspecified() && !error;
}

Result<Address> start_listening(TlsTransport& transport, const ClusterConfig& config,
                                const std::optional<Address>& listen_address) {
  std::string host;
  if (listen_address && !is_wildcard(listen_address->host)) {
    host = listen_address->host;
  } else {
    CAPFS_ASSIGN_OR_RETURN(host, find_local_host(config.metadata_servers));
  }
  CAPFS_RETURN_IF_ERROR(transport.listen(listen_address.value_or(Address{host, 0})));
  return Address{host, transport.get_listen_port()};
}

}  // namespace

PeerMode get_peer_mode(const std::string& name) {
  return static_cast<PeerMode>(std::ranges::find(kPeerModeNames, name) - kPeerModeNames.begin());
}

Result<PeerNetwork> create_peer_network(ProcessRuntime& runtime, EventLoop& loop,
                                        std::optional<Address> listen_address) {
  CAPFS_ASSIGN_OR_RETURN(
      TlsTransport* const transport,
      runtime.add_transport(loop, {.listener_role = Role::kWorker,
                                   .max_incoming_connection_count = kMaxIncomingConnectionCount,
                                   .max_normal_queue_bytes = kMaxQueueBytes}));
  return PeerNetwork{transport, [transport, &runtime, address = std::move(listen_address)] {
                       return start_listening(*transport, runtime.get_config(), address);
                     }};
}

}  // namespace capfs
