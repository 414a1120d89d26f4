#include "client/peer/peer_reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

namespace capfs {
namespace {

constexpr Duration kMinHedgeDelay = 300ms;
constexpr Duration kPollInterval = 50ms;
// Ends a request that hedging has long since replaced.
constexpr Duration kRequestTimeout = 10s;
constexpr Duration kPenaltyDuration = 2s;
constexpr Duration kUnreachableExclusion = 5s;
constexpr Duration kWrongReplyExclusion = 10min;
// The latency of an unused peer is forgotten at this rate, so that the peer is tried again.
constexpr Duration kLatencyHalfLife = 2s;
// An alternative source must be this much faster than the planned one, whose load is balanced.
constexpr double kAlternativeCostFactor = 2;
constexpr int kMaxLatencyFactor = 3;
constexpr size_t kMaxPeerCount = 64;

Counter& add_error_counter(Metrics& metrics, const std::string& cause) {
  return metrics.add_counter("capfs_peer_failed_requests_total",
                             "Chunk requests to peers that did not return the chunk",
                             {{"cause", cause}});
}

}  // namespace

PeerReader::PeerReader(EventLoop& loop, RpcEndpoint& endpoint, Metrics& metrics)
    : loop_(loop),
      endpoint_(endpoint),
      hedge_policy_(loop, kMinHedgeDelay),
      request_count_(metrics.add_counter("capfs_peer_requests_total", "Chunk requests to peers")),
      hedge_count_(metrics.add_counter("capfs_peer_hedges_total",
                                       "Chunk requests sent elsewhere because a peer was slow")),
      miss_count_(add_error_counter(metrics, "refused")),
      failure_count_(add_error_counter(metrics, "unreachable")),
      wrong_reply_count_(add_error_counter(metrics, "wrong_data")) {}

Task<std::optional<ChunkSlice>> PeerReader::read_chunk(PeerRoute route,
                                                       proto::ReadPeerChunkRequest request,
                                                       ReplyDecoder decoder,
                                                       std::shared_ptr<ChunkAssembly> assembly) {
  request.set_rank(route.rank);
  const auto read =
      std::make_shared<Read>(std::move(request), std::move(decoder), Condition(loop_));
  read->assembly = std::move(assembly);
  TimePoint send_time;
  while (!read->chunk) {
    if (!read->pending_sources.empty()) {
      if (!admit_hedge(*read, route.sources, send_time)) {
        co_await read->changed.wait_for(kPollInterval);
        continue;
      }
      hedge_count_.Increment();
    }
    std::optional<Address> source = take_source(route.sources);
    if (!source) co_return std::nullopt;
    send_time = loop_.get_time();
    tasks_.spawn(run_request(read, *std::move(source)));
  }
  co_return read->chunk;
}

bool PeerReader::admit_hedge(const Read& read, const std::vector<Address>& sources,
                             TimePoint send_time) {
  // A peer that keeps delivering is busy, and a hedge would only add to the load.
  const TimePoint delivery_time = peers_.at(read.pending_sources.back()).delivery_time;
  if (loop_.get_time() - std::max(send_time, delivery_time) < kMinHedgeDelay) return false;
  // Leaving a peer that another hedge has overtaken for a better one needs no budget.
  const auto is_failed = std::bind_front(&PeerReader::has_failed, this);
  return (std::ranges::all_of(read.pending_sources, is_failed) &&
          !std::ranges::all_of(sources, is_failed)) ||
         hedge_policy_.admit_hedge(send_time, static_cast<int>(read.pending_sources.size()) - 1);
}

bool PeerReader::has_failed(const Address& address) const {
  const auto entry = peers_.find(address);
  return entry != peers_.end() && loop_.get_time() < entry->second.penalty_end_time;
}

bool PeerReader::is_excluded(const Address& address) const {
  const auto entry = peers_.find(address);
  return entry != peers_.end() && loop_.get_time() < entry->second.exclusion_end_time;
}

Duration PeerReader::estimate_latency(const Peer& peer) const {
  const TimePoint now = loop_.get_time();
  Duration latency = peer.latency.value_or(mean_latency_);
  if (!peer.request_times.empty()) return std::max(latency, now - *peer.request_times.begin());
  const std::chrono::duration<double> idle_time = now - peer.last_use_time;
  return mean_latency_ + duration_cast<Duration>((latency - mean_latency_) *
                                                 std::exp2(-idle_time / kLatencyHalfLife));
}

std::optional<Address> PeerReader::take_source(std::vector<Address>& sources) const {
  std::erase_if(sources, [&](const Address& address) { return is_excluded(address); });
  if (sources.empty()) return std::nullopt;
  const auto compute_cost = [&](const Address& address) {
    const auto entry = peers_.find(address);
    const Duration latency =
        entry == peers_.end() ? mean_latency_ : estimate_latency(entry->second);
    const double factor = &address == sources.data() ? 1 : kAlternativeCostFactor;
    return std::pair(has_failed(address), (latency + kPollInterval) * factor);
  };
  const auto best = std::ranges::min_element(sources, {}, compute_cost);
  Address address = std::move(*best);
  sources.erase(best);
  return address;
}

Task<> PeerReader::run_request(std::shared_ptr<Read> read, Address address) {
  request_count_.Increment();
  read->pending_sources.push_back(address);
  const TimePoint start_time = loop_.get_time();
  // An entry with an unanswered request is never removed.
  Peer& peer = peers_[address];
  if (peer.latency && peer.request_times.empty()) peer.latency = estimate_latency(peer);
  const auto request_time = peer.request_times.insert(start_time);
  remove_idle_peers();
  Result<ChunkSlice> chunk = co_await call_peer(read.get(), address);
  peer.request_times.erase(request_time);
  peer.last_use_time = loop_.get_time();

  const auto own_entry = std::ranges::find(read->pending_sources, address);
  if (chunk) {
    peer.delivery_time = loop_.get_time();
    const Duration latency = loop_.get_time() - start_time;
    peer.latency = ((3 * peer.latency.value_or(latency)) + latency) / 4;
    if (!read->chunk) {
      // A slow peer's replies must not raise the delay after which it counts as slow.
      const Duration sample =
          std::min(latency, (kMaxLatencyFactor * mean_latency_) + kPollInterval);
      mean_latency_ += (sample - mean_latency_) / 16;
      hedge_policy_.record_latency(sample);
      for (auto overtaken = read->pending_sources.begin(); overtaken != own_entry; ++overtaken) {
        peers_.at(*overtaken).penalty_end_time = loop_.get_time() + kPenaltyDuration;
      }
      read->chunk = *std::move(chunk);
    }
  } else {
    record_failure(peer, address, chunk.error());
  }
  read->pending_sources.erase(own_entry);
  read->changed.notify_all();
}

Task<Result<EncodedBlocks>> PeerReader::read_part(Read* read, Address address,
                                                  proto::ChunkPart part) {
  proto::ReadPeerChunkRequest request = read->request;
  *request.mutable_part() = std::move(part);
  CAPFS_CO_ASSIGN_OR_RETURN(
      const PeerReply reply,
      co_await endpoint_.call<proto::ReadPeerChunkResponse>(std::move(address), std::move(request),
                                                            {.timeout = kRequestTimeout}));
  co_return unpack_chunk_part(reply);
}

Task<Result<ChunkSlice>> PeerReader::call_peer(Read* read, Address address) {
  if (read->assembly) {
    CAPFS_CO_ASSIGN_OR_RETURN(std::optional<ChunkSlice> chunk,
                              co_await read->assembly->read_chunk(
                                  std::bind_front(&PeerReader::read_part, this, read, address)));
    if (chunk) co_return *std::move(chunk);
  }
  CAPFS_CO_ASSIGN_OR_RETURN(auto reply,
                            co_await endpoint_.call<proto::ReadPeerChunkResponse>(
                                std::move(address), read->request, {.timeout = kRequestTimeout}));
  if (read->chunk) co_return *read->chunk;
  const size_t byte_count = reply.payload.size();
  co_return co_await run_computation(
      &loop_, byte_count,
      [decoder = read->decoder, reply = std::move(reply)] { return decoder(reply); });
}

void PeerReader::record_failure(Peer& peer, const Address& address, const Error& error) {
  const TimePoint now = loop_.get_time();
  if (error.code == ErrorCode::kCorrupt) {
    wrong_reply_count_.Increment();
    if (!is_excluded(address))
      spdlog::warn("excluding peer={}: {}", address.format(), error.message);
    peer.exclusion_end_time = now + kWrongReplyExclusion;
  } else if (error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout) {
    failure_count_.Increment();
    peer.exclusion_end_time = std::max(peer.exclusion_end_time, now + kUnreachableExclusion);
  } else {
    miss_count_.Increment();
  }
  peer.penalty_end_time = std::max(peer.exclusion_end_time, now + kPenaltyDuration);
}

void PeerReader::remove_idle_peers() {
  while (peers_.size() > kMaxPeerCount) {
    const auto oldest = std::ranges::min_element(peers_, {}, [](const auto& entry) {
      const Peer& peer = entry.second;
      return std::pair(!peer.request_times.empty(), peer.last_use_time);
    });
    if (!oldest->second.request_times.empty()) return;
    endpoint_.disconnect(oldest->first);
    peers_.erase(oldest);
  }
}

}  // namespace capfs
