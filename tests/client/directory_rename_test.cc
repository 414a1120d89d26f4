// The rename of a directory saves the buffered writes below it.

#include "client/sharded_fixture.h"

namespace capfs::sim {
namespace {

class DirectoryRenameTest : public ShardedFixture {
 protected:
  void SetUp() override {
    start_sharded_cluster({.client_options = {.write_back_delay = 1h, .batches_creates = true}});
    add_directory("/1/staging", /*shard_id=*/2);
    add_directory("/1/staging/nested", /*shard_id=*/3);
    data = generate_bytes(100 * kKiB);
  }

  FileHandle buffer_file(const std::string& path) {
    const FileHandle handle = open_file(get_writer(), path, true);
    write_range(get_writer(), handle, 0, data);
    return handle;
  }
  Result<void> publish_directory() {
    return get_writer().run(get_writer().rename_path("/1/staging", "/published"));
  }
  void expect_files_after_crash(const std::vector<std::string>& names) {
    get_writer().get_host().cut_power();
    for (const std::string& name : names) {
      EXPECT_TRUE(has_content(read_file(get_reader(), "/published/" + name), data)) << name;
    }
  }

  std::string data;
};

TEST_F(DirectoryRenameTest, SavesBatchedMovedAndLinkedFilesOnAllShards) {
  std::vector<std::string> names{"file", "nested/moved", "nested/linked"};
  buffer_file("/1/staging/file");
  const FileHandle moved_handle = open_file(get_writer(), "/moved", true);
  const FileHandle linked_handle = open_file(get_writer(), "/3/linked", true);
  ASSERT_OK(get_writer().run(get_writer().rename_path("/moved", "/1/staging/nested/moved")));
  ASSERT_OK(get_writer().run(link_path(get_writer(), "/3/linked", "/1/staging/nested/linked")));
  for (const FileHandle handle : {moved_handle, linked_handle})
    write_range(get_writer(), handle, 0, data);
  for (int index = 0; index < 20; ++index) {
    buffer_file("/1/staging/" + names.emplace_back(std::to_string(index)));
  }
  EXPECT_GT(get_writer().get_metric("capfs_client_batched_creates_total"), 0);
  ASSERT_OK(publish_directory());
  expect_files_after_crash(names);
}

TEST_F(DirectoryRenameTest, SavesFileWhoseOtherLinkWasRemovedFromAReleasedDirectory) {
  start_sharded_cluster({.client_options = {.write_back_delay = 1h, .max_cached_inodes = 1}});
  add_directory("/1/staging", /*shard_id=*/0);
  const FileHandle handle = open_file(get_writer(), "/file", true);
  ASSERT_OK(get_reader().run(link_path(get_reader(), "/file", "/1/staging/linked")));
  ASSERT_OK(get_writer().run(get_writer().stat_path("/file")));
  get_world().advance_time(5s);
  ASSERT_OK(get_writer().run(get_writer().remove_path("/file")));
  write_range(get_writer(), handle, 0, data);
  ASSERT_OK(publish_directory());
  expect_files_after_crash({"linked"});
}

TEST_F(DirectoryRenameTest, ExchangeSavesItsDestination) {
  add_directory("/published", /*shard_id=*/1);
  buffer_file("/1/staging/nested/file");
  ASSERT_OK(get_writer().run(
      rename_path(get_writer(), "/published", "/1/staging", proto::RenameOperation::EXCHANGE)));
  expect_files_after_crash({"nested/file"});
}

TEST_F(DirectoryRenameTest, LossOfEarlierProcessFailsRenameAndSyncUntilItsFileIsRemoved) {
  add_directory("/1/other", /*shard_id=*/2);
  buffer_file("/1/staging/nested/file");
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    get_world().advance_time(100ms);
    cluster->start_client(0);
    EXPECT_ERROR(get_writer().run(get_writer().get_client().sync_all()), ErrorCode::kLostWrite);
    EXPECT_ERROR(get_writer().run(get_writer().rename_path("/1/staging", "/published")),
                 ErrorCode::kLostWrite);
  }
  EXPECT_OK(get_writer().run(get_writer().rename_path("/1/other", "/unrelated")));
  cluster->start_client(1);
  EXPECT_OK(get_reader().run(get_reader().get_client().sync_all()));
  ASSERT_OK(get_reader().run(get_reader().remove_path("/1/staging/nested/file")));
  EXPECT_OK(get_writer().run(get_writer().get_client().sync_all()));
  EXPECT_OK(get_writer().run(get_writer().rename_path("/1/staging", "/published")));
  check_shards();
}

TEST_F(DirectoryRenameTest, SavesMappedFile) {
  const FileHandle handle = buffer_file("/1/staging/file");
  ASSERT_OK(get_writer().run(get_writer().get_client().read(
      {.handle = handle, .size = 4096, .needs_exclusive_access = true})));
  ASSERT_OK(publish_directory());
  expect_files_after_crash({"file"});
}

TEST_F(DirectoryRenameTest, DoesNotWaitForFileOutsideTheDirectory) {
  hold_chunks(get_writer());
  buffer_file("/2/image");
  EXPECT_OK(publish_directory());
}

TEST_F(DirectoryRenameTest, FailsWithoutSpace) {
  set_data_disk_conditions({.capacity_bytes = 0});
  buffer_file("/1/staging/nested/file");
  EXPECT_ERROR(publish_directory(), ErrorCode::kNoSpace);
}

TEST_F(DirectoryRenameTest, FailsAboveLostWriteUntilThatFileIsRemoved) {
  SimulatedClient& writer = get_writer();
  const FileHandle handle = buffer_file("/1/staging/nested/file");
  writer.get_process().pause();
  get_world().advance_time(2 * cluster->get_config().lease_duration);
  writer.get_process().resume();
  writer.get_client().close(handle);
  // The client releases its state of the file meanwhile.
  get_world().advance_time(30s);
  EXPECT_ERROR(publish_directory(), ErrorCode::kLostWrite);
  EXPECT_OK(writer.run(writer.rename_path("/2", "/unrelated")));
  ASSERT_OK(writer.run(writer.remove_path("/1/staging/nested/file")));
  EXPECT_OK(publish_directory());
}

}  // namespace
}  // namespace capfs::sim
