#include "client/sharded_fixture.h"
#include "protocol/limits.h"

namespace capfs::sim {
namespace {

class TreePrefetchTest : public ShardedFixture {
 protected:
  static std::string make_path(size_t directory_index, size_t file_index) {
    return fmt::format("/1/{:03}/{}", directory_index, file_index);
  }

  // The content of each file is its path.
  void create_tree(size_t directory_count, size_t file_count) {
    for (size_t index = 0; index < directory_count; ++index) {
      add_directory(fmt::format("/1/{:03}", index), index % kShardCount);
      for (size_t file_index = 0; file_index < file_count; ++file_index) {
        const FileHandle handle = open_file(get_writer(), make_path(index, file_index), true);
        write_range(get_writer(), handle, 0, make_path(index, file_index));
        get_writer().get_client().close(handle);
      }
    }
    get_world().advance_time(kMaxContendedDirectoryPeriod);
  }
  void expect_content(const std::string& path) {
    EXPECT_TRUE(has_content(read_file(get_reader(), path), path));
  }
  size_t count_entries(const std::string& path) {
    return get_reader().run(get_reader().list_directory(path)).value().size();
  }
  // Lists /1 and its first four subdirectories, and waits for the prefetch.
  void start_scan(bool should_read_files) {
    count_entries("/1");
    for (size_t index = 0; index < 4; ++index) {
      count_entries(fmt::format("/1/{:03}", index));
      if (should_read_files) expect_content(make_path(index, 0));
    }
    get_world().advance_time(200ms);
  }
  double count_prefetched(const std::string& kind, size_t client_index = 1) {
    return cluster->get_client(client_index)
        .get_metric("capfs_client_prefetched_siblings_total", {{"kind", kind}});
  }
  double count_cold_opens() { return get_reader().get_metric("capfs_client_cold_opens_total"); }
};

TEST_F(TreePrefetchTest, RecursiveScanNeedsNoShardForTheRemainingDirectories) {
  create_tree(16, 3);
  start_scan(/*should_read_files=*/true);
  cluster->get_network().isolate_host("client-1");
  for (size_t index = 4; index < 16; ++index) {
    EXPECT_EQ(count_entries(fmt::format("/1/{:03}", index)), 3);
    expect_content(make_path(index, index % 3));
    EXPECT_ERROR(read_file(get_reader(), make_path(index, 3)), ErrorCode::kNotFound);
  }
  check_shards();
}

TEST_F(TreePrefetchTest, ScanWithoutLookupsGetsNoGrantOfAFile) {
  create_tree(16, 3);
  start_scan(/*should_read_files=*/false);
  EXPECT_EQ(count_prefetched("listing"), 13);
  EXPECT_LE(count_prefetched("capability"), 16);
}

TEST_F(TreePrefetchTest, ScatteredOpensStartThePrefetch) {
  create_tree(100, 2);
  for (size_t index = 0; index < 100; ++index) expect_content(make_path(index * 37 % 100, 1));
  EXPECT_LT(count_cold_opens(), 45);
}

TEST_F(TreePrefetchTest, InfrequentOpensPrefetchNothing) {
  create_tree(50, 1);
  for (size_t index = 0; index < 50; ++index) {
    expect_content(make_path(index, 0));
    get_world().advance_time(50ms);
  }
  EXPECT_EQ(count_prefetched("listing"), 0);
}

TEST_F(TreePrefetchTest, PrefetchEndsSoonAfterTheLastUse) {
  create_tree(100, 1);
  start_scan(/*should_read_files=*/true);
  get_world().advance_time(10s);
  EXPECT_EQ(count_prefetched("listing"), 16);
}

TEST_F(TreePrefetchTest, UnusedDirectoriesExhaustTheBudget) {
  create_tree(130, 100);
  // The prefetch proceeds in name order, and so reaches none of these.
  for (size_t index = 129; index >= 84; --index) expect_content(make_path(index, 0));
  get_world().advance_time(200ms);
  EXPECT_GT(count_prefetched("listing"), 60);
  EXPECT_LT(count_prefetched("listing"), 80);
}

TEST_F(TreePrefetchTest, SlowRequestPausesThePrefetch) {
  create_tree(30, 1);
  count_entries("/1");
  for (const char* path : {"/1/000", "/1/001"}) count_entries(path);
  get_world().advance_time(100ms);
  const std::string leader = cluster->find_leader_host(3)->get_name();
  cluster->get_network().hold_frames(leader, "client-1");
  const auto listing =
      get_reader().start(get_reader().get_client().read_directory(get_inode_id("/1/002"), ""));
  get_world().advance_time(500ms);
  cluster->get_network().release_frames(leader, "client-1");
  ASSERT_TRUE(get_world().run_until_complete(listing));
  for (size_t index = 3; index < 30; ++index) count_entries(fmt::format("/1/{:03}", index));
  EXPECT_EQ(count_prefetched("listing"), 1);
}

TEST_F(TreePrefetchTest, ShardsWithManyActiveSessionsStopMostPrefetches) {
  constexpr size_t kClientCount = 100;
  start_cluster({.client_count = kClientCount + 1, .shard_count = kShardCount});
  add_directory("/1", 1);
  create_tree(40, 1);
  for (const char* path : {"/1", "/1/000", "/1/001", "/1/002", "/1/003", "/1/004", "/1/005"}) {
    std::vector<PendingTask<Result<DirectoryPage>>> listings;
    for (size_t index = 1; index <= kClientCount; ++index) {
      SimulatedClient& client = cluster->get_client(index);
      listings.push_back(client.start(client.get_client().read_directory(get_inode_id(path), "")));
    }
    for (const auto& listing : listings) {
      ASSERT_TRUE(get_world().run_until_complete(listing));
      EXPECT_FALSE(listing.get_result().value().entries.empty());
    }
  }
  get_world().advance_time(1s);
  double request_count = 0;
  for (size_t index = 1; index <= kClientCount; ++index) {
    request_count += count_prefetched("listing", index);
  }
  EXPECT_GE(request_count, kClientCount);
  EXPECT_LT(request_count, 5 * kClientCount);
}

TEST_F(TreePrefetchTest, PrefetchedDirectoriesFollowOtherClientsChanges) {
  create_tree(10, 2);
  write_range(get_writer(), open_file(get_writer(), make_path(5, 0), true), 0, "buffered");
  start_scan(/*should_read_files=*/true);
  EXPECT_EQ(count_prefetched("listing"), 7);
  EXPECT_EQ(get_writer().get_metric("capfs_client_write_revokes_total"), 0);

  ASSERT_OK(get_writer().run(get_writer().remove_path(make_path(6, 0))));
  save_file(get_writer(), make_path(7, 2), make_path(7, 2));
  save_file(get_writer(), make_path(8, 0), "overwritten");
  EXPECT_TRUE(has_content(read_file(get_reader(), make_path(5, 0)), "buffered"));
  EXPECT_EQ(count_entries("/1/006"), 1);
  expect_content(make_path(7, 2));
  EXPECT_TRUE(has_content(read_file(get_reader(), make_path(8, 0)), "overwritten"));
}

}  // namespace
}  // namespace capfs::sim
