// Descriptors of page-cacheable files, whose read() uses the kernel's page cache. Mount 0 reads.

#include <sys/file.h>
#include <sys/prctl.h>

#include <csignal>

#include "acceptance/acceptance_fixture.h"
#include "base/thread_pool.h"
#include "fuse/stress_threads.h"
#include "support/run_program.h"

namespace capfs {
namespace {

// Not a multiple of the page size, so the last page has padding.
constexpr size_t kFileSize = (256 * kKiB) + 100;
constexpr size_t kLargeFileSize = 33 * kMiB;

class PageCacheableFileTest : public MountTest {
 public:
  // Waits for the commit, after which any descriptor is that of a page-cacheable file.
  void save_file(size_t client_index, const std::string& content,
                 const std::string& name = "file") {
    const FileDescriptor file = open_file(get_path(client_index, name), O_WRONLY | O_CREAT);
    write_at(file, 0, content);
    ASSERT_EQ(get_errno(fsync(file.get())), 0);
  }

  // mincore() sends no request. The mapping comes first, because that of a direct_io descriptor
  // drops the pages.
  static bool uses_page_cache(const FileDescriptor& file) {
    const Mapping mapping(file, kPageSize);
    EXPECT_TRUE(read_at(file, 0, 1));
    unsigned char residency = 0;
    EXPECT_EQ(get_errno(mincore(mapping.get_address(), kPageSize, &residency)), 0);
    return (residency & 1) != 0;
  }

  static size_t count_cached_pages(const FileDescriptor& file, size_t size) {
    const Mapping mapping(file, size);
    std::vector<unsigned char> residency(divide_rounding_up(size, kPageSize));
    EXPECT_EQ(get_errno(mincore(mapping.get_address(), size, residency.data())), 0);
    return std::ranges::count_if(residency, [](unsigned char flags) { return (flags & 1) != 0; });
  }

  static void read_sequentially(const FileDescriptor& file, size_t size, size_t call_size) {
    for (size_t offset = 0; offset < size; offset += call_size) {
      ASSERT_TRUE(read_at(file, offset, call_size));
    }
  }

  // Returns its path on mount 0.
  std::string create_sparse_file(const std::string& name, size_t size = kLargeFileSize) const {
    write_at(open_file(get_path(1, name), O_WRONLY | O_CREAT), size - 1, "x");
    return get_path(0, name);
  }

  // Reads new files until mount 0 predicts calls of `call_size` from this program.
  void establish_call_size(size_t call_size) {
    ASSERT_TRUE(wait_until([&] {
      const FileDescriptor file =
          open_file(create_sparse_file(fmt::format("sample-{}", ++sample_count)), O_RDONLY);
      if (uses_page_cache(file) == (call_size < kMiB)) return true;
      read_sequentially(file, kLargeFileSize, call_size);
      return false;
    }));
  }

  double get_request_count() const {
    return cluster.get_client_metric(0, "capfs_fuse_requests_total");
  }

  FileDescriptor open_page_cacheable_file() const {
    FileDescriptor file;
    // A lapse of the lease drops the pages.
    EXPECT_TRUE(wait_until([&] {
      file = open_file(get_path(0), O_RDONLY);
      return uses_page_cache(file);
    }));
    return file;
  }

