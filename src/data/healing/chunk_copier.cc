#include "data/healing/chunk_copier.h"

#include <algorithm>

#include "data/chunk_messages.h"

namespace capfs {
namespace {

// A quarter of what one client keeps in flight, so that repair leaves most of a link to clients.
constexpr size_t kConcurrentCopyCount = 8;

}  // namespace

ChunkCopier::ChunkCopier(ServerContext& context)
    : context_(context),
      repaired_count_(context.metrics.add_counter("capfs_data_repaired_chunks_total",
                                                  "Chunks copied from another server")) {}

Task<Result<ChunkCopier::Failures>> ChunkCopier::copy_chunks(std::vector<ChunkKey> keys) {
  Result<Failures> outcome;
  std::ranges::reverse(keys);
  std::vector<Task<>> copiers;
  while (copiers.size() < std::min(keys.size(), kConcurrentCopyCount)) {
    copiers.push_back(copy_until_empty(&keys, &outcome));
  }
  co_await wait_for_all(context_.loop, std::move(copiers));
  co_return outcome;
}

Task<> ChunkCopier::copy_until_empty(std::vector<ChunkKey>* keys, Result<Failures>* outcome) {
  while (!keys->empty() && outcome->has_value()) {
    const ChunkKey key = keys->back();
    keys->pop_back();
    if (context_.store.has_intact_chunk(key)) continue;
    const Result<void> result = co_await copy_chunk(key);
    if (result || !outcome->has_value()) continue;
    if (has_error(result, ErrorCode::kNotFound)) {
      (*outcome)->absent_keys.push_back(key);
    } else if (has_error(result, ErrorCode::kCorrupt)) {
      (*outcome)->damaged_keys.push_back(key);
    } else {
      *outcome = tl::unexpected(result.error());
    }
  }
}

Task<Result<void>> ChunkCopier::copy_chunk(ChunkKey key) {
  // A former member would delete the copy again.
  if (context_.find_own_membership(key.copyset_id) == nullptr) {
    co_return make_error(ErrorCode::kStaleEpoch, "this server is no active member of copyset_id={}",
                         key.copyset_id);
  }
  if (context_.store.get_space(WritePurpose::kRepair).available_bytes < kMaxChunkSize) {
    co_return make_error(ErrorCode::kNoSpace, "the disk has no room for chunk={}", key.format());
  }
  std::vector<ServerIndex> sources = context_.list_active_peers(key.copyset_id);
  std::ranges::sort(sources, {}, [&](ServerIndex source) {
    return std::pair(context_.caller.is_silent(source), context_.caller.count_calls(source));
  });
  Error failure{ErrorCode::kNotFound, "no member has the chunk"};
  for (const ServerIndex source : sources) {
    Result<ChunkSlice> chunk = co_await fetch_chunk(source, key);
    if (chunk) {
      const Result<void> result =
          co_await context_.store.put_chunk(key, std::move(*chunk), WritePurpose::kRepair);
      if (result) repaired_count_.Increment();
      // Only a faulty writer reuses an ID. The reader's digest then selects the right copy.
      co_return has_error(result, ErrorCode::kAlreadyExists) ? Result<void>() : result;
    }
    // An unreachable member takes precedence over a damaged copy, and that over a missing one.
    if (chunk.error().code != ErrorCode::kNotFound &&
        (failure.code == ErrorCode::kNotFound || failure.code == ErrorCode::kCorrupt)) {
      failure = std::move(chunk.error());
    }
  }
  co_return tl::unexpected(std::move(failure));
}

Task<Result<ChunkSlice>> ChunkCopier::fetch_chunk(ServerIndex server_index, ChunkKey key) {
  proto::FetchChunkRequest request;
  request.set_copyset_id(key.copyset_id);
  *request.mutable_chunk_id() = key.get_chunk_id();
  CAPFS_CO_ASSIGN_OR_RETURN(auto reply, co_await call_peer<proto::FetchChunkResponse>(
                                            &context_, server_index, std::move(request)));
  ChunkSlice chunk;
  unpack_slice(reply.body, std::move(reply.payload), chunk);
  CAPFS_CO_ASSIGN_OR_RETURN(chunk, complete_chunk(std::move(chunk), reply.body.chunk_size()));
  CAPFS_CO_RETURN_IF_ERROR(co_await run_offloaded(context_.loop, WorkKind::kCompute,
                                                  [chunk] { return verify_chunk_payload(chunk); }));
  co_return chunk;
}

}  // namespace capfs
