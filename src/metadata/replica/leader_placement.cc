#include "metadata/replica/leader_placement.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "rpc/leader_client.h"

namespace capfs {
namespace {

constexpr Duration kCheckInterval = 250ms;
constexpr int kHealthyChecksBeforeTransfer = 20;

}  // namespace

Task<> balance_leadership(ReplicaComponents components, NodeDriver* driver,
                          const SlowLeaderDetector* detector) {
  const ReplicaOptions& options = components.options;
  for (int healthy_check_count = 0;;) {
    co_await sleep_for(components.loop, kCheckInterval);
    if (!driver->is_leading() || options.config.shard_count == 1) {
      healthy_check_count = 0;
      continue;
    }
    const uint32_t preferred_index = options.get_placement().server_indices.front();
    const raft::Status status = driver->get_node().get_status();
    const auto preferred = std::ranges::find_if(status.followers, [&](const auto& follower) {
      return follower.member.server_index == preferred_index && follower.member.is_voter &&
             follower.is_caught_up && !follower.declines_leadership &&
             !detector->is_suspected(preferred_index);
    });
    healthy_check_count = preferred == status.followers.end() ? 0 : healthy_check_count + 1;
    if (healthy_check_count < kHealthyChecksBeforeTransfer) continue;
    // A restarted server would otherwise begin its term with a handshake for every client.
    if (healthy_check_count * kCheckInterval <
        std::ssize(components.endpoint.list_client_connections()) * kFollowerConnectionInterval) {
      continue;
    }
    healthy_check_count = 0;
    if (driver->modify_node().transfer_leadership(preferred->member.replica_id)) {
      spdlog::info("shard {}: transferring the leadership to the preferred server_index={}",
                   options.shard_id, preferred_index);
    }
  }
}

}  // namespace capfs
