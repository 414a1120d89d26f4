// top, inspect and cache.

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>

#include <future>

#include "base/text.h"
#include "cli/cli_test_helpers.h"
#include "fuse/mount/mount_point.h"

namespace capfs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

// Quotes, markup, a newline, a terminal escape sequence and invalid UTF-8.
constexpr const char* kRawName = "a\"<b>\n\x1b[2J\xff";
constexpr const char* kEscapedName = R"(a\x22<b>\x0a\x1b[2J\xff)";

void expect_printable(const std::string& text) {
  EXPECT_TRUE(std::ranges::all_of(text, [](char byte) {
    return byte == '\n' || (byte >= ' ' && byte <= '~');
  })) << escape_bytes(text);
}

class InspectionCommandsTest : public DevClusterTest {
 public:
  ProgramResult run_command(std::vector<std::string> arguments) const {
    arguments.insert(arguments.end(), {"--cluster", cluster.get_cluster_file()});
    ProgramResult result = run_capfs(arguments);
    expect_printable(result.output + result.error_output);
    return result;
  }

  bool wait_for_output(const std::vector<std::string>& arguments, const std::string& text) const {
    std::string output;
    const bool is_found = wait_until([&] {
      output = run_command(arguments).output;
      return output.find(text) != std::string::npos;
    });
    EXPECT_THAT(output, HasSubstr(text));
    return is_found;
  }

  nlohmann::json read_json(std::vector<std::string> arguments) const {
    arguments.emplace_back("--json");
    ProgramResult result;
    EXPECT_TRUE(wait_until([&] { return (result = run_command(arguments)).exit_status == 0; }));
    return nlohmann::json::parse(result.output);
  }
};

TEST_F(InspectionCommandsTest, InspectNeitherFlushesNorUsesTheMount) {
  ASSERT_OK(cluster.start({"--write-back-delay=1h", "--lease=30s"}));
  write_text(cluster.get_mount_path(0) / "stored", std::string(2 * kMiB, 'x'));
  std::ofstream writer(cluster.get_mount_path(0) / "open");
  writer << "buffered" << std::flush;
  EXPECT_TRUE(wait_for_output({"inspect", "/stored"}, "data-1 (up)"));

  const fs::path link = cluster.get_temporary_directory() / "link";
  fs::create_directory_symlink(cluster.get_mount_path(1), link);
  EXPECT_TRUE(fs::is_directory(link));
  ASSERT_OK(cluster.pause_process("client-1"));
  EXPECT_TRUE(wait_for_output({"inspect", link / "open"}, "It buffers 8 bytes"));
  ASSERT_OK(cluster.resume_process("client-1"));
  const nlohmann::json report = read_json({"inspect", "/open"});
  EXPECT_EQ(report.at("size_bytes"), 0);
  EXPECT_EQ(report.at("holder_count"), 1);
  EXPECT_EQ(report.at("holders").at(0).at("client"), "client-0");
  EXPECT_EQ(run_command({"inspect", "/absent"}).exit_status, kFailureStatus);
  EXPECT_TRUE(has_failed_with(run_command({"top", "--interval=4s"}), kFailureStatus, "at most 3s"));
}