  size_t sample_count = 0;
};

class PageCacheableWriterTest : public PageCacheableFileTest,
                                public testing::WithParamInterface<size_t> {};

TEST_P(PageCacheableWriterTest, DescriptorFollowsOverwritesAndSizeChanges) {
  save_file(1, std::string(kFileSize, 'a'));
  const FileDescriptor reader = open_page_cacheable_file();
  const FileDescriptor writer = open_file(get_path(GetParam()), O_WRONLY);
  write_at(writer, 0, "b");
  EXPECT_EQ(read_at(reader, 0, 2), "ba");
  EXPECT_EQ(read_at(reader, kFileSize, 1), "");
  write_at(writer, kFileSize, "c");
  EXPECT_EQ(read_at(reader, kFileSize, 1), "c");
  EXPECT_EQ(read_at(reader, 0, 1), "b");
  EXPECT_EQ(get_status(reader).st_size, kFileSize + 1);
  EXPECT_EQ(read_at(open_file(get_path(0), O_RDONLY), kFileSize - 1, 10), "ac");
  ASSERT_EQ(get_errno(ftruncate(writer.get(), 2)), 0);
  EXPECT_EQ(read_at(reader, 0, kFileSize), "ba");
}

TEST_P(PageCacheableWriterTest, DescriptorThatHasReadNothingNeverReportsOldEndOfFile) {
  save_file(1, std::string(kFileSize, 'a'));
  const FileDescriptor reader = open_file(get_path(0), O_RDONLY);
  write_at(open_file(get_path(GetParam()), O_WRONLY), kFileSize, "b");
  EXPECT_EQ(read_at(reader, kFileSize, 1), "b");
}

TEST_P(PageCacheableWriterTest, ReadsDuringOverwritesReturnNoOldBytes) {
  save_file(1, std::string(kFileSize, '\0'));
  const FileDescriptor reader = open_page_cacheable_file();
  const FileDescriptor writer = open_file(get_path(GetParam()), O_WRONLY);
  std::atomic<uint64_t> written_version = 0;
  const auto check_version = [&] {
    const uint64_t min_version = written_version;
    uint64_t version = 0;
    ASSERT_EQ(pread(reader.get(), &version, sizeof(version),
                    generate_random(kFileSize / kPageSize) * kPageSize),
              sizeof(version));
    ASSERT_GE(version, min_version);
  };
  StressThreads threads;
  for (int index = 0; index < 3; ++index) {
    threads.add_thread(check_version);
    threads.add_starved_thread(check_version);
  }
  threads.run_steps([&] {
    const std::vector<uint64_t> words(kFileSize / sizeof(uint64_t), written_version + 1);
    write_at(writer, 0,
             {reinterpret_cast<const char*>(words.data()), std::span(words).size_bytes()});
    ++written_version;
    std::this_thread::sleep_for(1us * generate_random(2000));
  });
}

TEST_P(PageCacheableWriterTest, RepeatedlyOpenedSmallFileUsesPagesAndFollowsChanges) {
  save_file(1, "small");
  const FileDescriptor reader = open_page_cacheable_file();
  write_at(open_file(get_path(GetParam()), O_WRONLY), 2, "oother");
  EXPECT_EQ(read_at(reader, 0, 100), "smoother");
  EXPECT_EQ(read_at(open_file(get_path(0), O_RDONLY), 0, 100), "smoother");
}

INSTANTIATE_TEST_SUITE_P(Writer, PageCacheableWriterTest, testing::Values(0, 1),
                         [](const auto& test) { return test.param == 0 ? "Local" : "Remote"; });

TEST_F(PageCacheableFileTest, SmallAndRewrittenFilesKeepFollowingAppends) {
  save_file(1, "small", "small");
  save_file(1, std::string(kFileSize, 'a'), "rewritten");
  save_file(1, "b", "rewritten");
  for (const char* name : {"small", "rewritten"}) {
    const FileDescriptor reader = open_file(get_path(0, name), O_RDONLY);
    EXPECT_FALSE(uses_page_cache(reader)) << name;
    const off_t size = get_status(reader).st_size;
    write_at(open_file(get_path(1, name), O_WRONLY), size, "c");
    EXPECT_EQ(read_at(reader, size, 10), "c") << name;
  }
}

TEST_F(PageCacheableFileTest, SmallReadsOfLargeNewFileShareRequestsAndFollowSizeChanges) {
  const FileDescriptor reader = open_file(create_sparse_file("file"), O_RDONLY);
  const double initial_count = get_request_count();
  read_sequentially(reader, kLargeFileSize, 10 * kKiB);
  // The default read-ahead of 128 KiB would need 264.
  EXPECT_LT(get_request_count() - initial_count, 200);
  const FileDescriptor writer = open_file(get_path(1), O_WRONLY);
  write_at(writer, kLargeFileSize, "y");
  EXPECT_EQ(read_at(reader, kLargeFileSize - 1, 10), "xy");
  ASSERT_EQ(get_errno(ftruncate(writer.get(), kLargeFileSize - 1)), 0);
  EXPECT_EQ(read_at(reader, kLargeFileSize - 2, 10), std::string(1, '\0'));
}

TEST_F(PageCacheableFileTest, WritableMappingKeepsDefaultReadAhead) {
  const FileDescriptor reader = open_file(create_sparse_file("other"), O_RDONLY);
  const FileDescriptor file = open_file(create_sparse_file("file"), O_RDWR);
  const Mapping mapping(file, kLargeFileSize);
  ASSERT_TRUE(mapping.load(kLargeFileSize / 2, 1));
  // Twice the read-ahead, and the fixed cost of a node.
  EXPECT_LE(cluster.get_client_metric(0, "capfs_fuse_page_bytes"), kMiB);
}

TEST_F(PageCacheableFileTest, ImageProgramKeepsDefaultReadAhead) {
  constexpr size_t kSize = 16 * kMiB;
  const std::string path = create_sparse_file("image", kSize);
  const FileDescriptor image = start_thread([&] {
                                 prctl(PR_SET_NAME, "losetup");
                                 return open_file(path, O_RDONLY);
                               }).get();
  read_sequentially(image, 4 * kMiB, 64 * kKiB);
  // The large read-ahead would have added at least 2 MiB.
  EXPECT_LE(count_cached_pages(image, kSize) * kPageSize, 5 * kMiB);
}

class SingleCoreMountTest : public PageCacheableFileTest {
 public:
  void SetUp() override {
    cpu_set_t cores;
    ASSERT_EQ(get_errno(sched_getaffinity(0, sizeof(cores), &cores)), 0);
    const cpu_set_t core = select_core(generate_random(CPU_SETSIZE));
    ASSERT_EQ(get_errno(sched_setaffinity(0, sizeof(core), &core)), 0);
    PageCacheableFileTest::SetUp();
    ASSERT_EQ(get_errno(sched_setaffinity(0, sizeof(cores), &cores)), 0);
  }
};

TEST_F(SingleCoreMountTest, UnknownProgramReadsDirectlyUntilItHasShownSmallCalls) {
  // A file that is older than 30 s uses the page cache.
  EXPECT_TRUE(wait_until([&] {
    return !uses_page_cache(
        open_file(create_sparse_file(fmt::format("new-{}", ++sample_count)), O_RDONLY));
  }));
  establish_call_size(64 * kKiB);
}

class BulkReaderTest : public PageCacheableFileTest {
 public:
  std::vector<std::string> get_cluster_options() const override { return {"--no-page-prefetch"}; }
};

TEST_F(BulkReaderTest, ProgramReturnsToPageCacheAfterSmallReads) {
  establish_call_size(kMiB);
  establish_call_size(64 * kKiB);
}

TEST_F(BulkReaderTest, ProgramReturnsToPageCacheIfItsFilesAreOpenedAgain) {
  establish_call_size(kMiB);
  const std::string path = create_sparse_file("reused");
  read_sequentially(open_file(path, O_RDONLY), kLargeFileSize, kMiB);
  EXPECT_TRUE(wait_until([&] {
    open_file(path, O_RDONLY);
    return uses_page_cache(
        open_file(create_sparse_file(fmt::format("new-{}", ++sample_count)), O_RDONLY));
  }));
}

TEST_F(BulkReaderTest, ProgramWithLargeReadsUsesPageCacheAfterTwoPassesOrSmallReads) {
  constexpr size_t kSize = kLargeFileSize;
  establish_call_size(kMiB);
  for (const auto& [read_size, read_count] :
       {std::pair(kPageSize, size_t{64}), {kMiB, 2 * kSize / kMiB}}) {
    const std::string path = create_sparse_file(std::to_string(read_size));
    const FileDescriptor reader = open_file(path, O_RDONLY);
    EXPECT_FALSE(uses_page_cache(open_file(path, O_RDONLY)));
    for (size_t index = 0; index < read_count; ++index) {
      ASSERT_TRUE(read_at(reader, index * read_size % kSize, read_size));
    }
    EXPECT_TRUE(uses_page_cache(open_file(path, O_RDONLY)));
  }
}

TEST_F(PageCacheableFileTest, SmallFileThatIsLockedAtEachOpenIsReadDirectly) {
  save_file(1, "small");
  for (int count = 0; count < 10; ++count) {
    const FileDescriptor reader = open_file(get_path(0), O_RDONLY);
    ASSERT_EQ(get_errno(flock(reader.get(), LOCK_SH)), 0);
    EXPECT_FALSE(uses_page_cache(reader));
  }
}

TEST_F(BulkReaderTest, SecondPassWithAnUnalignedBufferBypassesThePageCache) {
  constexpr size_t kSize = 80 * kMiB;
  establish_call_size(kMiB);
  write_at(open_file(get_path(1, "large"), O_WRONLY | O_CREAT), kSize - 1, "x");
  const FileDescriptor reader = open_file(get_path(0, "large"), O_RDONLY);
  std::vector<char> buffer(kMiB + 1);
  for (size_t offset = 0; offset < kSize; offset += kMiB) {
    ASSERT_EQ(pread(reader.get(), &buffer[1], kMiB, static_cast<off_t>(offset)), kMiB);
  }
  EXPECT_FALSE(uses_page_cache(open_file(get_path(0, "large"), O_RDONLY)));
}

class PagePrefetchTest : public PageCacheableFileTest {
 public:
  static constexpr size_t kSize = 64 * kMiB;
  static constexpr size_t kPrefixSize = 12 * kMiB;

