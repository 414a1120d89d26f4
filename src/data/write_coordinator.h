#pragma once

#include "data/member_lag_tracker.h"
#include "data/server_context.h"
#include "protocol/data.pb.h"
#include "rpc/data_plane/hedge_policy.h"

namespace capfs {

// The primary's side of a write: verifies the chunk, stores it and forwards it.
class WriteCoordinator {
 public:
  explicit WriteCoordinator(ServerContext& context);

  // Succeeds once, in one epoch, a write quorum is active and every active member has synced the
  // chunk. A member that goes down meanwhile costs only the wait for the next epoch. Fails with
  // kStaleEpoch if this server is not an active member, kBusy if a member stays unreachable,
  // kCorrupt, kNoSpace or kOverloaded. After a failure, the stored copies become garbage.
  // With `is_scattered`, a member gets the payload only if it lacks it.
  Task<Result<void>> write_chunk(ChunkKey key, ChunkSlice chunk, bool is_scattered);

 private:
  class Write;

  ServerContext& context_;
  Semaphore admitted_bytes_;
  HedgePolicy hedge_policy_;
  std::set<ServerIndex> refusing_servers_;  // Those whose last attempt to store a chunk failed.
  std::map<ServerIndex, MemberLagTracker> member_lags_;
  Counter& degraded_write_count_;
};

}  // namespace capfs
