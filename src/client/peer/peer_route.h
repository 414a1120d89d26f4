#pragma once

#include <memory>
#include <vector>

#include "protocol/peer_address.h"

namespace capfs {

// A fetch waits only for fetches of a lower rank, so no cycle of waiting clients can form, however
// much their plans disagree.
using FetchRank = uint32_t;
inline constexpr FetchRank kServerRank = 0;
inline constexpr FetchRank kLeafRank = UINT32_MAX;

// Where to fetch one chunk.
struct PeerRoute {
  // The planned source first. If it is empty, the data servers are the source.
  std::vector<Address> sources;
  FetchRank rank = kServerRank;
};

// Each chunk has one *relay* in each row of a swarm. A relay fetches from the relays of its
// upstream rows, and any other member from those of its exchange rows. `must_relay` overrides
// `plan` when a peer with another plan has asked this client.
PeerRoute compute_route(const proto::JoinSwarmResponse& plan, const Address& own_address,
                        uint64_t segment_index, bool must_relay);

}  // namespace capfs
