#include "client/client_fixture.h"
#include "protocol/extent_page_group.h"
#include "protocol/limits.h"

namespace capfs::sim {
namespace {

constexpr uint64_t kPageCount = kPagesPerGroup + 8;

class PageGroupTest : public ClientFixture {
 protected:
  void SetUp() override {
    ClientFixture::SetUp();
    writer_handle = open_file(get_writer(), "/image", true);
    write_pages("old");
    reader_handle = open_file(get_reader(), "/image", false);
  }

  void write_pages(const std::string& prefix) {
    for (uint64_t index = 0; index < kPageCount; ++index) {
      write_range(get_writer(), writer_handle, index * kExtentPageSpan,
                  prefix + std::to_string(index));
    }
    ASSERT_OK(sync_file(get_writer(), writer_handle));
  }

  void verify_range(uint64_t offset, const std::string& expected) {
    EXPECT_TRUE(has_content(
        get_reader().run(get_reader().read_range(reader_handle, offset, expected.size())),
        expected));
  }

  // Returns the number of queries.
  double verify_pages(const std::string& prefix) {
    const double initial_count = get_reader().get_metric("capfs_client_metadata_queries_total");
    for (uint64_t step = 0; step < kPageCount; ++step) {
      const uint64_t index = step * 7 % kPageCount;
      verify_range(index * kExtentPageSpan, prefix + std::to_string(index));
    }
    return get_reader().get_metric("capfs_client_metadata_queries_total") - initial_count;
  }

  FileHandle writer_handle = 0;
  FileHandle reader_handle = 0;
};

TEST_F(PageGroupTest, ScatteredReadsQueryOnePageAndThenEachGroup) {
  EXPECT_EQ(verify_pages("old"), 3);
}

TEST_F(PageGroupTest, CachedGroupsAreNotUsedAfterAnOverwrite) {
  verify_pages("old");
  write_pages("new");
  EXPECT_EQ(verify_pages("new"), 3);
}

TEST_F(PageGroupTest, PageThatAGroupOmitsIsNoHole) {
  const std::string inline_data = generate_bytes(6 * kKiB);
  const uint64_t page_offset = 3 * kExtentPageSpan;
  for (uint64_t index = 1; index <= 4; ++index) {
    write_range(get_writer(), writer_handle, page_offset + (index * kSegmentSize), inline_data);
  }
  ASSERT_OK(sync_file(get_writer(), writer_handle));
  EXPECT_EQ(verify_pages("old"), 4);
  verify_range(page_offset + kSegmentSize, inline_data);
}

TEST(PageGroupCodecTest, RejectsAWrongSize) {
  proto::ExtentPageGroup group;
  group.add_entries()->set_page_index(1);
  proto::EncodedPageGroup encoded = encode_page_group(group);
  EXPECT_OK(decode_page_group(encoded));
  for (const uint32_t plain_size : {encoded.plain_size() + 1, UINT32_MAX}) {
    encoded.set_plain_size(plain_size);
    EXPECT_ERROR(decode_page_group(encoded), ErrorCode::kCorrupt);
  }
}

}  // namespace
}  // namespace capfs::sim
