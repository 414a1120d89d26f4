#include "client/client_fixture.h"

namespace capfs::sim {
namespace {

class ImagePrefetchTest : public ClientFixture {
 protected:
  static constexpr uint64_t kImageSize = 96 * kMiB;
  static constexpr uint32_t kReadSize = 4 * kKiB;

  void SetUp() override {
    ClusterOptions options{.client_count = 6};
    options.client_options.peer_mode = PeerMode::kTrees;
    options.client_options.stripe_count = 4;
    options.client_options.compression_mode = CompressionMode::kLz4;
    start_cluster(options);
    image = generate_bytes(kImageSize);
    save_file(get_writer(), "/image", image);
    cluster->get_network().set_default_conditions({.latency = {1ms, 1ms}});
    handle = open_file(get_reader(), "/image", false);
  }

  // Reads at random offsets below `range_size`.
  void read_scattered_blocks(int read_count, uint64_t range_size = kImageSize) {
    for (int index = 0; index < read_count; ++index) {
      const uint64_t offset =
          get_world().get_random().generate_below(range_size / kReadSize) * kReadSize;
      ASSERT_TRUE(has_content(get_reader().run(get_reader().read_range(handle, offset, kReadSize)),
                              image.substr(offset, kReadSize)));
    }
  }
  void start_other_readers() {
    for (size_t index = 2; index < 6; ++index) {
      SimulatedClient& client = cluster->get_client(index);
      const FileHandle other_handle = open_file(client, "/image", false);
      for (uint64_t offset = kImageSize - kMiB; offset > 70 * kMiB; offset -= kMiB) {
        ASSERT_OK(client.run(client.read_range(other_handle, offset, kReadSize)));
      }
    }
  }
  double get_prefetched_bytes() {
    return get_reader().get_metrics().get_value("capfs_client_image_prefetch_bytes_total");
  }
  double get_server_bytes() {
    return get_reader().get_metrics().get_value("capfs_client_fetched_bytes_total",
                                                {{"source", "server"}});
  }

