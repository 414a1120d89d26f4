#include "client/client_fixture.h"

namespace capfs::sim {
namespace {

constexpr uint32_t kStripeCount = 4;
constexpr uint64_t kFileSize = 24 * kMiB;
constexpr uint64_t kCommittedSize = 16 * kMiB;

// One row of readers waits in mount(8) for a flush that has committed kCommittedSize bytes.
class StripeStagingTest : public ClientFixture {
 protected:
  void SetUp() override {
    start_cluster({.client_count = kStripeCount + 1,
                   .client_options = {.readers_per_data_server = 0, .stripe_count = kStripeCount}});
    content = generate_bytes(kFileSize);
    writer_handle = open_file(get_writer(), "/image", true);
    write_range(get_writer(), writer_handle, 0, content.substr(0, kCommittedSize));
    ASSERT_OK(sync_file(get_writer(), writer_handle));
    hold_chunks(get_writer());
    write_range(get_writer(), writer_handle, kCommittedSize, content.substr(kCommittedSize));
    for (size_t index = 1; index <= kStripeCount; ++index) {
      SimulatedClient& reader = cluster->get_client(index);
      const InodeId inode_id = reader.run(reader.resolve_path("/image")).value();
      opens.push_back(reader.start(
          reader.get_client().open(inode_id, false, {.get_program_name = [] { return "mount"; }})));
    }
    get_world().advance_time(1s);
  }

  void finish_flush() {
    for (const auto& open : opens) EXPECT_FALSE(open.is_complete());
    release_chunks(get_writer());
    for (const auto& open : opens) ASSERT_TRUE(get_world().run_until_complete(open));
  }

  // Reads one block of each committed segment, in an order that is no scan.
  void verify_blocks() {
    for (uint64_t offset = kCommittedSize - kMiB; offset > 0; offset -= kMiB) {
      EXPECT_TRUE(has_content(get_reader().run(get_reader().read_range(
                                  opens[0].get_result()->handle, offset, 4 * kKiB)),
                              content.substr(offset, 4 * kKiB)));
    }
  }

  double sum_server_bytes() {
    double byte_count = 0;
    for (size_t index = 1; index <= kStripeCount; ++index) {
      byte_count += cluster->get_client(index).get_metric("capfs_client_fetched_bytes_total",
                                                          {{"source", "server"}});
    }
    return byte_count;
  }

  std::string content;
  FileHandle writer_handle = 0;
  std::vector<PendingTask<Result<OpenResult>>> opens;
};

TEST_F(StripeStagingTest, EachReaderStagesOnlyItsStripeAndServesItAfterTheFlush) {
  for (size_t index = 1; index <= kStripeCount; ++index) {
    EXPECT_EQ(cluster->get_client(index).get_metric("capfs_client_staged_bytes_total"),
              kCommittedSize / kStripeCount);
  }
  finish_flush();
  const double staged_server_bytes = sum_server_bytes();
  verify_blocks();
  EXPECT_GT(get_reader().get_metric("capfs_peer_requests_total"), 8);
  // Only the last step of the flush may still have been arriving, in whole chunks.
  EXPECT_EQ(static_cast<uint64_t>(sum_server_bytes() - staged_server_bytes) % kMiB, 0);
  EXPECT_LE(sum_server_bytes(), kFileSize);
}

TEST_F(StripeStagingTest, StagedStripesAreNotReadAfterAnOverwrite) {
  finish_flush();
  verify_blocks();
  content = generate_bytes(kFileSize);
  write_range(get_writer(), writer_handle, 0, content);
  verify_blocks();
}

}  // namespace
}  // namespace capfs::sim
