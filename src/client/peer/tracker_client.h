#pragma once

#include "client/chunk_io/chunk_io.h"
#include "client/peer/peer_route.h"
#include "client/peer/peer_table.h"

namespace capfs {

// Calls the tracker of a swarm, which is one of the data servers.
class TrackerClient {
 public:
  TrackerClient(EventLoop& loop, ChunkIo& chunk_io, const PeerTable& peers)
      : loop_(loop),
        caller_(chunk_io.get_caller()),
        map_fetcher_(chunk_io.get_map_fetcher()),
        peers_(peers) {}

  // Adds the owner of `plan` to the swarm for `lifetime`, or removes it if that is 0. Reports the
  // members of `plan` that have failed. Ends in bounded time.
  Task<Result<proto::JoinSwarmResponse>> join_swarm(uint64_t swarm_id, const SwarmPlan* plan,
                                                    Duration lifetime);
  // Returns nullopt if no data server is up.
  std::optional<ServerIndex> select_tracker(uint64_t swarm_id) const;
  // Returns the data servers that are up.
  std::vector<ServerIndex> list_servers() const;

 private:
  Task<Result<proto::JoinSwarmResponse>> call_tracker(ServerIndex tracker_index,
                                                      proto::JoinSwarmRequest request);

  EventLoop& loop_;
  DataServerCaller& caller_;
  ClusterMapFetcher& map_fetcher_;
  const PeerTable& peers_;
};

}  // namespace capfs
