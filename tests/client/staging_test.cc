#include "client/client_fixture.h"
#include "protocol/chunk.h"

namespace capfs::sim {
namespace {

constexpr uint64_t kFileSize = 24 * kMiB;
constexpr uint64_t kCommittedSize = 16 * kMiB;

class StagingTest : public ClientFixture {
 protected:
  // Leaves kCommittedSize bytes of `content` committed, and holds the upload of the others.
  void start_flush(const std::string& path = "/image") {
    content = generate_bytes(kFileSize);
    const FileHandle handle = open_file(get_writer(), path, true);
    write_range(get_writer(), handle, 0, content.substr(0, kCommittedSize));
    EXPECT_OK(sync_file(get_writer(), handle));
    hold_chunks(get_writer());
    write_range(get_writer(), handle, kCommittedSize, content.substr(kCommittedSize));
  }

  PendingTask<Result<std::string>> start_read(SimulatedClient& reader) {
    auto read = reader.start(reader.read_file("/image"));
    get_world().advance_time(1s);
    EXPECT_FALSE(read.is_complete());
    return read;
  }

  void finish_read(const PendingTask<Result<std::string>>& read) {
    release_chunks(get_writer());
    ASSERT_TRUE(get_world().run_until_complete(read));
    EXPECT_TRUE(has_content(read.get_result(), content));
  }

  PendingTask<Result<OpenResult>> start_open(const std::string& path, Opener opener) {
    const InodeId inode_id = get_reader().run(get_reader().resolve_path(path)).value();
    auto open =
        get_reader().start(get_reader().get_client().open(inode_id, false, std::move(opener)));
    get_world().advance_time(500ms);
    return open;
  }

  // Returns the bytes that were staged for a program that then reads `read_size` bytes.
  double hand_off_to(const std::string& program_name, uint64_t read_size) {
    const std::string path = fmt::format("/image-{}", ++file_count);
    start_flush(path);
    const double initial_bytes = get_staged_bytes();
    const auto open = start_open(path, {.get_program_name = [&] { return program_name; }});
    release_chunks(get_writer());
    EXPECT_TRUE(get_world().run_until_complete(open));
    EXPECT_EQ(open.get_result()->is_staged, get_staged_bytes() > initial_bytes);
    EXPECT_OK(get_reader().run(get_reader().read_range(open.get_result()->handle, 0, read_size)));
    if (should_close) get_reader().get_client().close(open.get_result()->handle);
    return get_staged_bytes() - initial_bytes;
  }

  std::string get_digest(uint64_t offset) const {
    const Digest digest = hash_chunk(Buffer::copy_from(content.substr(offset, kMiB))).digest;
    return {digest.begin(), digest.end()};
  }
  double get_staged_bytes() { return get_reader().get_metric("capfs_client_staged_bytes_total"); }
  static double get_fetched_bytes(SimulatedClient& client, const std::string& source) {
    return client.get_metric("capfs_client_fetched_bytes_total", {{"source", source}});
  }
  double get_downloaded_bytes() {
    return get_fetched_bytes(get_reader(), "server") + get_fetched_bytes(get_reader(), "peer");
  }
  void expect_held_replies_discarded() {
    release_chunks(get_reader());
    get_world().advance_time(1s);
    EXPECT_GT(get_reader().get_metric("capfs_client_discarded_fills_total"), 0);
    EXPECT_EQ(get_downloaded_bytes(), 0);
  }

