#include "protocol/name_filter.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace capfs {
namespace {

std::vector<uint64_t> hash_names(std::string_view prefix, size_t name_count) {
  std::vector<uint64_t> hashes;
  while (hashes.size() < name_count) {
    hashes.push_back(NameFilter::hash_name(fmt::format("{}-{}", prefix, hashes.size())));
  }
  return hashes;
}

size_t count_positives(const NameFilter& filter, const std::vector<uint64_t>& hashes) {
  return std::ranges::count_if(hashes, [&](uint64_t hash) { return filter.may_contain(hash); });
}

TEST(NameFilterTest, HasNoFalseNegativeAndUnderOnePercentOfFalsePositives) {
  const std::vector<uint64_t> absent_hashes = hash_names("absent", 100'000);
  for (const size_t name_count : {0, 1, 50, 5000, 100'000}) {
    const std::vector<uint64_t> hashes = hash_names("file", name_count);
    const NameFilter received(NameFilter::build(hashes).get_bytes());
    EXPECT_EQ(count_positives(received, hashes), name_count);
    EXPECT_LT(count_positives(received, absent_hashes), 1000) << "name_count=" << name_count;
    EXPECT_FALSE(received.is_saturated());
  }
}

TEST(NameFilterTest, CapacityIsTheLargestNameCountThatFits) {
  const size_t capacity = NameFilter::get_capacity(1001);
  EXPECT_LE(NameFilter::build(hash_names("file", capacity)).get_bytes().size(), 1001);
  EXPECT_GT(NameFilter::build(hash_names("file", capacity + 1)).get_bytes().size(), 1001);
}

TEST(NameFilterTest, SaturatesBeforeFourPercentOfFalsePositives) {
  NameFilter filter = NameFilter::build(hash_names("file", 1000));
  for (const uint64_t hash : hash_names("new", 1000)) {
    if (!filter.is_saturated()) filter.insert_hash(hash);
  }
  EXPECT_TRUE(filter.is_saturated());
  EXPECT_LT(count_positives(filter, hash_names("absent", 10'000)), 400);
}

}  // namespace
}  // namespace capfs
