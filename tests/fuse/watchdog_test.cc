// A daemon that is stopped or killed while the kernel caches its pages.

#include <absl/cleanup/cleanup.h>
#include <linux/capability.h>
#include <sys/resource.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include <csignal>
#include <future>
#include <list>

#include "base/page_counts.h"
#include "base/whole_file.h"
#include "fuse/caller/process_inspection.h"
#include "fuse/stress_threads.h"
#include "support/mount_fixture.h"

namespace capfs {
namespace {

// Mount 0 has a mapped page with the content "old".
class WatchdogTest : public MountTest {
 public:
  std::vector<std::string> get_cluster_options() const override { return {"--lease=3s"}; }

  void SetUp() override {
    MountTest::SetUp();
    write_file(get_path(1), "old" + std::string(kFileSize - 3, '.'));
    reader = open_file(get_path(0), O_RDONLY);
    mapping.emplace(reader, kFileSize);
    ASSERT_EQ(mapping->load(0, 3), "old");
  }

  void overwrite_file() { write_at(open_file(get_path(1), O_WRONLY), 0, "new"); }

  // Without the fsync(), an open on mount 0 could fetch the content during the flush.
  void create_cold_file() {
    const FileDescriptor file = open_file(get_path(1, "cold"), O_WRONLY | O_CREAT);
    write_at(file, 0, std::string(kFileSize, 'c'));
    EXPECT_EQ(get_errno(fsync(file.get())), 0);
  }

  // mincore() sends no request.
  static bool is_page_cached(const Mapping& target, size_t offset = 0) {
    unsigned char residency = 0;
    EXPECT_EQ(get_errno(mincore(target.get_address() + offset, kPageSize, &residency)), 0);
    return (residency & 1) != 0;
  }

  static bool can_limit_dirty_pages() { return eaccess("/sys/class/bdi", W_OK) == 0; }

