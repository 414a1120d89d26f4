#include "client/client_fixture.h"
#include "client/read/read_ahead_planner.h"

namespace capfs::sim {
namespace {

constexpr uint64_t kMaxWindow = 32 * kMiB;
constexpr uint32_t kReadSize = 128 * kKiB;

TEST(ReadAheadPlannerTest, StreamFromTheStartReachesTheFullWindowAfterAnEighthOfIt) {
  ReadAheadPlanner planner;
  uint64_t window_end = 0;
  for (uint64_t offset = 0; offset < kMaxWindow / 8; offset += kReadSize) {
    window_end = planner.record_read(offset, kReadSize, 1).get_window_end(kMaxWindow);
  }
  EXPECT_EQ(window_end, (kMaxWindow / 8) + kMaxWindow);
}

TEST(ReadAheadPlannerTest, InterleavedAndReorderedStreamsKeepTheirLength) {
  ReadAheadPlanner planner;
  for (uint64_t index = 0; index < 64; ++index) {
    const uint64_t reordered_index = index < 2 ? index : index ^ 1;
    for (const uint64_t start : {kGiB, 2 * kGiB, 3 * kGiB}) {
      planner.record_read(start + (reordered_index * kReadSize), kReadSize, 1);
    }
  }
  EXPECT_GT(planner.record_read(kGiB + (8 * kMiB), kReadSize, 1).get_window_end(kMaxWindow),
            kGiB + (9 * kMiB));
}

TEST(ReadAheadPlannerTest, EarlyReadDoesNotReplaceTheLongerStream) {
  ReadAheadPlanner planner;
  for (const uint64_t index : {0, 1, 2, 3, 4, 5, 6, 7, 12, 9, 11, 10}) {
    planner.record_read(index * kMiB, kMiB, 1);
  }
  EXPECT_EQ(planner.record_read(13 * kMiB, kMiB, 1).get_window_end(kMaxWindow),
            (14 * kMiB) + kMaxWindow);
}

TEST(ReadAheadPlannerTest, RepeatedReadsOpenNoWindow) {
  ReadAheadPlanner planner;
  for (int index = 0; index < 1000; ++index) {
    EXPECT_EQ(planner.record_read(0, 4 * kKiB, 1).get_window_end(kMaxWindow), 0);
  }
}

TEST(ReadAheadPlannerTest, WindowAfterASeekOpensWhenItCoversOneRead) {
  ReadAheadPlanner planner;
  for (uint64_t offset = kGiB; offset < kGiB + (3 * kMiB); offset += kMiB) {
    EXPECT_EQ(planner.record_read(offset, kMiB, 1).get_window_end(kMaxWindow), 0);
  }
  EXPECT_EQ(planner.record_read(kGiB + (3 * kMiB), kMiB, 1).get_window_end(kMaxWindow),
            kGiB + (5 * kMiB));
}

TEST(ReadAheadPlannerTest, NewFillGenerationVoidsEarlierFetches) {
  ReadAheadPlanner planner;
  planner.record_read(0, kReadSize, 1).fetched_offset = kMiB;
  EXPECT_EQ(planner.record_read(kReadSize, kReadSize, 1).fetched_offset, kMiB);
  EXPECT_EQ(planner.record_read(uint64_t{2} * kReadSize, kReadSize, 2).fetched_offset, 0);
}

class ReadAheadTest : public ClientFixture {
 protected:
  static constexpr uint64_t kImageSize = 48 * kMiB;

  void SetUp() override {
    ClientFixture::SetUp();
    image = generate_bytes(kImageSize);
    save_file(get_writer(), "/image", image);
    handle = open_file(get_reader(), "/image", false);
  }

  void read_sequentially(uint64_t begin, uint64_t size) {
    for (uint64_t offset = begin; offset < begin + size; offset += kReadSize) {
      ASSERT_TRUE(has_content(get_reader().run(get_reader().read_range(handle, offset, kReadSize)),
                              image.substr(offset, kReadSize)));
    }
    get_world().advance_time(1s);
  }
  double get_fetched_bytes() {
    return get_reader().get_metrics().get_value("capfs_client_fetched_bytes_total",
                                                {{"source", "server"}});
  }

  std::string image;
  FileHandle handle = 0;
};

TEST_F(ReadAheadTest, SparseReadsFetchLessThanTwiceTheirSize) {
  constexpr uint64_t kFileSize = 8 * kReadSize;
  for (const uint64_t offset : {30 * kMiB, 5 * kMiB, 17 * kMiB}) {
    read_sequentially(offset + (12 * kKiB), kFileSize);
  }
  EXPECT_GT(get_fetched_bytes(), 3 * kFileSize);
  EXPECT_LT(get_fetched_bytes(), 2 * 3 * kFileSize);
}

TEST_F(ReadAheadTest, WindowFollowsTheRateOfTheReader) {
  constexpr uint64_t kSlowSize = 12 * kMiB;
  for (uint64_t offset = 0; offset < kSlowSize; offset += kMiB) {
    ASSERT_OK(get_reader().run(get_reader().read_range(handle, offset, kMiB)));
    get_world().advance_time(3s);
  }
  EXPECT_EQ(get_fetched_bytes(), kSlowSize + kMiB);
  read_sequentially(kSlowSize, 5 * kMiB);
  EXPECT_EQ(get_fetched_bytes(), kImageSize);
}

TEST_F(ReadAheadTest, OverwrittenSegmentsTakeOneRequestForEachChunk) {
  const FileHandle writer_handle = open_file(get_writer(), "/image", true);
  for (uint64_t offset = 100 * kKiB; offset < kImageSize; offset += 128 * kKiB) {
    image.replace(offset, 4 * kKiB, generate_bytes(4 * kKiB));
    write_range(get_writer(), writer_handle, offset, image.substr(offset, 4 * kKiB));
  }
  ASSERT_OK(sync_file(get_writer(), writer_handle));
  read_sequentially(0, kImageSize);
  EXPECT_LT(
      get_reader().get_metrics().get_value("capfs_chunk_attempts_total", {{"operation", "read"}}),
      3 * kImageSize / kMiB);
}

TEST_F(ReadAheadTest, LongStreamReleasesItsMemoryAndIsFetchedOnce) {
  read_sequentially(0, kImageSize);
  EXPECT_LT(get_reader().get_metrics().get_value("capfs_cache_memory_bytes"), 8 * kMiB);
  read_sequentially(0, kImageSize);
  EXPECT_EQ(get_fetched_bytes(), kImageSize);
}

}  // namespace
}  // namespace capfs::sim
