#include "cli/cli_test_helpers.h"

namespace capfs {
namespace {

using testing::HasSubstr;

TEST(CommandLineTest, PrintsVersion) {
  const ProgramResult result = run_capfs({"--version"});
  EXPECT_OK(result.check_success());
  EXPECT_THAT(result.output, testing::MatchesRegex("capfs [0-9]+\\.[0-9]+\\.[0-9]+\n"));
}

TEST(CommandLineTest, HelpShowsDefaults) {
  const ProgramResult result = run_capfs({"mount", "--help"});
  EXPECT_OK(result.check_success());
  EXPECT_THAT(result.output, HasSubstr("--cache-size SIZE=10GiB"));
}

TEST(CommandLineTest, InvalidArgumentsNameTheCause) {
  const std::vector<std::pair<std::vector<std::string>, std::string>> cases{
      {{}, "subcommand is required"},
      {{"dev"}, "capfs dev --help"},
      {{"dev", "up"}, "DIR is required"},
      {{"stat"}, "unexpected argument \"stat\""},
      {{"status", "--cluser", "x"}, "unexpected argument \"--cluser\""},
      {{"status", "--cluster", ""}, "--cluster"},
      {{"dev", "up", "x", "--mounts", "-1"}, "--mounts: \"-1\" is not an integer between 0 and"},
      {{"dev", "up", "x", "--shards", "0"}, "--shards: \"0\" is not an integer between 1 and"},
      {{"dev", "up", "x", "--mounts", "2x"}, "--mounts: \"2x\""},
      {{"dev", "up", "x", "--cache-size", "200G"}, "--cache-size: \"200G\" is not a size"},
      {{"dev", "up", "x", "--dirty-memory-size", "1KiB"}, "less than the minimum"},
      {{"dev", "up", "x", "--lease", "10"}, "--lease"},
      {{"bench", "handoff", "--cluster", "x", "--publish", "copy"}, "new|rename|overwrite"},
      {{"bench", "handoff", "--cluster", "x", "--listen", "host"}, "--listen"},
      {{"\xff\n"}, R"(unexpected argument "\xff\x0a")"},
  };
  for (const auto& [arguments, expected_text] : cases) {
    EXPECT_TRUE(has_failed_with(run_capfs(arguments), kUsageStatus, expected_text));
  }
}

TEST(CommandLineTest, MissingClusterFileIsNamed) {
  EXPECT_TRUE(has_failed_with(run_capfs({"status", "--cluster", "/nonexistent/cluster.toml"}),
                              kFailureStatus, "/nonexistent/cluster.toml: No such file"));
}

}  // namespace
}  // namespace capfs
