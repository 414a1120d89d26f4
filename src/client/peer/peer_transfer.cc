#include "client/peer/peer_transfer.h"

#include <spdlog/spdlog.h>

#include "client/peer/connection_warmer.h"

namespace capfs {

std::unique_ptr<PeerTransfer> PeerTransfer::create(EventLoop& loop, const PeerNetwork& network,
                                                   ChunkIo& chunk_io, Metrics& metrics,
                                                   const ClientOptions& options) {
  if (network.transport == nullptr || options.peer_mode == PeerMode::kOff) return nullptr;
  const NetworkLocation location = compute_network_location(options.failure_domain);
  auto peers =
      std::make_unique<PeerTransfer>(loop, *network.transport, chunk_io, metrics, location);
  const Result<Address> address = network.start_listening();
  if (!address) {
    spdlog::warn("peer transfer is off: {}", address.error().message);
    return nullptr;
  }
  spdlog::debug("serving peers on address={}", address->format());
  const SwarmPlan::Member own_member{
      .address = *address, .position = compute_ring_position(*address), .location = location};
  peers->swarms = std::make_unique<SwarmTable>(loop, peers->tracker, own_member, options);
  peers->stripes =
      std::make_unique<StripeTable>(loop, peers->tracker, peers->table, own_member, options);
  if (options.should_warm_connections) {
    peers->tasks.spawn(warm_connections(&loop, &chunk_io.get_caller(), &peers->tracker,
                                        &peers->table, own_member));
  }
  return peers;
}

}  // namespace capfs
