// usage and expire.

#include "cli/cli_test_helpers.h"

namespace capfs {
namespace {

namespace fs = std::filesystem;

class TreeCommandsTest : public DevClusterTest {
 public:
  void SetUp() override {
    ASSERT_OK(cluster.start({"--mounts=1", "--wait-on-close"}));
    root = cluster.get_mount_path(0);
    fs::create_directories(root / "a/deep");
    fs::create_directories(root / "b\n\xff");
    write_text(root / "a/deep/file", std::string(1000, 'x'));
    write_text(root / "a/linked", std::string(200, 'x'));
    fs::create_hard_link(root / "a/linked", root / "b\n\xff/link");
  }

  ProgramResult run_command(std::vector<std::string> arguments) const {
    arguments.insert(arguments.end(), {"--cluster", cluster.get_cluster_file()});
    return run_capfs(arguments);
  }

  fs::path root;
};

TEST_F(TreeCommandsTest, UsageAddsUpEachDirectory) {
  // More than one page.
  for (int index = 0; index < 1100; ++index) {
    fs::create_symlink("x", root / "a" / std::to_string(index));
  }
  const ProgramResult result = run_command({"usage", "/", "--json"});
  ASSERT_OK(result.check_success());
  EXPECT_EQ(nlohmann::json::parse(result.output), nlohmann::json::parse(R"([
    {"path": "/", "stored_bytes": 1200, "size_bytes": 2300, "file_count": 1103},
    {"path": "/a", "stored_bytes": 1100, "size_bytes": 2200, "file_count": 1102},
    {"path": "/b\\x0a\\xff", "stored_bytes": 100, "size_bytes": 100, "file_count": 1}])"));
  EXPECT_TRUE(has_failed_with(run_command({"usage", "/absent"}), kFailureStatus, "absent"));
}

TEST_F(TreeCommandsTest, ExpireRemovesOnlyOldFilesBelowItsDirectory) {
  const std::vector<std::string> expire{"expire", "/a/deep", "--older-than=0s"};
  ASSERT_TRUE(wait_until([&] {
    return run_command({"expire", "/a/deep", "--older-than=0s", "--dry-run"}).output ==
           "/a/deep/file\n";
  }));
  // An extracted archive has old modification times.
  fs::last_write_time(root / "a/linked", fs::file_time_type::clock::now() - 48h);
  EXPECT_EQ(run_command({"expire", "/", "--older-than=1d"}).output, "");
  EXPECT_TRUE(fs::exists(root / "a/deep/file"));

  EXPECT_EQ(run_command(expire).output, "/a/deep/file\n");
  EXPECT_TRUE(fs::is_empty(root / "a/deep"));
  EXPECT_TRUE(fs::exists(root / "a/linked"));
  EXPECT_TRUE(has_failed_with(run_command({"expire", "/a"}), kUsageStatus, "--older-than"));
}

}  // namespace
}  // namespace capfs
