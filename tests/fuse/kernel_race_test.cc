// One stress test for each race in docs/kernel-interface.md. The parameter is the writer's mount;
// the readers use mount 0.

#include <cstring>

#include "fuse/stress_threads.h"
#include "support/mount_fixture.h"

namespace capfs {
namespace {

constexpr size_t kStarvedThreadCount = 4;
constexpr size_t kHoleOffset = 64;

// Returns `size` bytes in which each word is `version`.
std::string make_version_data(uint64_t version, size_t size) {
  std::string data(size, '\0');
  for (size_t offset = 0; offset < size; offset += sizeof(version)) {
    std::memcpy(&data[offset], &version, sizeof(version));
  }
  return data;
}

uint64_t decode_version(std::string_view data) {
  uint64_t version = 0;
  std::memcpy(&version, data.data(), std::min(data.size(), sizeof(version)));
  return version;
}

// Zeroes the word at kHoleOffset if `descriptor` is set, and then resets it to -1.
void punch_requested_hole(std::atomic<int>& descriptor) {
  if (descriptor < 0) return std::this_thread::sleep_for(100us);
  const int mode =
      generate_random(2) == 0 ? FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE : FALLOC_FL_ZERO_RANGE;
  EXPECT_EQ(get_errno(fallocate(descriptor, mode, kHoleOffset, 8)), 0);
  descriptor = -1;
}

// Also returns after SIGBUS.
void wait_for_hole(const Mapping& mapping) {
  while (!testing::Test::HasFailure() &&
         decode_version(mapping.load(kHoleOffset, 8).value_or("")) != 0) {
    std::this_thread::yield();
  }
}

class KernelRaceTest : public MountTest, public testing::WithParamInterface<size_t> {
 public:
  void SetUp() override {
    MountTest::SetUp();
    writer = open_file(get_path(GetParam()), O_RDWR | O_CREAT);
  }

  void write_next_version(size_t size) {
    write_at(writer, 0, make_version_data(written_version + 1, size));
    ++written_version;
    pause_writer();
  }

  // Appends bytes that are not zero.
  void append_record() {
    const size_t size = 1 + generate_random(40);
    write_at(writer, written_size, std::string(size, 'x'));
    written_size += size;
    pause_writer();
  }

  // Lets the readers reach the page cache.
  static void pause_writer() { std::this_thread::sleep_for(1us * generate_random(2000)); }

  // Checks a read of one word against the writes that returned before it began.
  StressThreads::Operation check_version(std::function<ReadOutcome()> read_word) {
    return [this, read_word = std::move(read_word)] {
      const uint64_t min_version = written_version;
      const ReadOutcome data = read_word();
      ASSERT_TRUE(data) << "errno=" << data.error();
      ASSERT_GE(decode_version(*data), min_version);
    };
  }

  // Loads the end of the file from a new mapping, during the next few appends.
  void check_mapped_tail() {
    const uint64_t size = written_size;
    const Mapping mapping(open_file(get_path(0), O_RDONLY), size);
    for (int attempt = 0; attempt < 10000; ++attempt) {
      ASSERT_EQ(mapping.load(size - 1, 1), "x");
      ++page_read_count;
      if (written_size > size + 100) break;
    }
  }

