#include <gmock/gmock.h>

#include "base/disk.h"
#include "sim/world/world.h"
#include "support/result_assertions.h"

namespace capfs {
namespace {

constexpr uint32_t kMagic = 0x54534554;
constexpr uint64_t kHeaderSize = 16;

class CheckedFileTest : public testing::Test {
 protected:
  Result<void> write_content(std::string_view content) {
    return write_checked_file(disk, "state", kMagic, /*format_version=*/1, content);
  }
  Result<std::string> read_content() { return read_checked_file(disk, "state", kMagic, 1); }

  sim::World world{/*seed=*/1};
  sim::SimulatedHost& host = world.get_host("host");
  sim::SimulatedDisk& disk = host.get_disk();
};

TEST_F(CheckedFileTest, DistinguishesAbsenceAnotherVersionAndAnotherKind) {
  EXPECT_ERROR(read_content(), ErrorCode::kNotFound);
  ASSERT_OK(write_content(""));
  EXPECT_EQ(read_content().value(), "");
  EXPECT_ERROR(read_checked_file(disk, "state", kMagic, 2), ErrorCode::kNotSupported);
  EXPECT_ERROR(read_checked_file(disk, "state", kMagic + 1, 1), ErrorCode::kCorrupt);
}

TEST_F(CheckedFileTest, UnsyncedWriteSurvivesAProcessCrash) {
  ASSERT_OK(write_content("old"));
  ASSERT_OK(write_checked_file(disk, "state", kMagic, 1, "new", /*should_sync=*/false));
  host.crash_processes();
  EXPECT_EQ(read_content().value(), "new");
}

TEST_F(CheckedFileTest, DetectsAFlippedBitAtEveryOffset) {
  for (uint64_t offset = 0; offset < kHeaderSize + 7; ++offset) {
    ASSERT_OK(write_content("content"));
    disk.flip_bit("state", offset);
    EXPECT_ERROR(read_content(), ErrorCode::kCorrupt) << "offset=" << offset;
  }
}

TEST_F(CheckedFileTest, DetectsEveryChangeOfSize) {
  for (uint64_t size = 0; size < 2 * kHeaderSize; ++size) {
    ASSERT_OK(write_content("content"));
    ASSERT_OK(disk.open_file("state", OpenMode::kExisting).value()->truncate(size));
    EXPECT_EQ(has_error(read_content(), ErrorCode::kCorrupt), size != kHeaderSize + 7) << size;
  }
}

TEST_F(CheckedFileTest, PowerLossLeavesTheOldOrTheNewContent) {
  const std::string new_content(5000, 'n');
  for (int iteration = 0; iteration < 600; ++iteration) {
    ASSERT_OK(write_content("old"));
    // The write makes five operations, so index 5 cuts the power after it has returned.
    host.cut_power_at_disk_operation(iteration % 6);
    const bool is_acknowledged = write_content(new_content).has_value();
    ASSERT_FALSE(disk.get_space());
    host.power_on();
    const Result<std::string> content = read_content();
    ASSERT_OK(content);
    ASSERT_THAT(*content, testing::AnyOf(new_content, is_acknowledged ? new_content : "old"));
  }
}

TEST_F(CheckedFileTest, RecoveredContentSurvivesPowerLoss) {
  ASSERT_OK(write_content("old"));
  // The fifth operation is the sync of the directory.
  disk.set_operation_trigger(4, [this] { disk.set_online(false); });
  ASSERT_FALSE(write_content("new"));
  disk.set_online(true);
  EXPECT_EQ(recover_checked_file(disk, "state", kMagic, 1).value(), "new");
  disk.apply_power_loss(sim::PowerLossMode::kDropUnsynced);
  EXPECT_EQ(read_content().value(), "new");
}

}  // namespace
}  // namespace capfs
