// What jobs observe when a mount ends, is aborted or is replaced, and what syncfs() saves before.

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>
#include <sys/mount.h>

#include <csignal>
#include <list>

#include "fuse/caller/process_inspection.h"
#include "fuse/mount/mount_point.h"
#include "fuse/stress_threads.h"
#include "support/mount_fixture.h"

namespace capfs {
namespace {

class MountLifeCycleTest : public MountTest {
 public:
  std::vector<std::string> get_cluster_options() const override {
    return {"--lease=4s", "--write-back-delay=1h", "--settle-duration=0s"};
  }

  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "requires root";
    MountTest::SetUp();
  }

  void wait_for_daemon_exit() {
    ASSERT_TRUE(wait_until([&] { return !cluster.get_process_id("client-0"); }));
  }

  void unmount_client(int flags) { ASSERT_EQ(get_errno(umount2(mount_point.c_str(), flags)), 0); }

  void kill_daemon_and_watchdog() {
    const Result<Process> watchdog = find_watchdog();
    ASSERT_OK(watchdog);
    // A thread that waits for the mount cannot exit. That is KB22, which has its own reproduction.
    ASSERT_TRUE(wait_until([&] {
      EXPECT_OK(cluster.resume_process("client-0"));
      std::this_thread::sleep_for(10ms);
      return cluster.pause_process("client-0") && !cluster.has_blocked_thread("client-0");
    }));
    watchdog->send_signal(SIGKILL);
    ASSERT_OK(cluster.kill_process("client-0"));
  }

  // Checks reads of pages that mount 0 cached before `abort_connection`.
  void expect_no_old_bytes(int expected_errno, const std::function<void()>& abort_connection) {
    for (const char* name : {"file", "locked"})
      write_file(get_path(1, name), std::string(kMiB, 'o'));
    const FileDescriptor file = open_file(get_path(0), O_RDONLY);
    const Mapping mapping(file, 1);
    // A successor cannot evict this page, so only the expiry of the attributes stops read().
    const FileDescriptor locked_file = open_file(get_path(0, "locked"), O_RDONLY);
    const Mapping locked_mapping(locked_file, 1);
    ASSERT_EQ(get_errno(mlock(locked_mapping.get_address(), 1)), 0);
    ASSERT_EQ(mapping.load(0, 1), "o");
    ASSERT_EQ(send_file_at(file, kMiB - 1, 1), "o");
    for (int index = 0; index < 2; ++index) ASSERT_EQ(read_at(locked_file, 0, 1), "o");

    ASSERT_NO_FATAL_FAILURE(abort_connection());
    for (const char* name : {"file", "locked"}) {
      write_at(open_file(get_path(1, name), O_WRONLY), 0, std::string(kMiB, 'n'));
    }
    EXPECT_EQ(read_at(locked_file, 0, 1), tl::unexpected(expected_errno));
    EXPECT_FALSE(send_file_at(file, kMiB - 1, 1));
    EXPECT_EQ(mapping.load(0, 1), tl::unexpected(EFAULT));
  }

  // Checks the pages that MADV_PAGEOUT skips. No application has a descriptor of their files.
  void expect_no_old_pinned_pages(const std::function<void()>& abort_connection) {
    std::list<Mapping> mappings;
    for (const char* name : {"locked", "shared"}) write_file(get_path(1, name), "old");
    for (const char* name : {"locked", "shared", "shared"}) {
      mappings.emplace_back(open_file(get_path(0, name), O_RDONLY), 3);
    }
    for (const Mapping& mapping : mappings) ASSERT_EQ(mapping.load(0, 3), "old");
    ASSERT_EQ(get_errno(mlock(mappings.front().get_address(), 1)), 0);

    ASSERT_NO_FATAL_FAILURE(abort_connection());
    for (const char* name : {"locked", "shared"}) write_file(get_path(1, name), "new");
    for (const Mapping& mapping : mappings) EXPECT_EQ(mapping.load(0, 3), tl::unexpected(EFAULT));
  }

