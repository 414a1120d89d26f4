#pragma once

#include <map>

#include "base/event_loop.h"
#include "base/metrics.h"
#include "base/result.h"
#include "protocol/peer_address.h"

namespace capfs {

// Arranges the clients that read the same data in rows, and tells each which rows to fetch from.
// The state is a hint that lives in memory only: a wrong or lost entry costs time, never a byte.
class SwarmTracker {
 public:
  SwarmTracker(EventLoop& loop, Metrics& metrics, size_t max_member_count = 200'000);

  // Fails with kInvalidArgument, or with kOverloaded if the swarms have `max_member_count` members.
  // Members reveal digests to each other, so each certificate `subtree` has swarms of its own.
  Result<proto::JoinSwarmResponse> join_swarm(const proto::JoinSwarmRequest& request,
                                              const std::string& subtree = "");

 private:
  struct Member {
    Address address;
    TimePoint renewal_time;
    TimePoint expiry_time;
  };

  struct Swarm {
    uint32_t find_vacant_position() const;
    void add_member(uint32_t position, const Address& address);
    void remove_member(uint32_t position);
    // Has no effect if the row is vacant.
    void append_row(uint32_t row_index,
                    google::protobuf::RepeatedPtrField<proto::SwarmRow>& rows) const;
    proto::JoinSwarmResponse make_plan(uint32_t position) const;

    proto::SwarmShape shape;
    TimePoint compaction_time;
    double mean_bytes_per_second = 0;
    std::map<uint32_t, Member> members;
    std::map<Address, uint32_t> positions;
  };

  void remove_expired_members();
  void remove_failed_members(Swarm& swarm, const proto::JoinSwarmRequest& request);
  uint32_t assign_position(Swarm& swarm, const proto::JoinSwarmRequest& request);

  EventLoop& loop_;
  size_t max_member_count_;
  std::map<std::pair<uint64_t, std::string>, Swarm> swarms_;
  size_t member_count_ = 0;
  TimePoint next_expiry_check_time_ = TimePoint::min();
  Counter& request_count_;
};

}  // namespace capfs
