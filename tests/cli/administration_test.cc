// status, override-restart-wait, recover and metrics.

#include <fstream>

#include "cli/cli_test_helpers.h"

namespace capfs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class AdministrationTest : public DevClusterTest {
 public:
  ProgramResult run_status() const {
    return run_capfs({"status", "--cluster", cluster.get_cluster_file(), "--timeout=20s"});
  }

  bool wait_for_status_text(const std::string& expected_text) const {
    return wait_until([&] {
      const ProgramResult result = run_status();
      return result.exit_status == kFailureStatus &&
             result.output.find(expected_text) != std::string::npos;
    });
  }
};

TEST_F(AdministrationTest, StatusReportsHealthyCluster) {
  ASSERT_OK(cluster.start({"--mounts=0", "--shards=2"}));
  const ProgramResult result = run_status();
  EXPECT_OK(result.check_success());
  EXPECT_THAT(result.output, HasSubstr("is healthy."));
  const nlohmann::json status = cluster.get_status();
  EXPECT_EQ(status.at("is_healthy"), true);
  EXPECT_EQ(status.at("problems").size(), 0);
  EXPECT_THAT(status.at("shards").at(1).at("leader"), testing::Ne(nullptr));
  EXPECT_EQ(status.at("shards").at(1).at("replicas").size(), 3);
  EXPECT_EQ(status.at("data").at("tolerated_failure_count"), 2);
}

TEST_F(AdministrationTest, StatusFailsWhileServerIsDown) {
  ASSERT_OK(cluster.start({"--mounts=0"}));
  for (const auto& [name, expected_text] :
       {std::pair{"metadata-1", "metadata-1 is unreachable"}, {"data-1", "data-1 is down"}}) {
    ASSERT_OK(cluster.kill_process(name));
    EXPECT_EQ(run_status().exit_status, kFailureStatus) << name;
    EXPECT_TRUE(wait_for_status_text(expected_text));
    EXPECT_EQ(cluster.get_status().at("is_healthy"), false);
    ASSERT_OK(cluster.start_process(name));
    EXPECT_OK(cluster.wait_until_healthy());
  }
}

TEST_F(AdministrationTest, StatusWaitsForRunningElection) {
  ASSERT_OK(cluster.start({"--mounts=0", "--shards=1"}));
  const std::string old_leader = cluster.get_status().at("shards").at(0).at("leader");
  ASSERT_OK(cluster.kill_process(old_leader));
  const nlohmann::json leader = cluster.get_status().at("shards").at(0).at("leader");
  EXPECT_TRUE(leader.is_string());
  EXPECT_NE(leader, old_leader);
}

TEST_F(AdministrationTest, StatusReportsStoppedCluster) {
  ASSERT_OK(cluster.start({"--mounts=0"}));
  ASSERT_OK(cluster.stop());
  EXPECT_TRUE(wait_for_status_text("Shards 0-2 have no leader."));
  EXPECT_TRUE(cluster.get_status().at("data").is_null());
}

TEST_F(AdministrationTest, FsckChecksEveryShardAndFindsAMissingChunk) {
  ASSERT_OK(cluster.start({"--mounts=1", "--data-servers=1", "--wait-on-close"}));
  for (int index = 0; index < 8; ++index) {
    std::filesystem::create_directories(cluster.get_mount_path(0) / std::to_string(index) /
                                        "child");
  }
  std::ofstream(cluster.get_mount_path(0) / "0/child/file") << std::string(100 * kKiB, 'x');
  const auto run_fsck = [&] {
    return run_capfs({"fsck", "--cluster", cluster.get_cluster_file()});
  };
  const ProgramResult intact = run_fsck();
  EXPECT_OK(intact.check_success());
  EXPECT_EQ(intact.output, "Checked 18 inodes, 17 entries and 1 chunks.\n");

  ASSERT_OK(cluster.kill_process("data-0"));
  std::filesystem::remove_all(cluster.get_state_directory("data-0") / "segments");
  ASSERT_OK(cluster.start_process("data-0"));
  const ProgramResult damaged = run_fsck();
  EXPECT_TRUE(has_failed_with(damaged, kFailureStatus, "fault_count=1"));
  EXPECT_THAT(damaged.output, HasSubstr("is missing"));
}

