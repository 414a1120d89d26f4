#include "client/access_fixture.h"
#include "client/file_copy.h"

namespace capfs::sim {
namespace {

class ServerCopyTest : public AccessFixture {
 protected:
  void SetUp() override {
    start_sharded_cluster({.data_server_options = {.garbage_retention = 0s}});
    content = generate_bytes((3 * kMiB) + (100 * kKiB));
    save_file(get_writer(), "/1/source", content);
  }

  double count_chunks() {
    get_world().advance_time(10s);
    return cluster->sum_data_metric("capfs_data_chunks") / 3;
  }
  // The reader can then neither send nor receive a chunk.
  void copy_without_transfer(const std::string& path) {
    hold_chunks(get_reader());
    ASSERT_OK(get_reader().run(copy_file(&get_reader(), "/1/source", path)));
    release_chunks(get_reader());
  }
  void remove_file(const std::string& path) {
    ASSERT_OK(get_writer().run(get_writer().remove_path(path)));
  }

  std::string content;
};

TEST_F(ServerCopyTest, CopyWithinAShardSharesTheChunks) {
  copy_without_transfer("/1/copy");
  EXPECT_EQ(get_reader().get_metric("capfs_client_shared_bytes_total"), content.size());
  EXPECT_EQ(count_chunks(), 4);
  remove_file("/1/source");
  EXPECT_EQ(count_chunks(), 4);
  EXPECT_TRUE(has_content(read_file(cluster->get_client(2), "/1/copy"), content));
  remove_file("/1/copy");
  EXPECT_EQ(count_chunks(), 0);
  check_shards();
}

TEST_F(ServerCopyTest, CopyBetweenShardsRunsOnTheDataServers) {
  copy_without_transfer("/2/copy");
  EXPECT_EQ(get_reader().get_metric("capfs_client_duplicated_bytes_total"), content.size());
  remove_file("/1/source");
  EXPECT_EQ(count_chunks(), 4);
  EXPECT_TRUE(has_content(read_file(cluster->get_client(2), "/2/copy"), content));
  check_shards();
}

TEST_F(ServerCopyTest, CopyHasTheEarlierWritesOfTheSourceAndNoLaterOne) {
  const FileHandle handle = open_file(get_writer(), "/1/source", true);
  write_range(get_writer(), handle, 5, "own");
  ASSERT_OK(get_writer().run(copy_file(&get_writer(), "/1/source", "/1/own")));
  const std::string own_content = content.replace(5, 3, "own");
  write_range(get_writer(), handle, 5, "new");
  ASSERT_OK(get_reader().run(copy_file(&get_reader(), "/1/source", "/1/other")));
  write_range(get_writer(), handle, 5, "end");
  EXPECT_TRUE(has_content(read_file(get_writer(), "/1/own"), own_content));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/1/other"), content.replace(5, 3, "new")));
}

TEST_F(ServerCopyTest, ReturnedCopySurvivesTheDeathOfItsClient) {
  const FileHandle source = open_file(get_reader(), "/1/source", false);
  save_file(get_reader(), "/1/copy", "");
  const CopyRequest request{
      .source_handle = source, .handle = open_file(get_reader(), "/1/copy", true), .size = kGiB};
  ASSERT_OK(get_reader().run(get_reader().get_client().copy_range(request)));
  get_reader().get_process().crash();
  EXPECT_TRUE(has_content(read_file(get_writer(), "/1/copy"), content));
}

TEST_F(ServerCopyTest, SubtreeMemberCannotCopyAFileThatHasLeftTheSubtree) {
  SimulatedClient& member = start_restricted_client({.subtree = "/1"});
  ASSERT_OK(member.run(copy_file(&member, "/source", "/inside")));
  const FileHandle source = open_file(member, "/source", false);
  ASSERT_OK(get_writer().run(get_writer().rename_path("/1/source", "/2/outside")));
  save_file(member, "/copy", "");
  const CopyRequest request{
      .source_handle = source, .handle = open_file(member, "/copy", true), .size = kGiB};
  EXPECT_ERROR(member.run(member.get_client().copy_range(request)), ErrorCode::kNotSupported);
  EXPECT_TRUE(has_content(read_file(get_writer(), "/1/copy"), ""));
}

}  // namespace
}  // namespace capfs::sim
