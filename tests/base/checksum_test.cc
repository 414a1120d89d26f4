#include "base/checksum.h"

#include <gtest/gtest.h>

namespace capfs {
namespace {

TEST(ChecksumTest, Crc32cMatchesStandardCheckValue) {
  EXPECT_EQ(compute_crc32c("123456789"), 0xe3069283);
  EXPECT_EQ(compute_crc32c("6789", compute_crc32c("12345")), 0xe3069283);
}

}  // namespace
}  // namespace capfs
