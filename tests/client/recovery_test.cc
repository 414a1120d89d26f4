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
    RecoveryRequest request{.inode_id = get_inode_id(path), .requires_synced_size = true};
    get_writer().get_host().cut_power();
    return request;
  }
  Result<RecoveryResult> recover_file(const RecoveryRequest& request) {
    return get_reader().run(get_reader().get_client().recover(request));
  }
  void expect_refusal(const RecoveryRequest& request) {
    EXPECT_TRUE(recover_file(request).value().is_refused);
    EXPECT_ERROR(read_file(get_reader(), path), ErrorCode::kLostWrite);
  }
  void expect_zeros(const RecoveryRequest& request, size_t size) {
    EXPECT_OK(recover_file(request));
    ASSERT_TRUE(has_content(read_file(get_reader(), path), std::string(size, '\0')));
    EXPECT_EQ(get_reader().run(get_reader().stat_path(path))->modification_time().seconds(),
              kRecoveredFileSeconds);
  }
  FileHandle create_sparse_file(const std::string& file_path) {
    const FileHandle handle = open_file(get_writer(), file_path, true);
    EXPECT_OK(get_writer().run(get_writer().truncate_path(file_path, 4)));
    return handle;
  }

  // The writer dies during a flush that has committed the first and the last of three segments.
  RecoveryRequest interrupt_flush(FileHandle handle, const std::string& content,
                                  bool should_close = false) {
    const RecoveryRequest request{.inode_id = get_inode_id(path), .requires_synced_size = true};
    write_range(get_writer(), handle, kHeaderSize, content.substr(kHeaderSize, kMiB - kHeaderSize));
    get_world().advance_time(500ms);
    hold_chunks(get_writer());
    write_range(get_writer(), handle, kMiB, content.substr(kMiB));
    if (should_close) get_writer().get_client().close(handle);
    const auto read = get_reader().start(get_reader().read_file(path));
    get_world().advance_time(1s);
    get_writer().get_host().cut_power();
    EXPECT_TRUE(get_world().run_until_complete(read));
    EXPECT_GE(get_reader().run(get_reader().stat_path(path))->size(), content.size());
    return request;
  }
  FileHandle save_header(const std::string& content) {
    const FileHandle handle = open_file(get_writer(), path, true);
    write_range(get_writer(), handle, 0, content.substr(0, kHeaderSize));
    EXPECT_OK(sync_file(get_writer(), handle));
    return handle;
  }

  static constexpr size_t kHeaderSize = 7;
  const std::string path = "/1/file";
};

TEST_F(RecoveryTest, KeepsNewFileAndMakesItOld) { expect_zeros(lose_write(0, "lost"), 0); }

TEST_F(RecoveryTest, RefusesFileOfWhichOnlyTheSizeWasSaved) {
  get_writer().get_client().close(create_sparse_file(path));
  get_world().advance_time(10s);
  expect_refusal(lose_write(0, "lost"));
}

TEST_F(RecoveryTest, RefusesOpenFileOfWhichOnlyTheSizeWasSaved) {
  create_sparse_file(path);
  expect_refusal(lose_write(0, "lost"));
}

TEST_F(RecoveryTest, KeepsEmptyFileThatSyncfsHasSavedAfterARevoke) {
  get_writer().get_client().close(open_file(get_writer(), path, true));
  ASSERT_OK(get_reader().run(get_reader().truncate_path(path, 0)));
  ASSERT_OK(get_writer().run(get_writer().get_client().sync_all()));
  expect_zeros(lose_write(0, "lost"), 0);
}

TEST_F(RecoveryTest, KeepsFileThatWasSyncedWhileEmpty) {
  save_file(get_writer(), path, "");
  expect_zeros(lose_write(0, "lost"), 0);
}

TEST_F(RecoveryTest, KeepsSparseFilesThatSyncfsHasSaved) {
  get_writer().get_client().close(create_sparse_file("/1/closed"));
  create_sparse_file(path);
  get_world().advance_time(10s);
  ASSERT_OK(get_writer().run(get_writer().get_client().sync_all()));
  const RecoveryRequest closed{.inode_id = get_inode_id("/1/closed"), .requires_synced_size = true};
  write_range(get_writer(), open_file(get_writer(), "/1/closed", true), 0, "lost");
  expect_zeros(lose_write(0, "lost"), 4);
  EXPECT_FALSE(recover_file(closed).value().is_refused);
}

TEST_F(RecoveryTest, KeepsSparseFileThatWasRenamed) {
  create_sparse_file("/1/temporary");
  ASSERT_OK(get_writer().run(get_writer().rename_path("/1/temporary", path)));
  expect_zeros(lose_write(0, "lost"), 4);
}

