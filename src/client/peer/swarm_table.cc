#include "client/peer/swarm_table.h"

#include <algorithm>

#include "protocol/limits.h"

namespace capfs {
namespace {

// In units of ClientOptions::min_peer_chunk_bytes.
constexpr uint64_t kMinSwarmFileSize = 8;
constexpr uint64_t kFileSizePerColumn = 16;
// A wider row balances the uploads better, and costs a connection for each column.
constexpr uint64_t kMaxRowSize = 8;
constexpr uint32_t kFanOut = 2;
// A reader is scanning a file if it has read this fraction of the data before its position.
constexpr double kMinScannedFraction = 0.25;

// Of the swarm's mean rate.
constexpr double kPassiveRateFraction = 0.4;
constexpr double kActiveRateFraction = 0.8;
constexpr int64_t kMinBusyFetchCount = 12;
constexpr Duration kMinSampleDuration = 700ms;

constexpr Duration kLongLifetime = 60s;
// Only a burst of requests for one chunk is worth new connections.
constexpr Duration kShortLifetime = 2s;
// Plans change quickly while simultaneous readers join, so the interval starts short and doubles.
constexpr Duration kMinRenewalInterval = 25ms;
constexpr Duration kMaxRenewalInterval = 1s;
constexpr Duration kIdleTimeout = 1s;
constexpr Duration kMapTimeout = 200ms;
constexpr Duration kMapPollInterval = 2ms;
constexpr Duration kTrackerTimeout = 5s;
constexpr Duration kTrackerSilenceTimeout = 2s;
// A new tracker knows all members once each has renewed. Until then, the old plan is better.
constexpr Duration kTrackerChangeDelay = 2500ms;
constexpr size_t kMaxFileSwarmCount = 256;

template <typename T>
Task<> fulfill_promise(Promise<T> promise, Task<T> task) {
  promise.set_value(co_await task);
}

// The finalizer of SplitMix64.
uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// Not the data version, which changes at each step of a flush.
uint64_t compute_swarm_id(const CachedInode& inode) {
  const proto::FileTime& time = inode.get_content_attributes().modification_time();
  return mix_bits(mix_bits(mix_bits(inode.id) + time.seconds()) + time.nanoseconds());
}

bool is_scanning(const CachedInode& inode, uint64_t offset) {
  if (inode.is_staging()) return true;
  const proto::Attributes& attributes = inode.attributes;
  const double density =
      static_cast<double>(attributes.allocated_bytes()) / static_cast<double>(attributes.size());
  return static_cast<double>(inode.reads.scanned_bytes) >=
         kMinScannedFraction * density * static_cast<double>(offset);
}

}  // namespace

SwarmTable::SwarmTable(EventLoop& loop, ChunkIo& chunk_io, const PeerReader& reader,
                       Address own_address, const ClientOptions& options)
    : loop_(loop),
      caller_(chunk_io.get_caller()),
      map_fetcher_(chunk_io.get_map_fetcher()),
      reader_(reader),
      own_address_(std::move(own_address)),
      options_(options) {}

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
  swarm->last_fetch_offset = std::max(swarm->last_fetch_offset, extent->offset());
  swarm->has_reached_end |= extent->offset() >= inode->get_content_attributes().size() / 4 * 3;
  while (!swarm->has_asked_tracker) co_await swarm->plan_changed.wait();
  co_return {compute_route(swarm->plan, own_address_, extent->offset() / kSegmentSize,
                           /*must_relay=*/false),
             swarm->activity};
}

Result<PeerRoute> SwarmTable::find_relay_route(const CachedInode& inode,
                                               const proto::Extent& extent) {
  const auto entry = file_swarms_.find(compute_swarm_id(inode));
  // The last condition bounds what a reader wastes if it stops early.
  if (entry == file_swarms_.end() || entry->second->request.is_passive() ||
      entry->second->relayed_bytes >= inode.reads.scanned_bytes) {
    return make_error(ErrorCode::kNotFound, "inode_id={} is not being relayed", inode.id);
  }
  entry->second->relayed_bytes += extent.chunk().size();
  return compute_route(entry->second->plan, own_address_, extent.offset() / kSegmentSize,
                       /*must_relay=*/true);
}

