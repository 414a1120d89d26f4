#include <gmock/gmock.h>

#include <set>

#include "base/async.h"
#include "sim/world/world.h"
#include "support/result_assertions.h"

namespace capfs::sim {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

Result<void> write_at(DiskFile& file, uint64_t offset, std::string_view bytes) {
  return file.write(offset, {&bytes, 1});
}

class SimulatedDiskTest : public testing::Test {
 protected:
  std::shared_ptr<DiskFile> create_durable_file(const std::string& path, std::string_view bytes) {
    auto file = disk_.open_file(path, OpenMode::kCreateEmpty).value();
    EXPECT_OK(write_at(*file, 0, bytes));
    EXPECT_OK(file->sync());
    EXPECT_OK(disk_.sync_directory(""));
    return file;
  }
  std::string read_file(const std::string& path) {
    const auto file = disk_.open_file(path, OpenMode::kExisting);
    return file ? std::string((*file)->read(0, kMiB).value().get_view()) : "absent";
  }

  World world_{1};
  SimulatedHost& host_ = world_.get_host("host");
  SimulatedDisk& disk_ = host_.get_disk();
};

TEST_F(SimulatedDiskTest, FileMatchesAStringUnderRandomOperations) {
  Random& random = world_.get_random();
  const auto file = create_durable_file("file", "");
  std::string expected;
  for (int step = 0; step < 3000; ++step) {
    const uint64_t offset = random.generate_below(1000);
    const std::string bytes = random.generate_bytes(random.generate_between(1, 200));
    if (random.generate_bool(0.6)) {
      ASSERT_OK(write_at(*file, offset, bytes));
      expected.resize(std::max(expected.size(), offset + bytes.size()));
      expected.replace(offset, bytes.size(), bytes);
    } else if (random.generate_bool(0.8)) {
      ASSERT_OK(file->punch_hole(offset, bytes.size()));
      const size_t size = expected.size();
      if (offset < size) expected.replace(offset, bytes.size(), bytes.size(), '\0').resize(size);
    } else {
      ASSERT_OK(file->truncate(offset));
      expected.resize(offset);
    }
    const uint64_t read_offset = random.generate_below(expected.size() + 1);
    ASSERT_EQ(file->read(read_offset, 500).value().get_view(), expected.substr(read_offset, 500));
  }
  disk_.apply_power_loss(PowerLossMode::kKeepUnsynced);
  EXPECT_EQ(read_file("file"), expected);
}

TEST_F(SimulatedDiskTest, PowerLossKeepsDropsTearsAndReordersUnsyncedWrites) {
  std::set<std::string> outcomes;
  for (int round = 0; round < 3000; ++round) {
    const auto file = create_durable_file("file", std::string(2048, 'o'));
    ASSERT_OK(write_at(*file, 0, std::string(1024, 'a')));
    ASSERT_OK(write_at(*file, 1024, std::string(512, 'b')));
    disk_.apply_power_loss();
    EXPECT_ERROR(file->sync(), ErrorCode::kIoError);
    const std::string content = read_file("file");
    outcomes.insert({content.at(0), content.at(512), content.at(1024), content.at(1536)});
  }
  EXPECT_THAT(outcomes,
              UnorderedElementsAre("oooo", "aooo", "oaoo", "aaoo", "oobo", "aobo", "oabo", "aabo"));
}

TEST_F(SimulatedDiskTest, RenameIsAtomicButNeedsADirectorySync) {
  std::set<std::string> outcomes;
  for (int round = 0; round < 100; ++round) {
    create_durable_file("target", "old");
    create_durable_file("temporary", "new");
    ASSERT_OK(disk_.rename("temporary", "target"));
    const bool is_synced = round % 2 == 0 && disk_.sync_directory("");
    disk_.apply_power_loss();
    outcomes.insert(
        fmt::format("{} {} {}", is_synced, read_file("target"), read_file("temporary")));
  }
  EXPECT_THAT(outcomes,
              UnorderedElementsAre("true new absent", "false new absent", "false old new"));
}

TEST_F(SimulatedDiskTest, PowerLossRevertsUnsyncedCreationsAndRemovals) {
  ASSERT_OK(disk_.create_directory("directory"));
  create_durable_file("durable", "x");
  create_durable_file("directory/file", "x");
  ASSERT_OK(disk_.remove("durable"));
  EXPECT_ERROR(disk_.remove("directory"), ErrorCode::kDirectoryNotEmpty);
  disk_.apply_power_loss(PowerLossMode::kDropUnsynced);
  EXPECT_EQ(read_file("durable"), "x");
  EXPECT_THAT(disk_.list_directory("directory").value(), ElementsAre());
}

TEST_F(SimulatedDiskTest, PowerLossInterruptsOffloadedWork) {
  SimulatedProcess& process = host_.start_process();
  const auto file = create_durable_file("file", "00");
  host_.cut_power_at_disk_operation(3, PowerLossMode::kDropUnsynced);
  std::vector<bool> results;
  const auto pending = process.start_task(run_offloaded(process.get_loop(), WorkKind::kDisk, [&] {
    for (uint64_t offset = 0; offset < 2; ++offset) {
      results.push_back(write_at(*file, offset, "1").has_value());
      results.push_back(file->sync().has_value());
    }
  }));
  EXPECT_FALSE(world_.run_until_complete(pending));
  EXPECT_THAT(results, ElementsAre(true, true, true, false));
  EXPECT_FALSE(process.is_running());
  host_.power_on();
  EXPECT_EQ(read_file("file"), "10");
}

TEST_F(SimulatedDiskTest, CrashAtAnOperationKeepsUnsyncedWrites) {
  const auto file = create_durable_file("file", "00");
  host_.crash_at_disk_operation(1);
  EXPECT_OK(write_at(*file, 0, "1"));
  EXPECT_ERROR(write_at(*file, 1, "1"), ErrorCode::kIoError);
  host_.power_on();
  EXPECT_EQ(read_file("file"), "10");
}

TEST_F(SimulatedDiskTest, InjectsErrorsAndAFailedSyncLosesData) {
  const auto file = create_durable_file("file", std::string(20, '0'));
  for (uint64_t offset = 0; offset < 20; ++offset) ASSERT_OK(write_at(*file, offset, "1"));
  disk_.set_conditions({.read_error_rate = 1, .write_error_rate = 1, .sync_error_rate = 1});
  EXPECT_ERROR(file->read(0, 1), ErrorCode::kIoError);
  EXPECT_ERROR(write_at(*file, 0, "1"), ErrorCode::kIoError);
  EXPECT_ERROR(file->sync(), ErrorCode::kIoError);
  disk_.set_conditions({});
  ASSERT_OK(file->sync());
  EXPECT_EQ(read_file("file"), std::string(20, '1'));
  disk_.apply_power_loss();
  EXPECT_NE(read_file("file"), std::string(20, '1'));
}

TEST_F(SimulatedDiskTest, CapacityCountsOnlyStoredBytes) {
  disk_.set_conditions({.capacity_bytes = 10});
  const auto file = create_durable_file("file", "12345");
  EXPECT_OK(write_at(*file, 1000 * kGiB, "12345"));
  EXPECT_ERROR(write_at(*file, 5, "6"), ErrorCode::kNoSpace);
  EXPECT_OK(write_at(*file, 0, "overw"));
  EXPECT_OK(file->punch_hole(0, 2));
  EXPECT_EQ(disk_.get_space().value().available_bytes, 2);
}

TEST_F(SimulatedDiskTest, RestoresAnImageFromBeforeABitFlip) {
  create_durable_file("file", "content");
  const DiskImage image = disk_.copy_image();
  ASSERT_TRUE(disk_.flip_random_bit());
  disk_.apply_power_loss(PowerLossMode::kDropUnsynced);
  EXPECT_NE(read_file("file"), "content");
  disk_.erase_all();
  EXPECT_EQ(read_file("file"), "absent");
  disk_.restore_image(image);
  EXPECT_EQ(read_file("file"), "content");
}

TEST_F(SimulatedDiskTest, SlowOperationsDelayTheCompletion) {
  SimulatedProcess& process = host_.start_process();
  disk_.set_conditions({.operation_delay = {1s, 1s}});
  world_.run_task(process, run_offloaded(process.get_loop(), WorkKind::kDisk,
                                         [&] { create_durable_file("file", "x"); }));
  EXPECT_EQ(std::chrono::round<std::chrono::seconds>(world_.get_time()), 4s);
}

}  // namespace
}  // namespace capfs::sim
