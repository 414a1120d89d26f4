#pragma once

#include <optional>

#include "cli/process_runtime.h"
#include "client/client_options.h"
#include "client/peer/peer_network.h"

namespace capfs {

inline const std::vector<std::string> kPeerModeNames{"auto", "off", "on", "referrals"};
// `name` is one of kPeerModeNames. "auto" is "on" unless the servers are reached through
// loopback: on one machine a peer adds a hop and no link.
PeerMode select_peer_mode(const ClusterConfig& config, const std::string& name);

inline const std::vector<std::string> kCompressionModeNames{"auto", "lz4", "off", "on", "zstd"};
// `name` is one of kCompressionModeNames.
CompressionMode select_compression_mode(const ClusterConfig& config, const std::string& name);

// Returns the address under which other machines reach a listener on `listen_address`. The default
// for a missing or wildcard host is the local address through which the servers are reached.
Result<Address> find_own_address(const ClusterConfig& config,
                                 const std::optional<Address>& listen_address);

// Returns the peer network for a Client on `loop`. It listens on `listen_address`; by default on a
// free port of find_own_address().
Result<PeerNetwork> create_peer_network(ProcessRuntime& runtime, EventLoop& loop,
                                        std::optional<Address> listen_address);

}  // namespace capfs
