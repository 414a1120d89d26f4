#pragma once

#include <optional>

#include "cli/process_runtime.h"
#include "client/client_options.h"
#include "client/peer/peer_network.h"

namespace capfs {

inline const std::vector<std::string> kPeerModeNames{"off", "on", "referrals"};
// `name` is one of kPeerModeNames.
PeerMode get_peer_mode(const std::string& name);

// Returns the peer network for a Client on `loop`. It listens on `listen_address`; by default on a
// free port of the local address through which this machine reaches the servers.
Result<PeerNetwork> create_peer_network(ProcessRuntime& runtime, EventLoop& loop,
                                        std::optional<Address> listen_address);

}  // namespace capfs
