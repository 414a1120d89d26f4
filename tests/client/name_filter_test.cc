#include "client/sharded_fixture.h"
#include "protocol/entry_name.h"
#include "protocol/limits.h"

namespace capfs::sim {
namespace {

// The reader looks names up in /1, in which the writer has created the file "first".
class FailedLookupTest : public ShardedFixture {
 protected:
  void SetUp() override { start_with_options({}); }

  void start_with_options(ClientOptions options) {
    options.sibling_count = 0;
    start_sharded_cluster({.client_options = std::move(options)});
    save_file(get_writer(), "/1/first", "");
    end_contention();
  }

  void end_contention() { get_world().advance_time(5s); }

  void create_files(const std::string& directory_path, size_t file_count) {
    std::vector<PendingTask<Result<InodeId>>> creates;
    creates.reserve(file_count);
    for (size_t index = 0; index < file_count; ++index) {
      creates.push_back(get_writer().start(
          get_writer().create_path(fmt::format("{}/file-{}", directory_path, index), S_IFIFO)));
    }
    for (const auto& create : creates) {
      ASSERT_TRUE(get_world().run_until_complete(create));
      ASSERT_OK(create.get_result());
    }
    end_contention();
  }

  static bool is_present(SimulatedClient& client, const std::string& path) {
    const Result<InodeId> inode_id = client.run(client.resolve_path(path));
    EXPECT_TRUE(inode_id || has_error(inode_id, ErrorCode::kNotFound)) << path;
    return inode_id.has_value();
  }

  // Returns the requests and queries that `client` sends for `lookup_count` new absent names.
  double count_lookup_messages(SimulatedClient& client, size_t lookup_count,
                               const std::string& directory_path = "/1") {
    const auto count_messages = [&] {
      return client.get_metric("capfs_client_cold_failed_lookups_total") +
             client.get_metric("capfs_client_name_filter_queries_total");
    };
    const double initial_count = count_messages();
    for (size_t index = 0; index < lookup_count; ++index) {
      EXPECT_FALSE(is_present(client, fmt::format("{}/absent-{}", directory_path, ++name_count_)));
    }
    return count_messages() - initial_count;
  }

  void fetch_filter(const std::string& directory_path = "/1") {
    count_lookup_messages(get_reader(), 1, directory_path);
    get_world().advance_time(100ms);
    ASSERT_EQ(count_lookup_messages(get_reader(), 5, directory_path), 0);
  }

  // Returns once the shard has sent the reader the filter of /1, which the network holds.
  void hold_filter() {
    create_files("/1", 1000);
    ASSERT_TRUE(is_present(get_reader(), "/1/first"));
    cluster->get_network().hold_frames(get_leader_name(), "client-1", [](const Frame& frame) {
      return frame.header.size() > kKiB;
    });
    count_lookup_messages(get_reader(), 1);
    get_world().advance_time(10ms);
    ASSERT_EQ(cluster->get_network().get_held_frame_count(get_leader_name(), "client-1"), 1);
  }
  void release_filter() {
    cluster->get_network().release_frames(get_leader_name(), "client-1");
    get_world().advance_time(10ms);
  }

  double count_builds() const {
    return cluster->sum_metadata_metric("capfs_shard_name_filter_builds_total");
  }

 private:
  std::string get_leader_name() { return cluster->find_leader_host(1)->get_name(); }

