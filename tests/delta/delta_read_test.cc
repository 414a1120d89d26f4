#include "client/client_fixture.h"
#include "delta/forged_piece_log.h"
#include "support/block_content.h"

namespace capfs::sim {
namespace {

constexpr uint64_t kFileSize = 8 * kMiB;
constexpr double kMaxDeltaBytes = 0.12 * kFileSize;

// Each reader has read "/old", and "/new" has the same bytes at other offsets.
class DeltaReadTest : public ClientFixture {
 protected:
  void SetUp() override { prepare_files({}); }

  void prepare_files(ClusterOptions options) {
    start_cluster(std::move(options));
    const std::string old_content = generate_bytes(kFileSize);
    save_file(get_writer(), "/old", old_content);
    read_on_all_readers("/old", old_content);
    new_content = generate_bytes(100'001) + old_content;
    new_content.replace(5 * kMiB, 300'000, generate_bytes(1234));
    save_file(get_writer(), "/new", new_content);
    get_world().advance_time(1s);
  }

  void read_on_all_readers(const std::string& path, const std::string& expected_content) {
    std::vector<PendingTask<Result<std::string>>> reads;
    for (size_t index = 1; index < cluster->get_client_count(); ++index) {
      SimulatedClient& reader = cluster->get_client(index);
      reads.push_back(reader.start(reader.read_file(path)));
    }
    for (const auto& read : reads) {
      ASSERT_TRUE(get_world().run_until_complete(read));
      EXPECT_TRUE(has_content(read.get_result(), expected_content));
    }
  }

  // Counts the frames from the data servers and from the other clients to all readers.
  double count_received_bytes() {
    std::vector<std::string> senders = cluster->list_data_hosts();
    for (size_t index = 0; index < cluster->get_client_count(); ++index) {
      senders.push_back(fmt::format("client-{}", index));
    }
    uint64_t byte_count = 0;
    for (const std::string& reader : std::span(senders).last(cluster->get_client_count() - 1)) {
      for (const std::string& sender : senders) {
        byte_count += cluster->get_network().get_link(sender, reader).sent_bytes;
      }
    }
    return static_cast<double>(byte_count);
  }

  // Returns the bytes that the readers received.
  double read_new_version() {
    const double initial_bytes = count_received_bytes();
    read_on_all_readers("/new", new_content);
    return count_received_bytes() - initial_bytes;
  }

  double get_list_request_count() {
    return get_reader().get_metric("capfs_client_piece_list_requests_total");
  }

  std::string new_content;
};

TEST_F(DeltaReadTest, ReaderFetchesOnlyNewPieces) { EXPECT_LT(read_new_version(), kMaxDeltaBytes); }

TEST_F(DeltaReadTest, ReaderCachesOnlyNewPiecesAndRereadsWithoutATransfer) {
  const double initial_bytes = get_reader().get_metric("capfs_cache_disk_bytes");
  read_new_version();
  get_world().advance_time(1s);
  EXPECT_LT(get_reader().get_metric("capfs_cache_disk_bytes") - initial_bytes, kMaxDeltaBytes);
  cluster->start_client(1);
  EXPECT_LT(read_new_version(), 4 * kKiB);
}

TEST_F(DeltaReadTest, FastLinkRequestsNoListsUntilItSlowsDown) {
  const std::string content = generate_bytes(32 * kMiB);
  save_file(get_writer(), "/large", content);
  read_on_all_readers("/large", content);
  const double initial_count = get_list_request_count();
  read_new_version();
  EXPECT_EQ(get_list_request_count(), initial_count);

  new_content.insert(0, content, 1, 8 * kMiB);
  save_file(get_writer(), "/new", new_content);
  cluster->get_network().set_host_rate("client-1", 4 * kMiB);
  read_new_version();
  new_content.insert(0, "prefix");
  save_file(get_writer(), "/new", new_content);
  EXPECT_LT(read_new_version(), 2 * kMaxDeltaBytes);
}

TEST_F(DeltaReadTest, OptionKeepsPiecesOnAFastLink) {
  prepare_files({.client_options = {.uses_pieces_on_fast_links = true}});
  const std::string content = generate_bytes(32 * kMiB);
  save_file(get_writer(), "/large", content);
  read_on_all_readers("/large", content);
  EXPECT_LT(read_new_version(), kMaxDeltaBytes);
}

TEST_F(DeltaReadTest, IndexSurvivesARestart) {
  cluster->start_client(1);
  EXPECT_LT(read_new_version(), kMaxDeltaBytes);
}

TEST_F(DeltaReadTest, AssembledChunksAreSourcesForAnOverwrittenFile) {
  read_new_version();
  new_content.insert(0, generate_bytes(400'000));
  save_file(get_writer(), "/new", new_content);
  EXPECT_LT(read_new_version(), kMaxDeltaBytes);
}

TEST_F(DeltaReadTest, EncodedBlocksOnDiskAreSources) {
  std::string kinds;
  while (kinds.size() < kFileSize / kBlockSize) kinds += "ttrtz";
  new_content = generate_blocks(kinds, /*last_block_size=*/1000).get_view();
  save_file(get_writer(), "/encoded", new_content);
  read_on_all_readers("/encoded", new_content);
  new_content.insert(0, generate_bytes(100'001));
  save_file(get_writer(), "/new", new_content);
  get_world().advance_time(1s);
  cluster->start_client(1);
  EXPECT_LT(read_new_version(), kMaxDeltaBytes / 2);
}

TEST_F(DeltaReadTest, PeersServeListsAndRanges) {
  constexpr size_t kReaderCount = 12;
  prepare_files(
      {.client_count = kReaderCount + 1, .client_options = {.readers_per_data_server = 0}});
  const auto sum_uploaded_bytes = [&] {
    double byte_count = 0;
    for (size_t index = 1; index <= kReaderCount; ++index) {
      byte_count += cluster->get_client(index).get_metric("capfs_peer_uploaded_bytes_total");
    }
    return byte_count;
  };
  const double initial_uploaded_bytes = sum_uploaded_bytes();
  const double received_bytes = read_new_version();
  EXPECT_LT(received_bytes, kReaderCount * kMaxDeltaBytes);
  EXPECT_GT(sum_uploaded_bytes() - initial_uploaded_bytes, received_bytes / 3);
}

TEST_F(DeltaReadTest, DamagedCacheCostsOnlyTransfers) {
  SimulatedDisk& disk = get_reader().get_host().get_disk();
  for (int count = 0; count < 4; ++count) ASSERT_TRUE(disk.flip_random_bit("cache"));
  // The random bits may all be in index files, whose damaged slots are not counted.
  const std::vector<std::string> file_names = disk.list_directory("cache").value();
  for (const std::string& name : file_names) {
    const auto file = disk.open_file("cache/" + name, OpenMode::kExisting).value();
    if (file->get_size().value() > kMiB) disk.flip_bit("cache/" + name, /*offset=*/kMiB / 2);
  }
  cluster->start_client(1);
  EXPECT_GT(read_new_version(), kMaxDeltaBytes);
  EXPECT_GT(get_reader().get_metric("capfs_cache_dropped_entries_total"), 0);
}

TEST_F(DeltaReadTest, WrongHashesInTheIndexCostOnlyTransfers) {
  const std::string content = generate_bytes(kMiB);
  save_file(get_writer(), "/other", content);
  forge_piece_collision(get_reader().get_host(), content);
  EXPECT_TRUE(has_content(read_file(cluster->start_client(1), "/other"), content));
  EXPECT_EQ(get_list_request_count(), 1);
}

TEST_F(DeltaReadTest, RemovedCacheFilesCostOnlyTransfers) {
  SimulatedDisk& disk = cluster->start_client(1).get_host().get_disk();
  const std::vector<std::string> file_names = disk.list_directory("cache").value();
  for (const std::string& name : file_names) ASSERT_OK(disk.remove("cache/" + name));
  EXPECT_GT(read_new_version(), new_content.size());
  EXPECT_GT(get_reader().get_metric("capfs_cache_dropped_entries_total"), 0);
}

TEST_F(DeltaReadTest, PartlyCachedVersionDoesNotHideACompleteOne) {
  prepare_files({.client_options = {.read_ahead_bytes = 0}});
  const FileHandle handle = open_file(get_reader(), "/new", /*is_writable=*/false);
  for (uint64_t offset = kBlockSize; offset < new_content.size(); offset += kMiB) {
    ASSERT_OK(get_reader().run(get_reader().read_range(handle, offset, kBlockSize)));
  }
  new_content.insert(0, generate_bytes(200'000));
  save_file(get_writer(), "/new", new_content);
  EXPECT_LT(read_new_version(), kFileSize / 2);
}

TEST_F(DeltaReadTest, CorruptedRepliesCostOnlyTransfers) {
  for (const char* server : {"data-0", "data-1"}) {
    cluster->get_network().get_link(server, "client-1").payload_corruption_rate = 1;
  }
  EXPECT_GT(read_new_version(), kMaxDeltaBytes);
}

// If every reply is corrupted, no list is intact and so no assembly starts.
TEST_F(DeltaReadTest, IntermittentlyCorruptedRangesFromPeersCostOnlyTransfers) {
  constexpr size_t kClientCount = 7;
  prepare_files({.client_count = kClientCount, .client_options = {.readers_per_data_server = 0}});
  for (size_t sender = 1; sender < kClientCount; ++sender) {
    for (size_t receiver = 1; receiver < kClientCount; ++receiver) {
      cluster->get_network()
          .get_link(fmt::format("client-{}", sender), fmt::format("client-{}", receiver))
          .payload_corruption_rate = 0.4;
    }
  }
  read_new_version();
  double mismatch_count = 0;
  for (size_t index = 1; index < kClientCount; ++index) {
    mismatch_count +=
        cluster->get_client(index).get_metric("capfs_client_assembly_mismatches_total");
  }
  EXPECT_GT(mismatch_count, 0);
}

TEST_F(DeltaReadTest, ChunkAssembledAfterARevokeIsDiscarded) {
  // Lists pass, and the ranges of the first chunk are held.
  const auto has_ranges = [](const Frame& frame) { return frame.payload.size() > 100'000; };
  const std::vector<std::string> servers = cluster->list_data_hosts();
  for (const std::string& server : servers) {
    cluster->get_network().hold_frames(server, "client-1", has_ranges);
  }
  const auto read = get_reader().start(get_reader().read_file("/new"));
  ASSERT_TRUE(get_world().run_until([&] {
    return std::ranges::any_of(servers, [&](const std::string& server) {
      return cluster->get_network().get_held_frame_count(server, "client-1") > 0;
    });
  }));
  ASSERT_GT(get_list_request_count(), 0);
  const std::string latest_content = generate_bytes(new_content.size());
  save_file(get_writer(), "/new", latest_content);
  release_chunks(get_reader());
  ASSERT_TRUE(get_world().run_until_complete(read));
  EXPECT_TRUE(has_content(read.get_result(), latest_content));
  EXPECT_GT(get_reader().get_metric("capfs_client_discarded_fills_total"), 0);
}

TEST_F(DeltaReadTest, ListRequestsStopForUnrelatedDataAndResume) {
  prepare_files({.client_options = {.read_ahead_bytes = 0}});
  const std::string content = generate_bytes(kFileSize) + new_content;
  save_file(get_writer(), "/mixed", content);
  const double initial_count = get_list_request_count();
  const FileHandle handle = open_file(get_reader(), "/mixed", /*is_writable=*/false);
  for (uint64_t offset = 0; offset < content.size(); offset += kMiB) {
    if (offset == kFileSize) EXPECT_EQ(get_list_request_count() - initial_count, 4);
    EXPECT_TRUE(has_content(get_reader().run(get_reader().read_range(handle, offset, kMiB)),
                            content.substr(offset, kMiB)));
  }
  EXPECT_GT(get_reader().get_metric("capfs_client_fetched_bytes_total", {{"source", "pieces"}}),
            0.75 * kFileSize);
}

TEST_F(DeltaReadTest, ListRequestsStopDuringAStagedTransfer) {
  constexpr size_t kChunkCount = 48;
  prepare_files({.client_count = 4});
  cluster->get_network().set_host_rate("client-0", 20 * kMiB);
  const double initial_count = get_list_request_count();
  const std::string content = generate_bytes(kChunkCount * kMiB);
  write_range(get_writer(), open_file(get_writer(), "/staged", /*is_writable=*/true), 0, content);
  read_on_all_readers("/staged", content);
  EXPECT_GT(get_reader().get_metric("capfs_client_staged_bytes_total"), content.size() / 2);
  EXPECT_LT(get_list_request_count() - initial_count, kChunkCount / 3);
}

TEST_F(DeltaReadTest, PartlyCachedChunksAreSources) {
  prepare_files({.client_options = {.read_ahead_bytes = 0}});
  get_reader().get_host().crash_processes();
  get_reader().get_host().get_disk().erase_all();
  const FileHandle handle = open_file(cluster->start_client(1), "/old", /*is_writable=*/false);
  for (uint64_t offset = 128 * kKiB; offset < kFileSize; offset += kMiB) {
    ASSERT_OK(get_reader().run(get_reader().read_range(handle, offset, 512 * kKiB)));
  }
  EXPECT_NEAR(read_new_version() / kFileSize, 0.45, 0.15);
}

}  // namespace
}  // namespace capfs::sim
