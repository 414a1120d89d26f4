// quota set and quota get, on real processes and mounts.

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "cli/cli_test_helpers.h"

namespace capfs {
namespace {

namespace fs = std::filesystem;

class QuotaCommandTest : public DevClusterTest {
 public:
  void SetUp() override {
    ASSERT_OK(cluster.start({"--mounts=2", "--shards=2", "--wait-on-close"}));
    team = cluster.get_mount_path(0) / "team";
    fs::create_directories(team / "deep");
    write_text(team / "deep/old", std::string(1000, 'x'));
  }

  std::vector<std::string> make_arguments(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), "quota");
    arguments.insert(arguments.end(), {"--cluster", cluster.get_cluster_file(), "--timeout=120s"});
    return arguments;
  }
  ProgramResult run_command(std::vector<std::string> arguments) const {
    return run_capfs(make_arguments(std::move(arguments)));
  }
  // Returns the innermost quota, once all shards answer. It is null if there is none.
  nlohmann::json get_quota(const fs::path& path) const {
    ProgramResult result;
    EXPECT_TRUE(wait_until([&] {
      result = run_command({"get", path, "--json"});
      return result.exit_status == 0;
    })) << result.error_output;
    return result.exit_status == 0 ? nlohmann::json::parse(result.output)[0] : nlohmann::json();
  }

  fs::path team;
};

TEST_F(QuotaCommandTest, WritesFailAtTheLimitUntilARemoval) {
  const ProgramResult result = run_command({"set", team, "--bytes=4MiB", "--files=100"});
  ASSERT_OK(result.check_success());
  EXPECT_THAT(result.output, testing::HasSubstr("4.2 MB            2          100  /team\n"));
  EXPECT_EQ(get_quota("/team/deep")["used_bytes"], 1000);

  const fs::path other_team = cluster.get_mount_path(1) / "team";
  struct statvfs space{};
  ASSERT_TRUE(wait_until(
      [&] { return statvfs((other_team / "deep").c_str(), &space) == 0 && space.f_ffree == 98; }));
  EXPECT_EQ(space.f_blocks * space.f_frsize, 4 * kMiB);
  EXPECT_EQ(space.f_files, 100);

  FileDescriptor file(open((team / "large").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  const std::string block(64 * kKiB, 'x');
  std::string content;
  int error_number = 0;
  ASSERT_TRUE(wait_until([&] {
    if (write(file.get(), block.data(), block.size()) == std::ssize(block)) {
      content += block;
      return false;
    }
    error_number = errno;
    return true;
  }));
  EXPECT_EQ(error_number, EDQUOT);
  EXPECT_GE(content.size(), 4 * kMiB);
  EXPECT_EQ(fsync(file.get()), 0);
  file = FileDescriptor();
  EXPECT_TRUE(read_text(other_team / "large") == content);
  EXPECT_EQ(get_quota(other_team)["used_bytes"], content.size() + 1000);
  EXPECT_TRUE(wait_until([&] {
    rmdir((other_team / "new").c_str());
    return mkdir((other_team / "new").c_str(), 0755) != 0 && errno == EDQUOT;
  }));

  EXPECT_TRUE(fs::remove(other_team / "large"));
  EXPECT_TRUE(wait_until([&] { return mkdir((team / "new").c_str(), 0755) == 0; }));
  write_text(cluster.get_mount_path(0) / "staged", "result");
  fs::rename(cluster.get_mount_path(0) / "staged", team / "new/result");
  EXPECT_EQ(get_quota(team)["used_bytes"], 1006);

  // An omitted limit stays, and 0 removes one.
  ASSERT_OK(run_command({"set", team, "--bytes=0"}).check_success());
  EXPECT_EQ(get_quota(team)["max_bytes"], nullptr);
  EXPECT_EQ(get_quota(team)["max_files"], 100);
  ASSERT_OK(run_command({"set", team, "--files=0"}).check_success());
  EXPECT_EQ(get_quota(team), nullptr);

  EXPECT_TRUE(has_failed_with(run_command({"set", team}), kFailureStatus, "--bytes or --files"));
  EXPECT_TRUE(has_failed_with(run_command({"set", team, "--bytes=x"}), kFailureStatus, "--bytes"));
  EXPECT_TRUE(has_failed_with(run_command({"set", team, "--files=-1"}), kUsageStatus, "--files"));
  EXPECT_TRUE(has_failed_with(run_command({"set", team / "deep/old", "--files=1"}), kFailureStatus,
                              "is not a directory"));
  EXPECT_TRUE(
      has_failed_with(run_command({"set", "/absent", "--files=1"}), kFailureStatus, "absent"));
}

TEST_F(QuotaCommandTest, CountFinishesAfterTheCommandAndTheLeadersAreKilled) {
  constexpr int kFileCount = 3000;
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_EQ(mkfifo((team / "deep" / std::to_string(index)).c_str(), 0644), 0);
  }
  const auto count_changes = [&] {
    return std::ranges::count_if(std::array{0, 1, 2}, [&](int index) {
      return cluster.read_log(fmt::format("metadata-{}", index)).find("has changed the quota") !=
             std::string::npos;
    });
  };
  std::vector<std::string> arguments = make_arguments({"set", team, "--files=3002"});
  arguments.insert(arguments.begin(), get_capfs_path());
  Result<Process> command = Process::spawn(
      {.arguments = arguments, .output_file = cluster.get_temporary_directory() / "quota.log"});
  ASSERT_OK(command);
  ASSERT_TRUE(wait_until([&] { return count_changes() > 0; }));
  command->send_signal(SIGKILL);
  for (const char* name : {"metadata-0", "metadata-1", "metadata-2"}) {
    ASSERT_OK(cluster.kill_process(name));
  }
  ASSERT_TRUE(command->wait_for_exit(60s));
  ASSERT_OK(cluster.start());

  EXPECT_TRUE(wait_until([&] { return get_quota("/team")["used_files"] == kFileCount + 2; }));
  EXPECT_EQ(get_quota("/team")["used_bytes"], 1000);
  const fs::path path = cluster.get_mount_path(1) / "team/deep/new";
  EXPECT_TRUE(wait_until([&] {
    unlink(path.c_str());
    return mkfifo(path.c_str(), 0644) != 0 && errno == EDQUOT;
  }));
  EXPECT_OK(run_capfs({"fsck", "--cluster", cluster.get_cluster_file()}).check_success());
}

}  // namespace
}  // namespace capfs
