#include "protocol/write_once.h"

#include "base/cancellation.h"
#include "client/sharded_fixture.h"

namespace capfs::sim {
namespace {

class WriteOnceTest : public ShardedFixture {
 protected:
  void SetUp() override {
    start_sharded_cluster({});
    ASSERT_OK(set_policy("/1", true));
  }
  void TearDown() override { check_shards(); }

  Result<AttributesResult> set_policy(const std::string& directory, bool is_write_once) {
    proto::SetAttributesOperation operation;
    operation.set_inode_id(get_inode_id(directory));
    operation.set_is_write_once(is_write_once);
    return get_writer().run(get_writer().get_client().set_attributes(operation));
  }
  FileHandle start_file(const std::string& content) {
    const FileHandle handle = open_file(get_writer(), path, true);
    write_range(get_writer(), handle, 0, content);
    return handle;
  }
  PendingTask<Result<std::string>> start_waiting_read() {
    auto read = get_reader().start(get_reader().read_file(path));
    get_world().advance_time(45s);
    EXPECT_FALSE(read.is_complete());
    check_shards();
    return read;
  }
  void expect_sealed(const std::string& file_path, const std::string& content) {
    EXPECT_TRUE(has_content(read_file(get_reader(), file_path), content));
    EXPECT_TRUE(is_sealed(get_reader().run(get_reader().stat_path(file_path)).value()));
    for (SimulatedClient* client : {&get_writer(), &get_reader()}) {
      EXPECT_ERROR(client->run(client->open_path(file_path, true)), ErrorCode::kNotPermitted);
      EXPECT_ERROR(client->run(client->truncate_path(file_path, 0)), ErrorCode::kNotPermitted);
    }
  }

  const std::string path = "/1/file";
  Cancellation cancellation;
};

TEST_F(WriteOnceTest, OpenWaitsForLastWritableHandleAndSeals) {
  const FileHandle first_handle = start_file("old");
  const auto read = start_waiting_read();
  const FileHandle second_handle = open_file(get_writer(), path, true);
  get_writer().get_client().close(first_handle);
  ASSERT_OK(get_writer().run(get_writer().rename_path(path, "/2/moved")));
  write_range(get_writer(), second_handle, 0, "new");
  EXPECT_FALSE(read.is_complete());
  get_writer().get_client().close(second_handle);
  ASSERT_TRUE(get_world().run_until_complete(read));
  EXPECT_TRUE(has_content(read.get_result(), "new"));
  expect_sealed("/2/moved", "new");
  EXPECT_OK(get_reader().run(get_reader().remove_path("/2/moved")));
}

TEST_F(WriteOnceTest, LookupStatAndRefusedWriteDoNotSeal) {
  for (int index = 0; index < 8; ++index) save_file(get_writer(), fmt::format("/1/{}", index), "x");
  get_writer().get_client().close(start_file("old"));
  get_world().advance_time(10s);
  ASSERT_OK(get_reader().run(get_reader().list_directory("/1")));
  for (int index = 0; index < 8; ++index)
    ASSERT_OK(read_file(get_reader(), fmt::format("/1/{}", index)));
  EXPECT_EQ(get_reader().run(get_reader().stat_path(path)).value().size(), 3);
  EXPECT_ERROR(get_reader().run(get_reader().open_path(path, true)), ErrorCode::kNotPermitted);
  EXPECT_FALSE(get_reader().get_client().get_cached_size(get_inode_id(path), kRead));
  const FileHandle handle = start_file("longer");
  EXPECT_EQ(get_reader().run(get_reader().stat_path(path)).value().size(), 6);
  const auto read = start_waiting_read();
  get_writer().get_client().close(handle);
  expect_sealed(path, "longer");
}

TEST_F(WriteOnceTest, FlushByOtherSessionCommitsWithoutSeal) {
  const FileHandle handle = start_file("old");
  const InodeId inode_id = get_inode_id(path);
  EXPECT_EQ(get_writer().run(get_writer().get_client().flush_unsealed_file(inode_id)), false);
  EXPECT_EQ(get_reader().run(get_reader().get_client().flush_unsealed_file(inode_id)), true);
  EXPECT_FALSE(get_writer().get_client().get_cached_size(inode_id, kBuffer));
  write_range(get_writer(), handle, 0, "new");
  get_writer().get_client().close(handle);
  expect_sealed(path, "new");
  EXPECT_EQ(get_reader().run(get_reader().get_client().flush_unsealed_file(inode_id)), false);
}

class FixedCopy final : public UntrackedWrites {
 public:
  Status get_status() const override { return status; }

  Status status;
};

class UntrackedWriteTest : public WriteOnceTest {
 protected:
  void SetUp() override {
    WriteOnceTest::SetUp();
    handle = open_file(get_writer(), path, true);
    ASSERT_OK(get_writer().run(get_writer().get_client().begin_untracked_writes(handle, copy)));
    copy->status.size = 5;
    copy->status.modification_time.set_seconds(1000);
    write_range(get_writer(), handle, 0, "bytes");
  }
  Result<void> end_untracked_writes(bool is_lost) {
    return get_writer().run(get_writer().get_client().end_untracked_writes(handle, is_lost));
  }
  Result<bool> flush_remotely() {
    return get_reader().run(get_reader().get_client().flush_unsealed_file(get_inode_id(path)));
  }

