#pragma once

#include <map>
#include <memory>

#include "client/cached_inode.h"
#include "client/chunk_io/chunk_io.h"
#include "client/client_options.h"
#include "client/peer/peer_reader.h"

namespace capfs {

// The swarms that this client is a member of. A reader that scans a large file joins the swarm of
// that file version, and renews its membership while it reads. Any other fetch of a large chunk
// joins the swarm of that chunk alone, which refers it to the earlier requesters.
class SwarmTable {
 public:
  struct Membership {
    PeerRoute route;
    // The client renews its membership, and relays for its peers, while a copy of this exists.
    std::shared_ptr<const void> activity;
  };

  SwarmTable(EventLoop& loop, ChunkIo& chunk_io, const PeerReader& reader, Address own_address,
             const ClientOptions& options);

  // Returns the route for the whole chunk of `extent`, in bounded time.
  Task<Membership> find_route(const CachedInode* inode, const proto::Extent* extent);
  // Returns the route for a fetch on behalf of a peer. Fails with kNotFound unless this client is
  // scanning the file and will therefore need the chunk itself.
  Result<PeerRoute> find_relay_route(const CachedInode& inode, const proto::Extent& extent);
  // True if other members are likely to ask this client for the chunk at `offset`.
  bool is_relay(const CachedInode& inode, uint64_t offset) const;

 private:
  struct FileSwarm {
    proto::JoinSwarmRequest request;
    Condition plan_changed;
    proto::JoinSwarmResponse plan;
    bool has_asked_tracker = false;
    bool has_reached_end = false;
    bool is_slow = false;  // In the last interval. Two in a row change the role.
    TimePoint last_fetch_time;
    uint64_t last_fetch_offset = 0;
    uint64_t relayed_bytes = 0;  // Fetched because a peer asked first.
    // The start of the interval over which the next rate is measured.
    TimePoint sample_time;
    uint64_t sample_offset = 0;
    std::shared_ptr<const void> activity = std::make_shared<std::monostate>();
  };

  proto::JoinSwarmRequest make_request(uint64_t swarm_id, uint32_t row_size,
                                       Duration lifetime) const;
  Task<PeerRoute> find_referral(const proto::Extent* extent);
  // Returns null if the table is full.
  std::shared_ptr<FileSwarm> join_file_swarm(const CachedInode& inode);
  Task<> renew_membership(std::shared_ptr<FileSwarm> swarm);
  void report_rate(FileSwarm& swarm) const;
  void report_failed_members(FileSwarm& swarm) const;
  std::optional<ServerIndex> select_tracker(uint64_t swarm_id) const;
  // Waits briefly for a map in which a server is up.
  Task<std::optional<ServerIndex>> find_tracker(uint64_t swarm_id);
  Task<Result<proto::JoinSwarmResponse>> call_tracker(ServerIndex tracker_index,
                                                      proto::JoinSwarmRequest request);

  EventLoop& loop_;
  DataServerCaller& caller_;
  ClusterMapFetcher& map_fetcher_;
  const PeerReader& reader_;
  Address own_address_;
  const ClientOptions& options_;
  std::map<uint64_t, std::shared_ptr<FileSwarm>> file_swarms_;
  TaskScope tasks_;
};

}  // namespace capfs
