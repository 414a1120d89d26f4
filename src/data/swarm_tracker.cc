#include "data/swarm_tracker.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <set>

#include "data/stripe_plan.h"

namespace capfs {
namespace {

constexpr int kMaxPositionCount = 512;
constexpr Duration kMaxLifetime = 10min;
constexpr Duration kExpiryCheckInterval = 1s;
// A reading member renews every second. A report removes only a member that has missed a renewal.
constexpr Duration kRenewalTimeout = 1500ms;
constexpr size_t kSectorCount = 16;

Result<void> validate_request(const proto::JoinSwarmRequest& request) {
  const proto::PeerAddress& address = request.address();
  const int position_count = request.connected_positions_size() + request.failed_positions_size();
  if (!is_valid_peer_address(address) || position_count > kMaxPositionCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "host_length={} port={} position_count={} is invalid", address.host().size(),
                      address.port(), position_count);
  }
  return {};
}

// Extends `selection` until it has an element of each sector of `ring`, which is sorted.
void cover_ring(const std::vector<size_t>& ring, std::set<size_t>& selection) {
  const auto cover_range = [&](size_t begin, size_t end) {
    end = std::min(end, ring.size());
    if (begin >= end) return;
    for (auto next = selection.lower_bound(ring[begin]);
         next != selection.end() && *next <= ring[end - 1]; ++next) {
      if (std::ranges::binary_search(ring, *next)) return;
    }
    // Off center, so that the members that select the caller are not those that it selects.
    selection.insert(ring[begin + ((end - begin) / 4)]);
  };
  const auto get_sector_begin = [&](size_t index) { return index * ring.size() / kSectorCount; };
  for (size_t index = 0; index < kSectorCount; ++index) {
    cover_range(get_sector_begin(index), get_sector_begin(index + 1));
  }
  // With the nearest members, only the lowest rank of a chunk has no source.
  for (size_t size = 1; size <= get_sector_begin(1); size *= 2)
    cover_range(size - 1, (2 * size) - 1);
}

}  // namespace

size_t SwarmTracker::Swarm::find_index(RingPosition position) const {
  return std::ranges::find(members, position, &Member::position) - members.begin();
}

// A member has the lowest rank of its rack in proportion to the gap before it.
RingPosition SwarmTracker::Swarm::select_ring_point(const proto::JoinSwarmRequest& request,
                                                    RingPosition position) const {
  if (request.has_ring_point()) return request.ring_point();
  if (!request.needs_even_spacing()) return position;
  std::vector<uint64_t> points;
  for (const Member& member : members) {
    if (member.location.rack_id == request.rack_id()) points.push_back(member.get_ring_point());
  }
  if (points.empty()) return position;
  points.push_back(points.front() + (uint64_t{1} << 32));
  size_t widest = 0;
  for (size_t index = 1; index + 1 < points.size(); ++index) {
    if (points[index + 1] - points[index] > points[widest + 1] - points[widest]) widest = index;
  }
  return static_cast<RingPosition>((points[widest] + points[widest + 1]) / 2);
}

proto::JoinSwarmResponse SwarmTracker::Swarm::make_plan(
    size_t own_index, const proto::JoinSwarmRequest& request) const {
  const size_t member_count = members.size();
  const absl::flat_hash_set<RingPosition> connected_positions(request.connected_positions().begin(),
                                                              request.connected_positions().end());
  // In members, backwards on the ring.
  std::set<size_t> distances;
  // The members in the caller's rack, those in its zone, and all. The caller needs sources in each.
  std::array<std::vector<size_t>, 3> rings;
  const NetworkLocation own_location = members[own_index].location;
  for (size_t distance = 1; distance < member_count; ++distance) {
    const Member& member = members[(own_index + member_count - distance) % member_count];
    if (connected_positions.contains(member.position)) distances.insert(distance);
    for (auto level = static_cast<size_t>(compute_distance(own_location, member.location));
         level < rings.size(); ++level) {
      rings[level].push_back(distance);
    }
  }
  for (const std::vector<size_t>& ring : rings) cover_ring(ring, distances);

  proto::JoinSwarmResponse plan;
  plan.set_join_index(members[own_index].description.join_index());
  plan.set_ring_point(members[own_index].get_ring_point());
  plan.set_member_count(member_count);
  for (const size_t distance : distances) {
    *plan.add_members() = members[(own_index + member_count - distance) % member_count].description;
  }
  return plan;
}

