#include "metadata/backup/backup.h"

#include "client/file_copy.h"
#include "files/counting_store.h"
#include "metadata/backup/retaining_store.h"
#include "operations/operations_fixture.h"
#include "protocol/entry_name.h"

namespace capfs::sim {
namespace {

class BackupTest : public OperationsFixture {
 protected:
  void start_backed_up_cluster(uint64_t seed = 1) {
    start_administered_cluster({.seed = seed,
                                .client_count = 3,
                                .shard_count = kShardCount,
                                .client_options = {.batches_creates = true},
                                .data_server_options = {.garbage_retention = 0s}});
    for (ShardId shard_id = 1; shard_id < kShardCount; ++shard_id)
      add_directory(fmt::format("/{}", shard_id), shard_id);
  }

  Disk* get_backup_disk() { return &get_world().get_host("administrator").get_disk(); }

  void erase_metadata() {
    for (const std::string& name : cluster->list_metadata_hosts()) {
      get_world().get_host(name).crash_processes();
      get_world().get_host(name).get_disk().erase_all();
    }
    for (size_t index = 0; index < 3; ++index) cluster->start_metadata_server(index);
    start_administrator();
  }

  // Client 2 keeps running.
  void restart_data_servers_and_clients() {
    for (size_t index = 0; index < cluster->list_data_hosts().size(); ++index)
      cluster->start_data_server(index);
    cluster->start_client(0);
    cluster->start_client(1);
  }

  void restore_cluster() {
    erase_metadata();
    ASSERT_OK(run(restore_backup(&*administrator, get_backup_disk())));
    restart_data_servers_and_clients();
  }

  void expect_no_fault() {
    const Result<FileSystemReport> report = check_files();
    ASSERT_OK(report);
    EXPECT_EQ(report->faults, std::vector<std::string>());
  }

