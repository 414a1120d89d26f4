#include "sim/workload/random_options.h"

#include "sim/workload/random_selection.h"

namespace capfs::sim {

ClusterOptions generate_cluster_options(uint64_t seed) {
  // Independent of the world's generator.
  Random random(~seed);
  const auto select_bytes = [&](std::initializer_list<uint64_t> values) {
    return select_one(random, values);
  };
  const auto select_duration = [&](std::initializer_list<Duration> values) {
    return select_one(random, values);
  };
  // With the lowest limit, each command erases one segment or drops one holder.
  files::FileLimits file_limits =
      seed % 5 < 2 ? files::FileLimits{.max_command_work = 1} : files::FileLimits();
  if (seed % 1'000'000 > 300'000 && seed % 1'000'000 <= 400'000) {
    file_limits.max_outstanding_revokes = 1 + (seed % 3);
  }
  return {
      .seed = seed,
      .metadata_server_count = select_one<size_t>(random, {3, 3, 5}),
      .data_server_count = random.generate_between(3, 6),
      .client_count = random.generate_between(2, 5),
      .lease_duration = select_duration({1s, 2s, 2s, 4s, 10s}),
      .file_limits = file_limits,
      .client_options =
          {.memory_cache_bytes = select_bytes({0, 16 * kKiB, 256 * kKiB, 64 * kMiB}),
           .disk_cache_bytes = select_bytes({0, 256 * kKiB, 4 * kMiB, kGiB}),
           .dirty_memory_bytes = select_bytes({4 * kKiB, 80 * kKiB, 80 * kKiB, 64 * kMiB}),
           .spill_bytes = select_bytes({0, 8 * kKiB, kGiB, kGiB}),
           .compression_mode = seed % 3 == 0 ? CompressionMode::kAdaptive : CompressionMode::kOn,
           .write_back_delay = select_duration({10ms, 500ms, 5s}),
           .flush_step_interval = seed % 3 == 0 ? 20ms : 100us,
           .batches_creates = seed < 1'000'000,
           .min_burst_create_count = select_one<uint32_t>(random, {1, 1, 3}),
           .create_batch_timeout = select_duration({0ms, 100ms, 1s, 1s}),
           .read_ahead_bytes = select_bytes({0, 128 * kKiB, 32 * kMiB}),
           .sibling_count = select_one<uint32_t>(random, {0, 2, 128, 128}),
           .min_subdirectory_lookup_count = seed % 7 < 4 ? 1U : 16U,
           .min_cold_directory_count = seed % 3 < 2 ? 1U : 32U,
           .name_filter_bytes_per_miss = seed % 5 == 4 ? 0U : 1024U,
           .inline_data_bytes = select_one<uint32_t>(random, {0, 0, 512, 8 * kKiB}),
           .mixed_write_bytes = select_bytes({0, 4 * kKiB}),
           .min_hold_time = select_duration({0ms, 0ms, 0ms, 10ms}),
           .max_cached_inodes = select_one<size_t>(random, {1, 4, 50000}),
           .metadata_memory_bytes = select_bytes({kKiB, 16 * kKiB, 128 * kMiB}),
           .peer_mode = select_one(
               random, {PeerMode::kOff, PeerMode::kTrees, PeerMode::kTrees, PeerMode::kReferrals}),
           .min_peer_chunk_bytes = select_one<uint32_t>(random, {1, 1, kKiB, 64 * kKiB}),
           .readers_per_data_server = 0,
           .stripe_count = 2},
      .client_failure_domains = seed % 2 == 0 ? std::vector<std::string>()
                                              : std::vector<std::string>{"east/rack1", "east/rack1",
                                                                         "east/rack2", "data-0"},
      .data_server_options = {.collection_interval = select_duration({200ms, 1s}),
                              .garbage_retention = seed % 3 * 4s,
                              .scrub_interval = 4s},
      .replica_options = {.snapshot_threshold_bytes =
                              select_bytes({8 * kKiB, 64 * kKiB, 64 * kMiB}),
                          .log_segment_bytes = select_bytes({16 * kKiB, 16 * kMiB}),
                          .raft_options = {.max_batch_bytes = select_bytes({2 * kKiB, 512 * kKiB}),
                                           .snapshot_chunk_bytes =
                                               select_bytes({2 * kKiB, 512 * kKiB}),
                                           .min_retained_bytes = select_bytes({0, 8 * kMiB})}},
      .cluster_map_options = {.replacement_delay = select_duration({2s, 60s}),
                              .exclusion_duration = select_duration({2s, 15s})},
  };
}

}  // namespace capfs::sim
