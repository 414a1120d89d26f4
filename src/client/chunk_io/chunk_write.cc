#include "client/chunk_io/chunk_write.h"

#include <set>

#include "protocol/chunk_part.h"
#include "protocol/data.pb.h"

namespace capfs {
namespace {

constexpr Duration kRefusalLifetime = 3s;
// The retries of a write whose refusals the map does not confirm. Together they outlast several
// heartbeats.
constexpr Duration kMinUnconfirmedNoSpaceDelay = 100ms;
constexpr Duration kMaxUnconfirmedNoSpaceDelay = 1600ms;
// A map that was current this recently can confirm a lack of space.
constexpr Duration kMaxFullMapAge = 1s;
constexpr uint32_t kSourceBytesPerCall = 256 * kKiB;

std::vector<ServerIndex> list_active_servers(const proto::Copyset& copyset) {
  std::vector<ServerIndex> server_indexes;
  for (const proto::CopysetMember& member : copyset.members()) {
    if (is_active(member)) server_indexes.push_back(member.server_index());
  }
  return server_indexes;
}

// Counts the pairs of members in one failure domain, without the additional member of a move.
int count_shared_domains(const proto::ClusterMap& map, const proto::Copyset& copyset) {
  int pair_count = 0;
  for (const proto::CopysetMember& first : copyset.members()) {
    const std::string& domain = map.servers(first.server_index()).failure_domain();
    if (domain.empty() || first.has_source_server_index()) continue;
    for (const proto::CopysetMember& second : copyset.members()) {
      pair_count += static_cast<int>(second.server_index() < first.server_index() &&
                                     !second.has_source_server_index() &&
                                     map.servers(second.server_index()).failure_domain() == domain);
    }
  }
  return pair_count;
}

Task<> send_range(OperationContext* context, ServerIndex server_index,
                  proto::ScatterRangeRequest request, Buffer bytes) {
  context->transferred_bytes.Increment(static_cast<double>(bytes.size()));
  // The primary reports a missing range.
  std::ignore = co_await context->caller.call<proto::ScatterRangeResponse>(
      server_index, std::move(request), bytes, kAttemptSilenceTimeout, kDataCallTimeout,
      Priority::kNormal, /*avoids_handshake=*/true, bytes.size());
}

// Sends the ranges of `payload` to `server_indexes` in turn, until `calls` is destroyed.
void scatter_payload(OperationContext& context, const proto::WriteChunkRequest& write,
                     const Buffer& payload, const std::vector<ServerIndex>& server_indexes,
                     TaskScope& calls) {
  proto::ScatterRangeRequest request;
  *request.mutable_chunk_id() = write.chunk().id();
  request.set_copyset_id(write.chunk().copyset_id());
  request.set_total_size(payload.size());
  request.set_session_key(write.session_key());
  for (size_t offset = 0, index = 0; offset < payload.size(); offset += ScatterPolicy::kRangeSize) {
    request.set_offset(offset);
    calls.spawn(send_range(&context, server_indexes[index++ % server_indexes.size()], request,
                           payload.slice(offset, std::min<size_t>(ScatterPolicy::kRangeSize,
                                                                  payload.size() - offset))));
  }
}

Task<Result<proto::ChunkReference>> write_to_primary(
    OperationContext* context, ServerIndex server_index, proto::WriteChunkRequest request,
    Buffer data, TransferWindow* window, std::vector<proto::ChunkId>* missing_source_ids) {
  const ClusterMapPointer map = context->caller.get_map();
  const auto& members = map->copysets(request.chunk().copyset_id()).members();
  for (const auto& member : members) ++context->replica_write_counts[member.server_index()];
  ScatterPolicy& policy = context->scatter_policy;
  ++policy.pending_write_count;
  const absl::Cleanup end_write = [&] {
    --policy.pending_write_count;
    for (const auto& member : members) --context->replica_write_counts[member.server_index()];
  };
  std::vector<ServerIndex> forwarded_indexes =
      list_active_servers(map->copysets(request.chunk().copyset_id()));
  const TimePoint start_time = context->loop.get_time();
  const bool is_scattered = request.is_scattered() && forwarded_indexes.size() > 1 &&
                            !context->caller.is_busy(server_index) &&
                            policy.should_scatter(data.size(), start_time);
  request.set_is_scattered(is_scattered);
  TaskScope range_calls;
  if (is_scattered) scatter_payload(*context, request, data, forwarded_indexes, range_calls);
  std::erase(forwarded_indexes, server_index);
  const auto call_primary = [&] {
    return context->call_server<proto::WriteChunkResponse>(server_index, request,
                                                           request.is_scattered() ? Buffer() : data,
                                                           window, data.size(), forwarded_indexes);
  };
  CAPFS_CO_ASSIGN_OR_RETURN(auto reply, co_await call_primary());
  if (reply.body.lacks_scattered_payload()) {
    request.set_is_scattered(false);
    CAPFS_CO_ASSIGN_OR_RETURN(reply, co_await call_primary());
  }
  const TimePoint now = context->loop.get_time();
  policy.record_write(data.size(), now - start_time, is_scattered, now);
  if (reply.body.is_recipe_rejected()) {
    std::ranges::copy(reply.body.missing_source_ids(), std::back_inserter(*missing_source_ids));
    co_return make_error(ErrorCode::kNotFound, "server_index={} rejected the recipe", server_index);
  }
  co_return std::move(*request.mutable_chunk());
}

// Any active member of a writable copyset can be the primary.
class ChunkWrite final : public ChunkOperation<proto::ChunkReference> {
 public:
  // With `recipe`, the payload of `chunk` is its literal bytes.
  ChunkWrite(OperationContext& context, TransferWindow& window, ChunkSlice chunk,
             ChunkIo::ChunkIdAllocator allocate_id, const proto::ChunkRecipe* recipe = nullptr)
      : ChunkOperation(context),
        window_(window),
        chunk_(std::move(chunk)),
        allocate_id_(std::move(allocate_id)),
        recipe_(recipe) {}

