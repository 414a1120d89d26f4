// The pages of a file that mount 0 has open for writing.

#include <gmock/gmock.h>
#include <sys/sendfile.h>
#include <sys/uio.h>

#include "acceptance/acceptance_fixture.h"
#include "fuse/stress_threads.h"

namespace capfs {
namespace {

class MappedPageTest : public MountTest {
 public:
  void SetUp() override {
    MountTest::SetUp();
    writer = open_file(get_path(0), O_RDWR | O_CREAT);
    write_at(writer, 0, content);
    sync_writer();
  }

  void sync_writer() const { EXPECT_EQ(get_errno(fsync(writer.get())), 0); }
  bool is_assumed_mapped() const {
    return cluster.get_client_metric(0, "capfs_fuse_mapped_files") > 0;
  }
  ReadOutcome read_after_crash() {
    EXPECT_OK(cluster.restart_process("client-0"));
    return read_file(get_path(1));
  }

  const std::string content = std::string(3 * kPageSize, 'x');
  FileDescriptor writer;
};

TEST_F(MappedPageTest, SyncedFileWithoutWritableMappingSurvivesItsClient) {
  const FileDescriptor reader = open_file(get_path(0), O_RDONLY);
  const Mapping mapping(reader, content.size());
  EXPECT_EQ(send_file_at(writer, 2 * kPageSize, 1), "x");
  EXPECT_EQ(mapping.load(0, 1), "x");
  ASSERT_TRUE(wait_until([&] { return !is_assumed_mapped(); }));
  sync_writer();
  EXPECT_TRUE(has_content(read_after_crash(), content));
}

TEST_F(MappedPageTest, UnmappedFileSurvivesItsClientOnceFsyncReturns) {
  EXPECT_EQ(send_file_at(writer, 2 * kPageSize, 1), "x");
  EXPECT_EQ(Mapping(open_file(get_path(0), O_RDONLY), content.size()).load(0, 1), "x");
  sync_writer();
  EXPECT_TRUE(has_content(read_after_crash(), content));
}

TEST_F(MappedPageTest, SyncedFileSurvivesItsClientAfterUnmapping) {
  ASSERT_TRUE(Mapping(writer, kPageSize, PROT_READ | PROT_WRITE).store(0, "y"));
  sync_writer();
  ASSERT_TRUE(wait_until([&] { return !is_assumed_mapped(); }));
  EXPECT_TRUE(has_content(read_after_crash(), "y" + content.substr(1)));
}

TEST_F(MappedPageTest, LostStoreToPageThatWasReadBeforeMmapIsReported) {
  ASSERT_EQ(send_file_at(open_file(get_path(0), O_RDONLY), 0, 1), "x");
  const Mapping mapping(writer, kPageSize, PROT_READ | PROT_WRITE);
  ASSERT_TRUE(mapping.store(0, "y"));
  EXPECT_EQ(read_after_crash(), tl::unexpected(EIO));
}

TEST_F(MappedPageTest, LostStoreAfterFsyncAndMprotectIsReported) {
  // The next mapping gets the same address, for which /proc/PID/map_files keeps the old mode.
  ASSERT_EQ(Mapping(open_file(get_path(0), O_RDONLY), kPageSize).load(0, 1), "x");
  const Mapping mapping(writer, kPageSize);
  ASSERT_EQ(send_file_at(open_file(get_path(0), O_RDONLY), 0, 1), "x");
  sync_writer();
  ASSERT_EQ(get_errno(mprotect(mapping.get_address(), kPageSize, PROT_READ | PROT_WRITE)), 0);
  ASSERT_TRUE(mapping.store(0, "y"));
  EXPECT_EQ(read_after_crash(), tl::unexpected(EIO));
}

// A reader of /proc/PID/maps misses a mapping that moves to a lower address between two reads.
TEST_F(MappedPageTest, LostStoresToMappingsThatMovedDuringPageReadsAreReported) {
  constexpr size_t kFileCount = 32;
  constexpr size_t kPageCount = 2048;
  const Mapping region(FileDescriptor(memfd_create("region", MFD_CLOEXEC)), kPageCount * kPageSize);
  const auto get_page = [&](size_t index) { return region.get_address() + (index * kPageSize); };
  for (size_t index = 0; index < kPageCount; index += 2) {
    ASSERT_EQ(get_errno(mprotect(get_page(index), kPageSize, PROT_NONE)), 0);
  }
  for (size_t index = 0; index < kFileCount; ++index) {
    const FileDescriptor file = open_file(get_path(0, std::to_string(index)), O_RDWR | O_CREAT);
    write_at(file, 0, "x");
    ASSERT_EQ(get_errno(fsync(file.get())), 0);
    char* low_page = get_page(index);
    char* high_page = get_page(kPageCount - 1 - index);
    ASSERT_EQ(mmap(low_page, kPageSize, PROT_WRITE, MAP_SHARED | MAP_FIXED, file.get(), 0),
              low_page);
    {
      const std::jthread mover([&](const std::stop_token& token) {
        while (!token.stop_requested()) {
          mremap(low_page, kPageSize, kPageSize, MREMAP_MAYMOVE | MREMAP_FIXED, high_page);
          mremap(high_page, kPageSize, kPageSize, MREMAP_MAYMOVE | MREMAP_FIXED, low_page);
        }
      });
      ASSERT_EQ(send_file_at(file, 0, 1), "x");
    }
    // No other allocation may use the gap that `region` unmaps.
    ASSERT_EQ(mmap(high_page, kPageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0),
              high_page);
    *low_page = 'y';
  }
  ASSERT_OK(cluster.restart_process("client-0"));
  for (size_t index = 0; index < kFileCount; ++index) {
    EXPECT_THAT(read_file(get_path(1, std::to_string(index))),
                testing::AnyOf(ReadOutcome("y"), ReadOutcome(tl::unexpected(EIO))));
  }
}

TEST_F(MappedPageTest, ConflictingTransfersReadManyPagesPerGrant) {
  constexpr size_t kFileSize = 64 * kMiB;
  constexpr size_t kReadCount = kFileSize / (128 * kKiB);
  ASSERT_EQ(get_errno(ftruncate(writer.get(), kFileSize)), 0);
  const FileDescriptor other_writer = open_file(get_path(1), O_RDWR);
  const auto send_whole_file = [&](const FileDescriptor& file) {
    // With this, the pages need exclusive access.
    const Mapping mapping(file, kFileSize);
    const FileDescriptor sink = open_file("/dev/null", O_WRONLY);
    EXPECT_EQ(sendfile(sink.get(), file.get(), nullptr, kFileSize), ssize_t{kFileSize});
  };
  {
    const std::jthread other_sender([&] { send_whole_file(other_writer); });
    send_whole_file(writer);
  }
  const double revoke_count = cluster.get_client_metric(0, "capfs_client_revokes_total");
  RecordProperty("revoke_count", static_cast<int>(revoke_count));
  EXPECT_LT(revoke_count, kReadCount / 8);
}

// The parameter is the size of the hole, which starts inside the first page.
TEST_F(MappedPageTest, ExtensionByTruncationNeedsNoReaderBarrierUntilAppend) {
  const auto get_barrier_count = [&] {
    return cluster.get_client_metric(0, "capfs_fuse_reader_barriers_total");
  };
  const FileDescriptor file = open_file(get_path(0, "growing"), O_RDWR | O_CREAT);
  const Mapping mapping(file, 2 * kPageSize, PROT_READ | PROT_WRITE);
  std::string expected;
  for (char value = 'a'; value <= 'z'; ++value) {
    ASSERT_EQ(get_errno(ftruncate(file.get(), static_cast<off_t>(expected.size() + 200))), 0);
    EXPECT_EQ(mapping.load(expected.size(), 200), std::string(200, '\0'));
    ASSERT_TRUE(mapping.store(expected.size(), std::string(200, value)));
    expected.append(200, value);
  }
  // This removes the last page, which a reader may still hold at the append.
  expected.push_back('\0');
  ASSERT_EQ(get_errno(ftruncate(file.get(), static_cast<off_t>(expected.size()))), 0);
  EXPECT_EQ(get_barrier_count(), 0);
  write_at(file, expected.size(), "!");
  EXPECT_EQ(get_barrier_count(), 1);
  EXPECT_EQ(read_file(get_path(1, "growing")), expected + "!");
}

TEST_F(MappedPageTest, WritableMappingOfOtherMountCausesInspectionOnlyOfReadsIntoIt) {
  const auto get_inspection_count = [&] {
    return cluster.get_client_metric(1, "capfs_fuse_read_inspections_total");
  };
  const FileDescriptor output = open_file(get_path(0, "output"), O_RDWR | O_CREAT);
  ASSERT_EQ(get_errno(ftruncate(output.get(), kPageSize)), 0);
  const Mapping mapping(output, kPageSize, PROT_READ | PROT_WRITE);
  ASSERT_TRUE(mapping.store(0, "a"));
  // Its descriptor has direct_io.
  const FileDescriptor input = open_file(get_path(1, "input"), O_RDWR | O_CREAT);
  const std::string content(2 * kMiB, 'b');
  write_at(input, 0, content + std::string(kPageSize, 'c'));
  EXPECT_EQ(read_at(input, 0, content.size()), content);
  EXPECT_EQ(get_inspection_count(), 0);

  // Only the last request of this call has a part of the mapping.
  std::string buffer(content.size(), '\0');
  const std::array<iovec, 2> parts{
      {{buffer.data(), buffer.size()}, {mapping.get_address(), kPageSize}}};
  const ssize_t size = readv(input.get(), parts.data(), parts.size());
  EXPECT_EQ(size, content.size() + kPageSize);
  EXPECT_EQ(get_inspection_count(), 1);
  EXPECT_EQ(read_file(get_path(1, "output")), std::string(kPageSize, 'c'));
}

class PunchedPageTest : public MappedPageTest, public testing::WithParamInterface<size_t> {};

TEST_P(PunchedPageTest, StoreThatTheHoleHasZeroedNeverReappears) {
  constexpr size_t kHoleOffset = 64;
  const Mapping mapping(writer, content.size(), PROT_READ | PROT_WRITE);
  // It is odd during a call.
  std::atomic<uint64_t> punch_sequence = 0;
  StressThreads threads;
  threads.add_starved_thread([&] {
    ++punch_sequence;
    ASSERT_EQ(get_errno(fallocate(writer.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                  kHoleOffset, GetParam())),
              0);
    ++punch_sequence;
    std::this_thread::sleep_for(1us * generate_random(1000));
  });
  uint64_t store_count = 0;
  threads.run_steps([&] {
    const size_t offset = kHoleOffset + ((GetParam() - 8) * generate_random(3) / 2);
    const std::string data = fmt::format("{:08}", ++store_count);
    const uint64_t first_sequence = punch_sequence;
    ASSERT_TRUE(mapping.store(kHoleOffset + generate_random(GetParam()), "y"));
    ASSERT_TRUE(mapping.store(offset, data));
    sync_file_range(writer.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
    bool was_zeroed = false;
    for (int index = 0; index < 6; ++index) {
      const uint64_t sequence = punch_sequence;
      const ReadOutcome mapped_data = mapping.load(offset, 8);
      const ReadOutcome file_data = read_at(writer, offset, 8);
      ASSERT_TRUE(mapped_data && file_data);
      for (const ReadOutcome& observed : {mapped_data, file_data}) {
        ASSERT_FALSE(was_zeroed && observed == data) << "offset=" << offset;
        was_zeroed = observed != data;
      }
      if (sequence % 2 != 0 || sequence != punch_sequence) continue;
      ASSERT_EQ(mapped_data, file_data);
      ASSERT_FALSE(was_zeroed && sequence == first_sequence) << "lost store at offset=" << offset;
    }
  });
}

INSTANTIATE_TEST_SUITE_P(HoleSize, PunchedPageTest,
                         testing::Values(1000, kPageSize, 2 * kPageSize));

// A pipe refers to the cached page, so it would show the kernel's zeroing of the removed bytes.
TEST_F(MappedPageTest, TruncationDuringStoresNeverZeroesSplicedPage) {
  const Mapping mapping(writer, content.size(), PROT_READ | PROT_WRITE);
  const Pipe pipe = create_pipe().value();
  std::atomic<uint64_t> dirty_page_count = 1;
  StressThreads threads;
  threads.add_thread(
      [&] { ASSERT_TRUE(mapping.store(generate_random(dirty_page_count) * kPageSize, "x")); });
  threads.add_starved_thread([] { std::this_thread::sleep_for(1ms); });
  threads.add_thread([&] {
    sync_file_range(writer.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
    std::this_thread::sleep_for(1us * generate_random(500));
  });
  threads.add_thread([&] {
    ASSERT_TRUE(read_file(get_path(1)));
    std::this_thread::sleep_for(1ms * generate_random(200));
  });
  const pid_t daemon_id = cluster.get_process_id("client-0").value();
  threads.run_steps([&] {
    threads.starve_threads(daemon_id, "fuse-invalidate");
    dirty_page_count = 3 - dirty_page_count;
    write_at(writer, 0, content);
    loff_t offset = kPageSize;
    std::string data(kPageSize, '?');
    ASSERT_EQ(splice(writer.get(), &offset, pipe.write_end.get(), nullptr, kPageSize, 0),
              std::ssize(data));
    ASSERT_TRUE(mapping.store(0, "x"));
    threads.run_during_starvation(
        [&] { ASSERT_EQ(get_errno(ftruncate(writer.get(), kPageSize + 100)), 0); }, 30ms);
    ASSERT_EQ(read(pipe.read_end.get(), data.data(), data.size()), std::ssize(data));
    ASSERT_EQ(data.find_first_not_of('x'), std::string::npos);
  });
}

// The stores and the write-back make the daemon restart some of the truncations.
TEST_F(MappedPageTest, RestartedTruncationKeepsAppendThatFollowedIt) {
  constexpr off_t kSize = 100;
  const Mapping mapping(writer, kPageSize, PROT_READ | PROT_WRITE);
  const FileDescriptor appender = open_file(get_path(0), O_WRONLY | O_APPEND);
  StressThreads threads;
  threads.add_thread([&] { ASSERT_TRUE(mapping.store(0, "x")); });
  threads.add_thread([&] { sync_file_range(writer.get(), 0, 0, SYNC_FILE_RANGE_WRITE); });
  threads.run_steps([&] {
    write_at(writer, kPageSize, "x");
    ASSERT_TRUE(mapping.store(0, "x"));
    {
      const std::jthread append_thread([&] {
        std::this_thread::sleep_for(2ms);
        EXPECT_EQ(write(appender.get(), "y", 1), 1);
      });
      ASSERT_EQ(get_errno(ftruncate(writer.get(), kSize)), 0);
    }
    const bool has_followed = lseek(appender.get(), 0, SEEK_CUR) == kSize + 1;
    ASSERT_EQ(read_at(writer, kSize, 2), has_followed ? "y" : "");
  });
}

}  // namespace
}  // namespace capfs
