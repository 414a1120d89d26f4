// Starting and ending `capfs mount`.

#include <gmock/gmock.h>

#include <csignal>

#include "fuse/control.h"
#include "fuse/mount/kernel_features.h"
#include "fuse/mount/mount_point.h"
#include "support/mount_fixture.h"

namespace capfs {
namespace {

using testing::HasSubstr;

class MountProcessTest : public MountTest {
 public:
  std::vector<std::string> get_cluster_options() const override { return {"--wait-on-close"}; }

  void start_mount(std::vector<std::string> prefix = {},
                   const std::vector<std::string>& options = {}) {
    Result<Process> spawned = spawn_mount(mount_point, std::move(prefix), options);
    ASSERT_OK(spawned);
    process.emplace(*std::move(spawned));
  }

  void TearDown() override {
    if (!process) return;
    process->send_signal(SIGTERM);
    EXPECT_TRUE(process->wait_for_exit(60s));
    EXPECT_EQ(process->get_exit_status(), 0);
    EXPECT_FALSE(fuse::has_capfs_mount(mount_point));
  }

  std::string get_mount_error(const std::filesystem::path& path,
                              std::vector<std::string> prefix = {}) const {
    std::ranges::move(make_mount_arguments(path), std::back_inserter(prefix));
    const ProgramResult result = run_program(prefix);
    EXPECT_GT(result.exit_status, 0);
    return result.error_output;
  }

