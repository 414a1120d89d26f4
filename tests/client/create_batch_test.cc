#include <gmock/gmock.h>
#include <sys/stat.h>

#include "client/client_fixture.h"
#include "protocol/entry_name.h"
#include "protocol/limits.h"

namespace capfs::sim {
namespace {

using testing::Contains;

class CreateBatchTest : public ClientFixture {
 protected:
  void SetUp() override {
    start_cluster(
        {.client_options = {
             .batches_creates = true, .min_burst_create_count = 2, .create_batch_timeout = 1s}});
    ASSERT_OK(get_writer().run(get_writer().create_path("/output", S_IFDIR | 0755)));
    write_file("/output/first");
    write_file("/output/second");
  }

  // The content is the path.
  void write_file(const std::string& path) {
    const FileHandle handle = open_file(get_writer(), path, true);
    write_range(get_writer(), handle, 0, path);
    get_writer().get_client().close(handle);
  }
  void hold_requests() {
    for (const std::string& host : cluster->list_metadata_hosts()) {
      cluster->get_network().hold_frames("client-0", host);
    }
  }
  void release_requests() {
    for (const std::string& host : cluster->list_metadata_hosts()) {
      cluster->get_network().release_frames("client-0", host);
    }
  }
  // Returns after a create of "/output/lost" has returned and its client has died.
  void lose_create() {
    get_world().advance_time(100ms);
    hold_requests();
    write_file("/output/lost");
    get_writer().get_host().crash_processes();
  }
  void expect_complete_directory(const std::string& path) {
    get_writer().get_host().crash_processes();
    EXPECT_ERROR(read_file(get_reader(), fmt::format("{}/{}", path, kLostCreatesName)),
                 ErrorCode::kNotFound);
  }
  double count_batched_creates() {
    return get_writer().get_metric("capfs_client_batched_creates_total");
  }

