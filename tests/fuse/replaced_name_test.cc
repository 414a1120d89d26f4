// Mount 1 exchanges two names after the kernel of mount 0 has resolved one of them for a removal.

#include <absl/cleanup/cleanup.h>

#include <csignal>
#include <future>

#include "fuse/stress_threads.h"
#include "support/mount_fixture.h"

namespace capfs {
namespace {

// The parameter is true if a rename removes the name.
class ReplacedNameTest : public MountTest, public testing::WithParamInterface<bool> {
 public:
  std::vector<std::string> get_cluster_options() const override { return {"--lease=60s"}; }

  int exchange_names() const {
    return get_errno(renameat2(AT_FDCWD, get_path(1, "a/name").c_str(), AT_FDCWD,
                               get_path(1, "a/other").c_str(), RENAME_EXCHANGE));
  }
  int remove_name(int flags) const {
    const std::string path = get_path(0, "a/name");
    return get_errno(GetParam() ? rename(get_path(0, "a/source").c_str(), path.c_str())
                                : unlinkat(AT_FDCWD, path.c_str(), flags));
  }

  // Returns a descriptor of mount 0, opened before the race, for the inode that ends at "a/other".
  FileDescriptor run_race(int removal_flags) {
    std::array files{open_file(get_path(0, "a/name"), O_RDONLY),
                     open_file(get_path(0, "a/other"), O_RDONLY)};
    // Both changes wait, in this order, for a third mount's capability.
    const std::filesystem::path holder_path = cluster.get_temporary_directory() / "mount";
    const Process holder = spawn_mount(holder_path).value();
    const absl::Cleanup kill_holder = [&] { holder.send_signal(SIGTERM); };
    get_status(holder_path / "a/name");
    holder.send_signal(SIGSTOP);
    auto exchange = std::async([&] { return exchange_names(); });
    EXPECT_EQ(exchange.wait_for(500ms), std::future_status::timeout);
    auto removal = std::async([&] { return remove_name(removal_flags); });
    EXPECT_EQ(removal.wait_for(500ms), std::future_status::timeout);
    holder.send_signal(SIGCONT);
    exchange.wait();
    EXPECT_EQ(removal.get(), 0);
    // This must not refresh the kernel's attributes.
    struct statx status{};
    EXPECT_EQ(get_errno(statx(files[0].get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO,
                              &status)),
              0);
    return std::move(files[status.stx_ino == get_status(get_path(1, "a/other")).st_ino ? 0 : 1]);
  }
};

TEST_P(ReplacedNameTest, OpenDirectoryThatWasMovedAwayStaysUsable) {
  for (const char* name : {"a/name", "a/other", "a/source"})
    std::filesystem::create_directories(get_path(1, name));
  const FileDescriptor directory = run_race(AT_REMOVEDIR);
  write_file(get_path(1, "a/other/file"), "");
  EXPECT_EQ(get_errno(faccessat(directory.get(), "file", F_OK, 0)), 0);
  EXPECT_EQ(get_errno(mkdirat(directory.get(), "child", 0755)), 0);
}

TEST_P(ReplacedNameTest, OpenFileThatWasMovedAwayKeepsItsLink) {
  std::filesystem::create_directory(get_path(1, "a"));
  for (const char* name : {"a/name", "a/other", "a/source"})
    write_file(get_path(1, name), "content");
  const FileDescriptor file = run_race(/*removal_flags=*/0);
  EXPECT_EQ(get_errno(linkat(AT_FDCWD, fmt::format("/proc/self/fd/{}", file.get()).c_str(),
                             AT_FDCWD, get_path(0, "link").c_str(), AT_SYMLINK_FOLLOW)),
            0);
  EXPECT_EQ(get_status(file).st_nlink, 2);
  EXPECT_EQ(read_at(file, 0, 10), "content");
}

// The kernel repeats a call only once.
TEST_P(ReplacedNameTest, RemovalSucceedsDuringContinuousExchanges) {
  std::filesystem::create_directories(get_path(1, "a/other"));
  StressThreads threads;
  threads.add_thread([&] { exchange_names(); });
  threads.run_steps([&] {
    ASSERT_EQ(get_errno(mkdir(get_path(0, GetParam() ? "a/source" : "a/name").c_str(), 0755)), 0);
    ASSERT_EQ(remove_name(AT_REMOVEDIR), 0);
  });
}

INSTANTIATE_TEST_SUITE_P(, ReplacedNameTest, testing::Bool());

}  // namespace
}  // namespace capfs