  void SetUp() override {
    if (count_usable_cores() < 4) GTEST_SKIP() << "the page prefetch requires 4 cores";
    PageCacheableFileTest::SetUp();
  }

  // Reads kPrefixSize bytes of new files, until the daemon has cached as many more of one. A
  // lapse of the lease ends a prefetch.
  FileDescriptor open_prefetched_file() {
    FileDescriptor file;
    EXPECT_TRUE(wait_until([&] {
      name = fmt::format("file-{}", ++sample_count);
      // An open that waits for the flush gets no prefetch.
      open_file(create_sparse_file(name, kSize), O_RDONLY);
      file = open_file(get_path(0, name), O_RDONLY);
      read_sequentially(file, kPrefixSize, 64 * kKiB);
      return wait_until(
          [&] { return count_cached_pages(file, kSize) * kPageSize >= 2 * kPrefixSize; }, 5s);
    }));
    return file;
  }

  std::string name;
};

TEST_F(PagePrefetchTest, PrefetchedPagesFollowOverwritesAndTruncations) {
  const FileDescriptor reader = open_prefetched_file();
  const FileDescriptor writer = open_file(get_path(1, name), O_WRONLY);
  for (size_t offset = kPrefixSize; offset < kSize; offset += 4 * kMiB) {
    write_at(writer, offset + kPageSize, "b");
    EXPECT_EQ(read_at(reader, offset + kPageSize, 1), "b") << offset;
  }
  ASSERT_EQ(get_errno(ftruncate(writer.get(), 2 * kPrefixSize)), 0);
  EXPECT_EQ(read_at(reader, 2 * kPrefixSize, 1), "");
}

TEST_F(PagePrefetchTest, BulkReaderBypassesThePageCacheOnlyAboveThePageLimit) {
  ASSERT_TRUE(wait_until([&] {
    const FileDescriptor file =
        open_file(create_sparse_file(fmt::format("huge-{}", ++sample_count), 4 * kGiB), O_RDONLY);
    if (!uses_page_cache(file)) return true;
    read_sequentially(file, kSize, kMiB);
    return false;
  }));
  open_prefetched_file();
}

TEST_F(PagePrefetchTest, CloseDuringPrefetchFailsNoOtherReader) {
  std::string content(kSize, '\0');
  for (size_t offset = 0; offset < kSize; offset += kPageSize) {
    fmt::format_to(&content[offset], "{}", offset);
  }
  for (int count = 0; count < 3; ++count) {
    name = std::to_string(count);
    save_file(1, content, name);
    const FileDescriptor reader = open_file(get_path(0, name), O_RDONLY);
    read_sequentially(open_file(get_path(0, name), O_RDONLY), (8 + count) * kMiB, kMiB);
    EXPECT_TRUE(read_at(reader, 0, kSize) == content);
  }
}

TEST_F(PagePrefetchTest, ReadsDuringTruncationsAndAppendsReturnNoZeros) {
  const std::string content(kSize, 'a');
  save_file(1, content);
  const FileDescriptor reader = open_file(get_path(0), O_RDONLY);
  const FileDescriptor writer = open_file(get_path(1), O_WRONLY);
  std::atomic<uint64_t> read_count = 0;
  size_t offset = 0;
  StressThreads threads;
  threads.add_thread([&] {
    const ReadOutcome data = read_at(reader, offset, kMiB);
    ++read_count;
    ASSERT_TRUE(data);
    ASSERT_TRUE(content.starts_with(*data)) << "offset=" << offset;
    offset = data->empty() ? 0 : offset + data->size();
  });
  threads.run_steps([&] {
    // The prefetch starts after 8 MiB of reads without a revoke.
    const uint64_t min_count = read_count + generate_random(24);
    ASSERT_TRUE(wait_until([&] { return read_count >= min_count; }));
    const size_t size = kSize - generate_random(40 * kMiB);
    ASSERT_EQ(get_errno(ftruncate(writer.get(), static_cast<off_t>(size))), 0);
    // This lowers the kernel's size.
    EXPECT_EQ(get_status(reader).st_size, size);
    write_at(writer, size, content.substr(size));
  });
}

class ShortLeasePageCacheTest : public PageCacheableFileTest {
 public:
  std::vector<std::string> get_cluster_options() const override { return {"--lease=3s"}; }
};

TEST_F(ShortLeasePageCacheTest, StoppedDaemonAndWatchdogServeNoOldRead) {
  save_file(1, std::string(kFileSize, 'a'));
  const FileDescriptor reader = open_page_cacheable_file();
  const Result<Process> watchdog = find_watchdog();
  ASSERT_OK(watchdog);
  watchdog->send_signal(SIGSTOP);
  ASSERT_OK(cluster.pause_process("client-0"));
  write_at(open_file(get_path(1), O_WRONLY), 0, "b");
  auto data = start_thread([&] { return read_at(reader, 0, 1); });
  EXPECT_TRUE(is_blocked(data, 200ms));
  watchdog->send_signal(SIGCONT);
  ASSERT_OK(cluster.resume_process("client-0"));
  const ReadOutcome outcome = data.get();
  EXPECT_TRUE(outcome == "b" || outcome == tl::unexpected(EIO)) << testing::PrintToString(outcome);
}

// The page budget of this lease is 600 MiB.
class SealedFileTest : public ShortLeasePageCacheTest {
 public:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ShortLeasePageCacheTest::SetUp());
    ASSERT_EQ(run_capfs({"policy", "set", cluster.get_mount_path(1), "--write-once"}).exit_status,
              0);
  }