  std::string content;
  size_t file_count = 0;
  bool should_close = false;
};

TEST_F(StagingTest, HandoffTakesOneTransferTime) {
  constexpr uint64_t kSize = 96 * kMiB;
  constexpr Duration kTransferTime = 2s;
  const FileHandle handle = open_file(get_writer(), "/image", true);
  save_file(get_writer(), "/first", generate_bytes(kMiB));
  for (SimulatedClient* client : {&get_writer(), &get_reader()}) {
    cluster->get_network().set_host_rate(client->get_host().get_name(),
                                         kSize / (kTransferTime / 1s));
  }
  content = generate_bytes(kSize);
  const Duration start_time = get_world().get_time();
  write_range(get_writer(), handle, 0, content);
  get_writer().get_client().close(handle);
  EXPECT_TRUE(has_content(read_file(get_reader(), "/image"), content));
  EXPECT_LT((get_world().get_time() - start_time) / 1ms, kTransferTime * 5 / 4 / 1ms);
  EXPECT_EQ(get_downloaded_bytes(), kSize);
  EXPECT_EQ(get_reader().get_metric("capfs_client_discarded_fills_total"), 0);
}

TEST_F(StagingTest, OldBytesUnderBufferedWritesAreNotFetched) {
  save_file(get_writer(), "/image", generate_bytes(kFileSize));
  start_flush();
  const auto read = start_read(get_reader());
  EXPECT_EQ(get_downloaded_bytes(), kCommittedSize);
  finish_read(read);
  EXPECT_EQ(get_downloaded_bytes(), kFileSize);
}

TEST_F(StagingTest, StagedBytesAnswerNoOperationBeforeTheGrant) {
  save_file(get_writer(), "/image", "old");
  const FileHandle handle = open_file(get_reader(), "/image", false);
  start_flush();
  // This reports the current version, which the shard's map pages also have.
  ASSERT_OK(get_reader().run(get_reader().stat_path("/image")));
  const auto read = start_read(get_reader());
  ASSERT_EQ(get_staged_bytes(), kCommittedSize);
  const auto range_read = get_reader().start(get_reader().read_range(handle, 0, 100));
  const auto seek =
      get_reader().start(get_reader().get_client().seek(handle, 0, SeekTarget::kHole));
  get_world().advance_time(1s);
  EXPECT_FALSE(range_read.is_complete());
  EXPECT_FALSE(seek.is_complete());
  finish_read(read);
}

TEST_F(StagingTest, ReaderBehindAnotherWriterStagesNothing) {
  start_cluster({.client_count = 3});
  start_flush();
  SimulatedClient& other_writer = cluster->get_client(2);
  const auto truncation = other_writer.start(other_writer.truncate_path("/image", 0));
  get_world().advance_time(100ms);
  const auto read = start_read(get_reader());
  content.clear();
  finish_read(read);
  EXPECT_EQ(get_downloaded_bytes(), 0);
}

TEST_F(StagingTest, DelayedGrantOfAnEarlierRequestIsIgnored) {
  start_flush();
  const std::string leader = cluster->find_leader_host()->get_name();
  const std::string reader = get_reader().get_host().get_name();
  std::vector<std::string> digests;
  for (uint64_t offset = 0; offset < kFileSize; offset += kMiB)
    digests.push_back(get_digest(offset));
  // Only the read grant names all chunks.
  const auto is_stage_grant = [digests](const Frame& frame) {
    const auto is_named = [&](const std::string& digest) {
      return frame.header.get_view().find(digest) != std::string::npos;
    };
    return std::ranges::any_of(digests, is_named) && !std::ranges::all_of(digests, is_named);
  };
  cluster->get_network().hold_frames(leader, reader, is_stage_grant);
  const auto open = start_open("/image", {});
  release_chunks(get_writer());
  ASSERT_TRUE(get_world().run_until_complete(open));
  ASSERT_GT(cluster->get_network().get_held_frame_count(leader, reader), 0);

  hold_chunks(get_writer());
  content = generate_bytes(kFileSize);
  write_range(get_writer(), open_file(get_writer(), "/image", true), 0, content);
  const auto read = start_read(get_reader());
  cluster->get_network().release_frames(leader, reader);
  get_world().advance_time(1s);
  EXPECT_EQ(get_downloaded_bytes(), 0);
  finish_read(read);
}

TEST_F(StagingTest, ReplyAfterCancellationIsDiscarded) {
  start_flush();
  hold_chunks(get_reader());
  const auto is_cancelled = std::make_shared<bool>(false);
  const auto open = start_open("/image", {.is_cancelled = [=] { return *is_cancelled; }});
  *is_cancelled = true;
  expect_held_replies_discarded();
}

TEST_F(StagingTest, ReplyAfterLapseOfTheLeaseIsDiscarded) {
  start_cluster({.lease_duration = 1s});
  start_flush();
  hold_chunks(get_reader());
  const auto open = start_open("/image", {});
  cluster->get_network().partition_hosts({get_reader().get_host().get_name()},
                                         cluster->list_metadata_hosts());
  get_world().advance_time(800ms);
  expect_held_replies_discarded();
}

TEST_F(StagingTest, ReplyAfterEvictionOfTheWriterIsDiscarded) {
  start_cluster({.lease_duration = 1s});
  start_flush();
  hold_chunks(get_reader());
  const auto open = start_open("/image", {});
  get_writer().get_host().cut_power();
  ASSERT_TRUE(get_world().run_until_complete(open));
  expect_held_replies_discarded();
  const FileHandle handle = open.get_result()->handle;
  EXPECT_TRUE(has_content(get_reader().run(get_reader().read_range(handle, 0, kMiB)),
                          content.substr(0, kMiB)));
  EXPECT_TRUE(has_error(get_reader().run(get_reader().read_range(handle, kCommittedSize, 1)),
                        ErrorCode::kLostWrite));
}

TEST_F(StagingTest, ResumesAfterALapseOfTheLease) {
  start_cluster({.lease_duration = 10s});
  start_flush();
  hold_chunks(get_reader());
  const auto read = start_read(get_reader());
  // The shard gets the renewals, so the session survives.
  const std::string reader = get_reader().get_host().get_name();
  for (const std::string& host : cluster->list_metadata_hosts())
    cluster->get_network().hold_frames(host, reader, [](const Frame&) { return true; });
  while (get_reader().get_metric("capfs_client_lease_lapses_total") == 0)
    get_world().advance_time(10ms);
  expect_held_replies_discarded();
  for (const std::string& host : cluster->list_metadata_hosts())
    cluster->get_network().release_frames(host, reader);
  get_world().advance_time(3s);
  ASSERT_EQ(get_reader().get_metric("capfs_client_lost_sessions_total"), 0);
  EXPECT_EQ(get_staged_bytes(), kCommittedSize);
  finish_read(read);
}

TEST_F(StagingTest, ResumesAfterAFailover) {
  start_flush();
  SimulatedHost& leader = *cluster->find_leader_host();
  ASSERT_OK(get_reader().run(get_reader().resolve_path("/image")));
  cluster->get_network().hold_frames(leader.get_name(), get_reader().get_host().get_name(),
                                     [digest = get_digest(0)](const Frame& frame) {
                                       return frame.header.get_view().find(digest) !=
                                              std::string::npos;
                                     });
  const auto read = start_read(get_reader());
  ASSERT_EQ(get_staged_bytes(), 0);
  leader.cut_power();
  get_world().advance_time(8s);
  EXPECT_EQ(get_staged_bytes(), kCommittedSize);
  finish_read(read);
}

TEST_F(StagingTest, WaitingReadersFetchFromEachOther) {
  constexpr size_t kReaderCount = 16;
  start_cluster({.client_count = kReaderCount + 1});
  start_flush();
  for (const std::string& host : cluster->list_data_hosts())
    cluster->get_network().set_host_rate(host, 20 * kMiB);
  std::vector<PendingTask<Result<FileHandle>>> opens;
  for (size_t index = 1; index <= kReaderCount; ++index) {
    SimulatedClient& reader = cluster->get_client(index);
    opens.push_back(reader.start(reader.open_path("/image", false)));
  }
  get_world().advance_time(5s);
  double server_bytes = 0;
  for (size_t index = 1; index <= kReaderCount; ++index) {
    SimulatedClient& reader = cluster->get_client(index);
    EXPECT_EQ(reader.get_metric("capfs_client_staged_bytes_total"), kCommittedSize);
    server_bytes += get_fetched_bytes(reader, "server");
  }
  EXPECT_LT(server_bytes, kReaderCount * kCommittedSize / 2);
  EXPECT_EQ(cluster->sum_metadata_metric("capfs_shard_stage_grants_total"), kReaderCount);
}

TEST_F(StagingTest, SmallCacheFetchesNoByteTwice) {
  for (const auto& [memory_bytes, disk_bytes] :
       {std::pair(4 * kMiB, 8 * kMiB), std::pair(12 * kMiB, 0 * kMiB)}) {
    start_cluster({.client_options = {.memory_cache_bytes = memory_bytes,
                                      .disk_cache_bytes = disk_bytes,
                                      .read_ahead_bytes = kMiB}});
    start_flush();
    const auto read = start_read(get_reader());
    EXPECT_GT(get_staged_bytes(), 0);
    finish_read(read);
    EXPECT_EQ(get_downloaded_bytes(), kFileSize);
  }
}

TEST_F(StagingTest, FetchingAfterTheGrantFollowsTheReadsOfCachedBytes) {
  start_cluster({.client_options = {.flush_step_interval = 300ms, .read_ahead_bytes = kMiB}});
  hand_off_to("cat", 0);
  get_world().advance_time(1s);
  const double initial_bytes = get_downloaded_bytes();
  EXPECT_LT(initial_bytes, kFileSize);
  hand_off_to("cp", 4 * kMiB);
  get_world().advance_time(1s);
  EXPECT_EQ(get_downloaded_bytes() - initial_bytes, kFileSize);
}

TEST_F(StagingTest, ProgramsThatReadLittleDoNotStage) {
  should_close = true;
  EXPECT_EQ(hand_off_to("mount", kMiB), 0);
  EXPECT_GT(hand_off_to("emulator", kMiB), 0);
  EXPECT_EQ(hand_off_to("emulator", kMiB), 0);
  EXPECT_GT(hand_off_to("cp", kFileSize), 0);
  EXPECT_EQ(hand_off_to("emulator", kFileSize), 0);
  EXPECT_GT(hand_off_to("emulator", kMiB), 0);
}

TEST_F(StagingTest, OnePartialReadDoesNotEndTheStagingOfAWholeFileReader) {
  should_close = true;
  for (const uint64_t read_size : {kFileSize, kMiB, kMiB}) {
    EXPECT_GT(hand_off_to("tar", read_size), 0);
  }
  EXPECT_EQ(hand_off_to("tar", kMiB), 0);
}

TEST_F(StagingTest, NewProgramsFollowTheLastTwoNewPrograms) {
  should_close = true;
  for (int index = 0; index < 2; ++index) EXPECT_EQ(hand_off_to("mount", kMiB), 0);
  EXPECT_GT(hand_off_to("test-1", kMiB), 0);
  EXPECT_GT(hand_off_to("test-2", kMiB), 0);
  EXPECT_EQ(hand_off_to("test-3", kFileSize), 0);
  EXPECT_GT(hand_off_to("test-4", kFileSize), 0);
}

TEST_F(StagingTest, ReadsInProgressDoNotCountAsPartialReads) {
  for (int index = 0; index < 3; ++index) {
    EXPECT_GT(hand_off_to("cp", kMiB), 0);
  }
}

}  // namespace
}  // namespace capfs::sim
