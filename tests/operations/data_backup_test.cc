#include "backup/data_backup.h"

#include <gmock/gmock.h>

#include "backup/data_restore.h"
#include "metadata/backup/backup.h"
#include "operations/operations_fixture.h"
#include "protocol/entry_name.h"
#include "protocol/trash.h"
#include "protocol/write_once.h"

namespace capfs::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Outlives a simulated world.
class MemoryObjectStore final : public ObjectStore {
 public:
  Result<void> write_object(const std::string& name, std::string_view content,
                            const Precondition& precondition) override {
    CAPFS_RETURN_IF_ERROR(precondition());
    return apply_change(name, [this, name, copy = std::string(content)] { objects[name] = copy; });
  }
  Result<Buffer> read_object(const std::string& name, Range range) override {
    if (!objects.contains(name)) return make_error(ErrorCode::kNotFound, "{} is absent", name);
    return Buffer::copy_from(std::string_view(objects[name])
                                 .substr(range.offset, range.size == 0 ? SIZE_MAX : range.size));
  }
  Result<std::vector<std::string>> list_objects(const std::string& directory) override {
    std::vector<std::string> names;
    for (const auto& [name, content] : objects) {
      if (name.starts_with(directory + "/")) names.push_back(name.substr(directory.size() + 1));
    }
    return names;
  }
  Result<void> remove_object(const std::string& name, const Precondition& precondition) override {
    CAPFS_RETURN_IF_ERROR(precondition());
    return apply_change(name, [this, name] { objects.erase(name); });
  }

  uint64_t count_bytes() const {
    uint64_t byte_count = 0;
    for (const auto& [name, content] : objects) byte_count += content.size();
    return byte_count;
  }

  std::map<std::string, std::string> objects;
  size_t remaining_change_count = SIZE_MAX;  // Locks do not count.
  std::function<void()> failed_change;       // The first, which may still take effect.

 private:
  Result<void> apply_change(const std::string& name, std::function<void()> change) {
    if (!name.starts_with("locks/")) {
      if (remaining_change_count == 0) {
        if (!failed_change) failed_change = std::move(change);
        return make_error(ErrorCode::kIoError, "injected fault");
      }
      --remaining_change_count;
    }
    change();
    return {};
  }
};

// Each task has its own Repository and BackupProgress.
Task<Result<DataBackupResult>> back_up_cluster(Administrator* administrator,
                                               std::shared_ptr<ObjectStore> store,
                                               DataBackupOptions options = {}, uint64_t rate = 0) {
  Repository repository(administrator->get_loop(), std::move(store), rate);
  BackupProgress progress;
  co_return co_await create_data_backup(&repository, administrator, options, &progress);
}

Task<Result<void>> verify_backups(EventLoop* loop, std::shared_ptr<ObjectStore> store) {
  Repository repository(*loop, std::move(store));
  BackupProgress progress;
  CAPFS_CO_ASSIGN_OR_RETURN(const auto backups, co_await repository.list_backups());
  co_return co_await verify_data_backups(&repository, backups, &progress);
}

Task<Result<RestoreResult>> restore_files(SimulatedClient* client,
                                          std::shared_ptr<ObjectStore> store,
                                          RestoreRequest request,
                                          std::optional<uint32_t> number = {}) {
  Repository repository(client->get_process().get_loop(), std::move(store));
  BackupProgress progress;
  CAPFS_CO_ASSIGN_OR_RETURN(const auto backup, co_await repository.find_backup(number));
  CAPFS_CO_ASSIGN_OR_RETURN(const auto manifest, co_await repository.read_manifest(backup));
  co_return co_await restore_data_backup(&repository, manifest, &client->get_client(), request,
                                         /*set_quota=*/nullptr, &progress);
}

class DataBackupTest : public OperationsFixture {
 protected:
  using Tree = std::map<std::string, std::string>;

  void SetUp() override { start_empty_cluster(kShardCount); }

