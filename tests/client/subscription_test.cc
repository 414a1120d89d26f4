#include "client/access_fixture.h"
#include "protocol/chunk.h"
#include "protocol/subscription.pb.h"

namespace capfs::sim {
namespace {

constexpr uint64_t kFileSize = 8 * kMiB;

// The reader follows "/1". The writer commits nothing until it syncs or closes a file.
class SubscriptionTest : public AccessFixture {
 protected:
  void SetUp() override { start_subscribed_cluster({}); }

  void start_subscribed_cluster(ClusterOptions options) {
    subscription.reset();
    options.client_options.write_back_delay = 1h;
    start_sharded_cluster(std::move(options));
    // The shards move to their preferred leaders, and each move would end the feeds.
    get_world().advance_time(30s);
    subscribe("/1");
  }
  void subscribe(const std::string& path, const proto::Subscriber* subscriber = nullptr) {
    subscription = get_reader().run(start_subscription(&get_reader(), path, subscriber)).value();
    get_world().advance_time(1s);
  }
  static Task<Result<std::shared_ptr<void>>> start_subscription(
      SimulatedClient* client, std::string path, const proto::Subscriber* subscriber = nullptr) {
    CAPFS_CO_ASSIGN_OR_RETURN(const proto::Attributes inode, co_await client->stat_path(path));
    co_return client->get_client().subscribe(inode.inode_id(), S_ISDIR(inode.mode()), subscriber);
  }

  // Opens `path` as `handle`, and returns what it has written.
  std::string start_file(const std::string& path = "/1/file", uint64_t size = kFileSize) {
    handle = open_file(get_writer(), path, true);
    return write_bytes(0, size);
  }
  std::string write_bytes(uint64_t offset, uint64_t size) {
    const std::string content = generate_bytes(size);
    write_range(get_writer(), handle, offset, content);
    get_world().advance_time(1s);
    return content;
  }
  void close_file() {
    get_writer().get_client().close(handle);
    get_world().advance_time(1s);
  }
  void change_mode(const std::string& path, uint32_t mode) {
    proto::SetAttributesOperation operation;
    operation.set_inode_id(get_inode_id(path));
    operation.set_mode(mode);
    ASSERT_OK(get_writer().run(get_writer().get_client().set_attributes(operation)));
  }

  // Returns the bytes of `content` whose chunks the reader has cached.
  uint64_t count_cached_bytes(const std::string& content) {
    uint64_t byte_count = 0;
    for (uint64_t offset = 0; offset < content.size(); offset += kMiB) {
      const Digest digest = hash_chunk(Buffer::copy_from(content.substr(offset, kMiB))).digest;
      if (get_reader().get_client().get_cache().contains_blocks(digest, {0, 1})) byte_count += kMiB;
    }
    return byte_count;
  }
  static double get_fetched_bytes(SimulatedClient& client, const std::string& source) {
    return client.get_metric("capfs_client_fetched_bytes_total", {{"source", source}});
  }
  double get_downloaded_bytes() {
    return get_fetched_bytes(get_reader(), "server") + get_fetched_bytes(get_reader(), "peer");
  }
  void expect_read_without_download(const std::string& content,
                                    const std::string& path = "/1/file") {
    const double initial_bytes = get_downloaded_bytes();
    EXPECT_TRUE(has_content(read_file(get_reader(), path), content));
    EXPECT_EQ(get_downloaded_bytes(), initial_bytes);
  }

