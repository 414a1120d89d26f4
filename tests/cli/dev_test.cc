#include <fcntl.h>
#include <sys/mount.h>

#include <csignal>
#include <future>

#include "cli/cli_test_helpers.h"

namespace capfs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class DevTest : public DevClusterTest {
 public:
  ProgramResult run_dev(const std::string& command, std::vector<std::string> arguments = {}) const {
    arguments.insert(arguments.begin(), {"dev", command, cluster.get_directory()});
    return run_capfs(arguments);
  }

  fs::path get_run_file(const std::string& file_name) const {
    return cluster.get_directory() / "run" / file_name;
  }

  void expect_handoff(const std::string& content) const {
    write_text(cluster.get_mount_path(0) / "file", content);
    EXPECT_EQ(read_text(cluster.get_mount_path(1) / "file"), content);
  }
};

TEST_F(DevTest, UpCreatesTheDocumentedLayout) {
  ASSERT_OK(cluster.start());
  expect_handoff("content");
  for (const std::string name : {"metadata-0", "metadata-2", "data-0", "data-2", "client-1"}) {
    const pid_t process_id = std::stoi(read_text(get_run_file(name + ".pid")));
    EXPECT_EQ(read_text(fmt::format("/proc/{}/comm", process_id)), "capfs\n");
    EXPECT_THAT(read_text(fmt::format("/proc/{}/cmdline", process_id)), HasSubstr("=" + name));
    EXPECT_EQ(::getsid(process_id), process_id);
    EXPECT_FALSE(fs::is_empty(cluster.get_state_directory(name)));
    EXPECT_NE(cluster.read_log(name), "");
  }
}

TEST_F(DevTest, DownFlushesClientsAndUpKeepsDataAndOptions) {
  ASSERT_OK(cluster.start({"--write-back-delay=1h", "--cache-size", "200 MB"}));
  std::ofstream open_file(cluster.get_mount_path(0) / "file");
  open_file << "buffered" << std::flush;
  const ProgramResult result = run_dev("down");
  EXPECT_OK(result.check_success());
  EXPECT_EQ(result.error_output, "");
  expect_nothing_running(cluster.get_directory());
  EXPECT_TRUE(fs::is_empty(cluster.get_directory() / "run"));
  EXPECT_OK(cluster.stop());

  ASSERT_OK(cluster.start({"--mounts=3"}));
  EXPECT_EQ(read_text(cluster.get_mount_path(2) / "file"), "buffered");
  EXPECT_THAT(read_text(fmt::format("/proc/{}/cmdline", *cluster.get_process_id("client-2"))),
              HasSubstr("--cache-size=200 MB"));
}

TEST_F(DevTest, UpStartsOnlyProcessesThatHaveExited) {
  ASSERT_OK(cluster.start({"--lease=3s"}));
  const pid_t running_id = cluster.get_process_id("data-0").value();
  for (const char* name : {"metadata-0", "metadata-1", "data-1", "client-1"}) {
    ::kill(cluster.get_process_id(name).value(), SIGKILL);
  }
  ASSERT_OK(cluster.pause_process("data-2"));
  ASSERT_OK(cluster.start());
  EXPECT_EQ(cluster.get_process_id("data-0").value(), running_id);
  expect_handoff("content");
}

TEST_F(DevTest, UpRejectsChangeOfFixedOption) {
  ASSERT_OK(cluster.start({"--mounts=0", "--metadata-servers=1", "--data-servers=1"}));
  EXPECT_OK(cluster.start({"--data-servers=1", "--lease=10s"}));
  EXPECT_TRUE(has_failed_with(run_dev("up", {"--shards=2"}), kFailureStatus, "has --shards 3"));
  EXPECT_TRUE(has_failed_with(run_dev("up", {"--lease=3s"}), kFailureStatus, "has --lease 10s"));
}

