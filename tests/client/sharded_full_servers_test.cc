#include "base/cancellation.h"
#include "client/sharded_fixture.h"

namespace capfs::sim {
namespace {

// The file "/2/file" is on shard 1, and has a buffered write for which the servers have no space.
class ShardedFullServersTest : public ShardedFixture {
 protected:
  void SetUp() override {
    ShardedFixture::SetUp();
    add_file("/2/file", 1);
    add_file("/2/other", 2);
    set_data_disk_conditions({.capacity_bytes = 0});
    data = generate_bytes(100 * kKiB);
    handle = open_file(get_writer(), "/2/file", true);
    write_range(get_writer(), handle, 0, data);
  }

  Result<void> run_change(Task<Result<void>> change) {
    change.set_cancellation(&cancellation);
    return get_writer().run(std::move(change));
  }

  std::string data;
  FileHandle handle = 0;
  Cancellation cancellation;
};

TEST_F(ShardedFullServersTest, OtherClientRemovesClosedFileBehindRevokeOfReader) {
  SimulatedClient& writer = get_writer();
  writer.get_client().close(handle);
  EXPECT_ERROR(read_file(get_reader(), "/2/file"), ErrorCode::kNoSpace);
  EXPECT_OK(get_reader().run(get_reader().remove_path("/2/file")));
  EXPECT_ERROR(writer.run(writer.stat_path("/2/file")), ErrorCode::kNotFound);
  check_shards();
  EXPECT_TRUE(get_world().run_until_complete(writer.start(writer.get_client().shut_down()), 10s));
}

TEST_F(ShardedFullServersTest, FileThatOtherClientReplacesKeepsItsDataWhileItIsOpen) {
  SimulatedClient& writer = get_writer();
  const InodeId inode_id = get_inode_id("/2/file");
  EXPECT_OK(get_reader().run(get_reader().rename_path("/2/other", "/2/file")));
  EXPECT_EQ(
      writer.run(writer.get_client().get_attributes(inode_id)).value().attributes.link_count(), 0);
  check_shards();
  set_data_disk_conditions({});
  get_world().advance_time(15s);
  EXPECT_OK(sync_file(writer, handle));
  EXPECT_TRUE(has_content(writer.run(writer.read_range(handle, 0, data.size())), data));
}

TEST_F(ShardedFullServersTest, WriterRemovesItsClosedFile) {
  get_writer().get_client().close(handle);
  EXPECT_OK(run_change(get_writer().remove_path("/2/file")));
  EXPECT_ERROR(read_file(get_reader(), "/2/file"), ErrorCode::kNotFound);
  get_world().advance_time(2s);
  EXPECT_OK(get_writer().run(get_writer().get_client().sync_all()));
  check_shards();
}

TEST_F(ShardedFullServersTest, WriterReplacesItsClosedFile) {
  get_writer().get_client().close(handle);
  EXPECT_OK(run_change(rename_path(get_writer(), "/2/other", "/2/file")));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/2/file"), "/2/other"));
  check_shards();
}

TEST_F(ShardedFullServersTest, RemovedFileKeepsItsWritesWhileItIsOpen) {
  EXPECT_OK(run_change(get_writer().remove_path("/2/file")));
  set_data_disk_conditions({});
  EXPECT_TRUE(has_content(get_writer().run(get_writer().read_range(handle, 0, data.size())), data));
  check_shards();
}

TEST_F(ShardedFullServersTest, FailedRenameKeepsTheWritesOfItsDestination) {
  get_writer().get_client().close(handle);
  const auto rename = get_writer().start(rename_path(get_writer(), "/2/other", "/2/file"));
  get_world().advance_time(400ms);
  ASSERT_OK(get_reader().run(get_reader().remove_path("/2/other")));
  ASSERT_TRUE(get_world().run_until_complete(rename));
  EXPECT_ERROR(rename.get_result(), ErrorCode::kNotFound);
  set_data_disk_conditions({});
  EXPECT_TRUE(has_content(read_file(get_reader(), "/2/file"), data));
  check_shards();
}

TEST_F(ShardedFullServersTest, RemovalBehindAnotherRevokeKeepsTheWritesOfAnOpenFile) {
  EXPECT_ERROR(read_file(get_reader(), "/2/file"), ErrorCode::kNoSpace);
  EXPECT_OK(run_change(get_writer().remove_path("/2/file")));
  set_data_disk_conditions({});
  get_world().advance_time(5s);
  EXPECT_OK(sync_file(get_writer(), handle));
  EXPECT_TRUE(has_content(get_writer().run(get_writer().read_range(handle, 0, data.size())), data));
  check_shards();
}

TEST_F(ShardedFullServersTest, RemovalBehindAnotherLockFailsAndKeepsTheWrites) {
  set_data_disk_conditions({});
  ASSERT_OK(get_writer().run(link_path(get_writer(), "/2/file", "/1/link")));
  // The transfer to a preferred leader would restart the rename, and queue it behind the removal.
  get_world().advance_time(60s);
  set_data_disk_conditions({.capacity_bytes = 0});
  data = generate_bytes(data.size());
  write_range(get_writer(), handle, 0, data);
  const auto rename = get_reader().start(rename_path(get_reader(), "/1/link", "/3/link"));
  get_world().advance_time(1s);
  EXPECT_ERROR(run_change(get_writer().remove_path("/2/file")), ErrorCode::kNoSpace);
  set_data_disk_conditions({});
  ASSERT_TRUE(get_world().run_until_complete(rename));
  get_world().advance_time(5s);
  EXPECT_OK(sync_file(get_writer(), handle));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/2/file"), data));
  check_shards();
}

}  // namespace
}  // namespace capfs::sim
