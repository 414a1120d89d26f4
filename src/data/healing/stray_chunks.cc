#include "data/healing/stray_chunks.h"

#include <spdlog/spdlog.h>

#include "data/chunk_messages.h"
#include "data/healing/chunk_copier.h"

namespace capfs {
namespace {

constexpr Duration kTransferInterval = 2s;

Task<Result<void>> send_chunk(ServerContext* context, ServerIndex server_index, ChunkKey key) {
  CAPFS_CO_ASSIGN_OR_RETURN(const ChunkSlice chunk, co_await context->store.read_whole_chunk(key));
  proto::ReplicateChunkRequest request =
      co_await run_offloaded(context->loop, WorkKind::kCompute,
                             [key, chunk] { return make_replicate_request(key, chunk); });
  request.set_is_repair(true);
  CAPFS_CO_RETURN_IF_ERROR(co_await call_peer<proto::ReplicateChunkResponse>(
      context, server_index, std::move(request), chunk.get_payload().bytes));
  co_return {};
}

// Returns the chunks of `request` that are needed and that the member still lacks afterwards.
Task<Result<std::vector<ChunkKey>>> complete_member(ServerContext* context, ShardQueries* queries,
                                                    ServerIndex server_index,
                                                    proto::FindMissingChunksRequest request) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto reply, co_await call_peer<proto::FindMissingChunksResponse>(
                                                  context, server_index, request));
  CAPFS_CO_ASSIGN_OR_RETURN(auto missing_keys,
                            parse_chunk_keys(request.copyset_id(), reply.body.chunk_ids()));
  std::vector<ChunkKey> unreadable_keys;
  for (const ChunkKey& key : co_await queries->exclude_garbage(std::move(missing_keys))) {
    const Result<void> result = co_await send_chunk(context, server_index, key);
    if (has_error(result, ErrorCode::kCorrupt) || has_error(result, ErrorCode::kNotFound) ||
        has_error(result, ErrorCode::kAlreadyExists)) {
      unreadable_keys.push_back(key);
    } else if (!result) {
      co_return tl::unexpected(result.error());
    }
  }
  co_return unreadable_keys;
}

Task<Result<void>> transfer_copyset(ServerContext* context, ShardQueries* queries,
                                    CopysetId copyset_id) {
  const ClusterMapPointer map = context->caller.get_map();
  const proto::Copyset* copyset = find_copyset(*map, copyset_id);
  if (copyset == nullptr) co_return {};
  // Nobody lists a member whose disk takes no writes, although it may have the last copy.
  if (const proto::CopysetMember* member = find_member(*copyset, *context->own_index);
      member != nullptr && (is_active(*member) || !context->store.is_disk_failing())) {
    co_return {};
  }
  const std::vector<ServerIndex> members = context->list_active_peers(copyset_id);
  // The other members still get the chunks, but none is deleted here.
  std::set<ServerIndex> unreachable_members;

  for (ChunkKey cursor{copyset_id};;) {
    const std::vector<ChunkKey> keys = context->store.list_keys(cursor, kMaxListedChunks);
    if (keys.empty()) co_return {};
    cursor = keys.back().get_successor();
    proto::FindMissingChunksRequest request;
    request.set_copyset_id(copyset_id);
    request.set_epoch(copyset->epoch());
    append_chunk_ids(keys, *request.mutable_chunk_ids());
    std::set<ChunkKey> retained_keys;
    for (const ServerIndex member : members) {
      if (unreachable_members.contains(member)) continue;
      const auto missing_keys = co_await complete_member(context, queries, member, request);
      if (has_error(missing_keys, ErrorCode::kUnavailable) ||
          has_error(missing_keys, ErrorCode::kTimeout)) {
        unreachable_members.insert(member);
        continue;
      }
      CAPFS_CO_RETURN_IF_ERROR(missing_keys);
      retained_keys.insert(missing_keys->begin(), missing_keys->end());
    }
    // In a later epoch this server may be a member again, and count these chunks as its replica.
    if (context->get_epoch(copyset_id) != copyset->epoch()) co_return {};
    if (is_degraded(*copyset) || !unreachable_members.empty()) continue;
    for (const ChunkKey& key : keys) {
      if (!retained_keys.contains(key)) context->store.remove_chunk(key);
    }
  }
}

}  // namespace

Task<> run_stray_chunk_transfer(ServerContext* context, ShardQueries* queries) {
  while (true) {
    co_await sleep_for(context->loop, kTransferInterval);
    if (!context->own_index) continue;
    for (auto key = context->store.find_next_key({}); key;
         key = context->store.find_next_key({key->copyset_id + 1})) {
      if (const auto result = co_await transfer_copyset(context, queries, key->copyset_id);
          !result) {
        spdlog::debug("transfer of copyset_id={} will be repeated: {}", key->copyset_id,
                      result.error().message);
      }
    }
  }
}

}  // namespace capfs
