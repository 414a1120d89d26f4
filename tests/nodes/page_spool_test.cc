#include "fuse/watchdog/page_spool.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

namespace capfs::fuse {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PageSpoolTest : public testing::Test {
 public:
  // The offset is the request's number.
  bool append_write(uint64_t request_number, std::string_view data) const {
    const fuse_in_header header{.opcode = FUSE_WRITE, .unique = request_number, .nodeid = 7};
    const fuse_write_in write{.offset = request_number, .size = static_cast<uint32_t>(data.size())};
    std::string message(reinterpret_cast<const char*>(&header), sizeof(header));
    message.append(reinterpret_cast<const char*>(&write), sizeof(write)).append(data);
    const std::optional<uint64_t> end_offset = spool->stage_write(message);
    if (end_offset) spool->publish_write(*end_offset);
    return end_offset.has_value();
  }

  std::vector<std::string> take_records() const {
    std::vector<std::string> records;
    for (const SpooledPages& pages : spool->take_pages()) {
      records.push_back(
          fmt::format("{}:{}:{}", pages.node_id, pages.offset, pages.data.get_view()));
    }
    spool->release_pages();
    return records;
  }

  PageSpool::SharedState state{};
  std::unique_ptr<PageSpool> spool = PageSpool::create(&state, /*capacity_bytes=*/kMiB).value();
};

TEST_F(PageSpoolTest, ReturnsEachWriteOnceInTheOrderOfItsReply) {
  ASSERT_TRUE(append_write(4, "first"));
  ASSERT_TRUE(append_write(2, "second"));
  EXPECT_THAT(take_records(), ElementsAre("7:4:first", "7:2:second"));
  EXPECT_THAT(take_records(), IsEmpty());
}

TEST_F(PageSpoolTest, ListsANodeUntilTheOutermostReleaseOfItsPages) {
  ASSERT_TRUE(append_write(2, "first"));
  EXPECT_THAT(spool->list_unreleased_nodes(), ElementsAre(7));
  EXPECT_EQ(spool->take_pages().size(), 1U);
  EXPECT_THAT(take_records(), IsEmpty());
  EXPECT_THAT(spool->list_unreleased_nodes(), ElementsAre(7));
  spool->release_pages();
  EXPECT_THAT(spool->list_unreleased_nodes(), IsEmpty());
}

TEST_F(PageSpoolTest, RefusesWritesAboveTheCapacityAndReleasesTheMemoryOfTakenOnes) {
  const std::string data(600 * kKiB, 'x');
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(append_write(2, data));
    EXPECT_FALSE(append_write(4, data));
    EXPECT_TRUE(take_records() == std::vector{"7:2:" + data});
  }
  struct stat status{};
  ASSERT_EQ(fstat(spool->get_descriptor(), &status), 0);
  EXPECT_LE(status.st_blocks * 512, status.st_blksize);
}

TEST_F(PageSpoolTest, DropsALateCopyOfARequestThatTheDaemonHasAnswered) {
  state.is_receiving = true;
  spool->ignore_request(2);
  EXPECT_THAT(take_records(), IsEmpty());
  ASSERT_TRUE(append_write(2, "old"));
  ASSERT_TRUE(append_write(4, "new"));
  state.is_receiving = false;
  EXPECT_THAT(take_records(), ElementsAre("7:4:new"));
}

}  // namespace
}  // namespace capfs::fuse
