#include "cli/mounted_files.h"

#include "fuse/control.h"
#include "support/mount_fixture.h"

namespace capfs {
namespace {

using MountedFilesTest = MountTest;

TEST_F(MountedFilesTest, WalkIgnoresNamesThatVanishButNotAMissingArgument) {
  const FileVisitor remove_and_recover = [this](const std::filesystem::path& path) -> Result<void> {
    std::filesystem::remove_all(get_path(0, "tree"));
    CAPFS_RETURN_IF_ERROR(recover_file(path, /*may_remove=*/true));
    ADD_FAILURE() << path << " still exists";
    return {};
  };
  std::filesystem::create_directories(get_path(0, "tree/nested"));
  write_file(get_path(0, "tree/file"), "");
  write_file(get_path(0, "tree/nested/file"), "");
  EXPECT_OK(visit_mounted_files(get_path(1, "tree"), "recovered", remove_and_recover));
  EXPECT_FALSE(std::filesystem::exists(get_path(1, "tree")));
  EXPECT_FALSE(visit_mounted_files(get_path(1, "tree"), "recovered", remove_and_recover));
}

}  // namespace
}  // namespace capfs
