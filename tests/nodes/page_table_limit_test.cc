#include "fuse/page_table_limit.h"

#include <gtest/gtest.h>
#include <sys/sysmacros.h>

#include <fstream>

#include "base/units.h"
#include "support/temporary_directory.h"

namespace capfs::fuse {
namespace {

TEST(SplitOffsetsTest, PartsHaveEqualCachedBytes) {
  RangeSet ranges;
  ranges.add(0, 15 * kMiB);
  EXPECT_TRUE(find_split_offsets(ranges, 4).empty());
  ranges.add(100 * kGiB, 100 * kGiB + 25 * kMiB);
  EXPECT_TRUE(find_split_offsets(ranges, 1).empty());
  EXPECT_EQ(find_split_offsets(ranges, 4),
            (std::vector<uint64_t>{10 * kMiB, 100 * kGiB + 5 * kMiB, 100 * kGiB + 15 * kMiB}));
  EXPECT_EQ(find_split_offsets(ranges, 16).size(), 4);
  for (const uint64_t offset : find_split_offsets(ranges, 3)) EXPECT_EQ(offset % 4096, 0);
}

TEST(MappedBytesTest, EachProcessCountsUpToItsMappedCachedAndResidentBytes) {
  const TemporaryDirectory procfs;
  const auto add_process = [&](const char* name, uint64_t resident_kibibytes, const char* maps) {
    const std::filesystem::path path = procfs.get_path() / name;
    std::filesystem::create_directory(path);
    std::ofstream(path / "status")
        << "RssAnon:\t 1 kB\nRssFile:\t " << resident_kibibytes << " kB\n";
    std::ofstream(path / "maps") << maps;
  };
  add_process("1", 8192, "100000-200000 r--s 00000000 07:1a 42   /file\n");
  add_process("2", 8192, "100000-900000 r--s 00000000 07:1a 42   /file\n");
  add_process("3", 16, "100000-900000 r--s 00000000 07:1a 42   /file\n");
  add_process("4", 8192, "100000-900000 r--s 00000000 07:1b 42   /other 07:1a 42\n");
  add_process("5", 8192, "100000-900000 r--s 00000000 07:1a 43   /uncached\n");
  add_process("self", 8192, "100000-900000 r--s 00000000 07:1a 42   /file\n");
  const InodeByteCounts cached_bytes{{42, 2 * kMiB}};
  EXPECT_EQ(estimate_mapped_bytes(procfs.get_path(), makedev(7, 26), cached_bytes, 32 * kMiB),
            (InodeByteCounts{{42, 3 * kMiB + 16 * kKiB}}));
  EXPECT_TRUE(
      estimate_mapped_bytes(procfs.get_path(), makedev(7, 26), cached_bytes, 33 * kMiB).empty());
}

}  // namespace
}  // namespace capfs::fuse
