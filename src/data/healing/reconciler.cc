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

using CoverageMap = std::map<ServerIndex, proto::ReplicaCoverage>;

// True if the members in `sources` together have every acknowledged chunk that any member has.
bool covers_all_writes(const proto::ClusterMap& map, CopysetId copyset_id,
                       const CoverageMap& sources) {
  int member_count = 0;
  int uncovered_count = 0;
  bool has_unlisted_member = false;
  for (const proto::CopysetMember& member : map.copysets(copyset_id).members()) {
    const auto source = sources.find(member.server_index());
    const bool is_listed = source != sources.end();
    if (is_listed && source->second == proto::REPLICA_COVERAGE_ALL) return true;
    if (member.has_source_server_index()) continue;
    ++member_count;
    if (map.servers(member.server_index()).boot_id() == 0) continue;
    has_unlisted_member |= !is_listed;
    if (!is_listed || source->second == proto::REPLICA_COVERAGE_NONE) ++uncovered_count;
  }
  // The uncovered members must not form a write quorum.
  return !has_unlisted_member || 2 * uncovered_count <= member_count;
}

}  // namespace

Reconciler::Reconciler(ServerContext& context, ShardQueries& queries)
    : context_(context), queries_(queries), copier_(context), pass_requested_(context.loop) {
  tasks_.spawn(run_reconciliation());
  tasks_.spawn(run_damage_repair());
}

void Reconciler::request_pass() {
  is_pass_requested_ = true;
  pass_requested_.notify_all();
}

bool Reconciler::is_reconciled(CopysetId copyset_id) const {
  const auto progress = progress_.find(copyset_id);
  return progress != progress_.end() && context_.find_own_membership(copyset_id) != nullptr &&
         progress->second.reconciled_epoch >=
             get_latest_join_epoch(context_.caller.get_map()->copysets(copyset_id));
}

proto::ReplicaCoverage Reconciler::get_coverage(CopysetId copyset_id) const {
  const proto::CopysetMember* member = context_.find_own_membership(copyset_id);
  if (member == nullptr) return proto::REPLICA_COVERAGE_NONE;
  const auto progress = progress_.find(copyset_id);
  // Epoch 1 has no earlier writes.
  const uint64_t covered_epoch = progress == progress_.end() ? 0 : progress->second.covered_epoch;
  if (member->join_epoch() <= std::max<uint64_t>(covered_epoch, 1)) {
    return proto::REPLICA_COVERAGE_ALL;
  }
  const bool is_new_member = member->has_replaced_server_index() ||
                             member->has_source_server_index() || context_.identity.is_new_disk();
  return is_new_member && covered_epoch == 0 ? proto::REPLICA_COVERAGE_NONE
                                             : proto::REPLICA_COVERAGE_OWN_WRITES;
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

Task<> Reconciler::run_reconciliation() {
  while (true) {
    while (!std::exchange(is_pass_requested_, false)) co_await pass_requested_.wait();
    for (int copyset_id = 0; copyset_id < context_.caller.get_map()->copysets_size();
         ++copyset_id) {
      if (!needs_reconciliation(copyset_id)) continue;
      if (const Result<void> result = co_await reconcile_copyset(copyset_id); !result) {
        spdlog::debug("reconciliation of copyset_id={} will be repeated: {}", copyset_id,
                      result.error().message);
      }
    }
  }
}

Task<Result<void>> Reconciler::reconcile_copyset(CopysetId copyset_id) {
  CopysetProgress& progress = progress_[copyset_id];
  const ClusterMapPointer map = context_.caller.get_map();
  const uint64_t epoch = get_latest_join_epoch(map->copysets(copyset_id));
  const bool may_lack_referenced_chunks =
      progress.lost_chunk_count != 0 ||
      progress.reconciled_epoch < context_.find_own_membership(copyset_id)->join_epoch();

  uint64_t lost_count = 0;
  CoverageMap sources{{*context_.own_index, get_coverage(copyset_id)}};
  for (const ServerIndex peer : context_.list_active_peers(copyset_id)) {
    CAPFS_CO_ASSIGN_OR_RETURN(const uint64_t damaged_count,
                              co_await copy_from_member(copyset_id, epoch, peer, &sources[peer]));
    lost_count = std::max(lost_count, damaged_count);
  }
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
  // The shards list only committed chunks, and a client may still commit an acknowledged one.
  const bool lacks_sources = !covers_all_writes(*map, copyset_id, sources);
  const Duration delay =
      lost_count == 0 && !lacks_sources ? 0ns : increase_retry_delay(progress.retry_delay);
  progress = {.reconciled_epoch = epoch,
              .lost_chunk_count = lost_count,
              .lacks_sources = lacks_sources,
              .covered_epoch = lacks_sources ? progress.covered_epoch : epoch,
              .retry_time = context_.loop.get_time() + delay,
              .retry_delay = delay};
  co_return {};
}

Task<Result<uint64_t>> Reconciler::copy_from_member(CopysetId copyset_id, uint64_t epoch,
                                                    ServerIndex server_index,
                                                    proto::ReplicaCoverage* coverage) {
  proto::ListChunksRequest request;
  request.set_copyset_id(copyset_id);
  request.set_epoch(epoch);
  for (uint64_t lost_count = 0;;) {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto page, co_await call_peer<proto::ListChunksResponse>(
                                                   &context_, server_index, request));
    CAPFS_CO_ASSIGN_OR_RETURN(std::vector<ChunkKey> keys,
                              parse_chunk_keys(copyset_id, page.body.chunk_ids()));
    *coverage =
        request.has_first_id() ? std::min(*coverage, page.body.coverage()) : page.body.coverage();
    if (keys.empty()) co_return lost_count;
    *request.mutable_first_id() = keys.back().get_successor().get_chunk_id();
    std::erase_if(keys, [&](const ChunkKey& key) { return context_.store.has_chunk(key); });
    // A listed chunk that is absent by now was garbage.
    CAPFS_CO_ASSIGN_OR_RETURN(
        const auto failures,
        co_await copier_.copy_chunks(co_await queries_.exclude_garbage(std::move(keys))));
    lost_count += failures.damaged_keys.size();
    if (page.body.is_last_page()) co_return lost_count;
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