TEST_F(RecoveryTest, KeepsSparseFileWhoseDirectoryWasRenamed) {
  create_sparse_file(path);
  ASSERT_OK(get_writer().run(get_writer().rename_path("/1", "/moved")));
  ASSERT_OK(get_writer().run(get_writer().rename_path("/moved", "/1")));
  expect_zeros(lose_write(0, "lost"), 4);
}

TEST_F(RecoveryTest, KeepsSparseFileWhoseDirectoryWasSynced) {
  create_sparse_file(path);
  ASSERT_OK(get_writer().run(get_writer().get_client().sync_directory(get_parent_id(path))));
  expect_zeros(lose_write(0, "lost"), 4);
}

TEST_F(RecoveryTest, RefusesSyncedFileThatWasTruncatedAndSizedAgain) {
  save_file(get_writer(), path, "");
  ASSERT_OK(get_writer().run(get_writer().truncate_path(path, 0)));
  create_sparse_file(path);
  expect_refusal(lose_write(0, "lost"));
}

TEST_F(RecoveryTest, KeepsTruncatedFileOfAnotherShard) {
  add_file(path, /*shard_id=*/2);
  ASSERT_OK(get_writer().run(get_writer().truncate_path(path, 0)));
  expect_zeros(lose_write(0, "lost"), 0);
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
  ASSERT_OK(sync_file(get_writer(), open_file(get_writer(), path, true)));
  EXPECT_OK(recover_file(lose_write(10, "lost")));
  EXPECT_TRUE(has_content(read_file(get_reader(), path), std::string(100, '\0')));
}

TEST_F(RecoveryTest, KeepsHolesThatAnotherClientHasRead) {
  save_file(get_writer(), path, "saved");
  ASSERT_OK(get_writer().run(get_writer().truncate_path(path, 100)));
  const std::string content = read_file(get_reader(), path).value();
  EXPECT_FALSE(recover_file(lose_write(10, "lost")).value().is_refused);
  EXPECT_TRUE(has_content(read_file(get_reader(), path), content));
}

TEST_F(RecoveryTest, RefusesUnsyncedExtensionUnlessZerosAreAccepted) {
  const FileHandle handle = save_header("header.");
  ASSERT_OK(get_writer().run(get_writer().truncate_path(path, 100)));
  write_range(get_writer(), handle, 50, "lost");
  RecoveryRequest request = lose_write(10, "lost");
  expect_refusal(request);
  request.requires_synced_size = false;
  EXPECT_OK(recover_file(request));
  EXPECT_TRUE(has_content(read_file(get_reader(), path), "header." + std::string(93, '\0')));
}

TEST_F(RecoveryTest, EndsFileAtTheGapOfAnInterruptedFlush) {
  const std::string content = generate_bytes(2 * kMiB + 100);
  EXPECT_EQ(recover_file(interrupt_flush(save_header(content), content)).value().saved_size, kMiB);
  EXPECT_TRUE(has_content(read_file(get_reader(), path), content.substr(0, kMiB)));
  EXPECT_EQ(get_reader().run(get_reader().stat_path(path))->modification_time().seconds(),
            kRecoveredFileSeconds);
  check_shards();
}

TEST_F(RecoveryTest, EndsWriteOnceFileAtTheGapOfAnInterruptedFlush) {
  proto::SetAttributesOperation operation;
  operation.set_inode_id(get_inode_id("/1"));
  operation.set_is_write_once(true);
  ASSERT_OK(get_writer().run(get_writer().get_client().set_attributes(operation)));
  const std::string content = generate_bytes(2 * kMiB + 100);
  const FileHandle handle = save_header(content);
  EXPECT_OK(recover_file(interrupt_flush(handle, content, /*should_close=*/true)));
  EXPECT_TRUE(has_content(read_file(get_reader(), path), content.substr(0, kMiB)));
  check_shards();
}

TEST_F(RecoveryTest, RefusesGapThatALaterCommitFollows) {
  const std::string content = generate_bytes(2 * kMiB + 100);
  const RecoveryRequest request = interrupt_flush(save_header(content), content);
  SimulatedClient& other = cluster->get_client(2);
  const FileHandle handle = open_file(other, path, true);
  write_range(other, handle, content.size(), "later");
  other.get_client().close(handle);
  expect_refusal(request);
}

TEST_F(RecoveryTest, KeepsFileThatHasReplacedTheLostOne) {
  const RecoveryRequest request = lose_write(0, "lost");
  open_file(get_reader(), path, false);
  SimulatedClient& other = cluster->get_client(2);
  save_file(other, "/1/temporary", "rebuilt");
  ASSERT_OK(other.run(other.rename_path("/1/temporary", path)));
  EXPECT_OK(recover_file(request));
  EXPECT_TRUE(has_content(read_file(get_reader(), path), "rebuilt"));
}

}  // namespace
}  // namespace capfs::sim
