#pragma once

#include "data/server_context.h"

namespace capfs {

// Calls another data server for repair. A call that fails for a transient cause is repeated, so
// that one lost message or a map that is still on its way does not restart a long repair.
template <typename Response, typename Request>
Task<Result<Reply<Response>>> call_peer(ServerContext* context, ServerIndex server_index,
                                        Request request, Buffer payload = {}) {
  constexpr Duration kSilenceTimeout = 2s;
  constexpr Duration kMaxRetryDelay = 100ms;
  Duration timeout = 4s;
  for (Duration delay = 5ms;; delay *= 4, timeout *= 2) {
    auto reply = co_await context->caller.call<Response>(server_index, request, payload,
                                                         kSilenceTimeout, timeout);
    const bool is_transient =
        has_error(reply, ErrorCode::kTimeout) || has_error(reply, ErrorCode::kStaleEpoch);
    if (!is_transient || delay > kMaxRetryDelay) co_return reply;
    co_await sleep_for(context->loop, delay);
  }
}

// Copies chunks to this server from the other active members of their copysets.
class ChunkCopier {
 public:
  // Chunks of which every other active member has said that it has no intact copy.
  struct Failures {
    std::vector<ChunkKey> absent_keys;
    std::vector<ChunkKey> damaged_keys;  // At least one member has a damaged copy.
  };

  explicit ChunkCopier(ServerContext& context);

  // Copies those of `keys` that have no intact copy here. Their copysets must be in the map. Fails
  // if a member is unreachable, the disk refuses a chunk, or this server is no active member; the
  // caller then tries later.
  Task<Result<Failures>> copy_chunks(std::vector<ChunkKey> keys);

 private:
  Task<> copy_until_empty(std::vector<ChunkKey>* keys, Result<Failures>* outcome);
  // Fails with kNotFound or kCorrupt for the two kinds of Failures.
  Task<Result<void>> copy_chunk(ChunkKey key);
  Task<Result<ChunkSlice>> fetch_chunk(ServerIndex server_index, ChunkKey key);

  ServerContext& context_;
  Counter& repaired_count_;
};

}  // namespace capfs
