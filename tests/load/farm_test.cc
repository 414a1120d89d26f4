#include <gtest/gtest.h>

#include "bench/load/load_result.h"
#include "load/simulated_farm.h"
#include "support/result_assertions.h"

namespace capfs::sim {
namespace {

using proto::LoadStep;

LoadStep make_step(Duration duration) {
  LoadStep step;
  step.mutable_data_set()->set_directory_count(8);
  step.mutable_data_set()->set_file_count(400);
  step.mutable_data_set()->set_max_file_bytes(16 * kKiB);
  step.mutable_data_set()->set_max_artifact_bytes(3 * kMiB);
  step.mutable_rates()->set_open_count(100);
  step.set_duration_ns(duration.count());
  step.set_is_cold(true);
  return step;
}

TEST(FarmTest, EveryOpenOfAColdLoadNeedsTheAuthority) {
  SimulatedFarm farm({.client_count = 10, .shard_count = 2, .client_options = {.sibling_count = 0}},
                     make_step(3s));
  ASSERT_OK(farm.prepare_files());
  const proto::LoadResult result = farm.run_step(LoadStep::KIND_RUN);
  EXPECT_OK(check_load_result(result));
  EXPECT_NEAR(result.totals().at("opens"), 300, 75);
  EXPECT_EQ(result.totals().at("cold_opens"), result.totals().at("opens"));
  EXPECT_NEAR(result.totals().at("failed_lookups"), 900, 130);
}

TEST(FarmTest, MixedLoadVerifiesAndRemovesEverythingThatItWrote) {
  LoadStep step = make_step(3s);
  step.set_is_cold(false);
  step.mutable_data_set()->set_artifact_count(6);
  step.mutable_rates()->set_create_count(40);
  step.mutable_rates()->set_read_bytes(4 * kMiB);
  step.mutable_rates()->set_written_bytes(4 * kMiB);
  SimulatedFarm farm({.client_count = 4, .shard_count = 2}, step);
  ASSERT_OK(farm.prepare_files());
  proto::LoadResult result;
  for (const auto kind : {LoadStep::KIND_RUN, LoadStep::KIND_VERIFY_NEW_FILES,
                          LoadStep::KIND_REMOVE_FILES, LoadStep::KIND_REMOVE_DIRECTORIES}) {
    merge_results(result, farm.run_step(kind));
  }
  EXPECT_OK(check_load_result(result));
  EXPECT_LT(result.totals().at("cold_opens"), result.totals().at("opens"));
  EXPECT_GT(result.totals().at("removes"), 0);
  EXPECT_GT(result.totals().at("server_bytes") + result.totals().at("peer_bytes"), 10 * kMiB);
  EXPECT_GT(result.totals().at("verified_new_bytes"), 10 * kMiB);
  SimulatedClient& client = farm.get_cluster().get_client(1);
  EXPECT_EQ(client.run(client.list_directory("/")), std::vector<std::string>());
}

TEST(FarmTest, WrongByteAndWrongSizeAreDetected) {
  for (const bool changes_size : {false, true}) {
    SimulatedFarm farm({.client_count = 3}, make_step(3s));
    ASSERT_OK(farm.prepare_files());
    const LoadFile file = DataSet(farm.get_step().data_set()).get_small_file(0);
    SimulatedClient& client = farm.get_cluster().get_client(0);
    ASSERT_OK(client.run(changes_size ? client.truncate_path(file.path, file.size + 1)
                                      : client.save_file(file.path, "other")));
    EXPECT_EQ(farm.run_step(LoadStep::KIND_RUN).wrong_count(), 2);
  }
}

TEST(FarmTest, StallShowsInTheLatencyOfEveryOperationThatWasDue) {
  SimulatedFarm farm({.client_count = 2}, make_step(3s));
  ASSERT_OK(farm.prepare_files());
  World& world = farm.get_cluster().get_world();
  SimulatedProcess& process = farm.get_cluster().get_client(1).get_process();
  world.schedule_callback(500ms, [&] { process.pause(); });
  world.schedule_callback(2500ms, [&] { process.resume(); });
  EXPECT_GT(compute_quantile(farm.run_step(LoadStep::KIND_RUN).latencies().at("open"), 0.9), 1s);
}

TEST(FarmTest, LookupsResumeWithinTwoSecondsOfAPowerLossAtPeak) {
  LoadStep step = make_step(15s);
  step.mutable_rates()->set_create_count(20);
  SimulatedFarm farm({.data_server_count = 4, .client_count = 40, .shard_count = 3}, step);
  ASSERT_OK(farm.prepare_files());
  farm.schedule_power_loss(2s);
  const proto::LoadResult result = farm.run_step(LoadStep::KIND_RUN);
  EXPECT_OK(check_load_result(result));
  EXPECT_EQ(result.client_count(), 38);
  EXPECT_EQ(result.totals().at("lost_sessions"), 0);
  for (const char* operation : {"open", "failed_lookup"}) {
    const Duration max_latency = compute_quantile(result.latencies().at(operation), 1);
    EXPECT_GT(max_latency, 200ms);
    EXPECT_LT(max_latency, 2s);
  }
}

}  // namespace
}  // namespace capfs::sim