  void start_empty_cluster(uint32_t shard_count, uint64_t seed = 1, bool batches_creates = false) {
    stop_administrator();
    start_administered_cluster({.seed = seed,
                                .client_count = 3,
                                .shard_count = shard_count,
                                .client_options = {.batches_creates = batches_creates},
                                .data_server_options = {.garbage_retention = 0s}});
    // A new cluster transfers the leaderships to their preferred servers, which would end a hold.
    get_world().advance_time(15s);
  }

  Result<DataBackupResult> back_up(DataBackupOptions options = {}) {
    return run(back_up_cluster(&*administrator, store, options));
  }
  Result<void> verify_store() { return run(verify_backups(&administrator->get_loop(), store)); }
  SimulatedClient& get_restorer() { return cluster->get_client(2); }
  Result<RestoreResult> restore_path(RestoreRequest request = {},
                                     std::optional<uint32_t> number = {}) {
    return get_restorer().run(restore_files(&get_restorer(), store, std::move(request), number));
  }
  double count_chunks() { return cluster->sum_data_metric("capfs_data_chunks") / 3; }
  void wait_for_first_pack() {
    ASSERT_TRUE(get_world().run_until([&] { return !store->list_objects("packs")->empty(); }));
  }
  void remove_file(const std::string& path) {
    EXPECT_OK(get_writer().run(get_writer().remove_path(path)));
  }
  void set_attributes(const std::string& path, proto::SetAttributesOperation operation) {
    operation.set_inode_id(get_inode_id(path));
    EXPECT_OK(get_writer().run(get_writer().get_client().set_attributes(operation)));
  }
  void save_files(const std::string& prefix, int file_count) {
    for (int index = 0; index < file_count; ++index) {
      files.emplace_back(fmt::format("{}{}", prefix, index), generate_bytes(20 * kKiB));
      save_file(get_writer(), files.back().first, files.back().second);
    }
  }

  void back_up_in_format_3() {
    proto::DataBackupManifest manifest = back_up().value().manifest;
    manifest.set_format_version(3);
    manifest.clear_root_incarnation();
    store->objects.erase("manifests/" + store->list_objects("manifests")->front());
    const std::string content = manifest.SerializeAsString();
    store->objects["manifests/1-" + get_content_name(content)] = content;
  }
  Disk& get_backup_disk() { return get_world().get_host("administrator").get_disk(); }
  void restore_metadata() {
    for (const std::string& name : cluster->list_metadata_hosts()) {
      get_world().get_host(name).crash_processes();
      get_world().get_host(name).get_disk().erase_all();
    }
    for (size_t index = 0; index < 3; ++index) cluster->start_metadata_server(index);
    start_administrator();
    ASSERT_OK(run(restore_backup(&*administrator, &get_backup_disk())));
    for (size_t index = 0; index < 3; ++index) {
      cluster->start_data_server(index);
      cluster->start_client(index);
    }
  }

  // Has each kind of inode, extent and attribute.
  void create_sample_tree() {
    SimulatedClient& writer = get_writer();
    add_directory("/a", 1);
    add_directory("/a/b", 2);
    save_file(writer, "/a/empty", "");
    save_file(writer, "/a/b/inline \xff\n", "inline");
    save_file(writer, "/a/large", generate_bytes(kMiB + 100 * kKiB));
    const FileHandle handle = open_file(writer, "/a/large", true);
    write_range(writer, handle, 50 * kKiB, "overwritten");
    write_range(writer, handle, 3 * kMiB, std::string(30 * kKiB, 'x'));
    ASSERT_OK(writer.run(writer.truncate_path("/a/large", 3 * kMiB + 90 * kKiB)));
    ASSERT_OK(sync_file(writer, handle));
    writer.get_client().close(handle);
    ASSERT_OK(writer.run(link_path(writer, "/a/large", "/a/b/link")));
    ASSERT_OK(writer.run(link_path(writer, "/a/large", "/link")));
    ASSERT_OK(writer.run(writer.create_path("/a/fifo", S_IFIFO | 0640)));
    proto::CreateOperation symlink;
    symlink.set_parent_id(get_inode_id("/a"));
    symlink.set_name("symlink");
    symlink.set_mode(S_IFLNK | 0777);
    symlink.set_symlink_target("../target");
    ASSERT_OK(writer.run(writer.get_client().create(symlink)));
    proto::SetAttributesOperation change;
    change.set_uid(7);
    change.set_gid(8);
    change.set_mode(06750);
    change.mutable_extended_attribute()->set_name("user.name");
    change.mutable_extended_attribute()->set_value("value");
    for (const char* path : {"/", "/a", "/a/large"}) set_attributes(path, change);
    change.Clear();
    change.set_is_write_once(true);
    set_attributes("/a/b", change);
    save_file(writer, "/a/b/write-once", generate_bytes(20 * kKiB));
    ASSERT_OK(writer.run(writer.get_client().sync_all()));
  }

