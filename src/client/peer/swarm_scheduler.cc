#include "client/peer/swarm_scheduler.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cmath>

#include "protocol/limits.h"

namespace capfs {
namespace {

double tune(const char* n, double d) { const char* v = getenv(n); return v ? atof(v) : d; }

// A live peer answers a query within two mean transfer durations, or these bounds, if only that
// it is still fetching the chunk.
constexpr Duration kMinQueryWait = 50ms;
constexpr Duration kMaxQueryWait = 250ms;
constexpr Duration kPollInterval = 25ms;
constexpr Duration kCallTimeout = 10s;
constexpr Duration kMinServerFallbackDelay = 3s;
constexpr Duration kMaxConnectionWait = 150ms;
constexpr Duration kConnectionPollInterval = 5ms;

// The windows, in transfers, grow while a transfer takes less than this beyond a round trip.
constexpr Duration kTargetDelay = 35ms;
const double kMinWindow = tune("MINW", 4);
const double kMinPeerWindow = tune("PEERW", 1);
// A member that is behind its peers needs a larger share of their uploads and of its own processor.
const double kMinCatchUpWindow = kMinWindow + 4;
constexpr uint64_t kCatchUpLagBytes = 6 * kMiB;
constexpr Duration kCatchUpDuration = 250ms;
// After the fetch of a small file; see journal/link-window.md.
constexpr Duration kLowDelayDuration = 1s;
constexpr Duration kLowTargetDelay = 15ms;
constexpr int64_t kMinLowDelayWindow = 2;
constexpr double kMaxWindow = 64;
constexpr double kWindowStep = 0.5;
// Other members wait for the chunks of which this client has a low rank. The lowest rank starts
// this many reads earlier than the highest, and earlier still for each level of the swarm below it.
constexpr double kRankOrderWeight = 16;
constexpr double kLevelOrderWeight = 8;
constexpr double kMinRelativeRank = 0.01;

// Members that fetch from one holder in different orders can then supply each other.
constexpr double kRandomOrderWeight = 16;
// A member waits only for its nearest predecessors on the ring. Otherwise all would fetch from the
// lowest rank, which has the chunk first.
constexpr ptrdiff_t kMinPredecessorCount = 2;
constexpr ptrdiff_t kPredecessorDivisor = 2;
constexpr double kRepeatedQueryCost = 4;
const Duration kDurationNoise = static_cast<int>(tune("NOISE", 10)) * 1ms;

// A call is overdue after this many mean transfer durations, and the minimum.
constexpr int kOverdueFactor = 3;
constexpr Duration kMinOverdueDelay = 100ms;
constexpr Duration kInitialOverdueDelay = 450ms;
// A peer is slow if it takes this many times as long as this client, plus the margin.
constexpr int kSlowFactor = 3;
constexpr Duration kSlowMargin = 25ms;
const uint64_t kMaxLagBytes = static_cast<uint64_t>(tune("LAG", 24)) * kMiB;
constexpr Duration kSlowUploadLifetime = 2s;
constexpr Duration kProbeInterval = 100ms;

bool is_connected(const Peer* peer) {
  return peer != nullptr && peer->state == Peer::State::kConnected;
}

double compute_order_offset(double relative_rank) {
  return (kRankOrderWeight * relative_rank) +
         (kLevelOrderWeight * std::log2(relative_rank + kMinRelativeRank));
}

Duration compute_query_wait(std::optional<Duration> transfer_duration) {
  return std::clamp(2 * transfer_duration.value_or(0s), kMinQueryWait, kMaxQueryWait);
}

void update_average(std::optional<Duration>& average, Duration sample) {
  // A slow peer's samples must not raise the limit above which it counts as slow.
  if (average) sample = std::min(sample, (kSlowFactor * *average) + kSlowMargin);
  average = average ? *average + ((sample - *average) / 8) : sample;
}

}  // namespace

SwarmScheduler::SwarmScheduler(EventLoop& loop, RpcEndpoint& endpoint, PeerTable& peers,
                               Counter& hedge_count, FailureHandler handle_failure)
    : loop_(loop),
      endpoint_(endpoint),
      peers_(peers),
      hedge_count_(hedge_count),
      handle_failure_(std::move(handle_failure)),
      hedge_policy_(loop, kMinOverdueDelay),
      window_(kMinWindow) {}

Task<std::optional<ChunkSlice>> SwarmScheduler::read_chunk(PeerRoute route,
                                                           proto::ReadPeerChunkRequest request,
                                                           Transfer transfer) {
  const double order = static_cast<double>(read_count_++) +
                       compute_order_offset(route.get_relative_rank()) +
                       (kRandomOrderWeight * generate_fraction());
  const auto read = std::make_shared<Read>(std::move(route), std::move(request),
                                           std::move(transfer), Condition(loop_), order);
  const auto entry = reads_.insert(std::ranges::upper_bound(reads_, order, {}, &Read::order), read);
  const absl::Cleanup remove_read = [&] {
    reads_.erase(entry);
    end_transfer(*read);
  };
  TimePoint wait_start_time = loop_.get_time();
  while (!read->chunk) {
    abandon_overdue_calls(*read);
    Duration timeout = kPollInterval;
    if (!read->transfer_call) {
      update_sources(*read);
      if (read->sources.empty()) break;
      const bool has_holder = std::ranges::any_of(
          read->sources, [&](const Address& address) { return read->holders.contains(address); });
      if (has_holder) {
        wait_start_time = loop_.get_time();
        start_transfers();
      }
      // Another holder is useful only while this client's own window has room.
      if (!read->transfer_call && !read->query_call &&
          (!has_holder || transfer_count_ < get_window())) {
        query_source(read);
        if (!read->query_call && !has_holder) timeout = kConnectionPollInterval;
      }
      const Duration elapsed = loop_.get_time() - wait_start_time;
      if (elapsed > kCallTimeout ||
          (elapsed > kMinServerFallbackDelay && hedge_policy_.admit_hedge(wait_start_time, 0))) {
        break;
      }
    }
    co_await read->changed.wait_for(timeout);
  }
  co_return read->chunk;
}

void SwarmScheduler::record_progress(const Address& address, InodeId inode_id,
                                     const PeerRoute& route,
                                     const proto::ReadPeerChunkResponse& response) {
  Peer& peer = *peers_.find_peer(address);
  PeerProgress& progress = peer.progress;
  progress.inode_id = inode_id;
  progress.fetched_offsets.assign(response.fetched_offsets().begin(),
                                  response.fetched_offsets().end());
  progress.is_silent = false;
  progress.is_trailing =
      (response.has_completed_offset() &&
       response.completed_offset() + kMaxLagBytes < route.get_completed_offset()) ||
      (delivery_interval_ &&
       response.delivery_interval_us() * 1us > (kSlowFactor * *delivery_interval_) + kSlowMargin);
  if (response.completed_offset() > route.get_completed_offset() + kCatchUpLagBytes) {
    catch_up_end_time_ = loop_.get_time() + kCatchUpDuration;
  }
  for (const std::shared_ptr<Read>& read : reads_) {
    if (!read->transfer_call && progress.has_chunk(read->request) &&
        read->holders.insert(address).second) {
      update_sources(*read);
    }
  }
  start_transfers();
}

Duration SwarmScheduler::get_delivery_interval() const {
  return std::max(delivery_interval_.value_or(0s),
                  transfer_count_ > 0 ? loop_.get_time() - interval_start_time_ : 0s);
}

void SwarmScheduler::update_sources(Read& read) {
  const PeerRoute& route = read.route;
  std::vector<const SwarmPlan::Member*> members;
  NetworkDistance max_distance = NetworkDistance::kRemote;
  for (const SwarmPlan::Member& member : route.get_members()) {
    const NetworkDistance distance = route.get_distance(member);
    if (distance > max_distance || !check_source(read, member)) continue;
    if (distance < std::exchange(max_distance, distance)) members.clear();
    members.push_back(&member);
  }
  const auto is_near = [&](const auto& member) {
    return route.get_distance(member) <= max_distance;
  };
  const auto max_count = std::max<ptrdiff_t>(
      kMinPredecessorCount,
      std::ranges::count_if(route.get_members(), is_near) / kPredecessorDivisor);
  read.sources.clear();
  if (max_distance == NetworkDistance::kRemote && route.has_near_source() &&
      route.has_server_rank())
    return;
  ptrdiff_t predecessor_count = 0;
  for (const SwarmPlan::Member* member : members) {
    if (route.is_predecessor(*member)) {
      if (predecessor_count >= max_count) continue;
      if (is_connected(peers_.find_peer(member->address))) ++predecessor_count;
    }
    read.sources.push_back(member->address);
  }
}

bool SwarmScheduler::check_source(Read& read, const SwarmPlan::Member& member) {
  const Address& address = member.address;
  if (read.failed_sources.contains(address)) return false;
  const Peer* const peer = peers_.find_peer(address);
  if (is_connected(peer) && peer->progress.has_chunk(read.request)) read.holders.insert(address);
  const bool is_holder = is_connected(peer) && read.holders.contains(address);
  if (!is_holder && !read.route.is_source(member)) return false;
  if (peer == nullptr) return true;
  const TimePoint now = loop_.get_time();
  if (now < peer->penalty_end_time || has_slow_uploads(*peer)) return false;
  if (peer->progress.is_silent || (!is_holder && peer->progress.is_trailing)) {
    if (peer->request_count == 0 && now - peer->last_use_time >= kProbeInterval) {
      tasks_.spawn(run_probe(read.route, read.request, address));
    }
    return false;
  }
  return peer->state != Peer::State::kConnecting || now - peer->last_use_time < kMaxConnectionWait;
}

bool SwarmScheduler::has_slow_uploads(const Peer& peer) const {
  return peer.transfer_duration && transfer_duration_ &&
         loop_.get_time() - peer.delivery_time < kSlowUploadLifetime &&
         *peer.transfer_duration > (kSlowFactor * *transfer_duration_) + kSlowMargin;
}

void SwarmScheduler::query_source(const std::shared_ptr<Read>& read) {
  std::optional<Address> best_address;
  double best_cost = 0;
  std::vector<Address> unconnected_sources;
  for (const Address& address : read->sources) {
    const Peer* const peer = peers_.find_peer(address);
    if (!is_connected(peer)) {
      unconnected_sources.push_back(address);
      continue;
    }
    if (read->holders.contains(address)) continue;
    const double cost =
        (kRepeatedQueryCost * static_cast<double>(read->queried_sources.count(address))) +
        peer->request_count + generate_fraction();
    if (!best_address || cost < best_cost) {
      best_address = address;
      best_cost = cost;
    }
  }
  if (best_address) tasks_.spawn(run_query(read, *best_address));
  size_t source_count = read->sources.size() - unconnected_sources.size();
  for (const Address& address : unconnected_sources) {
    if (source_count++ >= read->route.get_min_source_count()) break;
    peers_.connect_peer(address);
  }
}

Task<Result<PeerReply>> SwarmScheduler::send_query(PeerRoute route,
                                                   proto::ReadPeerChunkRequest request,
                                                   Address address, Duration max_wait) {
  request.set_is_query(true);
  request.set_max_wait_ms(max_wait / 1ms);
  Peer& peer = *peers_.find_peer(address);
  ++peer.request_count;
  const TimePoint send_time = loop_.get_time();
  Result<PeerReply> reply = co_await endpoint_.call<proto::ReadPeerChunkResponse>(
      address, request, {.timeout = kCallTimeout, .priority = Priority::kHigh});
  peer.last_use_time = loop_.get_time();
  if (reply) {
    const Duration round_trip_time =
        std::max<Duration>(0s, loop_.get_time() - send_time - (reply->body.wait_us() * 1us));
    peer.round_trip_time =
        std::min(peer.round_trip_time.value_or(round_trip_time), round_trip_time);
    record_progress(address, request.inode_id(), route, reply->body);
  } else {
    peer.progress.is_silent = false;
    handle_failure_(peer, address, reply.error());
  }
  --peer.request_count;
  co_return reply;
}

Task<> SwarmScheduler::run_query(std::shared_ptr<Read> read, Address address) {
  const TimePoint send_time = loop_.get_time();
  read->query_call = {address, send_time};
  read->queried_sources.insert(address);
  const Result<PeerReply> reply = co_await send_query(read->route, read->request, address,
                                                      compute_query_wait(transfer_duration_));
  if (reply && !reply->body.is_fetching()) {
    read->holders.insert(address);
  } else if (!reply || loop_.get_time() - send_time < kMinQueryWait / 2) {
    // An early reply would make this client repeat the query in a tight loop.
    read->failed_sources.insert(address);
  }
  if (read->query_call && read->query_call->address == address) read->query_call.reset();
  read->changed.notify_all();
}

Task<> SwarmScheduler::run_probe(PeerRoute route, proto::ReadPeerChunkRequest request,
                                 Address address) {
  std::ignore = co_await send_query(std::move(route), std::move(request), std::move(address), 1ms);
}

const Address* SwarmScheduler::select_holder(const Read& read) {
  const Address* best_address = nullptr;
  double best_cost = 0;
  for (const Address& address : read.sources) {
    if (!read.holders.contains(address) || read.failed_sources.contains(address)) continue;
    const Peer* const peer = peers_.find_peer(address);
    if (!is_connected(peer) || peer->transfer_count + 1 > std::max(kMinPeerWindow, peer->window) ||
        loop_.get_time() < peer->penalty_end_time) {
      continue;
    }
    const std::chrono::duration<double> duration =
        peer->transfer_duration.value_or(transfer_duration_.value_or(0s)) + kDurationNoise;
    const double cost = (peer->transfer_count + 1 + (generate_fraction() / 2)) * duration.count();
    if (best_address == nullptr || cost < best_cost) {
      best_address = &address;
      best_cost = cost;
    }
  }
  return best_address;
}

double SwarmScheduler::get_window() const {
  const TimePoint now = loop_.get_time();
  const double window = now < catch_up_end_time_ ? std::max(window_, kMinCatchUpWindow) : window_;
  if (now >= low_delay_end_time_ || !delivery_interval_) return window;
  const int64_t delivery_count =
      (kLowTargetDelay + (2 * round_trip_time_)) / std::max<Duration>(*delivery_interval_, 1us);
  return std::min(window, static_cast<double>(std::max(kMinLowDelayWindow, delivery_count)));
}

void SwarmScheduler::record_small_fetch() {
  low_delay_end_time_ = loop_.get_time() + kLowDelayDuration;
}

void SwarmScheduler::start_transfers() {
  for (const std::shared_ptr<Read>& read : reads_) {
    if (transfer_count_ >= get_window()) return;
    if (read->transfer_call || read->chunk) continue;
    if (const Address* const address = select_holder(*read)) {
      tasks_.spawn(run_transfer(read, *address));
    }
  }
}

Task<> SwarmScheduler::run_transfer(std::shared_ptr<Read> read, Address address) {
  const TimePoint send_time = loop_.get_time();
  read->transfer_call = {address, send_time};
  if (transfer_count_++ == 0) interval_start_time_ = send_time;
  Peer& peer = *peers_.find_peer(address);
  ++peer.request_count;
  ++peer.transfer_count;
  Result<ChunkSlice> chunk = co_await read->transfer(address);
  --peer.request_count;
  --peer.transfer_count;
  peer.last_use_time = loop_.get_time();
  if (chunk) {
    record_transfer(peer, loop_.get_time() - send_time);
    read->chunk = *std::move(chunk);
  } else {
    handle_failure_(peer, address, chunk.error());
    read->failed_sources.insert(address);
  }
  if (read->chunk || (read->transfer_call && read->transfer_call->address == address)) {
    end_transfer(*read);
  }
  read->changed.notify_all();
  start_transfers();
}

void SwarmScheduler::record_transfer(Peer& peer, Duration duration) {
  const TimePoint now = loop_.get_time();
  update_average(delivery_interval_, now - std::exchange(interval_start_time_, now));
  update_average(transfer_duration_, duration);
  hedge_policy_.record_latency(*transfer_duration_);
  round_trip_time_ = peer.round_trip_time.value_or(0s);
  const Duration target_duration = kTargetDelay + (2 * round_trip_time_);
  if (duration > target_duration) {
    window_ = std::max(kMinWindow, window_ - kWindowStep);
  } else if (transfer_count_ >= window_) {
    window_ = std::min(kMaxWindow, window_ + kWindowStep);
  }
  if (duration > std::max(target_duration, *transfer_duration_ * 5 / 4)) {
    peer.window = std::max(1.0, peer.window - kWindowStep);
  } else if (peer.transfer_count + 2 > peer.window) {
    peer.window = std::min(window_, peer.window + kWindowStep);
  }
}

double SwarmScheduler::generate_fraction() {
  return std::ldexp(static_cast<double>(loop_.generate_random()), -64);
}

void SwarmScheduler::end_transfer(Read& read) {
  if (std::exchange(read.transfer_call, std::nullopt)) --transfer_count_;
}

void SwarmScheduler::abandon_overdue_calls(Read& read) {
  const TimePoint now = loop_.get_time();
  const Duration delay = transfer_duration_
                             ? std::max(kMinOverdueDelay, kOverdueFactor * *transfer_duration_)
                             : kInitialOverdueDelay;
  if (read.transfer_call) {
    const Call& call = *read.transfer_call;
    Peer& peer = *peers_.find_peer(call.address);
    // The other transfers from a silent peer follow its first hedge, without a budget.
    if (now - call.send_time > delay &&
        (peers_.has_failed(call.address) || hedge_policy_.admit_hedge(call.send_time, 0))) {
      peer.penalty_end_time = now + kCallTimeout;
      hedge_count_.Increment();
      read.failed_sources.insert(call.address);
      end_transfer(read);
    }
  }
  if (read.query_call &&
      now - read.query_call->send_time > compute_query_wait(transfer_duration_) + delay) {
    Peer& peer = *peers_.find_peer(read.query_call->address);
    // The reply may be behind a chunk on this client's own link.
    if (peer.transfer_count == 0) peer.progress.is_silent = true;
    read.query_call.reset();
  }
}

}  // namespace capfs
