#include "client/peer/swarm_table.h"

#include <algorithm>
#include <cmath>

#include "protocol/limits.h"

namespace capfs {
namespace {

// In units of ClientOptions::min_peer_chunk_bytes.
constexpr uint64_t kMinSwarmFileSize = 8;
constexpr uint64_t kMaxUnscheduledFileSize = 32;
constexpr size_t kMaxFetchedOffsetCount = 48;
// A reader is scanning a file if it has read this fraction of the data before its position.
constexpr double kMinScannedFraction = 0.25;

// Beyond its own window, a member fetches this far for its peers. One that trails by more refuses.
constexpr uint64_t kMaxRelayDistance = 16 * kMiB;
// A chunk passes one level of members for each doubling of its holders. In a large swarm that takes
// longer than the read-ahead lasts, so lower ranks start earlier. See journal/early-fetches.md.
constexpr double kLeadBytesPerLevel = 8 * kMiB;
constexpr uint64_t kMaxLeadBytes = 96 * kMiB;
// A swarm gains only if its lowest rank would lead by this many times the read-ahead.
constexpr uint64_t kMinLeadFactor = 2;
// With a lead, one more level costs no rate, but a queue at the data servers causes hedges.
constexpr double kLeadServerFactor = 0.5;
// What the levels of a swarm add to a read, as the data that a link transfers in that time.
constexpr double kSwarmDelayBytes = 6 * kMiB;
// Among members that also fetch a large file, the levels take at least this many times as long.
constexpr double kBusySwarmDelayFactor = 8;
// The levels of a swarm that relays ranges add this part of a chunk's time, or the round trips.
constexpr double kMinSplitSwarmDelayRatio = 0.6;
constexpr double kSplitSwarmRoundTripCount = 12;
constexpr double kBusySplitSwarmDelayRatio = 3;  // Among members that also fetch a large file.
constexpr double kMaxSplitRootDelayRatio = 2;
constexpr std::chrono::duration<double> kAssumedChunkDuration = 8ms;
constexpr uint64_t kServersPerChunk = 3;

constexpr Duration kLongLifetime = 60s;
// Only a burst of requests for one chunk is worth new connections.
constexpr Duration kShortLifetime = 2s;
// Plans change quickly while simultaneous readers join, so the interval starts short and doubles.
constexpr Duration kMinRenewalInterval = 25ms;
constexpr Duration kStableRenewalInterval = 100ms;
// Reads wait while each renewal finds this many times as many members.
constexpr double kFastGrowthFactor = 1.25;
constexpr Duration kGrowthRenewalInterval = 5ms;
constexpr Duration kMaxRenewalInterval = 1s;
constexpr Duration kIdleTimeout = 1s;
// An idle member that has not finished sends no renewals. It leaves after this time, so that a slow
// reader stays a source and does not join again for each chunk.
constexpr Duration kPauseTimeout = 30s;
// Beyond the read-ahead of a program that reads only a file's header.
constexpr uint64_t kMinPausedOffset = 4 * kMiB;
// A new tracker knows all members once each has renewed. Until then, the old plan is better.
constexpr Duration kTrackerChangeDelay = 2500ms;
constexpr size_t kMaxFileSwarmCount = 256;

uint64_t compute_max_lead_bytes(const SwarmPlan& plan, const ClientOptions& options) {
  if (!plan.is_large_file || plan.member_count <= plan.server_reader_count ||
      std::log2(plan.member_count) * kLeadBytesPerLevel <=
          static_cast<double>(kMinLeadFactor * options.read_ahead_bytes)) {
    return 0;
  }
  // A chunk must stay in memory until this client and its peers have read it.
  const uint64_t max_unread_bytes = options.memory_cache_bytes / 2;
  return std::min(kMaxLeadBytes,
                  max_unread_bytes - std::min(max_unread_bytes, options.read_ahead_bytes));
}

}  // namespace

// Not the data version, which changes at each step of a flush.
uint64_t compute_swarm_id(const CachedInode& inode) {
  const proto::FileTime& time = inode.get_content_attributes().modification_time();
  return mix_bits(mix_bits(mix_bits(inode.id) + time.seconds()) + time.nanoseconds());
}

bool is_scanning(const CachedInode& inode, uint64_t offset) {
  if (inode.is_staging()) return inode.stage.has_scanning_reader();
  const proto::Attributes& attributes = inode.attributes;
  const double density =
      static_cast<double>(attributes.allocated_bytes()) / static_cast<double>(attributes.size());
  return static_cast<double>(inode.reads.scanned_bytes) >=
         kMinScannedFraction * density * static_cast<double>(offset);
}

SwarmTable::SwarmTable(EventLoop& loop, TrackerClient& tracker, SwarmPlan::Member own_member,
                       const ClientOptions& options)
    : loop_(loop), tracker_(tracker), own_member_(std::move(own_member)), options_(options) {}

Task<SwarmTable::Membership> SwarmTable::find_route(const CachedInode* inode,
                                                    const proto::Extent* extent) {
  // A writer's chunks have no other reader.
  if (has_bits(inode->held_bits, kWrite)) co_return {};
  if (options_.peer_mode == PeerMode::kReferrals ||
      inode->get_content_attributes().size() < kMinSwarmFileSize * options_.min_peer_chunk_bytes ||
      !is_scanning(*inode, extent->offset())) {
    if (extent->chunk().size() < options_.min_peer_chunk_bytes) co_return {};
    co_return {.route = co_await find_referral(extent)};
  }
  const std::shared_ptr<FileSwarm> swarm = join_file_swarm(*inode);
  if (!swarm) co_return {};
  swarm->last_fetch_time = loop_.get_time();
  swarm->requested_offset = std::max(swarm->requested_offset, extent->offset() + extent->length());
  swarm->has_reached_end |= extent->offset() >= inode->get_content_attributes().size() / 4 * 3;
  while (!swarm->has_asked_tracker) co_await swarm->plan_changed.wait();
  co_return track_fetch(swarm, extent->offset());
}

SwarmTable::Membership SwarmTable::track_fetch(const std::shared_ptr<FileSwarm>& swarm,
                                               uint64_t offset) {
  const auto end_fetch = [swarm, entry = swarm->pending_offsets.insert(offset)](const void*) {
    swarm->pending_offsets.erase(entry);
    swarm->plan->own_member.completed_offset =
        std::min(swarm->requested_offset,
                 swarm->pending_offsets.empty() ? UINT64_MAX : *swarm->pending_offsets.begin());
  };
  return {PeerRoute(swarm->plan, swarm->id, offset), {swarm.get(), end_fetch}};
}

uint64_t SwarmTable::FileSwarm::compute_lead_bytes(uint64_t offset) const {
  const double level_count = PeerRoute(plan, id, offset).estimate_later_levels();
  return std::min(max_lead_bytes, static_cast<uint64_t>(level_count * kLeadBytesPerLevel));
}

// The second condition bounds what a reader wastes if it stops early.
bool SwarmTable::FileSwarm::can_fetch_ahead(const CachedInode& inode, uint64_t offset) const {
  return offset < std::max(requested_offset, inode.reads.scan_offset) + kMaxRelayDistance +
                      compute_lead_bytes(offset) &&
         relayed_bytes < inode.reads.scanned_bytes && has_asked_tracker;
}

Result<SwarmTable::Membership> SwarmTable::find_relay_route(const CachedInode& inode,
                                                            const proto::Extent& extent) {
  const auto swarm = find_file_swarm(inode);
  if (!swarm || extent.offset() < swarm->plan->own_member.completed_offset ||
      !swarm->can_fetch_ahead(inode, extent.offset())) {
    return make_error(ErrorCode::kNotFound, "inode_id={} is not being relayed", inode.id);
  }
  if (extent.offset() >= swarm->requested_offset + swarm->compute_lead_bytes(extent.offset())) {
    swarm->relayed_bytes += extent.chunk().size();
  }
  return track_fetch(swarm, extent.offset());
}

bool SwarmTable::should_defer_relay(const CachedInode& inode, const proto::Extent& extent) const {
  const auto swarm = find_file_swarm(inode);
  return swarm && !swarm->can_fetch_ahead(inode, extent.offset()) &&
         extent.offset() >= swarm->requested_offset &&
         extent.offset() < swarm->requested_offset + options_.read_ahead_bytes;
}

std::vector<uint64_t> SwarmTable::list_early_offsets(const CachedInode& inode) const {
  std::vector<uint64_t> offsets;
  const auto swarm = find_file_swarm(inode);
  if (!swarm) return offsets;
  const uint64_t begin = divide_rounding_up(swarm->requested_offset, kSegmentSize) * kSegmentSize;
  // A faster growth would queue the early fetches at the data servers.
  const uint64_t lead_bytes =
      std::min(swarm->max_lead_bytes, swarm->plan->own_member.completed_offset / 2);
  const uint64_t end = std::min(inode.get_content_attributes().size(), begin + lead_bytes);
  for (uint64_t offset = begin; offset < end; offset += kSegmentSize) {
    if (offset < begin + swarm->compute_lead_bytes(offset)) offsets.push_back(offset);
  }
  return offsets;
}

bool SwarmTable::is_relay(const CachedInode& inode, uint64_t offset) const {
  const auto swarm = find_file_swarm(inode);
  return swarm && PeerRoute(swarm->plan, swarm->id, offset).is_relay();
}

std::optional<uint64_t> SwarmTable::find_completed_offset(const CachedInode& inode) const {
  const auto swarm = find_file_swarm(inode);
  if (swarm == nullptr) return std::nullopt;
  return swarm->plan->own_member.completed_offset;
}

void SwarmTable::record_fetch(const CachedInode& inode, uint64_t offset) {
  const auto swarm = find_file_swarm(inode);
  if (!swarm || !swarm->plan->is_large_file) return;
  swarm->fetched_offsets.push_back(offset);
  if (swarm->fetched_offsets.size() > kMaxFetchedOffsetCount) swarm->fetched_offsets.pop_front();
}

void SwarmTable::describe_progress(const CachedInode& inode,
                                   proto::ReadPeerChunkResponse& response) const {
  const auto swarm = find_file_swarm(inode);
  if (!swarm) return;
  response.set_completed_offset(swarm->plan->own_member.completed_offset);
  response.mutable_fetched_offsets()->Add(swarm->fetched_offsets.begin(),
                                          swarm->fetched_offsets.end());
}

// The servers need size * reader_count / capacity, and a swarm size + kSwarmDelayBytes.
void SwarmTable::estimate_server_capacity(SwarmPlan& plan, uint64_t size) const {
  const uint64_t server_count = std::min<uint64_t>(
      tracker_.list_servers().size(), kServersPerChunk * divide_rounding_up(size, kSegmentSize));
  plan.server_reader_count = options_.readers_per_data_server * static_cast<double>(server_count);
  plan.burst_reader_count = plan.server_reader_count * kSwarmDelayBytes / static_cast<double>(size);
  const auto is_fetching_large_file = [](const auto& entry) {
    return entry.second->plan->is_large_file && !entry.second->pending_offsets.empty();
  };
  plan.is_busy =
      size <= kMaxSmallFileSize && std::ranges::any_of(file_swarms_, is_fetching_large_file);
  if (plan.is_busy) {
    plan.burst_reader_count *= kBusySwarmDelayFactor;
    if (plan.splits_chunk) {
      plan.burst_reader_count =
          std::min(plan.burst_reader_count, plan.server_reader_count * kBusySplitSwarmDelayRatio);
    }
  } else if (plan.splits_chunk) {
    const double delay_ratio =
        kSplitSwarmRoundTripCount * tracker_round_trip_ / kAssumedChunkDuration;
    plan.burst_reader_count =
        std::min(plan.burst_reader_count,
                 plan.server_reader_count * std::max(kMinSplitSwarmDelayRatio, delay_ratio));
    // Few of the many members that then use the data servers relay anything.
    if (delay_ratio > kMaxSplitRootDelayRatio &&
        plan.own_member.join_index < plan.burst_reader_count) {
      plan.splits_chunk = false;
    }
  }
}

Task<PeerRoute> SwarmTable::find_referral(const proto::Extent* extent) {
  // Not the digest: a peer finds a chunk through its inode, so an equal one elsewhere is of no use.
  const proto::ChunkId& id = extent->chunk().id();
  const uint64_t swarm_id =
      mix_bits(mix_bits(mix_bits(id.shard_id()) + id.session_id()) + id.sequence());
  const std::shared_ptr<SwarmPlan> plan = make_plan();
  plan->splits_chunk = options_.peer_mode != PeerMode::kReferrals;
  const TimePoint start_time = loop_.get_time();
  const auto response = co_await tracker_.join_swarm(
      swarm_id, plan.get(),
      options_.peer_mode == PeerMode::kReferrals ? kLongLifetime : kShortLifetime);
  if (!response) co_return {};
  // The lowest recent sample has no queueing.
  const Duration round_trip = loop_.get_time() - start_time;
  tracker_round_trip_ =
      tracker_round_trip_ == 0s ? round_trip : std::min(round_trip, tracker_round_trip_ * 9 / 8);
  plan->apply_response(*response);
  estimate_server_capacity(*plan, extent->chunk().size());
  co_return PeerRoute(plan);
}

std::shared_ptr<SwarmTable::FileSwarm> SwarmTable::find_file_swarm(const CachedInode& inode) const {
  const auto entry = file_swarms_.find(compute_swarm_id(inode));
  return entry == file_swarms_.end() ? nullptr : entry->second;
}

std::shared_ptr<SwarmTable::FileSwarm> SwarmTable::join_file_swarm(const CachedInode& inode) {
  const uint64_t swarm_id = compute_swarm_id(inode);
  if (const auto entry = file_swarms_.find(swarm_id); entry != file_swarms_.end()) {
    return entry->second;
  }
  if (file_swarms_.size() >= kMaxFileSwarmCount) return nullptr;
  auto swarm = std::make_shared<FileSwarm>(swarm_id, make_plan(), Condition(loop_));
  file_swarms_.emplace(swarm_id, swarm);
  tasks_.spawn(renew_membership(swarm, inode.get_content_attributes().size()));
  return swarm;
}

Task<> SwarmTable::renew_membership(std::shared_ptr<FileSwarm> swarm, uint64_t file_size) {
  SwarmPlan& plan = *swarm->plan;
  plan.is_large_file = file_size > kMaxUnscheduledFileSize * options_.min_peer_chunk_bytes;
  std::optional<ServerIndex> tracker_index;
  TimePoint plan_acceptance_time = TimePoint::min();
  Duration interval = kMinRenewalInterval;
  const auto is_idle_for = [&](Duration duration) {
    return swarm->pending_offsets.empty() && loop_.get_time() - swarm->last_fetch_time >= duration;
  };
  do {
    const auto response = co_await tracker_.join_swarm(swarm->id, &plan, kLongLifetime);
    const auto previous_index = std::exchange(tracker_index, tracker_.select_tracker(swarm->id));
    if (previous_index != tracker_index && !plan.members.empty()) {
      plan_acceptance_time = loop_.get_time() + kTrackerChangeDelay;
    }
    const uint32_t previous_member_count = plan.member_count;
    if (response && loop_.get_time() >= plan_acceptance_time) plan.apply_response(*response);
    estimate_server_capacity(plan, file_size);
    plan.is_stable = interval >= kStableRenewalInterval;
    plan.is_growing = plan.is_large_file && !plan.is_stable &&
                      plan.member_count > plan.server_reader_count &&
                      plan.member_count > kFastGrowthFactor * previous_member_count;
    swarm->max_lead_bytes = compute_max_lead_bytes(plan, options_);
    if (swarm->max_lead_bytes > 0) plan.server_reader_count *= kLeadServerFactor;
    swarm->has_asked_tracker = true;
    swarm->plan_changed.notify_all();
    co_await sleep_for(loop_, plan.is_growing ? kGrowthRenewalInterval : interval);
    if (!plan.is_growing) interval = std::min(2 * interval, kMaxRenewalInterval);
    while (swarm->requested_offset >= kMinPausedOffset && swarm->requested_offset < file_size &&
           is_idle_for(kIdleTimeout) && !is_idle_for(kPauseTimeout)) {
      co_await sleep_for(loop_, kIdleTimeout / 2);
    }
  } while (!is_idle_for(kIdleTimeout));

  file_swarms_.erase(swarm->id);
  // A member that has the file remains a source until its membership expires.
  std::ignore =
      co_await tracker_.join_swarm(swarm->id, &plan, swarm->has_reached_end ? kLongLifetime : 0s);
}

}  // namespace capfs
