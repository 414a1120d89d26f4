#include "client/chunk_io/chunk_read.h"

#include "client/delta/delta_reader.h"
#include "protocol/data.pb.h"

namespace capfs {
namespace {

Task<Result<EncodedBlocks>> read_part(OperationContext* context, TransferWindow* window,
                                      ServerIndex server_index, proto::ReadChunkRequest request,
                                      proto::ChunkPart part) {
  const BlockRange blocks = get_part_blocks(part);
  request.set_begin_block(blocks.begin);
  request.set_end_block(blocks.end);
  // The window has admitted the whole chunk.
  const uint32_t size = request.chunk().size();
  *request.mutable_part() = std::move(part);
  CAPFS_CO_ASSIGN_OR_RETURN(const auto reply,
                            co_await context->call_server<proto::ReadChunkResponse>(
                                server_index, std::move(request), {}, window, size));
  co_return unpack_chunk_part(reply);
}

Task<Result<ChunkSlice>> read_from_server(OperationContext* context, TransferWindow* window,
                                          ServerIndex server_index, proto::ReadChunkRequest request,
                                          ChunkAssembly* assembly) {
  if (assembly != nullptr) {
    CAPFS_CO_ASSIGN_OR_RETURN(std::optional<ChunkSlice> chunk,
                              co_await assembly->read_chunk(std::bind_front(
                                  &read_part, context, window, server_index, request)));
    if (chunk) {
      window->record_reused_bytes(assembly->get_reused_bytes());
      co_return *std::move(chunk);
    }
  }
  ChunkSlice slice{.chunk_size = request.chunk().size(),
                   .blocks = {request.begin_block(), request.end_block()}};
  const uint32_t size = slice.blocks.get_byte_count(slice.chunk_size);
  CAPFS_CO_ASSIGN_OR_RETURN(slice.digest, parse_digest(request.chunk().digest()));
  CAPFS_CO_ASSIGN_OR_RETURN(const auto reply,
                            co_await context->call_server<proto::ReadChunkResponse>(
                                server_index, std::move(request), {}, window, size));
  unpack_slice(reply.body, reply.payload, slice);
  CAPFS_CO_ASSIGN_OR_RETURN(slice, co_await run_computation(&context->loop, size, [slice] {
                              return decode_chunk_slice(slice);
                            }));
  co_return slice;
}

// Returns the members, and as inactive ones the replaced servers that may have the last copy of a
// chunk.
std::vector<proto::CopysetMember> list_sources(const proto::Copyset& copyset) {
  std::vector<proto::CopysetMember> sources(copyset.members().begin(), copyset.members().end());
  for (const proto::CopysetMember& member : copyset.members()) {
    for (const ServerIndex index : list_predecessors(member))
      sources.emplace_back().set_server_index(index);
  }
  return sources;
}

// Tries each member of the copyset until it has refused once.
class ChunkRead final : public ChunkOperation<ChunkSlice> {
 public:
  ChunkRead(OperationContext& context, TransferWindow& window,
            const proto::ReadChunkRequest& request, ChunkAssembly* assembly)
      : ChunkOperation(context), window_(window), request_(request), assembly_(assembly) {}

 private:
  const proto::Copyset* find_chunk_copyset() const {
    return find_copyset(*get_context().caller.get_map(), request_.chunk().copyset_id());
  }

  std::optional<Target> select_target() override {
    const proto::Copyset* copyset = find_chunk_copyset();
    if (copyset == nullptr) return std::nullopt;
    DataServerCaller& caller = get_context().caller;
    const bool is_short = &window_ == &get_context().get_window(proto::TRANSFER_CLASS_SHORT);
    // A member that the map calls down comes last, but is tried: the map may be out of date.
    std::optional<
        std::tuple<bool, int, bool, bool, NetworkDistance, bool, uint32_t, uint64_t, ServerIndex>>
        best;
    for (const proto::CopysetMember& member : list_sources(*copyset)) {
      const ServerIndex index = member.server_index();
      if (failures_.contains(index)) continue;
      if (caller.is_silent(index)) {
        caller.probe_server(index);
        continue;
      }
      const int pending_count = get_attempts().count_pending_attempts(index);
      const std::tuple cost{!is_active(member) && pending_count == 0,
                            pending_count,
                            is_penalized(index) || is_slow(index),
                            caller.is_busy(index) && !caller.is_connected(index),
                            get_context().get_distance(index),
                            is_short && caller.is_blocked_by_bulk(index),
                            caller.count_calls(index),
                            get_context().loop.generate_random(),
                            index};
      if (!best || cost < *best) best = cost;
    }
    if (!best) return std::nullopt;
    return Target{std::get<8>(*best), request_.chunk().copyset_id()};
  }

  Result<Task<Result<ChunkSlice>>> make_attempt(Target target) override {
    return read_from_server(&get_context(), &window_, target.server_index, request_, assembly_);
  }

  void record_failure(const Attempt& attempt) override {
    failures_[attempt.server_index] = attempt.result->error().code;
    penalize_server(attempt.server_index);
  }

  Result<void> check_final_error() const override {
    const proto::Copyset* copyset = find_chunk_copyset();
    if (copyset == nullptr) return {};
    bool is_missing_everywhere = true;
    for (const proto::CopysetMember& member : list_sources(*copyset)) {
      const auto failure = failures_.find(member.server_index());
      if (failure == failures_.end()) return {};
      is_missing_everywhere = is_missing_everywhere && (failure->second == ErrorCode::kNotFound ||
                                                        failure->second == ErrorCode::kCorrupt);
    }
    const proto::ChunkId& id = request_.chunk().id();
    return make_error(is_missing_everywhere ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                      "no member of copyset_id={} returned chunk={}.{}.{}",
                      request_.chunk().copyset_id(), id.shard_id(), id.session_id(), id.sequence());
  }

  TransferWindow& window_;
  const proto::ReadChunkRequest& request_;
  ChunkAssembly* assembly_;
  std::map<ServerIndex, ErrorCode> failures_;
};

}  // namespace

Task<Result<ChunkSlice>> read_from_copyset(OperationContext* context, proto::ChunkReference chunk,
                                           BlockRange blocks, ChunkAssembly* assembly,
                                           proto::TransferClass transfer_class) {
  TransferWindow& window = context->get_window(transfer_class);
  TaskScope admission;
  co_await window.admit_transfer(blocks.get_byte_count(chunk.size()), &admission);
  proto::ReadChunkRequest request;
  *request.mutable_chunk() = std::move(chunk);
  request.set_begin_block(blocks.begin);
  request.set_end_block(blocks.end);
  Result<ChunkSlice> slice = co_await ChunkRead(*context, window, request, assembly).run_attempts();
  if (!has_error(slice, ErrorCode::kNotFound)) co_return slice;

  // The copyset may have new members, or repair may have moved the chunk between the attempts.
  if (const Result<void> refresh = co_await context->map_fetcher.fetch_current_map(); !refresh) {
    co_return make_error(ErrorCode::kUnavailable, "{}, and the current map is unknown: {}",
                         slice.error().message, refresh.error().message);
  }
  co_return co_await ChunkRead(*context, window, request, assembly).run_attempts();
}

}  // namespace capfs
