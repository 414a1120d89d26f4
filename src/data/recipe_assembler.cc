#include "data/recipe_assembler.h"

#include <spdlog/spdlog.h>

#include "data/chunk_messages.h"
#include "protocol/chunk_recipe.h"

namespace capfs {
namespace {

constexpr uint64_t kMaxAssemblyBytes = 128 * kMiB;
constexpr size_t kMaxWaitingRecipeCount = 64;
constexpr Duration kSourceSilenceTimeout = 100ms;
constexpr Duration kSourceTimeout = 5s;

}  // namespace

RecipeAssembler::RecipeAssembler(ServerContext& context)
    : context_(context),
      assembly_bytes_(context.loop, kMaxAssemblyBytes),
      assembled_count_(context.metrics.add_counter("capfs_data_assembled_chunks_total",
                                                   "Chunks built from a recipe")),
      rejected_count_(context.metrics.add_counter("capfs_data_rejected_recipes_total",
                                                  "Recipes that did not yield their chunk")) {}

Task<std::optional<ChunkSlice>> RecipeAssembler::assemble_chunk(
    const proto::WriteChunkRequest* request, Buffer payload, proto::WriteChunkResponse* response) {
  Result<ChunkSlice> chunk = co_await run_assembly(request, std::move(payload), response);
  (chunk ? assembled_count_ : rejected_count_).Increment();
  if (chunk) co_return *std::move(chunk);
  spdlog::debug("recipe rejected: {}", chunk.error().format());
  response->set_is_recipe_rejected(true);
  co_return std::nullopt;
}

Task<Result<ChunkSlice>> RecipeAssembler::run_assembly(const proto::WriteChunkRequest* request,
                                                       Buffer payload,
                                                       proto::WriteChunkResponse* response) {
  const proto::ChunkRecipe& recipe = request->recipe();
  const uint32_t chunk_size = request->chunk().size();
  CAPFS_CO_ASSIGN_OR_RETURN(const auto source_blocks, find_recipe_blocks(recipe, chunk_size));
  if (assembly_bytes_.get_waiter_count() >= kMaxWaitingRecipeCount) {
    co_return make_error(ErrorCode::kOverloaded, "recipe_count={} wait", kMaxWaitingRecipeCount);
  }
  uint64_t byte_count = chunk_size;
  for (const BlockRange blocks : source_blocks) byte_count += blocks.get_byte_count(kMaxChunkSize);
  const Semaphore::Permit permit = co_await assembly_bytes_.acquire(byte_count);

  std::vector<ChunkSlice> sources(source_blocks.size());
  std::vector<Task<>> reads;
  reads.reserve(sources.size());
  for (int index = 0; index < recipe.sources_size(); ++index) {
    reads.push_back(read_source(&recipe.sources(index), source_blocks[index], &sources[index]));
  }
  co_await wait_for_all(context_.loop, std::move(reads));
  for (int index = 0; index < recipe.sources_size(); ++index) {
    if (sources[index].chunk_size == 0)
      *response->add_missing_source_ids() = recipe.sources(index).id();
  }
  if (const int missing_count = response->missing_source_ids_size()) {
    co_return make_error(ErrorCode::kNotFound, "source_count={} are unreadable", missing_count);
  }

  ChunkSlice literals;
  unpack_slice(*request, std::move(payload), literals);
  CAPFS_CO_ASSIGN_OR_RETURN(
      ChunkSlice chunk,
      co_await run_offloaded(
          context_.loop, WorkKind::kCompute,
          [recipe, chunk_size, sources = std::move(sources), bytes = literals.get_payload()] {
            return apply_recipe(recipe, chunk_size, sources, bytes);
          }));
  CAPFS_CO_RETURN_IF_ERROR(check_chunk_digest(chunk, request->chunk()));
  chunk.piece_list = std::move(literals.piece_list);
  co_return chunk;
}

Task<> RecipeAssembler::read_source(const proto::ChunkReference* source, BlockRange blocks,
                                    ChunkSlice* output) {
  const DataServerCaller& caller = context_.caller;
  if (!context_.own_index || context_.get_epoch(source->copyset_id()) == 0) co_return;
  std::vector<ServerIndex> members = context_.list_active_peers(source->copyset_id());
  std::ranges::sort(members, {}, [&](ServerIndex index) {
    return std::tuple(caller.is_silent(index), caller.count_calls(index), index);
  });
  members.insert(members.begin(), *context_.own_index);
  for (const ServerIndex server_index : members) {
    Result<ChunkSlice> slice = co_await read_from_member(server_index, source, blocks);
    if (!slice || slice->chunk_size != source->size()) continue;
    *output = *std::move(slice);
    break;
  }
}

Task<Result<ChunkSlice>> RecipeAssembler::read_from_member(ServerIndex server_index,
                                                           const proto::ChunkReference* source,
                                                           BlockRange blocks) {
  if (server_index == context_.own_index) {
    CAPFS_CO_ASSIGN_OR_RETURN(const ChunkKey key,
                              parse_chunk_key(source->copyset_id(), source->id()));
    CAPFS_CO_ASSIGN_OR_RETURN(const Digest digest, parse_digest(source->digest()));
    co_return co_await context_.store.read_blocks(key, digest, blocks);
  }
  proto::ReadChunkRequest request;
  *request.mutable_chunk() = *source;
  request.set_begin_block(blocks.begin);
  request.set_end_block(blocks.end);
  CAPFS_CO_ASSIGN_OR_RETURN(
      const auto reply,
      co_await context_.caller.call<proto::ReadChunkResponse>(
          server_index, std::move(request), {}, kSourceSilenceTimeout, kSourceTimeout));
  ChunkSlice slice{.chunk_size = source->size(), .blocks = blocks};
  unpack_slice(reply.body, reply.payload, slice);
  co_return slice;
}

}  // namespace capfs
