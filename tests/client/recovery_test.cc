#include <gmock/gmock.h>

#include "client/sharded_fixture.h"
#include "protocol/limits.h"

namespace capfs::sim {
namespace {

class RecoveryTest : public ShardedFixture {
 protected:
  // Returns the request for "/1/file" after its writer has died with a buffered write.
  RecoveryRequest lose_write(uint64_t offset, std::string data) {
    write_range(get_writer(), open_file(get_writer(), path, true), offset, std::move(data));
    RecoveryRequest request{get_inode_id(path), get_parent_id(path), get_name(path)};
    get_writer().get_host().cut_power();
    return request;
  }
  Result<RecoveryResult> recover_file(const RecoveryRequest& request) {
    return get_reader().run(get_reader().get_client().recover(request));
  }
  void expect_removal(const RecoveryRequest& request) {
    EXPECT_TRUE(recover_file(request).value().is_removed);
    EXPECT_ERROR(read_file(get_reader(), path), ErrorCode::kNotFound);
  }

  const std::string path = "/1/file";
};

TEST_F(RecoveryTest, RemovesNewFile) { expect_removal(lose_write(0, "lost")); }

TEST_F(RecoveryTest, RemovesFileOfWhichOnlyTheSizeWasSaved) {
  get_writer().get_client().close(open_file(get_writer(), path, true));
  ASSERT_OK(get_writer().run(get_writer().truncate_path(path, 4)));
  expect_removal(lose_write(0, "lost"));
}

TEST_F(RecoveryTest, RemovesOpenFileOfWhichOnlyTheSizeWasSaved) {
  open_file(get_writer(), path, true);
  ASSERT_OK(get_writer().run(get_writer().truncate_path(path, 4)));
  expect_removal(lose_write(0, "lost"));
}

TEST_F(RecoveryTest, RemovesEmptyFileThatWasOnlyClosed) {
  get_writer().get_client().close(open_file(get_writer(), path, true));
  get_world().advance_time(10s);
  expect_removal(lose_write(0, "lost"));
}

TEST_F(RecoveryTest, KeepsFileThatWasSyncedWhileEmpty) {
  save_file(get_writer(), path, "");
  EXPECT_FALSE(recover_file(lose_write(0, "lost")).value().is_removed);
  EXPECT_TRUE(has_content(read_file(get_reader(), path), ""));
}

TEST_F(RecoveryTest, KeepsEmptyFilesThatSyncfsHasSaved) {
  get_writer().get_client().close(open_file(get_writer(), "/1/closed", true));
  open_file(get_writer(), path, true);
  get_world().advance_time(10s);
  ASSERT_OK(get_writer().run(get_writer().get_client().sync_all()));
  const RecoveryRequest closed{get_inode_id("/1/closed"), get_parent_id(path), "closed"};
  write_range(get_writer(), open_file(get_writer(), "/1/closed", true), 0, "lost");
  EXPECT_FALSE(recover_file(lose_write(0, "lost")).value().is_removed);
  EXPECT_FALSE(recover_file(closed).value().is_removed);
}

TEST_F(RecoveryTest, KeepsEmptyFileThatWasRenamed) {
  open_file(get_writer(), "/1/temporary", true);
  ASSERT_OK(get_writer().run(get_writer().rename_path("/1/temporary", path)));
  EXPECT_FALSE(recover_file(lose_write(0, "lost")).value().is_removed);
}

TEST_F(RecoveryTest, KeepsEmptyFileWhoseDirectoryWasRenamed) {
  open_file(get_writer(), path, true);
  ASSERT_OK(get_writer().run(get_writer().rename_path("/1", "/moved")));
  ASSERT_OK(get_writer().run(get_writer().rename_path("/moved", "/1")));
  EXPECT_FALSE(recover_file(lose_write(0, "lost")).value().is_removed);
}

TEST_F(RecoveryTest, KeepsEmptyFileWhoseDirectoryWasSynced) {
  open_file(get_writer(), path, true);
  ASSERT_OK(get_writer().run(get_writer().get_client().sync_directory(get_parent_id(path))));
  EXPECT_FALSE(recover_file(lose_write(0, "lost")).value().is_removed);
}

TEST_F(RecoveryTest, RemovesSyncedEmptyFileThatWasTruncatedAgain) {
  save_file(get_writer(), path, "");
  ASSERT_OK(get_writer().run(get_writer().truncate_path(path, 0)));
  expect_removal(lose_write(0, "lost"));
}

TEST_F(RecoveryTest, RemovesTruncatedFileOfAnotherShardAndInvalidatesItsEntry) {
  add_file(path, /*shard_id=*/2);
  ASSERT_OK(get_writer().run(get_writer().truncate_path(path, 0)));
  const RecoveryRequest request = lose_write(0, "lost");
  const auto entry =
      get_reader().run(get_reader().get_client().look_up(request.parent_id, request.name));
  expect_removal(request);
  EXPECT_THAT(get_reader().get_kernel_cache().invalidations,
              testing::Contains(std::pair(entry.value().name_id, kName)));
}

TEST_F(RecoveryTest, KeepsSavedDataReportsTheLossAndMakesTheFileOld) {
  save_file(get_writer(), path, "saved");
  const RecoveryResult result = recover_file(lose_write(5, "lost")).value();
  EXPECT_EQ(result.saved_size, 5);
  EXPECT_TRUE(result.lost_ranges.contains(5, kUnboundedEnd) && !result.lost_ranges.overlaps(0, 5));
  EXPECT_TRUE(has_content(read_file(get_reader(), path), "saved"));
  EXPECT_EQ(get_reader().run(get_reader().stat_path(path))->modification_time().seconds(),
            kRecoveredFileSeconds);
}

TEST_F(RecoveryTest, KeepsSavedHoles) {
  save_file(get_writer(), path, "");
  ASSERT_OK(get_writer().run(get_writer().truncate_path(path, 100)));
  EXPECT_OK(recover_file(lose_write(10, "lost")));
  EXPECT_TRUE(has_content(read_file(get_reader(), path), std::string(100, '\0')));
}

TEST_F(RecoveryTest, KeepsFileThatHasReplacedTheLostOne) {
  const RecoveryRequest request = lose_write(0, "lost");
  open_file(get_reader(), path, false);
  SimulatedClient& other = cluster->get_client(2);
  save_file(other, "/1/temporary", "rebuilt");
  ASSERT_OK(other.run(other.rename_path("/1/temporary", path)));
  EXPECT_ERROR(recover_file(request), ErrorCode::kBusy);
  EXPECT_TRUE(has_content(read_file(get_reader(), path), "rebuilt"));
}

}  // namespace
}  // namespace capfs::sim