  double count_chunks() { return cluster->sum_data_metric("capfs_data_chunks"); }
};

TEST_F(BackupTest, RestoredTrashStaysHiddenAndRestorableUntilItExpires) {
  start_backed_up_cluster();
  proto::SetAttributesOperation policy;
  policy.set_inode_id(get_inode_id("/1"));
  policy.set_trash_retention_seconds(120);
  ASSERT_OK(get_writer().run(get_writer().get_client().set_attributes(policy)));
  for (const char* path : {"/1/expired", "/1/kept"}) {
    add_file(path, 2);
    ASSERT_OK(get_writer().run(get_writer().remove_path(path)));
  }
  ASSERT_OK(run(create_backup(&*administrator, get_backup_disk())));
  restore_cluster();
  expect_no_fault();

  SimulatedClient& client = get_reader();
  const auto list_trash = [&] {
    return client.run(client.get_client().read_trash(policy.inode_id(), "")).value().entries;
  };
  EXPECT_TRUE(client.run(client.list_directory("/1")).value().empty());
  proto::TrashOperation restore;
  restore.set_parent_id(policy.inode_id());
  restore.set_name(list_trash().at(1).name());
  restore.set_restored_name("kept");
  ASSERT_OK(client.run(client.get_client().change_trash(restore)));
  get_world().advance_time(125s);
  EXPECT_TRUE(list_trash().empty());
  EXPECT_TRUE(has_content(read_file(client, "/1/kept"), "/1/kept"));
  expect_no_fault();
}

TEST_F(BackupTest, RestoredFilesReadCorrectlyOrFail) {
  start_backed_up_cluster();
  hand_off_files(20);
  save_file(get_writer(), "/collected", generate_bytes(100 * kKiB));
  save_file(get_writer(), "/dirty", "saved");
  write_range(get_writer(), open_file(get_writer(), "/dirty", true), 0, "dirty");
  ASSERT_OK(run(create_backup(&*administrator, get_backup_disk())));
  EXPECT_ERROR(run(create_backup(&*administrator, get_backup_disk())), ErrorCode::kAlreadyExists);
  EXPECT_ERROR(run(restore_backup(&*administrator, get_backup_disk())), ErrorCode::kNotPermitted);

  ASSERT_OK(get_writer().run(get_writer().remove_path("/collected")));
  save_file(get_writer(), "/later", generate_bytes(100 * kKiB));
  const InodeId later_inode_id = get_inode_id("/later");
  get_world().advance_time(10s);
  ASSERT_EQ(count_chunks(), 3 * 21);
  restore_cluster();

  expect_all_files(get_reader());
  EXPECT_EQ(convert_to_errno(read_file(get_reader(), "/collected").error().code), EIO);
  EXPECT_ERROR(read_file(get_reader(), "/dirty"), ErrorCode::kLostWrite);
  EXPECT_ERROR(read_file(get_reader(), "/later"), ErrorCode::kNotFound);
  save_file(get_writer(), "/new", "new");
  EXPECT_GT(get_inode_id("/new"), later_inode_id);

  // The chunk of "/later" stays until the administrator resumes the collection.
  get_world().advance_time(30s);
  EXPECT_EQ(count_chunks(), 3 * 21);
  EXPECT_EQ(get_data_status().lost_chunk_count(), 1);
  ASSERT_OK(get_writer().run(get_writer().remove_path("/collected")));
  ASSERT_OK(run(set_collection_paused(&*administrator, false)));
  get_world().advance_time(40s);
  EXPECT_EQ(count_chunks(), 3 * 20);
  EXPECT_TRUE(get_data_status().is_fully_replicated());
  hand_off_files(5);
  expect_no_fault();
}

TEST_F(BackupTest, DirectoryWithUnloggedCreatesIsRestoredAsIncomplete) {
  start_backed_up_cluster();
  SimulatedClient& writer = get_writer();
  add_directory("/output", /*shard_id=*/1);
  for (int index = 0; writer.get_metric("capfs_client_batched_creates_total") == 0; ++index) {
    ASSERT_LT(index, 100);
    ASSERT_OK(writer.run(writer.create_path(fmt::format("/output/{}", index), S_IFREG | 0644)));
  }
  for (const std::string& host : cluster->list_metadata_hosts()) {
    cluster->get_network().hold_frames("client-0", host);
  }
  ASSERT_OK(writer.run(writer.create_path("/output/lost", S_IFREG | 0644)));
  ASSERT_OK(run(create_backup(&*administrator, get_backup_disk())));
  writer.get_host().crash_processes();
  for (const std::string& host : cluster->list_metadata_hosts()) {
    cluster->get_network().release_frames("client-0", host);
  }
  restore_cluster();

  SimulatedClient& reader = get_reader();
  EXPECT_OK(reader.run(reader.resolve_path("/output/0")));
  const std::string marker_path = fmt::format("/output/{}", kLostCreatesName);
  EXPECT_ERROR(read_file(reader, marker_path), ErrorCode::kLostWrite);
  EXPECT_ERROR(read_file(reader, fmt::format("/1/{}", kLostCreatesName)), ErrorCode::kNotFound);
  const auto marker_id = reader.run(reader.resolve_path(marker_path));
  ASSERT_OK(marker_id);
  EXPECT_TRUE(reader.run(reader.get_client().recover({.inode_id = *marker_id})).value().is_removed);
  EXPECT_ERROR(read_file(reader, marker_path), ErrorCode::kNotFound);
  expect_no_fault();
}

TEST_F(BackupTest, RestoreRebuildsTheReferenceCountsOfClones) {
  start_backed_up_cluster();
  const std::string content = generate_bytes(100 * kKiB);
  save_file(get_writer(), "/1/source", content);
  ASSERT_OK(get_writer().run(copy_file(&get_writer(), "/1/source", "/1/clone")));
  get_world().advance_time(10s);
  ASSERT_OK(run(create_backup(&*administrator, get_backup_disk())));
  restore_cluster();
  ASSERT_OK(run(set_collection_paused(&*administrator, false)));

  ASSERT_OK(get_writer().run(get_writer().remove_path("/1/source")));
  get_world().advance_time(60s);
  EXPECT_TRUE(has_content(read_file(get_reader(), "/1/clone"), content));
  expect_no_fault();
  ASSERT_OK(get_writer().run(get_writer().remove_path("/1/clone")));
  EXPECT_TRUE(get_world().run_until([&] { return count_chunks() == 0; }));
}

TEST_F(BackupTest, ClientFromBeforeTheRestoreIsFenced) {
  start_backed_up_cluster();
  SimulatedClient& old_client = cluster->get_client(2);
  save_file(old_client, "/file", "first");
  ASSERT_OK(run(create_backup(&*administrator, get_backup_disk())));
  const FileHandle handle = open_file(old_client, "/file", true);
  write_range(old_client, handle, 0, "stale");
  restore_cluster();
  EXPECT_FALSE(sync_file(old_client, handle));
  EXPECT_ERROR(read_file(old_client, "/file"), ErrorCode::kPermissionDenied);
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), "first"));
}