  const std::filesystem::path mount_point = cluster.get_mount_path(0);
};

TEST_F(MountLifeCycleTest, JobNeverReachesTheDirectoryBelowTheMount) {
  ASSERT_EQ(get_errno(mkdir(get_path(1, "directory").c_str(), 0755)), 0);
  StressThreads threads;
  threads.add_thread([&] {
    ASSERT_NE(get_errno(access(get_path(0, "directory").c_str(), F_OK)), ENOENT);
    ASSERT_NE(get_errno(mkdir(get_path(0, "directory").c_str(), 0755)), 0);
    std::this_thread::sleep_for(100us);
  });
  const std::vector<std::function<void()>> faults{
      [&] { ASSERT_OK(cluster.terminate_process("client-0")); },
      [&] { ASSERT_OK(cluster.kill_process("client-0")); },
      [&] { find_watchdog().value().send_signal(SIGKILL); },
      [&] { kill_daemon_and_watchdog(); },
      [&] { unmount_client(MNT_DETACH); },
  };
  for (const auto& inject_fault : faults) {
    inject_fault();
    ASSERT_NO_FATAL_FAILURE(wait_for_daemon_exit());
    // A request that is queued when the watchdog exits gets ECONNABORTED.
    EXPECT_THAT(get_errno(open_file(get_path(0), O_WRONLY | O_CREAT).get()),
                testing::AnyOf(ENOTCONN, ECONNABORTED));
    ASSERT_OK(cluster.start_process("client-0"));
  }
}

TEST_F(MountLifeCycleTest, OneMoreUnmountRemovesTheGuardAfterRestarts) {
  ASSERT_OK(cluster.restart_process("client-0"));
  ASSERT_OK(cluster.terminate_process("client-0"));
  unmount_client(0);
  EXPECT_EQ(get_errno(rmdir(mount_point.c_str())), 0);
}

TEST_F(MountLifeCycleTest, DetachedDaemonLeavesItsSuccessorMounted) {
  write_file(get_path(1), "content");
  const FileDescriptor old_root = open_file(mount_point, O_RDONLY);
  unmount_client(MNT_DETACH);
  const Result<Process> successor = spawn_mount(mount_point);
  ASSERT_OK(successor);
  EXPECT_OK(cluster.terminate_process("client-0"));
  EXPECT_EQ(read_file(get_path(0)), "content");
  successor->send_signal(SIGTERM);
  EXPECT_TRUE(successor->wait_for_exit(60s));
}

TEST_F(MountLifeCycleTest, ForcedUnmountServesNoOldBytes) {
  expect_no_old_bytes(EPERM, [&] { unmount_client(MNT_FORCE | MNT_DETACH); });
}

TEST_F(MountLifeCycleTest, ForcedUnmountOfStoppedDaemonServesNoOldBytes) {
  expect_no_old_bytes(EPERM, [&] {
    ASSERT_OK(cluster.pause_process("client-0"));
    unmount_client(MNT_FORCE | MNT_DETACH);
  });
}

TEST_F(MountLifeCycleTest, ForcedUnmountEvictsLockedAndSharedPages) {
  expect_no_old_pinned_pages([&] { unmount_client(MNT_FORCE | MNT_DETACH); });
}

TEST_F(MountLifeCycleTest, ForcedUnmountOfStoppedDaemonEvictsLockedAndSharedPages) {
  expect_no_old_pinned_pages([&] {
    ASSERT_OK(cluster.pause_process("client-0"));
    unmount_client(MNT_FORCE | MNT_DETACH);
  });
}

TEST_F(MountLifeCycleTest, ForcedUnmountReportsNoOldEndOfFileAfterTheDaemonExits) {
  write_file(get_path(1), "old");
  FileDescriptor file = open_file(get_path(0), O_RDONLY);
  ASSERT_EQ(send_file_at(file, 0, 10), "old");
  const Result<Process> watchdog = find_watchdog();
  ASSERT_OK(watchdog);
  unmount_client(MNT_FORCE | MNT_DETACH);
  ASSERT_NO_FATAL_FAILURE(wait_for_daemon_exit());
  ASSERT_OK(cluster.start_process("client-0"));
  write_at(open_file(get_path(1), O_WRONLY), 3, "er");
  EXPECT_EQ(send_file_at(file, 3, 10), tl::unexpected(EPERM));
  EXPECT_EQ(read_file(get_path(0)), "older");
  file = {};
  EXPECT_TRUE(watchdog->wait_for_exit(60s));
}

TEST_F(MountLifeCycleTest, LazyUnmountKeepsFilesCurrentAndEndsTheDaemonAtTheLastClose) {
  write_file(get_path(1), "old");
  const FileDescriptor writer = open_file(get_path(1), O_WRONLY);
  FileDescriptor directory = open_file(mount_point, O_PATH);
  unmount_client(MNT_DETACH);
  // Each sleep lets the daemon find out which references remain.
  std::this_thread::sleep_for(500ms);
  FileDescriptor file(openat(directory.get(), "file", O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(send_file_at(file, 0, 10), "old");
  write_at(writer, 3, "e");
  EXPECT_EQ(send_file_at(file, 3, 10), "e");
  {
    const Mapping mapping(file, kPageSize);
    file = {};
    directory = {};
    std::this_thread::sleep_for(500ms);
    write_at(writer, 4, "r");
    EXPECT_EQ(mapping.load(0, 5), "older");
  }
  wait_for_daemon_exit();
}

TEST_F(MountLifeCycleTest, RestartAfterDeathOfDaemonAndWatchdogServesNoOldBytes) {
  expect_no_old_bytes(ENOTCONN, [&] {
    kill_daemon_and_watchdog();
    ASSERT_OK(cluster.start_process("client-0"));
  });
}

TEST_F(MountLifeCycleTest, RestartEndsMountWhoseProcessesWereKilledDuringInvalidation) {
  constexpr uint64_t kFileSize = 64 * kMiB;
  const FileDescriptor writer = open_file(get_path(1), O_WRONLY | O_CREAT);
  write_at(writer, kFileSize - 1, "x");
  write_file(get_path(1, "other"), "content");
  const Mapping mapping(open_file(get_path(0), O_RDONLY), kFileSize);
  const pid_t daemon_id = cluster.get_process_id("client-0").value();
  std::vector<std::string> arguments =
      absl::StrSplit(fuse::read_thread_file(daemon_id, "cmdline"), '\0', absl::SkipEmpty());
  std::erase(arguments, "--ready-fd=3");
  // The successor waits for the daemon's death by itself. A blocked load can hold the lock of this
  // process's address space, which a later spawn would need.
  arguments.insert(
      arguments.begin(),
      {"/bin/sh", "-c",
       R"(while grep -qs '^State:.[^Z]' "/proc/$0/status"; do sleep 0.01; done; exec "$@")",
       std::to_string(daemon_id)});
  const Process successor =
      Process::spawn(
          {.arguments = arguments, .output_file = cluster.get_temporary_directory() / "mount.log"})
          .value();
  const Process watchdog = find_watchdog().value();
  StressThreads threads;
  for (int index = 0; index < 4; ++index) {
    threads.add_thread([&] { std::ignore = mapping.load(generate_random(kFileSize), 1); });
  }
  threads.add_thread([&] {
    write_at(writer, 0, "n");
    std::this_thread::sleep_for(10ms);
  });
  const auto list_threads = [&] {
    return fuse::list_numbered_entries(fmt::format("/proc/{}/task", daemon_id))
        .value_or(std::vector<uint32_t>());
  };
  const auto waits_for_page = [](uint32_t thread_id) {
    const std::string stack = fuse::read_stable_stack(thread_id);
    return stack.find("fuse_reverse_inval_inode") != std::string::npos;
  };
  EXPECT_TRUE(wait_until([&] {
    for (int attempt = 0; attempt < 20; ++attempt) {
      kill(daemon_id, SIGCONT);
      std::this_thread::sleep_for(1us * generate_random(30000));
      kill(daemon_id, SIGSTOP);
      std::this_thread::sleep_for(10ms);
      if (std::ranges::any_of(list_threads(), waits_for_page)) return true;
    }
    return false;
  }));
  watchdog.send_signal(SIGKILL);
  kill(daemon_id, SIGKILL);

  EXPECT_TRUE(wait_until([&] { return !successor.is_running() || list_threads().size() <= 1; }));
  EXPECT_TRUE(successor.is_running());
  if (HasFailure()) {
    unmount_client(MNT_FORCE | MNT_DETACH);
  } else {
    EXPECT_TRUE(wait_until([&] { return read_file(get_path(0, "other")) == "content"; }));
  }
  successor.send_signal(SIGTERM);
  EXPECT_TRUE(wait_until([&] { return !successor.is_running(); }));
}

TEST_F(MountLifeCycleTest, ForcedUnmountSavesBufferedWritesAndReportsLostStores) {
  write_file(get_path(1, "mapped"), "old");
  const Mapping mapping(open_file(get_path(0, "mapped"), O_RDWR), 3, PROT_READ | PROT_WRITE);
  const FileDescriptor file = open_file(get_path(0), O_WRONLY | O_CREAT);
  write_at(file, 0, "content");
  ASSERT_TRUE(mapping.store(0, "new"));
  unmount_client(MNT_FORCE | MNT_DETACH);
  EXPECT_EQ(read_file(get_path(1, "mapped")), tl::unexpected(EIO));
  EXPECT_EQ(read_file(get_path(1)), "content");
}

TEST_F(MountLifeCycleTest, SyncfsSavesOpenFilesNewFilesAndStores) {
  constexpr int kFileCount = 100;
  write_file(get_path(1, "mapped"), "old");
  const Mapping mapping(open_file(get_path(0, "mapped"), O_RDWR), 3, PROT_READ | PROT_WRITE);
  std::vector<FileDescriptor> files;
  for (int index = 0; index < kFileCount; ++index) {
    files.push_back(open_file(get_path(0, std::to_string(index)), O_WRONLY | O_CREAT));
    write_at(files.back(), 0, "content");
  }
  ASSERT_TRUE(mapping.store(0, "new"));
  ASSERT_EQ(get_errno(syncfs(files[0].get())), 0);
  ASSERT_OK(cluster.restart_process("client-0"));
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_EQ(read_file(get_path(1, std::to_string(index))), "content") << "index=" << index;
  }
  // A later store to the mapping could have been lost.
  ASSERT_OK(run_capfs({"recover", get_path(1, "mapped")}).check_success());
  EXPECT_EQ(read_file(get_path(1, "mapped")), "new");
}

TEST_F(MountLifeCycleTest, SyncfsReportsLostWrite) {
  const FileDescriptor file = open_file(get_path(0), O_WRONLY | O_CREAT);
  write_at(file, 0, "content");
  ASSERT_OK(cluster.pause_process("client-0"));
  EXPECT_EQ(read_file(get_path(1)), tl::unexpected(EIO));
  ASSERT_OK(cluster.resume_process("client-0"));
  EXPECT_EQ(get_errno(syncfs(open_file(mount_point, O_RDONLY).get())), EIO);
}

TEST_F(MountLifeCycleTest, WritableMountWithoutSyncfsRequiresTheOption) {
  const std::filesystem::path path = cluster.get_temporary_directory() / "mount";
  // The daemon cannot create the node of its loop device.
  const auto start_mount = [&](const std::string& option) {
    return spawn_mount(
        path, {"setpriv", "--bounding-set=-mknod", "sh", "-c", R"(exec "$0" "$@" )" + option});
  };
  const Result<Process> refused = start_mount("");
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("without FUSE_SYNCFS"));
  write_file(get_path(1), "content");
  for (const char* option : {"--read-only", "--allow-ineffective-syncfs"}) {
    Result<Process> daemon = start_mount(option);
    ASSERT_OK(daemon);
    EXPECT_EQ(read_file(path / "file"), "content");
    EXPECT_EQ(get_errno(umount2(path.c_str(), MNT_DETACH)), 0);
    ASSERT_TRUE(daemon->wait_for_exit(60s));
    EXPECT_EQ(daemon->get_exit_status(), 0);
    EXPECT_TRUE(fuse::has_guard_mount(path));
  }
}

TEST_F(MountLifeCycleTest, UnprivilegedMountLeavesItsDirectoryInaccessibleInMountNamespace) {
  const ProgramResult access = run_program(
      {"setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "sh", "-c", ": <>/dev/fuse"});
  if (!access.check_success()) {
    GTEST_SKIP() << "user_id=65534 may not open /dev/fuse: " << access.error_output;
  }
  write_file(get_path(1), "content");
  constexpr const char* kSetupScript = R"(cd "$0"
    mkdir -p user/mount
    cp "$1" user/capfs
    find cluster -mindepth 1 -maxdepth 1 ! -name mnt ! -name state -exec cp -r {} user ';'
    chown -R "$2" user
    cd user
    exec setpriv --reuid "$2" --regid "$2" --clear-groups sh -ec "$3")";
  constexpr const char* kUserScript = R"(for signal in TERM KILL TERM; do
      ./capfs mount mount --cluster cluster.toml --cache-directory cache \
        --allow-ineffective-syncfs --allow-stale-end-of-file &
      until cat mount/file 2>/dev/null; do kill -0 $!; sleep 0.05; done
      kill -$signal $!
      wait $! || true
      if touch mount/local || ls mount; then exit 1; fi
    done)";
  const ProgramResult result =
      run_program({"unshare", "--mount", "sh", "-ec", kSetupScript,
                   cluster.get_temporary_directory(), get_capfs_path(), "65534", kUserScript});
  EXPECT_OK(result.check_success());
  EXPECT_EQ(result.output, "contentcontentcontent");
}

}  // namespace
}  // namespace capfs
