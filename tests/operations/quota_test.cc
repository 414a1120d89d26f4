#include "client/access_fixture.h"
#include "metadata/administration/quota_calls.h"
#include "metadata/administration/tree_scan.h"
#include "metadata/backup/backup.h"
#include "operations/operations_fixture.h"
#include "protocol/trash.h"
#include "protocol/tree_checker.h"

namespace capfs::sim {
namespace {

// The stored bytes and the number of files.
using Usage = std::pair<uint64_t, uint64_t>;

// The directories /1, /2 and /3 are on the shards of those numbers.
class QuotaTest : public OperationsFixture {
 protected:
  void SetUp() override { start_quota_cluster(/*seed=*/1); }

  void start_quota_cluster(uint64_t seed) {
    start_administered_cluster({.seed = seed,
                                .client_count = 3,
                                .shard_count = kShardCount,
                                .client_options = {.batches_creates = true}});
    for (ShardId shard_id = 1; shard_id < kShardCount; ++shard_id) {
      add_directory(fmt::format("/{}", shard_id), shard_id);
    }
  }

  Task<Result<void>> change_limits(const std::string& path, uint64_t max_bytes,
                                   uint64_t max_file_count) {
    proto::QuotaLimits limits;
    limits.set_max_bytes(max_bytes);
    limits.set_max_file_count(max_file_count);
    limits.set_path(path);
    return set_quota_limits(&*administrator, get_inode_id(path), limits);
  }
  void set_quota(const std::string& path, uint64_t max_bytes, uint64_t max_file_count = 0) {
    ASSERT_OK(run(change_limits(path, max_bytes, max_file_count)));
    get_usage(path);
  }

  // Waits for the scans.
  Usage get_usage(const std::string& path) {
    const auto usage = run(wait_for_quota_count(&*administrator, get_inode_id(path), 30s));
    EXPECT_OK(usage);
    return usage ? Usage(usage->used_bytes(), usage->file_count()) : Usage();
  }
  // Reads the entries instead of the totals.
  Usage count_tree(const std::string& path) {
    Usage usage;
    for (TreeScan scan(*administrator, get_inode_id(path)); !scan.is_finished();) {
      const auto entries = run(scan.read_entries());
      EXPECT_OK(entries);
      if (!entries) break;
      for (const ScannedEntry& entry : *entries) {
        usage.first += entry.attributes.allocated_bytes();
        ++usage.second;
      }
    }
    return usage;
  }

  static Result<InodeId> create_file(SimulatedClient& client, const std::string& path) {
    return client.run(client.create_path(path, S_IFREG | 0644));
  }
  void add_fifos(const std::string& directory, int count) {
    for (int index = 0; index < count; ++index) {
      ASSERT_OK(get_writer().run(
          get_writer().create_path(fmt::format("{}/fifo-{}", directory, index), S_IFIFO | 0644)));
    }
  }
  Result<void> move_entry(const std::string& source, const std::string& destination) {
    return get_writer().run(rename_path(get_writer(), source, destination));
  }
  // Appends until a write fails with kQuotaExceeded, and returns the accepted bytes.
  std::string fill_file(SimulatedClient& client, FileHandle handle) {
    std::string content;
    while (content.size() < 16 * kMiB) {
      const std::string block = generate_bytes(64 * kKiB);
      const Result<void> result = client.run(client.write_range(handle, content.size(), block));
      if (!result) {
        EXPECT_EQ(convert_to_errno(result.error().code), EDQUOT);
        break;
      }
      content += block;
    }
    return content;
  }