  const std::shared_ptr<FixedCopy> copy = std::make_shared<FixedCopy>();
  FileHandle handle = 0;
};

TEST_F(UntrackedWriteTest, EvictionAfterRevokeMakesFileIncomplete) {
  EXPECT_ERROR(flush_remotely(), ErrorCode::kBusy);
  ASSERT_FALSE(get_writer().get_client().get_cached_size(get_inode_id(path), kWrite));
  get_writer().get_client().abandon_sessions("the test evicts the writer");
  EXPECT_ERROR(read_file(get_reader(), path), ErrorCode::kLostWrite);
  EXPECT_ERROR(get_writer().get_client().check_handle(handle), ErrorCode::kLostWrite);
}

TEST_F(UntrackedWriteTest, EvictionAfterEndKeepsFileAndModificationTime) {
  ASSERT_OK(end_untracked_writes(/*is_lost=*/false));
  ASSERT_OK(get_writer().run(get_writer().get_client().sync(handle)));
  get_writer().get_client().close(handle);
  ASSERT_OK(get_writer().run(get_writer().get_client().sync_all()));
  get_writer().get_client().abandon_sessions("the test evicts the writer");
  expect_sealed(path, "bytes");
  EXPECT_EQ(get_reader().run(get_reader().stat_path(path)).value().modification_time().seconds(),
            1000);
}

TEST_F(UntrackedWriteTest, EvictionBeforeTheCloseKeepsTheSyncedBytes) {
  ASSERT_OK(end_untracked_writes(/*is_lost=*/false));
  ASSERT_OK(get_writer().run(get_writer().get_client().sync(handle)));
  get_writer().get_client().abandon_sessions("the test evicts the writer");
  EXPECT_ERROR(read_file(get_reader(), path), ErrorCode::kLostWrite);
  EXPECT_TRUE(has_content(
      get_reader().run(get_reader().read_range(open_file(get_reader(), path, false), 0, 4)),
      "byte"));
  ASSERT_OK(get_reader().run(get_reader().get_client().recover({get_inode_id(path)})));
  EXPECT_TRUE(has_content(read_file(get_reader(), path), "bytes"));
}

TEST_F(UntrackedWriteTest, LostCopyMakesFileIncomplete) {
  EXPECT_ERROR(end_untracked_writes(/*is_lost=*/true), ErrorCode::kLostWrite);
  get_writer().get_client().close(handle);
  EXPECT_ERROR(read_file(get_reader(), path), ErrorCode::kLostWrite);
}

TEST_F(UntrackedWriteTest, EveryClientSeesSizeOfCopy) {
  copy->status.size = 7;
  for (SimulatedClient* client : {&get_writer(), &get_reader()}) {
    EXPECT_EQ(client->run(client->stat_path(path)).value().size(), 7);
  }
  EXPECT_ERROR(get_writer().run(get_writer().truncate_path(path, 0)), ErrorCode::kBusy);
}

TEST_F(WriteOnceTest, UntrackedWritesRequireWriteOnceFileWithoutData) {
  const auto copy = std::make_shared<FixedCopy>();
  const auto begin_writes = [&](FileHandle handle) {
    return get_writer().run(get_writer().get_client().begin_untracked_writes(handle, copy));
  };
  EXPECT_ERROR(begin_writes(open_file(get_writer(), "/2/mutable", true)), ErrorCode::kNotSupported);
  copy->status.size = 3;
  EXPECT_ERROR(begin_writes(start_file("old")), ErrorCode::kNotSupported);
}

TEST_F(WriteOnceTest, ChangeOfModeGrantsNoRead) {
  get_writer().get_client().close(start_file("old"));
  get_world().advance_time(1s);
  ASSERT_OK(get_reader().run(get_reader().stat_path(path)));
  proto::SetAttributesOperation operation;
  operation.set_inode_id(get_inode_id(path));
  operation.set_mode(0600);
  ASSERT_OK(get_reader().run(get_reader().get_client().set_attributes(operation)));
  EXPECT_FALSE(get_reader().get_client().get_cached_size(operation.inode_id(), kRead));
  expect_sealed(path, "old");
}

TEST_F(WriteOnceTest, CancelledOpenDoesNotSeal) {
  const FileHandle handle = start_file("old");
  auto task = get_reader().read_file(path);
  task.set_cancellation(&cancellation);
  const auto await_read = [](decltype(task) read) -> decltype(task) { co_return co_await read; };
  const auto read = get_reader().start(await_read(std::move(task)));
  get_world().advance_time(1s);
  cancellation.request_cancellation();
  ASSERT_TRUE(get_world().run_until_complete(read));
  EXPECT_ERROR(read.get_result(), ErrorCode::kInterrupted);
  get_writer().get_client().close(handle);
  get_world().advance_time(1s);
  save_file(get_writer(), path, "new");
}

TEST_F(WriteOnceTest, ReaderStagesDuringTheFlushAfterTheClose) {
  const std::string content = generate_bytes(12 * kMiB);
  const FileHandle handle = start_file(content.substr(0, 8 * kMiB));
  ASSERT_OK(sync_file(get_writer(), handle));
  const auto read = start_waiting_read();
  // The subscription of the waiting open has fetched the committed chunks.
  ASSERT_OK(get_reader().run(get_reader().get_client().get_cache().clear_entries()));
  hold_chunks(get_writer());
  write_range(get_writer(), handle, 8 * kMiB, content.substr(8 * kMiB));
  get_writer().get_client().close(handle);
  get_world().advance_time(1s);
  EXPECT_GT(get_reader().get_metric("capfs_client_staged_bytes_total"), 0);
  release_chunks(get_writer());
  expect_sealed(path, content);
}

TEST_F(WriteOnceTest, DeathOfCreatorEndsTheWait) {
  const FileHandle handle = start_file("old");
  ASSERT_OK(sync_file(get_writer(), handle));
  const InodeId inode_id = get_inode_id(path);
  const auto read = start_waiting_read();
  write_range(get_writer(), handle, 0, "new");
  get_writer().get_host().cut_power();
  ASSERT_TRUE(get_world().run_until_complete(read));
  EXPECT_ERROR(read.get_result(), ErrorCode::kLostWrite);
  cluster->start_client(0);
  const FileHandle recovery_handle = open_file(get_writer(), path, true);
  EXPECT_ERROR(get_writer().run(get_writer().write_range(recovery_handle, 0, "x")),
               ErrorCode::kNotPermitted);
  ASSERT_OK(get_writer().run(get_writer().get_client().recover({inode_id})));
  expect_sealed(path, "old");
}

TEST_F(WriteOnceTest, SyncedPrefixOfDeadCreatorIsIncomplete) {
  ASSERT_OK(sync_file(get_writer(), start_file("prefix")));
  const InodeId inode_id = get_inode_id(path);
  const auto read = start_waiting_read();
  get_writer().get_host().cut_power();
  ASSERT_TRUE(get_world().run_until_complete(read));
  EXPECT_ERROR(read.get_result(), ErrorCode::kLostWrite);
  ASSERT_OK(get_reader().run(get_reader().get_client().recover({inode_id})));
  EXPECT_TRUE(has_content(read_file(get_reader(), path), "prefix"));
}

TEST_F(WriteOnceTest, EndOfSessionFailsTheCreatorOfASyncedPrefix) {
  const FileHandle handle = start_file("prefix");
  ASSERT_OK(sync_file(get_writer(), handle));
  get_writer().get_client().abandon_sessions("test");
  EXPECT_ERROR(get_writer().run(get_writer().write_range(handle, 6, "x")), ErrorCode::kLostWrite);
  EXPECT_ERROR(get_writer().run(get_writer().get_client().sync_all()), ErrorCode::kLostWrite);
  EXPECT_ERROR(read_file(get_reader(), path), ErrorCode::kLostWrite);
}

TEST_F(WriteOnceTest, SyncOfFileSystemSavesTheClose) {
  const FileHandle handle = start_file("whole");
  ASSERT_OK(sync_file(get_writer(), handle));
  ASSERT_OK(get_reader().run(get_reader().get_client().flush_unsealed_file(get_inode_id(path))));
  get_writer().get_client().close(handle);
  ASSERT_OK(get_writer().run(get_writer().get_client().sync_all()));
  get_writer().get_host().cut_power();
  EXPECT_TRUE(has_content(read_file(get_reader(), path), "whole"));
}

TEST_F(WriteOnceTest, ShutdownSavesTheClose) {
  const FileHandle handle = start_file("whole");
  ASSERT_OK(sync_file(get_writer(), handle));
  ASSERT_OK(get_reader().run(get_reader().get_client().flush_unsealed_file(get_inode_id(path))));
  get_writer().get_client().close(handle);
  ASSERT_OK(get_writer().run(get_writer().get_client().shut_down()));
  EXPECT_TRUE(has_content(read_file(get_reader(), path), "whole"));
}

TEST_F(WriteOnceTest, FileThatWasNeverOpenedIsSealed) {
  ASSERT_OK(get_writer().run(get_writer().create_path(path, S_IFREG | 0644)));
  expect_sealed(path, "");
}

TEST_F(WriteOnceTest, PolicyIsInheritedAcrossShardsAndAppliesAtCreation) {
  add_directory("/1/child", 3);
  save_file(get_writer(), "/1/child/file", "old");
  ASSERT_OK(set_policy("/1/child", false));
  expect_sealed("/1/child/file", "old");
  EXPECT_ERROR(set_policy("/1/child/file", false), ErrorCode::kNotDirectory);
  save_file(get_writer(), "/1/child/later", "old");
  add_file("/1/moved", 2);
  for (const char* mutable_path : {"/1/child/later", "/1/moved"})
    save_file(get_reader(), mutable_path, "new");
}

}  // namespace
}  // namespace capfs::sim