  // Describes everything that a restore preserves, by the path below `root`.
  Tree read_tree(const std::string& root = "") {
    SimulatedClient& reader = get_reader();
    Tree tree;
    for (std::vector<std::string> paths{""}; !paths.empty();) {
      const std::string path = paths.back();
      paths.pop_back();
      const proto::Attributes inode = reader.run(reader.stat_path(root + path)).value();
      tree[path] = fmt::format(
          "mode={:o} owner={}:{} links={} size={} bytes={} time={}.{} target={} write_once={},{}",
          inode.mode(), inode.uid(), inode.gid(), count_visible_links(inode), inode.size(),
          inode.allocated_bytes(), inode.modification_time().seconds(),
          inode.modification_time().nanoseconds(), inode.symlink_target(), is_write_once(inode),
          inode.policy().is_write_once());
      for (const auto& attribute : inode.extended_attributes())
        tree[path] += attribute.SerializeAsString();
      if (S_ISREG(inode.mode()))
        tree[path] += get_content_name(read_file(reader, root + path).value());
      if (!S_ISDIR(inode.mode())) continue;
      for (const std::string& name : list_names(root + path))
        paths.push_back(fmt::format("{}/{}", path, name));
    }
    return tree;
  }
  std::vector<std::string> list_names(const std::string& path) {
    return get_reader().run(get_reader().list_directory(path)).value();
  }

  const std::shared_ptr<MemoryObjectStore> store = std::make_shared<MemoryObjectStore>();
};

TEST_F(DataBackupTest, NewClusterWithFewerShardsGetsTheSameTree) {
  create_sample_tree();
  const Tree tree = read_tree();
  ASSERT_OK(back_up());
  ASSERT_OK(verify_store());
  start_empty_cluster(/*shard_count=*/2, /*seed=*/2);
  ASSERT_OK(restore_path());
  EXPECT_EQ(read_tree(), tree);
  EXPECT_EQ(check_files().value().faults, std::vector<std::string>());
  EXPECT_ERROR(restore_path(), ErrorCode::kAlreadyExists);
  EXPECT_EQ(read_tree(), tree);
}

TEST_F(DataBackupTest, PathOfAnOlderBackupIsRestoredBesideTheCurrentOne) {
  add_directory("/tree", 1);
  save_files("/tree/", 3);
  const Tree tree = read_tree("/tree");
  ASSERT_OK(back_up());
  remove_file("/tree/1");
  ASSERT_OK(back_up());

  EXPECT_ERROR(restore_path({{"tree"}, {"tree"}}), ErrorCode::kAlreadyExists);
  EXPECT_ERROR(restore_path({{"tree", "1"}, {"copy"}}), ErrorCode::kNotFound);
  EXPECT_ERROR(restore_path({{"tree"}, {"absent", "copy"}}), ErrorCode::kNotFound);
  EXPECT_ERROR(restore_path({{"tree"}, {"copy"}}, 3), ErrorCode::kNotFound);
  ASSERT_OK(restore_path({{"tree"}, {"copy"}}, 1));
  EXPECT_EQ(read_tree("/copy"), tree);
  ASSERT_OK(restore_path({{"tree", "1"}, {"tree", "1"}}, 1));
  expect_all_files(get_reader());
  EXPECT_THAT(list_names("/"), ElementsAre("copy", "tree"));
}