TEST_F(DevTest, WorksAfterDirectoryIsMovedToPathWithSpecialCharacters) {
  ASSERT_OK(cluster.start({"--shards=2", "--metadata-servers=1", "--data-servers=2"}));
  expect_handoff("content");
  ASSERT_OK(cluster.stop());
  const fs::path directory = cluster.get_temporary_directory() / "moved, \"$x\" \\ \xff";
  fs::rename(cluster.get_directory(), directory);
  ASSERT_OK(run_capfs(add_namespace_option({"dev", "up", directory})).check_success());
  EXPECT_EQ(read_text(directory / "mnt/0/file"), "content");
  EXPECT_OK(run_capfs({"dev", "down", directory}).check_success());
  expect_nothing_running(cluster.get_temporary_directory());
}

TEST_F(DevTest, FailedUpReportsLogAndCleansUp) {
  fs::create_directories(cluster.get_directory() / "state");
  write_text(cluster.get_state_directory("data-1"), "a file");
  const ProgramResult result = run_dev("up", add_namespace_option({}));
  EXPECT_TRUE(has_failed_with(result, kFailureStatus, "data-1 exited with status 1"));
  EXPECT_THAT(result.error_output, HasSubstr("state/data-1"));
  expect_nothing_running(cluster.get_directory());
}

TEST_F(DevTest, UpReportsBusyMountPointAndLeavesItMounted) {
  fs::create_directories(cluster.get_mount_path(1));
  if (::mount("none", cluster.get_mount_path(1).c_str(), "tmpfs", 0, nullptr) != 0) {
    GTEST_SKIP() << "mounting tmpfs needs root";
  }
  EXPECT_TRUE(has_failed_with(run_dev("up", add_namespace_option({})), kFailureStatus,
                              "is busy: a file system of type tmpfs"));
  EXPECT_EQ(::umount(cluster.get_mount_path(1).c_str()), 0);
  expect_nothing_running(cluster.get_directory());
}

TEST_F(DevTest, UpReportsMissingFuseDeviceInMountNamespace) {
  if (run_program({"unshare", "--mount", "true"}).exit_status != 0) {
    GTEST_SKIP() << "a mount namespace needs root";
  }
  // The private /dev has nothing but /dev/null.
  const ProgramResult result =
      run_program({"unshare", "--mount", "sh", "-c",
                   R"(mount -t tmpfs none /dev && mknod /dev/null c 1 3 && exec "$0" dev up "$1")",
                   get_capfs_path(), cluster.get_directory()});
  EXPECT_TRUE(has_failed_with(result, kFailureStatus, "cannot open /dev/fuse"));
  expect_nothing_running(cluster.get_directory());
}

TEST_F(DevTest, StartRestartsEachKindOfProcessWithoutItsState) {
  ASSERT_OK(cluster.start({"--lease=3s", "--wait-on-close"}));
  expect_handoff("content");
  for (const char* name : {"metadata-1", "data-1", "client-1"}) {
    ASSERT_OK(cluster.kill_process(name));
    fs::remove_all(cluster.get_state_directory(name));
    ASSERT_OK(cluster.start_process(name));
    EXPECT_OK(cluster.wait_until_healthy());
    EXPECT_EQ(read_text(cluster.get_mount_path(1) / "file"), "content");
  }
  EXPECT_EQ(count_mounts(cluster.get_directory()), 2);
}

TEST_F(DevTest, StartRejectsUnknownAndRunningProcess) {
  ASSERT_OK(cluster.start({"--mounts=0", "--metadata-servers=1", "--data-servers=1"}));
  EXPECT_TRUE(has_failed_with(run_dev("start", {"data-1"}), kFailureStatus, "1 data servers"));
  EXPECT_TRUE(has_failed_with(run_dev("start", {"data-0"}), kFailureStatus, "already running"));
}