TEST_F(BackupTest, SecondRestoreOfOneBackupReusesNoId) {
  start_backed_up_cluster();
  hand_off_file();
  ASSERT_OK(run(create_backup(&*administrator, get_backup_disk())));
  InodeId previous_inode_id = 0;
  for (int round = 0; round < 2; ++round) {
    restore_cluster();
    const std::string content = generate_bytes(100 * kKiB);
    save_file(get_writer(), "/new", content);
    EXPECT_TRUE(has_content(read_file(get_reader(), "/new"), content));
    const InodeId inode_id = get_inode_id("/new");
    EXPECT_GT(inode_id, std::exchange(previous_inode_id, inode_id));
    expect_all_files(get_reader());
  }
}

TEST_F(BackupTest, RestoreWithASlowClockReusesNoId) {
  start_backed_up_cluster();
  const auto manifest = run(create_backup(&*administrator, get_backup_disk()));
  ASSERT_OK(manifest);
  InodeId later_inode_id = 0;
  for (int index = 0; index < 20; ++index) {
    later_inode_id =
        get_writer()
            .run(get_writer().create_path(fmt::format("/later-{}", index), S_IFREG | 0644))
            .value();
  }
  erase_metadata();
  SimulatedClock& clock = get_world().get_host("administrator").get_clock();
  clock.step_wall_clock(Duration(manifest->wall_time_ns() - clock.get_wall_time_ns()) + 20us);
  ASSERT_OK(run(restore_backup(&*administrator, get_backup_disk())));
  restart_data_servers_and_clients();
  save_file(get_writer(), "/new", "new");
  EXPECT_GT(get_inode_id("/new"), later_inode_id);
}

TEST_F(BackupTest, RefusedRestoreChangesNoShard) {
  start_backed_up_cluster();
  ASSERT_OK(run(create_backup(&*administrator, get_backup_disk())));
  save_file(get_writer(), "/1/later", "later");
  for (size_t index = 0; index < 3; ++index) {
    SimulatedClient& client = cluster->get_client(index);
    ASSERT_OK(client.run(client.get_client().shut_down()));
  }
  EXPECT_ERROR(run(restore_backup(&*administrator, get_backup_disk())), ErrorCode::kNotPermitted);
  const auto statistics = run(administrator->call_shard<proto::GetShardStatisticsResponse>(
      kRootShardId, proto::GetShardStatisticsRequest()));
  ASSERT_FALSE(statistics.value().is_restoring());
  cluster->start_client(1);
  EXPECT_TRUE(has_content(read_file(get_reader(), "/1/later"), "later"));
}

TEST_F(BackupTest, PauseCoversRetainedGarbageAndLaterShards) {
  start_administered_cluster({.data_server_options = {.garbage_retention = 20s}});
  const auto add_garbage = [this](const std::string& path) {
    save_file(get_writer(), path, generate_bytes(500 * kKiB));
    ASSERT_OK(get_writer().run(get_writer().remove_path(path)));
    get_world().advance_time(10s);
  };
  add_garbage("/retained");
  ASSERT_GT(cluster->sum_data_metric("capfs_data_retained_garbage_bytes"), 0);
  ASSERT_OK(run(set_collection_paused(&*administrator, true)));
  ASSERT_OK(set_shard_count(2));
  get_world().advance_time(15s);
  add_directory("/added", /*shard_id=*/1);
  add_garbage("/added/file");
  get_world().advance_time(60s);
  EXPECT_EQ(count_chunks(), 3 * 2);
  ASSERT_OK(run(set_collection_paused(&*administrator, false)));
  get_world().advance_time(60s);
  EXPECT_EQ(count_chunks(), 0);
}

TEST_F(BackupTest, ChunksThatMovedAfterTheBackupAreFound) {
  start_backed_up_cluster();
  hand_off_files(30);
  ASSERT_OK(run(create_backup(&*administrator, get_backup_disk())));
  const auto saved_files = files;
  for (int index = 0; index < 3; ++index) add_server(/*is_metadata_server=*/false);
  finish_changes();
  ASSERT_OK(drain_servers({"data-0", "data-1", "data-2"}));
  finish_changes();
  const ClusterConfig config = administrator->get_config();
  files = saved_files;

  restore_cluster();
  for (const ServerConfig& server : config.data_servers) {
    Change request;
    *request.mutable_add_server()->mutable_server() = encode_server(server);
    ASSERT_OK(run(administrator->change_topology(request)));
  }
  get_world().advance_time(60s);
  EXPECT_TRUE(get_data_status().is_fully_replicated());
  expect_all_files(get_reader());
}