TEST_F(DataBackupTest, RetentionIsRestoredWithoutTheTrash) {
  proto::SetAttributesOperation change;
  change.set_trash_retention_seconds(3600);
  set_attributes("/", change);
  create_sample_tree();
  for (const char* path : {"/link", "/a/empty"}) remove_file(path);
  const auto count_trash_entries = [&] {
    return get_reader()
        .run(get_reader().get_client().read_trash(get_inode_id("/a"), ""))
        .value()
        .entries.size();
  };
  ASSERT_EQ(count_trash_entries(), 1);
  const Tree tree = read_tree();
  ASSERT_OK(back_up());
  ASSERT_OK(restore_path({{"a"}, {"copy"}}));
  EXPECT_EQ(read_tree("/copy"), read_tree("/a"));
  EXPECT_THAT(list_names("/"), ElementsAre("a", "copy"));

  start_empty_cluster(kShardCount);
  ASSERT_OK(restore_path());
  EXPECT_EQ(read_tree(), tree);
  EXPECT_EQ(count_trash_entries(), 0);
  remove_file("/a/fifo");
  EXPECT_EQ(count_trash_entries(), 1);
  EXPECT_EQ(check_files().value().faults, std::vector<std::string>());
}

TEST_F(DataBackupTest, RecordsOfOneInodeMaySpanPages) {
  add_directory("/tree", 1);
  const FileHandle handle = open_file(get_writer(), "/tree/sparse", true);
  constexpr int kSegmentCount = 100;
  for (int index = 0; index < kSegmentCount; ++index) {
    write_range(get_writer(), handle, index * kMiB,
                std::string(7 * kKiB, static_cast<char>(index + 1)));
  }
  ASSERT_OK(sync_file(get_writer(), handle));
  for (int index = 0; index < 1100; ++index) {
    ASSERT_OK(
        get_writer().run(get_writer().create_path(fmt::format("/tree/{:0250}", index), S_IFIFO)));
  }
  const auto manifest = back_up().value().manifest;
  ASSERT_GT(manifest.segment_pages_size(), 2);
  ASSERT_GT(manifest.entry_pages_size(), 2);
  ASSERT_OK(restore_path({{"tree"}, {"copy"}}));
  EXPECT_EQ(list_names("/copy"), list_names("/tree"));
  const FileHandle copy = open_file(get_reader(), "/copy/sparse", false);
  for (int index = 0; index < kSegmentCount; ++index) {
    EXPECT_TRUE(has_content(get_reader().run(get_reader().read_range(copy, index * kMiB, 7 * kKiB)),
                            std::string(7 * kKiB, static_cast<char>(index + 1))));
  }
}

TEST_F(DataBackupTest, IncompleteRangesStayIncomplete) {
  add_directory("/tree", 1);
  save_file(get_writer(), "/tree/log", "saved");
  get_world().advance_time(10s);
  write_range(get_writer(), open_file(get_writer(), "/tree/log", true), 5, "dirty");
  const FileHandle image = open_file(get_writer(), "/tree/image", true);
  ASSERT_OK(get_writer().run(get_writer().get_client().allocate({.handle = image, .size = kMiB})));
  write_range(get_writer(), image, 0, "dirty");
  EXPECT_EQ(back_up().value().manifest.incomplete_file_count(), 2);

  EXPECT_EQ(restore_path({{"tree"}, {"copy"}}).value().incomplete_file_count, 2);
  ASSERT_OK(restore_path({{"tree", "log"}, {"log"}}));
  SimulatedClient& reader = get_reader();
  for (const char* path : {"/copy/log", "/log"}) {
    EXPECT_ERROR(read_file(reader, path), ErrorCode::kLostWrite);
    EXPECT_TRUE(
        has_content(reader.run(reader.read_range(open_file(reader, path, false), 0, 4)), "save"));
    ASSERT_OK(reader.run(reader.get_client().recover({.inode_id = get_inode_id(path)})));
    EXPECT_TRUE(has_content(read_file(reader, path), "saved"));
  }
  EXPECT_ERROR(reader.run(reader.read_range(open_file(reader, "/copy/image", false), 0, 5)),
               ErrorCode::kLostWrite);
}

