#pragma once

#include <map>
#include <set>
#include <tuple>

#include "base/metrics.h"
#include "protocol/types.pb.h"
#include "rpc/leader_client.h"

namespace capfs {

// Lets a client store chunks only under the IDs of its own sessions, so that it cannot occupy the
// ID of another client's chunk. Asks the session's shard once, and caches the confirmation.
class WriteAuthorizer {
 public:
  // The arguments must outlive it.
  WriteAuthorizer(EventLoop& loop, RpcEndpoint& endpoint, Metrics& metrics,
                  const ClusterConfig& config);

  // Requires a valid shard in `chunk_id`. Fails with kPermissionDenied, or with kBusy if the shard
  // does not answer.
  Task<Result<void>> check_write(PeerIdentity peer, proto::ChunkId chunk_id, uint64_t session_key);

 private:
  EventLoop& loop_;
  RpcEndpoint& endpoint_;
  const ClusterConfig& config_;
  Counter& refusal_count_;
  std::map<ShardId, LeaderClient> leaders_;
  // The last element is the certificate's name.
  std::set<std::tuple<ShardId, SessionId, uint64_t, std::string>> confirmed_sessions_;
};

}  // namespace capfs
