#include "metadata/files/leader/collection_queries.h"

namespace capfs::files {
namespace {

constexpr int kMaxChunkIdCount = 4096;

}  // namespace

Result<proto::FindGarbageChunksResponse> find_garbage_candidates(
    const FileState& state, const proto::FindGarbageChunksRequest& request) {
  if (request.chunk_ids_size() > kMaxChunkIdCount) {
    return make_error(ErrorCode::kInvalidArgument, "chunk_ids has size={}, above the limit of {}",
                      request.chunk_ids_size(), kMaxChunkIdCount);
  }
  const FileTables& tables = state.get_tables();
  const NamespaceStore& store = state.get_namespace();
  proto::FindGarbageChunksResponse response;
  response.set_garbage_generation(tables.totals.garbage_generation());
  if (request.has_after_generation()) {
    store.get_garbage_log().list_ranges(request.after_generation(), response);
  }
  if (tables.totals.administration().is_collection_paused()) return response;
  for (int index = 0; index < request.chunk_ids_size(); ++index) {
    const proto::ChunkId& id = request.chunk_ids(index);
    if (id.shard_id() != store.get_shard_id()) {
      return make_error(ErrorCode::kInvalidArgument, "chunk_ids[{}] has shard_id={}, expected {}",
                        index, id.shard_id(), store.get_shard_id());
    }
    const Session* session = tables.sessions.find(id.session_id());
    // A higher ID may belong to a session that a newer leader has opened.
    const bool can_be_committed = session != nullptr
                                      ? session->can_commit_chunk(id.sequence())
                                      : id.session_id() > tables.totals.last_session_id();
    if (!can_be_committed) response.add_garbage_indices(index);
  }
  return response;
}

proto::FindGarbageChunksResponse exclude_live_chunks(const NamespaceStore& store,
                                                     const proto::FindGarbageChunksRequest& request,
                                                     proto::FindGarbageChunksResponse response) {
  for (const uint32_t index : std::exchange(*response.mutable_garbage_indices(), {})) {
    if (!store.is_chunk_live(request.chunk_ids(static_cast<int>(index)))) {
      response.add_garbage_indices(index);
    }
  }
  return response;
}

proto::ListLiveChunksResponse list_live_chunks(const NamespaceStore& store,
                                               const proto::ListLiveChunksRequest& request) {
  proto::ListLiveChunksResponse response;
  response.set_is_last_page(true);
  store.scan_copyset_chunks(
      request.copyset_id(),
      request.has_after_id() ? std::optional(request.after_id()) : std::nullopt,
      [&](const proto::ChunkId& chunk_id) {
        response.set_is_last_page(response.chunk_ids_size() < kMaxChunkIdCount);
        if (response.is_last_page()) *response.add_chunk_ids() = chunk_id;
        return response.is_last_page();
      });
  return response;
}

}  // namespace capfs::files
