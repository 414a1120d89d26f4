// The serial steps of a small handoff. A step that needs no reply completes while replies are held.

#include <sys/stat.h>

#include "client/client_fixture.h"

namespace capfs::sim {
namespace {

class HandoffStepsTest : public ClientFixture, public testing::WithParamInterface<size_t> {
 protected:
  void hold_metadata_replies(SimulatedClient& client) {
    for (const std::string& server : cluster->list_metadata_hosts()) {
      cluster->get_network().hold_frames(server, client.get_host().get_name());
    }
  }
  FileHandle buffer_file(const std::string& path) {
    content = generate_bytes(GetParam());
    const FileHandle handle = open_file(get_writer(), path, true);
    write_range(get_writer(), handle, 0, content);
    return handle;
  }
  Task<Result<void>> close_and_rename(FileHandle handle) {
    get_writer().get_client().close(handle);
    co_await sleep_for(get_writer().get_process().get_loop(), 10us);
    co_return co_await get_writer().rename_path("/temporary", "/published");
  }
  void expect_prompt_read(const std::string& path) {
    const auto read = get_reader().start(get_reader().read_file(path));
    ASSERT_TRUE(get_world().run_until_complete(read, 1s));
    EXPECT_TRUE(has_content(read.get_result(), content));
  }

  std::string content;
};

TEST_P(HandoffStepsTest, CommitReleaseAndRenameNeedNoReply) {
  const FileHandle handle = buffer_file("/temporary");
  hold_metadata_replies(get_writer());
  const auto rename = get_writer().start(close_and_rename(handle));
  get_world().advance_time(300ms);
  expect_prompt_read("/published");
}

TEST_P(HandoffStepsTest, RenameDoesNotPassAnUnfinishedUpload) {
  save_file(get_writer(), "/earlier", "x");
  hold_chunks(get_writer());
  const FileHandle handle = buffer_file("/temporary");
  write_range(get_writer(), handle, GetParam(), generate_bytes(100 * kKiB));
  const auto rename = get_writer().start(close_and_rename(handle));
  get_world().advance_time(1s);
  EXPECT_FALSE(get_reader().run(get_reader().stat_path("/published")));
  get_writer().get_host().cut_power();
  get_world().advance_time(30s);
  EXPECT_FALSE(get_reader().run(get_reader().stat_path("/published")));
}

TEST_P(HandoffStepsTest, LastCommitAcknowledgesTheRevoke) {
  const FileHandle handle = buffer_file("/file");
  const std::string tail = generate_bytes(100 * kKiB);
  write_range(get_writer(), handle, content.size(), tail);
  content += tail;
  hold_chunks(get_writer());
  const auto read = get_reader().start(get_reader().read_file("/file"));
  ASSERT_TRUE(get_world().run_until(
      [&] { return get_writer().get_metric("capfs_client_write_revokes_total") > 0; }, 1s));
  hold_metadata_replies(get_writer());
  release_chunks(get_writer());
  ASSERT_TRUE(get_world().run_until_complete(read, 1s));
  EXPECT_TRUE(has_content(read.get_result(), content));
}

INSTANTIATE_TEST_SUITE_P(Sizes, HandoffStepsTest, testing::Values(4000, 500'000));

// The kernel asks for the attributes of a file before it opens the file.
class AttributeQueryStepsTest : public ClientFixture {
 protected:
  static constexpr size_t kFileSize = 500'000;

  void SetUp() override {
    ClientFixture::SetUp();
    save_file(get_writer(), "/earlier", generate_bytes(kFileSize));
    get_world().advance_time(1s);
    initial_uploaded_bytes = get_writer().get_metric("capfs_client_uploaded_bytes_total");
    content = generate_bytes(kFileSize);
    handle = open_file(get_writer(), "/file", true);
    write_range(get_writer(), handle, 0, content);
  }
  double get_uploaded_bytes() {
    return get_writer().get_metric("capfs_client_uploaded_bytes_total") - initial_uploaded_bytes;
  }
  void expect_current_size() {
    const auto attributes = get_reader().run(get_reader().stat_path("/file"));
    ASSERT_OK(attributes);
    EXPECT_EQ(attributes->size(), content.size());
  }

  double initial_uploaded_bytes = 0;
  std::string content;
  FileHandle handle = 0;
};

TEST_F(AttributeQueryStepsTest, FirstQueryStartsTheUploadOfAnOpenFile) {
  for (int index = 0; index < 3; ++index) {
    expect_current_size();
    get_world().advance_time(200ms);
    EXPECT_EQ(get_uploaded_bytes(), kFileSize);
    const std::string tail = generate_bytes(100 * kKiB);
    write_range(get_writer(), handle, content.size(), tail);
    content += tail;
  }
  EXPECT_EQ(get_writer().get_metric("capfs_client_write_revokes_total"), 0);
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), content));
}

TEST_F(AttributeQueryStepsTest, ReplyForAClosedFileHasTheSharedBits) {
  const InodeId inode_id = get_reader().run(get_reader().stat_path("/file")).value().inode_id();
  const std::string tail = generate_bytes(100 * kKiB);
  write_range(get_writer(), handle, content.size(), tail);
  content += tail;
  hold_chunks(get_writer());
  get_writer().get_client().close(handle);
  const auto query = get_reader().start(get_reader().get_client().get_attributes(inode_id));
  get_world().advance_time(20ms);
  release_chunks(get_writer());
  ASSERT_TRUE(get_world().run_until_complete(query, 1s));
  EXPECT_EQ(query.get_result().value().attributes.size(), content.size());
  EXPECT_EQ(get_reader().get_client().get_cached_size(inode_id, kSharedBits), content.size());
}

TEST_F(AttributeQueryStepsTest, StalledUploadOfAClosedFileDoesNotBlockTheAnswer) {
  hold_chunks(get_writer());
  get_writer().get_client().close(handle);
  const Duration start_time = get_world().get_time();
  expect_current_size();
  EXPECT_LT(get_world().get_time() - start_time, 200ms);
}

TEST_F(ClientFixture, PermissionCheckOfAChangedDirectoryNeedsNoReply) {
  ASSERT_OK(get_writer().run(get_writer().create_path("/job", S_IFDIR | 0755)));
  const auto directory = get_reader().run(get_reader().stat_path("/job"));
  ASSERT_OK(directory);
  save_file(get_writer(), "/job/file", "content");
  get_world().advance_time(2s);
  const auto check_permission = [&] {
    return get_reader().run(get_reader().get_client().get_attributes(
        directory->inode_id(), /*needs_directory_times=*/false));
  };
  const double request_count = get_reader().get_metric("capfs_client_metadata_requests_total");
  for (int index = 0; index < 3; ++index) EXPECT_EQ(check_permission().value().cache_timeout, 0s);
  EXPECT_EQ(get_reader().get_metric("capfs_client_metadata_requests_total"), request_count);
  // One request in the background makes the attributes cacheable again.
  get_world().advance_time(200ms);
  EXPECT_GT(check_permission().value().cache_timeout, 0s);
  EXPECT_EQ(get_reader().get_metric("capfs_client_metadata_requests_total"), request_count + 1);
}

}  // namespace
}  // namespace capfs::sim
