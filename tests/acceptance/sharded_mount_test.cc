#include <atomic>

#include "acceptance/acceptance_fixture.h"
#include "base/ids.h"

namespace capfs {
namespace {

// The directories 0, 1 and 2 are on the shards of those numbers.
class ShardedMountTest : public AcceptanceTest {
 public:
  std::vector<std::string> get_cluster_options() const override { return {"--shards=3"}; }

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(AcceptanceTest::SetUp());
    for (ShardId shard_id = 0; shard_id < 3; ++shard_id) {
      const std::string path = get_path(0, std::to_string(shard_id));
      for (int attempt_count = 0;; ++attempt_count) {
        ASSERT_LT(attempt_count, 100) << "no directory was created on shard_id=" << shard_id;
        std::filesystem::create_directory(path);
        if (get_shard_id(get_status(path).st_ino) == shard_id) break;
        std::filesystem::remove(path);
      }
    }
  }

  int rename_path(const std::string& source, const std::string& destination,
                  unsigned flags = 0) const {
    return get_errno(renameat2(AT_FDCWD, get_path(0, source).c_str(), AT_FDCWD,
                               get_path(0, destination).c_str(), flags));
  }
};

TEST_F(ShardedMountTest, ReaderOfAReplacedNameGetsOneWholeVersion) {
  constexpr size_t kFileSize = 20 * kKiB;
  save_file("0/image", std::string(kFileSize, 'A'));
  std::atomic<bool> is_stopped = false;
  auto reader = start_thread([&] {
    for (char newest_version = 'A'; !is_stopped;) {
      const ReadOutcome content = read_file(get_path(1, "0/image"));
      ASSERT_TRUE(content && !content->empty());
      ASSERT_GE(content->front(), newest_version);
      newest_version = content->front();
      ASSERT_TRUE(has_content(content, std::string(kFileSize, newest_version)));
    }
  });
  for (char version = 'B'; version <= 'z'; ++version) {
    const std::string source = fmt::format("{}/new", version % 3);
    write_file(get_path(0, source), std::string(kFileSize, version));
    EXPECT_EQ(rename_path(source, "0/image"), 0);
  }
  is_stopped = true;
  reader.get();
  EXPECT_TRUE(has_content(read_file(get_path(1, "0/image")), std::string(kFileSize, 'z')));
}

// The inode's shard revokes from the caller, whose kernel holds the inode's lock meanwhile.
TEST_F(ShardedMountTest, FileWithDirtyMappedPagesCanBeLinkedRenamedAndRemoved) {
  const FileDescriptor file = open_file(get_path(0, "1/file"), O_RDWR | O_CREAT);
  write_at(file, 0, "....");
  const Mapping mapping(file, kPageSize, PROT_READ | PROT_WRITE);
  ASSERT_TRUE(mapping.store(0, "a"));
  std::filesystem::create_hard_link(get_path(0, "1/file"), get_path(0, "2/link"));
  EXPECT_EQ(get_status(file).st_nlink, 2);
  ASSERT_TRUE(mapping.store(1, "b"));
  EXPECT_EQ(rename_path("2/link", "0/link"), 0);
  ASSERT_TRUE(mapping.store(2, "c"));
  std::filesystem::remove(get_path(0, "0/link"));
  EXPECT_EQ(get_status(file).st_nlink, 1);
  ASSERT_TRUE(mapping.store(3, "d"));
  EXPECT_EQ(read_file(get_path(1, "1/file")), "abcd");
}

TEST_F(ShardedMountTest, OtherMountSeesDirectoryMovesAtOnce) {
  save_file("1/file", "first");
  save_file("2/file", "second");
  EXPECT_EQ(read_file(get_path(1, "1/file")), "first");
  EXPECT_EQ(rename_path("1", "2", RENAME_NOREPLACE), EEXIST);
  EXPECT_EQ(rename_path("1", "0/moved"), 0);
  EXPECT_EQ(read_file(get_path(1, "1/file")), tl::unexpected(ENOENT));
  EXPECT_EQ(rename_path("0/moved", "2", RENAME_EXCHANGE), 0);
  EXPECT_EQ(read_file(get_path(1, "2/file")), "first");
  EXPECT_EQ(read_file(get_path(1, "0/moved/file")), "second");
  EXPECT_OK(run_capfs({"fsck", "--cluster", cluster.get_cluster_file()}).check_success());
}

// The kernel looks the source up while it holds its rename lock, so it cannot move a dentry then.
TEST_F(ShardedMountTest, DirectoryThatAnotherMountHasMovedCanBeMovedAgain) {
  std::filesystem::create_directory(get_path(0, "1/directory"));
  const FileDescriptor directory = open_file(get_path(0, "1/directory"), O_RDONLY | O_DIRECTORY);
  std::filesystem::rename(get_path(1, "1/directory"), get_path(1, "2/directory"));
  EXPECT_EQ(rename_path("2/directory", "0/directory"), 0);
  save_file("0/directory/file", "content");
  EXPECT_EQ(faccessat(directory.get(), "file", F_OK, 0), 0);
}

TEST_F(ShardedMountTest, OpenDirectoryFollowsAMoveThroughItsOwnMount) {
  const FileDescriptor first = open_file(get_path(0, "1"), O_RDONLY | O_DIRECTORY);
  const FileDescriptor second = open_file(get_path(0, "2"), O_RDONLY | O_DIRECTORY);
  const auto expect_path = [&](const FileDescriptor& directory, const std::string& name) {
    EXPECT_TRUE(std::filesystem::is_directory(get_path(0, name)));
    EXPECT_EQ(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", directory.get())),
              get_path(0, name));
  };
  EXPECT_EQ(rename_path("1", "0/moved"), 0);
  expect_path(first, "0/moved");
  EXPECT_EQ(rename_path("0/moved", "2", RENAME_EXCHANGE), 0);
  expect_path(first, "2");
  expect_path(second, "0/moved");
}

}  // namespace
}  // namespace capfs
