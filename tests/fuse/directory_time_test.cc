// The times of a directory that another mount keeps changing.

#include "fuse/caller/caller_attributes.h"
#include "support/mount_fixture.h"

namespace capfs {
namespace {

using DirectoryTimeTest = MountTest;

// Asks for nothing else, so that the kernel uses its cache if it can.
std::pair<int64_t, uint32_t> get_modification_time(int descriptor, const std::string& path) {
  struct statx status{};
  EXPECT_EQ(get_errno(statx(descriptor, path.c_str(), AT_EMPTY_PATH, STATX_MTIME, &status)), 0);
  return {status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec};
}

TEST_F(DirectoryTimeTest, FollowsEachChangeAlsoAfterAPathWalk) {
  std::filesystem::create_directory(get_path(0, "shared"));
  write_file(get_path(0, "shared/file"), "content");
  const FileDescriptor directory = open_file(get_path(1, "shared"), O_RDONLY);
  for (int index = 0; index < 50; ++index) {
    const std::string link_path = get_path(0, fmt::format("shared/{}", index));
    std::filesystem::create_symlink("file", link_path);
    if (index % 2 == 0) std::filesystem::remove(link_path);
    const auto expected = get_modification_time(AT_FDCWD, get_path(0, "shared"));
    EXPECT_EQ(read_file(get_path(1, "shared/file")), "content");
    EXPECT_EQ(get_modification_time(directory.get(), ""), expected);
    EXPECT_EQ(get_modification_time(AT_FDCWD, get_path(1, "shared/.")), expected);
  }
}

TEST(PermissionCheckTest, IsRecognizedOnlyAsTheDirectCallerOfTheRequest) {
  const std::string request =
      "[<0>] request_wait_answer+0x1/0x2 [fuse]\n[<0>] fuse_do_getattr+0x1/0x2\n";
  const std::string permission = "[<0>] fuse_permission+0x1/0x2\n";
  EXPECT_TRUE(fuse::is_permission_check(request + permission));
  EXPECT_TRUE(fuse::is_permission_check(request + "[<0>] fuse_perm_getattr+0x1/0x2\n"));
  EXPECT_FALSE(fuse::is_permission_check(request + "[<0>] fuse_getattr+0x1/0x2\n" + permission));
  EXPECT_FALSE(fuse::is_permission_check(request));
  EXPECT_FALSE(fuse::is_permission_check(permission));
  EXPECT_FALSE(fuse::is_permission_check(""));
}

}  // namespace
}  // namespace capfs