  FileDescriptor open_cached_file() {
    // Two commits would exclude any other file from the page cache.
    {
      const FileDescriptor writer = open_file(get_path(1), O_WRONLY | O_CREAT);
      for (const char value : {'b', 'a'}) {
        write_at(writer, 0, std::string(kFileSize, value));
        EXPECT_EQ(get_errno(fsync(writer.get())), 0);
      }
    }
    FileDescriptor reader = open_file(get_path(0), O_RDONLY);
    EXPECT_EQ(read_at(reader, 0, kFileSize), std::string(kFileSize, 'a'));
    return reader;
  }
};

TEST_F(SealedFileTest, PagesNeedNoBudgetAndOutlastRevoke) {
  const FileDescriptor reader = open_cached_file();
  EXPECT_EQ(cluster.get_client_metric(0, "capfs_fuse_page_bytes"), 0);
  ASSERT_EQ(get_errno(chmod(get_path(1).c_str(), 0600)), 0);
  EXPECT_EQ(get_status(reader).st_mode & ALLPERMS, 0600);
  EXPECT_EQ(count_cached_pages(reader, kFileSize), divide_rounding_up(kFileSize, kPageSize));
}

TEST_F(SealedFileTest, PagesOutlastLeaseButReadNeedsIt) {
  const FileDescriptor reader = open_cached_file();
  const Mapping mapping(reader, kFileSize);
  ASSERT_OK(cluster.pause_process("client-0"));
  // Returns after the eviction of the paused client.
  ASSERT_EQ(get_errno(chmod(get_path(1).c_str(), 0600)), 0);
  // A missing page would block until the daemon continues.
  auto mapped_byte = start_thread([&] { return mapping.load(kFileSize - 1, 1); });
  EXPECT_FALSE(is_blocked(mapped_byte, 20s));
  auto data = start_thread([&] { return read_at(reader, 0, 1); });
  EXPECT_TRUE(is_blocked(data, 200ms));
  ASSERT_OK(cluster.resume_process("client-0"));
  EXPECT_EQ(mapped_byte.get(), "a");
  const ReadOutcome outcome = data.get();
  EXPECT_TRUE(outcome == "a" || outcome == tl::unexpected(EIO)) << testing::PrintToString(outcome);
  EXPECT_EQ(count_cached_pages(reader, kFileSize), divide_rounding_up(kFileSize, kPageSize));
}

TEST_F(SealedFileTest, DeadMountServesNoPadding) {
  const FileDescriptor reader = open_cached_file();
  const Result<Process> watchdog = find_watchdog();
  ASSERT_OK(watchdog);
  ASSERT_OK(cluster.kill_process("client-0"));
  ASSERT_TRUE(wait_until([&] { return !watchdog->is_running(); }));
  EXPECT_FALSE(read_at(reader, 0, 1));
  EXPECT_EQ(send_file_at(reader, kFileSize - 1, 10).value_or("a"), "a");
}

class RecentFileTest : public PageCacheableFileTest {
 public:
  std::vector<std::string> get_cluster_options() const override { return {"--settle-duration=1h"}; }
};

TEST_F(RecentFileTest, KeepsFollowingAppends) {
  save_file(1, std::string(kFileSize, 'a'));
  const FileDescriptor reader = open_file(get_path(0), O_RDONLY);
  EXPECT_FALSE(uses_page_cache(reader));
  write_at(open_file(get_path(1), O_WRONLY), kFileSize, "b");
  EXPECT_EQ(read_at(reader, kFileSize, 10), "b");
}

}  // namespace
}  // namespace capfs