TEST_F(DevTest, DownHandlesPausedAndKilledProcessesAndBusyMounts) {
  ASSERT_OK(cluster.start({"--mounts=3"}));
  const FileDescriptor busy_directory(::open(cluster.get_mount_path(1).c_str(), O_RDONLY));
  const pid_t client_id = cluster.get_process_id("client-0").value();
  const pid_t watchdog_id =
      std::stoi(read_text(fmt::format("/proc/{0}/task/{0}/children", client_id)));
  ::kill(watchdog_id, SIGSTOP);
  ASSERT_OK(cluster.pause_process("client-0"));
  ASSERT_OK(cluster.kill_process("client-1"));
  ASSERT_OK(cluster.pause_process("metadata-0"));
  ASSERT_OK(cluster.kill_process("data-0"));
  write_text(cluster.get_cluster_file(), "damaged");
  EXPECT_OK(cluster.stop());
  expect_nothing_running(cluster.get_directory());
}

TEST_F(DevTest, DownKillsClientThatCannotFlushAndUnblocksItsUsers) {
  ASSERT_OK(cluster.start({"--write-back-delay=1h"}));
  std::ofstream open_file(cluster.get_mount_path(0) / "file");
  open_file << "buffered" << std::flush;
  for (const char* name : {"metadata-0", "metadata-1"}) ASSERT_OK(cluster.kill_process(name));
  auto blocked_call = std::async(std::launch::async, [&] {
    return run_program({"mkdir", cluster.get_mount_path(0) / "blocked/directory"});
  });
  const ProgramResult result = run_dev("down");
  EXPECT_OK(result.check_success());
  EXPECT_THAT(result.error_output, HasSubstr("client-0 did not exit after SIGTERM"));
  EXPECT_EQ(blocked_call.get().exit_status, 1);
  expect_nothing_running(cluster.get_directory());
}

TEST_F(DevTest, DownNeverSignalsRecycledProcessId) {
  ASSERT_OK(cluster.start({"--mounts=0", "--metadata-servers=1", "--data-servers=1"}));
  const std::string identity = read_text(get_run_file("data-0.identity"));
  ASSERT_OK(cluster.kill_process("data-0"));
  const Process other_process = Process::spawn({.arguments = {"sleep", "120"}}).value();
  const std::string other_id = std::to_string(other_process.get_id());
  write_text(get_run_file("data-0.pid"), other_id + "\n");
  write_text(get_run_file("data-0.identity"), other_id + identity.substr(identity.find('\n')));
  EXPECT_OK(cluster.stop());
  EXPECT_TRUE(other_process.is_running());
  other_process.send_signal(SIGKILL);
}

TEST_F(DevTest, DownOfCopyLeavesOriginalRunning) {
  ASSERT_OK(cluster.start({"--mounts=0", "--metadata-servers=1", "--data-servers=1"}));
  const fs::path copy = cluster.get_temporary_directory() / "copy";
  fs::create_directory(copy);
  fs::copy(cluster.get_directory() / "dev.json", copy);
  fs::copy(cluster.get_directory() / "run", copy / "run");
  EXPECT_OK(run_capfs({"dev", "down", copy}).check_success());
  EXPECT_OK(cluster.get_process_id("data-0"));
}

TEST_F(DevTest, DownRejectsOtherDirectory) {
  EXPECT_TRUE(has_failed_with(run_dev("down"), kFailureStatus, "No such file or directory"));
  fs::create_directory(cluster.get_directory());
  EXPECT_TRUE(has_failed_with(run_dev("down"), kFailureStatus, "not created by `capfs dev up`"));
}

TEST(DevClusterFixtureTest, RemovesClusterOfKilledTest) {
  const DevCluster outer_cluster;
  const fs::path path_file = outer_cluster.get_temporary_directory() / "path";
  const auto start_and_die = [&] {
    DevCluster cluster;
    if (!cluster.start({"--mounts=1", "--metadata-servers=1", "--data-servers=1"})) return;
    write_text(path_file, cluster.get_temporary_directory());
    std::raise(SIGKILL);
  };
  ASSERT_EXIT(start_and_die(), testing::KilledBySignal(SIGKILL), "");
  const fs::path directory = read_text(path_file);
  ASSERT_FALSE(directory.empty());
  EXPECT_TRUE(wait_until([&] { return !fs::exists(directory); }));
  expect_nothing_running(directory);
}

}  // namespace
}  // namespace capfs
