// The POSIX operations on one mount.

#include <dirent.h>
#include <gmock/gmock.h>
#include <sys/statvfs.h>

#include <array>
#include <set>

#include "fuse/control.h"
#include "support/mount_fixture.h"

namespace capfs {
namespace {

using PosixTest = MountTest;

std::vector<std::string> read_names(DIR* directory, size_t max_count = SIZE_MAX) {
  std::vector<std::string> names;
  while (names.size() < max_count) {
    const dirent* entry = readdir(directory);
    if (entry == nullptr) break;
    names.emplace_back(entry->d_name);
  }
  return names;
}

TEST_F(PosixTest, WritesReadsAndTruncatesWithHoles) {
  const FileDescriptor file = open_file(get_path(0), O_RDWR | O_CREAT | O_EXCL);
  write_at(file, 0, "head");
  write_at(file, 10, "tail");
  EXPECT_EQ(read_at(file, 0, 100), std::string("head\0\0\0\0\0\0tail", 14));
  ASSERT_EQ(get_errno(ftruncate(file.get(), 2)), 0);
  ASSERT_EQ(get_errno(truncate(get_path(0).c_str(), 4)), 0);
  EXPECT_EQ(read_at(file, 0, 100), std::string("he\0\0", 4));
  EXPECT_EQ(lseek(file.get(), 0, SEEK_END), 4);
  EXPECT_EQ(get_errno(open_file(get_path(0), O_RDWR | O_CREAT | O_EXCL).get()), EEXIST);
  EXPECT_TRUE(open_file(get_path(0), O_RDONLY | O_TRUNC).is_open());
  EXPECT_EQ(get_status(file).st_size, 0);
}

TEST_F(PosixTest, TransfersMoreThanOneRequestInOneCall) {
  std::string data((5 * kMiB) + 123, '\0');
  for (size_t index = 0; index < data.size(); ++index) data[index] = static_cast<char>(index % 251);
  write_file(get_path(0), data);
  EXPECT_TRUE(read_at(open_file(get_path(0), O_RDONLY), 7, data.size()) == data.substr(7));
  EXPECT_TRUE(read_file(get_path(1)) == data);
}

TEST_F(PosixTest, SetsModeOwnerAndTimes) {
  const std::string path = get_path(0);
  write_file(path, "content");
  const std::array<timespec, 2> times{{{1000, 1}, {-2000, 2}}};
  ASSERT_EQ(get_errno(chown(path.c_str(), 12, 34)), 0);
  ASSERT_EQ(get_errno(chmod(path.c_str(), 02750)), 0);
  ASSERT_EQ(get_errno(utimensat(AT_FDCWD, path.c_str(), times.data(), 0)), 0);
  const struct stat status = get_status(get_path(1));
  EXPECT_EQ(status.st_mode, S_IFREG | 02750);
  EXPECT_EQ(std::pair(status.st_uid, status.st_gid), std::pair(12U, 34U));
  EXPECT_EQ(std::pair(status.st_atim.tv_sec, status.st_atim.tv_nsec), std::pair(1000L, 1L));
  EXPECT_EQ(std::pair(status.st_mtim.tv_sec, status.st_mtim.tv_nsec), std::pair(-2000L, 2L));
  ASSERT_EQ(get_errno(utimensat(AT_FDCWD, path.c_str(), nullptr, 0)), 0);
  EXPECT_NEAR(get_status(path).st_mtime, time(nullptr), 600);
}

TEST_F(PosixTest, CreatesAndRemovesEachInodeType) {
  const std::string directory = get_path(0, "directory");
  const std::string name = directory + "/\xff\n name";
  ASSERT_EQ(get_errno(mkdir(directory.c_str(), 0700)), 0);
  ASSERT_EQ(get_errno(symlink("../target", name.c_str())), 0);
  EXPECT_EQ(std::filesystem::read_symlink(name), "../target");
  EXPECT_EQ(get_errno(rmdir(directory.c_str())), ENOTEMPTY);
  EXPECT_EQ(get_errno(unlink(name.c_str())), 0);
  for (const mode_t type : {S_IFIFO, S_IFSOCK, S_IFREG}) {
    ASSERT_EQ(get_errno(mknod(name.c_str(), type | 0600, 0)), 0);
    EXPECT_EQ(get_status(name).st_mode, type | 0600);
    EXPECT_EQ(get_errno(unlink(name.c_str())), 0);
  }
  EXPECT_EQ(get_errno(fsync(open_file(directory, O_RDONLY).get())), 0);
  EXPECT_EQ(get_errno(rmdir(directory.c_str())), 0);
  EXPECT_EQ(read_file(directory), tl::unexpected(ENOENT));
  EXPECT_EQ(read_file(get_path(0, std::string(256, 'n'))), tl::unexpected(ENAMETOOLONG));
}

TEST_F(PosixTest, LinksAndRenamesWithFlags) {
  const std::string first = get_path(0, "first");
  const std::string second = get_path(0, "second");
  const auto rename_first = [&](unsigned flags) {
    return get_errno(renameat2(AT_FDCWD, first.c_str(), AT_FDCWD, second.c_str(), flags));
  };
  write_file(first, "1");
  write_file(second, "22");
  ASSERT_EQ(get_errno(link(second.c_str(), get_path(0, "link").c_str())), 0);
  EXPECT_EQ(get_status(second).st_nlink, 2U);
  EXPECT_EQ(get_status(second).st_ino, get_status(get_path(0, "link")).st_ino);
  EXPECT_EQ(rename_first(RENAME_NOREPLACE), EEXIST);
  EXPECT_EQ(rename_first(RENAME_WHITEOUT), EINVAL);
  EXPECT_EQ(rename_first(RENAME_EXCHANGE), 0);
  EXPECT_EQ(read_file(second), "1");
  EXPECT_EQ(rename_first(0), 0);
  EXPECT_EQ(read_file(second), "22");
  EXPECT_EQ(read_file(first), tl::unexpected(ENOENT));
}

TEST_F(PosixTest, UnlinkedFileStaysUsableWhileOpen) {
  const FileDescriptor file = open_file(get_path(0), O_RDWR | O_CREAT);
  ASSERT_EQ(get_errno(unlink(get_path(0).c_str())), 0);
  write_at(file, 0, "content");
  EXPECT_EQ(get_errno(fsync(file.get())), 0);
  EXPECT_EQ(read_at(file, 0, 100), "content");
  EXPECT_EQ(get_status(file).st_nlink, 0U);
}

TEST_F(PosixTest, ListsLargeDirectoryWithStableOffsets) {
  constexpr size_t kEntryCount = 1100;
  const std::string path = get_path(0, "directory");
  ASSERT_EQ(get_errno(mkdir(path.c_str(), 0755)), 0);
  std::set<std::string> expected_names{".", ".."};
  for (size_t index = 0; index < kEntryCount; ++index) {
    const std::string name = fmt::format("{:0100}", index);
    ASSERT_EQ(get_errno(mkfifo((path + "/" + name).c_str(), 0600)), 0);
    expected_names.insert(name);
  }
  const std::unique_ptr<DIR, decltype(&closedir)> directory(
      opendir(get_path(1, "directory").c_str()), closedir);
  EXPECT_EQ(readdir(directory.get())->d_ino, get_status(path).st_ino);
  EXPECT_EQ(readdir(directory.get())->d_ino, get_status(get_path(0, ".")).st_ino);
  const std::vector<std::string> first_names = read_names(directory.get(), 500);
  const long offset = telldir(directory.get());
  const std::vector<std::string> last_names = read_names(directory.get());
  EXPECT_EQ(first_names.size() + last_names.size(), kEntryCount);

  ASSERT_EQ(get_errno(unlink((path + "/" + first_names[0]).c_str())), 0);
  expected_names.erase(first_names[0]);
  seekdir(directory.get(), offset);
  EXPECT_EQ(read_names(directory.get()), last_names);
  rewinddir(directory.get());
  EXPECT_THAT(read_names(directory.get()), testing::ElementsAreArray(expected_names));
}

TEST_F(PosixTest, ReportsSpace) {
  struct statvfs space{};
  ASSERT_EQ(get_errno(statvfs(get_path(0, ".").c_str(), &space)), 0);
  EXPECT_EQ(space.f_namemax, 255U);
  EXPECT_TRUE(wait_until(
      [&] { return statvfs(get_path(0, ".").c_str(), &space) == 0 && space.f_bavail > 0; }));
  EXPECT_GE(space.f_blocks, space.f_bavail);
}

TEST_F(PosixTest, EnforcesPermissionsAndClearsSetUserIdBit) {
  if (geteuid() != 0) GTEST_SKIP() << "requires root";
  const FileDescriptor root = open_file(get_path(0, "."), O_RDONLY);
  const auto open_as_user = [&](int flags) {
    FileDescriptor file;
    run_as_other_user([&] { file = FileDescriptor(openat(root.get(), "file", flags)); });
    return file;
  };
  write_file(get_path(1), "content");
  EXPECT_TRUE(open_as_user(O_RDONLY).is_open());
  EXPECT_FALSE(open_as_user(O_WRONLY).is_open());
  ASSERT_EQ(get_errno(chmod(get_path(1).c_str(), 0600)), 0);
  EXPECT_FALSE(open_as_user(O_RDONLY).is_open());

  ASSERT_EQ(get_errno(chmod(get_path(1).c_str(), 06777)), 0);
  const FileDescriptor file = open_as_user(O_WRONLY);
  write_at(file, 0, "root");
  EXPECT_EQ(get_status(get_path(1)).st_mode, S_IFREG | 06777);
  run_as_other_user([&] { write_at(file, 0, "user"); });
  EXPECT_EQ(get_status(get_path(1)).st_mode, S_IFREG | 0777);
  ASSERT_EQ(get_errno(chmod(get_path(1).c_str(), 06777)), 0);
  EXPECT_TRUE(open_as_user(O_WRONLY | O_TRUNC).is_open());
  EXPECT_EQ(get_status(get_path(1)).st_mode, S_IFREG | 0777);
}

TEST_F(PosixTest, ReopensThroughProcForWriting) {
  write_file(get_path(0), "old");
  const FileDescriptor reader = open_file(get_path(0), O_RDONLY);
  const Mapping mapping(reader, 3);
  EXPECT_EQ(mapping.load(0, 3), "old");
  const FileDescriptor writer = open_file(fmt::format("/proc/self/fd/{}", reader.get()), O_RDWR);
  ASSERT_TRUE(writer.is_open()) << "errno=" << errno;
  EXPECT_TRUE(Mapping(writer, 3, PROT_READ | PROT_WRITE).store(0, "new"));
  EXPECT_EQ(mapping.load(0, 3), "new");
  EXPECT_EQ(read_file(get_path(1)), "new");
}

TEST_F(PosixTest, ExecutesProgramThatAnotherMountHasJustWritten) {
  std::filesystem::copy_file("/bin/echo", get_path(0, "echo"));
  EXPECT_EQ(run_program({get_path(1, "echo"), "output"}).output, "output\n");
}

TEST_F(PosixTest, SynchronousWriteSurvivesClientCrash) {
  const FileDescriptor file = open_file(get_path(0), O_WRONLY | O_CREAT | O_SYNC);
  write_at(file, 0, "content");
  ASSERT_OK(cluster.restart_process("client-0"));
  EXPECT_EQ(read_at(open_file(get_path(1), O_RDONLY), 0, 7), "content");
}

TEST_F(PosixTest, AnswersControlRequests) {
  write_file(get_path(0), "content");
  EXPECT_THAT(read_mount_metrics(get_path(0)).value(), testing::HasSubstr("capfs_fuse_nodes "));
  EXPECT_GT(read_mount_metric(get_path(0, "."), "capfs_fuse_requests_total").value(), 0);
  EXPECT_EQ(read_mount_metric(get_path(0), "capfs_fuse_requests_total", {{"a", "b"}}).value(), 0);
  EXPECT_TRUE(recover_file(get_path(0)).value().lost_ranges.empty());
  EXPECT_ERROR(read_mount_metrics(cluster.get_cluster_file()), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace capfs
