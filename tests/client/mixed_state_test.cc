#include "client/client_fixture.h"
#include "metadata/files/tables/mixed_files.h"
#include "protocol/limits.h"

namespace capfs::sim {
namespace {

using files::MixedFiles;

// The writer appends to "/log", and the reader follows it.
class MixedStateTest : public ClientFixture {
 protected:
  void SetUp() override {
    start_cluster({.client_count = 3});
    save_file(get_writer(), "/log", "");
    writer_handle = open_file(get_writer(), "/log", true);
    reader_handle = open_file(get_reader(), "/log", false);
  }

  static Task<Result<WriteResult>> append(SimulatedClient& client, FileHandle handle,
                                          const std::string& line) {
    return client.get_client().write(
        {.handle = handle, .data = Buffer::copy_from(line), .is_append = true});
  }
  void append_line(size_t size = 100) {
    const std::string line = generate_bytes(size);
    const Result<WriteResult> result = get_writer().run(append(get_writer(), writer_handle, line));
    ASSERT_OK(result);
    ASSERT_EQ(result->offset, content.size());
    content += line;
  }
  void read_new_bytes() {
    const Result<ReadResult> result = get_reader().run(get_reader().get_client().read(
        {.handle = reader_handle, .offset = read_offset, .size = kMiB, .is_uncached = true}));
    ASSERT_OK(result);
    ASSERT_TRUE(Buffer::concatenate(result->parts).get_view() == content.substr(read_offset));
    read_offset = content.size();
  }
  void alternate(size_t count, size_t line_size = 100) {
    for (size_t index = 0; index < count && !HasFatalFailure(); ++index) {
      append_line(line_size);
      read_new_bytes();
    }
  }
  void enter_mixed_state() {
    alternate(MixedFiles::kEntryAlternationCount + 2);
    ASSERT_GT(count_mixed_writes(), 0);
  }
  double count_mixed_writes() { return get_writer().get_metric("capfs_client_mixed_writes_total"); }
  static double count_requests(SimulatedClient& client) {
    return client.get_metric("capfs_client_metadata_requests_total");
  }

