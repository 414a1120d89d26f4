#include "data/data_cluster.h"

namespace capfs {
namespace {

constexpr size_t kChunkSize = 64 * kKiB;

uint64_t get_chunk_count(DataCluster& cluster, int server_index) {
  return cluster.get_status().servers(server_index).chunk_count();
}

void set_capacity(DataCluster& cluster, size_t server_index, uint64_t byte_count) {
  cluster.get_disk(server_index).set_conditions({.capacity_bytes = byte_count});
}

TEST(PlacementTest, WritesFollowFreeSpace) {
  for (const size_t concurrent_count : {1, 50}) {
    DataCluster cluster({.data_server_count = 6, .server_options = {.reserved_bytes = 0}});
    for (size_t index = 0; index < 6; ++index)
      set_capacity(cluster, index, index == 0 ? kGiB : 5 * kGiB);
    cluster.get_world().advance_time(2s);
    cluster.restart_client();
    for (size_t count = 0; count < 500; count += concurrent_count)
      cluster.write_chunks(concurrent_count, 1000);
    // Each server gets 250 of evenly spread chunks, and the small one 58 in proportion to its size.
    EXPECT_NEAR(get_chunk_count(cluster, 0), 58, 35) << "concurrent_count=" << concurrent_count;
  }
}

TEST(PlacementTest, FullServerThatIsAloneInItsDomainRefusesNoWrite) {
  DataCluster cluster({.data_server_count = 5,
                       .failure_domain_count = 3,
                       .server_options = {.reserved_bytes = 0},
                       .map_options = {.allows_shared_domains = true}});
  constexpr size_t kLoneIndex = 2;
  set_capacity(cluster, kLoneIndex, 16 * kMiB);
  cluster.get_world().advance_time(2s);
  cluster.write_chunks(20, kChunkSize);
  EXPECT_EQ(get_chunk_count(cluster, kLoneIndex), 20) << "a chunk is in two domains without need";

  // The server gets fewer chunks once a heartbeat has reported its lack of space.
  const auto is_full = [&] { return cluster.get_status().servers(kLoneIndex).is_full(); };
  for (int round = 0; round < 20 || (round < 100 && !is_full()); ++round) {
    for (const WrittenChunk& chunk : cluster.write_chunks(20, kChunkSize)) {
      EXPECT_EQ(cluster.count_replicas(chunk), 3);
    }
  }
  EXPECT_TRUE(is_full());
  for (const WrittenChunk& chunk : cluster.write_chunks(20, kChunkSize)) {
    EXPECT_EQ(cluster.count_replicas(chunk), 3);
  }
  EXPECT_TRUE(cluster.get_status().is_writable());
}

TEST(PlacementTest, WriteWaitsForTheOverflowCopysetIfTheMapLacksTheFullServers) {
  // Server 2 is alone in its failure domain, and so a member of every copyset.
  DataCluster cluster({.data_server_count = 5,
                       .failure_domain_count = 3,
                       .server_options = {.reserved_bytes = 0},
                       .map_options = {.allows_shared_domains = true}});
  cluster.write_chunks(1, 1000);
  const int copyset_count = cluster.get_map().copysets_size();
  set_capacity(cluster, 2, 1);
  EXPECT_OK(cluster.write_chunk(kChunkSize));
  EXPECT_EQ(cluster.get_map().copysets_size(), copyset_count + 1);
}

TEST(PlacementTest, StatusCountsTheCopysetsForWhichNoDestinationHasRoom) {
  DataCluster cluster({.data_server_count = 4, .server_options = {.reserved_bytes = 0}});
  set_capacity(cluster, 3, 100 * kKiB);
  cluster.get_world().advance_time(2s);
  EXPECT_EQ(cluster.get_status().servers(0).unmovable_copyset_count(), 0);
  // The two copysets without server 3 get all chunks.
  cluster.write_chunks(16, kChunkSize);
  const proto::GetDataStatusResponse status = cluster.get_status();
  EXPECT_EQ(status.servers(0).unmovable_copyset_count(), 2);
  EXPECT_GE(status.servers(0).max_unmovable_copyset_bytes(), 8 * kChunkSize);
  EXPECT_EQ(status.servers(3).unmovable_copyset_count(), 0);
}

TEST(ReplacementDelayTest, DeadServerIsReplacedAfterTenMinutes) {
  DataCluster cluster({.data_server_count = 6, .map_options = {}});
  cluster.write_chunks(40, 1000);
  cluster.get_host(0).crash_processes();
  EXPECT_FALSE(cluster.wait_until_replicated(590s));
  EXPECT_TRUE(cluster.wait_until_replicated(60s));
}

TEST(ReplacementDelayTest, LastCopyIsRepairedAtOnce) {
  DataCluster cluster({.data_server_count = 6, .map_options = {}});
  const auto chunks = cluster.write_chunks(40, 1000);
  const proto::Copyset copyset = cluster.get_map().copysets(chunks[0].reference.copyset_id());
  for (const int index : {0, 1})
    cluster.get_host(copyset.members(index).server_index()).crash_processes();
  cluster.get_world().advance_time(10s);
  EXPECT_EQ(cluster.count_replicas(chunks[0]), 2);
  for (const WrittenChunk& chunk : chunks) EXPECT_GE(cluster.count_replicas(chunk), 2);
}

}  // namespace
}  // namespace capfs