TEST_F(DataBackupTest, DirectoryWithUnloggedCreatesGetsTheMarker) {
  start_empty_cluster(kShardCount, /*seed=*/1, /*batches_creates=*/true);
  SimulatedClient& writer = get_writer();
  add_directory("/output", 1);
  for (int index = 0; writer.get_metric("capfs_client_batched_creates_total") == 0; ++index) {
    ASSERT_LT(index, 100);
    ASSERT_OK(writer.run(writer.create_path(fmt::format("/output/{}", index), S_IFREG | 0644)));
  }
  writer.get_host().crash_processes();
  ASSERT_OK(back_up());
  start_empty_cluster(kShardCount);
  ASSERT_OK(restore_path());
  EXPECT_ERROR(read_file(get_reader(), fmt::format("/output/{}", kLostCreatesName)),
               ErrorCode::kLostWrite);
  EXPECT_ERROR(get_reader().run(get_reader().resolve_path("/output/absent")),
               ErrorCode::kLostWrite);

  // This backup has the marker itself.
  ASSERT_OK(back_up());
  ASSERT_OK(restore_path({{"output"}, {"copy"}}));
  EXPECT_ERROR(get_reader().run(get_reader().resolve_path("/copy/absent")), ErrorCode::kLostWrite);
  EXPECT_EQ(check_files().value().faults, std::vector<std::string>());
  start_empty_cluster(kShardCount);
  ASSERT_OK(restore_path({{"output"}, {}}));
  EXPECT_ERROR(get_reader().run(get_reader().resolve_path("/absent")), ErrorCode::kLostWrite);
  const InodeId marker_id = get_inode_id(fmt::format("/{}", kLostCreatesName));
  EXPECT_TRUE(get_reader().run(get_reader().get_client().recover({marker_id})).value().is_removed);
  EXPECT_ERROR(get_reader().run(get_reader().resolve_path("/absent")), ErrorCode::kNotFound);
}

TEST_F(DataBackupTest, OpenWriteOnceFileIsIncomplete) {
  proto::SetAttributesOperation change;
  change.set_is_write_once(true);
  set_attributes("/", change);
  const FileHandle handle = open_file(get_writer(), "/file", true);
  write_range(get_writer(), handle, 0, "prefix");
  ASSERT_OK(sync_file(get_writer(), handle));
  EXPECT_EQ(back_up().value().manifest.incomplete_file_count(), 1);
  ASSERT_OK(restore_path({{"file"}, {"copy"}}));
  EXPECT_ERROR(read_file(get_reader(), "/copy"), ErrorCode::kLostWrite);
}

TEST_F(DataBackupTest, LateChangeOfAFailedWriterDamagesNoBackup) {
  const std::string content = generate_bytes(20 * kKiB);
  save_file(get_writer(), "/file", content);
  ASSERT_OK(back_up());
  const auto objects = store->objects;
  for (size_t change_count = 0;; ++change_count) {
    SCOPED_TRACE(change_count);
    remove_file("/file");
    save_file(get_writer(), "/other", generate_bytes(20 * kKiB));
    store->objects = objects;
    store->remaining_change_count = change_count;
    std::ignore = back_up({.kept_count = 1});
    store->remaining_change_count = SIZE_MAX;
    const std::function<void()> late_change = std::exchange(store->failed_change, nullptr);
    if (!late_change) break;
    remove_file("/other");
    save_file(get_writer(), "/file", content);
    const auto interrupted_objects = store->objects;
    for (const std::optional<uint32_t> kept_count : {std::optional<uint32_t>(), {5}}) {
      store->objects = interrupted_objects;
      ASSERT_OK(back_up({.kept_count = kept_count}).value().pruning);
      late_change();
      ASSERT_OK(verify_store());
      ASSERT_OK(back_up({.kept_count = 5}).value().pruning);
      ASSERT_OK(verify_store());
    }
  }
}