TEST_F(BackupTest, CheckNamesTheFilesWhoseChunksOnlyADeadServerMayHave) {
  start_backed_up_cluster();
  hand_off_files(20);
  save_file(get_writer(), "/collected", generate_bytes(100 * kKiB));
  ASSERT_OK(run(create_backup(&*administrator, get_backup_disk())));
  ASSERT_OK(get_writer().run(get_writer().remove_path("/collected")));
  get_world().advance_time(10s);
  restore_cluster();
  get_world().get_host("data-0").cut_power();
  get_world().advance_time(10s);
  const Result<FileSystemReport> report = check_files();
  ASSERT_OK(report);
  ASSERT_EQ(report->faults.size(), 1);
  for (const char* text : {"/collected", "is unavailable: only data-0 may have a copy"})
    EXPECT_NE(report->faults[0].find(text), std::string::npos) << report->faults[0];
}

// The backup has all chunks on `old_names`.
class MovedCopysetTest : public BackupTest {
 protected:
  void SetUp() override {
    start_administered_cluster({.data_server_count = 6});
    const std::vector<std::string> new_names{"data-3", "data-4", "data-5"};
    ASSERT_OK(drain_servers(new_names));
    finish_changes();
    hand_off_files(100);
    ASSERT_OK(run(create_backup(&*administrator, get_backup_disk())));
    ASSERT_OK(change_servers(&Change::mutable_resume_servers, new_names));
  }

  void drain_old_servers() {
    ASSERT_OK(drain_servers(old_names));
    get_world().advance_time(90s);
    ASSERT_TRUE(has_finished_changes());
    for (int index = 0; index < 50; ++index)
      save_file(get_writer(), fmt::format("/later-{}", index), generate_bytes(20 * kKiB));
  }

  void expect_restore_without_copies() {
    restore_cluster();
    expect_all_files(get_reader());
    get_world().advance_time(60s);
    const proto::GetDataStatusResponse status = get_data_status();
    EXPECT_TRUE(status.is_fully_replicated());
    for (int index = 0; index < 3; ++index) EXPECT_EQ(status.servers(index).chunk_count(), 0);
  }

  const std::vector<std::string> old_names{"data-0", "data-1", "data-2"};
};

TEST_F(MovedCopysetTest, RestoreKeepsTheMembersAndTheDrain) {
  drain_old_servers();
  expect_restore_without_copies();
  EXPECT_OK(remove_servers(old_names));
}

TEST_F(MovedCopysetTest, RepeatedRestoreFindsTheMembersAfterAllDataServersRestarted) {
  drain_old_servers();
  erase_metadata();
  for (size_t index = 0; index < 6; ++index) cluster->start_data_server(index);
  for (int round = 0; round < 2; ++round) expect_restore_without_copies();
}

TEST_F(MovedCopysetTest, ServerThatWasDownDuringItsDrainIsNotSelected) {
  get_world().get_host("data-0").crash_processes();
  drain_old_servers();
  erase_metadata();
  cluster->start_data_server(0);
  expect_restore_without_copies();
}

TEST_F(MovedCopysetTest, OutdatedMapDoesNotSelectEmptyServers) {
  get_world().advance_time(200ms);
  cluster->get_network().partition_hosts({"data-0"}, cluster->list_metadata_hosts());
  drain_old_servers();
  erase_metadata();
  for (size_t index = 1; index < 6; ++index) cluster->start_data_server(index);
  cluster->get_network().heal_partitions();
  restore_cluster();
  expect_all_files(get_reader());
  get_world().advance_time(60s);
  for (const int index : {1, 2}) EXPECT_EQ(get_data_status().servers(index).chunk_count(), 0);
}

TEST_F(BackupTest, ExportDoesNotExpireWhileItsPageWaitsForTheStore) {
  using Control = proto::ControlExportRequest;
  start_administered_cluster({});
  save_file(get_writer(), "/earlier", "content");
  for (const Control::Step step : {Control::PAUSE, Control::BEGIN, Control::RESUME}) {
    Control request;
    request.set_step(step);
    ASSERT_OK(run(administrator->call_shard<proto::ControlExportResponse>(kRootShardId, request)));
  }
  save_file(get_writer(), "/later", "content");

  SimulatedHost* const leader = cluster->find_leader_host();
  leader->get_disk().set_conditions({.store_miss_rate = 1, .store_miss_delay = 40s});
  const auto page = start(get_endpoint().call<proto::ReadExportResponse>(
      cluster->get_config().get_replica_address(
          cluster->get_metadata_host_index(leader->get_name()), kRootShardId),
      proto::ReadExportRequest(), {.timeout = 50s}));
  get_world().advance_time(1s);
  leader->get_disk().set_conditions({});
  ASSERT_TRUE(get_world().run_until_complete(page));
  ASSERT_OK(page.get_result());
  EXPECT_EQ(page.get_result()->body.records().inodes_size(), 2);
}