  FileDescriptor writer;
  std::atomic<uint64_t> written_version = 0;
  std::atomic<uint64_t> written_size = 0;
  std::atomic<uint64_t> page_read_count = 0;
};

TEST_P(KernelRaceTest, InvalidationNeitherWaitsForDeferredReadsNorKeepsOldPages) {
  constexpr size_t kFileSize = 2 * kMiB;
  write_next_version(kFileSize);
  const FileDescriptor reader = open_file(get_path(0), O_RDONLY);
  const FileDescriptor direct_reader = open_file(get_path(0), O_RDONLY | O_DIRECT);
  const Mapping mapping(reader, kFileSize);
  const auto select_offset = [] { return generate_random(kFileSize / kPageSize) * kPageSize; };
  StressThreads threads;
  for (int index = 0; index < 3; ++index) {
    threads.add_thread(check_version([&] { return mapping.load(select_offset(), 8); }));
    threads.add_thread(check_version([&] { return send_file_at(reader, select_offset(), 8); }));
  }
  threads.add_thread(check_version([&] { return read_at(direct_reader, select_offset(), 8); }));
  threads.add_thread([&] {
    posix_fadvise(reader.get(), select_offset(), 256 * kKiB,
                  generate_random(2) == 0 ? POSIX_FADV_WILLNEED : POSIX_FADV_DONTNEED);
  });
  threads.run_steps([&] { write_next_version(kFileSize); });
  EXPECT_GT(cluster.get_client_metric(0, "capfs_fuse_page_invalidations_total"), 0);
}

TEST_P(KernelRaceTest, MappingShowsNoOldPageWhileOtherThreadsUnmapIt) {
  write_next_version(kPageSize);
  const FileDescriptor reader = open_file(get_path(0), O_RDONLY);
  const Mapping mapping(reader, kPageSize);
  StressThreads threads;
  threads.add_thread(check_version([&] { return mapping.load(0, 8); }));
  for (size_t index = 0; index < kStarvedThreadCount; ++index) {
    // Each mmap() of a direct_io descriptor invalidates the node's pages.
    threads.add_starved_thread([&] {
      std::this_thread::sleep_for(1us * generate_random(500));
      const Mapping other_mapping(reader, kPageSize);
    });
  }
  threads.add_starved_thread([&] {
    pause_writer();
    madvise(mapping.get_address(), kPageSize, MADV_PAGEOUT);
  });
  threads.run_steps([&] { write_next_version(kPageSize); });
}

TEST_P(KernelRaceTest, LateTruncationNeverZeroesMappedBytes) {
  append_record();
  StressThreads threads;
  threads.add_thread([&] { check_mapped_tail(); });
  for (size_t index = 0; index < kStarvedThreadCount; ++index) {
    threads.add_starved_thread([&] { get_status(get_path(0)); });
  }
  threads.run_steps([&] { append_record(); });
  check_mapped_tail();
  EXPECT_GT(page_read_count, 0U);
}

TEST_P(KernelRaceTest, LateTruncationNeverZeroesBytesOfTheWritersOwnMapping) {
  append_record();
  const Mapping mapping(writer, 64 * kMiB);
  StressThreads threads;
  threads.add_thread([&] { ASSERT_EQ(mapping.load(written_size - 1, 1), "x"); });
  for (size_t index = 0; index < kStarvedThreadCount; ++index) {
    threads.add_starved_thread([&] { get_status(writer); });
  }
  threads.add_starved_thread([&] {
    write_at(writer, written_size, "x");
    ++written_size;
  });
  threads.run_steps(pause_writer);
}

TEST_P(KernelRaceTest, ShortReadNeverCachesZerosAfterTruncation) {
  StressThreads threads;
  for (size_t index = 0; index < kStarvedThreadCount; ++index) {
    threads.add_starved_thread([&] {
      const ReadOutcome data = send_file_at(open_file(get_path(0), O_RDONLY), 0, 4 * kPageSize);
      ASSERT_TRUE(data) << "errno=" << data.error();
      ASSERT_EQ(data.value_or("").find('\0'), std::string::npos);
    });
  }
  threads.run_steps([&] {
    write_at(writer, 0, std::string(4 * kPageSize, 'x'));
    pause_writer();
    ASSERT_EQ(get_errno(ftruncate(writer.get(), generate_random(4 * kPageSize))), 0);
    pause_writer();
  });
}

TEST_P(KernelRaceTest, PathOperationsSucceedWithCurrentSizeDuringAppends) {
  append_record();
  const std::string path = get_path(0);
  const FileDescriptor early_reader = open_file(path, O_RDONLY);
  StressThreads threads;
  const auto add_size_check = [&](const char* call, const std::function<uint64_t()>& get_size) {
    threads.add_starved_thread([this, call, get_size] {
      const uint64_t min_size = written_size;
      ASSERT_GE(get_size(), min_size) << call;
    });
  };
  add_size_check("stat", [&] { return get_status(path).st_size; });
  add_size_check("fstat", [&] { return get_status(early_reader).st_size; });
  add_size_check("lseek",
                 [&] { return std::max<off_t>(lseek(early_reader.get(), 0, SEEK_END), 0); });
  add_size_check("read",
                 [&] { return read_at(open_file(path, O_RDWR), 0, kMiB).value_or("").size(); });
  threads.add_thread([&] { std::ignore = send_file_at(open_file(path, O_RDONLY), 0, 1); });
  threads.add_starved_thread([&] {
    ASSERT_EQ(get_errno(access(path.c_str(), R_OK)), 0);
    ASSERT_EQ(get_errno(chmod(path.c_str(), 0644)), 0);
  });
  threads.run_steps([&] { append_record(); });
}

TEST_P(KernelRaceTest, NameNeverResolvesToReplacedFile) {
  write_next_version(8);
  StressThreads threads;
  for (size_t index = 0; index < kStarvedThreadCount; ++index) {
    threads.add_starved_thread(check_version([&] { return read_file(get_path(0)); }));
  }
  // These hold the directory's lock in the kernel while they wait for the server.
  threads.add_thread([&] {
    write_file(get_path(0, "other"), "content");
    ASSERT_EQ(get_errno(unlink(get_path(0, "other").c_str())), 0);
  });
  threads.run_steps([&] {
    write_file(get_path(GetParam(), "new"), make_version_data(written_version + 1, 8));
    std::filesystem::rename(get_path(GetParam(), "new"), get_path(GetParam()));
    ++written_version;
  });
}

TEST_P(KernelRaceTest, LosingCreationRaceOpensTheExistingFile) {
  const auto create_and_remove = [&](size_t client_index) {
    const std::string path = get_path(client_index, "contended");
    ASSERT_EQ(get_errno(open_file(path, O_WRONLY | O_CREAT | O_TRUNC).get()), 0);
    if (generate_random(2) == 0) unlink(path.c_str());
  };
  StressThreads threads;
  threads.add_thread([&] { create_and_remove(0); });
  threads.add_starved_thread([&] { create_and_remove(0); });
  threads.run_steps([&] { create_and_remove(GetParam()); });
}

TEST_P(KernelRaceTest, ConcurrentStoresToTwoMappingsAreNotLost) {
  write_at(writer, 0, std::string(kPageSize, '\0'));
  const FileDescriptor other_writer = open_file(get_path(0), O_RDWR);
  const Mapping first(writer, kPageSize, PROT_READ | PROT_WRITE);
  const Mapping second(other_writer, kPageSize, PROT_READ | PROT_WRITE);
  std::atomic<uint64_t> increment_count = 0;
  const auto increment = [&](const Mapping& mapping) {
    ++std::atomic_ref(*reinterpret_cast<uint64_t*>(mapping.get_address()));
    ++increment_count;
  };
  {
    StressThreads threads;
    threads.add_thread([&] { increment(first); });
    threads.add_starved_thread([&] { increment(second); });
    threads.run_steps([&] {
      write_at(other_writer, 8, make_version_data(++written_version, 8));
      pause_writer();
      ASSERT_EQ(read_at(writer, 8, 8), make_version_data(written_version, 8));
    });
  }
  EXPECT_EQ(decode_version(read_file(get_path(1)).value()), increment_count);
}

TEST_P(KernelRaceTest, TruncationWithDirtyPagesDoesNotDeadlockWithReader) {
  write_at(writer, 0, make_version_data(++written_version, kPageSize));
  const Mapping mapping(writer, kPageSize, PROT_READ | PROT_WRITE);
  const FileDescriptor reader = open_file(get_path(0), O_RDONLY);
  StressThreads threads;
  threads.add_thread(check_version([&] { return read_at(reader, 0, 8); }));
  threads.run_steps([&] {
    ASSERT_TRUE(mapping.store(0, make_version_data(written_version + 1, 8)));
    ++written_version;
    ASSERT_EQ(get_errno(ftruncate(writer.get(), kPageSize * (1 + generate_random(4)))), 0);
  });
}

// The kernel zeroes the hole's part of a cached page after the reply to fallocate().
TEST_P(KernelRaceTest, LateZeroingOfHoleNeverHidesLaterWrite) {
  // A page read may fail after this time.
  constexpr Duration kHoleGuardDuration = 1s;
  write_next_version(kPageSize);
  std::atomic<int> punched_descriptor = -1;
  StressThreads threads;
  threads.add_starved_thread([&] { punch_requested_hole(punched_descriptor); });
  threads.run_steps([&] {
    const FileDescriptor puncher = open_file(get_path(0), O_RDWR);
    const Mapping mapping(puncher, kPageSize);
    const std::string data = make_version_data(++written_version, 8);
    const auto start_time = std::chrono::steady_clock::now();
    punched_descriptor = puncher.get();
    // A write that follows the sight of the hole is ordered after it.
    wait_for_hole(mapping);
    threads.run_during_starvation([&] {
      write_at(writer, kHoleOffset, data);
      std::ignore = mapping.load(kHoleOffset, 8);
    });
    while (punched_descriptor >= 0) std::this_thread::sleep_for(100us);
    const ReadOutcome mapped_data = mapping.load(kHoleOffset, 8);
    ASSERT_EQ(read_at(writer, kHoleOffset, 8), data);
    if (!mapped_data && std::chrono::steady_clock::now() - start_time > kHoleGuardDuration) return;
    ASSERT_EQ(mapped_data, data);
    ++page_read_count;
  });
  EXPECT_GT(page_read_count, 0U);
}

TEST_P(KernelRaceTest, LateZeroingOfHoleNeverLeavesMappingDifferentFromFile) {
  write_next_version(kPageSize);
  std::atomic<int> punched_descriptor = -1;
  StressThreads threads;
  threads.add_starved_thread([&] { punch_requested_hole(punched_descriptor); });
  threads.run_steps([&] {
    const FileDescriptor puncher = open_file(get_path(GetParam()), O_RDWR);
    const Mapping mapping(puncher, kPageSize, PROT_READ | PROT_WRITE);
    write_next_version(kPageSize);
    punched_descriptor = puncher.get();
    wait_for_hole(mapping);
    threads.run_during_starvation([&] {
      mapping.store(kHoleOffset, make_version_data(written_version, 8));
      sync_file_range(puncher.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
    });
    while (punched_descriptor >= 0) std::this_thread::sleep_for(100us);
    // A read through another descriptor would invalidate the page.
    ASSERT_TRUE(wait_until(
        [&] {
          const ReadOutcome mapped_data = mapping.load(kHoleOffset, 8);
          if (mapped_data) ++page_read_count;
          return !mapped_data || mapped_data == read_at(puncher, kHoleOffset, 8);
        },
        10s));
  });
  EXPECT_GT(page_read_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(Writer, KernelRaceTest, testing::Values(0, 1),
                         [](const auto& test) { return test.param == 0 ? "Local" : "Remote"; });

}  // namespace
}  // namespace capfs
