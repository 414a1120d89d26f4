// Mount 0 has a directory open that mount 1 moves. See journal/moved-directories.md.

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include <csignal>

#include "acceptance/acceptance_fixture.h"
#include "fuse/stress_threads.h"

namespace capfs {
namespace {

class MovedDirectoryTest : public MountTest {
 public:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "only a mount by root moves dentries";
    MountTest::SetUp();
    for (const char* name : {"old/directory", "new/parent"}) {
      std::filesystem::create_directories(get_path(1, name));
    }
    directory = open_file(get_path(0, "old/directory"), O_PATH);
  }

  void rename_remotely(const std::string& source, const std::string& destination) const {
    std::filesystem::rename(get_path(1, source), get_path(1, destination));
  }
  ino_t get_relative_inode_id(const char* path) const {
    struct stat status{};
    EXPECT_EQ(get_errno(fstatat(directory.get(), path, &status, 0)), 0);
    return status.st_ino;
  }
  // The kernel answers this like getcwd(), without a request.
  std::string read_path() const {
    return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", directory.get()));
  }
  bool wait_for_path(const std::string& name) const {
    return wait_until([&] { return read_path() == get_path(0, name); });
  }

  FileDescriptor directory;
};

TEST_F(MovedDirectoryTest, ParentIsCurrentWhenTheMoveReturns) {
  rename_remotely("old/directory", "new/parent/moved");
  const ino_t parent_id = get_relative_inode_id("..");
  EXPECT_EQ(parent_id, get_status(get_path(1, "new/parent")).st_ino);
  EXPECT_EQ(get_relative_inode_id("../.."), get_status(get_path(1, "new")).st_ino);
  EXPECT_TRUE(wait_for_path("new/parent/moved"));
}

TEST_F(MovedDirectoryTest, ParentIsCurrentForCallerWithUnreadableStack) {
  const std::filesystem::path root = cluster.get_temporary_directory() / "mount";
  const Process daemon = spawn_mount(root, {"unshare", "--pid", "--fork", "--kill-child"},
                                     {"--allow-stale-end-of-file"})
                             .value();
  const absl::Cleanup kill_daemon = [&] { daemon.send_signal(SIGKILL); };
  directory = open_file(root / "old/directory", O_PATH);
  std::array<std::string, 2> parents{"old", "new"};
  for (int index = 0; index < 20; ++index) {
    const ino_t expected_id = get_status(get_path(1, parents[1])).st_ino;
    rename_remotely(parents[0] + "/directory", parents[1] + "/directory");
    ASSERT_EQ(get_relative_inode_id(".."), expected_id) << "index=" << index;
    std::swap(parents[0], parents[1]);
  }
}

TEST_F(MovedDirectoryTest, PathIsCurrentWhenTheMoveReturns) {
  const std::vector<std::array<std::string, 3>> moves = {
      {"old/directory", "old/renamed", "old/renamed"},
      {"old/renamed", "new/parent/moved", "new/parent/moved"},
      {"new/parent", "old/ancestor", "old/ancestor/moved"},
      {"old/ancestor", "new/parent", "new/parent/moved"},
      {"new/parent/moved", "old/directory", "old/directory"}};
  StressThreads threads;
  threads.add_thread([&] {
    ASSERT_THAT(read_path(), testing::Not(testing::ContainsRegex("capfs-moved|deleted")));
  });
  threads.run_steps([&] {
    for (const auto& [source, destination, expected_path] : moves) {
      rename_remotely(source, destination);
      ASSERT_EQ(read_path(), get_path(0, expected_path));
    }
  });
}

class ReleasedDirectoryTest : public MovedDirectoryTest {
 public:
  std::vector<std::string> get_cluster_options() const override { return {"--lease=3s"}; }
};

TEST_F(ReleasedDirectoryTest, WorkingDirectoryFollowsMoveDuringEviction) {
  const std::filesystem::path previous_path = std::filesystem::current_path();
  const absl::Cleanup restore_path = [&] { std::filesystem::current_path(previous_path); };
  ASSERT_EQ(get_errno(fchdir(directory.get())), 0);
  ASSERT_OK(cluster.pause_process("client-0"));
  rename_remotely("old", "new/parent/moved");
  ASSERT_OK(cluster.resume_process("client-0"));
  EXPECT_TRUE(wait_for_path("new/parent/moved/directory"));
}

TEST_F(MovedDirectoryTest, ParentAndChildChangePlaces) {
  const FileDescriptor child = std::exchange(directory, open_file(get_path(0, "old"), O_PATH));
  rename_remotely("old/directory", "directory");
  rename_remotely("old", "directory/old");
  const ino_t parent_id = get_relative_inode_id("..");
  EXPECT_EQ(parent_id, get_status(child).st_ino);
  EXPECT_TRUE(wait_for_path("directory/old"));
}

// The kernel cannot move a dentry during a rename between two directories.
TEST_F(MovedDirectoryTest, ParentIsCurrentDuringLocalRenames) {
  write_file(get_path(0, "old/file"), "");
  StressThreads threads;
  threads.add_thread([&] {
    std::filesystem::rename(get_path(0, "old/file"), get_path(0, "new/file"));
    std::filesystem::rename(get_path(0, "new/file"), get_path(0, "old/file"));
    std::this_thread::sleep_for(1ms);
  });
  std::string source = "old";
  std::string destination = "new";
  threads.run_steps([&] {
    const ino_t expected_id = get_status(get_path(1, destination)).st_ino;
    rename_remotely(source + "/directory", destination + "/directory");
    ASSERT_EQ(get_relative_inode_id(".."), expected_id);
    std::swap(source, destination);
  });
}

TEST_F(MovedDirectoryTest, NamesInRemovedDirectoryAreAbsent) {
  std::filesystem::remove(get_path(1, "old/directory"));
  ASSERT_TRUE(wait_until(
      [&] { return cluster.get_client_metric(0, "capfs_client_released_inodes_total") > 0; }));
  StressThreads().run_steps([&] {
    ASSERT_EQ(get_errno(faccessat(directory.get(), "name", F_OK, 0)), ENOENT);
    ASSERT_EQ(get_errno(mkdirat(directory.get(), "name", 0755)), ENOENT);
    ASSERT_EQ(get_status(directory).st_nlink, 0);
  });
}

}  // namespace
}  // namespace capfs
