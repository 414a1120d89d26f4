#include "data/healing/garbage_collector.h"

#include <spdlog/spdlog.h>

namespace capfs {
namespace {

constexpr size_t kPageSize = 1024;
constexpr size_t kMaxNewKeyCount = 64 * kPageSize;
// Multiplied by the number of data servers, which keeps the scans of the whole cluster below about
// 100,000 lookups per second.
constexpr Duration kPageDelayPerServer = 10ms;

}  // namespace

GarbageCollector::GarbageCollector(ServerContext& context, ShardQueries& queries)
    : context_(context),
      queries_(queries),
      pacing_lock_(context.loop, 1),
      examined_count_(context.metrics.add_counter("capfs_data_collection_examined_chunks_total",
                                                  "Chunks whose references were looked up")),
      collected_count_(context.metrics.add_counter("capfs_data_collected_chunks_total",
                                                   "Chunks deleted as garbage")) {
  context.store.set_insertion_handler([this](const ChunkKey& key) { record_new_chunk(key); });
  tasks_.spawn(start_collections());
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

std::vector<ChunkKey> GarbageCollector::list_shard_keys(ShardId shard_id, ChunkKey& cursor) const {
  std::vector<ChunkKey> keys;
  while (keys.size() < kPageSize) {
    const std::optional<ChunkKey> key = context_.store.find_next_key(cursor);
    if (!key) break;
    if (key->shard_id == shard_id) {
      keys.push_back(*key);
      cursor = key->get_successor();
    } else {
      cursor = {key->copyset_id + (key->shard_id > shard_id ? 1 : 0), shard_id};
    }
  }
  return keys;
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
  ShardProgress& shard = shards_[shard_id];
  CAPFS_CO_ASSIGN_OR_RETURN(const uint64_t generation, co_await collect_keys(shard_id, {}));
  std::vector<ChunkKey> new_keys = std::exchange(shard.new_keys, {});
  const bool has_dropped_new_keys = std::exchange(shard.has_dropped_new_keys, false);
  // Stays unset if a query below fails.
  if (std::exchange(shard.scanned_generation, std::nullopt) == generation &&
      !has_dropped_new_keys) {
    while (!new_keys.empty()) {
      const size_t remaining_count = new_keys.size() - std::min(new_keys.size(), kPageSize);
      CAPFS_CO_RETURN_IF_ERROR(
          co_await collect_keys(shard_id, {new_keys.begin() + remaining_count, new_keys.end()}));
      new_keys.resize(remaining_count);
    }
  } else {
    for (ChunkKey cursor;;) {
      std::vector<ChunkKey> keys = list_shard_keys(shard_id, cursor);
      if (keys.empty()) break;
      // A retry, so that one lost message does not restart a long scan.
      if (!co_await collect_keys(shard_id, keys)) {
        CAPFS_CO_RETURN_IF_ERROR(co_await collect_keys(shard_id, std::move(keys)));
      }
      const Semaphore::Permit lock = co_await pacing_lock_.acquire();
      co_await sleep_for(context_.loop,
                         kPageDelayPerServer * context_.caller.get_map()->servers_size());
    }
  }
  shard.scanned_generation = generation;
  co_return {};
}

Task<Result<uint64_t>> GarbageCollector::collect_keys(ShardId shard_id,
                                                      std::vector<ChunkKey> keys) {
  examined_count_.Increment(static_cast<double>(keys.size()));
  CAPFS_CO_ASSIGN_OR_RETURN(const auto report,
                            co_await queries_.find_garbage(shard_id, std::move(keys)));
  for (const ChunkKey& key : report.garbage_keys) context_.store.remove_chunk(key);
  collected_count_.Increment(static_cast<double>(report.garbage_keys.size()));
  co_return report.garbage_generation;
}

}  // namespace capfs
