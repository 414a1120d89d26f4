// The tree of `cmake --install`, and the Debian package.

#include <absl/cleanup/cleanup.h>

#include "cli/cli_test_helpers.h"
#include "support/temporary_directory.h"

namespace capfs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class InstallTest : public DevClusterTest {
 public:
  void SetUp() override {
    ASSERT_OK(run_program({"cmake", "--install", CAPFS_BUILD_DIRECTORY, "--prefix", prefix})
                  .check_success());
  }

  // `program` starts the daemons and runs the benchmark.
  void expect_handoff(const fs::path& program) const {
    ASSERT_OK(run_program(add_namespace_option(
                              {program, "dev", "up", cluster.get_directory(), "--mounts=2"}))
                  .check_success());
    const ProgramResult result =
        run_program(add_namespace_option({program, "bench", "handoff", "--cluster",
                                          cluster.get_cluster_file(), "--size=5MB", "--rounds=1"}));
    EXPECT_OK(result.check_success());
    EXPECT_THAT(result.output, HasSubstr("1 verified, 0 wrong"));
    EXPECT_OK(run_program({program, "dev", "down", cluster.get_directory()}).check_success());
  }

  std::string complete_words(const std::string& words) const {
    const std::string script = R"sh(source "$0/share/bash-completion/completions/capfs"
        read -ra COMP_WORDS <<<"capfs $1"
        COMP_CWORD=$((${#COMP_WORDS[@]} - 1))
        _capfs_complete "$0/bin/capfs"
        echo -n "${COMPREPLY[*]}")sh";
    return run_program({"bash", "-c", script, prefix, words}).output;
  }

  TemporaryDirectory directory;
  const fs::path prefix = directory.get_path() / "prefix";
};

TEST_F(InstallTest, InstalledTreeRunsAHandoff) { expect_handoff(prefix / "bin/capfs"); }

TEST_F(InstallTest, PackageRunsAHandoff) {
  const fs::path& root = directory.get_path();
  ASSERT_OK(run_program({"bash", "-c",
                         R"(cpack --config "$0/CPackConfig.cmake" -B "$1" &&
                            dpkg --extract "$1"/capfs_*_*.deb "$1/package")",
                         CAPFS_BUILD_DIRECTORY, root})
                .check_success());
  EXPECT_THAT(read_text(root / "package/usr/lib/systemd/system/capfs-data@.service"),
              HasSubstr("ExecStart=capfs data-server"));
  expect_handoff(root / "package/usr/bin/capfs");
}

TEST_F(InstallTest, ManualAndCompletionKnowTheCommands) {
  EXPECT_THAT(read_text(prefix / "share/man/man1/capfs-dev-up.1"), HasSubstr(R"(\-\-mounts N)"));
  EXPECT_EQ(complete_words("dev d"), "down");
  EXPECT_EQ(complete_words("mount --cache-d"), "--cache-directory");
  EXPECT_EQ(complete_words("bench handoff --publish ren"), "rename");
}

TEST_F(InstallTest, MonitoringFilesAreInstalled) {
  for (const char* name : {"prometheus.yml", "capfs.rules.yml", "grafana-dashboard.json"}) {
    EXPECT_TRUE(fs::exists(prefix / "share/capfs/monitoring" / name)) << name;
  }
}

TEST_F(InstallTest, MountHelperMountsAndItsUnmountCommits) {
  if (geteuid() != 0) GTEST_SKIP() << "mount(8) needs root";
  ASSERT_OK(cluster.start({"--mounts=1"}));
  const fs::path mount_point = directory.get_path() / "mount point";
  fs::create_directory(mount_point);
  const auto run_helper = [&](const std::string& options) {
    return run_program(
        {prefix / "sbin/mount.capfs", "capfs", mount_point, "-o",
         fmt::format("rw,_netdev,cluster={},cache-directory={}/cache,{}",
                     cluster.get_cluster_file().native(), directory.get_path().native(), options)});
  };
  const std::string name = directory.get_path().filename();
  const std::string name_suffix = name.substr(name.rfind('-'));
  const absl::Cleanup remove_helper_files = [&] {
    EXPECT_OK(run_program({"umount", mount_point}).check_success());
    run_program({"chattr", "-i", mount_point});
    run_program({"sh", "-c",
                 R"(rm -f /run/capfs/*"$0"-mount-point:* /var/log/capfs/*"$0"-mount-point:*)",
                 name_suffix});
  };
  constexpr int kMountFailureStatus = 32;
  EXPECT_TRUE(has_failed_with(run_helper("cache-sise=1GB"), kMountFailureStatus, "cache-sise"));

  ASSERT_OK(run_helper("write-back-delay=1h").check_success());
  EXPECT_TRUE(has_failed_with(run_helper(""), kMountFailureStatus, "already mounted"));
  write_text(mount_point / "file", "content");
  ASSERT_OK(run_program({prefix / "sbin/umount.fuseblk.capfs", mount_point}).check_success());
  EXPECT_EQ(read_text(cluster.get_mount_path(0) / "file"), "content");

  // The cache directory is free at once.
  ASSERT_OK(run_helper("ro,restart=false").check_success());
  EXPECT_EQ(read_text(mount_point / "file"), "content");
  EXPECT_FALSE(std::ofstream(mount_point / "other"));

  // Only the daemon and its watchdog run the installed program. The lock ends when both have
  // exited.
  const auto kill_daemon = [&] {
    return run_program({"sh", "-ec", R"sh(for process in /proc/[0-9]*; do
          if [ "$process/exe" -ef "$1" ] && grep -qx capfs "$process/comm"; then
            kill -KILL "${process#/proc/}"
          fi
        done
        flock --shared /run/capfs/*"$0"-mount-point:*.lock true)sh",
                        name_suffix, prefix / "bin/capfs"})
        .check_success();
  };
  ASSERT_OK(kill_daemon());
  EXPECT_OK(run_helper("restart=false").check_success());
  EXPECT_EQ(read_text(mount_point / "file"), "content");
  EXPECT_OK(kill_daemon());
  EXPECT_OK(run_program({prefix / "sbin/umount.fuseblk.capfs", mount_point}).check_success());
}

}  // namespace
}  // namespace capfs
