#include "fuse/caller/read_history.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace capfs::fuse {
namespace {

void record_file(ReadHistory& history, uint64_t call_bytes, uint64_t byte_count = 16 * kMiB) {
  history.record_calls("tool", {kGiB, 1000}, {kGiB + byte_count, 1000 + (byte_count / call_bytes)});
}

TEST(ReadHistoryTest, OnlyAProgramWithASufficientSampleHasLargeReads) {
  ReadHistory history;
  record_file(history, kMiB, /*byte_count=*/kMiB);
  EXPECT_FALSE(history.is_single_pass_bulk_reader("tool"));
  record_file(history, kMiB);
  EXPECT_TRUE(history.is_single_pass_bulk_reader("tool"));
  EXPECT_FALSE(history.is_single_pass_bulk_reader("other"));
}

TEST(ReadHistoryTest, FourFilesWithLargeReadsOutweighOneWithSmallReads) {
  ReadHistory history;
  record_file(history, 10 * kKiB);
  for (int count = 0; count < 4; ++count) {
    EXPECT_FALSE(history.is_single_pass_bulk_reader("tool"));
    record_file(history, kMiB);
  }
  EXPECT_TRUE(history.is_single_pass_bulk_reader("tool"));
}

}  // namespace
}  // namespace capfs::fuse
