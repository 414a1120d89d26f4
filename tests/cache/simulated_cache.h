#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "client/cache/cache.h"
#include "sim/world/world.h"
#include "support/result_assertions.h"

namespace capfs {

// Returns `blocks` of `chunk`, in storage of their own.
inline ChunkSlice copy_blocks(ChunkSlice chunk, BlockRange blocks) {
  chunk = chunk.slice_blocks(blocks);
  chunk.data = Buffer::copy_from(chunk.data.get_view());
  return chunk;
}

// A Cache in a restartable process. By default it has no memory tier, so every hit is from disk.
struct SimulatedCache {
  explicit SimulatedCache(uint64_t seed = 1) : world(seed) {
    spdlog::set_level(spdlog::level::err);
    restart();
  }
  SimulatedCache(const SimulatedCache&) = delete;
  SimulatedCache& operator=(const SimulatedCache&) = delete;
  ~SimulatedCache() { host.crash_processes(); }

  // Kills the process, and opens the cache again with `options`.
  void restart() {
    host.crash_processes();
    spilled_chunks.clear();
    cache.reset();
    process = &host.start_process();
    metrics = std::make_unique<Metrics>();
    cache = Cache::open(process->get_loop(), disk, *metrics, options);
  }

  template <typename T>
  T run_task(Task<T> task) {
    return world.run_task(*process, std::move(task), 1h);
  }

  ChunkSlice make_chunk(size_t size) {
    return hash_chunk(Buffer::copy_from(world.get_random().generate_bytes(size)));
  }

  void insert_and_flush(const ChunkSlice& slice) {
    cache->insert_blocks(slice);
    run_task(cache->flush());
  }

  std::vector<ChunkSlice> insert_new_chunks(size_t count, size_t size) {
    std::vector<ChunkSlice> chunks;
    while (chunks.size() < count) insert_and_flush(chunks.emplace_back(make_chunk(size)));
    return chunks;
  }

  // Returns true on a hit, and fails the test on a wrong byte.
  bool read_and_verify(const ChunkSlice& slice) {
    const auto data = run_task(cache->read_blocks(slice.digest, slice.chunk_size, slice.blocks));
    EXPECT_TRUE(!data || data->data.get_view() == slice.data.get_view());
    EXPECT_TRUE(!data || data->block_hashes == slice.block_hashes);
    return data.has_value();
  }

  size_t count_hits(const std::vector<ChunkSlice>& slices) {
    size_t hit_count = 0;
    for (const ChunkSlice& slice : slices) hit_count += read_and_verify(slice) ? 1 : 0;
    return hit_count;
  }

  std::optional<std::string> read_record(const std::string& key) {
    const std::optional<Buffer> value = run_task(cache->read_record(key));
    return value ? std::optional(std::string(value->get_view())) : std::nullopt;
  }

  // On success, appends the handle to `spilled_chunks`.
  Result<void> spill_chunk(const ChunkSlice& chunk) {
    CAPFS_ASSIGN_OR_RETURN(auto handle, run_task(cache->spill_chunk(chunk)));
    spilled_chunks.push_back(std::move(handle));
    return {};
  }

  std::vector<std::string> list_files(std::string_view suffix) {
    std::vector<std::string> paths;
    for (const std::string& name : disk.list_directory("cache").value_or(paths)) {
      if (name.ends_with(suffix)) paths.push_back("cache/" + name);
    }
    return paths;
  }

  sim::World world;
  sim::SimulatedHost& host = world.get_host("client");
  sim::SimulatedDisk& disk = host.get_disk();
  sim::SimulatedProcess* process = nullptr;
  CacheOptions options{
      .cluster_id = "cluster", .memory_bytes = 0, .disk_bytes = 16 * kMiB, .spill_bytes = 4 * kMiB};
  std::unique_ptr<Metrics> metrics;
  std::unique_ptr<Cache> cache;
  std::vector<std::unique_ptr<SpilledChunk>> spilled_chunks;
};

}  // namespace capfs