  FileHandle writer_handle = 0;
  FileHandle reader_handle = 0;
  std::string content;
  uint64_t read_offset = 0;
};

TEST_F(MixedStateTest, ReadOfACollectedChunkDoesNotWaitForADeadServer) {
  SimulatedClient& client = cluster->get_client(2);
  const FileHandle handle = open_file(client, "/log", false);
  append_line(32 * kKiB);
  enter_mixed_state();
  // Tells the client that the file is mixed.
  ASSERT_OK(client.run(client.stat_path("/log")));
  get_world().get_host("data-0").crash_processes();
  for (const char* server : {"data-1", "data-2"}) {
    cluster->get_network().hold_frames(client.get_host().get_name(), server);
  }
  const auto read =
      client.start(client.get_client().read({.handle = handle, .size = 100, .is_uncached = true}));
  ASSERT_FALSE(get_world().run_until_complete(read, 100ms));
  ASSERT_OK(get_writer().run(get_writer().truncate_path("/log", 0)));
  save_file(get_writer(), "/log", "fresh");
  get_world().advance_time(5s);
  ASSERT_GT(cluster->sum_data_metric("capfs_data_collected_chunks_total"), 0);
  release_chunks(client);
  ASSERT_TRUE(get_world().run_until_complete(read, 20s));
  ASSERT_OK(read.get_result());
  EXPECT_EQ(Buffer::concatenate(read.get_result()->parts).get_view(), "fresh");
}

TEST_F(MixedStateTest, WriteAndReadTakeOneRequestEachAndNoRevoke) {
  enter_mixed_state();
  const double revoke_count = cluster->sum_metadata_metric("capfs_shard_revokes_total");
  const double request_count = count_requests(get_writer()) + count_requests(get_reader());
  alternate(200);
  EXPECT_EQ(count_requests(get_writer()) + count_requests(get_reader()) - request_count, 400);
  EXPECT_EQ(get_reader().run(get_reader().stat_path("/log"))->size(), content.size());
  get_reader().get_client().close(open_file(get_reader(), "/log", false));
  EXPECT_OK(sync_file(get_writer(), writer_handle));
  alternate(1);
  EXPECT_EQ(cluster->sum_metadata_metric("capfs_shard_revokes_total"), revoke_count);
}

TEST_F(MixedStateTest, LogIsCompactedAndCrossesSegments) {
  alternate(3 * kSegmentSize / 2 / 3001, 3001);
  EXPECT_GT(count_mixed_writes(), 400);
  EXPECT_GT(get_writer().get_metric("capfs_client_compactions_total"), 0);
  EXPECT_TRUE(has_content(read_file(cluster->get_client(2), "/log"), content));
}

TEST_F(MixedStateTest, LargeOrInfrequentWritesDoNotStartIt) {
  alternate(20, kMaxMixedWriteBytes + 1);
  for (size_t index = 0; index < 20; ++index) {
    alternate(1);
    get_world().advance_time(kMixedStateTimeout);
  }
  EXPECT_EQ(count_mixed_writes(), 0);
  EXPECT_EQ(get_reader().get_metric("capfs_client_mixed_reads_total"), 0);
}

TEST_F(MixedStateTest, ReaderCachesAgainWhileTheWritableDescriptorIsIdle) {
  enter_mixed_state();
  get_world().advance_time(kMixedStateTimeout);
  read_new_bytes();
  const double request_count = count_requests(get_reader());
  read_offset = 0;
  read_new_bytes();
  EXPECT_EQ(count_requests(get_reader()), request_count);
}

TEST_F(MixedStateTest, WriterBuffersAgainOnceNobodyReads) {
  enter_mixed_state();
  const double write_count = count_mixed_writes();
  for (size_t index = 0; index < 200; ++index) append_line();
  EXPECT_EQ(count_mixed_writes() - write_count, MixedFiles::kExitWriteCount);
  read_new_bytes();
}

TEST_F(MixedStateTest, DeadFollowerDelaysNoWriteAndDeadWriterLosesNothing) {
  enter_mixed_state();
  get_reader().get_host().crash_processes();
  const Duration start_time = get_world().get_time();
  append_line();
  get_writer().get_host().crash_processes();
  EXPECT_TRUE(has_content(read_file(cluster->get_client(2), "/log"), content));
  EXPECT_LT(get_world().get_time() - start_time, 100ms);
}

TEST_F(MixedStateTest, AppendBeyondTheInlineLimitIsSaved) {
  enter_mixed_state();
  alternate((kMaxSegmentInlineBytes - content.size()) / 1000, 1000);
  append_line(1000);
  get_writer().get_host().crash_processes();
  EXPECT_TRUE(has_content(read_file(cluster->get_client(2), "/log"), content));
}

TEST_F(MixedStateTest, DeathDuringCompactionLeavesTheLogComplete) {
  enter_mixed_state();
  alternate((kMaxSegmentInlineBytes - content.size()) / 1000, 1000);
  hold_chunks(get_writer());
  const std::string line = generate_bytes(1000);
  const auto write = get_writer().start(append(get_writer(), writer_handle, line));
  get_world().advance_time(200ms);
  ASSERT_FALSE(write.is_complete());
  get_writer().get_host().crash_processes();
  EXPECT_TRUE(has_content(read_file(cluster->get_client(2), "/log"), content));
}

TEST_F(MixedStateTest, LargeAppendOnFullServersFailsWithoutEffect) {
  enter_mixed_state();
  set_data_disk_conditions({.capacity_bytes = 0});
  EXPECT_ERROR(get_writer().run(append(get_writer(), writer_handle, generate_bytes(50'000))),
               ErrorCode::kNoSpace);
  get_writer().get_host().crash_processes();
  EXPECT_TRUE(has_content(read_file(cluster->get_client(2), "/log"), content));
}

TEST_F(MixedStateTest, InlineAppendThatNeedsACompactionFailsWithoutEffectOnFullServers) {
  enter_mixed_state();
  alternate((kMaxSegmentInlineBytes - content.size()) / 1000, 1000);
  set_data_disk_conditions({.capacity_bytes = 0});
  EXPECT_ERROR(get_writer().run(append(get_writer(), writer_handle, generate_bytes(6000))),
               ErrorCode::kNoSpace);
  get_writer().get_host().crash_processes();
  EXPECT_TRUE(has_content(read_file(cluster->get_client(2), "/log"), content));
}

TEST_F(MixedStateTest, AppendAcrossSegmentsIsUploadedOnce) {
  append_line(kSegmentSize - 30'000);
  read_new_bytes();
  enter_mixed_state();
  const double earlier_bytes = get_writer().get_metric("capfs_client_uploaded_bytes_total");
  append_line(60'000);
  read_new_bytes();
  EXPECT_EQ(get_writer().get_metric("capfs_client_uploaded_bytes_total") - earlier_bytes, 60'000);
}

TEST_F(MixedStateTest, LargeAppendIsUploadedOnce) {
  enter_mixed_state();
  append_line(50'000);
  read_new_bytes();
  EXPECT_EQ(get_writer().get_metric("capfs_client_uploaded_bytes_total"), 50'000);
}

TEST_F(MixedStateTest, ConcurrentAppendsGetDistinctOffsets) {
  const FileHandle other_handle = open_file(get_reader(), "/log", true);
  for (size_t index = 0; index < 100; ++index) {
    const std::array lines{generate_bytes(50), generate_bytes(70)};
    auto first = get_writer().start(append(get_writer(), writer_handle, lines[0]));
    const auto second = get_reader().run(append(get_reader(), other_handle, lines[1]));
    get_world().advance_time(20ms);
    ASSERT_OK(second);
    ASSERT_TRUE(first.is_complete());
    content += second->offset == content.size() ? lines[1] + lines[0] : lines[0] + lines[1];
  }
  EXPECT_GT(count_mixed_writes(), 90);
  EXPECT_TRUE(has_content(read_file(cluster->get_client(2), "/log"), content));
}

TEST_F(MixedStateTest, WriteRevokesTheCachedPagesOfEveryClient) {
  enter_mixed_state();
  // These reads may be retained, so they take a capability.
  for (SimulatedClient* client : {&get_writer(), &get_reader()}) {
    const FileHandle handle = client == &get_writer() ? writer_handle : reader_handle;
    ASSERT_OK(client->run(client->get_client().read({.handle = handle, .size = kMiB})));
    client->get_kernel_cache().invalidations.clear();
  }
  const double write_count = count_mixed_writes();
  append_line();
  EXPECT_EQ(count_mixed_writes(), write_count + 1);
  for (SimulatedClient* client : {&get_writer(), &get_reader()}) {
    EXPECT_EQ(client->get_kernel_cache().invalidations.size(), 1);
    EXPECT_TRUE(has_content(read_file(*client, "/log"), content));
  }
}

}  // namespace
}  // namespace capfs::sim