  const std::vector<proto::ChunkId>& get_missing_source_ids() const { return missing_source_ids_; }

 private:
  // Lower is better, in the order of the fields.
  struct CopysetCost {
    bool is_full = false;
    bool has_silent_member = false;
    int attempt_count = 0;
    bool is_degraded = false;
    int slow_member_count = 0;
    int pending_member_count = 0;  // Any member may be the one that delays a pending attempt.
    bool has_penalized_member = false;
    int shared_domain_count = 0;
    int skipped_member_count = 0;  // See DataServerEntry.skipped_write_percent.
    uint32_t write_count = 0;

    auto operator<=>(const CopysetCost&) const = default;
  };

  CopysetCost compute_cost(const proto::ClusterMap& map, CopysetId copyset_id,
                           const std::set<ServerIndex>& slow_indexes,
                           uint32_t random_percentile) const {
    const DataServerCaller& caller = get_context().caller;
    const proto::Copyset& copyset = map.copysets(copyset_id);
    CopysetCost cost{.is_full = has_full_member(map, copyset),
                     .attempt_count = static_cast<int>(attempted_copysets_.count(copyset_id)),
                     .is_degraded = is_degraded(copyset),
                     .shared_domain_count = count_shared_domains(map, copyset)};
    for (const proto::CopysetMember& member : copyset.members()) {
      if (!is_active(member)) continue;
      cost.has_silent_member |= caller.is_silent(member.server_index());
      cost.slow_member_count += static_cast<int>(slow_indexes.contains(member.server_index()));
      for (const Attempt& attempt : get_attempts().get_pending_attempts()) {
        const proto::Copyset& pending_copyset = map.copysets(attempt.copyset_id);
        if (find_member(pending_copyset, member.server_index()) != nullptr) {
          ++cost.pending_member_count;
        }
      }
      cost.has_penalized_member |= is_penalized(member.server_index());
      const uint32_t skipped_percent = map.servers(member.server_index()).skipped_write_percent();
      cost.skipped_member_count += static_cast<int>(random_percentile < skipped_percent);
      // A server with a small share has few unfinished writes, which must not attract more.
      cost.write_count += get_context().replica_write_counts[member.server_index()] * 100 /
                          (100 - std::min(skipped_percent, 99U));
    }
    return cost;
  }

  bool is_healthy(CopysetId copyset_id) const {
    const CopysetCost cost = compute_cost(*get_context().caller.get_map(), copyset_id, {}, 0);
    return !cost.is_full && !cost.has_silent_member && !cost.has_penalized_member;
  }

  // The copied bytes that a primary would fetch from other servers, in units of pending calls.
  uint32_t estimate_source_cost(ServerIndex server_index) const {
    if (recipe_ == nullptr) return 0;
    uint32_t remote_bytes = 0;
    for (const proto::ChunkRecipe::Copy& copy : recipe_->copies()) {
      const proto::Copyset* copyset = find_copyset(
          *get_context().caller.get_map(), recipe_->sources(copy.source_index()).copyset_id());
      if (copyset == nullptr || find_member(*copyset, server_index) == nullptr)
        remote_bytes += copy.size();
    }
    return remote_bytes / kSourceBytesPerCall;
  }

