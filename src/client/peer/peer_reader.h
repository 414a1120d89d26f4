#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/metrics.h"
#include "client/chunk_io/domain_traffic_counter.h"
#include "client/delta/delta_reader.h"
#include "client/peer/peer_messages.h"
#include "client/peer/peer_route.h"
#include "client/peer/peer_table.h"
#include "client/peer/swarm_scheduler.h"
#include "rpc/data_plane/hedge_policy.h"

namespace capfs {

// Reads chunks from other clients: chooses among the sources of a route and the data servers by
// the expected completion time, hedges, and verifies the replies.
class PeerReader {
 public:
  // Verifies a reply, and fails with kCorrupt if it is wrong. May run on another thread.
  using ReplyDecoder = std::function<Result<ChunkSlice>(PeerReply)>;

  PeerReader(EventLoop& loop, RpcEndpoint& endpoint, PeerTable& peers, Metrics& metrics,
             NetworkLocation location = {});

  // Sends `request` to the sources of `route`, and returns the first reply that `decoder` accepts.
  // Returns nullopt, in bounded time, if the caller should ask the data servers.
  // With `assembly`, it first asks each source for the missing pieces only.
  Task<std::optional<ChunkSlice>> read_chunk(PeerRoute route, proto::ReadPeerChunkRequest request,
                                             ReplyDecoder decoder,
                                             std::shared_ptr<ChunkAssembly> assembly = nullptr);
  // Runs and measures `read`, which asks the data servers after read_chunk() has returned nullopt.
  Task<Result<ChunkSlice>> measure_server_read(Task<Result<ChunkSlice>> read);
  Duration get_delivery_interval() const { return scheduler_.get_delivery_interval(); }
  void record_small_fetch() { scheduler_.record_small_fetch(); }

 private:
  // Shared by a read and its requests, which may outlast it.
  struct Read {
    PeerRoute route;
    proto::ReadPeerChunkRequest request;
    ReplyDecoder decoder;
    Condition changed;
    std::vector<Address> pending_sources;  // The oldest request first.
    std::set<Address> used_sources;        // The pending ones, and those that have failed.
    // One entry for each reply that the source is still fetching the chunk.
    std::multiset<Address> fetching_sources;
    std::optional<ChunkSlice> chunk;
    std::shared_ptr<ChunkAssembly> assembly;
  };

  struct Selection {
    std::optional<Address> source;
    bool is_connecting = false;  // To a source that is worth waiting for.
  };

  bool should_use_servers(const PeerRoute& route);
  // `send_time` is that of the latest request.
  bool admit_hedge(const Read& read, TimePoint send_time);
  // Returns the best unused source that has a connection. Opens more if there are few.
  Selection select_source(const Read& read);
  // In units of the mean duration of a transfer.
  double estimate_completion_time(const Peer& peer, const PeerSource& source) const;
  Task<> run_request(std::shared_ptr<Read> read, Address address);
  Task<Result<ChunkSlice>> call_peer(Read* read, Address address);
  Task<Result<EncodedBlocks>> read_part(Read* read, Address address, proto::ChunkPart part);
  // Sends one request for `read`, and records the measurements of its reply.
  Task<Result<PeerReply>> send_request(Read* read, Address address,
                                       proto::ReadPeerChunkRequest request);
  void record_failure(Peer& peer, const Address& address, const Error& error);

  EventLoop& loop_;
  RpcEndpoint& endpoint_;
  PeerTable& peers_;
  HedgePolicy hedge_policy_;
  // Moving averages, and the times of their last samples.
  std::optional<Duration> peer_duration_;
  std::optional<Duration> server_duration_;
  TimePoint peer_delivery_time_;
  TimePoint server_delivery_time_;
  uint64_t server_decision_count_ = 0;
  size_t server_read_count_ = 0;  // In progress.
  Condition server_read_ended_;
  Counter& request_count_;
  Counter& hedge_count_;
  Counter& miss_count_;
  Counter& failure_count_;
  Counter& wrong_reply_count_;
  DomainTrafficCounter traffic_;
  SwarmScheduler scheduler_;
  TaskScope tasks_;
};

}  // namespace capfs
