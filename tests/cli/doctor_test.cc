#include <unistd.h>

#include "cli/cli_test_helpers.h"

namespace capfs {
namespace {

using testing::HasSubstr;

TEST(DoctorTest, AcceptsTheKernelOfTheMountTestsAndLeavesNoMount) {
  if (geteuid() != 0) GTEST_SKIP() << "the probes need root";
  const ProgramResult result = run_capfs({"doctor"});
  EXPECT_THAT(result.output, HasSubstr("ok       FUSE\nok       syncfs\n"));
  EXPECT_THAT(read_text("/proc/self/mounts"), testing::Not(HasSubstr("capfs-probe")));
}

TEST(DoctorTest, NamesAMissingCapabilityAndItsRemedy) {
  if (geteuid() != 0) GTEST_SKIP() << "setpriv needs root";
  const ProgramResult result =
      run_program({"setpriv", "--bounding-set=-sys_ptrace", get_capfs_path(), "doctor"});
  EXPECT_TRUE(has_failed_with(result, kFailureStatus, "checks that a default mount would fail"));
  EXPECT_THAT(result.output, HasSubstr("FAILED   privileges: the daemon lacks CAP_SYS_PTRACE"));
  EXPECT_THAT(result.output, HasSubstr("--allow-stale-end-of-file"));
}

}  // namespace
}  // namespace capfs
