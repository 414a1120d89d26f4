#pragma once

#include "client/peer/peer_network.h"
#include "client/peer/peer_reader.h"
#include "client/peer/stripe_table.h"
#include "client/peer/swarm_table.h"

namespace capfs {

// The parts through which a client fetches from its peers.
struct PeerTransfer {
  // Returns null if peer transfer is off, or if `network` cannot listen.
  static std::unique_ptr<PeerTransfer> create(EventLoop& loop, const PeerNetwork& network,
                                              ChunkIo& chunk_io, Metrics& metrics,
                                              const ClientOptions& options);
  PeerTransfer(EventLoop& loop, Transport& transport, ChunkIo& chunk_io, Metrics& metrics,
               NetworkLocation location)
      : endpoint(loop, transport),
        table(loop, endpoint),
        reader(loop, endpoint, table, metrics, location),
        tracker(loop, chunk_io, table) {}

  RpcEndpoint endpoint;
  PeerTable table;
  PeerReader reader;
  TrackerClient tracker;
  std::unique_ptr<SwarmTable> swarms;
  std::unique_ptr<StripeTable> stripes;
  TaskScope tasks;
};

}  // namespace capfs
