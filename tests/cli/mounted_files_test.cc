#include "cli/mounted_files.h"

#include "fuse/control.h"
#include "support/mount_fixture.h"

namespace capfs {
namespace {

using MountedFilesTest = MountTest;

TEST_F(MountedFilesTest, WalkIgnoresNamesThatVanishButNotAMissingArgument) {
  const FileVisitor remove_and_recover = [this](const std::filesystem::path& path) -> Result<void> {
    std::filesystem::remove_all(get_path(0, "tree"));
    CAPFS_RETURN_IF_ERROR(recover_file(path, /*requires_synced_size=*/true));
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

class RenamedTreeTest : public MountTest {
 protected:
  // Renames `source` to `destination` during the first visit.
  Result<void> flush_during_rename(const std::string& source, const std::string& destination) {
    std::filesystem::create_directories(get_path(0, "tree/staging"));
    for (const std::string& name : expected_names)
      write_file(get_path(0, "tree/staging/" + name), "");
    bool is_renamed = false;
    return visit_mounted_files(
        get_path(1, "tree"), "flushed", [&](const std::filesystem::path& path) -> Result<void> {
          if (!std::exchange(is_renamed, true))
            std::filesystem::rename(get_path(0, source), get_path(0, destination));
          CAPFS_RETURN_IF_ERROR(flush_file(path));
          flushed_names.insert(path.filename());
          return {};
        });
  }

  const std::set<std::string> expected_names{"a", "b", "c"};
  std::set<std::string> flushed_names;
};

TEST_F(RenamedTreeTest, WalkVisitsTheFilesOfARenamedDirectory) {
  EXPECT_OK(flush_during_rename("tree/staging", "tree/final"));
  EXPECT_EQ(flushed_names, expected_names);
}

TEST_F(RenamedTreeTest, WalkFollowsARenamedDirectoryThatTheFirstPassDidNotList) {
  for (const char* name : {"tree/x", "tree/y"})
    std::filesystem::create_directories(get_path(0, name));
  const std::string first_name =
      std::filesystem::directory_iterator(get_path(1, "tree"))->path().filename();
  const std::filesystem::path first_directory = get_path(0, "tree/" + first_name);
  std::filesystem::create_directories(get_path(0, "pending"));
  write_file(get_path(0, first_name == "x" ? "tree/y/trigger" : "tree/x/trigger"), "");
  for (const std::string& name : expected_names) write_file(get_path(0, "pending/" + name), "");
  int visit_count = 0;
  EXPECT_OK(visit_mounted_files(
      get_path(1, "tree"), "flushed", [&](const std::filesystem::path& path) -> Result<void> {
        if (++visit_count == 1) {
          std::filesystem::rename(get_path(0, "pending"), first_directory / "running");
          return {};
        }
        if (visit_count == 2)
          std::filesystem::rename(first_directory / "running", first_directory / "done");
        CAPFS_RETURN_IF_ERROR(flush_file(path));
        flushed_names.insert(path.filename());
        return {};
      }));
  EXPECT_EQ(flushed_names, expected_names);
}

TEST_F(RenamedTreeTest, WalkVisitsADirectoryThatIsHiddenFromSeveralPasses) {
  // It enters a listed directory at the end of the second pass, in which no inode loses its path.
  for (const char* name : {"tree/x", "tree/y", "pending"})
    std::filesystem::create_directories(get_path(0, name));
  const std::string first_name =
      std::filesystem::directory_iterator(get_path(1, "tree"))->path().filename();
  const std::filesystem::path first_directory = get_path(0, "tree/" + first_name);
  const std::filesystem::path second_directory =
      get_path(0, first_name == "x" ? "tree/y" : "tree/x");
  for (const std::string& name : expected_names) write_file(get_path(0, "pending/" + name), "");
  write_file(second_directory / "trigger", "");
  int trigger_count = 0;
  EXPECT_OK(visit_mounted_files(
      get_path(1, "tree"), "flushed", [&](const std::filesystem::path& path) -> Result<void> {
        if (!path.filename().native().starts_with("trigger")) {
          flushed_names.insert(path.filename());
        } else if (++trigger_count == 1) {
          write_file(first_directory / "trigger-1", "");
        } else if (trigger_count == 2) {
          write_file(second_directory / "trigger-2", "");
        } else {
          std::filesystem::rename(get_path(0, "pending"), first_directory / "job");
        }
        return {};
      }));
  EXPECT_EQ(flushed_names, expected_names);
}

TEST_F(RenamedTreeTest, WalkFailsIfItsTreeChangesDuringEachPass) {
  std::filesystem::create_directories(get_path(0, "tree"));
  write_file(get_path(0, "tree/0"), "");
  const FileVisitor replace_file = [&](const std::filesystem::path& path) -> Result<void> {
    write_file(get_path(0, "replacement"), "");
    std::filesystem::rename(get_path(0, "replacement"), get_path(0, "tree") / path.filename());
    return {};
  };
  EXPECT_FALSE(visit_mounted_files(get_path(1, "tree"), "flushed", replace_file));
  EXPECT_OK(visit_mounted_files(get_path(1, "tree"), "listed", replace_file,
                                BusyTree::kAcceptMissedFiles));
}

TEST_F(RenamedTreeTest, WalkFailsIfItsRootIsRenamed) {
  EXPECT_FALSE(flush_during_rename("tree", "other"));
}

}  // namespace
}  // namespace capfs
