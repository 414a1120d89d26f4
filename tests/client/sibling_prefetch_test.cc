#include <sys/stat.h>

#include "client/client_fixture.h"
#include "protocol/limits.h"

namespace capfs::sim {
namespace {

class SiblingPrefetchTest : public ClientFixture {
 protected:
  static std::string make_path(size_t directory_index, size_t file_index) {
    return fmt::format("/{}/file-{:04}", directory_index, file_index);
  }
  static std::string make_content(const std::string& path, size_t size) {
    return path + std::string(size, 'x');
  }

  void create_tree(size_t directory_count, size_t file_count, size_t size) {
    SimulatedClient& writer = get_writer();
    for (size_t directory_index = 0; directory_index < directory_count; ++directory_index) {
      ASSERT_OK(
          writer.run(writer.create_path(fmt::format("/{}", directory_index), S_IFDIR | 0755)));
      for (size_t file_index = 0; file_index < file_count; ++file_index) {
        const std::string path = make_path(directory_index, file_index);
        const FileHandle handle = open_file(writer, path, true);
        write_range(writer, handle, 0, make_content(path, size));
        writer.get_client().close(handle);
      }
    }
    get_world().advance_time(2 * kContendedDirectoryPeriod);
  }
  void expect_content(const std::string& path, size_t size) {
    EXPECT_TRUE(has_content(read_file(get_reader(), path), make_content(path, size))) << path;
  }
  double count_requests() {
    return get_reader().get_metric("capfs_client_metadata_requests_total");
  }
  double count_prefetched(const std::string& kind) {
    return get_reader().get_metric("capfs_client_prefetched_siblings_total", {{"kind", kind}});
  }
};

constexpr size_t kChunkFileSize = 20 * kKiB;

TEST_F(SiblingPrefetchTest, SecondMissGrantsTheDirectoryAndAnswersAbsentNames) {
  create_tree(1, 30, 100);
  for (size_t index = 0; index < 30; ++index) expect_content(make_path(0, index * 7 % 30), 100);
  EXPECT_ERROR(read_file(get_reader(), "/0/absent"), ErrorCode::kNotFound);
  EXPECT_EQ(get_reader().run(get_reader().list_directory("/0")).value().size(), 30);
  EXPECT_EQ(count_requests(), 3);
  EXPECT_EQ(get_reader().get_metric("capfs_client_metadata_queries_total"), 0);
}

TEST_F(SiblingPrefetchTest, SlowShardIsAskedForSiblingsOnceUntilTheyAreUsed) {
  create_tree(6, 100, 100);
  for (size_t index = 0; index < 6; ++index) expect_content(make_path(index, 0), 100);
  const std::string& leader = cluster->find_leader_host()->get_name();
  cluster->get_network().hold_frames(leader, "client-1");
  const double initial_count = count_prefetched("capability");
  std::vector<PendingTask<Result<InodeId>>> lookups;
  for (size_t index = 0; index < 4; ++index) {
    lookups.push_back(get_reader().start(get_reader().resolve_path(make_path(index, 1))));
    get_world().advance_time(100ms);
  }
  cluster->get_network().release_frames(leader, "client-1");
  for (const auto& lookup : lookups) ASSERT_TRUE(get_world().run_until_complete(lookup));
  expect_content(make_path(4, 1), 100);
  EXPECT_EQ(count_prefetched("capability") - initial_count, 98);

  for (size_t index = 2; index < 20; ++index) expect_content(make_path(0, index), 100);
  expect_content(make_path(5, 1), 100);
  EXPECT_EQ(count_prefetched("capability") - initial_count, 2 * 98);
}

TEST_F(SiblingPrefetchTest, FirstMissAfterListingGrantsTheDirectory) {
  create_tree(1, 30, 100);
  ASSERT_OK(get_reader().run(get_reader().list_directory("/0")));
  for (size_t index = 0; index < 30; ++index) expect_content(make_path(0, index), 100);
  EXPECT_EQ(count_requests(), 2);
}

TEST_F(SiblingPrefetchTest, LargeDirectoryIsGrantedInTheOrderOfUse) {
  create_tree(1, 600, 10);
  for (size_t index = 0; index < 600; ++index) expect_content(make_path(0, index), 10);
  EXPECT_LE(count_requests(), 7);
}

TEST_F(SiblingPrefetchTest, OneOpenPerDirectoryPrefetchesNoFile) {
  create_tree(20, 10, kChunkFileSize);
  for (size_t index = 0; index < 20; ++index) {
    expect_content(make_path(index, index % 10), kChunkFileSize);
  }
  // The root's entries are the only siblings.
  EXPECT_EQ(count_prefetched("capability"), 18);
  EXPECT_EQ(count_prefetched("data"), 0);
}

TEST_F(SiblingPrefetchTest, DirectoriesOnOtherShardsArePinnedInAdvance) {
  start_cluster({.shard_count = 3});
  create_tree(12, 0, 0);
  SimulatedClient& reader = get_reader();
  // This opens the session of each shard.
  for (ShardId shard_id = 1; shard_id < 3; ++shard_id) {
    EXPECT_ERROR(reader.run(reader.get_client().get_attributes(make_inode_id(shard_id, 1000))),
                 ErrorCode::kStaleInode);
  }
  ASSERT_OK(reader.run(reader.resolve_path("/0")));
  ASSERT_OK(reader.run(reader.resolve_path("/1")));
  get_world().advance_time(100ms);
  const double request_count = count_requests();
  for (int index = 2; index < 12; ++index) {
    EXPECT_OK(reader.run(reader.stat_path(fmt::format("/{}", index))));
  }
  EXPECT_EQ(count_requests(), request_count);
}

TEST_F(SiblingPrefetchTest, UnusedGrantsStopThePrefetch) {
  // The TreePrefetcher has its own budget.
  start_cluster({.client_options = {.min_cold_directory_count = 1000}});
  create_tree(60, 100, 0);
  for (size_t index = 0; index < 60; ++index) {
    expect_content(make_path(index, 3), 0);
    expect_content(make_path(index, 50), 0);
  }
  EXPECT_GT(count_prefetched("capability"), 1000);
  EXPECT_LT(count_prefetched("capability"), 3500);
}

TEST_F(SiblingPrefetchTest, ClientWithRareMissesGetsFewUnusedGrants) {
  start_cluster({.client_options = {.min_cold_directory_count = 1000}});
  create_tree(10, 100, 0);
  for (size_t index = 0; index < 10; ++index) {
    expect_content(make_path(index, 3), 0);
    expect_content(make_path(index, 50), 0);
    get_world().advance_time(200ms);
  }
  EXPECT_GT(count_prefetched("capability"), 200);
  EXPECT_LT(count_prefetched("capability"), 500);
}

TEST_F(SiblingPrefetchTest, SequentialReaderFindsTheDataFetched) {
  create_tree(1, 40, kChunkFileSize);
  for (size_t index = 0; index < 40; ++index) expect_content(make_path(0, index), kChunkFileSize);
  EXPECT_EQ(get_reader().get_metric("capfs_client_used_siblings_total", {{"kind", "data"}}), 38);
}

TEST_F(SiblingPrefetchTest, LookupFetchesTheFileOnlyWhileOpensFollow) {
  create_tree(1, 120, kChunkFileSize);
  const auto count_fetches_of_lookups = [&](size_t first_index, size_t end_index) {
    const auto count_fetches = [&] {
      get_world().advance_time(100ms);
      const double byte_count =
          get_reader().get_metric("capfs_client_fetched_bytes_total", {{"source", "server"}});
      return static_cast<size_t>(byte_count) / kChunkFileSize;
    };
    const size_t initial_count = count_fetches();
    for (size_t index = first_index; index < end_index; ++index) {
      EXPECT_OK(get_reader().run(get_reader().resolve_path(make_path(0, index))));
    }
    return count_fetches() - initial_count;
  };
  EXPECT_EQ(count_fetches_of_lookups(0, 10), 0);
  for (size_t index = 10; index < 50; index += 2)
    expect_content(make_path(0, index), kChunkFileSize);
  EXPECT_EQ(count_fetches_of_lookups(60, 61), 1);
  EXPECT_LT(count_fetches_of_lookups(61, 120), 8);
}

TEST_F(SiblingPrefetchTest, RemovalInNameOrderRevokesFewFilesAndSparesOpenOnes) {
  create_tree(1, 50, 100);
  for (size_t index = 0; index < 50; ++index) expect_content(make_path(0, index), 100);
  const FileHandle handle = open_file(get_reader(), make_path(0, 49), false);
  for (size_t index = 0; index < 50; ++index) {
    ASSERT_OK(get_writer().run(get_writer().remove_path(make_path(0, index))));
  }
  EXPECT_LT(get_reader().get_metric("capfs_client_revokes_total"), 10);
  EXPECT_ERROR(read_file(get_reader(), make_path(0, 30)), ErrorCode::kNotFound);
  EXPECT_TRUE(has_content(get_reader().run(get_reader().read_range(handle, 0, kKiB)),
                          make_content(make_path(0, 49), 100)));
}

TEST_F(SiblingPrefetchTest, ScatteredRemovalsReleaseNothing) {
  create_tree(1, 20, 100);
  for (size_t index = 0; index < 20; ++index) expect_content(make_path(0, index), 100);
  for (const size_t index : {2, 9, 5}) {
    ASSERT_OK(get_writer().run(get_writer().remove_path(make_path(0, index))));
  }
  const double request_count = count_requests();
  for (size_t index = 10; index < 20; ++index) expect_content(make_path(0, index), 100);
  EXPECT_EQ(count_requests(), request_count);
}

TEST_F(SiblingPrefetchTest, PrefetchedFilesFollowOtherClientsChanges) {
  create_tree(1, 6, kChunkFileSize);
  const FileHandle dirty_handle = open_file(get_writer(), make_path(0, 2), true);
  write_range(get_writer(), dirty_handle, 0, "buffered");
  expect_content(make_path(0, 0), kChunkFileSize);
  expect_content(make_path(0, 1), kChunkFileSize);
  get_world().advance_time(100ms);
  // The file with buffered writes is skipped, and its writer is not revoked.
  EXPECT_EQ(count_prefetched("data"), 3);
  EXPECT_EQ(get_writer().get_metric("capfs_client_write_revokes_total"), 0);

  save_file(get_writer(), make_path(0, 3), "overwritten");
  ASSERT_OK(get_writer().run(get_writer().remove_path(make_path(0, 4))));
  save_file(get_writer(), "/0/new", "new");
  EXPECT_TRUE(read_file(get_reader(), make_path(0, 2)).value().starts_with("buffered"));
  EXPECT_TRUE(read_file(get_reader(), make_path(0, 3)).value().starts_with("overwritten"));
  EXPECT_ERROR(read_file(get_reader(), make_path(0, 4)), ErrorCode::kNotFound);
  EXPECT_TRUE(has_content(read_file(get_reader(), "/0/new"), "new"));
}

}  // namespace
}  // namespace capfs::sim