TEST_F(DataBackupTest, PruningKeepsTheBackupsOfAnotherIncarnation) {
  save_files("/file-", 3);
  ASSERT_OK(back_up());
  start_empty_cluster(kShardCount, /*seed=*/2);
  EXPECT_ERROR(back_up({.kept_count = 1}), ErrorCode::kInvalidArgument);
  save_file(get_writer(), "/new", "new");
  ASSERT_OK(back_up({.kept_count = 1}));
  const PruningResult pruning = back_up({.kept_count = 1}).value().pruning.value();
  EXPECT_EQ(pruning.removed_count, 1);
  EXPECT_EQ(pruning.foreign_count, 1);
  ASSERT_OK(restore_path({}, 1));
  expect_all_files(get_reader());
}

TEST_F(DataBackupTest, ManifestOfFormat3IsPrunedOnlyByItsOwnFileSystem) {
  save_files("/file-", 3);
  back_up_in_format_3();
  const auto objects = store->objects;
  EXPECT_EQ(back_up({.kept_count = 1}).value().pruning.value().removed_count, 1);

  store->objects = objects;
  start_empty_cluster(kShardCount, /*seed=*/2);
  save_file(get_writer(), "/new", "new");
  EXPECT_EQ(back_up({.kept_count = 1}).value().pruning.value().removed_count, 0);
  ASSERT_OK(restore_path({}, 1));
  expect_all_files(get_reader());
}

TEST_F(DataBackupTest, ManifestOfFormat3OutlastsARestoreOfTheMetadata) {
  save_file(get_writer(), "/older", "older");
  ASSERT_OK(run(create_backup(&*administrator, &get_backup_disk())));
  save_file(get_writer(), "/newer", "newer");
  back_up_in_format_3();
  restore_metadata();
  EXPECT_EQ(back_up({.kept_count = 1}).value().pruning.value().foreign_count, 1);
  ASSERT_OK(restore_path({{"newer"}, {"newer"}}, 1));
}

TEST_F(DataBackupTest, ManifestOfFormat3WithoutItsCatalogIsPruned) {
  back_up_in_format_3();
  store->objects.erase("packs/" + store->list_objects("packs")->front());
  save_file(get_writer(), "/file", "content");
  EXPECT_EQ(back_up({.kept_count = 1}).value().pruning.value().removed_count, 1);
}

// Release 0.5.0 left such files, which read as complete.
TEST_F(DataBackupTest, OpenWriteOnceFileWithoutACreatorIsComplete) {
  constexpr uint32_t kPageMagic = 0x50424643;
  save_file(get_writer(), "/file", "content");
  ASSERT_OK(run(create_backup(&*administrator, &get_backup_disk())));
  proto::BackupPage page;
  ASSERT_TRUE(page.ParseFromString(
      read_checked_file(get_backup_disk(), "shard-0-0", kPageMagic, 2).value()));
  ASSERT_EQ(page.records().inodes_size(), 2);
  page.mutable_records()->mutable_inodes(1)->set_write_once_state(proto::Attributes::OPEN);
  page.mutable_records()->mutable_inodes(1)->set_creator_session_id(1);
  ASSERT_OK(
      write_checked_file(get_backup_disk(), "shard-0-0", kPageMagic, 2, page.SerializeAsString()));
  restore_metadata();
  EXPECT_EQ(back_up().value().manifest.incomplete_file_count(), 0);
}

TEST_F(DataBackupTest, LostChunkIsRestoredAsIncompleteAndPreventsPruning) {
  ASSERT_OK(back_up());
  save_file(get_writer(), "/lost", generate_bytes(20 * kKiB));
  crash_data_servers();
  for (size_t index = 0; index < 3; ++index) {
    get_world().get_host(cluster->list_data_hosts()[index]).get_disk().erase_all();
    cluster->start_data_server(index);
  }
  get_world().advance_time(30s);
  const DataBackupResult result = back_up({.kept_count = 1}).value();
  EXPECT_EQ(result.manifest.lost_digests_size(), 1);
  EXPECT_EQ(result.pruning.value().removed_count, 0);
  ASSERT_OK(verify_store());
  start_empty_cluster(kShardCount);
  ASSERT_OK(restore_path());
  EXPECT_ERROR(read_file(get_reader(), "/lost"), ErrorCode::kLostWrite);
}