  static constexpr size_t kFileSize = 4 * kMiB;
  FileDescriptor reader;
  std::optional<Mapping> mapping;
};

TEST_F(WatchdogTest, StoppedDaemonServesNoOldPageAndWorksAgainAfterItContinues) {
  ASSERT_OK(cluster.pause_process("client-0"));
  overwrite_file();
  EXPECT_FALSE(is_page_cached(*mapping));
  auto loaded = std::async([&] { return mapping->load(0, 3); });
  auto sent = std::async([&] { return send_file_at(reader, 0, 3); });
  EXPECT_EQ(loaded.wait_for(200ms), std::future_status::timeout);

  ASSERT_OK(cluster.resume_process("client-0"));
  EXPECT_EQ(loaded.get(), "new");
  EXPECT_EQ(sent.get(), "new");
  write_file(get_path(0, "other"), "content");
  EXPECT_EQ(read_file(get_path(1, "other")), "content");
}

TEST_F(WatchdogTest, StoppedDaemonReportsNoOldEndOfFile) {
  for (const size_t old_size : {kFileSize, kFileSize + 3}) {
    ASSERT_EQ(send_file_at(reader, old_size, 3), "");
    ASSERT_OK(cluster.pause_process("client-0"));
    write_at(open_file(get_path(1), O_WRONLY), old_size, "new");
    auto sent = std::async([&] { return send_file_at(reader, old_size, 3); });
    EXPECT_EQ(sent.wait_for(200ms), std::future_status::timeout);
    ASSERT_OK(cluster.resume_process("client-0"));
    EXPECT_EQ(sent.get(), "new");
  }
  // The watchdog's mark on the file system would slow down every read.
  const std::string directory = fmt::format("/proc/{}/fdinfo", find_watchdog().value().get_id());
  EXPECT_TRUE(wait_until([&] {
    return run_program(
               {"grep", "-rP", "fanotify sdev:.* mask:20000 ignored_mask:(?!20000)", directory})
               .exit_status == 1;
  }));
}

TEST_F(WatchdogTest, EndedDaemonReportsNoOldEndOfFile) {
  size_t old_size = kFileSize;
  for (const auto end_process : {&DevCluster::kill_process, &DevCluster::terminate_process}) {
    const FileDescriptor file = open_file(get_path(0), O_RDONLY);
    ASSERT_EQ(send_file_at(file, old_size, 3), "");
    ASSERT_OK((cluster.*end_process)("client-0"));
    ASSERT_OK(cluster.start_process("client-0"));
    write_at(open_file(get_path(1), O_WRONLY), old_size, "new");
    EXPECT_FALSE(send_file_at(file, old_size, 3)) << "old_size=" << old_size;
    old_size += 3;
  }
}

TEST_F(WatchdogTest, ReadThatWaitsAtTheGateFailsWhenTheDaemonIsKilled) {
  for (const bool kills_watchdog : {false, true}) {
    const FileDescriptor file = open_file(get_path(0), O_RDONLY);
    ASSERT_EQ(send_file_at(file, 3, 1), ".");
    overwrite_file();
    ASSERT_OK(cluster.pause_process("client-0"));
    auto sent = std::async([&] { return send_file_at(file, 0, 3); });
    EXPECT_EQ(sent.wait_for(200ms), std::future_status::timeout);
    if (kills_watchdog) find_watchdog().value().send_signal(SIGKILL);
    ASSERT_OK(cluster.kill_process("client-0"));
    EXPECT_FALSE(sent.get()) << "kills_watchdog=" << kills_watchdog;
    ASSERT_OK(cluster.start_process("client-0"));
  }
}

TEST_F(WatchdogTest, ReadsThatTheStoppedDaemonHasReceivedDoNotBlockTheInvalidation) {
  // The invalidation reaches the locked first page before the cached last page.
  create_cold_file();
  const FileDescriptor cold_file = open_file(get_path(0, "cold"), O_RDONLY);
  const Mapping cold_mapping(cold_file, kFileSize);
  EXPECT_EQ(cold_mapping.load(kFileSize - 1, 1), "c");
  ASSERT_OK(cluster.pause_process("data-0"));
  auto page_read = std::async([&] { return send_file_at(cold_file, 0, 1); });
  EXPECT_EQ(page_read.wait_for(300ms), std::future_status::timeout);
  ASSERT_OK(cluster.pause_process("client-0"));
  ASSERT_OK(cluster.resume_process("data-0"));
  auto queued_read = std::async([&] { return read_at(reader, 0, 3); });

  overwrite_file();
  EXPECT_FALSE(is_page_cached(cold_mapping, kFileSize - kPageSize));
  ASSERT_OK(cluster.resume_process("client-0"));
  const ReadOutcome page_data = page_read.get();
  EXPECT_TRUE(page_data == "c" || page_data == tl::unexpected(EIO));
  EXPECT_EQ(queued_read.get(), "new");
  EXPECT_EQ(send_file_at(cold_file, 0, 1), "c");
  EXPECT_EQ(mapping->load(0, 3), "new");
}

TEST_F(WatchdogTest, ChangesThatTheWatchdogHasFailedTakeNoEffectLater) {
  const std::vector<std::function<int64_t(int)>> changes = {
      [](int descriptor) { return pwrite(descriptor, "old", 3, 0); },
      [](int descriptor) { return ftruncate(descriptor, 1); },
      [](int descriptor) { return fallocate(descriptor, FALLOC_FL_ZERO_RANGE, 0, 3); }};
  std::vector<FileDescriptor> stopped_files;
  std::vector<FileDescriptor> running_files;
  for (size_t index = 0; index < changes.size(); ++index) {
    running_files.push_back(open_file(get_path(1, std::to_string(index)), O_RDWR | O_CREAT));
    stopped_files.push_back(open_file(get_path(0, std::to_string(index)), O_WRONLY));
  }
  create_cold_file();
  const FileDescriptor cold_file = open_file(get_path(0, "cold"), O_RDONLY);

  // The changes wait for the other mount's flush, and the page read blocks the invalidation.
  ASSERT_OK(cluster.pause_process("data-0"));
  std::vector<std::future<int>> error_numbers;
  for (size_t index = 0; index < changes.size(); ++index) {
    write_at(running_files[index], 0, "new" + std::string(kMiB, 'x'));
    error_numbers.push_back(
        std::async([&, index] { return get_errno(changes[index](stopped_files[index].get())); }));
  }
  auto blocking_read = std::async([&] { return send_file_at(cold_file, 0, 1); });
  EXPECT_EQ(blocking_read.wait_for(1s), std::future_status::timeout);
  ASSERT_OK(cluster.pause_process("client-0"));
  for (const auto& error_number : error_numbers) {
    EXPECT_EQ(error_number.wait_for(10s), std::future_status::ready);
  }
  for (const char* name : {"data-0", "client-0"}) ASSERT_OK(cluster.resume_process(name));
  for (size_t index = 0; index < changes.size(); ++index) {
    EXPECT_EQ(error_numbers[index].get(), EIO);
    write_at(stopped_files[index], 3, "!");
    EXPECT_EQ(read_at(running_files[index], 0, 4), "new!") << "index=" << index;
  }
  const ReadOutcome outcome = blocking_read.get();
  if (outcome != "c") EXPECT_EQ(outcome, tl::unexpected(EIO));
}

TEST_F(WatchdogTest, FailedChangesOfNamesAndAttributesTakeNoEffectLater) {
  const std::vector<std::function<int(int)>> changes = {
      [](int directory) {
        return FileDescriptor(openat(directory, "new", O_CREAT | O_WRONLY, 0644)).get();
      },
      [](int directory) { return mkdirat(directory, "new", 0755); },
      [](int directory) { return symlinkat("file", directory, "new"); },
      [](int directory) { return linkat(directory, "file", directory, "new", 0); },
      [](int directory) { return renameat(directory, "file", directory, "new"); },
      [](int directory) { return unlinkat(directory, "file", 0); },
      [](int directory) { return fchmod(directory, 0700); },
      [](int directory) { return fsetxattr(directory, "user.name", "", 0, 0); }};
  const std::filesystem::path holder_path = cluster.get_temporary_directory() / "mount";
  const Result<Process> holder = spawn_mount(holder_path);
  ASSERT_OK(holder);
  const absl::Cleanup kill_holder = [&] { holder->send_signal(SIGKILL); };
  const auto get_change_time = [&](size_t index) {
    const timespec time = get_status(get_path(1, std::to_string(index))).st_ctim;
    return std::pair(time.tv_sec, time.tv_nsec);
  };
  std::vector<FileDescriptor> directories;
  for (size_t index = 0; index < changes.size(); ++index) {
    const std::string name = std::to_string(index);
    std::filesystem::create_directory(holder_path / name);
    std::filesystem::create_symlink("target", holder_path / name / "file");
    get_status(holder_path / name);
    directories.push_back(open_file(get_path(0, name), O_RDONLY));
  }
  create_cold_file();
  const FileDescriptor cold_file = open_file(get_path(0, "cold"), O_RDONLY);
  const Mapping cold_mapping(cold_file, kFileSize);
  const auto has_last_page = [&] { return is_page_cached(cold_mapping, kFileSize - kPageSize); };
  ASSERT_EQ(send_file_at(cold_file, kFileSize - 1, 1), "c");
  ASSERT_TRUE(has_last_page());

  // The page read blocks the invalidation. The changes wait for the third mount's capabilities, and
  // the stopped server evicts nobody.
  ASSERT_OK(cluster.pause_process("data-0"));
  auto blocking_read = std::async([&] { return send_file_at(cold_file, 0, 1); });
  EXPECT_EQ(blocking_read.wait_for(300ms), std::future_status::timeout);
  holder->send_signal(SIGSTOP);
  std::vector<std::future<int>> error_numbers;
  error_numbers.reserve(changes.size());
  for (size_t index = 0; index < changes.size(); ++index) {
    error_numbers.push_back(
        std::async([&, index] { return get_errno(changes[index](directories[index].get())); }));
  }
  EXPECT_EQ(blocking_read.wait_for(500ms), std::future_status::timeout);
  for (const char* name : {"metadata-0", "client-0"}) ASSERT_OK(cluster.pause_process(name));
  // The invalidation gets there only after the watchdog has taken over the requests, and failed the
  // read-ahead. The kernel repeats that READ, which waits for the daemon if it comes too late to
  // block the invalidation.
  EXPECT_TRUE(wait_until([&] { return !has_last_page(); }, 20s));
  blocking_read.wait_for(50ms);
  for (const char* name : {"data-0", "metadata-0", "client-0"})
    ASSERT_OK(cluster.resume_process(name));
  for (const auto& error_number : error_numbers) error_number.wait();
  // A change may have taken effect before its call returned.
  std::vector<std::pair<time_t, int64_t>> expected_times(changes.size());
  for (size_t index = 0; index < changes.size(); ++index)
    expected_times[index] = get_change_time(index);
  holder->send_signal(SIGCONT);
  for (size_t index = 0; index < changes.size(); ++index)
    get_status(holder_path / std::to_string(index));
  std::this_thread::sleep_for(500ms);
  for (size_t index = 0; index < changes.size(); ++index) {
    EXPECT_EQ(get_change_time(index), expected_times[index])
        << "index=" << index << " errno=" << error_numbers[index].get();
  }
  const ReadOutcome outcome = blocking_read.get();
  if (outcome != "c") EXPECT_EQ(outcome, tl::unexpected(EIO));
}

TEST_F(WatchdogTest, DaemonThatIsStoppedUnderLoadServesNoOldPage) {
  const FileDescriptor writer = open_file(get_path(1), O_WRONLY);
  std::atomic<char> written_version = '.';
  StressThreads threads;
  for (int index = 0; index < 6; ++index) {
    threads.add_thread([&, index] {
      const char min_version = written_version;
      const size_t offset = 3 + generate_random(kFileSize - 3);
      if (index == 0) posix_fadvise(reader.get(), offset, 256 * kKiB, POSIX_FADV_DONTNEED);
      // A blocked page fault could hold the lock that this process needs to allocate memory.
      const ReadOutcome data = send_file_at(reader, offset, 1);
      ASSERT_TRUE(!data || data->at(0) >= min_version);
    });
  }
  const auto write_next_version = [&] {
    write_at(writer, 0, std::string(kFileSize, written_version + 1));
    ++written_version;
  };
  for (int pause_count = 0; pause_count < 2; ++pause_count) {
    write_next_version();
    EXPECT_EQ(read_at(reader, 0, 1), std::string(1, written_version));
    ASSERT_OK(cluster.pause_process("client-0"));
    write_next_version();
    std::this_thread::sleep_for(100ms);
    ASSERT_OK(cluster.resume_process("client-0"));
    EXPECT_EQ(mapping->load(0, 1), std::string(1, written_version));
  }
}

TEST_F(WatchdogTest, DirtyPageOfStoppedDaemonIsReportedAsLost) {
  const FileDescriptor writer = open_file(get_path(0), O_RDWR);
  const Mapping writable_mapping(writer, kPageSize, PROT_READ | PROT_WRITE);
  ASSERT_TRUE(writable_mapping.store(0, "new"));
  ASSERT_OK(cluster.pause_process("client-0"));
  EXPECT_EQ(read_file(get_path(1)), tl::unexpected(EIO));
  ASSERT_OK(cluster.resume_process("client-0"));
  EXPECT_EQ(get_errno(fsync(writer.get())), EIO);
  EXPECT_EQ(writable_mapping.load(0, 3), tl::unexpected(EFAULT));
}

TEST_F(WatchdogTest, DirtyPageSurvivesIfTheDaemonContinuesWithinItsLease) {
  const FileDescriptor writer = open_file(get_path(0), O_RDWR);
  const Mapping writable_mapping(writer, kPageSize, PROT_READ | PROT_WRITE);
  ASSERT_TRUE(writable_mapping.store(0, "new"));
  ASSERT_OK(cluster.pause_process("client-0"));
  EXPECT_TRUE(wait_until([&] { return !is_page_cached(writable_mapping); }));
  ASSERT_OK(cluster.resume_process("client-0"));
  EXPECT_EQ(read_at(reader, 0, 3), "new");
  EXPECT_EQ(read_at(open_file(get_path(1), O_RDONLY), 0, 3), "new");
}

TEST_F(WatchdogTest, KilledDaemonServesNoPageAndRestartReplacesTheDeadMount) {
  const Result<Process> watchdog = find_watchdog();
  ASSERT_OK(watchdog);
  ASSERT_OK(cluster.restart_process("client-0"));
  overwrite_file();
  EXPECT_EQ(mapping->load(0, 3), tl::unexpected(EFAULT));
  EXPECT_FALSE(send_file_at(reader, 0, 3));
  EXPECT_TRUE(watchdog->wait_for_exit(60s));
  EXPECT_EQ(read_at(open_file(get_path(0), O_RDONLY), 0, 3), "new");
}

TEST_F(WatchdogTest, DaemonThatIsKilledDuringInvalidationsExits) {
  const FileDescriptor writer = open_file(get_path(1), O_WRONLY);
  StressThreads threads;
  for (int index = 0; index < 8; ++index) {
    threads.add_thread([&] { std::ignore = mapping->load(generate_random(kFileSize), 1); });
  }
  threads.add_thread([&] { write_at(writer, 0, "new"); });
  ASSERT_TRUE(wait_until(
      [&] { return cluster.get_client_metric(0, "capfs_fuse_page_invalidations_total") > 50; }));
  ASSERT_OK(cluster.kill_process("client-0"));
  overwrite_file();
  EXPECT_EQ(mapping->load(0, 3), tl::unexpected(EFAULT));
}

TEST_F(WatchdogTest, LapsedLeaseInvalidatesPagesAndFailsNoRequest) {
  ASSERT_OK(cluster.kill_process("metadata-0"));
  EXPECT_TRUE(wait_until([&] { return !is_page_cached(*mapping); }));
  auto loaded = std::async([&] { return mapping->load(0, 3); });
  EXPECT_EQ(loaded.wait_for(2s), std::future_status::timeout);
  ASSERT_OK(cluster.start_process("metadata-0"));
  EXPECT_EQ(loaded.get(), "old");
}

TEST_F(WatchdogTest, DaemonUnmountsIfItsWatchdogDies) {
  const Result<Process> watchdog = find_watchdog();
  ASSERT_OK(watchdog);
  watchdog->send_signal(SIGKILL);
  EXPECT_TRUE(wait_until([&] { return !cluster.get_process_id("client-0"); }));
  EXPECT_EQ(mapping->load(0, 3), tl::unexpected(EFAULT));
}

TEST_F(WatchdogTest, StoresAreThrottledOnlyUntilTheLeaseIsRenewed) {
  if (!can_limit_dirty_pages()) GTEST_SKIP() << "requires a writable /sys/class/bdi";
  struct stat status{};
  ASSERT_EQ(get_errno(fstat(reader.get(), &status)), 0);
  const std::string path = fmt::format("/sys/class/bdi/{}:{}-fuseblk/max_ratio_fine",
                                       major(status.st_dev), minor(status.st_dev));
  const auto is_throttled = [&] { return read_whole_file(path).value() == "1\n"; };
  ASSERT_OK(cluster.pause_process("client-0"));
  EXPECT_TRUE(wait_until([&] { return !is_page_cached(*mapping) && is_throttled(); }));
  ASSERT_OK(cluster.resume_process("client-0"));
  EXPECT_TRUE(wait_until([&] { return !is_throttled(); }));
}

TEST_F(WatchdogTest, WatchdogAndLeaseRenewalHaveHigherPriorityThanJobs) {
  if (!fuse::has_process_capability(CAP_SYS_NICE)) GTEST_SKIP() << "requires CAP_SYS_NICE";
  const pid_t daemon_id = cluster.get_process_id("client-0").value();
  const auto get_niceness = [](pid_t id) { return getpriority(PRIO_PROCESS, id); };
  EXPECT_EQ(get_niceness(find_watchdog().value().get_id()), PRIO_MIN);
  std::multimap<std::string, int> nicenesses;
  // A new thread has the name of its creator until it has set its own.
  ASSERT_TRUE(wait_until([&] {
    nicenesses.clear();
    for (const auto& thread :
         std::filesystem::directory_iterator(fmt::format("/proc/{}/task", daemon_id))) {
      nicenesses.emplace(read_whole_file(thread.path() / "comm").value_or(""),
                         get_niceness(std::stoi(thread.path().filename())));
    }
    return nicenesses.count("client\n") == 1 && nicenesses.contains("fuse-request\n");
  }));
  EXPECT_EQ(nicenesses.find("client\n")->second, std::max(get_niceness(daemon_id) - 10, PRIO_MIN));
  EXPECT_EQ(nicenesses.find("fuse-request\n")->second, get_niceness(daemon_id));
}

TEST_F(WatchdogTest, KernelHoldsNoMorePagesThanFitTheLeaseMargin) {
  constexpr size_t kLargeSize = kGiB;
  constexpr size_t kMaxCachedSize = 610 * kMiB;
  ASSERT_EQ(get_errno(truncate(get_path(0).c_str(), kLargeSize)), 0);
  const Mapping large_mapping(open_file(get_path(0), O_RDONLY), kLargeSize);
  for (size_t offset = kFileSize; offset < kLargeSize; offset += kPageSize) {
    ASSERT_EQ(large_mapping.load(offset, 1), std::string(1, '\0'));
  }
  std::vector<unsigned char> residency(kLargeSize / kPageSize);
  ASSERT_EQ(get_errno(mincore(large_mapping.get_address(), kLargeSize, residency.data())), 0);
  EXPECT_LE(std::ranges::count(residency, 1) * kPageSize, kMaxCachedSize);
}

// An eviction could remove the pages that another job's direct read has pinned.
TEST_F(WatchdogTest, SmallWritableMappingsDoNotFillThePageBudget) {
  constexpr int kFileCount = 200;
  std::list<Mapping> mappings;
  for (int index = 0; index < kFileCount; ++index) {
    const FileDescriptor file = open_file(get_path(0, std::to_string(index)), O_RDWR | O_CREAT);
    ASSERT_EQ(get_errno(ftruncate(file.get(), kPageSize)), 0);
    mappings.emplace_back(file, kPageSize, PROT_READ | PROT_WRITE);
  }
  EXPECT_TRUE(wait_until([&] {
    for (const Mapping& target : mappings) EXPECT_TRUE(target.store(0, "new"));
    return std::ranges::all_of(mappings,
                               [](const Mapping& target) { return is_page_cached(target); });
  }));
}

TEST_F(WatchdogTest, KernelHoldsNoMoreWritableOrDirtyPagesThanFitTheLeaseMargin) {
  if (!can_limit_dirty_pages()) GTEST_SKIP() << "requires a writable /sys/class/bdi";
  constexpr size_t kLargeSize = 400 * kMiB;
  constexpr size_t kMaxCachedSize = 310 * kMiB;
  // The limit is 12 MiB, and the kernel's counters are inexact.
  constexpr size_t kMaxDirtySize = 48 * kMiB;
  const FileDescriptor file = open_file(get_path(0, "large"), O_RDWR | O_CREAT);
  ASSERT_EQ(get_errno(ftruncate(file.get(), kLargeSize)), 0);
  const Mapping large_mapping(file, kLargeSize, PROT_READ | PROT_WRITE);
  const std::string block(kMiB, 'x');
  for (size_t offset = 0; offset < kLargeSize; offset += block.size()) {
    ASSERT_TRUE(large_mapping.store(offset, block));
    const PageCounts pages = read_page_counts(file.get(), 0, 0).value();
    ASSERT_LE(pages.cached_count * kPageSize, kMaxCachedSize);
    ASSERT_LE(pages.dirty_count * kPageSize, kMaxDirtySize);
  }
}

}  // namespace
}  // namespace capfs