bool SwarmTable::is_relay(const CachedInode& inode, uint64_t offset) const {
  const auto entry = file_swarms_.find(compute_swarm_id(inode));
  return entry != file_swarms_.end() && entry->second->plan.member_count() > 1 &&
         compute_route(entry->second->plan, own_address_, offset / kSegmentSize,
                       /*must_relay=*/false)
                 .rank != kLeafRank;
}

proto::JoinSwarmRequest SwarmTable::make_request(uint64_t swarm_id, uint32_t row_size,
                                                 Duration lifetime) const {
  proto::JoinSwarmRequest request;
  request.set_swarm_id(swarm_id);
  *request.mutable_address() = encode_peer_address(own_address_);
  request.mutable_shape()->set_row_size(row_size);
  request.mutable_shape()->set_root_row_count(options_.peer_root_row_count);
  request.mutable_shape()->set_fan_out(kFanOut);
  request.set_lifetime_ms(lifetime / 1ms);
  return request;
}

Task<PeerRoute> SwarmTable::find_referral(const proto::Extent* extent) {
  // Not the digest: a peer finds a chunk through its inode, so an equal one elsewhere is of no use.
  const proto::ChunkId& id = extent->chunk().id();
  const uint64_t swarm_id =
      mix_bits(mix_bits(mix_bits(id.shard_id()) + id.session_id()) + id.sequence());
  const std::optional<ServerIndex> tracker_index = co_await find_tracker(swarm_id);
  if (!tracker_index) co_return {};
  const auto plan = co_await call_tracker(
      *tracker_index,
      make_request(swarm_id, /*row_size=*/1,
                   options_.peer_mode == PeerMode::kReferrals ? kLongLifetime : kShortLifetime));
  if (!plan) co_return {};
  co_return compute_route(*plan, own_address_, /*segment_index=*/0, /*must_relay=*/true);
}

std::shared_ptr<SwarmTable::FileSwarm> SwarmTable::join_file_swarm(const CachedInode& inode) {
  const uint64_t swarm_id = compute_swarm_id(inode);
  if (const auto entry = file_swarms_.find(swarm_id); entry != file_swarms_.end()) {
    return entry->second;
  }
  if (file_swarms_.size() >= kMaxFileSwarmCount) return nullptr;
  const uint64_t row_size = std::clamp<uint64_t>(
      inode.get_content_attributes().size() / (kFileSizePerColumn * options_.min_peer_chunk_bytes),
      1, kMaxRowSize);
  auto swarm = std::make_shared<FileSwarm>(make_request(swarm_id, row_size, kLongLifetime),
                                           Condition(loop_));
  swarm->sample_time = loop_.get_time();
  swarm->sample_offset = inode.reads.scan_offset;
  file_swarms_.emplace(swarm_id, swarm);
  tasks_.spawn(renew_membership(swarm));
  return swarm;
}

Task<> SwarmTable::renew_membership(std::shared_ptr<FileSwarm> swarm) {
  proto::JoinSwarmRequest& request = swarm->request;
  std::optional<ServerIndex> tracker_index;
  TimePoint plan_acceptance_time = TimePoint::min();
  Duration interval = kMinRenewalInterval;
  do {
    const std::optional<ServerIndex> previous_index =
        std::exchange(tracker_index, co_await find_tracker(request.swarm_id()));
    if (previous_index != tracker_index && request.has_position()) {
      plan_acceptance_time = loop_.get_time() + kTrackerChangeDelay;
    }
    if (tracker_index) {
      report_rate(*swarm);
      report_failed_members(*swarm);
      auto plan = co_await call_tracker(*tracker_index, request);
      if (plan && loop_.get_time() >= plan_acceptance_time) {
        if (!request.is_passive()) request.set_position(plan->position());
        swarm->plan = *std::move(plan);
      }
    }
    swarm->has_asked_tracker = true;
    swarm->plan_changed.notify_all();
    co_await sleep_for(loop_, interval);
    interval = std::min(2 * interval, kMaxRenewalInterval);
  } while (swarm->activity.use_count() > 1 ||
           loop_.get_time() - swarm->last_fetch_time < kIdleTimeout);

  file_swarms_.erase(request.swarm_id());
  // A member that has the file remains a source until its membership expires.
  if (swarm->has_reached_end || !tracker_index) co_return;
  request.set_lifetime_ms(0);
  std::ignore = co_await call_tracker(*tracker_index, request);
}

