#include "data/healing/reconciler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/shard_placement.h"
#include "data/chunk_messages.h"

namespace capfs {
namespace {

constexpr Duration kMinLostRetryDelay = 1s;
constexpr Duration kMaxLostRetryDelay = 30s;

uint64_t count_copyset_keys(const std::set<ChunkKey>& keys, CopysetId copyset_id) {
  return std::distance(keys.lower_bound({copyset_id}), keys.lower_bound({copyset_id + 1}));
}

Duration increase_retry_delay(Duration delay) {
  return std::clamp(2 * delay, kMinLostRetryDelay, kMaxLostRetryDelay);
}

}  // namespace

Reconciler::Reconciler(ServerContext& context, ShardQueries& queries)
    : context_(context), queries_(queries), copier_(context), pass_requested_(context.loop) {
  tasks_.spawn(run_reconciliation(/*handles_backfills=*/false));
  tasks_.spawn(run_reconciliation(/*handles_backfills=*/true));
  tasks_.spawn(run_damage_repair());
}

void Reconciler::request_pass() {
  ++pass_request_count_;
  pass_requested_.notify_all();
}

bool Reconciler::is_reconciled(CopysetId copyset_id) const {
  const auto progress = progress_.find(copyset_id);
  return progress != progress_.end() && context_.find_own_membership(copyset_id) != nullptr &&
         progress->second.reconciled_epoch >=
             get_latest_join_epoch(context_.caller.get_map()->copysets(copyset_id));
}

bool Reconciler::has_all_writes(CopysetId copyset_id) const {
  const proto::CopysetMember* member = context_.find_own_membership(copyset_id);
  const auto progress = progress_.find(copyset_id);
  // Epoch 1 has no earlier writes.
  const uint64_t covered_epoch = progress == progress_.end() ? 0 : progress->second.covered_epoch;
  return member != nullptr && member->join_epoch() <= std::max<uint64_t>(covered_epoch, 1);
}

bool Reconciler::needs_reconciliation(CopysetId copyset_id) const {
  if (context_.find_own_membership(copyset_id) == nullptr) return false;
  if (!is_reconciled(copyset_id)) return true;
  const CopysetProgress& progress = progress_.at(copyset_id);
  return (progress.lost_chunk_count != 0 || progress.lacks_sources) &&
         context_.loop.get_time() >= progress.retry_time;
}

void Reconciler::append_reports(proto::HeartbeatResponse& response) const {
  for (const auto& [copyset_id, progress] : progress_) {
    if (context_.find_own_membership(copyset_id) == nullptr) continue;
    proto::CopysetReport& report = *response.add_copysets();
    report.set_copyset_id(copyset_id);
    report.set_reconciled_epoch(progress.reconciled_epoch);
    report.set_lacks_sources(progress.lacks_sources);
    report.set_stored_bytes(context_.store.get_copyset_bytes(copyset_id));
    report.set_damaged_chunk_count(
        count_copyset_keys(context_.store.get_damaged_keys(), copyset_id));
    report.set_lost_chunk_count(progress.lost_chunk_count +
                                count_copyset_keys(unrepairable_keys_, copyset_id));
  }
}

bool Reconciler::needs_backfill(CopysetId copyset_id) const {
  const proto::CopysetMember* member = context_.find_own_membership(copyset_id);
  return member != nullptr &&
         (member->has_replaced_server_index() || member->has_source_server_index());
}

Task<> Reconciler::run_reconciliation(bool handles_backfills) {
  for (uint64_t handled_count = 0;;) {
    while (handled_count == pass_request_count_) co_await pass_requested_.wait();
    handled_count = pass_request_count_;
    for (int copyset_id = 0; copyset_id < context_.caller.get_map()->copysets_size();
         ++copyset_id) {
      if (!needs_reconciliation(copyset_id) || needs_backfill(copyset_id) != handles_backfills ||
          !reconciling_ids_.insert(copyset_id).second) {
        continue;
      }
      if (const Result<void> result = co_await reconcile_copyset(copyset_id); !result) {
        spdlog::debug("reconciliation of copyset_id={} will be repeated: {}", copyset_id,
                      result.error().message);
      }
      reconciling_ids_.erase(copyset_id);
    }
  }
}

Task<Result<void>> Reconciler::reconcile_copyset(CopysetId copyset_id) {
  CopysetProgress& progress = progress_[copyset_id];
  const ClusterMapPointer map = context_.caller.get_map();
  const uint64_t epoch = get_latest_join_epoch(map->copysets(copyset_id));
  if (std::exchange(progress.copyset_epoch, map->copysets(copyset_id).epoch()) !=
      map->copysets(copyset_id).epoch()) {
    progress.map_version = map->version();
  }
  const bool was_covered = has_all_writes(copyset_id);
  const uint64_t join_epoch = context_.find_own_membership(copyset_id)->join_epoch();

  uint64_t lost_count = 0;
  bool lacks_sources = !was_covered;
  Result<void> listing_result;
  for (const ServerIndex peer : context_.list_active_peers(copyset_id)) {
    const Result<Listing> listing = co_await copy_from_member(copyset_id, epoch, peer);
    // A member that only this server cannot reach stays active. The others still supply chunks.
    if (!listing) {
      listing_result = tl::unexpected(listing.error());
      continue;
    }
    // The copies come from the members that are active now. If `peer` is no longer among them, an
    // absent chunk need not be garbage.
    if (listing->has_absent_chunk && context_.get_epoch(copyset_id) != progress.copyset_epoch) {
      co_return make_error(ErrorCode::kStaleEpoch, "epoch={} ended during the listing",
                           progress.copyset_epoch);
    }
    lost_count = std::max(lost_count, listing->damaged_count);
    if (listing->has_all_writes) lacks_sources = false;
  }
  CAPFS_CO_RETURN_IF_ERROR(listing_result);
  if (lacks_sources) lacks_sources = !co_await check_other_servers(map, copyset_id);
  // The shards list only committed chunks, so their lists replace the missing sources only once the
  // clients have committed or dropped what those may have acknowledged.
  if (lacks_sources) {
    CAPFS_CO_ASSIGN_OR_RETURN(lacks_sources, co_await query_older_chunks(progress.map_version));
  }
  const bool may_lack_referenced_chunks = progress.lost_chunk_count != 0 ||
                                          progress.reconciled_epoch < join_epoch ||
                                          (!was_covered && !lacks_sources);
  // The members that are up may all have lost a chunk. Only the metadata can tell.
  if (may_lack_referenced_chunks && context_.config.shard_count < context_.announced_shard_count) {
    co_return make_error(ErrorCode::kBusy, "the topology has shard_count={} here, expected {}",
                         context_.config.shard_count, context_.announced_shard_count);
  }
  uint64_t missing_count = 0;
  for (ShardId shard_id = 0; may_lack_referenced_chunks && shard_id < context_.config.shard_count;
       ++shard_id) {
    if (is_shard_unformed(context_.config, shard_id)) continue;
    CAPFS_CO_ASSIGN_OR_RETURN(const uint64_t shard_missing_count,
                              co_await copy_referenced_chunks(copyset_id, shard_id));
    missing_count += shard_missing_count;
  }
  lost_count = std::max(lost_count, missing_count);

  if (lost_count != progress.lost_chunk_count) {
    spdlog::warn("copyset_id={} has lost_chunk_count={} on the members that are up", copyset_id,
                 lost_count);
  }
  const Duration delay =
      lost_count == 0 && !lacks_sources ? 0ns : increase_retry_delay(progress.retry_delay);
  progress = {.reconciled_epoch = epoch,
              .lost_chunk_count = lost_count,
              .lacks_sources = lacks_sources,
              .covered_epoch = lacks_sources ? progress.covered_epoch : epoch,
              .copyset_epoch = progress.copyset_epoch,
              .map_version = progress.map_version,
              .retry_time = context_.loop.get_time() + delay,
              .retry_delay = delay};
  co_return {};
}

Task<Result<bool>> Reconciler::query_older_chunks(uint64_t map_version) {
  bool has_older_chunks = false;
  for (ShardId shard_id = 0; shard_id < context_.config.shard_count; ++shard_id) {
    if (is_shard_unformed(context_.config, shard_id)) continue;
    CAPFS_CO_ASSIGN_OR_RETURN(const auto response,
                              co_await queries_.require_cluster_map(shard_id, map_version));
    has_older_chunks |= response.has_older_chunks();
  }
  co_return has_older_chunks;
}

// Any member that has rejoined may have an old disk, so no quorum makes up for a missing server.
Task<bool> Reconciler::check_other_servers(ClusterMapPointer map, CopysetId copyset_id) {
  const proto::Copyset& copyset = *find_copyset(*map, copyset_id);
  for (const proto::CopysetMember& member : copyset.members()) {
    if (!is_active(member) && map->servers(member.server_index()).boot_id() != 0) co_return false;
    for (const ServerIndex replaced_index : list_predecessors(member)) {
      if (replaced_index == context_.own_index) continue;
      if (!map->servers(replaced_index).is_up()) co_return false;
      // That server sends the chunks that the members lack.
      const auto listing = co_await copy_from_member(copyset_id, copyset.epoch(), replaced_index);
      if (!listing || listing->has_absent_chunk) co_return false;
    }
  }
  co_return true;
}

Task<Result<Reconciler::Listing>> Reconciler::copy_from_member(CopysetId copyset_id, uint64_t epoch,
                                                               ServerIndex server_index) {
  proto::ListChunksRequest request;
  request.set_copyset_id(copyset_id);
  request.set_epoch(epoch);
  for (Listing listing;;) {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto page, co_await call_peer<proto::ListChunksResponse>(
                                                   &context_, server_index, request));
    CAPFS_CO_ASSIGN_OR_RETURN(std::vector<ChunkKey> keys,
                              parse_chunk_keys(copyset_id, page.body.chunk_ids()));
    listing.has_all_writes &= page.body.has_all_writes();
    if (keys.empty()) co_return listing;
    *request.mutable_first_id() = keys.back().get_successor().get_chunk_id();
    std::erase_if(keys, [&](const ChunkKey& key) { return context_.store.has_chunk(key); });
    // A chunk that an active member has listed and that is absent by now was garbage.
    CAPFS_CO_ASSIGN_OR_RETURN(
        const auto failures,
        co_await copier_.copy_chunks(co_await queries_.exclude_garbage(std::move(keys))));
    listing.damaged_count += failures.damaged_keys.size();
    listing.has_absent_chunk |= !failures.absent_keys.empty();
    if (page.body.is_last_page()) co_return listing;
  }
}

