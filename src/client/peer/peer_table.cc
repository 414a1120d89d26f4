#include "client/peer/peer_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace capfs {
namespace {

constexpr Duration kGreetingTimeout = 10s;
constexpr Duration kUnreachableExclusion = 5s;
constexpr Duration kWrongReplyExclusion = 10min;

bool is_in_use(const Peer& peer) {
  return peer.request_count > 0 || peer.state == Peer::State::kConnecting;
}

}  // namespace

PeerTable::PeerTable(EventLoop& loop, RpcEndpoint& endpoint)
    : loop_(loop), endpoint_(endpoint), greeting_ended_(loop) {
  endpoint.register_call_handler<proto::GreetPeerRequest, proto::GreetPeerResponse>(
      {Role::kWorker}, [this](const RequestContext&, proto::GreetPeerRequest request) {
        return answer_greeting(std::move(request));
      });
  endpoint.add_disconnect_handler([this](const Address& address) {
    Peer* const peer = find_peer(address);
    if (peer != nullptr && peer->state == Peer::State::kConnected) {
      peer->state = Peer::State::kDisconnected;
    }
  });
}

Peer* PeerTable::find_peer(const Address& address) {
  const auto entry = peers_.find(address);
  return entry == peers_.end() ? nullptr : &entry->second;
}

const Peer& PeerTable::connect_peer(const Address& address,
                                    const std::optional<Address>& own_address) {
  if (!peers_.contains(address)) remove_idle_peers();
  Peer& peer = peers_[address];
  if (peer.state == Peer::State::kDisconnected && loop_.get_time() >= peer.exclusion_end_time) {
    peer.state = Peer::State::kConnecting;
    peer.last_use_time = loop_.get_time();
    proto::GreetPeerRequest request;
    if (own_address) *request.mutable_address() = encode_peer_address(*own_address);
    tasks_.spawn(send_greeting(address, std::move(request)));
  }
  return peer;
}

Task<Result<Reply<proto::GreetPeerResponse>>> PeerTable::answer_greeting(
    proto::GreetPeerRequest request) {
  if (is_valid_peer_address(request.address()) && peers_.size() < kMaxPeerCount) {
    connect_peer(decode_peer_address(request.address()));
  }
  co_return Reply<proto::GreetPeerResponse>();
}

Task<> PeerTable::send_greeting(Address address, proto::GreetPeerRequest request) {
  const auto reply = co_await endpoint_.call<proto::GreetPeerResponse>(
      address, std::move(request), {.timeout = kGreetingTimeout});
  peers_.at(address).state = reply ? Peer::State::kConnected : Peer::State::kDisconnected;
  if (!reply) exclude_peer(address, {ErrorCode::kUnavailable, reply.error().message});
  greeting_ended_.notify_all();
}

bool PeerTable::exclude_peer(const Address& address, const Error& error) {
  Peer& peer = peers_.at(address);
  const TimePoint now = loop_.get_time();
  if (error.code == ErrorCode::kCorrupt) {
    if (now >= peer.exclusion_end_time) {
      spdlog::warn("excluding peer={}: {}", address.format(), error.message);
    }
    peer.exclusion_end_time = now + kWrongReplyExclusion;
  } else if (error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout) {
    peer.exclusion_end_time = std::max(peer.exclusion_end_time, now + kUnreachableExclusion);
    if (peer.state == Peer::State::kConnected) peer.state = Peer::State::kDisconnected;
  } else {
    return false;
  }
  peer.penalty_end_time = peer.exclusion_end_time;
  return true;
}

bool PeerTable::has_failed(const Address& address) const {
  const auto entry = peers_.find(address);
  return entry != peers_.end() && loop_.get_time() < entry->second.penalty_end_time;
}

std::vector<RingPosition> PeerTable::list_connected_positions() const {
  std::vector<RingPosition> positions;
  for (const auto& [address, peer] : peers_) {
    if (peer.state == Peer::State::kConnected && !has_failed(address) &&
        positions.size() < kMaxPeerCount) {
      positions.push_back(compute_ring_position(address));
    }
  }
  return positions;
}

void PeerTable::remove_idle_peers() {
  while (peers_.size() >= kMaxPeerCount) {
    // An excluded peer is unused, but its removal would end the exclusion.
    const auto oldest =
        std::ranges::min_element(peers_, {}, [now = loop_.get_time()](const auto& entry) {
          const Peer& peer = entry.second;
          return std::tuple(is_in_use(peer), now < peer.exclusion_end_time, peer.last_use_time);
        });
    if (is_in_use(oldest->second)) return;
    endpoint_.disconnect(oldest->first);
    peers_.erase(oldest);
  }
}

}  // namespace capfs
