#include "base/checksum.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <bit>

namespace capfs {
namespace {

TEST(ChecksumTest, Crc32cMatchesStandardCheckValue) {
  EXPECT_EQ(compute_crc32c("123456789"), 0xe3069283);
  EXPECT_EQ(compute_crc32c("6789", compute_crc32c("12345")), 0xe3069283);
}

TEST(ChecksumTest, Blake3MatchesReferenceImplementation) {
  // From b3sum. The second input is long enough for the widest SIMD code.
  EXPECT_EQ(fmt::format("{:02x}",
                        fmt::join(std::bit_cast<std::array<uint8_t, 32>>(compute_blake3("")), "")),
            "af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262");
  const Blake3 hash = compute_blake3(std::string(65537, '\0'));
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(std::bit_cast<std::array<uint8_t, 32>>(hash), "")),
            "01779fe4dd4c044195009648d5b24ba30a63f3b7c4958529e423a7da3766baf9");
}

}  // namespace
}  // namespace capfs
