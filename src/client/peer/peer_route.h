#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "protocol/network_location.h"
#include "protocol/peer_address.h"

namespace capfs {

// A fetch waits only for fetches of a lower rank, so no cycle of waiting clients can form, however
// much their plans disagree.
using FetchRank = uint32_t;
inline constexpr FetchRank kServerRank = 0;
inline constexpr FetchRank kLeafRank = UINT32_MAX;

// What one member knows about its swarm.
struct SwarmPlan {
  struct Member {
    Address address;
    RingPosition position = 0;
    uint32_t join_index = 0;
    // The member has probably cached the file up to here.
    uint64_t completed_offset = 0;
    NetworkLocation location{};
    // Determines the ranks. The tracker assigns it.
    std::optional<RingPosition> ring_point{};
  };

  void apply_response(const proto::JoinSwarmResponse& response);

  Member own_member{};
  std::vector<Member> members{};  // Some of the others.
  uint32_t member_count = 1;
  // Idle data servers are faster than peers for this many readers of each chunk.
  double server_reader_count = 0;
  // They supply this many more in the time that the levels of a swarm would add.
  double burst_reader_count = 0;
  // The members of this chunk's swarm fetch and relay it in ranges.
  bool splits_chunk = false;
  // This member also fetches a large file, so one connection gets a small share of a link.
  bool is_busy = false;
  // False while readers that started at the same time may not have joined.
  bool is_stable = true;
  // The swarm of a large file exceeds the data servers' capacity, and the next plan is likely to
  // list many more members.
  bool is_growing = false;
  bool is_large_file = false;  // Its chunks are read through the SwarmScheduler.
  // As in JoinSwarmRequest.
  uint32_t stripe_count = 0;
  bool is_idle = false;
};

struct PeerSource {
  Address address;
  bool needs_disk = false;  // The member has probably released the chunk's memory.
  // Is added to the expected completion time, in units of one transfer from this source.
  double cost = 0;
  NetworkDistance distance = NetworkDistance::kRemote;
};

// Where to fetch one chunk. Without a plan, the data servers are the only source.
class PeerRoute {
 public:
  PeerRoute() = default;
  // Ranks the members in the order in which they joined. For the swarm of one chunk.
  explicit PeerRoute(std::shared_ptr<const SwarmPlan> plan);
  // Ranks the members along the ring, from an origin that differs for each segment, so that each
  // member has every rank equally often. For the chunk at `offset` in the swarm of a file.
  PeerRoute(std::shared_ptr<const SwarmPlan> plan, uint64_t swarm_id, uint64_t offset);

  FetchRank get_rank() const { return rank_; }
  // From 0 for the lowest rank on the ring to 1 for the highest.
  double get_relative_rank() const;
  // The remaining methods follow the changes of the plan.
  // Returns how often a chunk's holders double between this rank and the highest. Requires a plan.
  double estimate_later_levels() const;
  // Returns the members that have a lower rank or have cached the chunk.
  std::vector<PeerSource> list_sources() const;
  // The next seven require a plan.
  const std::vector<SwarmPlan::Member>& get_members() const { return plan_->members; }
  bool is_source(const SwarmPlan::Member& member) const;
  // True if the member is a source only by its rank.
  bool is_predecessor(const SwarmPlan::Member& member) const {
    return offset_ >= member.completed_offset && compute_rank(member) < rank_;
  }
  NetworkDistance get_distance(const SwarmPlan::Member& member) const {
    return compute_distance(plan_->own_member.location, member.location);
  }
  // True if a source is in this client's rack or zone.
  bool has_near_source() const;
  // True for the lowest ranks, which idle data servers supply.
  bool has_server_rank() const { return estimate_index(rank_) < compute_server_reader_count(); }
  // Returns an unknown location if the plan does not list `address`.
  NetworkLocation find_location(const Address& address) const;
  bool is_large_file() const { return plan_ && plan_->is_large_file; }
  // True if this client has such a rank, and no near source.
  bool is_server_reader() const;
  // True for the next ranks, which the data servers supply only while they are much faster.
  bool is_optional_server_reader() const;
  // True if other members are likely to ask this client for the chunk, after it has read it.
  bool is_relay() const { return is_relay_rank(rank_); }
  // Returns the number of sources for which a new connection pays off.
  size_t get_min_source_count() const;
  // The first member is usually the only one, so it does only if it is busy.
  bool should_split_chunk() const {
    return plan_ && plan_->splits_chunk && (plan_->own_member.join_index > 0 || plan_->is_busy);
  }
  // True if the next plan is likely to have a nearer source, or to rule out the data servers.
  bool should_wait_for_plan() const;
  bool is_stable() const { return !plan_ || plan_->is_stable; }
  uint64_t get_completed_offset() const { return plan_ ? plan_->own_member.completed_offset : 0; }

 private:
  FetchRank compute_rank(const SwarmPlan::Member& member) const;
  double compute_server_reader_count() const;
  double compute_source_cost(const SwarmPlan::Member& member) const;
  bool is_relay_rank(FetchRank rank) const;
  // Returns the expected number of members below `rank`.
  double estimate_index(FetchRank rank) const;

  std::shared_ptr<const SwarmPlan> plan_;
  std::optional<RingPosition> origin_;
  uint64_t offset_ = 0;
  FetchRank rank_ = kServerRank;
};

}  // namespace capfs