// A slow relay would hold up its row and the rows below, so it stops relaying until it keeps pace.
void SwarmTable::report_rate(FileSwarm& swarm) const {
  proto::JoinSwarmRequest& request = swarm.request;
  request.clear_bytes_per_second();
  const std::chrono::duration<double> elapsed = loop_.get_time() - swarm.sample_time;
  if (elapsed < kMinSampleDuration || swarm.has_reached_end) return;
  swarm.sample_time = loop_.get_time();
  const uint64_t start_offset =
      std::exchange(swarm.sample_offset, std::max(swarm.sample_offset, swarm.last_fetch_offset));
  const double rate = static_cast<double>(swarm.sample_offset - start_offset) / elapsed.count();
  request.set_bytes_per_second(static_cast<uint64_t>(rate));
  // A member that merely waits for a slow relay has received the other chunks of its window.
  const bool is_link_busy = swarm.activity.use_count() > kMinBusyFetchCount;
  const double fraction = request.is_passive() ? kActiveRateFraction : kPassiveRateFraction;
  const bool was_slow = std::exchange(
      swarm.is_slow,
      is_link_busy && rate < fraction * static_cast<double>(swarm.plan.mean_bytes_per_second()));
  if (swarm.is_slow == was_slow) request.set_is_passive(swarm.is_slow);
}

void SwarmTable::report_failed_members(FileSwarm& swarm) const {
  swarm.request.clear_failed_members();
  for (const auto* rows : {&swarm.plan.upstream_rows(), &swarm.plan.exchange_rows()}) {
    for (const proto::SwarmRow& row : *rows) {
      for (const proto::PeerAddress& member : row.members()) {
        if (reader_.has_failed(decode_peer_address(member))) {
          *swarm.request.add_failed_members() = member;
        }
      }
    }
  }
}

// Rendezvous hashing, so a failure moves only the failed server's swarms. Only the map counts: if
// clients left a tracker that is merely slow, each fragment of the swarm would load the servers.
std::optional<ServerIndex> SwarmTable::select_tracker(uint64_t swarm_id) const {
  const proto::ClusterMap& map = *caller_.get_map();
  std::optional<std::pair<uint64_t, ServerIndex>> best;
  for (ServerIndex index = 0; std::cmp_less(index, map.servers_size()); ++index) {
    const std::pair candidate(mix_bits(swarm_id + mix_bits(index)), index);
    if (map.servers(static_cast<int>(index)).is_up() && (!best || candidate > *best))
      best = candidate;
  }
  if (!best) return std::nullopt;
  return best->second;
}

Task<std::optional<ServerIndex>> SwarmTable::find_tracker(uint64_t swarm_id) {
  for (const TimePoint deadline = loop_.get_time() + kMapTimeout; loop_.get_time() < deadline;) {
    if (const std::optional<ServerIndex> index = select_tracker(swarm_id)) co_return index;
    map_fetcher_.request_refresh();
    co_await sleep_for(loop_, kMapPollInterval);
  }
  co_return std::nullopt;
}

Task<Result<proto::JoinSwarmResponse>> SwarmTable::call_tracker(ServerIndex tracker_index,
                                                                proto::JoinSwarmRequest request) {
  const Promise<Result<Reply<proto::JoinSwarmResponse>>> promise(loop_);
  TaskScope scope;
  scope.spawn(fulfill_promise(
      promise, caller_.call<proto::JoinSwarmResponse>(tracker_index, std::move(request), {},
                                                      kTrackerSilenceTimeout, kTrackerTimeout,
                                                      Priority::kHigh)));
  while (caller_.get_map()->servers(static_cast<int>(tracker_index)).is_up()) {
    std::optional reply = co_await promise.wait_for(kDataPollInterval);
    if (caller_.is_silent(tracker_index)) map_fetcher_.request_refresh();
    if (!reply) continue;
    CAPFS_CO_RETURN_IF_ERROR(*reply);
    map_fetcher_.observe_version(tracker_index, (*reply)->body.map_version());
    co_return std::move((*reply)->body);
  }
  co_return make_error(ErrorCode::kUnavailable, "server_index={} is down", tracker_index);
}

}  // namespace capfs
