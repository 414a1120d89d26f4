#include "client/peer/peer_route.h"

#include <algorithm>
#include <cmath>

#include "protocol/limits.h"

namespace capfs {
namespace {

double tune(const char* n, double d) { const char* v = getenv(n); return v ? atof(v) : d; }

// 2^32 divided by the golden ratio: any run of consecutive origins is spread evenly over the ring.
constexpr uint64_t kOriginStep = 0x9e3779b9;
constexpr double kRingRankCount = 0x1p31;
const double kMinServerUtilization = tune("UTIL", 0.5);
constexpr double kMaxServerUtilization = 2;
const double kMaxServerShare = tune("SHARE", 0.03);
constexpr double kMinOptionalServerShare = 1.0 / 3;
// Of the members of a chunk's swarm.
constexpr double kTreeFanOut = 3;
constexpr double kSplitTreeFanOut = 2;
constexpr double kRelayFraction = 0.4;
constexpr uint64_t kMinLongReadBytes = 128 * kMiB;

}  // namespace

void SwarmPlan::apply_response(const proto::JoinSwarmResponse& response) {
  own_member.join_index = response.join_index();
  own_member.ring_point = response.ring_point();
  member_count = response.member_count();
  members.clear();
  for (const proto::SwarmMember& member : response.members()) {
    const Address address = decode_peer_address(member.address());
    members.emplace_back(address, compute_ring_position(address), member.join_index(),
                         member.completed_offset(),
                         NetworkLocation{member.zone_id(), member.rack_id()}, member.ring_point());
  }
}

PeerRoute::PeerRoute(std::shared_ptr<const SwarmPlan> plan)
    : plan_(std::move(plan)), rank_(compute_rank(plan_->own_member)) {}

PeerRoute::PeerRoute(std::shared_ptr<const SwarmPlan> plan, uint64_t swarm_id, uint64_t offset)
    : plan_(std::move(plan)),
      origin_(static_cast<RingPosition>(swarm_id + (offset / kSegmentSize * kOriginStep))),
      offset_(offset),
      rank_(compute_rank(plan_->own_member)) {}

FetchRank PeerRoute::compute_rank(const SwarmPlan::Member& member) const {
  return 1 + (origin_ ? (member.ring_point.value_or(member.position) - *origin_) / 2
                      : member.join_index);
}

double PeerRoute::estimate_index(FetchRank rank) const {
  return (rank - 1) * (origin_ ? plan_->member_count / kRingRankCount : 1);
}

std::vector<PeerSource> PeerRoute::list_sources() const {
  std::vector<PeerSource> sources;
  if (!plan_) return sources;
  for (const SwarmPlan::Member& member : plan_->members) {
    if (!is_source(member)) continue;
    sources.emplace_back(member.address,
                         offset_ < member.completed_offset && !is_relay_rank(compute_rank(member)),
                         compute_source_cost(member), get_distance(member));
  }
  return sources;
}

bool PeerRoute::is_source(const SwarmPlan::Member& member) const {
  return offset_ < member.completed_offset || compute_rank(member) < rank_;
}

bool PeerRoute::has_near_source() const {
  return std::ranges::any_of(plan_->members, [this](const SwarmPlan::Member& member) {
    return get_distance(member) != NetworkDistance::kRemote && is_source(member);
  });
}

NetworkLocation PeerRoute::find_location(const Address& address) const {
  const auto member = std::ranges::find(plan_->members, address, &SwarmPlan::Member::address);
  return member == plan_->members.end() ? NetworkLocation() : member->location;
}

double PeerRoute::get_relative_rank() const { return rank_ / kRingRankCount; }

double PeerRoute::estimate_later_levels() const {
  return std::max(0.0, std::log2(plan_->member_count / (1 + estimate_index(rank_))));
}

double PeerRoute::compute_source_cost(const SwarmPlan::Member& member) const {
  if (origin_) return 0;
  // Earlier members would upload too many copies, and later ones would add levels.
  const double root_count = std::max(1.0, compute_server_reader_count());
  // The first member has no range before it has the whole chunk.
  if (plan_->splits_chunk && member.join_index == 0) return kSplitTreeFanOut;
  const double parent_index = (plan_->own_member.join_index - root_count) /
                              (plan_->splits_chunk ? kSplitTreeFanOut : kTreeFanOut);
  return std::abs(
      std::log2((root_count + member.join_index) / (root_count + std::max(0.0, parent_index))));
}

double PeerRoute::compute_server_reader_count() const {
  // A queue at the servers would delay every other member, so a larger swarm leaves them slack.
  const double capacity = plan_->server_reader_count;
  return plan_->burst_reader_count +
         std::max(capacity * std::min(1.0, capacity / plan_->member_count),
                  std::min(kMinServerUtilization * capacity,
                           std::max(2.0, kMaxServerShare * plan_->member_count)));
}

bool PeerRoute::is_server_reader() const {
  if (!plan_) return true;
  // The burst saves a small file the levels of a swarm, for a number of bytes that is constant.
  if (!plan_->is_large_file && estimate_index(rank_) < plan_->burst_reader_count) return true;
  return has_server_rank() && !has_near_source();
}

bool PeerRoute::should_wait_for_plan() const {
  return plan_ && plan_->is_growing &&
         (plan_->own_member.location.rack_id == 0 ? has_server_rank() : !has_near_source());
}

bool PeerRoute::is_optional_server_reader() const {
  if (!origin_) return false;
  // A smaller share would occupy the servers and save the members almost no time.
  const double reader_count = kMaxServerUtilization * plan_->server_reader_count;
  return reader_count > kMinOptionalServerShare * plan_->member_count &&
         estimate_index(rank_) < reader_count && !has_near_source();
}

bool PeerRoute::is_relay_rank(FetchRank rank) const {
  return plan_ && plan_->member_count > std::max(1.0, plan_->server_reader_count) &&
         estimate_index(rank) < kRelayFraction * plan_->member_count;
}

size_t PeerRoute::get_min_source_count() const {
  if (!origin_) return 1;
  return get_completed_offset() < kMinLongReadBytes ? 2 : SIZE_MAX;
}

}  // namespace capfs