TEST_F(DataBackupTest, HoldKeepsOnlyTheChunksOfTheView) {
  save_files("/old-", 60);
  const Tree tree = read_tree();
  auto backup = start(back_up_cluster(&*administrator, store, {}, /*rate=*/10 * kKiB));
  wait_for_first_pack();
  save_files("/new-", 5);
  for (const auto& [path, content] : files) remove_file(path);
  get_world().advance_time(80s);
  ASSERT_FALSE(backup.is_complete());
  EXPECT_EQ(count_chunks(), 60);

  ASSERT_TRUE(get_world().run_until([&] { return backup.is_complete(); }, 120s));
  ASSERT_OK(backup.get_result());
  EXPECT_TRUE(get_world().run_until([&] { return count_chunks() == 0; }, 20s));
  ASSERT_OK(restore_path());
  EXPECT_EQ(read_tree(), tree);
}

TEST_F(DataBackupTest, BackupTakesANewViewIfALeaderChangeHasReleasedItsChunks) {
  save_files("/old-", 60);
  auto backup = start(back_up_cluster(&*administrator, store, {}, /*rate=*/10 * kKiB));
  wait_for_first_pack();
  for (const auto& [path, content] : std::exchange(files, {})) remove_file(path);
  save_files("/new-", 2);
  get_world().advance_time(10s);
  ASSERT_EQ(count_chunks(), 62);
  cluster->find_leader_host()->crash_processes();
  ASSERT_TRUE(get_world().run_until([&] { return backup.is_complete(); }, 300s));
  EXPECT_EQ(backup.get_result().value().manifest.lost_digests_size(), 0);
  EXPECT_EQ(count_chunks(), 2);
  const Tree tree = read_tree();
  start_empty_cluster(kShardCount);
  ASSERT_OK(restore_path());
  EXPECT_EQ(read_tree(), tree);
}

TEST_F(DataBackupTest, KilledBackupReleasesItsChunksAndResumes) {
  save_files("/file-", 60);
  const auto backup = start(back_up_cluster(&*administrator, store, {}, /*rate=*/20 * kKiB));
  wait_for_first_pack();
  const Result<DataBackupResult> second_backup = back_up();
  EXPECT_ERROR(second_backup, ErrorCode::kBusy);
  remove_file(files.back().first);
  files.pop_back();
  get_world().advance_time(30s);
  start_administrator();
  EXPECT_EQ(count_chunks(), 60);
  EXPECT_LT(back_up().value().written_bytes, 35 * (20 * kKiB));
  get_world().advance_time(90s);
  EXPECT_EQ(count_chunks(), 59);
  start_empty_cluster(kShardCount);
  ASSERT_OK(restore_path());
  expect_all_files(get_reader());
}

TEST_F(DataBackupTest, SecondBackupCopiesOnlyChangesAndPruningFreesTheRest) {
  save_files("/file-", 20);
  EXPECT_GT(back_up().value().written_bytes, 400 * kKiB);
  EXPECT_EQ(back_up().value().written_bytes, 0);
  for (; files.size() > 4; files.pop_back()) remove_file(files.back().first);
  save_files("/new-", 1);
  EXPECT_LT(back_up({.kept_count = 2}).value().written_bytes, 25 * kKiB);
  EXPECT_GT(store->count_bytes(), 420 * kKiB);

  const auto objects = store->objects;
  for (size_t change_count = 0;; ++change_count) {
    store->objects = objects;
    store->remaining_change_count = change_count;
    const Result<DataBackupResult> result = back_up({.kept_count = 1});
    store->remaining_change_count = SIZE_MAX;
    ASSERT_OK(verify_store());
    if (result && result->pruning) break;
    ASSERT_OK(back_up({.kept_count = 1}).value().pruning);
    ASSERT_OK(verify_store());
    EXPECT_LT(store->count_bytes(), 110 * kKiB);
  }
  EXPECT_LT(store->count_bytes(), 110 * kKiB);
  start_empty_cluster(kShardCount);
  ASSERT_OK(restore_path());
  expect_all_files(get_reader());
}

