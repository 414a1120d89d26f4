#include "data/swarm_tracker.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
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

}  // namespace

size_t SwarmTracker::Swarm::find_index(RingPosition position) const {
  return std::ranges::lower_bound(members, position, {}, &Member::position) - members.begin();
}

bool SwarmTracker::Swarm::has_member(RingPosition position) const {
  return std::ranges::binary_search(members, position, {}, &Member::position);
}

proto::JoinSwarmResponse SwarmTracker::Swarm::make_plan(
    size_t own_index, const proto::JoinSwarmRequest& request) const {
  const size_t member_count = members.size();
  // In members, backwards on the ring.
  std::set<size_t> distances;
  for (const RingPosition position : request.connected_positions()) {
    if (has_member(position))
      distances.insert((own_index + member_count - find_index(position)) % member_count);
  }
  distances.erase(0);
  const auto cover_range = [&](size_t begin, size_t end) {
    // Off center, so that the members that select the caller are not those that it selects.
    if (begin < end && distances.lower_bound(begin) == distances.lower_bound(end)) {
      distances.insert(begin + ((end - begin) / 4));
    }
  };
  const auto get_sector_begin = [&](size_t index) {
    return 1 + (index * (member_count - 1) / kSectorCount);
  };
  for (size_t index = 0; index < kSectorCount; ++index) {
    cover_range(get_sector_begin(index), get_sector_begin(index + 1));
  }
  // With the nearest members, only the lowest rank of a chunk has no source.
  for (size_t begin = 1; begin < get_sector_begin(1); begin *= 2) cover_range(begin, 2 * begin);

  proto::JoinSwarmResponse plan;
  plan.set_join_index(members[own_index].description.join_index());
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
  const size_t index = swarm.find_index(position);
  if (!swarm.has_member(position)) {
    if (member_count_ >= max_member_count_) {
      return make_error(ErrorCode::kOverloaded, "the tracker has member_count={}", member_count_);
    }
    ++member_count_;
    const uint32_t join_index = request.has_join_index() ? request.join_index() : swarm.join_count;
    swarm.join_count = std::max(swarm.join_count, join_index + 1);
    swarm.members.insert(swarm.members.begin() + static_cast<ptrdiff_t>(index), Member{position})
        ->description.set_join_index(join_index);
  }
  Member& member = swarm.members[index];
  *member.description.mutable_address() =
      encode_peer_address(decode_peer_address(request.address()));
  member.description.set_completed_offset(request.completed_offset());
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
  if (!swarm.has_member(position)) return;
  const auto member = swarm.members.begin() + static_cast<ptrdiff_t>(swarm.find_index(position));
  if (loop_.get_time() - member->renewal_time < min_silence) return;
  swarm.members.erase(member);
  --member_count_;
}

}  // namespace capfs