proto::JoinSwarmResponse SwarmTracker::Swarm::make_stripe_plan(size_t own_index,
                                                               uint32_t stripe_count) const {
  std::vector<const proto::SwarmMember*> descriptions;
  descriptions.reserve(members.size());
  for (const Member& member : members) descriptions.push_back(&member.description);
  proto::JoinSwarmResponse plan;
  plan.set_join_index(descriptions[own_index]->join_index());
  plan.set_member_count(std::ranges::count(members, false, &Member::is_idle));
  for (const auto* owner : select_stripe_owners(descriptions, plan.join_index(), stripe_count)) {
    *plan.add_members() = *owner;
  }
  return plan;
}

SwarmTracker::SwarmTracker(EventLoop& loop, Metrics& metrics, size_t max_member_count)
    : loop_(loop),
      max_member_count_(max_member_count),
      request_count_(metrics.add_counter("capfs_tracker_requests_total",
                                         "Requests to join, renew or leave a swarm")) {}

Result<proto::JoinSwarmResponse> SwarmTracker::join_swarm(const proto::JoinSwarmRequest& request,
                                                          const std::string& subtree) {
  request_count_.Increment();
  CAPFS_RETURN_IF_ERROR(validate_request(request));
  remove_expired_members();
  const RingPosition position = compute_ring_position(decode_peer_address(request.address()));
  const auto entry = swarms_.try_emplace({request.swarm_id(), subtree}).first;
  Swarm& swarm = entry->second;
  const absl::Cleanup remove_empty_swarm = [&] {
    if (swarm.members.empty()) swarms_.erase(entry);
  };
  if (request.lifetime_ms() == 0) {
    remove_member(swarm, position, 0s);
    return proto::JoinSwarmResponse();
  }
  for (const RingPosition failed_position : request.failed_positions()) {
    remove_member(swarm, failed_position, kRenewalTimeout);
  }
  size_t index = swarm.find_index(position);
  if (index == swarm.members.size()) {
    if (member_count_ >= max_member_count_) {
      return make_error(ErrorCode::kOverloaded, "the tracker has member_count={}", member_count_);
    }
    ++member_count_;
    const uint32_t join_index = request.has_join_index() ? request.join_index() : swarm.join_count;
    swarm.join_count = std::max(swarm.join_count, join_index + 1);
    const RingPosition ring_point = swarm.select_ring_point(request, position);
    const auto member = swarm.members.insert(
        std::ranges::lower_bound(swarm.members, ring_point, {}, &Member::get_ring_point),
        Member{position});
    member->description.set_join_index(join_index);
    member->description.set_ring_point(ring_point);
    index = member - swarm.members.begin();
  }
  Member& member = swarm.members[index];
  *member.description.mutable_address() =
      encode_peer_address(decode_peer_address(request.address()));
  member.description.set_completed_offset(request.completed_offset());
  member.location = {request.zone_id(), request.rack_id()};
  member.description.set_zone_id(request.zone_id());
  member.description.set_rack_id(request.rack_id());
  member.renewal_time = loop_.get_time();
  member.expiry_time =
      loop_.get_time() + std::min<Duration>(request.lifetime_ms() * 1ms, kMaxLifetime);
  member.is_idle = request.is_idle();
  if (request.stripe_count() > 0) return swarm.make_stripe_plan(index, request.stripe_count());
  return swarm.make_plan(index, request);
}

void SwarmTracker::remove_expired_members() {
  const TimePoint now = loop_.get_time();
  if (now < next_expiry_check_time_) return;
  next_expiry_check_time_ = now + kExpiryCheckInterval;
  for (auto& [key, swarm] : swarms_) {
    member_count_ -= std::erase_if(swarm.members,
                                   [&](const Member& member) { return member.expiry_time <= now; });
  }
  std::erase_if(swarms_, [](const auto& entry) { return entry.second.members.empty(); });
}

void SwarmTracker::remove_member(Swarm& swarm, RingPosition position, Duration min_silence) {
  const auto member = swarm.members.begin() + static_cast<ptrdiff_t>(swarm.find_index(position));
  if (member == swarm.members.end() || loop_.get_time() - member->renewal_time < min_silence)
    return;
  swarm.members.erase(member);
  --member_count_;
}

}  // namespace capfs
