#include "client/peer/connection_warmer.h"

namespace capfs {
namespace {

// The swarm of all clients, in which nothing is read.
constexpr uint64_t kClusterSwarmId = 0;
constexpr size_t kWarmPeerCount = 24;
constexpr size_t kMaxWarmServerCount = 32;
constexpr Duration kMinRoundInterval = 1s;
constexpr Duration kMaxRoundInterval = 4min;
// Spreads the handshakes of clients that start together.
constexpr Duration kConnectionInterval = 50ms;

}  // namespace

Task<> warm_connections(EventLoop* loop, DataServerCaller* caller, TrackerClient* tracker,
                        PeerTable* peers, SwarmPlan::Member own_member) {
  SwarmPlan plan{std::move(own_member)};
  for (Duration interval = kMinRoundInterval;;
       interval = std::min(2 * interval, kMaxRoundInterval)) {
    co_await sleep_for(*loop, interval);
    const auto response =
        co_await tracker->join_swarm(kClusterSwarmId, &plan, 2 * kMaxRoundInterval);
    if (!response) continue;
    plan.apply_response(*response);
    const std::vector<ServerIndex> servers = tracker->list_servers();
    for (size_t index = 0; index < std::min(servers.size(), kMaxWarmServerCount); ++index) {
      caller->prepare_connections(servers[(plan.own_member.position + index) % servers.size()]);
      co_await sleep_for(*loop, kConnectionInterval);
    }
    // The first plan lacks the clients that start at the same time.
    if (interval == kMinRoundInterval) continue;
    const bool has_enough_peers = peers->list_connected_positions().size() >= kWarmPeerCount;
    for (const SwarmPlan::Member& member : plan.members) {
      if (has_enough_peers && compute_distance(plan.own_member.location, member.location) !=
                                  NetworkDistance::kSameRack) {
        continue;
      }
      peers->connect_peer(member.address, plan.own_member.address);
      co_await sleep_for(*loop, kConnectionInterval);
    }
  }
}

}  // namespace capfs
