#include "cli/peer_network.h"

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

bool has_local_data_servers(const ClusterConfig& config) {
  const Result<std::string> local_host = find_local_host(config.data_servers);
  return local_host && boost::asio::ip::make_address(*local_host).is_loopback();
}

bool is_wildcard(const std::string& host) {
  boost::system::error_code error;
  return boost::asio::ip::make_address(host, error).is_unspecified() && !error;
}

Result<Address> start_listening(TlsTransport& transport, const ClusterConfig& config,
                                const std::optional<Address>& listen_address) {
  CAPFS_ASSIGN_OR_RETURN(const Address address, find_own_address(config, listen_address));
  CAPFS_RETURN_IF_ERROR(transport.listen(listen_address.value_or(address)));
  return Address{address.host, transport.get_listen_port()};
}

}  // namespace

Result<Address> find_own_address(const ClusterConfig& config,
                                 const std::optional<Address>& listen_address) {
  Address address = listen_address.value_or(Address{"0.0.0.0", 0});
  if (!is_wildcard(address.host)) return address;
  CAPFS_ASSIGN_OR_RETURN(address.host, find_local_host(config.metadata_servers));
  return address;
}

PeerMode select_peer_mode(const ClusterConfig& config, const std::string& name) {
  if (name == "referrals") return PeerMode::kReferrals;
  if (name != "auto") return name == "on" ? PeerMode::kTrees : PeerMode::kOff;
  return has_local_data_servers(config) ? PeerMode::kOff : PeerMode::kTrees;
}

CompressionMode select_compression_mode(const ClusterConfig& config, const std::string& name) {
  if (name == "lz4") return CompressionMode::kLz4;
  if (name == "zstd") return CompressionMode::kZstd;
  if (name != "auto") return name == "on" ? CompressionMode::kOn : CompressionMode::kOff;
  return has_local_data_servers(config) ? CompressionMode::kSlowLinkOnly
                                        : CompressionMode::kAdaptive;
}

Result<PeerNetwork> create_peer_network(ProcessRuntime& runtime, EventLoop& loop,
                                        std::optional<Address> listen_address) {
  // A request reveals a digest, and another mount may have taken over a member's address.
  const std::string subtree = runtime.get_credentials().identity.scope.subtree;
  CAPFS_ASSIGN_OR_RETURN(
      TlsTransport* const transport,
      runtime.add_transport(loop, {.listener_role = Role::kWorker,
                                   .required_subtree = subtree,
                                   .max_incoming_connection_count = kMaxIncomingConnectionCount,
                                   .max_partial_frame_bytes = 64 * kMiB,
                                   .max_normal_queue_bytes = kMaxQueueBytes}));
  return PeerNetwork{transport, [transport, &runtime, address = std::move(listen_address)] {
                       return start_listening(*transport, runtime.get_config(), address);
                     }};
}

}  // namespace capfs