TEST_F(BackupTest, ChangeAfterTheFirstViewWaitsForTheLastView) {
  using Control = proto::ControlExportRequest;
  start_backed_up_cluster();
  const auto run_step = [&](ShardId shard_id, Control::Step step) {
    Control request;
    request.set_step(step);
    EXPECT_OK(run(administrator->call_shard<proto::ControlExportResponse>(shard_id, request)));
  };
  for (const bool should_resume : {true, false}) {
    run_step(1, Control::PAUSE);
    run_step(1, Control::BEGIN);
    const auto creation = get_writer().start(
        get_writer().create_path(fmt::format("/1/{}", should_resume), S_IFIFO | 0644));
    get_world().advance_time(1s);
    EXPECT_FALSE(creation.is_complete());
    if (should_resume) run_step(1, Control::RESUME);
    ASSERT_TRUE(get_world().run_until([&] { return creation.is_complete(); }, 3s));
    EXPECT_OK(creation.get_result());
    run_step(1, Control::END);
  }
}

Task<> move_file_forever(SimulatedClient* client, std::string name, int* move_count) {
  for (int shard_id = 1;; shard_id = (shard_id % 3) + 1, ++*move_count) {
    EXPECT_OK(co_await client->rename_path(fmt::format("/{}/{}", shard_id, name),
                                           fmt::format("/{}/{}", (shard_id % 3) + 1, name)));
  }
}

class BackupConsistencyTest : public BackupTest, public testing::WithParamInterface<int> {};

TEST_P(BackupConsistencyTest, ConcurrentTransactionsAndLeaderCrashesLeaveOneTree) {
  start_backed_up_cluster(GetParam());
  // The leaders spread over the servers, and one of them gets each step later than the others.
  get_world().advance_time(8s);
  cluster->get_network().set_link_conditions("administrator", "metadata-1",
                                             LinkConditions{.latency = {5ms, 20ms}});
  constexpr int kMoverCount = 6;
  int move_count = 0;
  for (int index = 0; index < kMoverCount; ++index) {
    const std::string name = fmt::format("moved-{}", index);
    add_file("/1/" + name, index % kShardCount);
    SimulatedClient& client = cluster->get_client(1 + (index % 2));
    client.get_process().spawn_task(move_file_forever(&client, name, &move_count));
  }
  Random& random = get_world().get_random();
  const auto run_with_crash = [&](Task<Result<proto::BackupManifest>> task) {
    const auto pending = start(std::move(task));
    get_world().advance_time(random.generate_duration({0ms, 10ms}));
    if (GetParam() % 2 == 0) cluster->start_metadata_server(random.generate_below(3));
    ASSERT_TRUE(get_world().run_until_complete(pending, 60s));
    ASSERT_OK(pending.get_result());
  };
  get_world().advance_time(200ms);
  run_with_crash(create_backup(&*administrator, get_backup_disk()));
  const int previous_move_count = move_count;
  get_world().advance_time(2s);
  EXPECT_GT(move_count, previous_move_count);

  for (size_t index = 1; index < 3; ++index)
    cluster->get_client(index).get_host().crash_processes();
  erase_metadata();
  get_world().advance_time(3s);
  run_with_crash(restore_backup(&*administrator, get_backup_disk()));
  restart_data_servers_and_clients();
  size_t file_count = 0;
  for (const char* path : {"/1", "/2", "/3"})
    file_count += get_reader().run(get_reader().list_directory(path)).value().size();
  EXPECT_EQ(file_count, kMoverCount);
  check_shards();
}

INSTANTIATE_TEST_SUITE_P(Seeds, BackupConsistencyTest, testing::Range(1, 9));

