#include "client/sharded_fixture.h"
#include "protocol/limits.h"
#include "rpc/envelope.h"

namespace capfs::sim {
namespace {

// /1 has kDirectoryCount subdirectories on the shards 2 and 3.
class SubdirectoryPrefetchTest : public ShardedFixture {
 protected:
  static constexpr int kDirectoryCount = 60;
  static constexpr int kColdLookupCount = 16;

  void SetUp() override {
    start_sharded_cluster({.client_options = {.sibling_count = 0}});
    for (int index = 0; index < kDirectoryCount; ++index) {
      add_directory(fmt::format("/1/{}", index), 2 + (index % 2));
    }
    parent_id = get_inode_id("/1");
    get_world().advance_time(kMaxContendedDirectoryPeriod);
  }

  EntryResult look_up_name(int index) {
    return get_reader()
        .run(get_reader().get_client().look_up(parent_id, std::to_string(index)))
        .value();
  }
  void look_up_names(int first_index, int end_index) {
    for (int index = first_index; index < end_index; ++index) {
      EXPECT_EQ(look_up_name(index).attributes.value().inode_id(),
                get_inode_id(fmt::format("/1/{}", index)));
    }
  }
  double count_requests() {
    return get_reader().get_metric("capfs_client_metadata_requests_total");
  }
  double count_prefetched() {
    return get_reader().get_metric("capfs_client_prefetched_siblings_total",
                                   {{"kind", "directory"}});
  }

  InodeId parent_id = 0;
};

TEST_F(SubdirectoryPrefetchTest, RemainingDirectoriesTakeOneRequestPerShard) {
  look_up_names(0, kDirectoryCount);
  EXPECT_EQ(count_requests(), (2 * kColdLookupCount) + 2);
  EXPECT_EQ(count_prefetched(), kDirectoryCount - kColdLookupCount);
  check_shards();
}

TEST_F(SubdirectoryPrefetchTest, InfrequentLookupsPrefetchNothing) {
  for (int index = 0; index < kDirectoryCount; ++index) {
    look_up_name(index);
    get_world().advance_time(1s);
  }
  EXPECT_EQ(count_prefetched(), 0);
}

TEST_F(SubdirectoryPrefetchTest, OnlyAFrequentNameBecomesCacheableInTheKernel) {
  look_up_names(0, kDirectoryCount);
  EXPECT_FALSE(look_up_name(30).is_cacheable);
  const double initial_request_count = count_requests();
  for (int count = 0; count < 100; ++count) look_up_name(30);
  EXPECT_TRUE(look_up_name(30).is_cacheable);
  EXPECT_EQ(count_requests(), initial_request_count + 1);
}

TEST_F(SubdirectoryPrefetchTest, ChangesOfAnotherClientAreSeen) {
  look_up_names(0, kDirectoryCount);
  save_file(get_writer(), "/1/30/file", "content");
  EXPECT_TRUE(has_content(read_file(get_reader(), "/1/30/file"), "content"));
  ASSERT_OK(get_writer().run(rename_path(get_writer(), "/1/31", "/1/32")));
  EXPECT_FALSE(look_up_name(31).attributes);
  look_up_names(32, 33);
}

TEST_F(SubdirectoryPrefetchTest, OwnChangesAreSeen) {
  look_up_names(0, kDirectoryCount);
  ASSERT_OK(get_reader().run(rename_path(get_reader(), "/1/31", "/1/32")));
  ASSERT_OK(get_reader().run(get_reader().remove_path("/1/30", /*is_directory=*/true)));
  EXPECT_FALSE(look_up_name(30).attributes);
  EXPECT_FALSE(look_up_name(31).attributes);
  look_up_names(32, 33);
  add_directory("/2/other", 3);
  ASSERT_OK(get_reader().run(rename_path(get_reader(), "/2/other", "/1/33")));
  look_up_names(33, 34);
}

TEST_F(SubdirectoryPrefetchTest, ListingIsNotUsedWithoutTheLeaseOfItsShard) {
  look_up_names(0, kDirectoryCount);
  const ChannelId channel = cluster->get_config().get_replica_address(0, /*shard_id=*/1).channel;
  const auto is_for_parent_shard = [channel](const Frame& frame) {
    return parse_envelope(frame.header.get_view()).value().channel == channel;
  };
  for (const std::string& server : cluster->list_metadata_hosts()) {
    cluster->get_network().hold_frames("client-1", server, is_for_parent_shard);
    cluster->get_network().hold_frames(server, "client-1", is_for_parent_shard);
  }
  ASSERT_OK(get_writer().run(rename_path(get_writer(), "/1/30", "/1/moved")));
  const auto lookup = get_reader().start(get_reader().get_client().look_up(parent_id, "30"));
  EXPECT_FALSE(get_world().run_until_complete(lookup, 5s));
  for (const std::string& server : cluster->list_metadata_hosts()) {
    cluster->get_network().release_frames("client-1", server);
    cluster->get_network().release_frames(server, "client-1");
  }
  ASSERT_TRUE(get_world().run_until_complete(lookup));
  EXPECT_FALSE(lookup.get_result().value().attributes);
}

}  // namespace
}  // namespace capfs::sim