TEST_F(AdministrationTest, OverrideEndsRestartWait) {
  ASSERT_OK(cluster.start({"--mounts=0", "--shards=1"}));
  const auto run_override = [&](const std::string& option) {
    return run_capfs({"override-restart-wait", "--cluster", cluster.get_cluster_file(),
                      "--name=metadata-1", option});
  };
  EXPECT_THAT(run_override("--shard=0").output, HasSubstr("metadata-1 was not waiting"));
  EXPECT_TRUE(has_failed_with(run_override("--shard=1"), kFailureStatus, "the last shard is 0"));

  ASSERT_OK(cluster.kill_process("metadata-0"));
  ASSERT_OK(cluster.restart_process("metadata-1"));
  ASSERT_TRUE(wait_for_status_text("(no answer from: metadata-0)"));
  ASSERT_TRUE(wait_for_status_text("Shard 0 has no leader."));
  EXPECT_THAT(run_override("--shard=0").output, HasSubstr("metadata-1 no longer waits"));
  EXPECT_TRUE(wait_for_status_text("degraded, but accepts writes"));
}

TEST_F(AdministrationTest, RecoverAcceptsLastCommittedVersion) {
  ASSERT_OK(cluster.start({"--lease=3s", "--write-back-delay=1h"}));
  const fs::path writer_directory = cluster.get_mount_path(0) / "tree";
  const fs::path directory = cluster.get_mount_path(1) / "tree";
  fs::create_directories(writer_directory / "child");
  fs::create_directory_symlink("..", writer_directory / "child/loop");
  std::vector<std::ofstream> open_files;
  for (const char* name : {"first", "child/second\xff"}) {
    open_files.emplace_back(writer_directory / name) << "saved" << std::flush;
    ASSERT_OK(run_program({"sync", writer_directory / name}).check_success());
    open_files.back() << " and lost" << std::flush;
  }
  open_files.emplace_back(writer_directory / "unsaved") << "lost" << std::flush;
  ASSERT_OK(cluster.kill_process("client-0"));
  ASSERT_TRUE(wait_until([&] { return cluster.get_status().at("incomplete_file_count") == 3; }));
  EXPECT_THAT(run_status().output, HasSubstr("Incomplete files: 3."));
  EXPECT_TRUE(has_failed_with(run_program({"cat", directory / "first"}), 1, "Input/output error"));

  EXPECT_TRUE(has_failed_with(run_capfs({"recover", directory}), kFailureStatus, "--recursive"));
  EXPECT_EQ(run_capfs({"recover", directory / "unsaved"}).output,
            "Recovered " + (directory / "unsaved").native() +
                ": kept 0 bytes, and may have lost writes at offsets 0 and later\n");
  EXPECT_EQ(fs::file_size(directory / "unsaved"), 0);
  const std::string loss = ": kept 5 bytes, and may have lost writes at offsets 5 and later\n";
  EXPECT_EQ(run_capfs({"recover", directory / "first"}).output,
            "Recovered " + (directory / "first").native() + loss);
  EXPECT_EQ(run_capfs({"recover", "--recursive", directory}).output,
            "Recovered " + directory.native() + "/child/second\\xff" + loss);
  EXPECT_EQ(run_capfs({"recover", "--recursive", directory}).output,
            "No incomplete file was found.\n");
  EXPECT_EQ(read_text(directory / "first"), "saved");
  EXPECT_EQ(read_text(directory / "child/second\xff"), "saved");
  EXPECT_EQ(cluster.get_status().at("incomplete_file_count"), 0);
}

TEST_F(AdministrationTest, MetricsPrintsPrometheusText) {
  ASSERT_OK(cluster.start({"--mounts=1", "--metadata-servers=1", "--data-servers=1"}));
  const ProgramResult result = run_capfs({"metrics", cluster.get_mount_path(0)});
  EXPECT_OK(result.check_success());
  EXPECT_THAT(result.output, HasSubstr("# TYPE capfs_"));
}

TEST_F(AdministrationTest, MountCommandsRejectOtherFileSystem) {
  const fs::path& directory = cluster.get_temporary_directory();
  write_text(directory / "file", "");
  for (const auto& arguments :
       std::vector<std::vector<std::string>>{{"metrics", directory},
                                             {"recover", directory / "file"},
                                             {"recover", "--recursive", directory}}) {
    EXPECT_TRUE(has_failed_with(run_capfs(arguments), kFailureStatus, "not on a capfs mount"));
  }
  EXPECT_TRUE(has_failed_with(run_capfs({"recover", directory / "absent"}), kFailureStatus,
                              "No such file or directory"));
}

}  // namespace
}  // namespace capfs
