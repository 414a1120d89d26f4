#include "data/reference_table.h"

#include <algorithm>

#include "protocol/access.pb.h"
#include "protocol/shard.pb.h"

namespace capfs {
namespace {

// Small, so that the tests cover paging.
constexpr int kLivePageSize = 16;

class ReferenceService final : public ReplicatedService {
 public:
  ReferenceService(ReplicaContext& context, const ReferenceTable& table)
      : context_(context), table_(table) {
    RpcEndpoint& endpoint = context.get_endpoint();
    endpoint
        .register_call_handler<proto::FindGarbageChunksRequest, proto::FindGarbageChunksResponse>(
            {Role::kServer}, [this](auto, auto request) { return find_garbage(request); });
    endpoint.register_call_handler<proto::ListLiveChunksRequest, proto::ListLiveChunksResponse>(
        {Role::kServer}, [this](auto, auto request) { return list_live_chunks(request); });
    endpoint
        .register_call_handler<proto::RequireClusterMapRequest, proto::RequireClusterMapResponse>(
            {Role::kServer}, [this](auto, auto request) { return require_cluster_map(request); });
    endpoint.register_call_handler<proto::CheckSessionRequest, proto::CheckSessionResponse>(
        {Role::kServer}, [](auto, auto) { return confirm_session(); });
  }

  void apply(const CommittedCommand&) override {}
  std::string save_state() const override { return {}; }
  Result<void> load_state(std::string_view) override { return {}; }
  void start_leading() override {}
  void stop_leading() override {}

 private:
  static Task<Result<Reply<proto::CheckSessionResponse>>> confirm_session() {
    co_return Reply<proto::CheckSessionResponse>();
  }

  Task<Result<Reply<proto::FindGarbageChunksResponse>>> find_garbage(
      proto::FindGarbageChunksRequest request) {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    std::set<uint64_t> needed_sequences = table_.reserved_sequences;
    for (const ChunkKey& key : table_.committed_keys) needed_sequences.insert(key.sequence);
    Reply<proto::FindGarbageChunksResponse> reply;
    for (int index = 0; index < request.chunk_ids_size(); ++index) {
      if (!needed_sequences.contains(request.chunk_ids(index).sequence())) {
        reply.body.add_garbage_indices(index);
      }
    }
    reply.body.set_garbage_generation(table_.garbage_generation);
    reply.body.set_incarnation(context_.get_incarnation());
    co_return reply;
  }

  Task<Result<Reply<proto::ListLiveChunksResponse>>> list_live_chunks(
      proto::ListLiveChunksRequest request) {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    Reply<proto::ListLiveChunksResponse> reply;
    auto key = table_.committed_keys.upper_bound(
        ChunkKey::create(request.copyset_id(), request.after_id()));
    const auto end =
        table_.committed_keys.lower_bound({request.copyset_id(), context_.get_shard_id() + 1});
    for (; key != end && reply.body.chunk_ids_size() < kLivePageSize; ++key) {
      *reply.body.add_chunk_ids() = key->get_chunk_id();
    }
    reply.body.set_is_last_page(key == end);
    co_return reply;
  }

  Task<Result<Reply<proto::RequireClusterMapResponse>>> require_cluster_map(
      proto::RequireClusterMapRequest request) {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    Reply<proto::RequireClusterMapResponse> reply;
    reply.body.set_has_older_chunks(table_.require_cluster_map(request.map_version()));
    co_return reply;
  }

  ReplicaContext& context_;
  const ReferenceTable& table_;
};

}  // namespace

std::unique_ptr<ReplicatedService> create_reference_service(ReplicaContext& context,
                                                            const ReferenceTable& table) {
  return std::make_unique<ReferenceService>(context, table);
}

}  // namespace capfs
