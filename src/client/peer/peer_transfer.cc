#include "client/peer/peer_transfer.h"

#include <spdlog/spdlog.h>

namespace capfs {

std::unique_ptr<PeerTransfer> PeerTransfer::create(EventLoop& loop, const PeerNetwork& network,
                                                   ChunkIo& chunk_io, Metrics& metrics,
                                                   const ClientOptions& options) {
  if (network.transport == nullptr || options.peer_mode == PeerMode::kOff) return nullptr;
  auto peers = std::make_unique<PeerTransfer>(loop, *network.transport, metrics);
  const Result<Address> address = network.start_listening();
  if (!address) {
    spdlog::warn("peer transfer is off: {}", address.error().message);
    return nullptr;
  }
  spdlog::debug("serving peers on address={}", address->format());
  peers->swarms = std::make_unique<SwarmTable>(loop, chunk_io, peers->reader, *address, options);
  return peers;
}

}  // namespace capfs
