#include "client/peer/peer_reader.h"

#include <algorithm>
#include <cmath>

#include "protocol/limits.h"

#include "base/x_knob.h"

namespace capfs {
namespace {
X_KNOB(size_t, SREADS, 0);
X_KNOB(size_t, EARLYREADS, 4);

// A live peer answers within this time, if only that it is still fetching the chunk.
X_KNOB(Duration, kMaxFetchWait, 250ms);
X_KNOB(Duration, kMinHedgeDelay, kMaxFetchWait + 200ms);
// While other replies arrive, a late one is probably queued on this client's own link.
X_KNOB(Duration, kBusyLinkHedgeDelay, 2s);
X_KNOB(Duration, kLinkIdleTimeout, 100ms);
X_KNOB(Duration, kPollInterval, 50ms);
X_KNOB(Duration, kPlanPollInterval, 2ms);
// Ends a request that hedging has long since replaced, and a read whose sources keep fetching.
X_KNOB(Duration, kRequestTimeout, 10s);
X_KNOB(Duration, kMinServerFallbackDelay, 3s);
X_KNOB(Duration, kMaxConnectionWait, 150ms);
X_KNOB(Duration, kConnectionPollInterval, 10ms);

// The measurements of an unused peer are forgotten at this rate, so that it is tried again.
X_KNOB(Duration, kMeasurementHalfLife, 2s);
// The terms of the expected completion time; see journal/source-selection.md.
X_KNOB(double, kMeasurementWeight, 0.5);
X_KNOB(double, kDiskWeight, 0.5);
X_KNOB(double, kMaxJitter, 0.25);
X_KNOB(double, kRequestWeight, 0.5);
X_KNOB(double, kLagPerDoubling, 24);
X_KNOB(double, kToleratedLag, 12);
X_KNOB(double, kMaxLag, 64);
X_KNOB(double, kRefusalLag, 24);
X_KNOB(int, kMaxSampleFactor, 3);
X_KNOB(size_t, kMinSampleBytes, 16 * kKiB);

// The data servers count as busy, or as idle, if they take this many times as long as the peers.
// A peer's time leaves out its wait for its own fetch, and the upload that it costs a reader.
X_KNOB(double, kBusyServerFactor, 3);
X_KNOB(double, kIdleServerFactor, 0.7);
X_KNOB(Duration, kServerSampleLifetime, 1s);
X_KNOB(uint64_t, kDecisionsPerProbe, 16);
X_KNOB(size_t, kMaxOptionalServerReadCount, 4);

Counter& add_error_counter(Metrics& metrics, const std::string& cause) {
  return metrics.add_counter("capfs_peer_failed_requests_total",
                             "Chunk requests to peers that did not return the chunk",
                             {{"cause", cause}});
}

void update_average(std::optional<Duration>& average, Duration sample, int sample_count) {
  average = average ? *average + ((sample - *average) / sample_count) : sample;
}

double compute_decay(std::chrono::duration<double> age) {
  return std::exp2(-std::max(0.0, age / kMeasurementHalfLife));
}

}  // namespace

PeerReader::PeerReader(EventLoop& loop, RpcEndpoint& endpoint, PeerTable& peers, Metrics& metrics,
                       NetworkLocation location)
    : loop_(loop),
      endpoint_(endpoint),
      peers_(peers),
      hedge_policy_(loop, kMinHedgeDelay),
      server_read_ended_(loop),
      request_count_(metrics.add_counter("capfs_peer_requests_total", "Chunk requests to peers")),
      hedge_count_(metrics.add_counter("capfs_peer_hedges_total",
                                       "Chunk requests sent elsewhere because a peer was slow")),
      miss_count_(add_error_counter(metrics, "refused")),
      failure_count_(add_error_counter(metrics, "unreachable")),
      wrong_reply_count_(add_error_counter(metrics, "wrong_data")),
      traffic_(metrics, location, "peer"),
      scheduler_(loop, endpoint, peers, hedge_count_,
                 std::bind_front(&PeerReader::record_failure, this)) {}

Task<std::optional<ChunkSlice>> PeerReader::read_chunk(PeerRoute route,
                                                       proto::ReadPeerChunkRequest request,
                                                       ReplyDecoder decoder,
                                                       std::shared_ptr<ChunkAssembly> assembly) {
  // The first members of a large swarm see a small one, and must not queue whole windows.
  while (route.should_wait_for_plan() || (!route.is_stable() && route.is_server_reader() &&
                                          server_read_count_ >= EARLYREADS) ||
     (SREADS > 0 && route.is_large_file() && route.is_server_reader() && server_read_count_ >= SREADS)) {
    co_await server_read_ended_.wait_for(kPlanPollInterval);
  }
  if (should_use_servers(route)) co_return std::nullopt;
  request.set_rank(route.get_rank());
  request.set_max_wait_ms(kMaxFetchWait / 1ms);
  const auto read = std::make_shared<Read>(std::move(route), std::move(request), std::move(decoder),
                                           Condition(loop_));
  read->assembly = std::move(assembly);
  if (read->route.is_large_file()) {
    co_return co_await scheduler_.read_chunk(read->route, read->request,
                                             [this, read](Address address) {
                                               request_count_.Increment();
                                               return call_peer(read.get(), std::move(address));
                                             });
  }
  const TimePoint start_time = loop_.get_time();
  while (true) {
    Selection selection = select_source(*read);
    if (selection.source) {
      const TimePoint send_time = loop_.get_time();
      tasks_.spawn(run_request(read, *selection.source));
      const auto is_pending = [&] {
        return std::ranges::count(read->pending_sources, *selection.source) > 0;
      };
      while (!read->chunk && is_pending() && !admit_hedge(*read, send_time)) {
        co_await read->changed.wait_for(
            std::max(kPollInterval, send_time + kMinHedgeDelay - loop_.get_time()));
      }
    } else if (selection.is_connecting && !read->route.is_server_reader()) {
      co_await peers_.wait_for_connection(kConnectionPollInterval);
    } else {
      break;
    }
    const Duration elapsed = loop_.get_time() - start_time;
    if (read->chunk || elapsed > kRequestTimeout ||
        (elapsed > kMinServerFallbackDelay && hedge_policy_.admit_hedge(start_time, 0))) {
      break;
    }
  }
  co_return read->chunk;
}

Task<Result<ChunkSlice>> PeerReader::measure_server_read(Task<Result<ChunkSlice>> read) {
  const TimePoint start_time = loop_.get_time();
  ++server_read_count_;
  Result<ChunkSlice> slice = co_await read;
  --server_read_count_;
  x_trace("server {:.1f}", (loop_.get_time() - start_time) / 1us / 1e3);
  server_read_ended_.notify_all();
  if (!slice) co_return slice;
  if (loop_.get_time() - server_delivery_time_ > kServerSampleLifetime) server_duration_.reset();
  server_delivery_time_ = loop_.get_time();
  update_average(server_duration_, loop_.get_time() - start_time, 4);
  co_return slice;
}

bool PeerReader::should_use_servers(const PeerRoute& route) {
  const bool is_measured =
      server_duration_ && loop_.get_time() - server_delivery_time_ < kServerSampleLifetime;
  if (!route.is_server_reader()) {
    return route.is_optional_server_reader() && is_measured && peer_duration_ &&
           server_read_count_ < (SREADS ? SREADS : kMaxOptionalServerReadCount) &&
           *server_duration_ < kIdleServerFactor * *peer_duration_;
  }
  if (!is_measured) return true;
  const bool are_servers_busy =
      peer_duration_ && *server_duration_ > kBusyServerFactor * *peer_duration_;
  // A probe takes the other choice, which keeps both averages current.
  const bool is_probe = ++server_decision_count_ % kDecisionsPerProbe == 0;
  return are_servers_busy == is_probe;
}

bool PeerReader::admit_hedge(const Read& read, TimePoint send_time) {
  const TimePoint now = loop_.get_time();
  const Address& address = read.pending_sources.back();
  Peer& peer = *peers_.find_peer(address);
  // A peer that keeps delivering is busy, and a hedge would only add to the load.
  const Duration silence = now - std::max(send_time, peer.delivery_time);
  if (silence < kMinHedgeDelay) return false;
  // The other requests to a silent peer follow its first hedge, without a budget.
  if (!peers_.has_failed(address)) {
    const bool is_link_busy =
        now - std::max(peer_delivery_time_, server_delivery_time_) < kLinkIdleTimeout;
    if ((is_link_busy && silence < kBusyLinkHedgeDelay) || !hedge_policy_.admit_hedge(send_time, 0))
      return false;
    peer.penalty_end_time = now + kRequestTimeout;
  }
  hedge_count_.Increment();
  return true;
}

double PeerReader::estimate_completion_time(const Peer& peer, const PeerSource& source) const {
  const TimePoint now = loop_.get_time();
  double transfer_time = 1;
  if (peer.transfer_duration && peer_duration_) {
    const double ratio =
        std::chrono::duration<double>(*peer.transfer_duration + 1ms) / (*peer_duration_ + 1ms);
    transfer_time += kMeasurementWeight * (ratio - 1) * compute_decay(now - peer.delivery_time);
  }
  // A member that trails has no spare capacity, so its share falls until it keeps pace.
  const double lag_factor =
      std::exp2(peer.lag * compute_decay(now - peer.lag_time) / kLagPerDoubling);
  // Without it, all members that lack measurements would select the same source.
  const double jitter = kMaxJitter * std::ldexp(static_cast<double>(loop_.generate_random()), -64);
  return jitter + (source.needs_disk ? kDiskWeight : 0) +
         (lag_factor * transfer_time * (1 + source.cost + (kRequestWeight * peer.request_count)));
}

PeerReader::Selection PeerReader::select_source(const Read& read) {
  Selection selection;
  double best_time = 0;
  size_t source_count = 0;
  std::vector<Address> unconnected_sources;
  std::vector<PeerSource> sources = read.route.list_sources();
  std::erase_if(sources, [&](const PeerSource& source) {
    return read.used_sources.contains(source.address) || peers_.has_failed(source.address);
  });
  // No chunk crosses a boundary while a connected member inside is expected to have it.
  NetworkDistance max_distance = NetworkDistance::kRemote;
  for (const PeerSource& source : sources) {
    const Peer* const peer = peers_.find_peer(source.address);
    if (peer != nullptr && peer->state == Peer::State::kConnected &&
        !read.fetching_sources.contains(source.address)) {
      max_distance = std::min(max_distance, source.distance);
    }
  }
  for (PeerSource& source : sources) {
    if (source.distance > max_distance) continue;
    Address& address = source.address;
    const Peer* const peer = peers_.find_peer(address);
    if (peer == nullptr || peer->state != Peer::State::kConnected) {
      unconnected_sources.push_back(std::move(address));
      continue;
    }
    const double time = estimate_completion_time(*peer, source) *
                        (1 + 0.5 * static_cast<double>(read.fetching_sources.count(address)));
    if (source_count++ == 0 || time < best_time) {
      best_time = time;
      selection.source = std::move(address);
    }
  }
  // The plan lists the nearest members first. Those in the middle have neither the depth of the
  // first ones nor the load of the last ones.
  std::ranges::rotate(unconnected_sources,
                      unconnected_sources.begin() + (std::ssize(unconnected_sources) / 2));
  // A new connection displaces an idle entry of a full table, which must not be the selected one.
  Peer* const selected_peer = selection.source ? peers_.find_peer(*selection.source) : nullptr;
  if (selected_peer != nullptr) ++selected_peer->request_count;
  for (const Address& address : unconnected_sources) {
    if (source_count >= read.route.get_min_source_count()) break;
    const Peer& peer = peers_.connect_peer(address);
    ++source_count;
    selection.is_connecting |= peer.state == Peer::State::kConnecting &&
                               loop_.get_time() - peer.last_use_time < kMaxConnectionWait;
  }
  if (selected_peer != nullptr) --selected_peer->request_count;
  return selection;
}

Task<> PeerReader::run_request(std::shared_ptr<Read> read, Address address) {
  request_count_.Increment();
  read->pending_sources.push_back(address);
  read->used_sources.insert(address);
  Peer& peer = *peers_.find_peer(address);
  ++peer.request_count;
  Result<ChunkSlice> chunk = co_await call_peer(read.get(), address);
  --peer.request_count;
  peer.last_use_time = loop_.get_time();
  if (chunk) {
    read->chunk = *std::move(chunk);
  } else if (read->used_sources.contains(address)) {
    record_failure(peer, address, chunk.error());
  }
  std::erase(read->pending_sources, address);
  read->changed.notify_all();
}

Task<Result<EncodedBlocks>> PeerReader::read_part(Read* read, Address address,
                                                  proto::ChunkPart part) {
  proto::ReadPeerChunkRequest request = read->request;
  *request.mutable_part() = std::move(part);
  CAPFS_CO_ASSIGN_OR_RETURN(const PeerReply reply,
                            co_await send_request(read, std::move(address), std::move(request)));
  co_return unpack_chunk_part(reply);
}

Task<Result<ChunkSlice>> PeerReader::call_peer(Read* read, Address address) {
  if (read->assembly) {
    CAPFS_CO_ASSIGN_OR_RETURN(std::optional<ChunkSlice> chunk,
                              co_await read->assembly->read_chunk(
                                  std::bind_front(&PeerReader::read_part, this, read, address)));
    if (chunk) co_return *std::move(chunk);
  }
  CAPFS_CO_ASSIGN_OR_RETURN(PeerReply reply, co_await send_request(read, address, read->request));
  if (read->chunk) co_return *read->chunk;
  const size_t byte_count = reply.payload.size();
  co_return co_await run_computation(
      &loop_, byte_count,
      [decoder = read->decoder, reply = std::move(reply)] { return decoder(reply); });
}

Task<Result<PeerReply>> PeerReader::send_request(Read* read, Address address,
                                                 proto::ReadPeerChunkRequest request) {
  const TimePoint send_time = loop_.get_time();
  CAPFS_CO_ASSIGN_OR_RETURN(PeerReply reply,
                            co_await endpoint_.call<proto::ReadPeerChunkResponse>(
                                address, std::move(request), {.timeout = kRequestTimeout}));
  const TimePoint now = loop_.get_time();
  Peer& peer = *peers_.find_peer(address);
  peer.penalty_end_time = peer.exclusion_end_time;
  traffic_.record_bytes(traffic_.get_distance(read->route.find_location(address)),
                        reply.payload.size());
  if (read->route.is_large_file()) {
    scheduler_.record_progress(address, read->request.inode_id(), read->route, reply.body);
  }
  if (reply.body.has_completed_offset()) {
    const double lag_bytes = static_cast<double>(read->route.get_completed_offset()) -
                             static_cast<double>(reply.body.completed_offset());
    peer.lag = std::clamp((lag_bytes / kSegmentSize) - kToleratedLag, 0.0, kMaxLag);
    peer.lag_time = now;
  }
  if (reply.body.is_fetching()) {
    // An early reply would make this client repeat the request in a tight loop. A partial reader
    // needs too few blocks to wait for a slow owner's whole chunk.
    if (now - send_time >= kMaxFetchWait / 2 && read->route.get_rank() != kLeafRank) {
      read->used_sources.erase(address);
    }
    read->fetching_sources.insert(address);
    co_return make_error(ErrorCode::kNotFound, "peer={} is fetching the chunk", address.format());
  }
  const Duration duration = std::max<Duration>(0ns, now - send_time - (reply.body.wait_us() * 1us));
  peer_delivery_time_ = peer.delivery_time = now;
  // A piece list takes a round trip, and says nothing about the peer's rate.
  if (reply.payload.size() < kMinSampleBytes) co_return reply;
  update_average(peer.transfer_duration, duration, 2);
  // A slow peer's replies must not raise the delay after which it counts as slow.
  const Duration sample =
      std::min(duration, (kMaxSampleFactor * peer_duration_.value_or(duration)) + kPollInterval);
  update_average(peer_duration_, sample, 16);
  hedge_policy_.record_latency(sample);
  co_return reply;
}

void PeerReader::record_failure(Peer& peer, const Address& address, const Error& error) {
  if (peers_.exclude_peer(address, error)) {
    (error.code == ErrorCode::kCorrupt ? wrong_reply_count_ : failure_count_).Increment();
    return;
  }
  miss_count_.Increment();
  const TimePoint now = loop_.get_time();
  peer.lag = std::min(
      kMaxLag, (peer.lag * compute_decay(now - std::exchange(peer.lag_time, now))) + kRefusalLag);
}

}  // namespace capfs
