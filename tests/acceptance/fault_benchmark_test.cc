// Small runs of the benchmarks in docs/failures.md.

#include "acceptance/acceptance_fixture.h"

namespace capfs {
namespace {

// The fixture's cluster is not started. Its directory ensures the cleanup after a killed test.
class FaultBenchmarkTest : public DevClusterTest, public testing::WithParamInterface<std::string> {
 public:
  nlohmann::json run_benchmark(std::vector<std::string> arguments) const {
    const std::filesystem::path& directory = cluster.get_temporary_directory();
    arguments.insert(arguments.begin(),
                     {"env", "TMPDIR=" + directory.native(), get_capfs_path(), "bench"});
    const ProgramResult result = run_program(add_namespace_option(std::move(arguments)));
    EXPECT_OK(result.check_success());
    EXPECT_TRUE(std::filesystem::is_empty(directory));
    return nlohmann::json::parse(result.output);
  }
};

using StormBenchmarkTest = FaultBenchmarkTest;
using FailoverBenchmarkTest = FaultBenchmarkTest;

TEST_P(StormBenchmarkTest, ReadersGetNewBytesOrEio) {
  const nlohmann::json report =
      run_benchmark({"storm", "--readers=3", "--whole-readers=1", "--size=256MiB", "--lease=3s",
                     "--flush-duration=7s", "--publish=overwrite", "--writer-fault", GetParam()});
  EXPECT_EQ(report.at(GetParam() == "none" ? "verified_reader_count" : "eio_reader_count"), 3);
  EXPECT_EQ(report.at("write_revoke_count"), 1);
}

INSTANTIATE_TEST_SUITE_P(, StormBenchmarkTest, testing::Values("none", "stop"));

TEST_P(FailoverBenchmarkTest, ReportsEachOperationOfEachRound) {
  const nlohmann::json report =
      run_benchmark({"failover", "--json", "--rounds=1", "--lease=3s",
                     "--victim=leader-and-clients", "--signal", GetParam()});
  EXPECT_GT(report.at("verified_operation_count"), 0);
  for (const char* name :
       {"handoff", "fsync", "cold_read", "conflicting_read", "conflicting_write"}) {
    EXPECT_EQ(report.at("longest_ms").at("outage").at(name).size(), 1) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(, FailoverBenchmarkTest, testing::Values("kill", "stop"));

using SharingBenchmarkTest = FaultBenchmarkTest;

TEST_F(SharingBenchmarkTest, PublishVerifiesTheFilesOfTheSurvivors) {
  const nlohmann::json report =
      run_benchmark({"publish", "--clients=3", "--kills=1", "--kill-interval=1s",
                     "--create-interval=50ms", "--lease=3s"});
  EXPECT_GT(report.at("verified_file_count"), 0);
}

TEST_F(SharingBenchmarkTest, LogHasEachRecordOfEachAppenderOnce) {
  const nlohmann::json report =
      run_benchmark({"log", "--appenders=2", "--followers=2", "--duration=3s"});
  EXPECT_GT(report.at("verified_record_count"), 0);
}

}  // namespace
}  // namespace capfs
