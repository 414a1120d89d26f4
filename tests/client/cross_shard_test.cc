#include <set>

#include "client/sharded_fixture.h"

namespace capfs::sim {
namespace {

using Names = std::vector<std::string>;

class CrossShardTest : public ShardedFixture {
 protected:
  void TearDown() override { check_shards(); }

  Result<void> run_rename(const std::string& source, const std::string& destination,
                          RenameMode mode = proto::RenameOperation::REPLACE) {
    return get_writer().run(rename_path(get_writer(), source, destination, mode));
  }
  Result<void> run_remove(const std::string& path, bool is_directory = false) {
    return get_writer().run(get_writer().remove_path(path, is_directory));
  }
  static Result<proto::Attributes> stat_path(SimulatedClient& client, const std::string& path) {
    return client.run(client.stat_path(path));
  }
  static Names list_names(SimulatedClient& client, const std::string& path) {
    return client.run(client.list_directory(path)).value();
  }
  static double count_messages(const SimulatedClient& client) {
    return client.get_metric("capfs_client_metadata_requests_total") +
           client.get_metric("capfs_client_metadata_queries_total");
  }
  void isolate_client(SimulatedClient& client) {
    cluster->get_network().isolate_host(client.get_host().get_name());
  }
};

TEST_F(CrossShardTest, LowBitsOfInodeIdsDifferAcrossShards) {
  std::set<uint32_t> low_bits;
  for (ShardId shard_id = 0; shard_id < kShardCount; ++shard_id) {
    for (int index = 0; index < 5; ++index) {
      const std::string path = fmt::format("/file-{}-{}", shard_id, index);
      add_file(path, shard_id);
      EXPECT_TRUE(low_bits.insert(static_cast<uint32_t>(get_inode_id(path))).second) << path;
    }
  }
  check_shards();
}

TEST_F(CrossShardTest, FollowerForwardsTransactionAroundFailedLinkBetweenLeaders) {
  add_file("/1/file", 1);
  // The shards move to their preferred leaders, which are different servers.
  get_world().advance_time(30s);
  const std::string source_host = cluster->find_leader_host(1)->get_name();
  const std::string destination_host = cluster->find_leader_host(2)->get_name();
  ASSERT_NE(source_host, destination_host);
  cluster->get_network().partition_hosts({source_host}, {destination_host});
  const Duration start_time = get_world().get_time();
  EXPECT_OK(run_rename("/1/file", "/2/file"));
  EXPECT_LT(get_world().get_time() - start_time, 10s);
  // The period of forwarding ends, and starts again.
  get_world().advance_time(70s);
  EXPECT_OK(run_rename("/2/file", "/1/file"));
  EXPECT_OK(run_rename("/1/file", "/2/file"));
  cluster->get_network().heal_partitions();
}

TEST_F(CrossShardTest, DirectoriesSpreadAndFilesStayWithTheirDirectory) {
  SimulatedClient& writer = get_writer();
  std::set<ShardId> shard_ids;
  for (int index = 0; index < 40; ++index) {
    const std::string path = fmt::format("/1/{}", index);
    const InodeId directory_id = writer.run(writer.create_path(path, S_IFDIR | 0755)).value();
    const InodeId file_id = writer.run(writer.create_path(path + "/file", S_IFREG | 0644)).value();
    EXPECT_EQ(get_shard_id(file_id), get_shard_id(directory_id));
    EXPECT_EQ(stat_path(get_reader(), path)->parent_id(), get_inode_id("/1"));
    shard_ids.insert(get_shard_id(directory_id));
  }
  EXPECT_EQ(shard_ids.size(), kShardCount);
}

TEST_F(CrossShardTest, OperationsWithinADirectoryTakeOneRequest) {
  SimulatedClient& writer = get_writer();
  add_directory("/1/directory", 2);
  const double initial_count = count_messages(writer);
  EXPECT_ERROR(stat_path(writer, "/1/directory/fifo"), ErrorCode::kNotFound);
  ASSERT_OK(writer.run(writer.create_path("/1/directory/fifo", S_IFIFO | 0644)));
  ASSERT_OK(run_rename("/1/directory/fifo", "/1/directory/renamed"));
  ASSERT_OK(run_remove("/1/directory/renamed"));
  EXPECT_EQ(count_messages(writer) - initial_count, 3);
}

TEST_F(CrossShardTest, WarmPathWalkSendsNoMessageWhileOtherEntriesChange) {
  add_directory("/1/a", 2);
  add_directory("/1/a/b", 3);
  add_directory("/1/other", 2);
  add_file("/1/a/b/file", 1);
  ASSERT_TRUE(has_content(read_file(get_reader(), "/1/a/b/file"), "/1/a/b/file"));
  ASSERT_OK(run_remove("/1/other", true));
  get_world().advance_time(5s);
  const double initial_count = count_messages(get_reader());
  EXPECT_TRUE(has_content(read_file(get_reader(), "/1/a/b/file"), "/1/a/b/file"));
  EXPECT_EQ(count_messages(get_reader()), initial_count);
}

TEST_F(CrossShardTest, CachedEntryNeedsTheLeaseOfItsOwnShard) {
  add_file("/1/file", 2);
  ASSERT_OK(stat_path(get_reader(), "/1/file"));
  const auto bits = get_reader().get_client().list_usable_bits();
  EXPECT_EQ(std::ranges::count_if(bits,
                                  [](const auto& entry) {
                                    return is_name_id(entry.first) &&
                                           get_shard_id(entry.first) == 1 && entry.second == kName;
                                  }),
            1);
  isolate_client(get_reader());
  const Duration start_time = get_world().get_time();
  ASSERT_OK(run_rename("/1/file", "/3/file"));
  EXPECT_GT(get_world().get_time() - start_time, cluster->get_config().lease_duration / 2);
  const auto lookup = get_reader().start(get_reader().resolve_path("/1/file"));
  cluster->get_network().heal_partitions();
  ASSERT_TRUE(get_world().run_until_complete(lookup));
  EXPECT_ERROR(lookup.get_result(), ErrorCode::kNotFound);
}

TEST_F(CrossShardTest, BothClientsSeeLinksAndListingsChangeAtOnce) {
  save_file(get_writer(), "/1/file", "content");
  const auto expect_state = [&](uint32_t link_count, const Names& second_names) {
    for (SimulatedClient* client : {&get_writer(), &get_reader()}) {
      EXPECT_EQ(stat_path(*client, "/1/file")->link_count(), link_count);
      EXPECT_EQ(list_names(*client, "/2"), second_names);
      EXPECT_EQ(stat_path(*client, "/2/link").has_value(), !second_names.empty());
    }
  };
  for (int round = 0; round < 2; ++round) {
    get_world().advance_time(2s);
    expect_state(1, {});
    ASSERT_OK(get_writer().run(link_path(get_writer(), "/1/file", "/2/link")));
    expect_state(2, {"link"});
    ASSERT_OK(run_remove("/2/link"));
    expect_state(1, {});
  }
}

TEST_F(CrossShardTest, OperationsFailAsOnOneShard) {
  add_directory("/1/full", 2);
  add_directory("/1/full/child", 3);
  add_directory("/3/empty", 1);
  add_file("/2/file", 3);
  add_file("/3/file", 1);
  EXPECT_ERROR(get_writer().run(make_directory(get_writer(), "/1/full", 3)),
               ErrorCode::kAlreadyExists);
  EXPECT_ERROR(get_writer().run(make_directory(get_writer(), "/1/new", kShardCount)),
               ErrorCode::kCrossShard);
  EXPECT_ERROR(get_writer().run(link_path(get_writer(), "/1/full", "/3/link")),
               ErrorCode::kNotPermitted);
  EXPECT_ERROR(get_writer().run(link_path(get_writer(), "/2/file", "/3/file")),
               ErrorCode::kAlreadyExists);
  EXPECT_ERROR(run_remove("/1/full", true), ErrorCode::kDirectoryNotEmpty);
  EXPECT_ERROR(run_remove("/1/full"), ErrorCode::kIsDirectory);
  EXPECT_ERROR(run_remove("/2/file", true), ErrorCode::kNotDirectory);
  EXPECT_ERROR(run_rename("/1/absent", "/2/new"), ErrorCode::kNotFound);
  EXPECT_ERROR(run_rename("/3/empty", "/1/full"), ErrorCode::kDirectoryNotEmpty);
  EXPECT_ERROR(run_rename("/2/file", "/3/empty"), ErrorCode::kIsDirectory);
  EXPECT_ERROR(run_rename("/1", "/1/full/child/below"), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(run_rename("/2/file", "/3/file", proto::RenameOperation::NO_REPLACE),
               ErrorCode::kAlreadyExists);
  EXPECT_ERROR(run_rename("/2/file", "/3/absent", proto::RenameOperation::EXCHANGE),
               ErrorCode::kNotFound);
  EXPECT_ERROR(run_rename("/1/full/child", "/1", proto::RenameOperation::EXCHANGE),
               ErrorCode::kInvalidArgument);
}

TEST_F(CrossShardTest, RenameOfOneLinkOverAnotherChangesNothing) {
  save_file(get_writer(), "/1/file", "content");
  ASSERT_OK(get_writer().run(link_path(get_writer(), "/1/file", "/2/link")));
  ASSERT_OK(run_rename("/1/file", "/2/link"));
  EXPECT_EQ(stat_path(get_writer(), "/1/file")->link_count(), 2);
}

TEST_F(CrossShardTest, ReplacedFileStaysReadableWhileOpen) {
  add_file("/2/image", 3);
  const FileHandle handle = open_file(get_reader(), "/2/image", false);
  save_file(get_writer(), "/1/new", "new");
  ASSERT_OK(run_rename("/1/new", "/2/image"));
  get_world().advance_time(5s);
  EXPECT_TRUE(has_content(get_reader().run(get_reader().read_range(handle, 0, 100)), "/2/image"));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/2/image"), "new"));
}

Task<> read_until_stopped(SimulatedClient* client, std::string path, const bool* is_stopped,
                          std::set<std::string>* contents) {
  while (!*is_stopped) {
    const Result<std::string> content = co_await client->read_file(path);
    EXPECT_OK(content);
    contents->insert(content.value_or(""));
    co_await sleep_for(client->get_process().get_loop(), 100us);
  }
}

TEST_F(CrossShardTest, NameThatIsReplacedByRenameIsNeverAbsent) {
  add_file("/2/image", 3);
  bool is_stopped = false;
  std::set<std::string> contents;
  const auto reading =
      get_reader().start(read_until_stopped(&get_reader(), "/2/image", &is_stopped, &contents));
  for (int version = 0; version < 60; ++version) {
    const std::string path = fmt::format("/{}/new", 1 + (version % 3));
    save_file(get_writer(), path, std::to_string(version));
    ASSERT_OK(run_rename(path, "/2/image"));
  }
  is_stopped = true;
  ASSERT_TRUE(get_world().run_until_complete(reading));
  EXPECT_GT(contents.size(), 30);
}

TEST_F(CrossShardTest, ConcurrentDirectoryMovesFormNoCycle) {
  // The two moves of a round share neither an entry nor an inode, so only the move lock orders
  // them.
  for (ShardId round = 0; round < 32; ++round) {
    const std::string left = fmt::format("/1/left-{}", round);
    const std::string right = fmt::format("/2/right-{}", round);
    add_directory(left, round % kShardCount);
    add_directory(left + "/child", (round / 2) % kShardCount);
    add_directory(right, (round / 4) % kShardCount);
    add_directory(right + "/child", (round / 8) % kShardCount);
    auto first_move = rename_path(get_writer(), left, right + "/child/moved");
    auto second_move = rename_path(get_writer(), right, left + "/child/moved");
    const auto first = get_writer().start(std::move(first_move));
    const auto second = get_writer().start(std::move(second_move));
    ASSERT_TRUE(get_world().run_until([&] { return first.is_complete() && second.is_complete(); }));
    ASSERT_NE(first.get_result().has_value(), second.get_result().has_value());
    EXPECT_ERROR(first.get_result() ? second.get_result() : first.get_result(),
                 ErrorCode::kInvalidArgument);
  }
}

TEST_F(CrossShardTest, RemovalOfADirectoryAndACreateInItNeverBothSucceed) {
  SimulatedClient& reader = get_reader();
  std::set<bool> removal_results;
  for (int round = 0; round < 60; ++round) {
    const std::string path = fmt::format("/1/{}", round);
    add_directory(path, 2);
    auto create = make_directory(reader, path + "/child", 2 + (round % 2));
    const auto removal = get_writer().start(get_writer().remove_path(path, true));
    get_world().advance_time(round * 200us);
    const Result<void> creation = reader.run(std::move(create));
    ASSERT_TRUE(get_world().run_until_complete(removal));
    EXPECT_NE(creation.has_value(), removal.get_result().has_value());
    removal_results.insert(removal.get_result().has_value());
  }
  EXPECT_EQ(removal_results.size(), 2);
}

TEST_F(CrossShardTest, SlowRevokeDelaysNoUnrelatedOperation) {
  add_directory("/1/slow", 3);
  add_directory("/1/fast", 3);
  add_file("/1/file", 3);
  // After this change, the dead client gets no kList, which would itself delay a create.
  add_file("/1/slow/old", 3);
  SimulatedClient& dead_client = cluster->get_client(2);
  ASSERT_OK(dead_client.run(dead_client.get_client().get_attributes(get_inode_id("/1/slow"))));
  isolate_client(dead_client);
  const auto slow_move = get_reader().start(rename_path(get_reader(), "/1/slow", "/2/slow"));
  get_world().advance_time(1s);

  ASSERT_OK(run_rename("/1/fast", "/2/fast"));
  ASSERT_OK(run_rename("/1/file", "/2/file"));
  add_directory("/2/new", 1);
  save_file(get_writer(), "/1/slow/file", "content");
  EXPECT_EQ(list_names(get_writer(), "/1"), Names{"slow"});
  EXPECT_ERROR(stat_path(get_writer(), "/2/slow"), ErrorCode::kNotFound);
  ASSERT_FALSE(slow_move.is_complete());

  ASSERT_TRUE(get_world().run_until_complete(slow_move));
  EXPECT_OK(slow_move.get_result());
  EXPECT_TRUE(has_content(read_file(get_writer(), "/2/slow/file"), "content"));
}

TEST_F(CrossShardTest, DecidedRenameStaysFrozenUntilTheNextCoordinatorCommitsIt) {
  save_file(get_writer(), "/1/file", "content");
  const auto rename = get_writer().start(rename_path(get_writer(), "/1/file", "/2/destination"));
  const std::vector<std::string> hosts = cluster->list_metadata_hosts();
  const size_t leader_index =
      std::ranges::find(hosts, cluster->find_leader_host(1)->get_name()) - hosts.begin();
  const auto& transactions =
      cluster->find_file_state(leader_index, 1)->get_tables().transactions.get_transactions();
  ASSERT_TRUE(get_world().run_until(
      [&] { return !transactions.empty() && transactions.begin()->second.has_decision(); }));
  // The commit is the only remaining call between servers that has the name in its header.
  const auto is_commit = [](const Frame& frame) {
    return frame.header.get_view().find("destination") != std::string_view::npos;
  };
  for (const std::string& source : hosts) {
    for (const std::string& target : hosts)
      cluster->get_network().hold_frames(source, target, is_commit);
  }
  cluster->start_metadata_server(leader_index);
  const auto old_lookup = get_reader().start(get_reader().resolve_path("/1/file"));
  const auto new_lookup = get_reader().start(get_reader().resolve_path("/2/destination"));
  get_world().advance_time(5s);
  EXPECT_FALSE(rename.is_complete() || old_lookup.is_complete() || new_lookup.is_complete());

  for (const std::string& source : hosts) {
    for (const std::string& target : hosts) cluster->get_network().release_frames(source, target);
  }
  ASSERT_TRUE(get_world().run_until([&] {
    return rename.is_complete() && old_lookup.is_complete() && new_lookup.is_complete();
  }));
  EXPECT_OK(rename.get_result());
  EXPECT_ERROR(old_lookup.get_result(), ErrorCode::kNotFound);
  EXPECT_OK(new_lookup.get_result());
}

TEST_F(CrossShardTest, ConcurrentRenamesOntoOneNameAllSucceed) {
  constexpr int kRenameCount = 24;
  const auto get_source = [](int index) { return fmt::format("/{}/{}", 1 + (index % 3), index); };
  for (int index = 0; index < kRenameCount; ++index)
    save_file(get_writer(), get_source(index), "content");
  std::vector<PendingTask<Result<void>>> renames;
  for (int index = 0; index < kRenameCount; ++index) {
    SimulatedClient& client = cluster->get_client(index % 2);
    renames.push_back(client.start(client.rename_path(get_source(index), "/target")));
  }
  for (const auto& rename : renames) {
    ASSERT_TRUE(get_world().run_until_complete(rename));
    EXPECT_OK(rename.get_result());
  }
  EXPECT_EQ(list_names(get_reader(), "/2"), Names{});
}

// Renames `source` to `destination` and back until `*is_stopped`.
Task<Result<void>> repeat_renames(SimulatedClient* client, std::string source,
                                  std::string destination, const bool* is_stopped) {
  while (!*is_stopped) {
    CAPFS_CO_RETURN_IF_ERROR(co_await client->rename_path(source, destination));
    std::swap(source, destination);
  }
  co_return Result<void>();
}

// Some entry of the directory is frozen at nearly every time.
TEST_F(CrossShardTest, ListingDoesNotWaitForTransactionsThatStartLater) {
  constexpr int kWorkerCount = 200;
  for (int index = 0; index < kWorkerCount; ++index)
    save_file(get_writer(), fmt::format("/1/{}", index), "content");
  bool is_stopped = false;
  std::vector<PendingTask<Result<void>>> workers;
  for (int index = 0; index < kWorkerCount; ++index) {
    workers.push_back(get_writer().start(repeat_renames(&get_writer(), fmt::format("/1/{}", index),
                                                        fmt::format("/2/{}", index), &is_stopped)));
    get_world().advance_time(1ms);
  }
  const auto listing = get_reader().start(get_reader().list_directory("/2"));
  EXPECT_TRUE(get_world().run_until_complete(listing, 1s));
  is_stopped = true;
  for (const auto& worker : workers) {
    ASSERT_TRUE(get_world().run_until_complete(worker));
    EXPECT_OK(worker.get_result());
  }
}

}  // namespace
}  // namespace capfs::sim
