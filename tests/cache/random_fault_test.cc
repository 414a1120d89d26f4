// Concurrent random operations under every disk fault. CAPFS_CACHE_SEED_COUNT sets the run length.

#include <cstdlib>

#include "cache/simulated_cache.h"
#include "support/block_content.h"

namespace capfs {
namespace {

constexpr int kChunkCount = 60;
constexpr int kStepCount = 600;

std::vector<ChunkSlice> make_plain_chunks() {
  sim::Random random(0);
  std::vector<ChunkSlice> chunks;
  for (int index = 0; index < kChunkCount; ++index) {
    const uint64_t size = random.generate_between(1, index % 3 == 0 ? 300 * kKiB : 8 * kKiB);
    chunks.push_back(hash_chunk(Buffer::copy_from(random.generate_bytes(size))));
  }
  return chunks;
}

// Each has a random sequence of zero, plain and compressed blocks.
std::vector<ChunkSlice> make_encoded_chunks() {
  sim::Random random(0);
  std::vector<ChunkSlice> chunks;
  for (int index = 0; index < kChunkCount; ++index) {
    std::string kinds(index % 3 == 0 ? 3 : 1, ' ');
    for (char& kind : kinds) kind = std::string_view("zrt").at(random.generate_below(3));
    Buffer data = generate_blocks(kinds, random.generate_between(1, 8 * kKiB), /*seed=*/index + 1);
    chunks.push_back(encode_chunk_slice(hash_chunk(std::move(data)), Compression::kZstd));
  }
  return chunks;
}

class RandomWorkload : public SimulatedCache {
 public:
  RandomWorkload(uint64_t seed, std::vector<ChunkSlice> chunks)
      : SimulatedCache(seed), chunks_(std::move(chunks)) {
    options.memory_bytes = random_.generate_below(2 * kMiB);
    options.disk_bytes = random_.generate_below(4 * kMiB);
    options.spill_bytes = random_.generate_below(kMiB);
    restart();
  }
  ~RandomWorkload() { host.crash_processes(); }

  void run_steps() {
    for (int step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
      if (random_.generate_bool(0.04)) inject_fault();
      if (!process->is_running()) restart_after_crash();
      start_operation();
      const Duration delay = random_.generate_bool(0.02) ? 15s : 400us;
      // The predicate runs after every event.
      EXPECT_FALSE(world.run_until([&] { return exceeds_limits(); },
                                   random_.generate_duration({0ns, delay})));
    }
  }

  // Once the faults stop, every operation ends, the space is returned and the cache works.
  void check_recovery() {
    disk.set_conditions({});
    disk.set_operation_trigger(0, nullptr);
    if (!process->is_running()) restart_after_crash();
    world.advance_time(1h);
    EXPECT_EQ(running_task_count_, 0);
    run_task(cache->flush());
    EXPECT_EQ(metrics->get_value("capfs_cache_spilled_bytes"), 0);
    restart();
    world.advance_time(1s);
    EXPECT_LE(disk.get_used_bytes(), options.disk_bytes);
    if (options.disk_bytes < 64 * kKiB) return;
    const auto chunks = insert_new_chunks(1, kKiB);
    restart();
    EXPECT_EQ(count_hits(chunks), 1);
  }

  uint64_t get_hit_count() const { return hit_count_; }

 private:
  bool exceeds_limits() const {
    // A power loss can bring back files that were removed, and eviction then removes them again.
    return !has_lost_power_ && disk.get_used_bytes() > options.disk_bytes + options.spill_bytes;
  }

  void restart_after_crash() {
    running_task_count_ = 0;
    restart();
  }

  void inject_fault() {
    const uint64_t fault_index = random_.generate_below(8);
    if (fault_index == 0) {
      has_lost_power_ = true;
      if (disk.sync_directory("")) host.cut_power_at_disk_operation(random_.generate_below(10));
    } else if (fault_index == 1) {
      host.crash_at_disk_operation(random_.generate_below(10));
    } else if (fault_index == 2) {
      has_damaged_data_ = true;
      for (int index = 0; index < 5; ++index) disk.flip_random_bit();
    } else if (fault_index == 3) {
      has_damaged_data_ = true;
      disk.set_conditions({.read_error_rate = 0.1, .write_error_rate = 0.1});
    } else if (fault_index == 4) {
      disk.set_conditions({.capacity_bytes = random_.generate_below(2 * kMiB)});
    } else if (fault_index == 5) {
      disk.set_conditions({.operation_delay = {0s, random_.generate_bool(0.2) ? 20s : 5ms}});
    } else {
      disk.set_conditions({});
    }
  }

