#pragma once

#include <list>
#include <set>

#include "base/metrics.h"
#include "client/peer/peer_messages.h"
#include "client/peer/peer_route.h"
#include "client/peer/peer_table.h"
#include "rpc/data_plane/hedge_policy.h"

namespace capfs {

// Fetches the chunks of large files from the members of their swarms, in two phases. A query waits
// at a source until that has the chunk, and returns no data. A transfer starts only from a known
// holder, within a window for this client and one for that peer. So the bytes in flight do not
// depend on the read-ahead, and a slow peer delays few chunks. See journal/swarm-scheduler.md.
class SwarmScheduler {
 public:
  // Fetches and verifies the chunk from one peer.
  using Transfer = std::function<Task<Result<ChunkSlice>>(Address)>;
  using FailureHandler = std::function<void(Peer&, const Address&, const Error&)>;

  SwarmScheduler(EventLoop& loop, RpcEndpoint& endpoint, PeerTable& peers, Counter& hedge_count,
                 FailureHandler handle_failure);

  // Returns nullopt, in bounded time, if the caller should ask the data servers.
  Task<std::optional<ChunkSlice>> read_chunk(PeerRoute route, proto::ReadPeerChunkRequest request,
                                             Transfer transfer);
  // Call for each reply of the peer at `address` to a request for `inode_id`.
  void record_progress(const Address& address, InodeId inode_id, const PeerRoute& route,
                       const proto::ReadPeerChunkResponse& response);
  // Returns the time in which this client receives one chunk while it has transfers in flight.
  Duration get_delivery_interval() const;
  // Call for each fetch of a small file. For a short time, the window then leaves this client's
  // link almost no queue.
  void record_small_fetch();

 private:
  struct Call {
    Address address;
    TimePoint send_time;
  };

  // Shared by a read and its calls, which may outlast it.
  struct Read {
    PeerRoute route;
    proto::ReadPeerChunkRequest request;
    Transfer transfer;
    Condition changed;
    double order = 0;  // Transfers start in ascending order.
    std::set<Address> holders{};
    std::set<Address> failed_sources{};
    std::multiset<Address> queried_sources{};
    std::vector<Address> sources{};  // The members that may be asked now.
    // The calls that are neither answered nor overdue.
    std::optional<Call> query_call{};
    std::optional<Call> transfer_call{};
    std::optional<ChunkSlice> chunk{};
  };

  // Selects the sources among the usable members of the smallest domain that has any.
  void update_sources(Read& read);
  // Returns true if `member` is usable for `read`. Records it if it is a holder, and probes it if
  // it is left out.
  bool check_source(Read& read, const SwarmPlan::Member& member);
  bool has_slow_uploads(const Peer& peer) const;
  // Queries a source that is not a known holder, and connects to more if there are few.
  void query_source(const std::shared_ptr<Read>& read);
  Task<Result<PeerReply>> send_query(PeerRoute route, proto::ReadPeerChunkRequest request,
                                     Address address, Duration max_wait);
  Task<> run_query(std::shared_ptr<Read> read, Address address);
  Task<> run_probe(PeerRoute route, proto::ReadPeerChunkRequest request, Address address);
  // Returns the best holder whose window has room, or null.
  const Address* select_holder(const Read& read);
  // Returns the limit of `transfer_count_`.
  double get_window() const;
  void start_transfers();
  Task<> run_transfer(std::shared_ptr<Read> read, Address address);
  void record_transfer(Peer& peer, Duration duration);
  double generate_fraction();
  void end_transfer(Read& read);
  void abandon_overdue_calls(Read& read);

  EventLoop& loop_;
  RpcEndpoint& endpoint_;
  PeerTable& peers_;
  Counter& hedge_count_;
  FailureHandler handle_failure_;
  HedgePolicy hedge_policy_;
  std::list<std::shared_ptr<Read>> reads_;  // By ascending `order`.
  uint64_t read_count_ = 0;
  uint32_t transfer_count_ = 0;  // Of the reads that have a `transfer_call`.
  double min_window_;            // For the swarm of the latest read.
  double window_;
  TimePoint catch_up_end_time_ = TimePoint::min();
  TimePoint low_delay_end_time_ = TimePoint::min();
  Duration round_trip_time_{};  // To the peer of the last transfer.
  // Moving averages.
  std::optional<Duration> transfer_duration_;
  std::optional<Duration> delivery_interval_;
  TimePoint interval_start_time_;
  TaskScope tasks_;
};

}  // namespace capfs