  std::shared_ptr<void> subscription;
  FileHandle handle = 0;
};

TEST_F(SubscriptionTest, FetchesUncommittedChunksUnderAnyNameWithoutARevoke) {
  add_directory("/1/nested", 2);
  const std::string content = start_file("/1/nested/file.tmp");
  EXPECT_EQ(count_cached_bytes(content), kFileSize);
  get_writer().get_client().close(handle);
  ASSERT_OK(get_writer().run(get_writer().rename_path("/1/nested/file.tmp", "/1/nested/file")));
  EXPECT_EQ(get_writer().get_metric("capfs_client_write_revokes_total"), 0);
  get_world().advance_time(1min);
  expect_read_without_download(content, "/1/nested/file");
  EXPECT_EQ(get_downloaded_bytes(), kFileSize);
}

TEST_F(SubscriptionTest, FetchesNothingOutsideItsDirectoryOrAfterItsEnd) {
  start_file("/2/file");
  subscription.reset();
  start_file();
  EXPECT_EQ(get_downloaded_bytes(), 0);

  get_world().advance_time(10s);
  const auto count_messages = [&] {
    return cluster->sum_metadata_metric("capfs_shard_chunk_announcements_total") +
           cluster->sum_metadata_metric("capfs_shard_subscription_polls_total");
  };
  const double initial_count = count_messages();
  write_bytes(kFileSize, kFileSize);
  get_world().advance_time(10s);
  EXPECT_EQ(count_messages(), initial_count);
}

TEST_F(SubscriptionTest, LateSubscriberFetchesCommittedAndBufferedChunks) {
  for (const std::string path : {"/2", "/3/file"}) {
    std::string content = start_file(path.substr(0, 2) + "/file");
    ASSERT_OK(sync_file(get_writer(), handle));
    content += write_bytes(kFileSize, kFileSize);
    get_world().advance_time(10s);
    subscribe(path);
    EXPECT_EQ(count_cached_bytes(content), 2 * kFileSize) << path;
  }
}

TEST_F(SubscriptionTest, FetchesOnlyFilesThatTheUserMayRead) {
  add_directory("/1/private", 1);
  change_mode("/1/private", 0700);
  for (const std::string path : {"/1/secret", "/1/shared"}) save_file(get_writer(), path, "x");
  change_mode("/1/secret", 0600);
  change_mode("/1/shared", 0640);
  proto::Subscriber subscriber;
  subscriber.set_uid(1000);
  subscriber.add_gids(0);
  subscribe("/1", &subscriber);
  EXPECT_EQ(count_cached_bytes(start_file("/1/private/file")), 0);
  EXPECT_EQ(count_cached_bytes(start_file("/1/shared")), kFileSize);
  const std::string content = start_file("/1/secret");
  EXPECT_EQ(count_cached_bytes(content), 0);
  change_mode("/1/secret", 0644);
  get_world().advance_time(2s);
  EXPECT_EQ(count_cached_bytes(content), kFileSize);
}

TEST_F(SubscriptionTest, FetchesOnlyFilesInTheSubtreeOfTheCertificate) {
  Client& client = start_restricted_client({.subtree = "/1"}).get_client();
  const auto subscribe_to_root = [](Client* subscriber) -> Task<std::shared_ptr<void>> {
    co_return subscriber->subscribe(kRootInodeId, /*is_directory=*/true).value();
  };
  subscription = get_reader().run(subscribe_to_root(&client));
  EXPECT_EQ(count_cached_bytes(start_file("/1/file")), kFileSize);
  EXPECT_EQ(count_cached_bytes(start_file("/2/file")), 0);
}

TEST_F(SubscriptionTest, ShardRefusesMalformedAndForeignAnnouncements) {
  RawCaller caller(*cluster, "stranger", {.role = Role::kWorker, .name = "stranger"});
  start_file();
  proto::AnnounceChunksRequest request;
  *request.mutable_session() = caller.open_session(1, /*key=*/7);
  request.mutable_file()->set_inode_id(get_inode_id("/1/file"));
  request.mutable_link()->set_parent_id(get_inode_id("/1"));
  request.mutable_link()->set_name("file");
  const auto reply = caller.call_shard<proto::AnnounceChunksResponse>(1, request);
  ASSERT_OK(reply);
  EXPECT_EQ(reply->body.feed_id(), 0);
  request.mutable_file()->add_segments()->add_extents();
  EXPECT_ERROR(caller.call_shard<proto::AnnounceChunksResponse>(1, request),
               ErrorCode::kInvalidArgument);
}

TEST_F(SubscriptionTest, FetchesAFileThatAnotherClientHasRenamed) {
  handle = open_file(get_writer(), "/1/file.tmp", true);
  ASSERT_OK(get_reader().run(get_reader().rename_path("/1/file.tmp", "/1/file")));
  EXPECT_EQ(count_cached_bytes(write_bytes(0, kFileSize)), kFileSize);
}

TEST_F(SubscriptionTest, FetchesACopiedFile) {
  const std::string content = start_file("/2/file");
  CopyRequest request{.source_handle = handle, .size = kFileSize};
  request.handle = open_file(get_writer(), "/1/file", true);
  ASSERT_EQ(get_writer().run(get_writer().get_client().copy_range(request)).value(), kFileSize);
  get_writer().get_client().close(request.handle);
  get_world().advance_time(2s);
  expect_read_without_download(content);
}

TEST_F(SubscriptionTest, ChunksOfEqualFilesAreDroppedWithTheLastOfThem) {
  const std::string content = start_file();
  const FileHandle first_handle = std::exchange(handle, open_file(get_writer(), "/1/equal", true));
  write_range(get_writer(), handle, 0, content);
  get_world().advance_time(1s);
  const FileHandle second_handle = std::exchange(handle, first_handle);
  write_bytes(0, kFileSize);
  EXPECT_EQ(count_cached_bytes(content), kFileSize);
  handle = second_handle;
  write_bytes(0, kFileSize);
  EXPECT_EQ(count_cached_bytes(content), 0);
}

TEST_F(SubscriptionTest, OverwrittenChunksAreDropped) {
  const std::string old_content = start_file();
  const std::string content = write_bytes(0, kFileSize);
  EXPECT_EQ(count_cached_bytes(old_content), 0);
  close_file();
  expect_read_without_download(content);
}

TEST_F(SubscriptionTest, ChunksThatArriveAfterTheirOverwriteAreDropped) {
  hold_chunks(get_reader());
  const std::string old_content = start_file();
  const std::string content = write_bytes(0, kFileSize);
  release_chunks(get_reader());
  close_file();
  EXPECT_EQ(get_downloaded_bytes(), 2 * kFileSize);
  EXPECT_EQ(count_cached_bytes(old_content), 0);
  expect_read_without_download(content);
}

TEST_F(SubscriptionTest, UnannouncedOverwriteIsRead) {
  std::string content = start_file();
  content.replace(100, 3, "new");
  write_range(get_writer(), handle, 100, "new");
  EXPECT_TRUE(has_content(read_file(get_reader(), "/1/file"), content));
}

TEST_F(SubscriptionTest, TruncatedChunksAreDropped) {
  const std::string content = start_file();
  ASSERT_OK(get_writer().run(get_writer().truncate_path("/1/file", kMiB)));
  ASSERT_OK(get_writer().run(get_writer().truncate_path("/1/file", kFileSize)));
  close_file();
  EXPECT_EQ(count_cached_bytes(content), kMiB);
  expect_read_without_download(content.substr(0, kMiB) + std::string(kFileSize - kMiB, '\0'));
}

TEST_F(SubscriptionTest, ChunksOfARemovedFileAreDropped) {
  const std::string content = start_file();
  ASSERT_OK(get_writer().run(get_writer().remove_path("/1/file")));
  close_file();
  EXPECT_EQ(count_cached_bytes(content), 0);
}

TEST_F(SubscriptionTest, UncommittedChunksOfADeadOrEvictedWriterAreDropped) {
  for (const bool is_paused : {false, true}) {
    start_subscribed_cluster({.lease_duration = 2s});
    const std::string committed_content = start_file();
    ASSERT_OK(sync_file(get_writer(), handle));
    const std::string lost_content = write_bytes(kFileSize, kFileSize);
    ASSERT_EQ(count_cached_bytes(lost_content), kFileSize);
    is_paused ? get_writer().get_process().pause() : get_writer().get_host().cut_power();
    get_world().advance_time(5s);
    if (is_paused) get_writer().get_process().resume();
    get_world().advance_time(2s);
    EXPECT_EQ(count_cached_bytes(lost_content), 0);
    EXPECT_EQ(count_cached_bytes(committed_content), kFileSize);
    const FileHandle reader_handle = open_file(get_reader(), "/1/file", false);
    EXPECT_TRUE(has_content(get_reader().run(get_reader().read_range(reader_handle, 0, kFileSize)),
                            committed_content));
    EXPECT_ERROR(get_reader().run(get_reader().read_range(reader_handle, kFileSize, 1)),
                 ErrorCode::kLostWrite);
  }
}

TEST_F(SubscriptionTest, FailedReadKeepsNoUncommittedChunk) {
  const std::string content = start_file();
  get_writer().get_host().cut_power();
  EXPECT_ERROR(read_file(get_reader(), "/1/file"), ErrorCode::kLostWrite);
  get_world().advance_time(1s);
  EXPECT_EQ(count_cached_bytes(content), 0);
}

TEST_F(SubscriptionTest, ChunksAreDroppedIfTheWriterDiesWithTheLeader) {
  const std::string content = start_file();
  get_writer().get_host().cut_power();
  cluster->find_leader_host(1)->cut_power();
  get_world().advance_time(1min);
  EXPECT_EQ(count_cached_bytes(content), 0);
}

TEST_F(SubscriptionTest, IdleWriterKeepsItsChunksCached) {
  const std::string content = start_file();
  get_world().advance_time(2min);
  EXPECT_EQ(count_cached_bytes(content), kFileSize);
}

TEST_F(SubscriptionTest, ResumesAfterAFailover) {
  std::string content = start_file();
  cluster->find_leader_host(1)->cut_power();
  content += write_bytes(kFileSize, kFileSize);
  get_world().advance_time(10s);
  EXPECT_EQ(count_cached_bytes(content), 2 * kFileSize);
  close_file();
  expect_read_without_download(content);
  EXPECT_EQ(get_downloaded_bytes(), 2 * kFileSize);
}

TEST_F(SubscriptionTest, ResumesAfterTheEndOfItsSession) {
  start_subscribed_cluster({.lease_duration = 1s});
  hold_chunks(get_reader());
  std::string content = start_file();
  cluster->get_network().partition_hosts({get_reader().get_host().get_name()},
                                         cluster->list_metadata_hosts());
  content += write_bytes(kFileSize, kFileSize);
  release_chunks(get_reader());
  get_world().advance_time(2s);
  EXPECT_EQ(count_cached_bytes(content), 0);
  cluster->get_network().heal_partitions();
  get_world().advance_time(10s);
  EXPECT_EQ(count_cached_bytes(content), 2 * kFileSize);
}

TEST_F(SubscriptionTest, UnreadChunksTakeHalfOfTheCache) {
  start_subscribed_cluster(
      {.client_options = {.memory_cache_bytes = 64 * kMiB, .disk_cache_bytes = 64 * kMiB}});
  const std::string first_content = start_file("/1/first");
  close_file();
  const std::string content = start_file("/1/file", 40 * kMiB);
  get_world().advance_time(2s);
  EXPECT_EQ(count_cached_bytes(first_content), 0);
  EXPECT_EQ(get_downloaded_bytes(), kFileSize + (32 * kMiB));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/1/file"), content));
}

TEST_F(SubscriptionTest, FilesThatWereReadDoNotDisplaceUnreadChunks) {
  start_subscribed_cluster({.client_options = {.memory_cache_bytes = 8 * kMiB,
                                               .disk_cache_bytes = 64 * kMiB,
                                               .read_ahead_bytes = kMiB}});
  for (int index = 0; index < 4; ++index) {
    const std::string path = fmt::format("/1/file-{}", index);
    const std::string content = start_file(path, 24 * kMiB);
    close_file();
    get_world().advance_time(15s);
    expect_read_without_download(content, path);
    // A second read makes a file hot.
    get_world().advance_time(15s);
    if (index % 2 == 1) expect_read_without_download(content, path);
  }
}

TEST_F(SubscriptionTest, OpenThatWaitsInAWriteOnceDirectorySubscribes) {
  proto::SetAttributesOperation operation;
  operation.set_inode_id(get_inode_id("/2"));
  operation.set_is_write_once(true);
  ASSERT_OK(get_writer().run(get_writer().get_client().set_attributes(operation)));
  subscription.reset();
  get_world().advance_time(10s);
  std::string content = start_file("/2/file");
  const auto read = get_reader().start(get_reader().read_file("/2/file"));
  content += write_bytes(kFileSize, kFileSize);
  EXPECT_FALSE(read.is_complete());
  EXPECT_EQ(count_cached_bytes(content), 2 * kFileSize);
  close_file();
  ASSERT_TRUE(get_world().run_until_complete(read));
  EXPECT_TRUE(has_content(read.get_result(), content));
  EXPECT_EQ(get_downloaded_bytes(), 2 * kFileSize);
}

TEST_F(SubscriptionTest, SubscribersFetchFromEachOther) {
  constexpr size_t kReaderCount = 24;
  constexpr uint64_t kSize = 16 * kMiB;
  subscription.reset();
  start_cluster({.client_count = kReaderCount + 1});
  std::vector<std::shared_ptr<void>> subscriptions;
  for (size_t index = 1; index <= kReaderCount; ++index) {
    SimulatedClient& reader = cluster->get_client(index);
    subscriptions.push_back(reader.run(start_subscription(&reader, "/")).value());
  }
  for (const std::string& host : cluster->list_data_hosts())
    cluster->get_network().set_host_rate(host, 20 * kMiB);
  get_world().advance_time(1s);
  start_file("/file", kSize);
  get_world().advance_time(5s);
  double server_bytes = 0;
  for (size_t index = 1; index <= kReaderCount; ++index) {
    SimulatedClient& reader = cluster->get_client(index);
    server_bytes += get_fetched_bytes(reader, "server");
    EXPECT_EQ(get_fetched_bytes(reader, "server") + get_fetched_bytes(reader, "peer"), kSize);
  }
  EXPECT_LT(server_bytes, kReaderCount * kSize / 3);
}

}  // namespace
}  // namespace capfs::sim
