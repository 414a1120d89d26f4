#include "client/peer/stripe_table.h"

#include <algorithm>
#include <set>

#include "client/peer/swarm_table.h"
#include "protocol/limits.h"

namespace capfs {
namespace {

// In units of ClientOptions::min_peer_chunk_bytes.
constexpr uint64_t kMinStripeSize = 2;
// A partial reader waits for each reply, so a data server supplies more of them than of scans.
constexpr double kPartialReadersPerScan = 4;
constexpr uint64_t kMaxRelayedStripeCount = 2;
constexpr size_t kMaxSwarmCount = 64;

// A small read costs a round trip and few bytes, so it gains most from the data servers.
constexpr uint64_t kMaxSmallReadBytes = 2 * uint64_t{kBlockSize};
constexpr double kMaxServerShare = 0.2;
constexpr int kDurationSampleCount = 8;
constexpr uint64_t kDecisionsPerProbe = 16;

// Above the owner that reads from the data servers, and below every other reader.
constexpr FetchRank kOwnerRank = 2;

// An owner is slow if its replies take this many times the median, plus the margin.
constexpr int kSlowOwnerFactor = 4;
constexpr Duration kSlowOwnerMargin = 30ms;
constexpr Duration kSlowOwnerRetryDelay = 2s;

constexpr Duration kLifetime = 5s;
// The interval doubles, except while each renewal finds this many times as many readers.
constexpr double kFastGrowthFactor = 1.25;
constexpr Duration kMinRenewalInterval = 100ms;
constexpr Duration kMaxRenewalInterval = 1s;
constexpr Duration kReadIdleTimeout = 2s;
constexpr Duration kMembershipIdleTimeout = 10s;

// A scan that was abandoned, or staged in vain, does not make the later reads part of a scan.
bool is_scattered(const CachedInode& inode, const proto::Extent& extent, uint64_t min_distance) {
  const auto [low, high] = std::minmax({extent.offset(), inode.reads.scan_offset});
  return !is_scanning(inode, extent.offset()) ||
         (extent.length() < extent.chunk().size() && high - low > min_distance);
}

PeerRoute make_direct_route(const SwarmPlan::Member& source, FetchRank rank) {
  return PeerRoute(std::make_shared<const SwarmPlan>(
      SwarmPlan{.own_member = {.address = {}, .join_index = rank - 1},
                .members = {{.address = source.address, .location = source.location}}}));
}

}  // namespace

StripeTable::StripeTable(EventLoop& loop, TrackerClient& tracker, PeerTable& peers,
                         SwarmPlan::Member own_member, const ClientOptions& options)
    : loop_(loop),
      tracker_(tracker),
      peers_(peers),
      own_member_(std::move(own_member)),
      options_(options) {}

std::optional<PeerRoute> StripeTable::find_route(CachedInode& inode, const proto::Extent& extent) {
  if (!is_scattered(inode, extent, 2 * options_.read_ahead_bytes)) return std::nullopt;
  const uint64_t read_bytes = get_extent_blocks(extent).get_byte_count(extent.chunk().size());
  if (!swarms_.contains(compute_stripe_swarm_id(inode))) {
    uint64_t& byte_count = inode.reads.scattered_bytes;
    byte_count += read_bytes;
    if (byte_count < options_.min_peer_chunk_bytes) return std::nullopt;
    byte_count = 0;
  }
  StripeSwarm* const swarm = join_swarm(inode);
  if (swarm == nullptr) return std::nullopt;
  const SwarmPlan& plan = swarm->plan;
  if (!should_use_owners(plan)) return std::nullopt;
  if (owns_offset(plan.own_member, extent.offset())) return make_owner_route(plan, extent.offset());
  if (should_use_servers(*swarm, read_bytes)) return PeerRoute();
  for (const SwarmPlan::Member& member : plan.members) {
    if (!owns_offset(member, extent.offset())) continue;
    if (prepare_source(member) && !is_slow(plan, *peers_.find_peer(member.address))) {
      return make_direct_route(member, kLeafRank);
    }
    // A handshake in progress is no reason for a second one.
    if (peers_.find_peer(member.address)->state == Peer::State::kConnecting) break;
  }
  return PeerRoute();
}

uint64_t StripeTable::count_readers(const CachedInode& inode) const {
  const auto swarm = find_swarm(inode);
  return swarm ? swarm->plan.member_count : 0;
}

std::optional<PeerRoute> StripeTable::find_relay_route(const CachedInode& inode,
                                                       const proto::Extent& extent) {
  const auto swarm = find_owned_swarm(inode, extent.offset());
  const uint64_t stripe_size = inode.get_content_attributes().size() / options_.stripe_count;
  if (!swarm || swarm->relayed_bytes >= kMaxRelayedStripeCount * stripe_size) return std::nullopt;
  swarm->relayed_bytes += extent.chunk().size();
  return make_owner_route(swarm->plan, extent.offset());
}

std::vector<uint64_t> StripeTable::select_staged_offsets(const CachedInode& inode,
                                                         const std::set<uint64_t>& offsets,
                                                         size_t max_count) {
  const StripeSwarm* const swarm = join_swarm(inode);
  if (swarm == nullptr || !should_use_owners(swarm->plan)) return {};
  std::vector<uint64_t> owned_offsets;
  for (const uint64_t offset : offsets) {
    if (owned_offsets.size() == max_count) break;
    if (owns_offset(swarm->plan.own_member, offset)) owned_offsets.push_back(offset);
  }
  return owned_offsets;
}

void StripeTable::record_fetch(const CachedInode& inode, FetchRank rank, uint64_t byte_count,
                               Duration duration) {
  const auto swarm = find_swarm(inode);
  if (!swarm) return;
  swarm->fetched_bytes += byte_count;
  if (rank == kServerRank) swarm->server_bytes += byte_count;
  if (byte_count > kMaxSmallReadBytes) return;
  Duration& average = rank == kServerRank ? swarm->server_duration : swarm->owner_duration;
  average += (duration - average) / kDurationSampleCount;
}

void StripeTable::record_request(const CachedInode& inode, uint64_t offset) {
  if (const auto swarm = find_owned_swarm(inode, offset)) swarm->last_use_time = loop_.get_time();
}

uint64_t StripeTable::compute_stripe_swarm_id(const CachedInode& inode) const {
  return mix_bits(compute_swarm_id(inode) + options_.stripe_count);
}

bool StripeTable::owns_offset(const SwarmPlan::Member& member, uint64_t offset) const {
  return member.join_index % options_.stripe_count == offset / kSegmentSize % options_.stripe_count;
}

bool StripeTable::should_use_owners(const SwarmPlan& plan) const {
  // Fewer readers than half a row need most blocks only once.
  return plan.member_count > std::max({1.0, options_.stripe_count / 2.0, plan.server_reader_count});
}

bool StripeTable::should_use_servers(StripeSwarm& swarm, uint64_t byte_count) {
  if (byte_count > kMaxSmallReadBytes ||
      static_cast<double>(swarm.server_bytes + byte_count) >
          kMaxServerShare * static_cast<double>(swarm.fetched_bytes)) {
    return false;
  }
  // A probe takes the other choice, which keeps both averages current.
  const bool is_probe = ++swarm.decision_count % kDecisionsPerProbe == 0;
  return (swarm.server_duration < swarm.owner_duration) != is_probe;
}

std::shared_ptr<StripeTable::StripeSwarm> StripeTable::find_swarm(const CachedInode& inode) const {
  const auto entry = swarms_.find(compute_stripe_swarm_id(inode));
  return entry != swarms_.end() && entry->second->has_plan ? entry->second : nullptr;
}

std::shared_ptr<StripeTable::StripeSwarm> StripeTable::find_owned_swarm(const CachedInode& inode,
                                                                        uint64_t offset) const {
  const auto swarm = find_swarm(inode);
  return swarm && owns_offset(swarm->plan.own_member, offset) ? swarm : nullptr;
}

StripeTable::StripeSwarm* StripeTable::join_swarm(const CachedInode& inode) {
  const uint64_t stripe_size = inode.get_content_attributes().size() / options_.stripe_count;
  if (options_.peer_mode != PeerMode::kTrees || has_bits(inode.held_bits, kWrite) ||
      stripe_size < kMinStripeSize * options_.min_peer_chunk_bytes) {
    return nullptr;
  }
  const uint64_t swarm_id = compute_stripe_swarm_id(inode);
  const bool is_new = !swarms_.contains(swarm_id);
  if (is_new && swarms_.size() >= kMaxSwarmCount) return nullptr;
  std::shared_ptr<StripeSwarm>& swarm = swarms_[swarm_id];
  if (is_new) {
    swarm = std::make_shared<StripeSwarm>(
        swarm_id, SwarmPlan{.own_member = own_member_, .stripe_count = options_.stripe_count});
    tasks_.spawn(renew_membership(swarm));
  }
  swarm->last_read_time = swarm->last_use_time = loop_.get_time();
  return swarm.get();
}

// The owners of a stripe in one row set take turns in reading its chunks from the data servers.
PeerRoute StripeTable::make_owner_route(const SwarmPlan& plan, uint64_t offset) {
  std::vector<const SwarmPlan::Member*> owners{&plan.own_member};
  for (const SwarmPlan::Member& member : plan.members) {
    if (owns_offset(member, offset)) owners.push_back(&member);
  }
  std::ranges::sort(owners, {}, &SwarmPlan::Member::join_index);
  const SwarmPlan::Member* const root =
      owners[offset / kSegmentSize / options_.stripe_count % owners.size()];
  // is_slow() would compare its whole chunks with the other owners' blocks.
  if (root == &plan.own_member || !prepare_source(*root)) return {};
  return make_direct_route(*root, kOwnerRank);
}

bool StripeTable::prepare_source(const SwarmPlan::Member& member) {
  return !peers_.has_failed(member.address) &&
         peers_.connect_peer(member.address).state == Peer::State::kConnected;
}

bool StripeTable::is_slow(const SwarmPlan& plan, const Peer& peer) {
  const Duration duration = peer.transfer_duration.value_or(0s);
  if (duration < kSlowOwnerMargin || loop_.get_time() - peer.delivery_time > kSlowOwnerRetryDelay) {
    return false;
  }
  std::vector<Duration> durations;
  for (const SwarmPlan::Member& member : plan.members) {
    const Peer* const other = peers_.find_peer(member.address);
    if (other != nullptr && other->transfer_duration)
      durations.push_back(*other->transfer_duration);
  }
  const auto median = durations.begin() + (std::ssize(durations) / 2);
  std::ranges::nth_element(durations, median);
  return duration > (kSlowOwnerFactor * *median) + kSlowOwnerMargin;
}

void StripeTable::connect_owners(const SwarmPlan& plan) {
  std::set<uint32_t> stripes;
  for (const SwarmPlan::Member& member : plan.members) {
    const uint32_t stripe = member.join_index % options_.stripe_count;
    if (stripes.insert(stripe).second ||
        stripe == plan.own_member.join_index % options_.stripe_count) {
      peers_.connect_peer(member.address);
    }
  }
}

Task<> StripeTable::renew_membership(std::shared_ptr<StripeSwarm> swarm) {
  SwarmPlan& plan = swarm->plan;
  Duration interval = kMinRenewalInterval;
  do {
    if (const auto response = co_await tracker_.join_swarm(swarm->id, &plan, kLifetime)) {
      if (response->member_count() > kFastGrowthFactor * plan.member_count)
        interval = kMinRenewalInterval;
      plan.apply_response(*response);
      plan.server_reader_count = kPartialReadersPerScan * options_.readers_per_data_server *
                                 static_cast<double>(tracker_.list_servers().size());
      swarm->has_plan = true;
      if (!plan.is_idle && should_use_owners(plan)) connect_owners(plan);
    }
    co_await sleep_for(loop_, interval);
    interval = std::min(2 * interval, kMaxRenewalInterval);
    plan.is_idle = loop_.get_time() - swarm->last_read_time > kReadIdleTimeout;
  } while (loop_.get_time() - swarm->last_use_time < kMembershipIdleTimeout);

  swarms_.erase(swarm->id);
  std::ignore = co_await tracker_.join_swarm(swarm->id, &plan, 0s);
}

}  // namespace capfs
