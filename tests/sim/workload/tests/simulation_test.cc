#include "sim/workload/simulation.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <set>

#include "support/result_assertions.h"

namespace capfs::sim {
namespace {

class SimulationTest : public testing::Test {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::off); }
};

TEST_F(SimulationTest, SeedDeterminesTheRun) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const SimulationResult first = run_simulation(seed);
    const SimulationResult second = run_simulation(seed);
    EXPECT_EQ(first.trace_hash, second.trace_hash) << "seed=" << seed;
    EXPECT_EQ(first.probes, second.probes) << "seed=" << seed;
  }
}

TEST_F(SimulationTest, SeedsReachTheRareEvents) {
  std::set<std::string> missing_probes{"capfs_cache_dropped_entries_total",
                                       "capfs_cache_recipes_total",
                                       "capfs_shard_name_filter_builds_total",
                                       "capfs_client_assembled_chunks_total",
                                       "capfs_client_compactions_total",
                                       "capfs_client_discarded_fills_total",
                                       "capfs_client_encoding_saved_bytes_total",
                                       "capfs_client_spilled_bytes_total",
                                       "capfs_client_staged_bytes_total",
                                       "capfs_data_damaged_chunks_total",
                                       "capfs_data_degraded_writes_total",
                                       "capfs_data_assembled_chunks_total",
                                       "capfs_data_rejected_recipes_total",
                                       "capfs_data_repaired_chunks_total",
                                       "capfs_peer_failed_requests_total",
                                       "capfs_peer_uploaded_bytes_total",
                                       "capfs_replica_installed_snapshots_total",
                                       "empty disks",
                                       "errors: lost lock",
                                       "errors: lost write",
                                       "errors: no space",
                                       "evictions",
                                       "files removed by recover",
                                       "holes skipped by a seek",
                                       "losses reported in a commit",
                                       "mapped pages refused",
                                       "mixed writes",
                                       "old disks",
                                       "recovered files",
                                       "refused locks",
                                       "watchdog invalidations"};
  // The rarest event, a refused mapped page, occurs in about one of 300 seeds.
  for (uint64_t seed = 1001; seed <= 3000 && !missing_probes.empty(); ++seed) {
    SimulationResult result = run_simulation(seed);
    ASSERT_OK(result.verdict) << "seed=" << seed;
    EXPECT_GE(result.probes["operations"], kMinOperationCount);
    EXPECT_GE(result.probes["faults"], 1);
    std::erase_if(missing_probes, [&](const std::string& name) { return result.probes[name] > 0; });
  }
  EXPECT_EQ(missing_probes, std::set<std::string>());
}

}  // namespace
}  // namespace capfs::sim
