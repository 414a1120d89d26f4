// `capfs warm`. The side-door tests cover its waiting for a writer.

#include <gmock/gmock.h>

#include "acceptance/acceptance_fixture.h"
#include "base/text.h"

namespace capfs {
namespace {

using testing::HasSubstr;

class WarmTest : public MountTest {
 public:
  std::vector<std::string> get_cluster_options() const override { return {"--cache-size=16MiB"}; }
};

TEST_F(WarmTest, FetchesTreeWithoutHolesOrLinksAndPrintsNoProgress) {
  const std::string content = generate_content(2 * kMiB);
  std::filesystem::create_directories(get_path(1, "tree/directory"));
  write_file(get_path(1, "tree/directory/file"), content);
  write_at(open_file(get_path(1, "tree/sparse"), O_WRONLY | O_CREAT), 100 * kGiB,
           generate_content(kMiB));
  write_file(get_path(1, "outside"), "content");
  std::filesystem::create_symlink("../outside", get_path(1, "tree/link"));
  ASSERT_EQ(get_errno(mkfifo(get_path(1, "tree/fifo").c_str(), 0644)), 0);

  const ProgramResult result = run_capfs({"warm", get_path(0, "tree")});
  ASSERT_OK(result.check_success());
  EXPECT_EQ(result.output, fmt::format("Warmed 2 files, {}.\n", format_bytes(3 * kMiB)));
  EXPECT_EQ(result.error_output, "");
  ASSERT_OK(cluster.kill_process("data-0"));
  ASSERT_OK(cluster.kill_process("client-1"));
  EXPECT_TRUE(has_content(read_file(get_path(0, "tree/directory/file")), content));
}

TEST_F(WarmTest, DrawsProgressOnTerminal) {
  write_file(get_path(1), "content");
  const ProgramResult result = run_program(
      {"script", "--quiet", "--return", "--command",
       fmt::format("'{}' warm '{}'", std::string(get_capfs_path()), get_path(0)), "/dev/null"});
  ASSERT_OK(result.check_success());
  EXPECT_THAT(result.output, testing::AllOf(HasSubstr("]   0%"), HasSubstr("Warmed 1 file,")));
}

TEST_F(WarmTest, WarnsIfTheFilesExceedTheCache) {
  write_file(get_path(1), generate_content(17 * kMiB));
  const ProgramResult result = run_capfs({"warm", get_path(0)});
  EXPECT_OK(result.check_success());
  EXPECT_THAT(result.error_output, HasSubstr("--cache-size is"));
}

TEST_F(WarmTest, FailsOnIncompleteFileAndOutsideOfMount) {
  write_file(get_path(0, "complete"), "content");
  const FileDescriptor writer = open_file(get_path(1, "lost"), O_WRONLY | O_CREAT);
  ASSERT_OK(cluster.pause_process("data-0"));
  write_at(writer, 0, generate_content(kMiB));
  ASSERT_OK(cluster.restart_process("client-1"));
  ASSERT_OK(cluster.resume_process("data-0"));
  const ProgramResult result = run_capfs({"warm", cluster.get_mount_path(0)});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.output, HasSubstr("Warmed 1 file,"));
  EXPECT_THAT(result.error_output, HasSubstr("lost"));
  EXPECT_THAT(run_capfs({"warm", cluster.get_cluster_file()}).error_output,
              HasSubstr("is not on a capfs mount"));
}

}  // namespace
}  // namespace capfs