Task<Result<uint64_t>> Reconciler::copy_referenced_chunks(CopysetId copyset_id, ShardId shard_id) {
  uint64_t lost_count = 0;
  for (ChunkKey after_key{copyset_id, shard_id};;) {
    CAPFS_CO_ASSIGN_OR_RETURN(auto page, co_await queries_.list_live_chunks(after_key));
    if (!page.keys.empty()) after_key = page.keys.back();
    std::erase_if(page.keys, [&](const ChunkKey& key) { return context_.store.has_chunk(key); });
    CAPFS_CO_ASSIGN_OR_RETURN(auto failures, co_await copier_.copy_chunks(std::move(page.keys)));
    lost_count += failures.damaged_keys.size() +
                  (co_await queries_.exclude_garbage(std::move(failures.absent_keys))).size();
    if (page.is_last_page) co_return lost_count;
  }
}

Task<> Reconciler::run_damage_repair() {
  TimePoint retry_time;
  for (Duration retry_delay{};;) {
    co_await pass_requested_.wait();
    const std::set<ChunkKey>& damaged_keys = context_.store.get_damaged_keys();
    std::erase_if(unrepairable_keys_,
                  [&](const ChunkKey& key) { return !damaged_keys.contains(key); });
    if (unrepairable_keys_.empty()) retry_delay = 0ns;
    const bool is_retry_due = context_.loop.get_time() >= retry_time;
    std::vector<ChunkKey> keys;
    std::ranges::copy_if(damaged_keys, std::back_inserter(keys), [&](const ChunkKey& key) {
      return context_.find_own_membership(key.copyset_id) != nullptr &&
             (is_retry_due || !unrepairable_keys_.contains(key));
    });
    if (keys.empty()) continue;

    // A second read clears the mark that a transient I/O error left.
    for (const ChunkKey& key : keys) std::ignore = co_await context_.store.scrub_chunk(key);
    const auto failures = co_await copier_.copy_chunks(std::move(keys));
    if (!failures) continue;
    for (const auto* failed_keys : {&failures->absent_keys, &failures->damaged_keys}) {
      for (const ChunkKey& key : *failed_keys) {
        if (context_.store.has_chunk(key) && unrepairable_keys_.insert(key).second) {
          spdlog::error("chunk={} has no intact copy on the members that are up", key.format());
        }
      }
    }
    retry_delay = increase_retry_delay(retry_delay);
    retry_time = context_.loop.get_time() + retry_delay;
  }
}

}  // namespace capfs