  void start_operation() {
    // A few chunks are much busier than the rest.
    const uint64_t chunk_index = random_.generate_below(random_.generate_between(1, kChunkCount));
    const ChunkSlice& chunk = chunks_.at(chunk_index);
    const auto begin = static_cast<uint32_t>(random_.generate_below(chunk.blocks.end));
    const auto end = static_cast<uint32_t>(random_.generate_between(begin + 1, chunk.blocks.end));
    const std::string record_key = std::to_string(chunk_index);
    const uint64_t percentile = random_.generate_below(100);
    if (percentile < 35) {
      cache->insert_blocks(copy_blocks(chunk, {begin, end}));
      ASSERT_TRUE(options.memory_bytes < kMiB ||
                  cache->contains_blocks(chunk.digest, {begin, end}));
    } else if (percentile < 75) {
      spawn_counted(
          check_read(read_block_data(chunk, {begin, end}), copy_blocks(chunk, {begin, end}).data));
    } else if (percentile < 82) {
      cache->insert_record(record_key, chunk.data);
    } else if (percentile < 92) {
      spawn_counted(check_read(cache->read_record(record_key), chunk.data));
    } else {
      spawn_counted(check_spill(chunk));
    }
    // One queued write is admitted whatever its size.
    EXPECT_LE(metrics->get_value("capfs_cache_memory_bytes"),
              std::max(options.memory_bytes, 340 * kKiB));
  }

  void spawn_counted(Task<> task) {
    ++running_task_count_;
    process->spawn_task(count_completion(std::move(task)));
  }

  Task<> count_completion(Task<> task) {
    co_await task;
    --running_task_count_;
  }

  Task<std::optional<Buffer>> read_block_data(ChunkSlice chunk, BlockRange blocks) {
    const auto slice = co_await cache->read_blocks(chunk.digest, chunk.chunk_size, blocks);
    if (!slice) co_return std::nullopt;
    EXPECT_EQ(slice->block_hashes, chunk.block_hashes);
    co_return slice->data;
  }

  Task<> check_read(Task<std::optional<Buffer>> read, Buffer expected) {
    const std::optional<Buffer> actual = co_await read;
    EXPECT_TRUE(!actual || actual->get_view() == expected.get_view());
    hit_count_ += actual ? 1 : 0;
  }

  Task<> check_spill(ChunkSlice chunk) {
    const auto handle = co_await cache->spill_chunk(chunk);
    if (!handle) co_return;
    co_await sleep_for(process->get_loop(), random_.generate_duration({0ms, 30ms}));
    const Result<ChunkSlice> actual = co_await (*handle)->read();
    EXPECT_TRUE(actual ? actual->data.get_view() == chunk.data.get_view() : has_damaged_data_);
  }

  std::vector<ChunkSlice> chunks_;
  sim::Random& random_ = world.get_random();
  int running_task_count_ = 0;
  uint64_t hit_count_ = 0;
  bool has_lost_power_ = false;
  bool has_damaged_data_ = false;
};

void run_all_seeds(const std::vector<ChunkSlice>& chunks) {
  const char* seed_count_text = std::getenv("CAPFS_CACHE_SEED_COUNT");
  const uint64_t seed_count = seed_count_text == nullptr ? 100 : std::stoull(seed_count_text);
  uint64_t hit_count = 0;
  for (uint64_t seed = 0; seed < seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    RandomWorkload workload(seed, chunks);
    workload.run_steps();
    workload.check_recovery();
    hit_count += workload.get_hit_count();
  }
  EXPECT_GT(hit_count, seed_count * kStepCount / 10);
}

TEST(RandomFaultTest, NeverReturnsAWrongByteAndStaysWithinItsLimits) {
  run_all_seeds(make_plain_chunks());
}

TEST(RandomFaultTest, NeverDecodesAWrongByte) { run_all_seeds(make_encoded_chunks()); }

TEST(RandomFaultTest, SeedDeterminesTheRun) {
  const auto compute_trace_hash = [] {
    RandomWorkload workload(1, make_plain_chunks());
    workload.run_steps();
    return workload.world.get_trace_hash();
  };
  EXPECT_EQ(compute_trace_hash(), compute_trace_hash());
}

}  // namespace
}  // namespace capfs
