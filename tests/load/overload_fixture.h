#pragma once

// Metadata servers of a finite capacity. They are kCostFactor times slower than the default, so
// that kClientCount clients load them as 3,000 would.

#include <gtest/gtest.h>

#include "bench/load/load_report.h"
#include "bench/load/load_result.h"
#include "load/simulated_farm.h"
#include "support/result_assertions.h"

namespace capfs::sim {

inline constexpr size_t kClientCount = 150;
inline constexpr int kCostFactor = 20;
inline constexpr double kNormalRate = 30;

inline proto::LoadStep make_cold_step(uint32_t directory_count, uint32_t file_count) {
  proto::LoadStep step;
  step.mutable_data_set()->set_directory_count(directory_count);
  step.mutable_data_set()->set_file_count(file_count);
  step.mutable_data_set()->set_max_file_bytes(kKiB);
  step.set_is_cold(true);
  step.set_max_concurrency(8);
  return step;
}

// The parameter is the seed.
class OverloadTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    cluster.get_network().set_default_conditions({.latency = {900us, 1100us}});
    farm.set_server_costs(HostCosts().scale_by(kCostFactor));
    const Result<proto::LoadResult> preparation = farm.prepare_files();
    ASSERT_OK(preparation);
    ASSERT_EQ(preparation->totals().at("lease_lapses"), 0);
    ASSERT_EQ(count_evictions(), 0);
  }

  double count_evictions() const {
    return cluster.sum_metadata_metric("capfs_shard_evictions_total");
  }

  nlohmann::ordered_json run_opens(double rate, Duration duration, double burst_rate = 0,
                                   Duration burst_duration = 0s) {
    proto::LoadStep& step = farm.get_step();
    step.mutable_rates()->set_open_count(rate);
    step.set_duration_ns(duration.count());
    step.clear_burst();
    if (burst_rate > 0) add_burst(step, burst_rate, burst_duration);
    const proto::LoadResult result = farm.run_step(proto::LoadStep::KIND_RUN);
    EXPECT_OK(check_load_result(result));
    return describe_load(step, kClientCount, result);
  }

  // Raises the rate until a fifth of it is not completed. Returns the highest completed rate.
  double measure_peak_rate() {
    double peak_rate = 0;
    for (int rate = 100;; rate += rate / 2) {
      const double completed_rate = run_opens(rate, 4s).at("cold_opens_per_second");
      peak_rate = std::max(peak_rate, completed_rate);
      if (completed_rate < 0.8 * rate) return peak_rate;
    }
  }

  SimulatedFarm farm{{.seed = GetParam(),
                      .client_count = kClientCount,
                      .shard_count = 3,
                      .client_options = {.sibling_count = 0}},
                     make_cold_step(6, 1500)};
  SimulatedCluster& cluster = farm.get_cluster();
};

}  // namespace capfs::sim