  // As `capfs remove`.
  void move_to_trash(const std::string& directory, const std::string& name, bool is_directory) {
    proto::RemoveOperation removal;
    removal.set_parent_id(get_inode_id(directory));
    removal.set_name(name);
    removal.set_is_directory(is_directory);
    removal.set_trash_mode(proto::RemoveOperation::ALWAYS);
    removal.mutable_remover()->set_is_privileged(true);
    ASSERT_OK(get_writer().run(get_writer().get_client().remove(removal)));
  }
  // Restores or expires each trash entry of `directory`.
  void change_trash(const std::string& directory, proto::TrashOperation::Action action) {
    Client& client = get_writer().get_client();
    const InodeId parent_id = get_inode_id(directory);
    const DirectoryPage trash = get_writer().run(client.read_trash(parent_id, "")).value();
    for (const proto::DirectoryEntry& entry : trash.entries) {
      proto::TrashOperation operation;
      operation.set_action(action);
      operation.set_parent_id(parent_id);
      operation.set_name(entry.name());
      operation.set_restored_name(std::string(get_original_name(entry.name())));
      operation.mutable_remover()->set_is_privileged(true);
      ASSERT_OK(get_writer().run(client.change_trash(operation)));
    }
  }
  Usage get_settled_usage(const std::string& path) {
    get_world().advance_time(5s);
    check_shards();
    return get_usage(path);
  }
  void add_link(const std::string& source, const std::string& destination) {
    ASSERT_OK(get_writer().run(link_path(get_writer(), source, destination)));
  }
  size_t count_quotas() {
    return std::ranges::count_if(run(fetch_quota_usage(&*administrator)).value().quotas(),
                                 [](const proto::QuotaUsage& quota) { return quota.has_limits(); });
  }

