#include "base/log.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <string>

namespace capfs {
namespace {

// Logs more than the pipe and the backlog hold, and only then reads the pipe. SIGALRM ends a
// process that blocks.
[[noreturn]] void log_to_full_pipe() {
  alarm(120);
  std::array<int, 2> pipe_ends{};
  if (pipe(pipe_ends.data()) != 0 || dup2(pipe_ends[1], STDERR_FILENO) < 0) _exit(2);
  initialize_log();
  for (int index = 0; index < 4000; ++index) spdlog::error("index={} {:1000}", index, "");

  std::string text;
  std::array<char, 1 << 16> buffer{};
  while (text.find("log lines, because stderr was blocked") == std::string::npos) {
    spdlog::error("another line");
    text.append(buffer.data(), read(pipe_ends[0], buffer.data(), buffer.size()));
  }
  _exit(text.find("index=0 ") < text.find("index=1 ") ? 0 : 1);
}

TEST(LogTest, BlockedStderrDropsLinesAndBlocksNoCaller) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(log_to_full_pipe(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace capfs
