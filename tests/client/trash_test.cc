#include "protocol/trash.h"

#include "client/access_fixture.h"
#include "client/trash_manager.h"

namespace capfs::sim {
namespace {

using Names = std::vector<std::string>;
using proto::TrashRecord;

proto::Remover make_user(uint32_t uid) {
  proto::Remover user;
  user.set_uid(uid);
  user.set_is_privileged(uid == 0);
  return user;
}

class TrashTest : public AccessFixture {
 protected:
  void SetUp() override { start_trash_cluster(/*seed=*/1); }

  void start_trash_cluster(uint64_t seed) {
    start_sharded_cluster({.seed = seed, .data_server_options = {.garbage_retention = 0s}});
  }

  // Four directories on three shards, and files on their directory's shard and on another.
  void add_tree() {
    add_directory("/1/tree", 2);
    add_directory("/1/tree/a", 3);
    add_directory("/1/tree/a/b", 1);
    add_directory("/1/tree/empty", 2);
    add_file("/1/tree/local", 2);
    add_file("/1/tree/a/remote", 0);
    add_file("/1/tree/a/b/file", 1);
  }
  void expect_tree() {
    EXPECT_EQ(list_names("/1/tree"), (Names{"a", "empty", "local"}));
    for (const std::string path : {"/1/tree/local", "/1/tree/a/remote", "/1/tree/a/b/file"}) {
      EXPECT_TRUE(has_content(read_file(get_reader(), path), path));
    }
  }

  Names list_names(const std::string& path) {
    return get_reader().run(get_reader().list_directory(path)).value();
  }
  proto::Attributes get_attributes(const std::string& path) {
    return get_reader().run(get_reader().stat_path(path)).value();
  }
  void change_attributes(const std::string& path, proto::SetAttributesOperation operation) {
    operation.set_inode_id(get_inode_id(path));
    ASSERT_OK(get_writer().run(get_writer().get_client().set_attributes(operation)));
  }
  void set_retention(const std::string& path, uint32_t seconds) {
    proto::SetAttributesOperation operation;
    operation.set_trash_retention_seconds(seconds);
    change_attributes(path, operation);
  }
  // From the shard, because a scan revokes no cached attributes.
  uint32_t get_stored_retention(const std::string& path) {
    const InodeId inode_id = get_inode_id(path);
    const files::FileState* state = find_idle_states().at(get_shard_id(inode_id));
    return state->get_namespace().get_inode(inode_id).value().policy().trash_retention_seconds();
  }
  void set_owner(const std::string& path, uint32_t uid, uint32_t mode) {
    proto::SetAttributesOperation operation;
    operation.set_uid(uid);
    operation.set_mode(mode);
    change_attributes(path, operation);
  }

  Task<Result<void>> remove_tree(SimulatedClient& client, const std::string& path,
                                 uint32_t uid = 0) {
    proto::RemoveOperation operation;
    operation.set_parent_id(get_parent_id(path));
    operation.set_name(get_name(path));
    operation.set_is_directory(true);
    operation.set_trash_mode(proto::RemoveOperation::ALWAYS);
    *operation.mutable_remover() = make_user(uid);
    return client.get_client().remove(operation);
  }
  void remove_path(const std::string& path, bool is_directory = false) {
    ASSERT_OK(get_writer().run(get_writer().remove_path(path, is_directory)));
  }

  // The trash entries of the directory `path`.
  std::vector<proto::DirectoryEntry> list_trash(const std::string& path, uint32_t uid = 0) {
    SimulatedClient& client = get_writer();
    TrashManager manager(client.get_process().get_loop(), client.get_client(), make_user(uid),
                         get_inode_id(path));
    const auto result = client.run(manager.list_entries("", kMiB)).value();
    return {result.entries().begin(), result.entries().end()};
  }
  // These two take the last trash entry of the directory `path`.
  Task<Result<void>> restore_entry(SimulatedClient& client, const std::string& path,
                                   uint32_t uid = 0) {
    proto::TrashCommand command;
    proto::TrashCommand::Restore& restore = *command.mutable_restore()->add_entries();
    restore.set_trash_name(list_trash(path).back().name());
    restore.set_restored_name(std::string(get_original_name(restore.trash_name())));
    return run_command(&client, get_inode_id(path), uid, command);
  }
  Task<Result<void>> expire_entry(SimulatedClient& client, const std::string& path,
                                  uint32_t uid = 0) {
    proto::TrashCommand command;
    command.mutable_purge()->add_trash_names(list_trash(path).back().name());
    return run_command(&client, get_inode_id(path), uid, command);
  }

