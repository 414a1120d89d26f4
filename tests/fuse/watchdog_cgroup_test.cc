// A daemon in a cgroup that the test creates, below another one that it creates.

#include "fuse/watchdog/watchdog_cgroup.h"

#include <csignal>
#include <fstream>

#include "acceptance/acceptance_fixture.h"
#include "base/whole_file.h"

namespace capfs {
namespace {

// The parameter is the file that freezes a cgroup of version 2 or 1.
class WatchdogCgroupTest : public MountTest, public testing::WithParamInterface<const char*> {
 public:
  std::vector<std::string> get_cluster_options() const override { return {"--lease=3s"}; }

  void SetUp() override {
    for (const std::filesystem::path& own_directory : fuse::find_freezable_cgroups()) {
      const std::filesystem::path directory =
          own_directory / fmt::format("capfs-test-{}", getpid());
      if (!parent.empty() || mkdir(directory.c_str(), 0755) != 0) continue;
      if (std::filesystem::exists(directory / GetParam())) {
        parent = directory;
      } else {
        rmdir(directory.c_str());
      }
    }
    if (parent.empty()) GTEST_SKIP() << "cannot create a cgroup with " << GetParam();
    std::filesystem::create_directory(parent / "daemon");
    MountTest::SetUp();
  }

  void TearDown() override {
    if (parent.empty()) return;
    set_frozen(false);
    if (daemon) daemon->send_signal(SIGTERM);
    for (const char* name : {"daemon", "capfs-watchdogs", ""}) {
      EXPECT_TRUE(
          wait_until([&] { return rmdir((parent / name).c_str()) == 0 || errno == ENOENT; }));
    }
    umount2(mount_point.c_str(), MNT_DETACH);
  }

  void start_mount(const std::string& option = "") {
    Result<Process> process = spawn_mount(
        mount_point,
        {"sh", "-c", R"(echo $$ >"$0" && exec "$@" )" + option, parent / "daemon/cgroup.procs"});
    ASSERT_OK(process);
    daemon.emplace(*std::move(process));
  }

  void set_frozen(bool is_frozen) const {
    std::ofstream state(parent / "daemon" / GetParam());
    if (GetParam() == std::string("cgroup.freeze")) {
      state << is_frozen;
    } else {
      state << (is_frozen ? "FROZEN" : "THAWED");
    }
  }

  size_t count_processes(const std::string& name) const {
    return std::ranges::count(read_whole_file(parent / name / "cgroup.procs").value_or(""), '\n');
  }

  const std::filesystem::path mount_point = cluster.get_temporary_directory() / "mount";
  std::filesystem::path parent;
  std::optional<Process> daemon;
};

TEST_P(WatchdogCgroupTest, FrozenCgroupLeavesNoOldPageInMapping) {
  ASSERT_NO_FATAL_FAILURE(start_mount());
  write_file(get_path(1), "old");
  const Mapping mapping(open_file(mount_point / "file", O_RDONLY), 3);
  ASSERT_EQ(mapping.load(0, 3), "old");
  set_frozen(true);
  write_at(open_file(get_path(1), O_WRONLY), 0, "new");
  auto loaded = start_thread([&] { return mapping.load(0, 3); });
  EXPECT_TRUE(is_blocked(loaded, 200ms));
  set_frozen(false);
  EXPECT_EQ(loaded.get(), "new");
}

TEST_P(WatchdogCgroupTest, WatchdogExitsAfterTheDaemonsCgroupIsKilled) {
  ASSERT_NO_FATAL_FAILURE(start_mount());
  write_file(get_path(1), "old");
  const Mapping mapping(open_file(mount_point / "file", O_RDONLY), 3);
  ASSERT_EQ(mapping.load(0, 3), "old");
  ASSERT_EQ(count_processes("daemon"), 1U);
  ASSERT_EQ(count_processes("capfs-watchdogs"), 1U);
  daemon->send_signal(SIGKILL);
  EXPECT_TRUE(wait_until([&] { return count_processes("capfs-watchdogs") == 0; }));
  EXPECT_EQ(mapping.load(0, 3), tl::unexpected(EFAULT));
}

TEST_P(WatchdogCgroupTest, UnmountRemovesTheCgroupAndOptionCreatesNone) {
  ASSERT_NO_FATAL_FAILURE(start_mount());
  daemon->send_signal(SIGTERM);
  ASSERT_TRUE(daemon->wait_for_exit(60s));
  ASSERT_NO_FATAL_FAILURE(start_mount("--keep-watchdog-in-cgroup"));
  EXPECT_EQ(count_processes("daemon"), 2U);
  EXPECT_FALSE(std::filesystem::exists(parent / "capfs-watchdogs"));
}

TEST_P(WatchdogCgroupTest, MountWithoutWritableParentCgroupIsRefusedInMountNamespace) {
  // Each script gets the daemon's cgroup as $0, and shows the hierarchy as a container runtime
  // does.
  const std::string enter_cgroup =
      R"sh(echo $$ >"$0/cgroup.procs" && root=$(findmnt -no TARGET -T "$0") && )sh";
  for (const char* script : {R"(mount --bind "$0" "$root" && exec "$@")",
                             R"(mount -o remount,bind,ro "$root" && exec "$@")"}) {
    const std::vector<std::string> prefix{
        "unshare", "--mount", "sh", "-c", enter_cgroup + script, parent / "daemon"};
    const Result<Process> refused = spawn_mount(mount_point, prefix);
    ASSERT_FALSE(refused) << script;
    EXPECT_NE(refused.error().message.find("add --keep-watchdog-in-cgroup"), std::string::npos)
        << refused.error().message;
    std::filesystem::remove(cluster.get_temporary_directory() / "mount.log");
  }
}

INSTANTIATE_TEST_SUITE_P(, WatchdogCgroupTest, testing::Values("cgroup.freeze", "freezer.state"),
                         [](const auto& test) {
                           return test.index == 0 ? "Version2" : "Version1";
                         });

}  // namespace
}  // namespace capfs