  std::optional<ServerIndex> select_primary(const proto::Copyset& copyset, CopysetId copyset_id) {
    DataServerCaller& caller = get_context().caller;
    std::optional<std::tuple<int, bool, uint32_t, uint64_t, ServerIndex>> best;
    for (const proto::CopysetMember& member : copyset.members()) {
      const ServerIndex index = member.server_index();
      if (!is_active(member) || caller.is_silent(index) ||
          failed_targets_.contains({copyset_id, copyset.epoch(), index})) {
        continue;
      }
      const std::tuple cost{get_attempts().count_pending_attempts(index), is_penalized(index),
                            caller.count_calls(index) + estimate_source_cost(index),
                            get_context().loop.generate_random(), index};
      if (!best || cost < *best) best = cost;
    }
    return best ? std::optional(std::get<4>(*best)) : std::nullopt;
  }

  std::optional<Target> select_target() override {
    if (!payload_result_) return std::nullopt;
    DataServerCaller& caller = get_context().caller;
    // An attempt that was lost keeps this write pending long after the refusals are out of date.
    if (get_context().loop.get_time() >= refusal_expiry_time_) {
      full_copysets_.clear();
      failed_targets_.clear();
    }
    const proto::ClusterMap& map = *caller.get_map();
    std::set<ServerIndex> slow_indexes;
    for (int index = 0; index < map.servers_size(); ++index) {
      if (is_slow(index)) slow_indexes.insert(index);
      if (map.servers(index).is_up() && caller.is_silent(index)) caller.probe_server(index);
    }
    std::optional<Target> best_target;
    CopysetCost best_cost;
    const uint64_t random_offset = get_context().loop.generate_random() >> 1;
    const uint32_t random_percentile = (random_offset >> 32) % 100;
    for (int step = 0; step < map.copysets_size(); ++step) {
      const CopysetId copyset_id = (random_offset + step) % map.copysets_size();
      if (!is_writable(map.copysets(copyset_id)) || full_copysets_.contains(copyset_id)) continue;
      const CopysetCost cost = compute_cost(map, copyset_id, slow_indexes, random_percentile);
      // The map's flag may be out of date, so a copyset that it calls full gets one attempt.
      if ((cost.is_full && !full_copysets_.empty()) || (best_target && cost >= best_cost)) continue;
      if (const auto primary = select_primary(map.copysets(copyset_id), copyset_id)) {
        best_target = {*primary, copyset_id};
        best_cost = cost;
      }
    }
    if (!best_target) get_context().map_fetcher.request_refresh();
    return best_target;
  }

  Result<Task<Result<proto::ChunkReference>>> make_attempt(Target target) override {
    proto::WriteChunkRequest request;
    proto::ChunkReference& reference = *request.mutable_chunk();
    CAPFS_ASSIGN_OR_RETURN(*reference.mutable_id(), allocate_id_());
    reference.set_digest(std::string(get_view(chunk_.digest)));
    reference.set_size(chunk_.chunk_size);
    reference.set_copyset_id(target.copyset_id);
    request.set_session_key(get_context().session_keys[reference.id().shard_id()]);
    if (recipe_ != nullptr) *request.mutable_recipe() = *recipe_;
    Buffer payload = pack_slice(chunk_, request);
    // write_to_primary() has the remaining conditions.
    request.set_is_scattered(recipe_ == nullptr && attempted_copysets_.empty() &&
                             &window_ == &get_context().get_window(proto::TRANSFER_CLASS_SHORT) &&
                             is_healthy(target.copyset_id));
    attempted_copysets_.insert(target.copyset_id);
    return write_to_primary(&get_context(), target.server_index, std::move(request),
                            std::move(payload), &window_, &missing_source_ids_);
  }

  void record_failure(const Attempt& attempt) override {
    if (recipe_ != nullptr && has_error(*attempt.result, ErrorCode::kNotFound)) {
      payload_result_ = tl::unexpected(attempt.result->error());
      return;
    }
    // If the payload is intact here, the fault is the primary's.
    if (recipe_ == nullptr && has_error(*attempt.result, ErrorCode::kCorrupt) &&
        !(verify_chunk_payload(chunk_) && decode_chunk_slice(chunk_))) {
      payload_result_ = tl::unexpected(attempt.result->error());
      return;
    }
    get_context().map_fetcher.request_refresh();
    refusal_expiry_time_ = get_context().loop.get_time() + kRefusalLifetime;
    if (has_error(*attempt.result, ErrorCode::kNoSpace)) {
      full_copysets_.insert(attempt.copyset_id);
      return;
    }
    const uint64_t epoch = get_context().caller.get_map()->copysets(attempt.copyset_id).epoch();
    failed_targets_.insert({attempt.copyset_id, epoch, attempt.server_index});
    penalize_server(attempt.server_index);
  }

