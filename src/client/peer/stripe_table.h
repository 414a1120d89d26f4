#pragma once

#include <map>
#include <memory>
#include <set>

#include "client/cached_inode.h"
#include "client/client_options.h"
#include "client/peer/tracker_client.h"

namespace capfs {

// The swarms of the large files that this client reads in part, such as mounted images. Segment i
// belongs to stripe i mod `stripe_count`. Each member owns one stripe: it fetches those chunks
// whole, and the others read their blocks from it. See docs/protocol/stripes.md.
class StripeTable {
 public:
  StripeTable(EventLoop& loop, TrackerClient& tracker, PeerTable& peers,
              SwarmPlan::Member own_member, const ClientOptions& options);

  // Returns the route for this client's own read of `extent`, without waiting for a tracker or a
  // connection. Returns nullopt if the read belongs to no such swarm.
  std::optional<PeerRoute> find_route(CachedInode& inode, const proto::Extent& extent);
  // Returns the route for the whole chunk of `extent` on behalf of a peer. Returns nullopt unless
  // this client owns the stripe, and has fetched less than twice a stripe's size for others.
  std::optional<PeerRoute> find_relay_route(const CachedInode& inode, const proto::Extent& extent);
  // Joins the swarm for an open that waits for a flush. Returns up to `max_count` of `offsets` that
  // are in this client's stripe, or none while the swarm is small.
  std::vector<uint64_t> select_staged_offsets(const CachedInode& inode,
                                              const std::set<uint64_t>& offsets, size_t max_count);
  // Call after a fetch on a route of this table. `rank` is kServerRank if a data server replied.
  void record_fetch(const CachedInode& inode, FetchRank rank, uint64_t byte_count,
                    Duration duration);
  // A peer's request at `offset` extends the membership, also after the file was closed.
  void record_request(const CachedInode& inode, uint64_t offset);
  // The number of clients that read parts of `inode`, or 0 if the tracker has not reported it.
  uint64_t count_readers(const CachedInode& inode) const;

 private:
  struct StripeSwarm {
    uint64_t id = 0;
    SwarmPlan plan;
    bool has_plan = false;
    TimePoint last_read_time{};
    TimePoint last_use_time{};  // Requests of peers included.
    uint64_t relayed_bytes = 0;
    uint64_t fetched_bytes = 0;
    uint64_t server_bytes = 0;
    // Of small reads. The durations are moving averages.
    uint64_t decision_count = 0;
    Duration owner_duration{};
    Duration server_duration{};
  };

  uint64_t compute_stripe_swarm_id(const CachedInode& inode) const;
  bool owns_offset(const SwarmPlan::Member& member, uint64_t offset) const;
  // True if there are so many readers that the owners are faster than the data servers.
  bool should_use_owners(const SwarmPlan& plan) const;
  static bool should_use_servers(StripeSwarm& swarm, uint64_t byte_count);
  // Returns null until the tracker has replied.
  std::shared_ptr<StripeSwarm> find_swarm(const CachedInode& inode) const;
  // Returns null unless this client owns the stripe of `offset`.
  std::shared_ptr<StripeSwarm> find_owned_swarm(const CachedInode& inode, uint64_t offset) const;
  // Records a read. Returns null if the file has no stripes, or if the table is full.
  StripeSwarm* join_swarm(const CachedInode& inode);
  PeerRoute make_owner_route(const SwarmPlan& plan, uint64_t offset);
  // Returns false if `member` has failed, or has no connection yet.
  bool prepare_source(const SwarmPlan::Member& member);
  bool is_slow(const SwarmPlan& plan, const Peer& peer);
  void connect_owners(const SwarmPlan& plan);
  Task<> renew_membership(std::shared_ptr<StripeSwarm> swarm);

  EventLoop& loop_;
  TrackerClient& tracker_;
  PeerTable& peers_;
  SwarmPlan::Member own_member_;
  const ClientOptions& options_;
  std::map<uint64_t, std::shared_ptr<StripeSwarm>> swarms_;
  TaskScope tasks_;
};

}  // namespace capfs
