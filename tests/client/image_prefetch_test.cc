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
    start_cluster(options);
    image = generate_bytes(kImageSize);
    save_file(get_writer(), "/image", image);
    cluster->get_network().set_default_conditions({.latency = {1ms, 1ms}});
    handle = open_file(get_reader(), "/image", false);
  }

  void read_scattered_blocks(int read_count) {
    for (int index = 0; index < read_count; ++index) {
      const uint64_t offset =
          get_world().get_random().generate_below(kImageSize / kReadSize) * kReadSize;
      ASSERT_TRUE(has_content(get_reader().run(get_reader().read_range(handle, offset, kReadSize)),
                              image.substr(offset, kReadSize)));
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

TEST_F(ImagePrefetchTest, SlowLinkFetchesOnlyOneProbe) {
  cluster->get_network().set_host_rate(get_reader().get_host().get_name(), 20 * kMiB);
  get_reader().get_client().pin_version(handle);
  read_scattered_blocks(300);
  get_world().advance_time(5s);
  EXPECT_EQ(get_prefetched_bytes(), 4 * kMiB);
}

TEST_F(ImagePrefetchTest, FewReadsFetchNothing) {
  get_reader().get_client().pin_version(handle);
  read_scattered_blocks(100);
  get_world().advance_time(1s);
  EXPECT_EQ(get_prefetched_bytes(), 0);
}

TEST_F(ImagePrefetchTest, FileThatIsNotMountedIsNotFetched) {
  read_scattered_blocks(300);
  get_world().advance_time(1s);
  EXPECT_EQ(get_prefetched_bytes(), 0);
}

TEST_F(ImagePrefetchTest, ImageWithFiveReadersIsNotFetched) {
  for (size_t index = 2; index < 6; ++index) {
    SimulatedClient& client = cluster->get_client(index);
    const FileHandle other_handle = open_file(client, "/image", false);
    for (uint64_t offset = kImageSize - kMiB; offset > 70 * kMiB; offset -= kMiB) {
      ASSERT_OK(client.run(client.read_range(other_handle, offset, kReadSize)));
    }
  }
  get_reader().get_client().pin_version(handle);
  read_scattered_blocks(300);
  get_world().advance_time(1s);
  EXPECT_EQ(get_prefetched_bytes(), 0);
}

TEST_F(ImagePrefetchTest, RevokeEndsThePrefetch) {
  get_reader().get_client().pin_version(handle);
  read_scattered_blocks(128);
  hold_chunks(get_reader());
  ASSERT_OK(get_writer().run(get_writer().truncate_path("/image", 0)));
  save_file(get_writer(), "/image", "new");
  release_chunks(get_reader());
  get_world().advance_time(1s);
  EXPECT_GT(get_reader().get_metrics().get_value("capfs_client_discarded_fills_total"), 0);
  EXPECT_EQ(get_prefetched_bytes(), 0);
  EXPECT_TRUE(has_content(read_file(get_reader(), "/image"), "new"));
}

}  // namespace
}  // namespace capfs::sim