TEST_F(InspectionCommandsTest, NamesStayTextInReportsAndLogs) {
  ASSERT_OK(cluster.start({"--mounts=1"}));
  const fs::path mount_point = cluster.get_temporary_directory() / "mount";
  fs::create_directory(mount_point);
  auto mount = std::async(std::launch::async, [&] {
    return run_capfs(add_namespace_option(
        {"mount", mount_point, "--cluster", cluster.get_cluster_file(), "--name", kRawName,
         "--cache-directory", cluster.get_temporary_directory() / kRawName}));
  });
  const absl::Cleanup unmount = [&] {
    EXPECT_OK(fuse::detach_mount(fuse::open_mount_point(mount_point), mount_point));
    expect_printable(mount.get().error_output);
  };
  ASSERT_TRUE(wait_until([&] { return fuse::has_capfs_mount(mount_point); }));

  const fs::path file = fs::path(kRawName) / kRawName;
  const std::string escaped_path = fmt::format("/{0}/{0}", kEscapedName);
  fs::create_directory(mount_point / kRawName);
  write_text(mount_point / file, "content");
  std::future<int> waiter;
  const FileDescriptor holder(open((mount_point / file).c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(flock(holder.get(), LOCK_EX), 0);
  waiter = std::async(std::launch::async, [&] {
    const FileDescriptor descriptor(
        open((cluster.get_mount_path(0) / file).c_str(), O_RDONLY | O_CLOEXEC));
    return flock(descriptor.get(), LOCK_EX);
  });

  const std::string reason = fmt::format("for {} to unlock", kEscapedName);
  EXPECT_TRUE(wait_for_output({"inspect", mount_point / file}, reason));
  EXPECT_TRUE(wait_for_output({"inspect", "/" / file}, fmt::format("Process {} of", getpid())));
  EXPECT_TRUE(wait_for_output({"top", "--interval=100ms"}, escaped_path + ": 1 waiting request"));
  EXPECT_EQ(read_json({"top", "--interval=100ms"}).at("waits").at(0).at("reason"), reason);
  const nlohmann::json report = read_json({"inspect", "/" / file});
  EXPECT_EQ(report.at("path"), escaped_path);
  EXPECT_EQ(report.at("locks").at(0).at("client"), kEscapedName);
  EXPECT_TRUE(has_failed_with(run_command({"inspect", "/" / file / kRawName}), kFailureStatus,
                              kEscapedName));

  EXPECT_OK(run_command({"client", "evict", kRawName}).check_success());
  EXPECT_EQ(waiter.get(), 0);
  std::string logs;
  for (const char* name : {"metadata-0", "metadata-1", "metadata-2", "client-0"}) {
    logs += cluster.read_log(name);
  }
  EXPECT_THAT(logs, HasSubstr(kEscapedName));
  expect_printable(logs);
}

TEST_F(InspectionCommandsTest, LocalPathsStayTextInErrors) {
  const fs::path path = cluster.get_temporary_directory() / kRawName;
  for (const bool is_present : {false, true}) {
    if (is_present) write_text(path, "no TOML");
    EXPECT_TRUE(
        has_failed_with(run_capfs({"status", "--cluster", path}), kFailureStatus, kEscapedName));
  }
}

TEST_F(InspectionCommandsTest, CacheCommandsWorkOnAMountAndOnAnIdleDirectory) {
  ASSERT_OK(cluster.start({"--wait-on-close"}));
  std::string content;
  for (int index = 0; content.size() < 3 * kMiB; ++index) content += std::to_string(index);
  write_text(cluster.get_mount_path(0) / "file", content);
  const fs::path mount = cluster.get_mount_path(1);
  const fs::path directory = cluster.get_state_directory("client-1");
  const auto run_cache = [](const std::string& command, const fs::path& path) {
    const ProgramResult result = run_capfs({"cache", command, path, "--json"});
    EXPECT_OK(result.check_success());
    return nlohmann::json::parse(result.output);
  };
  const auto fill_cache = [&] {
    EXPECT_OK(run_capfs({"warm", mount}).check_success());
    EXPECT_TRUE(wait_until([&] { return run_cache("verify", mount).at("verified_bytes") > kMiB; }));
  };
  fill_cache();
  EXPECT_GT(run_cache("stats", mount).at("disk_bytes"), kMiB);
  EXPECT_TRUE(has_failed_with(run_capfs({"cache", "clear", directory}), kFailureStatus, "in use"));
  EXPECT_GT(run_cache("clear", mount).at("removed_bytes"), kMiB);
  EXPECT_TRUE(read_text(mount / "file") == content);
  fill_cache();

  ASSERT_OK(cluster.terminate_process("client-1"));
  ASSERT_TRUE(
      wait_until([&] { return run_capfs({"cache", "verify", directory}).exit_status == 0; }));
  for (const auto& entry : fs::directory_iterator(directory / "cache")) {
    if (entry.path().extension() == ".data") std::fstream(entry.path()) << "damage";
  }
  EXPECT_TRUE(
      has_failed_with(run_capfs({"cache", "verify", directory}), kFailureStatus, "damaged"));
  EXPECT_GT(run_cache("clear", directory).at("removed_bytes"), kMiB);
  EXPECT_EQ(run_cache("stats", directory).at("disk_bytes"), 0);
  EXPECT_TRUE(has_failed_with(run_capfs({"cache", "clear", cluster.get_temporary_directory()}),
                              kFailureStatus, "nor a cache directory"));
}

}  // namespace
}  // namespace capfs