  const std::string marker_path = "/output/" + std::string(kLostCreatesName);
};

TEST_F(CreateBatchTest, OtherClientsWaitForCreatesThatHaveReturned) {
  SimulatedClient& reader = get_reader();
  hold_requests();
  write_file("/output/third");
  EXPECT_EQ(count_batched_creates(), 1);
  EXPECT_TRUE(has_content(read_file(get_writer(), "/output/third"), "/output/third"));
  EXPECT_THAT(get_writer().run(get_writer().list_directory("/output")).value(), Contains("third"));

  const auto read = reader.start(reader.read_file("/output/third"));
  const auto listing = reader.start(reader.list_directory("/output"));
  const auto create = reader.start(reader.create_path("/output/third", S_IFREG | 0644));
  get_world().advance_time(500ms);
  EXPECT_FALSE(read.is_complete() || listing.is_complete() || create.is_complete());
  release_requests();
  get_world().advance_time(2s);
  EXPECT_TRUE(has_content(read.get_result(), "/output/third"));
  EXPECT_THAT(listing.get_result().value(), Contains("third"));
  EXPECT_ERROR(create.get_result(), ErrorCode::kAlreadyExists);
}

TEST_F(CreateBatchTest, ExistingNameIsNotCreatedAgain) {
  write_file("/output/third");
  EXPECT_ERROR(get_writer().run(get_writer().create_path("/output/third", S_IFREG | 0644)),
               ErrorCode::kAlreadyExists);
  EXPECT_EQ(get_writer().get_metric("capfs_client_lost_sessions_total"), 0);
}

TEST_F(CreateBatchTest, LostCreateFailsCopiesAndRenamesUntilItsMarkerIsRecovered) {
  SimulatedClient& reader = get_reader();
  lose_create();
  EXPECT_ERROR(read_file(reader, "/output/lost"), ErrorCode::kLostWrite);
  EXPECT_ERROR(reader.run(reader.rename_path("/output", "/published")), ErrorCode::kLostWrite);
  EXPECT_TRUE(has_content(read_file(reader, "/output/first"), "/output/first"));
  // A copy of the directory fails at the marker.
  EXPECT_THAT(reader.run(reader.list_directory("/output")).value(), Contains(kLostCreatesName));
  EXPECT_ERROR(read_file(reader, marker_path), ErrorCode::kLostWrite);

  const InodeId marker_id = reader.run(reader.resolve_path(marker_path)).value();
  EXPECT_TRUE(reader.run(reader.get_client().recover({.inode_id = marker_id})).value().is_removed);
  EXPECT_ERROR(read_file(reader, marker_path), ErrorCode::kNotFound);
  EXPECT_OK(reader.run(reader.rename_path("/output", "/published")));
}

TEST_F(CreateBatchTest, NoCacheReportsALostCreateAsAbsent) {
  SimulatedClient& reader = get_reader();
  lose_create();
  // A listing or repeated misses would fill the caches of a complete directory.
  ASSERT_OK(reader.run(reader.list_directory("/output")));
  for (int index = 0; index < 100; ++index) {
    EXPECT_ERROR(read_file(reader, fmt::format("/output/{}", index)), ErrorCode::kLostWrite);
    EXPECT_ERROR(read_file(reader, "/output/lost"), ErrorCode::kLostWrite);
  }
  ASSERT_OK(reader.run(reader.remove_path(marker_path)));
  EXPECT_ERROR(read_file(reader, "/output/lost"), ErrorCode::kNotFound);
}

// The kernel takes no part in the removal that precedes an rmdir.
TEST_F(CreateBatchTest, KernelMayNotCacheTheMarker) {
  SimulatedClient& reader = get_reader();
  lose_create();
  const InodeId directory_id = reader.run(reader.resolve_path("/output")).value();
  const auto marker =
      reader.run(reader.get_client().look_up(directory_id, std::string(kLostCreatesName)));
  EXPECT_TRUE(marker.value().attributes);
  EXPECT_FALSE(marker->is_cacheable);
}

// An open with O_CREAT would otherwise read the lost file as empty.
TEST_F(CreateBatchTest, NoClientAddsANameWhileTheMarkerExists) {
  SimulatedClient& reader = get_reader();
  lose_create();
  save_file(reader, "/temporary", "other");
  EXPECT_ERROR(reader.run(reader.open_path("/output/lost", /*is_writable=*/true)),
               ErrorCode::kLostWrite);
  EXPECT_ERROR(reader.run(reader.rename_path("/temporary", "/output/other")),
               ErrorCode::kLostWrite);
  EXPECT_ERROR(read_file(reader, marker_path), ErrorCode::kLostWrite);
  EXPECT_ERROR(reader.run(reader.rename_path("/output", "/published")), ErrorCode::kLostWrite);
}

TEST_F(CreateBatchTest, OnlyRemovalOfTheMarkerEndsTheIncompleteState) {
  SimulatedClient& reader = get_reader();
  lose_create();
  save_file(reader, "/temporary", "again");
  for (const char* path : {"/output/first", "/output/second"}) {
    ASSERT_OK(reader.run(reader.remove_path(path)));
    EXPECT_ERROR(reader.run(reader.save_file("/output/lost", "again")), ErrorCode::kLostWrite);
    EXPECT_ERROR(reader.run(reader.rename_path("/temporary", "/output/lost")),
                 ErrorCode::kLostWrite);
    EXPECT_ERROR(reader.run(reader.rename_path("/output", "/published")), ErrorCode::kLostWrite);
  }
  ASSERT_OK(reader.run(reader.remove_path(marker_path)));
  save_file(reader, "/output/lost", "again");
  EXPECT_OK(reader.run(reader.rename_path("/temporary", "/output/other")));
  EXPECT_OK(reader.run(reader.rename_path("/output", "/published")));
}

TEST_F(CreateBatchTest, MarkerAloneDoesNotPreventRemovalOfItsDirectory) {
  SimulatedClient& reader = get_reader();
  lose_create();
  ASSERT_OK(reader.run(reader.remove_path("/output/first")));
  EXPECT_ERROR(reader.run(reader.remove_path("/output", /*is_directory=*/true)),
               ErrorCode::kDirectoryNotEmpty);
  EXPECT_ERROR(read_file(reader, marker_path), ErrorCode::kLostWrite);
  ASSERT_OK(reader.run(reader.remove_path("/output/second")));
  EXPECT_OK(reader.run(reader.remove_path("/output", /*is_directory=*/true)));
}

TEST_F(CreateBatchTest, DirectoryWithLostCreateCanBeRemoved) {
  SimulatedClient& reader = get_reader();
  lose_create();
  const std::vector<std::string> names = reader.run(reader.list_directory("/output")).value();
  for (const std::string& name : names)
    EXPECT_OK(reader.run(reader.remove_path("/output/" + name)));
  EXPECT_OK(reader.run(reader.remove_path("/output", /*is_directory=*/true)));
}

TEST_F(CreateBatchTest, CreatorLearnsOfItsLostCreate) {
  SimulatedClient& writer = get_writer();
  const InodeId directory_id = writer.run(writer.resolve_path("/output")).value();
  hold_requests();
  const FileHandle handle = open_file(writer, "/output/lost", true);
  get_world().advance_time(2 * cluster->get_config().lease_duration);
  release_requests();
  EXPECT_ERROR(writer.run(writer.get_client().sync_directory(directory_id)), ErrorCode::kLostWrite);
  EXPECT_ERROR(sync_file(writer, handle), ErrorCode::kLostWrite);
  // The same job must not continue, but one that follows a removal of the marker may.
  EXPECT_ERROR(writer.run(writer.save_file("/output/next", "")), ErrorCode::kLostWrite);
  EXPECT_ERROR(read_file(writer, marker_path), ErrorCode::kLostWrite);
  ASSERT_OK(get_reader().run(get_reader().remove_path(marker_path)));
  save_file(writer, "/output/next", "again");
}

TEST_F(CreateBatchTest, RenameFailsAboveDirectoryWithLostCreate) {
  SimulatedClient& writer = get_writer();
  for (const char* path : {"/staging", "/staging/nested"}) {
    ASSERT_OK(writer.run(writer.create_path(path, S_IFDIR | 0755)));
  }
  write_file("/staging/nested/first");
  get_world().advance_time(100ms);
  hold_requests();
  write_file("/staging/nested/lost");
  get_world().advance_time(2 * cluster->get_config().lease_duration);
  release_requests();
  EXPECT_ERROR(writer.run(writer.rename_path("/staging", "/published")), ErrorCode::kLostWrite);
}

// The change may have left a lock on its entry, for which the shard would refuse a batched create.
TEST_F(CreateBatchTest, FailedChangeEndsBatchingInItsDirectory) {
  write_file("/output/third");
  EXPECT_ERROR(get_writer().run(get_writer().remove_path("/output/absent")), ErrorCode::kNotFound);
  for (int index = 0; index < 10; ++index) write_file(fmt::format("/output/{}", index));
  EXPECT_EQ(count_batched_creates(), 1);
}

TEST_F(CreateBatchTest, ByDefaultEveryCreateThatHasReturnedSurvivesItsClient) {
  constexpr size_t kFileCount = 50;
  start_cluster({});
  ASSERT_OK(get_writer().run(get_writer().create_path("/output", S_IFDIR | 0755)));
  for (size_t index = 0; index < kFileCount; ++index) write_file(fmt::format("/output/{}", index));
  expect_complete_directory("/output");
  EXPECT_EQ(get_reader().run(get_reader().list_directory("/output")).value().size(), kFileCount);
}

TEST_F(CreateBatchTest, BatchEndsWhenIdle) {
  write_file("/output/third");
  get_world().advance_time(2s);
  expect_complete_directory("/output");
}

TEST_F(CreateBatchTest, BatchEndsAtSync) {
  save_file(get_writer(), "/output/synced", "content");
  save_file(get_writer(), "/output/later", "content");
  EXPECT_EQ(count_batched_creates(), 1);
  expect_complete_directory("/output");
  EXPECT_TRUE(has_content(read_file(get_reader(), "/output/synced"), "content"));
}

TEST_F(CreateBatchTest, BatchEndsAtRename) {
  ASSERT_OK(get_writer().run(get_writer().rename_path("/output", "/published")));
  expect_complete_directory("/published");
}

TEST_F(CreateBatchTest, BatchEndsAtShutdown) {
  write_file("/output/third");
  ASSERT_OK(get_writer().run(get_writer().get_client().shut_down()));
  expect_complete_directory("/output");
  EXPECT_TRUE(has_content(read_file(get_reader(), "/output/third"), "/output/third"));
}

TEST_F(CreateBatchTest, SharedDirectoryGetsNoBatchSoItsDeadUserDelaysNobody) {
  save_file(get_reader(), "/output/other", "content");
  for (int index = 0; index < 10; ++index) write_file(fmt::format("/output/{}", index));
  for (int index = 0; index < 10; ++index) write_file(fmt::format("/{}", index));
  EXPECT_EQ(count_batched_creates(), 0);
  get_writer().get_host().crash_processes();
  const Duration start_time = get_world().get_time();
  EXPECT_OK(get_reader().run(get_reader().create_path("/output/new", S_IFREG | 0644)));
  EXPECT_LT(get_world().get_time() - start_time, 1s);
}

TEST_F(CreateBatchTest, BatchOutlastsItsReservedIdsAndItsLeader) {
  SimulatedClient& writer = get_writer();
  constexpr size_t kFileCount = kReservedInodeIdCount + 100;
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_OK(writer.run(writer.create_path(fmt::format("/output/{}", index), S_IFREG | 0644)));
    if (index == kFileCount - 10) cluster->find_leader_host()->crash_processes();
  }
  EXPECT_GE(count_batched_creates(), kFileCount - 10);
  EXPECT_EQ(get_reader().run(get_reader().list_directory("/output")).value().size(),
            kFileCount + 2);
  EXPECT_EQ(writer.get_metric("capfs_client_lost_sessions_total"), 0);
}

}  // namespace
}  // namespace capfs::sim