  const std::filesystem::path mount_point = cluster.get_temporary_directory() / "mount point";
  std::optional<Process> process;
};

TEST_F(MountProcessTest, NamesTheCauseOfFailedMount) {
  EXPECT_THAT(get_mount_error(mount_point), HasSubstr("mount point\": No such file"));
  EXPECT_THAT(get_mount_error(cluster.get_cluster_file()), HasSubstr("Not a directory"));
  EXPECT_THAT(get_mount_error(cluster.get_mount_path(0)), HasSubstr("is busy"));
  ASSERT_OK(cluster.pause_process("client-0"));
  EXPECT_THAT(get_mount_error(cluster.get_mount_path(0)), HasSubstr("is busy"));
  ASSERT_OK(cluster.resume_process("client-0"));
  ASSERT_NO_FATAL_FAILURE(start_mount());
  EXPECT_THAT(get_mount_error(cluster.get_state_directory("data-0")), HasSubstr("is in use"));
}

TEST_F(MountProcessTest, RefusesClientNameAboveTheLimit) {
  const auto make_prefix = [](size_t name_length) -> std::vector<std::string> {
    return {"sh", "-c", R"(exec "$@" --name "$0")", std::string(name_length, 'n')};
  };
  std::filesystem::create_directory(mount_point);
  EXPECT_THAT(get_mount_error(mount_point, make_prefix(256)),
              HasSubstr("the client name has 256 bytes; the limit is 255"));
  ASSERT_NO_FATAL_FAILURE(start_mount(make_prefix(255)));
  write_file(mount_point / "file", "content");
}

TEST_F(MountProcessTest, NamesMissingDeviceInMountNamespace) {
  if (geteuid() != 0) GTEST_SKIP() << "requires root";
  EXPECT_THAT(get_mount_error(mount_point, {"unshare", "--mount", "sh", "-c",
                                            R"(mount -t tmpfs none /dev && exec "$0" "$@")"}),
              HasSubstr("cannot open /dev/fuse"));
}

TEST_F(MountProcessTest, NamesMissingCapability) {
  if (geteuid() != 0) GTEST_SKIP() << "requires root";
  if (!fuse::is_in_initial_pid_namespace()) GTEST_SKIP() << "requires the initial PID namespace";
  std::filesystem::create_directory(mount_point);
  for (const std::string name : {"SYS_ADMIN", "DAC_READ_SEARCH", "SYS_PTRACE"}) {
    EXPECT_THAT(
        get_mount_error(mount_point, {"timeout", "20", "setpriv", "--bounding-set=-" + name}),
        HasSubstr("lacks CAP_" + name + ";"));
  }
  ASSERT_OK(cluster.terminate_process("client-1"));
  EXPECT_THAT(run_program({"setpriv", "--bounding-set=-sys_ptrace", get_capfs_path(), "dev", "up",
                           cluster.get_directory()})
                  .error_output,
              HasSubstr("lacks CAP_SYS_PTRACE;"));
}

TEST_F(MountProcessTest, RefusesToMountInChildPidNamespace) {
  if (geteuid() != 0) GTEST_SKIP() << "requires root";
  if (!fuse::is_in_initial_pid_namespace()) GTEST_SKIP() << "requires the initial PID namespace";
  std::filesystem::create_directory(mount_point);
  EXPECT_THAT(
      get_mount_error(mount_point, {"timeout", "--signal=KILL", "20", "unshare", "--pid", "--fork",
                                    "--kill-child"}),
      testing::ContainsRegex("lacks the initial PID namespace;.*--allow-stale-end-of-file"));
}

TEST_F(MountProcessTest, TerminationCommitsWritesOfOpenDescriptorsAndMappings) {
  ASSERT_NO_FATAL_FAILURE(start_mount());
  const FileDescriptor file = open_file(mount_point / "file", O_RDWR | O_CREAT);
  write_at(file, 0, "content");
  const Mapping mapping(file, 7, PROT_READ | PROT_WRITE);
  ASSERT_TRUE(mapping.store(0, "C"));
  process->send_signal(SIGTERM);
  ASSERT_TRUE(process->wait_for_exit(60s));
  EXPECT_EQ(read_file(get_path(1)), "Content");
  EXPECT_EQ(mapping.load(0, 1), tl::unexpected(EFAULT));
}

TEST_F(MountProcessTest, UnmountCommitsWritesAndEndsTheProcess) {
  ASSERT_NO_FATAL_FAILURE(start_mount());
  const std::string content(8 * kMiB, 'c');
  write_file(mount_point / "file", content);
  ASSERT_OK(run_program({"fusermount3", "-u", mount_point}).check_success());
  ASSERT_TRUE(process->wait_for_exit(60s));
  EXPECT_TRUE(read_file(get_path(1)) == content);
}

TEST_F(MountProcessTest, ReplacesDeadMount) {
  ASSERT_NO_FATAL_FAILURE(start_mount());
  process->send_signal(SIGKILL);
  ASSERT_NO_FATAL_FAILURE(start_mount());
  write_file(mount_point / "file", "content");
  EXPECT_EQ(read_file(get_path(1)), "content");
}

TEST_F(MountProcessTest, WaitOnCloseMakesWritesDurable) {
  write_file(get_path(0), std::string(8 * kMiB, 'c'));
  ASSERT_OK(cluster.restart_process("client-0"));
  EXPECT_EQ(read_at(open_file(get_path(1), O_RDONLY), (8 * kMiB) - 1, 1), "c");
}

TEST_F(MountProcessTest, MappingBarrierWorksWithoutOpenByHandle) {
  std::vector<std::string> prefix;
  if (geteuid() == 0) prefix = {"setpriv", "--bounding-set=-dac_read_search"};
  ASSERT_NO_FATAL_FAILURE(start_mount(prefix, {"--allow-stale-end-of-file"}));
  write_file(get_path(1), "old");
  const Mapping mapping(open_file(mount_point / "file", O_RDONLY), 3);
  EXPECT_EQ(mapping.load(0, 3), "old");
  write_at(open_file(get_path(1), O_WRONLY), 0, "new");
  EXPECT_EQ(mapping.load(0, 3), "new");
  EXPECT_EQ(read_mount_metric(mount_point, "capfs_fuse_page_invalidations_total").value(), 1);
  EXPECT_EQ(read_mount_metric(mount_point, "capfs_fuse_missed_barriers_total").value(), 0);
}

}  // namespace
}  // namespace capfs
