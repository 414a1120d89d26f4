// bench opens, bench farm and bench worker.

#include "cli/cli_test_helpers.h"

namespace capfs {
namespace {

class LoadTest : public DevClusterTest {
 public:
  ProgramResult run_benchmark(const std::string& name, std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), {"bench", name, "--cluster", cluster.get_cluster_file(),
                                         "--directories=4", "--duration=1s", "--json"});
    return run_capfs(arguments);
  }
};

TEST_F(LoadTest, OpensReportsColdOpensAndLeavesNoFile) {
  ASSERT_OK(cluster.start({"--mounts=1"}));
  const ProgramResult result = run_benchmark(
      "opens", {"--clients=3", "--rate=100", "--mount=" + cluster.get_mount_path(0).native()});
  ASSERT_OK(result.check_success());
  const nlohmann::json report = nlohmann::json::parse(result.output);
  EXPECT_GT(report.at("cold_opens_per_second"), 0);
  EXPECT_GT(report.at("p99_ms"), 0);
  EXPECT_EQ(report.at("client_count"), 3);
  EXPECT_EQ(report.at("wrong_count"), 0);
  EXPECT_EQ(report.at("error_count"), 0);
  EXPECT_TRUE(std::filesystem::is_empty(cluster.get_mount_path(0)));
}

TEST_F(LoadTest, FarmFailsOnAFileThatWasChanged) {
  ASSERT_OK(cluster.start({"--mounts=1"}));
  std::vector<std::string> arguments{
      "--clients=2",     "--mount=" + cluster.get_mount_path(0).native(),
      "--rate=200",      "--files=8",
      "--artifacts=2",   "--max-artifact-size=3MB",
      "--read-rate=8MB", "--seed=7",
      "--keep-files"};
  ASSERT_OK(run_benchmark("farm", arguments).check_success());
  write_text(cluster.get_mount_path(0) / "capfs-load-7/files-0/file-0", "other");
  arguments.emplace_back("--reuse-files");
  EXPECT_TRUE(has_failed_with(run_benchmark("farm", arguments), kFailureStatus, "WRONG DATA"));
}

}  // namespace
}  // namespace capfs