TEST_F(DataBackupTest, DamageToAnyObjectIsDetectedAndNothingIsPublished) {
  save_files("/file-", 3);
  ASSERT_OK(back_up());
  const auto objects = store->objects;
  for (const auto& [name, content] : objects) {
    if (name.starts_with("locks/")) continue;
    store->objects = objects;
    store->objects[name][content.size() / 2] ^= 1;
    EXPECT_FALSE(verify_store()) << name;
    EXPECT_FALSE(restore_path({{}, {"copy"}})) << name;
    EXPECT_ERROR(get_reader().run(get_reader().resolve_path("/copy")), ErrorCode::kNotFound);
  }
  const std::string pack_name = "packs/" + store->list_objects("packs")->front();
  store->objects = objects;
  store->objects.erase(pack_name);
  ASSERT_FALSE(verify_store());
  ASSERT_OK(back_up({.kept_count = 1}).value().pruning);
  EXPECT_OK(verify_store());
}

TEST_F(DataBackupTest, BackupWithoutItsCatalogIsNotCountedAndKeepsItsChunks) {
  save_file(get_writer(), "/first", generate_bytes(20 * kKiB));
  ASSERT_OK(back_up());
  save_file(get_writer(), "/second", generate_bytes(20 * kKiB));
  ASSERT_OK(back_up());
  const auto old_objects = store->objects;
  save_file(get_writer(), "/third", generate_bytes(20 * kKiB));
  ASSERT_OK(back_up());
  auto removed_objects = store->objects;
  std::erase_if(removed_objects, [&](const auto& entry) {
    return !entry.first.starts_with("packs/") || old_objects.contains(entry.first);
  });
  for (const auto& [name, content] : removed_objects) store->objects.erase(name);
  for (const char* path : {"/first", "/second", "/third"}) remove_file(path);

  const PruningResult pruning = back_up({.kept_count = 2}).value().pruning.value();
  EXPECT_THAT(pruning.damaged_numbers, ElementsAre(3));
  EXPECT_EQ(pruning.removed_count, 1);
  EXPECT_EQ(pruning.freed_bytes, 0);
  store->objects.merge(removed_objects);
  EXPECT_OK(verify_store());
  EXPECT_GT(back_up({.kept_count = 2}).value().pruning.value().freed_bytes, 60 * kKiB);
}

TEST_F(DataBackupTest, RestoreResumesAfterACrashAtAnyTime) {
  create_sample_tree();
  const Tree tree = read_tree();
  ASSERT_OK(back_up());
  start_empty_cluster(kShardCount);
  const Duration start_time = get_world().get_time();
  ASSERT_OK(restore_path());
  const Duration duration = get_world().get_time() - start_time;
  constexpr int kCrashTimeCount = 12;
  for (int index = 1; index < kCrashTimeCount; ++index) {
    SCOPED_TRACE(index);
    start_empty_cluster(kShardCount);
    const auto restore = get_restorer().start(restore_files(&get_restorer(), store, {}));
    get_world().advance_time(duration * index / kCrashTimeCount);
    get_restorer().get_host().crash_processes();
    if (index % 2 == 0) cluster->find_leader_host()->crash_processes();
    if (const auto result = get_writer().run(restore_files(&get_writer(), store, {})); !result) {
      // Only the removal of the empty staging directory may be missing.
      ASSERT_THAT(result.error().message, HasSubstr("a restore replaces nothing"));
      EXPECT_EQ(read_tree("/a").at("/large"), tree.at("/a/large"));
      continue;
    }
    EXPECT_EQ(read_tree(), tree);
  }
}

}  // namespace
}  // namespace capfs::sim
