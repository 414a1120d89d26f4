#pragma once

#include <map>
#include <vector>

#include "base/event_loop.h"
#include "base/metrics.h"
#include "base/result.h"
#include "protocol/network_location.h"
#include "protocol/peer_address.h"

namespace capfs {

// Lists the clients that read the same data, and tells each of them a few others. The state is a
// hint that lives in memory only: a wrong or lost entry costs time, never a byte.
class SwarmTracker {
 public:
  SwarmTracker(EventLoop& loop, Metrics& metrics, size_t max_member_count = 200'000);

  // Fails with kInvalidArgument, or with kOverloaded if the swarms have `max_member_count` members.
  // Members reveal digests to each other, so each certificate `subtree` has swarms of its own.
  Result<proto::JoinSwarmResponse> join_swarm(const proto::JoinSwarmRequest& request,
                                              const std::string& subtree = "");

 private:
  struct Member {
    RingPosition get_ring_point() const { return description.ring_point(); }

    RingPosition position = 0;
    proto::SwarmMember description{};
    NetworkLocation location{};
    TimePoint renewal_time{};
    TimePoint expiry_time{};
    bool is_idle = false;
  };

  struct Swarm {
    // Returns the index of the member with `position`, or the number of members.
    size_t find_index(RingPosition position) const;
    RingPosition select_ring_point(const proto::JoinSwarmRequest& request,
                                   RingPosition position) const;
    proto::JoinSwarmResponse make_plan(size_t own_index,
                                       const proto::JoinSwarmRequest& request) const;
    proto::JoinSwarmResponse make_stripe_plan(size_t own_index, uint32_t stripe_count) const;

    std::vector<Member> members;  // By ascending ring point.
    uint32_t join_count = 0;
  };

  void remove_expired_members();
  // Has no effect unless that member's last renewal is at least `min_silence` ago.
  void remove_member(Swarm& swarm, RingPosition position, Duration min_silence);

  EventLoop& loop_;
  size_t max_member_count_;
  std::map<std::pair<uint64_t, std::string>, Swarm> swarms_;
  size_t member_count_ = 0;
  TimePoint next_expiry_check_time_ = TimePoint::min();
  Counter& request_count_;
};

}  // namespace capfs