  size_t name_count_ = 0;
};

TEST_F(FailedLookupTest, FilterAnswersAbsentNamesAndHidesNoPresentOne) {
  create_files("/1", 1000);
  EXPECT_LT(count_lookup_messages(get_reader(), 1000), 30);
  for (int index = 0; index < 1000; ++index) {
    ASSERT_TRUE(is_present(get_reader(), fmt::format("/1/file-{}", index)));
  }
}

TEST_F(FailedLookupTest, ShardBuildsOneFilterForEachVersion) {
  fetch_filter();
  EXPECT_LT(count_lookup_messages(cluster->get_client(2), 100), 15);
  EXPECT_EQ(count_builds(), 1);
  save_file(get_writer(), "/1/second", "");
  end_contention();
  fetch_filter();
  EXPECT_EQ(count_builds(), 2);
  EXPECT_TRUE(is_present(get_reader(), "/1/second"));
}

TEST_F(FailedLookupTest, SmallFilterArrivesWithTheFirstMissAlsoAfterARevoke) {
  SimulatedClient& client = cluster->get_client(2);
  fetch_filter();
  EXPECT_EQ(count_lookup_messages(client, 20), 1);

  save_file(get_writer(), "/1/second", "");
  end_contention();
  EXPECT_EQ(count_lookup_messages(client, 20), 1);
  EXPECT_TRUE(is_present(client, "/1/second"));
}

TEST_F(FailedLookupTest, LargeFilterIsFetchedOnlyAfterSeveralMisses) {
  start_with_options({.name_filter_bytes_per_miss = 200});
  create_files("/1", 1000);
  count_lookup_messages(get_reader(), 1);
  get_world().advance_time(100ms);
  EXPECT_EQ(count_lookup_messages(get_reader(), 6), 6);
  fetch_filter();
}

TEST_F(FailedLookupTest, EveryKindOfNewEntryIsFoundWhicheverClientAddedIt) {
  int round_index = 0;
  for (SimulatedClient* client : {&get_writer(), &get_reader()}) {
    const std::vector<std::function<Task<Result<void>>(const std::string&)>> additions{
        [&](const std::string& path) { return client->save_file(path, ""); },
        [&](const std::string& path) { return make_directory(*client, path, 1); },
        [&](const std::string& path) { return make_directory(*client, path, 2); },
        [&](const std::string& path) { return link_path(*client, "/1/source", path); },
        [&](const std::string& path) { return link_path(*client, "/2/source", path); },
        [&](const std::string& path) { return rename_path(*client, "/1/source", path); },
        [&](const std::string& path) { return rename_path(*client, "/2/source", path); }};
    for (const auto& add_entry : additions) {
      save_file(get_writer(), "/1/source", "");
      save_file(get_writer(), "/2/source", "");
      get_world().advance_time(kMaxContendedDirectoryPeriod);
      fetch_filter();
      const std::string path = fmt::format("/1/new-{}", round_index++);
      ASSERT_OK(client->run(add_entry(path)));
      // For a file, this revokes kName, so that the reader consults its filter.
      std::ignore = get_writer().run(link_path(get_writer(), path, "/3/" + get_name(path)));
      get_world().advance_time(kMaxContendedDirectoryPeriod);
      ASSERT_OK(get_reader().run(get_reader().stat_path("/1")));
      EXPECT_TRUE(is_present(get_reader(), path)) << path;
    }
  }
}

TEST_F(FailedLookupTest, OwnCreatesKeepTheFilterUseful) {
  fetch_filter();
  for (int index = 0; index < 500; ++index)
    save_file(get_reader(), fmt::format("/1/{}", index), "");
  EXPECT_LT(get_reader().get_metric("capfs_client_cold_failed_lookups_total"), 25);
  EXPECT_LT(count_lookup_messages(get_reader(), 1000), 50);
}

TEST_F(FailedLookupTest, FilterThatArrivesAfterARevokeIsDiscarded) {
  hold_filter();
  save_file(get_writer(), "/1/new", "");
  get_world().advance_time(kContendedDirectoryPeriod + 200ms);
  ASSERT_OK(get_reader().run(get_reader().stat_path("/1")));
  release_filter();
  EXPECT_EQ(get_reader().get_metric("capfs_client_discarded_fills_total"), 1);
  EXPECT_TRUE(is_present(get_reader(), "/1/new"));
}

TEST_F(FailedLookupTest, OwnCreateThatOvertakesTheFilterIsInserted) {
  hold_filter();
  ASSERT_OK(get_reader().run(get_reader().create_path("/1/new", S_IFREG | 0644)));
  release_filter();
  ASSERT_OK(get_writer().run(link_path(get_writer(), "/1/new", "/2/link")));
  EXPECT_EQ(count_lookup_messages(get_reader(), 5), 0);
  EXPECT_TRUE(is_present(get_reader(), "/1/new"));
}

TEST_F(FailedLookupTest, PartitionedClientStopsUsingItsFilter) {
  fetch_filter();
  const InodeId directory_id = get_inode_id("/1");
  cluster->get_network().isolate_host("client-1");
  save_file(get_writer(), "/1/new", "");
  const auto lookup = get_reader().start(get_reader().get_client().look_up(directory_id, "new"));
  EXPECT_FALSE(get_world().run_until_complete(lookup, 5s));
  cluster->get_network().heal_partitions();
  ASSERT_TRUE(get_world().run_until_complete(lookup));
  EXPECT_TRUE(lookup.get_result().value().attributes);
}

TEST_F(FailedLookupTest, FiltersCountTowardsTheMemoryLimit) {
  start_with_options({.metadata_memory_bytes = 2 * kKiB});
  for (const char* path : {"/1", "/2"}) {
    create_files(path, 1000);
    fetch_filter(path);
  }
  get_world().advance_time(1s);
  EXPECT_GT(count_lookup_messages(get_reader(), 1, "/1"), 0);
}

TEST_F(FailedLookupTest, IncompleteDirectoryGetsNoFilter) {
  start_with_options({.batches_creates = true});
  add_directory("/1/batch", 1);
  for (int index = 0; index < 20; ++index) {
    open_file(get_writer(), fmt::format("/1/batch/{}", index), /*is_writable=*/true);
  }
  get_writer().get_host().cut_power();
  get_world().advance_time(2 * cluster->get_config().lease_duration);
  ASSERT_TRUE(is_present(get_reader(), fmt::format("/1/batch/{}", kLostCreatesName)));
  SimulatedClient& reader = get_reader();
  const double query_count = reader.get_metric("capfs_client_name_filter_queries_total");
  // A filter would report these names as absent.
  for (int index = 0; index < 50; ++index) {
    EXPECT_ERROR(reader.run(reader.resolve_path(fmt::format("/1/batch/absent-{}", index))),
                 ErrorCode::kLostWrite);
  }
  EXPECT_EQ(reader.get_metric("capfs_client_name_filter_queries_total"), query_count);
}

}  // namespace
}  // namespace capfs::sim