  std::vector<ServerIndex> list_servers(Target target) const override {
    return list_active_servers(get_context().caller.get_map()->copysets(target.copyset_id));
  }

  // An excluded server still answers pings, but can no longer be a primary.
  bool has_server_failed(ServerIndex server_index) const override {
    return ChunkOperation::has_server_failed(server_index) ||
           !get_context().caller.get_map()->servers(server_index).is_up();
  }

  Result<void> check_final_error() const override {
    CAPFS_RETURN_IF_ERROR(payload_result_);
    if (full_copysets_.empty()) return {};
    const proto::ClusterMap& map = *get_context().caller.get_map();
    for (int copyset_id = 0; copyset_id < map.copysets_size(); ++copyset_id) {
      if (!full_copysets_.contains(copyset_id) && !has_full_member(map, map.copysets(copyset_id))) {
        return {};
      }
    }
    return make_error(ErrorCode::kNoSpace, "each of copyset_count={} copysets has a full member",
                      map.copysets_size());
  }

  TransferWindow& window_;
  ChunkSlice chunk_;
  ChunkIo::ChunkIdAllocator allocate_id_;
  const proto::ChunkRecipe* recipe_;
  Result<void> payload_result_;
  std::vector<proto::ChunkId> missing_source_ids_;
  std::multiset<CopysetId> attempted_copysets_;
  std::set<CopysetId> full_copysets_;
  // A primary that failed is tried again in a later epoch, or after `refusal_expiry_time_`.
  std::set<std::tuple<CopysetId, uint64_t, ServerIndex>> failed_targets_;
  TimePoint refusal_expiry_time_;
};

// True if each copyset has a full member in a recent map. The map that first calls the last one
// full also has the overflow copyset, if enough servers have room.
Task<bool> confirm_lack_of_space(OperationContext* context) {
  if (context->map_fetcher.get_confirmation_time() < context->loop.get_time() - kMaxFullMapAge) {
    // Without the root shard, the cached map decides.
    std::ignore = co_await context->map_fetcher.fetch_current_map();
  }
  const proto::ClusterMap& map = *context->caller.get_map();
  co_return std::ranges::all_of(
      map.copysets(), [&](const proto::Copyset& copyset) { return has_full_member(map, copyset); });
}

}  // namespace

Task<Result<proto::ChunkReference>> write_to_any_copyset(OperationContext* context,
                                                         ChunkSlice chunk,
                                                         ChunkIo::ChunkIdAllocator allocate_id,
                                                         proto::TransferClass transfer_class) {
  TransferWindow& window = context->get_window(transfer_class);
  TaskScope admission;
  co_await window.admit_transfer(chunk.chunk_size - chunk.get_saved_bytes(), &admission);
  // A server refuses chunks before its heartbeat has reported that it is full.
  for (Duration delay = kMinUnconfirmedNoSpaceDelay;; delay *= 2) {
    Result<proto::ChunkReference> reference =
        co_await ChunkWrite(*context, window, chunk, allocate_id).run_attempts();
    if (!has_error(reference, ErrorCode::kNoSpace) || delay > kMaxUnconfirmedNoSpaceDelay)
      co_return reference;
    if (co_await confirm_lack_of_space(context)) co_return reference;
    co_await sleep_for(context->loop, delay);
  }
}

Task<Result<proto::ChunkReference>> write_recipe_to_any_copyset(
    OperationContext* context, ChunkSlice chunk, proto::ChunkRecipe recipe,
    ChunkIo::ChunkIdAllocator allocate_id, std::vector<proto::ChunkId>* missing_source_ids) {
  EncodedBlocks literal_bytes;
  if (const uint32_t size = count_part_bytes(recipe.literal_part()); size > 0) {
    CAPFS_CO_ASSIGN_OR_RETURN(literal_bytes,
                              co_await run_computation(&context->loop, size, [chunk, recipe] {
                                return extract_chunk_part(chunk, recipe.literal_part());
                              }));
  }
  chunk.set_payload(std::move(literal_bytes));
  chunk.block_hashes.clear();
  ChunkWrite write(*context, context->get_window(proto::TRANSFER_CLASS_UNLIMITED), std::move(chunk),
                   std::move(allocate_id), &recipe);
  Result<proto::ChunkReference> reference = co_await write.run_attempts();
  std::ranges::copy(write.get_missing_source_ids(), std::back_inserter(*missing_source_ids));
  co_return reference;
}

}  // namespace capfs