  std::string image;
  FileHandle handle = 0;
};

TEST_F(ImagePrefetchTest, FastLinkFetchesTheRest) {
  get_reader().get_client().pin_version(handle);
  read_scattered_blocks(300);
  get_world().advance_time(1s);
  EXPECT_EQ(get_prefetched_bytes(), kImageSize);
  const double server_bytes = get_server_bytes();
  read_scattered_blocks(300);
  EXPECT_EQ(get_server_bytes(), server_bytes);
}

TEST_F(ImagePrefetchTest, EvictedImageIsFetchedAgainOnlyAfterAnInterval) {
  get_reader().get_client().pin_version(handle);
  read_scattered_blocks(300);
  get_world().advance_time(1s);
  ASSERT_EQ(get_prefetched_bytes(), kImageSize);
  ASSERT_OK(get_reader().run(get_reader().get_client().get_cache().clear_entries()));
  read_scattered_blocks(100);
  EXPECT_EQ(get_prefetched_bytes(), kImageSize);
  get_world().advance_time(10min);
  read_scattered_blocks(100);
  EXPECT_GT(get_prefetched_bytes(), kImageSize);
}

TEST_F(ImagePrefetchTest, PrefetchStaysNearTheMisses) {
  get_reader().get_client().pin_version(handle);
  read_scattered_blocks(100, 16 * kMiB);
  get_world().advance_time(1s);
  EXPECT_GE(get_prefetched_bytes(), 16 * kMiB);
  EXPECT_LE(get_prefetched_bytes(), 24 * kMiB);
}

TEST_F(ImagePrefetchTest, SlowLinkFetchesOnlyAProbeOfASparselyReadImage) {
  cluster->get_network().set_host_rate(get_reader().get_host().get_name(), 20 * kMiB);
  get_reader().get_client().pin_version(handle);
  read_scattered_blocks(100);
  get_world().advance_time(5s);
  EXPECT_GT(get_prefetched_bytes(), 0);
  EXPECT_LE(get_prefetched_bytes(), 4 * kMiB);
}

TEST_F(ImagePrefetchTest, PrefetchResumesAfterASlowPeriod) {
  const std::string host_name = get_reader().get_host().get_name();
  cluster->get_network().set_host_rate(host_name, 5 * kMiB);
  get_reader().get_client().pin_version(handle);
  read_scattered_blocks(60);
  cluster->get_network().set_host_rate(host_name, kGiB);
  get_world().advance_time(10s);
  ASSERT_LE(get_prefetched_bytes(), 4 * kMiB);
  read_scattered_blocks(20);
  get_world().advance_time(1s);
  EXPECT_GT(get_prefetched_bytes(), kImageSize / 2);
}

TEST_F(ImagePrefetchTest, FewReadsFetchNothing) {
  get_reader().get_client().pin_version(handle);
  read_scattered_blocks(30);
  get_world().advance_time(1s);
  EXPECT_EQ(get_prefetched_bytes(), 0);
}

TEST_F(ImagePrefetchTest, WritableImageNeedsMoreReads) {
  handle = open_file(get_reader(), "/image", true);
  get_reader().get_client().pin_version(handle);
  read_scattered_blocks(100);
  EXPECT_EQ(get_prefetched_bytes(), 0);
  read_scattered_blocks(100);
  EXPECT_GT(get_prefetched_bytes(), 0);
}

TEST_F(ImagePrefetchTest, CompressibleChunksAreReadFromMemory) {
  // Until the reader has measured a fast link, it assembles some chunks, which are not encoded.
  ASSERT_OK(read_file(get_reader(), "/image"));
  ASSERT_OK(get_reader().run(get_reader().get_client().get_cache().clear_entries()));
  const Metrics& metrics = get_reader().get_metrics();
  const double disk_hit_count =
      metrics.get_value("capfs_cache_reads_total", {{"result", "disk_hit"}});
  for (uint64_t offset = 0; offset < 8 * kMiB; offset += kReadSize) {
    std::fill_n(&image[offset + (kReadSize / 8)], kReadSize / 8 * 7, '\0');
  }
  save_file(get_writer(), "/padded", image.substr(0, 8 * kMiB));
  handle = open_file(get_reader(), "/padded", false);
  get_reader().get_client().pin_version(handle);
  read_scattered_blocks(60, 8 * kMiB);
  get_world().advance_time(1s);
  ASSERT_EQ(get_prefetched_bytes(), 8 * kMiB);
  read_scattered_blocks(100, 8 * kMiB);
  EXPECT_EQ(metrics.get_value("capfs_cache_reads_total", {{"result", "disk_hit"}}), disk_hit_count);
  EXPECT_LT(metrics.get_value("capfs_cache_memory_bytes"), 4 * kMiB);
}

TEST_F(ImagePrefetchTest, FileThatIsNotMountedIsNotFetched) {
  read_scattered_blocks(300);
  get_world().advance_time(1s);
  EXPECT_EQ(get_prefetched_bytes(), 0);
}

TEST_F(ImagePrefetchTest, FiveReadersFetchOnlyDenseRanges) {
  start_other_readers();
  // The tracker's count arrives after these reads, which are too few for a prefetch.
  get_reader().get_client().pin_version(handle);
  read_scattered_blocks(16);
  get_world().advance_time(200ms);
  read_scattered_blocks(100, 4 * kMiB);
  get_world().advance_time(1s);
  EXPECT_GE(get_prefetched_bytes(), 4 * kMiB);
  EXPECT_LE(get_prefetched_bytes(), 12 * kMiB);
}

TEST_F(ImagePrefetchTest, RevokeEndsThePrefetch) {
  get_reader().get_client().pin_version(handle);
  read_scattered_blocks(40);
  hold_chunks(get_reader());
  // The replies that have passed are verified meanwhile.
  get_world().advance_time(100ms);
  const double prefetched_bytes = get_prefetched_bytes();
  ASSERT_OK(get_writer().run(get_writer().truncate_path("/image", 0)));
  save_file(get_writer(), "/image", "new");
  release_chunks(get_reader());
  get_world().advance_time(1s);
  EXPECT_GT(get_reader().get_metrics().get_value("capfs_client_discarded_fills_total"), 0);
  EXPECT_EQ(get_prefetched_bytes(), prefetched_bytes);
  EXPECT_TRUE(has_content(read_file(get_reader(), "/image"), "new"));
}

}  // namespace
}  // namespace capfs::sim
