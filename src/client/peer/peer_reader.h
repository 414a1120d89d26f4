#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/metrics.h"
#include "client/delta/delta_reader.h"
#include "client/peer/peer_messages.h"
#include "client/peer/peer_route.h"
#include "rpc/data_plane/hedge_policy.h"
#include "rpc/endpoint.h"

namespace capfs {

// Reads chunks from other clients: chooses among the sources of a route by their latency, hedges,
// verifies the replies, and bounds the outgoing connections.
class PeerReader {
 public:
  // Verifies a reply, and fails with kCorrupt if it is wrong. May run on another thread.
  using ReplyDecoder = std::function<Result<ChunkSlice>(PeerReply)>;

  PeerReader(EventLoop& loop, RpcEndpoint& endpoint, Metrics& metrics);

  // Sends `request` to the sources of `route`, and returns the first reply that `decoder` accepts.
  // Returns nullopt, in bounded time, if the caller should ask the data servers.
  // With `assembly`, it first asks each source for the missing pieces only.
  Task<std::optional<ChunkSlice>> read_chunk(PeerRoute route, proto::ReadPeerChunkRequest request,
                                             ReplyDecoder decoder,
                                             std::shared_ptr<ChunkAssembly> assembly = nullptr);
  // True if the last request to the peer failed or was overtaken, and that was recent.
  bool has_failed(const Address& address) const;

 private:
  struct Peer {
    std::multiset<TimePoint> request_times;  // Of the unanswered requests.
    std::optional<Duration> latency;
    TimePoint last_use_time;
    TimePoint delivery_time;
    // Until then, the peer is tried last, or not at all.
    TimePoint penalty_end_time = TimePoint::min();
    TimePoint exclusion_end_time = TimePoint::min();
  };

  // Shared by a read and its requests, which may outlast it.
  struct Read {
    proto::ReadPeerChunkRequest request;
    ReplyDecoder decoder;
    Condition changed;
    std::vector<Address> pending_sources;  // The oldest request first.
    std::optional<ChunkSlice> chunk;
    std::shared_ptr<ChunkAssembly> assembly;
  };

  // `sources` are the untried ones, and `send_time` is that of the latest request.
  bool admit_hedge(const Read& read, const std::vector<Address>& sources, TimePoint send_time);
  // Removes the best usable source from `sources`, and returns it.
  std::optional<Address> take_source(std::vector<Address>& sources) const;
  Duration estimate_latency(const Peer& peer) const;
  bool is_excluded(const Address& address) const;
  Task<> run_request(std::shared_ptr<Read> read, Address address);
  Task<Result<ChunkSlice>> call_peer(Read* read, Address address);
  Task<Result<EncodedBlocks>> read_part(Read* read, Address address, proto::ChunkPart part);
  void record_failure(Peer& peer, const Address& address, const Error& error);
  void remove_idle_peers();

  EventLoop& loop_;
  RpcEndpoint& endpoint_;
  HedgePolicy hedge_policy_;
  Duration mean_latency_{};
  std::map<Address, Peer> peers_;
  Counter& request_count_;
  Counter& hedge_count_;
  Counter& miss_count_;
  Counter& failure_count_;
  Counter& wrong_reply_count_;
  TaskScope tasks_;
};

}  // namespace capfs
