// A daemon whose descriptor limit is below the numbers of cached names, open files and readers.

#include <absl/cleanup/cleanup.h>

#include <csignal>
#include <thread>

#include "support/mount_fixture.h"

namespace capfs {
namespace {

using DescriptorLimitTest = MountTest;

TEST_F(DescriptorLimitTest, ServesMoreWaitingReadersThanItHasDescriptors) {
  if (geteuid() != 0) GTEST_SKIP() << "requires root";
  constexpr size_t kFileCount = 200;
  const std::filesystem::path mount_point = cluster.get_temporary_directory() / "mount";
  const Result<Process> daemon = spawn_mount(mount_point, {"prlimit", "--nofile=384"});
  ASSERT_OK(daemon);
  std::vector<FileDescriptor> files;
  for (size_t index = 0; index < kFileCount; ++index)
    write_file(get_path(1, std::to_string(index)), "a");
  for (size_t index = 0; index < kFileCount; ++index) {
    const std::string name = std::to_string(index);
    for (int lookup_count = 0; lookup_count < 3; ++lookup_count) get_status(mount_point / name);
    files.push_back(open_file(mount_point / name, O_RDONLY));
    ASSERT_EQ(send_file_at(files.back(), 0, 10), "a");
    write_at(open_file(get_path(1, name), O_WRONLY), 1, "b");
  }

  std::atomic<size_t> finished_count = 0;
  std::vector<std::jthread> readers;
  readers.reserve(kFileCount);
  const absl::Cleanup kill_daemon = [&] { daemon->send_signal(SIGKILL); };
  // Each reader waits at the read gate for the writer.
  ASSERT_OK(cluster.pause_process("client-1"));
  for (const FileDescriptor& file : files) {
    readers.emplace_back([&] {
      EXPECT_EQ(send_file_at(file, 1, 10), "b");
      ++finished_count;
    });
  }
  std::this_thread::sleep_for(500ms);
  ASSERT_OK(cluster.resume_process("client-1"));
  EXPECT_TRUE(wait_until([&] { return finished_count == kFileCount; }));
}

}  // namespace
}  // namespace capfs