TEST_F(BackupTest, RecordsSpanPagesAndAnInterruptedRestoreContinues) {
  start_backed_up_cluster();
  const FileHandle handle = open_file(get_writer(), "/1/sparse", true);
  const std::string block = generate_bytes(2 * kKiB);
  constexpr uint64_t kBlockCount = 700;
  for (uint64_t index = 0; index < kBlockCount; ++index)
    write_range(get_writer(), handle, index * kMiB, block);
  ASSERT_OK(sync_file(get_writer(), handle));
  get_writer().get_client().close(handle);
  constexpr size_t kFileCount = 2500;
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_OK(
        get_writer().run(get_writer().create_path(fmt::format("/1/{}", index), S_IFREG | 0644)));
  }
  ASSERT_OK(get_writer().run(get_writer().get_client().shut_down()));
  const auto manifest = run(create_backup(&*administrator, get_backup_disk()));
  ASSERT_OK(manifest);
  EXPECT_GE(manifest->shards(1).page_count(), 3);

  erase_metadata();
  get_world().advance_time(3s);
  {
    const auto restore = start(restore_backup(&*administrator, get_backup_disk()));
    while (cluster->find_file_state(0, 1)->get_namespace().get_totals().inode_count() == 0)
      get_world().advance_time(100us);
    ASSERT_FALSE(restore.is_complete());
  }
  restart_data_servers_and_clients();
  const auto listing = get_reader().start(get_reader().list_directory("/1"));
  get_world().advance_time(2s);
  EXPECT_FALSE(listing.is_complete());
  ASSERT_OK(run(restore_backup(&*administrator, get_backup_disk())));
  ASSERT_TRUE(get_world().run_until_complete(listing, 30s));
  EXPECT_EQ(listing.get_result().value().size(), kFileCount + 1);
  const FileHandle restored = open_file(get_reader(), "/1/sparse", false);
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    EXPECT_TRUE(has_content(
        get_reader().run(get_reader().read_range(restored, index * kMiB, block.size())), block));
  }
  check_shards();
}

TEST_F(BackupTest, RestoreWaitsForTheLeaseOfTheBackup) {
  start_backed_up_cluster();
  ASSERT_OK(run(create_backup(&*administrator, get_backup_disk())));
  erase_metadata();
  ClusterConfig config = cluster->get_config();
  config.lease_duration = 1s;
  Administrator restorer(administrator->get_loop(), get_endpoint(), config, 30s);
  const auto restore = start(restore_backup(&restorer, get_backup_disk()));
  EXPECT_FALSE(get_world().run_until_complete(restore, cluster->get_config().lease_duration));
  ASSERT_TRUE(get_world().run_until_complete(restore));
  EXPECT_OK(restore.get_result());
}

TEST_F(BackupTest, DamagedOrMisplacedFilesAreDetected) {
  start_backed_up_cluster();
  Disk& disk = *get_backup_disk();
  EXPECT_ERROR(verify_backup(disk), ErrorCode::kNotFound);
  ASSERT_OK(run(create_backup(&*administrator, &disk)));
  ASSERT_OK(verify_backup(disk));
  ASSERT_OK(disk.rename("shard-2-0", "shard-1-0"));
  EXPECT_ERROR(verify_backup(disk), ErrorCode::kCorrupt);
  ASSERT_OK(disk.open_file("manifest", OpenMode::kExisting)
                .value()
                ->write(20, std::array{std::string_view("?")}));
  erase_metadata();
  EXPECT_ERROR(run(restore_backup(&*administrator, &disk)), ErrorCode::kCorrupt);
}

TEST(RetainingStoreTest, ViewKeepsTheStateOfItsOpening) {
  files::CountingStore base;
  RetainingStore store(base, /*max_retained_bytes=*/4 * kKiB);
  for (const char* key : {"b", "d", "f", "h"}) store.put(key, key);
  store.open_view();
  store.erase("b");
  store.put("c", "new");
  store.put("d", "new");
  store.put("d", "newer");
  store.erase("h");
  const auto list_values = [&](std::string_view end, size_t max_count) {
    std::string values;
    store.find_view()->scan("a", end, [&](std::string_view, std::string_view value) {
      return (values += value).size() < max_count;
    });
    return values;
  };
  EXPECT_EQ(list_values("z", 9), "bdfh");
  EXPECT_EQ(list_values("h", 9), "bdf");
  EXPECT_EQ(list_values("z", 2), "bd");
  EXPECT_EQ(store.find_view()->get("c"), std::nullopt);
  EXPECT_EQ(store.get("d"), "newer");
  for (int index = 0; index < 100; ++index) store.put(std::to_string(index), "");
  EXPECT_EQ(store.find_view(), nullptr);
}

}  // namespace
}  // namespace capfs::sim
