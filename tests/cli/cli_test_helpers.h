#pragma once

#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "support/dev_cluster.h"

namespace capfs {

inline constexpr int kFailureStatus = 1;
inline constexpr int kUsageStatus = 2;

inline testing::AssertionResult has_failed_with(const ProgramResult& result, int expected_status,
                                                const std::string& expected_text) {
  if (result.exit_status == expected_status &&
      result.error_output.find(expected_text) != std::string::npos) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure()
         << "expected exit status " << expected_status << " and \"" << expected_text << "\", got "
         << result.exit_status << " and: " << result.error_output;
}

// Neither syncs nor renames.
inline void write_text(const std::filesystem::path& path, const std::string& text) {
  std::ofstream stream(path);
  stream << text;
  stream.close();
  EXPECT_FALSE(stream.fail()) << path;
}

inline std::string read_text(const std::filesystem::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

// Counts the mounts on `directory` and below it.
inline size_t count_mounts(const std::filesystem::path& directory, bool includes_guards = false) {
  std::ifstream table("/proc/self/mounts");
  size_t mount_count = 0;
  for (std::string line; std::getline(table, line);) {
    if (!includes_guards && line.starts_with("unmounted-capfs ")) continue;
    if (line.find(" " + directory.native()) != std::string::npos) ++mount_count;
  }
  return mount_count;
}

// Counts the capfs processes, watchdogs included, that have `directory` in an argument.
inline size_t count_processes(const std::filesystem::path& directory) {
  const std::filesystem::path program = std::filesystem::canonical(get_capfs_path());
  size_t process_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    // First the program: reading the arguments of an unrelated process that hangs can block.
    std::error_code ignored_error;
    if (std::filesystem::read_symlink(entry.path() / "exe", ignored_error) == program &&
        read_text(entry.path() / "cmdline").find(directory.native()) != std::string::npos) {
      ++process_count;
    }
  }
  return process_count;
}

inline void expect_nothing_running(const std::filesystem::path& directory) {
  EXPECT_EQ(count_mounts(directory, /*includes_guards=*/true), 0);
  EXPECT_TRUE(wait_until([&] { return count_processes(directory) == 0; }));
}

}  // namespace capfs
