#include "data/swarm_tracker.h"

#include <algorithm>
#include <vector>

namespace capfs {
namespace {

constexpr uint32_t kMaxShapeValue = 64;
constexpr uint32_t kMaxPosition = 1'000'000;
constexpr size_t kMaxHostLength = 255;
constexpr Duration kMaxLifetime = 10min;
constexpr Duration kExpiryCheckInterval = 1s;
// A reading member renews every second. A report removes only a member that has missed a renewal.
constexpr Duration kRenewalTimeout = 1500ms;
// The members of a failed tracker's swarm return to their positions within this time.
constexpr Duration kCompactionDelay = 3s;
constexpr double kRateSampleCount = 16;
constexpr size_t kUpstreamRowCount = 3;

Result<void> validate_request(const proto::JoinSwarmRequest& request) {
  const proto::SwarmShape& shape = request.shape();
  for (const uint32_t value : {shape.row_size(), shape.root_row_count(), shape.fan_out()}) {
    if (value == 0 || value > kMaxShapeValue) {
      return make_error(ErrorCode::kInvalidArgument,
                        "row_size={} root_row_count={} fan_out={} must each be in [1, {}]",
                        shape.row_size(), shape.root_row_count(), shape.fan_out(), kMaxShapeValue);
    }
  }
  const proto::PeerAddress& address = request.address();
  if (address.host().empty() || address.host().size() > kMaxHostLength || address.port() == 0 ||
      address.port() > UINT16_MAX || request.position() > kMaxPosition) {
    return make_error(ErrorCode::kInvalidArgument, "host_length={} port={} position={} is invalid",
                      address.host().size(), address.port(), request.position());
  }
  return {};
}

}  // namespace

uint32_t SwarmTracker::Swarm::find_vacant_position() const {
  if (members.empty() || members.rbegin()->first + 1 == members.size()) return members.size();
  uint32_t position = 0;
  for (auto member = members.begin(); member->first == position; ++member) ++position;
  return position;
}

void SwarmTracker::Swarm::add_member(uint32_t position, const Address& address) {
  members[position].address = address;
  positions[address] = position;
}

void SwarmTracker::Swarm::remove_member(uint32_t position) {
  positions.erase(members.extract(position).mapped().address);
}

void SwarmTracker::Swarm::append_row(
    uint32_t row_index, google::protobuf::RepeatedPtrField<proto::SwarmRow>& rows) const {
  const uint32_t first_position = row_index * shape.row_size();
  const auto begin = members.lower_bound(first_position);
  const auto end = members.lower_bound(first_position + shape.row_size());
  if (begin == end) return;
  proto::SwarmRow& row = *rows.Add();
  for (uint32_t column = 0; column < shape.row_size(); ++column) row.add_members();
  for (auto member = begin; member != end; ++member) {
    *row.mutable_members(static_cast<int>(member->first - first_position)) =
        encode_peer_address(member->second.address);
  }
}

proto::JoinSwarmResponse SwarmTracker::Swarm::make_plan(uint32_t position) const {
  proto::JoinSwarmResponse plan;
  plan.set_position(position);
  plan.set_member_count(members.size());
  plan.set_mean_bytes_per_second(static_cast<uint64_t>(mean_bytes_per_second));
  const uint32_t row = position / shape.row_size();
  const uint32_t last_row = members.rbegin()->first / shape.row_size();
  append_row(row, *plan.mutable_exchange_rows());
  // A parent row uploads more than a row without children, which therefore relieves it.
  const uint32_t child_row = shape.root_row_count() + (row * shape.fan_out());
  const uint32_t next_row = child_row <= last_row ? child_row : (row + 1) % (last_row + 1);
  if (next_row != row) append_row(next_row, *plan.mutable_exchange_rows());
  if (row < shape.root_row_count()) return plan;

  if (row - 1 != next_row) append_row(row - 1, *plan.mutable_exchange_rows());
  const uint32_t parent_row = (row - shape.root_row_count()) / shape.fan_out();
  for (uint32_t index = 0; index < std::min<size_t>(kUpstreamRowCount, row); ++index) {
    // The parent, then the rows after it, then those before it.
    const uint32_t upstream_row = parent_row + index < row ? parent_row + index : row - 1 - index;
    append_row(upstream_row, *plan.mutable_upstream_rows());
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
  const TimePoint now = loop_.get_time();
  const Address address = decode_peer_address(request.address());
  const std::pair key(request.swarm_id(), subtree);
  auto entry = swarms_.find(key);
  const bool is_member = entry != swarms_.end() && entry->second.positions.contains(address);
  if (request.lifetime_ms() == 0 || request.is_passive()) {
    if (is_member) entry->second.remove_member(entry->second.positions.at(address));
    member_count_ -= is_member ? 1 : 0;
    if (!request.is_passive() || entry == swarms_.end() || entry->second.members.empty())
      return proto::JoinSwarmResponse();
    // The later half of the rows has no children, and therefore spare capacity.
    const Swarm& swarm = entry->second;
    const uint32_t last_position = swarm.members.rbegin()->first;
    return swarm.make_plan(
        swarm.members.lower_bound(last_position - (request.position() % ((last_position / 2) + 1)))
            ->first);
  }
  if (!is_member) {
    if (member_count_ >= max_member_count_) {
      return make_error(ErrorCode::kOverloaded, "the tracker has member_count={}", member_count_);
    }
    ++member_count_;
    entry = swarms_
                .try_emplace(key, request.shape(),
                             request.has_position() ? now + kCompactionDelay : now)
                .first;
  }
  Swarm& swarm = entry->second;
  remove_failed_members(swarm, request);
  const uint32_t position = assign_position(swarm, request);
  Member& member = swarm.members.at(position);
  member.renewal_time = now;
  if (request.has_bytes_per_second()) {
    swarm.mean_bytes_per_second +=
        (static_cast<double>(request.bytes_per_second()) - swarm.mean_bytes_per_second) /
        kRateSampleCount;
  }
  member.expiry_time = now + std::min<Duration>(request.lifetime_ms() * 1ms, kMaxLifetime);
  return swarm.make_plan(position);
}

void SwarmTracker::remove_expired_members() {
  const TimePoint now = loop_.get_time();
  if (now < next_expiry_check_time_) return;
  next_expiry_check_time_ = now + kExpiryCheckInterval;
  for (auto entry = swarms_.begin(); entry != swarms_.end();) {
    Swarm& swarm = entry->second;
    for (auto next = swarm.members.begin(); next != swarm.members.end();) {
      const auto& [position, member] = *next++;
      if (member.expiry_time > now) continue;
      swarm.remove_member(position);
      --member_count_;
    }
    entry = swarm.members.empty() ? swarms_.erase(entry) : std::next(entry);
  }
}

void SwarmTracker::remove_failed_members(Swarm& swarm, const proto::JoinSwarmRequest& request) {
  for (const proto::PeerAddress& failed_member : request.failed_members()) {
    const auto entry = swarm.positions.find(decode_peer_address(failed_member));
    if (entry == swarm.positions.end() || entry->first == decode_peer_address(request.address()) ||
        loop_.get_time() - swarm.members.at(entry->second).renewal_time < kRenewalTimeout) {
      continue;
    }
    swarm.remove_member(entry->second);
    --member_count_;
  }
}

uint32_t SwarmTracker::assign_position(Swarm& swarm, const proto::JoinSwarmRequest& request) {
  const Address address = decode_peer_address(request.address());
  if (const auto entry = swarm.positions.find(address); entry != swarm.positions.end()) {
    // The last members fill the vacant positions, so that no other member's plan changes.
    if (entry->second < swarm.members.size() || loop_.get_time() < swarm.compaction_time) {
      return entry->second;
    }
    swarm.remove_member(entry->second);
  } else if (request.has_position() && !swarm.members.contains(request.position())) {
    swarm.add_member(request.position(), address);
    return request.position();
  }
  const uint32_t position = swarm.find_vacant_position();
  swarm.add_member(position, address);
  return position;
}

}  // namespace capfs
