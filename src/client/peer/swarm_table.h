#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "client/cached_inode.h"
#include "client/chunk_io/transfer_window.h"
#include "client/client_options.h"
#include "client/peer/tracker_client.h"

namespace capfs {

// Identifies the version of the file that `inode` has.
uint64_t compute_swarm_id(const CachedInode& inode);
// True if the fetch at `offset` is part of a read of the whole file.
bool is_scanning(const CachedInode& inode, uint64_t offset);

// The swarms that this client is a member of. A reader that scans a large file joins the swarm of
// that file version, and renews its membership while it reads. Any other fetch of a large chunk
// joins the swarm of that chunk alone, which refers it to the earlier requesters.
class SwarmTable {
 public:
  struct Membership {
    PeerRoute route;
    // The fetch counts as in progress, and the client renews its membership, while a copy of this
    // exists.
    std::shared_ptr<const void> activity;
  };

  SwarmTable(EventLoop& loop, TrackerClient& tracker, SwarmPlan::Member own_member,
             const ClientOptions& options);

  // Returns the route for the whole chunk of `extent`, in bounded time.
  Task<Membership> find_route(const CachedInode* inode, const proto::Extent* extent);
  // Returns the route for a fetch on behalf of a peer. Fails with kNotFound unless this client is
  // scanning the file and will soon need the chunk itself.
  Result<Membership> find_relay_route(const CachedInode& inode, const proto::Extent& extent);
  // True if find_relay_route() would fail only because this client's read is a little behind.
  bool should_defer_relay(const CachedInode& inode, const proto::Extent& extent) const;
  // Returns the segments beyond this client's read-ahead that many members get through it. The
  // caller should fetch them now, as for a peer.
  std::vector<uint64_t> list_early_offsets(const CachedInode& inode) const;
  // True if other members are likely to ask this client for the chunk at `offset`.
  bool is_relay(const CachedInode& inode, uint64_t offset) const;
  // Returns nullopt unless this client is scanning the file.
  std::optional<uint64_t> find_completed_offset(const CachedInode& inode) const;
  // Call when the chunk at `offset` has entered the cache.
  void record_fetch(const CachedInode& inode, uint64_t offset);
  // Tells a peer which chunks this client has, if it is scanning the file.
  void describe_progress(const CachedInode& inode, proto::ReadPeerChunkResponse& response) const;

 private:
  struct FileSwarm {
    // Returns how far beyond its read-ahead this client fetches the segment at `offset`.
    uint64_t compute_lead_bytes(uint64_t offset) const;
    bool can_fetch_ahead(const CachedInode& inode, uint64_t offset) const;

    uint64_t id = 0;
    std::shared_ptr<SwarmPlan> plan;
    Condition plan_changed;
    bool has_asked_tracker = false;
    bool has_reached_end = false;
    TimePoint last_fetch_time;
    uint64_t requested_offset = 0;  // The end of the furthest fetch.
    std::multiset<uint64_t> pending_offsets;
    uint64_t relayed_bytes = 0;            // Fetched beyond the lead, because a peer asked.
    std::deque<uint64_t> fetched_offsets;  // The latest ones.
    uint64_t max_lead_bytes = 0;
  };

  std::shared_ptr<SwarmPlan> make_plan() const { return std::make_shared<SwarmPlan>(own_member_); }
  // `size` is that of the data that the swarm reads.
  void estimate_server_capacity(SwarmPlan& plan, uint64_t size) const;
  static Membership track_fetch(const std::shared_ptr<FileSwarm>& swarm, uint64_t offset);
  Task<PeerRoute> find_referral(const proto::Extent* extent);
  // Returns null unless this client is a member.
  std::shared_ptr<FileSwarm> find_file_swarm(const CachedInode& inode) const;
  // Returns null if the table is full.
  std::shared_ptr<FileSwarm> join_file_swarm(const CachedInode& inode);
  Task<> renew_membership(std::shared_ptr<FileSwarm> swarm, uint64_t file_size);

  EventLoop& loop_;
  TrackerClient& tracker_;
  SwarmPlan::Member own_member_;
  const ClientOptions& options_;
  std::map<uint64_t, std::shared_ptr<FileSwarm>> file_swarms_;
  Duration tracker_round_trip_{};  // 0 before the first referral.
  TaskScope tasks_;
};

}  // namespace capfs
