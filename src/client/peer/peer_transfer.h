#pragma once

#include "client/peer/peer_network.h"
#include "client/peer/swarm_table.h"

namespace capfs {

// The parts through which a client fetches from its peers.
struct PeerTransfer {
  // Returns null if peer transfer is off, or if `network` cannot listen.
  static std::unique_ptr<PeerTransfer> create(EventLoop& loop, const PeerNetwork& network,
                                              ChunkIo& chunk_io, Metrics& metrics,
                                              const ClientOptions& options);
  PeerTransfer(EventLoop& loop, Transport& transport, Metrics& metrics)
      : endpoint(loop, transport), reader(loop, endpoint, metrics) {}

  RpcEndpoint endpoint;
  PeerReader reader;
  std::unique_ptr<SwarmTable> swarms;
};

}  // namespace capfs
