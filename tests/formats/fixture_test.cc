// Every release's stored data must open whole. create_fixture.sh made the archives.

#include <fstream>
#include <regex>

#include "base/config_file.h"
#include "cli/cli_test_helpers.h"
#include "cli/cluster_directory.h"

namespace capfs {
namespace {

namespace fs = std::filesystem;

// Before 0.5.0, st_blocks was not rounded up to 4 KiB, and was 0 for a directory.
std::string round_block_counts(std::string tree) {
  constexpr uint64_t kUnitBlockCount = 8;
  const std::regex pattern(R"((\t(\w) \d+ \d+:\d+ links=\d+ inode=\d+ size=\d+ blocks=)(\d+))");
  std::string rounded_tree;
  for (std::smatch match; std::regex_search(tree, match, pattern); tree = match.suffix()) {
    const uint64_t unit_count =
        match[2] == "d" ? 1 : (std::stoull(match[3]) + kUnitBlockCount - 1) / kUnitBlockCount;
    rounded_tree +=
        fmt::format("{}{}{}", match.prefix().str(), match.str(1), unit_count * kUnitBlockCount);
  }
  return rounded_tree + tree;
}

class FixtureTest : public DevClusterTest, public testing::WithParamInterface<const char*> {
 public:
  void SetUp() override {
    const fs::path directory = cluster.get_directory();
    fs::create_directory(directory);
    const fs::path archive = fmt::format(CAPFS_FORMATS_DIRECTORY "/fixtures/{}.tar.xz", GetParam());
    ASSERT_OK(run_program({"tar", "--extract", "--file", archive, "--directory", directory})
                  .check_success());
    expected_tree = round_block_counts(read_text(directory / "expected-tree.txt"));

    const Result<ClusterConfig> config = read_cluster_config(cluster.get_cluster_file());
    ASSERT_OK(config);
    const fs::path key_directory = cluster.get_temporary_directory() / "keys";
    ASSERT_OK(create_cluster_directory(key_directory, *config));
    fs::rename(key_directory / "credentials", directory / "credentials");
  }

  ProgramResult run_command(std::vector<std::string> arguments) const {
    arguments.insert(arguments.end(), {"--cluster", cluster.get_cluster_file()});
    return run_capfs(arguments);
  }

  std::string describe_tree(size_t client_index) const {
    return run_program(
               {CAPFS_FORMATS_DIRECTORY "/describe_tree.sh", cluster.get_mount_path(client_index)})
        .output;
  }

  std::string expected_tree;
};

// The archives name fixed addresses, so the checks of one archive cannot run concurrently.
TEST_P(FixtureTest, DisksAndBackupOpenWhole) {
  ASSERT_THAT(expected_tree, testing::HasSubstr("incomplete: Input/output error"));
  fs::remove_all(cluster.get_state_directory("client-1"));
  ASSERT_OK(cluster.start());
  EXPECT_EQ(describe_tree(0), expected_tree);
  // Client 0 wrote every chunk, so its archived cache has them all.
  EXPECT_EQ(
      cluster.get_client_metric(0, "capfs_client_fetched_bytes_total", {{"source", "server"}}), 0);
  EXPECT_GT(cluster.get_client_metric(0, "capfs_client_fetched_bytes_total", {{"source", "cache"}}),
            kMiB);
  EXPECT_OK(run_capfs({"cache", "verify", cluster.get_mount_path(0)}).check_success());
  EXPECT_EQ(cluster.get_client_metric(0, "capfs_cache_dropped_entries_total"), 0);
  EXPECT_EQ(cluster.get_client_metric(0, "capfs_cache_piece_index_bytes") > 0,
            std::string_view(GetParam()) != "0.1.0");
  EXPECT_EQ(describe_tree(1), expected_tree);
  EXPECT_OK(run_command({"fsck"}).check_success());
  EXPECT_THAT(run_command({"certificate", "list"}).output, testing::HasSubstr("retired"));
  if (const fs::path root = cluster.get_mount_path(1); fs::exists(root / "limited")) {
    EXPECT_THAT(run_command({"quota", "get", root / "limited"}).output, testing::HasSubstr("1000"));
    EXPECT_FALSE(std::ofstream(root / "write-once/sealed", std::ios::app).is_open());
    EXPECT_THAT(run_capfs({"trash", "list", root / "retained"}).output,
                testing::HasSubstr("removed"));
  }
  write_text(cluster.get_mount_path(0) / "new", "content");
  EXPECT_EQ(read_text(cluster.get_mount_path(1) / "new"), "content");
  ASSERT_OK(cluster.stop());
  // Release 0.1.0 would discard encoded records as damaged, so it must refuse the directory.
  constexpr size_t kFormatVersionOffset = 4;
  for (const char* name : {"identity.0", "identity.1"}) {
    EXPECT_GT(read_text(cluster.get_state_directory("data-0") / name).at(kFormatVersionOffset), 1);
  }

  for (const char* name : {"metadata-0", "client-0", "client-1"}) {
    fs::remove_all(cluster.get_state_directory(name));
  }
  ASSERT_OK(cluster.start_process("metadata-0"));
  ASSERT_OK(run_command({"backup", "restore", cluster.get_directory() / "backup"}).check_success());
  ASSERT_OK(cluster.start());
  EXPECT_EQ(describe_tree(0), expected_tree);
}

INSTANTIATE_TEST_SUITE_P(Releases, FixtureTest,
                         testing::Values("0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"));

}  // namespace
}  // namespace capfs
