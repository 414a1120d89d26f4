#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "base/ids.h"
#include "protocol/peer_address.h"
#include "rpc/endpoint.h"

namespace capfs {

// What a member of a large file's swarm said in its last reply.
struct PeerProgress {
  bool has_chunk(const proto::ReadPeerChunkRequest& request) const {
    return request.inode_id() == inode_id &&
           std::ranges::find(fetched_offsets, request.offset()) != fetched_offsets.end();
  }

  InodeId inode_id = 0;
  std::vector<uint64_t> fetched_offsets;
  bool is_trailing = false;  // It receives chunks too late to be waited for.
  bool is_silent = false;    // A query has been overdue since then.
};

// This client's connection to another client, and its measurements of that client.
struct Peer {
  enum class State : uint8_t { kDisconnected, kConnecting, kConnected };

  State state = State::kDisconnected;
  uint32_t request_count = 0;  // The unanswered ones. The entry is not removed while it has any.
  TimePoint last_use_time;
  TimePoint delivery_time;
  // Of a request, without the peer's wait for its own fetch.
  std::optional<Duration> transfer_duration;
  // The segments by which the peer's read trailed this client's at `lag_time`.
  double lag = 0;
  TimePoint lag_time;
  // Until then, the peer is tried last, or not at all.
  TimePoint penalty_end_time = TimePoint::min();
  TimePoint exclusion_end_time = TimePoint::min();
  // The rest belongs to the SwarmScheduler.
  PeerProgress progress;
  std::optional<Duration> round_trip_time;  // The least one.
  uint32_t transfer_count = 0;              // The part of `request_count` that returns data.
  double window = 1;                        // The limit of `transfer_count`.
};

// Enough for the warm connections and the stripe owners of three files. With fewer, each renewal of
// one swarm would displace the connections of another.
inline constexpr size_t kMaxPeerCount = 160;

// The bounded set of outgoing connections to other clients, which all swarms share. A connection
// is opened by a greeting, so that no chunk request waits for a handshake.
class PeerTable {
 public:
  PeerTable(EventLoop& loop, RpcEndpoint& endpoint);

  // Returns null for an unknown address.
  Peer* find_peer(const Address& address);
  // Connects in the background, unless the peer is connected or excluded. If `own_address` is
  // given, the peer connects to it in turn.
  const Peer& connect_peer(const Address& address, const std::optional<Address>& own_address = {});
  // Excludes the peer for a time if `error` shows that it is unreachable or faulty, and returns
  // whether it does.
  bool exclude_peer(const Address& address, const Error& error);
  // True if the last request to the peer failed or was overtaken, and that was recent.
  bool has_failed(const Address& address) const;
  std::vector<RingPosition> list_connected_positions() const;
  // Resumes when a connection attempt ends, or after `timeout`.
  Task<bool> wait_for_connection(Duration timeout) { return greeting_ended_.wait_for(timeout); }

 private:
  Task<Result<Reply<proto::GreetPeerResponse>>> answer_greeting(proto::GreetPeerRequest request);
  Task<> send_greeting(Address address, proto::GreetPeerRequest request);
  void remove_idle_peers();

  EventLoop& loop_;
  RpcEndpoint& endpoint_;
  std::map<Address, Peer> peers_;
  Condition greeting_ended_;
  TaskScope tasks_;
};

}  // namespace capfs
