#include "data/healing/garbage_collector.h"

#include <spdlog/spdlog.h>

namespace capfs {
namespace {

// A page takes a worker thread of the shard about a millisecond.
constexpr size_t kPageSize = 256;
constexpr size_t kMaxNewKeyCount = 65536;
// Multiplied by the number of data servers, which keeps the scans of the whole cluster below about
// 100,000 lookups per second.
constexpr Duration kPageDelayPerServer = 2500us;

}  // namespace

GarbageCollector::GarbageCollector(ServerContext& context, ShardQueries& queries)
    : context_(context),
      queries_(queries),
      pacing_lock_(context.loop, 1),
      examined_count_(context.metrics.add_counter("capfs_data_collection_examined_chunks_total",
                                                  "Chunks whose references were looked up")),
      garbage_(context) {
  context.store.set_insertion_handler([this](const ChunkKey& key) { record_new_chunk(key); });
  tasks_.spawn(start_collections());
  tasks_.spawn(run_expiry());
}

// The first scan of a new shard covers the chunks that were stored before.
Task<> GarbageCollector::start_collections() {
  while (true) {
    while (shards_.size() < context_.config.shard_count) {
      shards_.emplace_back();
      tasks_.spawn(run_collection(shards_.size() - 1));
    }
    co_await sleep_for(context_.loop, context_.options.collection_interval);
  }
}

Task<> GarbageCollector::run_expiry() {
  while (true) {
    co_await sleep_for(context_.loop, context_.options.collection_interval);
    if (!context_.own_index) continue;
    std::ignore = co_await queries_.renew_collection_lease();  // The next round asks again.
    if (queries_.take_withheld_garbage()) {
      for (ShardProgress& shard : shards_) shard.has_dropped_new_keys = true;
    }
    if (queries_.has_collection_lease()) garbage_.delete_expired_garbage();
  }
}

// A late write or a repair may store a chunk that is garbage already.
void GarbageCollector::record_new_chunk(const ChunkKey& key) {
  if (key.shard_id >= shards_.size()) return;
  ShardProgress& shard = shards_[key.shard_id];
  if (shard.new_keys.size() < kMaxNewKeyCount) {
    shard.new_keys.push_back(key);
  } else {
    shard.has_dropped_new_keys = true;
  }
}

bool GarbageCollector::append_keys(ShardId shard_id, const proto::ChunkRange* range,
                                   ChunkKey& cursor, std::vector<ChunkKey>& keys) const {
  while (keys.size() < kPageSize) {
    const std::optional<ChunkKey> key = context_.store.find_next_key(cursor);
    if (!key) return false;
    ChunkKey begin{key->copyset_id, shard_id};
    ChunkKey end{key->copyset_id, shard_id + 1};
    if (range != nullptr) {
      begin = {key->copyset_id, shard_id, range->session_id(), range->begin_sequence()};
      end = {key->copyset_id, shard_id, range->session_id(), range->end_sequence()};
    }
    if (*key >= begin && *key < end) {
      keys.push_back(*key);
      cursor = key->get_successor();
    } else {
      cursor = begin;
      if (*key >= begin) ++cursor.copyset_id;
    }
  }
  return true;
}

Task<> GarbageCollector::run_collection(ShardId shard_id) {
  for (bool has_logged_mismatch = false;;) {
    co_await sleep_for(context_.loop, context_.options.collection_interval);
    if (!context_.own_index || context_.store.get_chunk_count() == 0) continue;
    const Result<void> result = co_await collect_shard(shard_id);
    if (has_error(result, ErrorCode::kInvalidArgument) &&
        !std::exchange(has_logged_mismatch, true)) {
      spdlog::error("chunk collection is suspended: {}", result.error().message);
    }
  }
}

Task<Result<void>> GarbageCollector::collect_shard(ShardId shard_id) {
  CAPFS_CO_RETURN_IF_ERROR(co_await collect_candidates(shard_id));
  ShardProgress& shard = shards_[shard_id];
  if (std::exchange(shard.has_dropped_new_keys, false)) shard.scan_cursor.emplace();
  for (size_t remaining_count = shard.new_keys.size(); remaining_count > 0;) {
    const auto count = static_cast<ptrdiff_t>(std::min(remaining_count, kPageSize));
    CAPFS_CO_RETURN_IF_ERROR(co_await collect_keys(
        shard_id, {shard.new_keys.begin(), shard.new_keys.begin() + count}, *shard.generation));
    shard.new_keys.erase(shard.new_keys.begin(), shard.new_keys.begin() + count);
    remaining_count -= count;
  }
  co_return co_await continue_scan(shard_id);
}

Task<Result<void>> GarbageCollector::collect_candidates(ShardId shard_id) {
  ShardProgress& shard = shards_[shard_id];
  std::optional<uint64_t> target_generation;
  do {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto report,
                              co_await queries_.find_garbage(shard_id, {}, shard.generation));
    if (shard.awaited_hold_id && shard.awaited_hold_id != report.oldest_hold_id) {
      shard.awaited_hold_id.reset();
      shard.scan_cursor.emplace();
    }
    if (report.candidate_ranges.empty()) {
      if (shard.generation < report.garbage_generation) {
        shard.generation = report.garbage_generation;
        shard.scan_cursor.emplace();
      }
      break;
    }
    if (!target_generation) target_generation = report.garbage_generation;
    const uint64_t generation = shard.generation.value_or(0) + report.candidate_ranges.size();
    std::vector<ChunkKey> keys;
    for (const proto::ChunkRange& range : report.candidate_ranges) {
      for (ChunkKey cursor; append_keys(shard_id, &range, cursor, keys);) {
        CAPFS_CO_RETURN_IF_ERROR(
            co_await collect_keys(shard_id, std::exchange(keys, {}), generation));
      }
    }
    CAPFS_CO_RETURN_IF_ERROR(co_await collect_keys(shard_id, std::move(keys), generation));
    shard.generation = generation;
  } while (shard.generation < target_generation);
  co_return {};
}