  void restart_leader(ShardId shard_id) {
    if (SimulatedHost* leader = cluster->find_leader_host(shard_id)) {
      leader->crash_processes();
      cluster->start_metadata_server(cluster->get_metadata_host_index(leader->get_name()));
    }
  }
};

TEST_F(QuotaTest, TrashCountsOnlyAfterItsRestore) {
  set_quota("/1", kMiB);
  add_directory("/1/tree", 2);
  add_directory("/1/tree/deep", 3);
  add_file("/1/tree/deep/file", 1);
  add_file("/1/file", 1);
  const Usage full_usage = get_usage("/1");
  Client& client = get_writer().get_client();
  proto::RemoveOperation removal;
  removal.set_parent_id(get_inode_id("/1"));
  removal.set_trash_mode(proto::RemoveOperation::ALWAYS);
  removal.mutable_remover()->set_is_privileged(true);
  for (const std::string name : {"file", "tree"}) {
    removal.set_name(name);
    removal.set_is_directory(name == "tree");
    ASSERT_OK(get_writer().run(client.remove(removal)));
  }
  get_world().advance_time(2s);
  EXPECT_EQ(get_usage("/1"), Usage());
  check_shards();

  const DirectoryPage trash = get_writer().run(client.read_trash(removal.parent_id(), "")).value();
  for (const proto::DirectoryEntry& entry : trash.entries) {
    proto::TrashOperation restore;
    restore.set_parent_id(removal.parent_id());
    restore.set_name(entry.name());
    restore.set_restored_name(std::to_string(entry.inode_id()));
    ASSERT_OK(get_writer().run(client.change_trash(restore)));
  }
  EXPECT_EQ(get_usage("/1"), full_usage);
  check_shards();
}

TEST_F(QuotaTest, LinkedFileCountsWhileOneLinkIsOutsideRemovedTrees) {
  set_quota("/1", kMiB);
  add_directory("/1/copy", 2);
  add_directory("/1/current", 3);
  save_file(get_writer(), "/1/current/file", "content");
  add_link("/1/current/file", "/1/copy/first");
  add_link("/1/current/file", "/1/copy/second");
  move_to_trash("/1", "copy", /*is_directory=*/true);
  EXPECT_EQ(get_settled_usage("/1"), Usage(7, 2));
  move_to_trash("/1/current", "file", /*is_directory=*/false);
  EXPECT_EQ(get_usage("/1"), Usage(0, 1));
  change_trash("/1", proto::TrashOperation::RESTORE);
  EXPECT_EQ(get_settled_usage("/1"), Usage(7, 3));
  move_to_trash("/1", "copy", /*is_directory=*/true);
  EXPECT_EQ(get_settled_usage("/1"), Usage(0, 1));
  change_trash("/1/current", proto::TrashOperation::RESTORE);
  EXPECT_EQ(get_usage("/1"), Usage(7, 2));
  change_trash("/1", proto::TrashOperation::EXPIRE);
  EXPECT_EQ(get_settled_usage("/1"), Usage(7, 2));
  EXPECT_EQ(check_files().value().faults, std::vector<std::string>());
}

// The shard of the files receives the scan's message before, during or after the purge.
TEST_F(QuotaTest, ImmediatePurgeKeepsTheOtherLinksCounted) {
  set_quota("/1", kMiB);
  for (int index = 0; index < 20; ++index) {
    save_file(get_writer(), fmt::format("/1/file-{}", index), "x");
  }
  for (ShardId round = 0; round < 12; ++round) {
    add_directory("/1/copy", round % kShardCount);
    for (int index = 0; index < 20; ++index) {
      add_link(fmt::format("/1/file-{}", index), fmt::format("/1/copy/{}", index));
    }
    move_to_trash("/1", "copy", /*is_directory=*/true);
    change_trash("/1", proto::TrashOperation::EXPIRE);
    ASSERT_EQ(get_settled_usage("/1"), Usage(20, 20)) << "round=" << round;
  }
}

TEST_F(QuotaTest, CheckerFindsUncountedFileOutsideTheTrash) {
  proto::Attributes root;
  root.set_inode_id(kRootInodeId);
  root.set_parent_id(kRootInodeId);
  root.set_mode(S_IFDIR);
  root.set_link_count(1);
  proto::Attributes file;
  file.set_inode_id(2);
  file.set_mode(S_IFREG);
  file.set_link_count(1);
  file.mutable_inherited_quotas()->set_directory_id(3);
  file.mutable_inherited_quotas()->add_quota_ids(kRemovedTreeId);
  proto::DirectoryEntry entry;
  entry.set_inode_id(file.inode_id());
  entry.set_type(S_IFREG);
  TreeChecker checker;
  checker.add_inode(root);
  checker.add_inode(file);
  checker.add_entry(kRootInodeId, entry);
  ASSERT_EQ(checker.find_faults().size(), 1);
  EXPECT_EQ(checker.find_faults().front().kind, TreeFault::Kind::kWrongQuotas);
}

TEST_F(QuotaTest, QuotasInRemovedTreeReturnWithIt) {
  add_directory("/1/job", 2);
  add_directory("/1/job/build", 3);
  add_directory("/1/job/build/output", 0);
  save_file(get_writer(), "/1/job/build/output/file", "content");
  set_quota("/1/job", kMiB);
  set_quota("/1/job/build/output", 7);
  for (const std::string directory : {"/1/job", "/1"}) {
    move_to_trash(directory, directory == "/1" ? "job" : "build", /*is_directory=*/true);
    get_world().advance_time(2s);
    EXPECT_EQ(count_quotas(), directory == "/1" ? 0 : 1);
    EXPECT_EQ(cluster->sum_metadata_metric("capfs_quota_used_bytes"), 0);
    change_trash(directory, proto::TrashOperation::RESTORE);
    EXPECT_EQ(get_settled_usage("/1/job"), Usage(7, 3));
    EXPECT_EQ(count_quotas(), 2);
    EXPECT_ERROR(create_file(get_reader(), "/1/job/build/output/new"), ErrorCode::kQuotaExceeded);
  }
}

TEST_F(QuotaTest, WritesBeforeTheRemovalNeverCount) {
  set_quota("/1", kMiB);
  for (const bool is_closed : {true, false}) {
    const FileHandle handle = open_file(get_writer(), "/1/scratch", true);
    write_range(get_writer(), handle, 0, generate_bytes(kMiB));
    if (is_closed) get_writer().get_client().close(handle);
    ASSERT_OK(get_writer().run(get_writer().remove_path("/1/scratch")));
    if (!is_closed) EXPECT_OK(sync_file(get_writer(), handle));
    get_world().advance_time(300ms);
    EXPECT_EQ(get_usage("/1"), Usage());
  }
  save_file(get_writer(), "/1/result", "content");
}

TEST_F(QuotaTest, TemporaryFileCountsUntilItsCloseOrTheEndOfItsSession) {
  set_quota("/1", kMiB);
  const auto fill_temporary_file = [&](bool uses_trash) {
    const FileHandle handle = open_file(get_writer(), "/1/temporary", true);
    if (uses_trash) {
      move_to_trash("/1", "temporary", /*is_directory=*/false);
    } else {
      EXPECT_OK(get_writer().run(get_writer().remove_path("/1/temporary")));
    }
    EXPECT_EQ(fill_file(get_writer(), handle).size(), kMiB);
    EXPECT_EQ(get_usage("/1"), Usage(kMiB, 1));
    return handle;
  };
  // Each create directly follows the close of the previous file.
  for (const bool uses_trash : {true, false, true}) {
    get_writer().get_client().close(fill_temporary_file(uses_trash));
  }
  // A query of another client leaves the writer without kWrite.
  const FileHandle handle = open_file(get_writer(), "/1/shared", true);
  const FileHandle reading_handle = open_file(get_reader(), "/1/shared", false);
  move_to_trash("/1", "shared", /*is_directory=*/false);
  fill_file(get_writer(), handle);
  ASSERT_OK(
      get_reader().run(get_reader().get_client().read({.handle = reading_handle, .size = 1})));
  EXPECT_EQ(get_usage("/1"), Usage(kMiB, 1));
  get_writer().get_client().close(handle);

  fill_temporary_file(/*uses_trash=*/true);
  const InodeId quota_id = get_inode_id("/1");
  get_world().get_host("client-0").crash_processes();
  get_world().advance_time(120s);
  EXPECT_EQ(
      find_quota_usage(run(fetch_quota_usage(&*administrator)).value(), quota_id).used_bytes(), 0);
}

TEST_F(QuotaTest, ClosedFilesCountBeforeTheirCommit) {
  set_quota("/1", 4 * kMiB);
  SimulatedClient& writer = get_writer();
  const std::string content = generate_bytes(kMiB);
  int file_count = 0;
  for (; file_count < 20; ++file_count) {
    const std::string path = fmt::format("/1/part-{}", file_count);
    if (!create_file(writer, path)) break;
    const FileHandle handle = open_file(writer, path, true);
    write_range(writer, handle, 0, content);
    writer.get_client().close(handle);
  }
  EXPECT_EQ(file_count, 4);
  EXPECT_EQ(get_settled_usage("/1"), Usage(4 * kMiB, 4));
}

TEST_F(QuotaTest, SuccessiveMovesStopAtTheLimit) {
  for (int index = 0; index < 3; ++index) {
    save_file(get_writer(), fmt::format("/2/{}", index), generate_bytes(kMiB));
  }
  set_quota("/1", 2 * kMiB);
  ASSERT_OK(create_file(get_writer(), "/1/empty"));
  EXPECT_OK(move_entry("/2/0", "/1/0"));
  EXPECT_OK(move_entry("/2/1", "/1/1"));
  EXPECT_ERROR(move_entry("/2/2", "/1/2"), ErrorCode::kQuotaExceeded);
}

TEST_F(QuotaTest, WritesStopAtTheLimitAndRemovalFreesIt) {
  set_quota("/1", kMiB);
  const FileHandle handle = open_file(get_writer(), "/1/file", true);
  const std::string content = fill_file(get_writer(), handle);
  EXPECT_EQ(content.size(), kMiB);
  EXPECT_OK(sync_file(get_writer(), handle));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/1/file"), content));
  EXPECT_ERROR(create_file(get_reader(), "/1/other"), ErrorCode::kQuotaExceeded);
  EXPECT_ERROR(get_writer().run(get_writer().truncate_path("/1/file", 2 * kMiB)),
               ErrorCode::kQuotaExceeded);
  EXPECT_OK(move_entry("/1/file", "/1/renamed"));
  save_file(get_writer(), "/2/outside", content);

  get_writer().get_client().close(handle);
  EXPECT_OK(get_reader().run(get_reader().remove_path("/1/renamed")));
  save_file(get_writer(), "/1/next", "next");
  EXPECT_EQ(get_usage("/1"), Usage(4, 1));
  check_shards();
}

TEST_F(QuotaTest, BufferedWritesAreCommittedAboveTheLimit) {
  set_quota("/1", kMiB);
  const std::string content = generate_bytes(900 * kKiB);
  std::vector<FileHandle> handles;
  for (size_t index = 0; index < 3; ++index) {
    SimulatedClient& client = cluster->get_client(index);
    handles.push_back(open_file(client, fmt::format("/1/file-{}", index), true));
    write_range(client, handles.back(), 0, content);
  }
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_OK(sync_file(cluster->get_client(index), handles[index]));
  }
  EXPECT_EQ(get_usage("/1"), Usage(3 * content.size(), 3));
  // The writer has some allowance left, which only a renewal can end.
  get_world().advance_time(4s);
  EXPECT_ERROR(get_writer().run(get_writer().write_range(handles[0], content.size(), "x")),
               ErrorCode::kQuotaExceeded);
  EXPECT_TRUE(has_content(read_file(get_reader(), "/1/file-0"), content));
  EXPECT_EQ(cluster->sum_metadata_metric("capfs_quota_used_bytes"), 3 * content.size());
  EXPECT_EQ(cluster->sum_metadata_metric("capfs_quota_max_bytes"), kMiB);