  // Without the root and the directories of the fixture.
  uint64_t count_linked_inodes() {
    check_shards();
    uint64_t inode_count = 0;
    for (const files::FileState* state : find_idle_states()) {
      state->get_namespace().scan_inodes([&](const proto::Attributes& inode) {
        if (inode.link_count() > 0) ++inode_count;
        return true;
      });
    }
    return inode_count - kShardCount;
  }
  void wait_until(const std::function<bool()>& is_done) {
    const Duration deadline = get_world().get_time() + 60s;
    while (!is_done()) {
      ASSERT_LT(get_world().get_time(), deadline);
      get_world().advance_time(100ms);
    }
  }
  void wait_for_empty_trash(const std::string& path) {
    wait_until([&] { return list_trash(path).empty(); });
  }

 private:
  static Task<Result<void>> run_command(SimulatedClient* client, InodeId directory_id, uint32_t uid,
                                        proto::TrashCommand command) {
    TrashManager manager(client->get_process().get_loop(), client->get_client(), make_user(uid),
                         directory_id);
    if (command.has_purge()) co_return co_await manager.expire_entries(command.purge());
    CAPFS_CO_RETURN_IF_ERROR(co_await manager.restore_entries(command.restore()));
    co_return {};
  }
};

TEST_F(TrashTest, RemovedTreeVanishesOnAllClientsAndReturnsWhole) {
  add_tree();
  expect_tree();
  const FileHandle handle = open_file(get_writer(), "/1/tree/local", true);
  write_range(get_writer(), handle, 0, "/1/tree/local");
  ASSERT_OK(get_writer().run(remove_tree(get_writer(), "/1/tree")));
  EXPECT_EQ(list_names("/1"), Names());
  for (SimulatedClient* client : {&get_writer(), &get_reader()}) {
    EXPECT_ERROR(read_file(*client, "/1/tree/local"), ErrorCode::kNotFound);
  }
  const proto::DirectoryEntry entry = list_trash("/1").at(0);
  EXPECT_EQ(Duration(entry.trash().expiry_ns() - get_removal_time_ns(entry.name())), 86400s);
  EXPECT_ERROR(
      get_reader().run(get_reader().get_client().look_up(get_inode_id("/1"), entry.name())),
      ErrorCode::kInvalidArgument);
  get_world().advance_time(20s);
  EXPECT_EQ(count_linked_inodes(), 7);

  ASSERT_OK(get_writer().run(restore_entry(get_writer(), "/1")));
  EXPECT_TRUE(has_content(read_file(get_writer(), "/1/tree/local"), "/1/tree/local"));
  expect_tree();
  EXPECT_TRUE(list_trash("/1").empty());
  check_shards();
}

TEST_F(TrashTest, PurgeKeepsOpenFilesAndOtherLinksAndFreesTheRest) {
  add_tree();
  const std::string data = generate_bytes(100 * kKiB);
  save_file(get_writer(), "/1/tree/open", data);
  ASSERT_OK(get_writer().run(link_path(get_writer(), "/1/tree/local", "/2/link")));
  ASSERT_OK(get_writer().run(link_path(get_writer(), "/1/tree/local", "/1/tree/second")));
  // More than one page.
  for (int index = 0; index < 1100; ++index) {
    ASSERT_OK(
        get_writer().run(get_writer().create_path(fmt::format("/1/tree/{}", index), S_IFREG)));
  }
  const FileHandle handle = open_file(get_reader(), "/1/tree/open", false);
  ASSERT_OK(get_writer().run(remove_tree(get_writer(), "/1/tree")));
  const std::string parent_time = get_attributes("/1").modification_time().SerializeAsString();
  ASSERT_OK(get_writer().run(expire_entry(get_writer(), "/1")));
  wait_for_empty_trash("/1");

  EXPECT_EQ(count_linked_inodes(), 1);
  EXPECT_EQ(get_attributes("/2/link").link_count(), 1);
  EXPECT_EQ(get_attributes("/1").modification_time().SerializeAsString(), parent_time);
  EXPECT_TRUE(has_content(get_reader().run(get_reader().read_range(handle, 0, kMiB)), data));
  get_reader().get_client().close(handle);
  wait_until([&] { return cluster->sum_data_metric("capfs_data_chunks") == 0; });
}

TEST_F(TrashTest, PolicyKeepsSingleRemovalsAndRestoresThemAsOneTree) {
  set_retention("/1", 3600);
  add_tree();
  add_file("/1/tree/local", 3);
  save_file(get_writer(), "/1/tree/renamed", "old");
  add_file("/1/tree/renamed", 2);
  ASSERT_OK(get_writer().run(get_writer().rename_path("/1/tree/renamed", "/2/renamed")));
  const std::string time = get_attributes("/1/tree/a").modification_time().SerializeAsString();
  const InodeId directory_id = get_inode_id("/1/tree/empty");
  for (const char* path : {"/1/tree/a/b/file", "/1/tree/a/remote", "/1/tree/local"}) {
    remove_path(path);
  }
  for (const char* path : {"/1/tree/a/b", "/1/tree/a", "/1/tree/empty", "/1/tree"}) {
    remove_path(path, /*is_directory=*/true);
  }
  proto::CreateOperation create;
  create.set_parent_id(directory_id);
  create.set_name("late");
  create.set_mode(S_IFREG);
  EXPECT_ERROR(get_reader().run(get_reader().get_client().create(create)), ErrorCode::kNotFound);

  ASSERT_OK(get_reader().run(restore_entry(get_reader(), "/1")));
  expect_tree();
  EXPECT_EQ(get_attributes("/1/tree/a").modification_time().SerializeAsString(), time);
  EXPECT_EQ(list_trash("/1/tree").size(), 2) << "the two replaced files";
  ASSERT_OK(get_reader().run(restore_entry(get_reader(), "/1/tree")));
  EXPECT_TRUE(has_content(read_file(get_writer(), "/1/tree/renamed"), "old"));
  EXPECT_ERROR(get_reader().run(restore_entry(get_reader(), "/1/tree")), ErrorCode::kAlreadyExists);
  check_shards();
}

TEST_F(TrashTest, TreeThatIsMovedInInheritsTheRetention) {
  add_tree();
  set_retention("/2", 3600);
  ASSERT_OK(get_writer().run(rename_path(get_writer(), "/1/tree", "/2/tree")));
  get_world().advance_time(100ms);
  remove_path("/2/tree/a/b/file");
  EXPECT_EQ(list_trash("/2/tree/a/b").size(), 1);
  check_shards();
}

TEST_F(TrashTest, MovePassesTheRetentionThroughDirectoriesThatHaveEnough) {
  for (const uint32_t top_seconds : {0, 3600, 7200}) {
    SCOPED_TRACE(fmt::format("top_seconds={}", top_seconds));
    start_trash_cluster(/*seed=*/1);
    add_tree();
    set_retention("/1/tree", top_seconds);
    set_retention("/1/tree/a", 9000);
    set_retention("/2", 3600);
    ASSERT_OK(get_writer().run(rename_path(get_writer(), "/1/tree", "/2/tree")));
    remove_path("/2/tree/a/b/file");
    get_world().advance_time(10s);
    EXPECT_EQ(list_trash("/2/tree/a/b").size(), 1);
    EXPECT_EQ(get_stored_retention("/2/tree"), std::max(top_seconds, 3600U));
    EXPECT_EQ(get_stored_retention("/2/tree/a"), 9000);
    EXPECT_EQ(get_stored_retention("/2/tree/a/b"), 3600);
    EXPECT_EQ(get_stored_retention("/2/tree/empty"), 3600);
    check_shards();
    for (const files::FileState* state : find_idle_states()) {
      EXPECT_EQ(state->get_namespace().get_totals().pending_retention_seconds(), 0);
    }
  }
}

TEST_F(TrashTest, RenameAndRestoreInOneDirectoryKeepTheRetentionsOfATree) {
  set_retention("/1", 3600);
  add_tree();
  set_retention("/1/tree/a/b", 0);
  ASSERT_OK(get_writer().run(rename_path(get_writer(), "/1/tree", "/1/renamed")));
  ASSERT_OK(get_writer().run(remove_tree(get_writer(), "/1/renamed")));
  ASSERT_OK(get_writer().run(restore_entry(get_writer(), "/1")));
  get_world().advance_time(10s);
  EXPECT_EQ(get_stored_retention("/1/renamed/a/b"), 0);
}

TEST_F(TrashTest, EntriesArePurgedWhenTheirRetentionEnds) {
  set_retention("/1", 30);
  add_tree();
  remove_path("/1/tree/a/remote");
  ASSERT_OK(get_writer().run(remove_tree(get_writer(), "/1/tree/a")));
  for (const char* path : {"/1/tree/local", "/1/tree/empty", "/1/tree"}) {
    remove_path(path, /*is_directory=*/!std::string_view(path).ends_with("local"));
  }
  get_world().advance_time(25s);
  EXPECT_EQ(count_linked_inodes(), 7);
  wait_for_empty_trash("/1");
  EXPECT_EQ(count_linked_inodes(), 0);
}

TEST_F(TrashTest, DirectoryWithoutPolicyKeepsItsTrashAfterRmdir) {
  add_tree();
  ASSERT_OK(get_writer().run(remove_tree(get_writer(), "/1/tree/a/b")));
  remove_path("/1/tree/a/remote");
  remove_path("/1/tree/a", /*is_directory=*/true);
  ASSERT_OK(get_writer().run(restore_entry(get_writer(), "/1/tree")));
  EXPECT_EQ(list_names("/1/tree/a"), Names{"b"});
  EXPECT_EQ(list_names("/1/tree/a/b"), Names{"file"});
}

TEST_F(TrashTest, RemovedAncestorStaysForTheRetentionsBelowIt) {
  for (const bool is_nested_entry : {false, true}) {
    SCOPED_TRACE(fmt::format("is_nested_entry={}", is_nested_entry));
    start_trash_cluster(/*seed=*/1);
    set_retention("/1", 1);
    add_tree();
    set_retention("/1/tree/a/b", 40);
    if (is_nested_entry) {
      remove_path("/1/tree/a/b/file");
      set_retention("/1/tree/a/b", 0);
    }
    ASSERT_OK(get_writer().run(remove_tree(get_writer(), "/1/tree")));
    get_world().advance_time(30s);
    EXPECT_EQ(count_linked_inodes(), 7);
    wait_for_empty_trash("/1");
    EXPECT_EQ(count_linked_inodes(), 0);
  }
}

TEST_F(TrashTest, RemovalThatOvertakesTheScanIsKeptOnlyBelowTheRetention) {
  add_tree();
  std::string path = "/1/tree";
  for (ShardId level = 0; level < 40; ++level) add_directory(path += "/d", level % kShardCount);
  add_file(path + "/file", 3);
  add_file("/3/outside", 3);
  proto::RemoveOperation removal;
  removal.set_parent_id(get_inode_id(path));
  removal.set_name("file");
  set_retention("/2", 3600);
  ASSERT_OK(get_writer().run(rename_path(get_writer(), "/1/tree", "/2/tree")));
  ASSERT_OK(get_writer().run(get_writer().get_client().remove(removal)));
  remove_path("/3/outside");
  path[1] = '2';
  ASSERT_TRUE(list_trash(path).at(0).trash().is_provisional());

  get_world().advance_time(10s);
  EXPECT_TRUE(list_trash("/3").empty());
  const proto::DirectoryEntry entry = list_trash(path).at(0);
  EXPECT_EQ(Duration(entry.trash().expiry_ns() - get_removal_time_ns(entry.name())), 3600s);
  check_shards();
  for (const files::FileState* state : find_idle_states()) {
    EXPECT_EQ(state->get_namespace().get_totals().pending_retention_seconds(), 0);
  }
}

TEST_F(TrashTest, DirectoryThatIsCreatedDuringAMoveInheritsTheRetention) {
  for (int seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    start_trash_cluster(seed);
    add_tree();
    set_retention("/2", 3600);
    Task<Result<void>> creation = make_directory(get_reader(), "/1/tree/a/new", 0);
    const auto move = get_writer().start(rename_path(get_writer(), "/1/tree", "/2/tree"));
    get_world().advance_time(seed * 4ms);
    ASSERT_OK(get_reader().run(std::move(creation)));
    ASSERT_TRUE(get_world().run_until_complete(move, 60s));
    get_world().advance_time(2s);
    add_file("/2/tree/a/new/file", 0);
    remove_path("/2/tree/a/new/file");
    EXPECT_FALSE(list_trash("/2/tree/a/new").at(0).trash().is_provisional());
  }
}

TEST_F(TrashTest, TreeThatMovesDuringTheScanInheritsTheRetention) {
  for (int seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    start_trash_cluster(seed);
    add_tree();
    for (const char* path : {"/2", "/1/tree", "/1/tree/a", "/1/tree/empty"}) {
      set_retention(path, 3600);
    }
    proto::RenameOperation operation;
    operation.set_source_parent_id(get_inode_id("/1/tree"));
    operation.set_source_name("a");
    operation.set_destination_parent_id(get_inode_id("/1/tree/empty"));
    operation.set_destination_name("a");
    const auto move = get_writer().start(rename_path(get_writer(), "/1/tree", "/2/tree"));
    get_world().advance_time(seed * 3ms);
    ASSERT_OK(get_reader().run(get_reader().get_client().rename(operation)));
    ASSERT_TRUE(get_world().run_until_complete(move, 60s));
    get_world().advance_time(2s);
    check_shards();
    EXPECT_EQ(get_stored_retention("/2/tree/empty/a/b"), 3600);
  }
}

TEST_F(TrashTest, DirectoryThatIsRenamedBehindTheScanInheritsTheRetention) {
  set_retention("/2", 3600);
  add_directory("/1/tree", 2);
  set_retention("/1/tree", 3600);
  add_directory("/1/tree/work", 3);
  // One round of the scan reads 512 entries.
  for (int index = 0; index < 520; ++index) add_file(fmt::format("/1/tree/work/f{}", index), 3);
  add_directory("/1/tree/work/z", 0);
  proto::RenameOperation operation;
  operation.set_source_parent_id(get_inode_id("/1/tree/work"));
  operation.set_source_name("z");
  operation.set_destination_parent_id(operation.source_parent_id());
  operation.set_destination_name("a");
  for (Duration delay = 0ms; delay < 60ms; delay += 1ms) {
    SCOPED_TRACE(fmt::format("delay_ms={}", delay / 1ms));
    set_retention("/1/tree/work/z", 0);
    const auto move = get_writer().start(rename_path(get_writer(), "/1/tree", "/2/tree"));
    get_world().advance_time(delay);
    ASSERT_OK(get_reader().run(get_reader().get_client().rename(operation)));
    ASSERT_TRUE(get_world().run_until_complete(move, 60s));
    get_world().advance_time(1s);
    check_shards();
    EXPECT_EQ(get_stored_retention("/2/tree/work/a"), 3600);
    ASSERT_OK(get_writer().run(rename_path(get_writer(), "/2/tree/work/a", "/2/tree/work/z")));
    ASSERT_OK(get_writer().run(rename_path(get_writer(), "/2/tree", "/1/tree")));
  }
}

TEST_F(TrashTest, RestoredTreeInheritsTheRetention) {
  add_tree();
  ASSERT_OK(get_writer().run(remove_tree(get_writer(), "/1/tree")));
  set_retention("/1", 3600);
  ASSERT_OK(get_writer().run(restore_entry(get_writer(), "/1")));
  remove_path("/1/tree/a/b/file");
  get_world().advance_time(10s);
  EXPECT_EQ(list_trash("/1/tree/a/b").size(), 1);
  check_shards();
}

TEST_F(TrashTest, ShortageOfAMinutePurgesOnlyTheOldestEntriesWithoutARetention) {
  set_retention("/3", 3600);
  // The oldest first. The purge of the second one would free nothing.
  const Names paths{"/3/tree", "/1/linked", "/2/oldest", "/1/newer", "/2/newest"};
  for (const std::string& path : paths) {
    add_directory(path, 0);
    save_file(get_writer(), path + "/file", generate_bytes(2 * kMiB));
    if (path == "/1/linked") {
      ASSERT_OK(get_writer().run(link_path(get_writer(), path + "/file", "/link")));
    }
    ASSERT_OK(get_writer().run(remove_tree(get_writer(), path)));
  }
  const auto count_entries = [this] {
    return std::vector{list_trash("/1").size(), list_trash("/2").size(), list_trash("/3").size()};
  };
  // Nothing is available, so about 0.5 MiB are missing.
  set_data_disk_conditions({.capacity_bytes = 10 * kMiB});
  get_world().advance_time(59s);
  EXPECT_EQ(count_entries(), (std::vector<size_t>{2, 2, 1}));
  get_world().advance_time(20s);
  EXPECT_EQ(count_entries(), (std::vector<size_t>{2, 1, 1}));
  EXPECT_EQ(get_original_name(list_trash("/2").at(0).name()), "newest");

  set_data_disk_conditions({.capacity_bytes = kMiB});
  get_world().advance_time(300s);
  EXPECT_EQ(count_entries(), (std::vector<size_t>{1, 0, 1}));
  EXPECT_EQ(count_linked_inodes(), 4) << "the two remaining trees, with one file each";
}

TEST_F(TrashTest, PurgedFileThatIsOpenCountsAgainstTheShortage) {
  std::vector<FileHandle> handles;
  for (const std::string path : {"/1/oldest", "/2/newer", "/3/newest"}) {
    add_directory(path, 0);
    save_file(get_writer(), path + "/file", generate_bytes(2 * kMiB));
    handles.push_back(open_file(get_reader(), path + "/file", false));
    ASSERT_OK(get_writer().run(remove_tree(get_writer(), path)));
  }
  // Nothing is available, so far less than one file is missing.
  set_data_disk_conditions({.capacity_bytes = kMiB});
  get_world().advance_time(220s);
  EXPECT_TRUE(list_trash("/1").empty());
  EXPECT_EQ(count_linked_inodes(), 4);

  for (const FileHandle& handle : handles) get_reader().get_client().close(handle);
  get_world().advance_time(220s);
  EXPECT_EQ(count_linked_inodes(), 0);
}

TEST_F(TrashTest, TreeWithAProtectedEntryStaysIntact) {
  for (const uint32_t mode : {0755, 0733, 01777}) {
    SCOPED_TRACE(fmt::format("mode={:#o}", mode));
    add_tree();
    for (const char* path : {"/1", "/1/tree", "/1/tree/a"}) set_owner(path, 1000, 0755);
    set_owner("/1/tree/a/b", 2000, mode);
    EXPECT_ERROR(get_writer().run(remove_tree(get_writer(), "/1/tree", 2000)),
                 ErrorCode::kPermissionDenied);
    ASSERT_OK(get_writer().run(remove_tree(get_writer(), "/1/tree", 1000)));
    ASSERT_OK(get_writer().run(expire_entry(get_writer(), "/1", 1000)));
    wait_until([&] { return list_trash("/1").at(0).trash().state() == TrashRecord::REFUSED; });
    ASSERT_OK(get_writer().run(restore_entry(get_writer(), "/1", 1000)));
    expect_tree();

    set_owner("/1/tree/a/b", 2000, 0777);
    ASSERT_OK(get_writer().run(remove_tree(get_writer(), "/1/tree", 1000)));
    ASSERT_OK(get_writer().run(expire_entry(get_writer(), "/1", 1000)));
    wait_for_empty_trash("/1");
  }
}

TEST_F(TrashTest, PurgeNeedsTheRightsForNestedTrashEntries) {
  add_tree();
  set_owner("/1", 0, 0777);
  set_owner("/1/tree/a/b", 1000, 0777);
  set_retention("/1/tree/a/b", 3600);
  remove_path("/1/tree/a/b/file");
  for (const char* path : {"/1/tree", "/1/tree/a"}) set_owner(path, 2000, 0755);
  ASSERT_OK(get_writer().run(remove_tree(get_writer(), "/1/tree", 2000)));
  ASSERT_OK(get_writer().run(expire_entry(get_writer(), "/1", 2000)));
  wait_until([&] { return list_trash("/1").at(0).trash().state() == TrashRecord::REFUSED; });
  ASSERT_OK(get_writer().run(restore_entry(get_writer(), "/1")));
  ASSERT_OK(get_writer().run(restore_entry(get_writer(), "/1/tree/a/b")));
  expect_tree();
}

TEST_F(TrashTest, PurgeHasTheRightsOfItsUserAndItsRefusalKeepsTheExpiry) {
  add_tree();
  set_owner("/1", 0, 0777);
  for (const char* path : {"/1/tree", "/1/tree/a"}) set_owner(path, 1000, 0755);
  set_retention("/1", 30);
  ASSERT_OK(get_writer().run(remove_tree(get_writer(), "/1/tree")));
  const uint64_t expiry_ns = list_trash("/1").at(0).trash().expiry_ns();
  ASSERT_OK(get_writer().run(expire_entry(get_writer(), "/1", 1000)));
  wait_until([&] { return list_trash("/1").at(0).trash().state() == TrashRecord::REFUSED; });
  EXPECT_EQ(list_trash("/1").at(0).trash().expiry_ns(), expiry_ns);
  wait_for_empty_trash("/1");
}

TEST_F(TrashTest, OtherUserNeitherSeesNorRestoresNorPurges) {
  add_tree();
  set_owner("/1", 0, 0777);
  set_owner("/1/tree", 1000, 0755);
  ASSERT_OK(get_writer().run(remove_tree(get_writer(), "/1/tree", 1000)));
  EXPECT_TRUE(list_trash("/1", 2000).empty());
  EXPECT_ERROR(get_writer().run(restore_entry(get_writer(), "/1", 2000)), ErrorCode::kNotFound);
  EXPECT_OK(get_writer().run(expire_entry(get_writer(), "/1", 2000)));
  EXPECT_GT(list_trash("/1", 1000).at(0).trash().expiry_ns(), 0);
  set_owner("/1", 0, 0755);
  EXPECT_ERROR(get_writer().run(restore_entry(get_writer(), "/1", 1000)),
               ErrorCode::kPermissionDenied);
}

TEST_F(TrashTest, CertificateRestrictionsApply) {
  add_tree();
  ASSERT_OK(get_writer().run(remove_tree(get_writer(), "/1/tree")));
  proto::TrashOperation operation;
  operation.set_parent_id(get_inode_id("/1"));
  operation.set_name(list_trash("/1").at(0).name());
  operation.set_restored_name("tree");
  for (const AccessScope& scope : {AccessScope{.subtree = "/2"}, AccessScope{.is_read_only = true},
                                   AccessScope{.squashes_root = true}}) {
    SimulatedClient& client = start_restricted_client(scope);
    EXPECT_ERROR(client.run(client.get_client().change_trash(operation)),
                 ErrorCode::kPermissionDenied);
    EXPECT_EQ(client.run(client.get_client().read_trash(operation.parent_id(), "")).has_value(),
              scope.subtree.empty());
  }
  SimulatedClient& client = start_restricted_client({.subtree = "/1"});
  operation.set_action(proto::TrashOperation::ERASE);
  EXPECT_ERROR(client.run(client.get_client().change_trash(operation)), ErrorCode::kNotPermitted);
  ASSERT_OK(client.run(restore_entry(client, "/1")));
  EXPECT_TRUE(has_content(read_file(client, "/tree/local"), "/1/tree/local"));
}

TEST_F(TrashTest, DirectoryNeitherLeavesNorEntersARemovedTree) {
  add_tree();
  Task<Result<void>> move_out = rename_path(get_reader(), "/1/tree/a/b", "/2/b");
  Task<Result<void>> move_in = rename_path(get_reader(), "/3", "/1/tree/a/3");
  ASSERT_OK(get_writer().run(remove_tree(get_writer(), "/1/tree")));
  EXPECT_ERROR(get_reader().run(std::move(move_out)), ErrorCode::kNotFound);
  EXPECT_ERROR(get_reader().run(std::move(move_in)), ErrorCode::kNotFound);
}

TEST_F(TrashTest, RestoreDuringAPurgeReturnsAllOrNothing) {
  std::set<bool> outcomes;
  for (int seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    start_trash_cluster(seed);
    add_tree();
    // A paused holder delays the purge of one file, so a restore can meet a partial tree.
    SimulatedClient& holder = cluster->get_client(2);
    ASSERT_OK(read_file(holder, "/1/tree/a/b/file"));
    ASSERT_OK(get_writer().run(remove_tree(get_writer(), "/1/tree")));
    Task<Result<void>> restore = restore_entry(get_reader(), "/1");
    ASSERT_OK(get_writer().run(expire_entry(get_writer(), "/1")));
    holder.get_process().pause();
    get_world().advance_time(seed * 12ms);
    const auto operation = get_reader().start(std::move(restore));
    get_world().advance_time(1s);
    holder.get_process().resume();
    ASSERT_TRUE(get_world().run_until_complete(operation, 60s));
    wait_for_empty_trash("/1");
    get_world().advance_time(3s);
    const bool is_restored = !list_names("/1").empty();
    outcomes.insert(is_restored);
    EXPECT_EQ(operation.get_result().has_value(), is_restored);
    ASSERT_EQ(count_linked_inodes(), is_restored ? 7 : 0);
    if (is_restored) expect_tree();
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(TrashTest, MoveDuringARemovalKeepsItsTreeOrFails) {
  std::set<bool> outcomes;
  for (int seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    start_trash_cluster(seed);
    add_tree();
    Task<Result<void>> removal = remove_tree(get_writer(), "/1/tree");
    const auto move = get_reader().start(rename_path(get_reader(), "/1/tree/a/b", "/2/b"));
    get_world().advance_time((seed - 1) * 1ms);
    ASSERT_OK(get_writer().run(std::move(removal)));
    ASSERT_OK(get_writer().run(expire_entry(get_writer(), "/1")));
    wait_for_empty_trash("/1");
    ASSERT_TRUE(get_world().run_until_complete(move, 60s));
    outcomes.insert(move.get_result().has_value());
    EXPECT_EQ(count_linked_inodes(), move.get_result() ? 2 : 0);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(TrashTest, PurgeSurvivesTheCrashOfEachLeader) {
  for (int seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    start_trash_cluster(seed);
    add_tree();
    add_file("/1/kept", 2);
    ASSERT_OK(get_writer().run(remove_tree(get_writer(), "/1/tree")));
    ASSERT_OK(get_writer().run(expire_entry(get_writer(), "/1")));
    const Duration deadline = get_world().get_time() + 10s;
    const int purged_count = 1 + (seed / 4);
    while (cluster->sum_metadata_metric("capfs_shard_purged_entries_total") < purged_count) {
      ASSERT_LT(get_world().get_time(), deadline);
      get_world().advance_time(500us);
    }
    SimulatedHost* leader = cluster->find_leader_host(seed % kShardCount);
    leader->crash_processes();
    cluster->start_metadata_server(cluster->get_metadata_host_index(leader->get_name()));
    wait_for_empty_trash("/1");
    EXPECT_EQ(count_linked_inodes(), 1);
    EXPECT_TRUE(has_content(read_file(get_reader(), "/1/kept"), "/1/kept"));
  }
}

}  // namespace
}  // namespace capfs::sim