// Returns after a few intervals, before the shard has dropped the candidates that follow.
Task<Result<void>> GarbageCollector::continue_scan(ShardId shard_id) {
  ShardProgress& shard = shards_[shard_id];
  const TimePoint deadline = context_.loop.get_time() + (4 * context_.options.collection_interval);
  while (shard.scan_cursor && context_.loop.get_time() < deadline) {
    ChunkKey cursor = *shard.scan_cursor;
    std::vector<ChunkKey> keys;
    const bool has_more_keys = append_keys(shard_id, nullptr, cursor, keys);
    CAPFS_CO_RETURN_IF_ERROR(co_await collect_keys(shard_id, std::move(keys), *shard.generation));
    shard.scan_cursor = has_more_keys ? std::optional(cursor) : std::nullopt;
    const Semaphore::Permit lock = co_await pacing_lock_.acquire();
    co_await sleep_for(context_.loop,
                       kPageDelayPerServer * context_.caller.get_map()->servers_size());
  }
  co_return {};
}

Task<Result<void>> GarbageCollector::collect_keys(ShardId shard_id, std::vector<ChunkKey> keys,
                                                  uint64_t min_generation) {
  if (keys.empty()) co_return {};
  examined_count_.Increment(static_cast<double>(keys.size()));
  CAPFS_CO_ASSIGN_OR_RETURN(const auto report,
                            co_await queries_.find_garbage(shard_id, std::move(keys)));
  for (const ChunkKey& key : report.garbage_keys) garbage_.add_garbage(key);
  if (report.has_held_chunks) shards_[shard_id].awaited_hold_id = report.oldest_hold_id;
  if (report.garbage_generation >= min_generation) co_return {};
  co_return make_error(ErrorCode::kNotLeader, "shard_id={} has garbage_generation={}, below {}",
                       shard_id, report.garbage_generation, min_generation);
}

}  // namespace capfs