  set_quota("/1", 0);
  write_range(get_writer(), handles[0], content.size(), "x");
  EXPECT_EQ(cluster->sum_metadata_metric("capfs_quota_used_bytes"), 0);
}

TEST_F(QuotaTest, MappedStoresAreNeverRefused) {
  save_file(get_writer(), "/1/file", std::string(4096, 'a'));
  set_quota("/1", 1);
  // The mount has cached the file without the quota.
  get_world().advance_time(4s);
  const FileHandle handle = open_file(get_writer(), "/1/file", true);
  Client& client = get_writer().get_client();
  EXPECT_ERROR(get_writer().run(get_writer().write_range(handle, 0, "x")),
               ErrorCode::kQuotaExceeded);
  ASSERT_OK(get_writer().run(
      client.read({.handle = handle, .size = 4096, .needs_exclusive_access = true})));
  const std::string page(4096, 'b');
  ASSERT_OK(get_writer().run(client.write(
      {.handle = handle, .data = Buffer::copy_from(page), .is_page_writeback = true})));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/1/file"), page));
}

TEST_F(QuotaTest, BatchedCreatesStopAtTheLimit) {
  set_quota("/1", 0, 201);
  add_directory("/1/output", /*shard_id=*/1);
  int file_count = 0;
  while (file_count < 1000 && create_file(get_writer(), fmt::format("/1/output/{}", file_count))) {
    ++file_count;
  }
  EXPECT_EQ(file_count, 200);
  EXPECT_GT(get_writer().get_metric("capfs_client_batched_creates_total"), 100);
  // The limit of files does not stop writes.
  save_file(get_writer(), "/1/output/0", "content");
  EXPECT_EQ(get_usage("/1"), Usage(7, 201));
  expect_no_lost_session();
}

TEST_F(QuotaTest, ClonesCountInFull) {
  save_file(get_writer(), "/1/source", generate_bytes(kMiB));
  set_quota("/1", 2 * kMiB);
  const FileHandle source = open_file(get_writer(), "/1/source", false);
  const FileHandle first = open_file(get_writer(), "/1/first", true);
  const FileHandle second = open_file(get_writer(), "/1/second", true);
  const auto copy_source = [&](FileHandle handle) {
    return get_writer().run(get_writer().get_client().copy_range(
        {.source_handle = source, .handle = handle, .size = kGiB}));
  };
  EXPECT_OK(copy_source(first));
  EXPECT_ERROR(copy_source(second), ErrorCode::kQuotaExceeded);
  EXPECT_EQ(get_usage("/1"), Usage(2 * kMiB, 3));
}

TEST_F(QuotaTest, RemovedFileCountsOnlyOnceItIsWrittenAgain) {
  set_quota("/1", kMiB);
  save_file(get_writer(), "/1/file", "first");
  const FileHandle handle = open_file(get_writer(), "/1/file", true);
  ASSERT_OK(get_writer().run(get_writer().remove_path("/1/file")));
  EXPECT_EQ(get_usage("/1"), Usage(0, 0));
  EXPECT_LE(fill_file(get_writer(), handle).size(), kMiB + (256 * kKiB));
  get_writer().get_client().close(handle);
  get_world().advance_time(10s);
  EXPECT_EQ(get_usage("/1"), Usage(0, 0));
}

TEST_F(QuotaTest, RenamesMoveTheUsage) {
  set_quota("/1", 100);
  set_quota("/2", kGiB);
  save_file(get_writer(), "/2/file", std::string(60, 'x'));
  add_directory("/2/tree", /*shard_id=*/3);
  add_directory("/2/tree/deep", /*shard_id=*/0);
  save_file(get_writer(), "/2/tree/deep/file", std::string(50, 'x'));
  ASSERT_OK(move_entry("/2/file", "/1/file"));
  EXPECT_EQ(get_usage("/1"), Usage(60, 1));
  ASSERT_OK(move_entry("/2/tree", "/1/tree"));
  EXPECT_EQ(get_usage("/1"), Usage(110, 4));
  EXPECT_EQ(get_usage("/2"), Usage(0, 0));

  get_world().advance_time(4s);
  save_file(get_writer(), "/2/late", "late");
  EXPECT_ERROR(move_entry("/2/late", "/1/late"), ErrorCode::kQuotaExceeded);
  EXPECT_OK(move_entry("/1/file", "/1/tree/deep/moved"));
  ASSERT_OK(move_entry("/1/tree", "/3/tree"));
  get_world().advance_time(1s);
  EXPECT_EQ(get_usage("/1"), Usage(0, 0));
  save_file(get_writer(), "/3/tree/deep/file", generate_bytes(kMiB));
  EXPECT_OK(move_entry("/2/late", "/1/late"));
  check_shards();
}

TEST_F(QuotaTest, HardLinksStayWithinTheirQuotas) {
  add_directory("/1/other", /*shard_id=*/2);
  set_quota("/1", kGiB);
  save_file(get_writer(), "/1/file", "inside");
  save_file(get_writer(), "/2/file", "outside");
  SimulatedClient& writer = get_writer();
  EXPECT_ERROR(writer.run(link_path(writer, "/1/file", "/2/link")), ErrorCode::kCrossShard);
  EXPECT_ERROR(writer.run(link_path(writer, "/2/file", "/1/link")), ErrorCode::kCrossShard);
  EXPECT_OK(writer.run(link_path(writer, "/1/file", "/1/other/link")));
  EXPECT_EQ(get_usage("/1"), Usage(6, 2));
  EXPECT_ERROR(move_entry("/1/file", "/2/moved"), ErrorCode::kCrossShard);
  ASSERT_OK(writer.run(writer.remove_path("/1/file")));
  EXPECT_OK(move_entry("/1/other/link", "/2/moved"));
  EXPECT_EQ(get_usage("/1"), Usage(0, 1));
}

TEST_F(QuotaTest, LinkWithinTheTreeSucceedsDuringTheCount) {
  add_fifos("/1", 3000);
  add_directory("/1/last", /*shard_id=*/1);
  save_file(get_writer(), "/1/last/file", "content");
  ASSERT_OK(run(change_limits("/1", kGiB, 0)));
  ASSERT_OK(get_writer().run(link_path(get_writer(), "/1/last/file", "/1/link")));
  const auto report = run(fetch_quota_usage(&*administrator));
  ASSERT_OK(report);
  ASSERT_GT(find_quota_usage(*report, get_inode_id("/1")).pending_scan_count(), 0);
  EXPECT_EQ(get_usage("/1"), Usage(7, 3002));
}

TEST_F(QuotaTest, EveryEnclosingQuotaApplies) {
  add_directory("/1/inner", /*shard_id=*/2);
  set_quota("/1/inner", kGiB);
  save_file(get_writer(), "/1/inner/file", std::string(10, 'x'));
  save_file(get_writer(), "/1/file", std::string(5, 'x'));
  set_quota("/1", 15);
  EXPECT_EQ(get_usage("/1"), Usage(15, 3));
  EXPECT_EQ(get_usage("/1/inner"), Usage(10, 1));
  EXPECT_ERROR(create_file(get_reader(), "/1/inner/new"), ErrorCode::kQuotaExceeded);

  set_quota("/1", 0);
  get_world().advance_time(1s);
  EXPECT_OK(create_file(get_reader(), "/1/inner/new"));
  EXPECT_EQ(get_usage("/1"), Usage(0, 0));
  EXPECT_EQ(get_usage("/1/inner"), Usage(10, 2));
  EXPECT_ERROR(run(change_limits("/1/file", 1, 0)), ErrorCode::kNotDirectory);
  check_shards();
}

TEST_F(QuotaTest, WorkerWithASubtreeIsLimitedAndCannotChangeItsQuota) {
  set_quota("/1", kMiB);
  set_quota("/2", kMiB);
  get_world().get_host("client-1").certificate.scope = {.subtree = "/1"};
  SimulatedClient& worker = cluster->start_client(1, get_inode_id("/1"));
  EXPECT_EQ(fill_file(worker, open_file(worker, "/file", true)).size(), kMiB);
  EXPECT_FALSE(worker.run(worker.get_client().get_quotas(get_inode_id("/2"))));

  RawCaller caller(*cluster, "worker", {.role = Role::kWorker, .name = "worker"});
  proto::SetQuotaRequest request;
  request.set_directory_id(get_inode_id("/1"));
  request.set_max_bytes(0);
  EXPECT_ERROR(caller.call_shard<proto::ChangeQuotasResponse>(1, request),
               ErrorCode::kPermissionDenied);
  EXPECT_ERROR(create_file(worker, "/other"), ErrorCode::kQuotaExceeded);
}

TEST_F(QuotaTest, RestoreKeepsLimitsAndFinishesTheCount) {
  add_directory("/1/tree", /*shard_id=*/2);
  add_fifos("/1/tree", 3000);
  save_file(get_writer(), "/1/file", "content");
  ASSERT_OK(run(change_limits("/1", 0, 3002)));
  Disk* disk = &get_world().get_host("administrator").get_disk();
  ASSERT_OK(run(create_backup(&*administrator, disk)));
  for (size_t index = 0; index < 3; ++index) {
    SimulatedHost& host = get_world().get_host(cluster->list_metadata_hosts()[index]);
    host.crash_processes();
    host.get_disk().erase_all();
  }
  for (size_t index = 0; index < 3; ++index) cluster->start_metadata_server(index);
  start_administrator();
  ASSERT_OK(run(restore_backup(&*administrator, disk)));
  cluster->start_client(0);
  EXPECT_EQ(get_usage("/1"), Usage(7, 3002));
  EXPECT_ERROR(create_file(get_writer(), "/1/tree/new"), ErrorCode::kQuotaExceeded);
}

// Each round starts a change of a quota and two renames at almost the same time.
TEST_F(QuotaTest, UsageIsExactAfterConcurrentMovesAndCrashes) {
  Random& random = get_world().get_random();
  std::vector<std::string> paths;
  for (ShardId index = 0; index < 8; ++index) {
    paths.push_back(fmt::format("/{}/entry-{}", 1 + (index % 3), index));
    if (index % 2 == 0) {
      add_directory(paths.back(), index / 2);
      add_file(paths.back() + "/file", (index + 1) % kShardCount);
    } else {
      add_file(paths.back(), index / 2);
    }
  }
  const auto select_directory = [&] { return fmt::format("/{}", random.generate_between(1, 3)); };
  std::map<std::string, bool> has_quota;
  for (int round = 0; round < 300; ++round) {
    const std::string directory = select_directory();
    has_quota[directory] = !has_quota[directory];
    Task<Result<void>> change = change_limits(directory, has_quota[directory] ? kGiB : 0, 0);
    std::vector<Task<Result<void>>> renames;
    const size_t first_index = random.generate_below(paths.size());
    for (size_t index = 0; index < 2; ++index) {
      std::string& path = paths[(first_index + index) % paths.size()];
      const std::string source = std::exchange(path, select_directory() + "/" + get_name(path));
      renames.push_back(rename_path(cluster->get_client(index), source, path));
    }
    std::vector<PendingTask<Result<void>>> tasks;
    const auto advance_time = [&] {
      get_world().advance_time(random.generate_duration({0ms, 4ms}));
    };
    tasks.push_back(get_writer().start(std::move(renames[0])));
    advance_time();
    tasks.push_back(start(std::move(change)));
    advance_time();
    tasks.push_back(get_reader().start(std::move(renames[1])));
    advance_time();
    if (round % 30 == 29) restart_leader(random.generate_below(kShardCount));
    for (PendingTask<Result<void>>& task : tasks) {
      ASSERT_TRUE(get_world().run_until_complete(task, 60s));
      ASSERT_OK(task.get_result());
    }
    get_world().advance_time(round % 30 == 29 ? 10s : 300ms);
    for (const auto& [path, is_limited] : has_quota) {
      ASSERT_EQ(get_usage(path), is_limited ? count_tree(path) : Usage())
          << "round=" << round << " path=" << path;
    }
  }
  check_shards();
  const Result<FileSystemReport> report = check_files();
  ASSERT_OK(report);
  EXPECT_EQ(report->faults, std::vector<std::string>());
}

}  // namespace
}  // namespace capfs::sim
