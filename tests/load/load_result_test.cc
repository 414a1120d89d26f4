#include "bench/load/load_result.h"

#include <gtest/gtest.h>

#include <set>

#include "bench/load/popularity.h"

namespace capfs {
namespace {

TEST(LoadResultTest, MergedQuantilesAreThoseOfAllSamples) {
  proto::LoadResult fast;
  proto::LoadResult slow;
  for (int value = 1; value <= 1000; ++value) {
    record_latency((*(value <= 900 ? fast : slow).mutable_latencies())["open"], value * 1us);
  }
  merge_results(fast, slow);
  const proto::LatencyHistogram& histogram = fast.latencies().at("open");
  EXPECT_EQ(count_samples(histogram), 1000);
  for (const auto& [fraction, expected] : {std::pair{0.5, 500us}, {0.99, 990us}, {1.0, 1000us}}) {
    EXPECT_GE(compute_quantile(histogram, fraction), expected);
    EXPECT_LE(compute_quantile(histogram, fraction), Duration(expected) * 65 / 64);
  }
}

TEST(LoadResultTest, WrongDataIsReportedBeforeErrors) {
  proto::LoadResult result;
  record_failure(result, {ErrorCode::kIoError, "an error"});
  EXPECT_TRUE(has_error(check_load_result(result), ErrorCode::kIoError));
  record_failure(result, {ErrorCode::kCorrupt, "a wrong byte"});
  EXPECT_TRUE(has_error(check_load_result(result), ErrorCode::kCorrupt));
  EXPECT_EQ(result.first_failure(), "a wrong byte");
}

TEST(PopularityTest, DistinctSourceDrawsEveryIndexBeforeItRepeats) {
  std::mt19937_64 random(1);
  DistinctIndexSource source(1000);
  std::set<uint32_t> indices;
  for (int count = 0; count < 1000; ++count) indices.insert(source.draw_index(random));
  EXPECT_EQ(indices.size(), 1000);
  EXPECT_LT(source.draw_index(random), 1000);
}

}  // namespace
}  // namespace capfs
