// A client is replaced by one that restores its handles.

#include "protocol/inheritance.h"

#include "client/sharded_fixture.h"

namespace capfs::sim {
namespace {

using Lock = proto::FileLock;

// The reader is replaced.
class InheritanceTest : public ShardedFixture {
 protected:
  void SetUp() override {
    start_sharded_cluster({});
    save_file(get_writer(), path, "old");
  }
  void TearDown() override { check_shards(); }

  FileHandle add_handle(const std::string& file_path, bool is_writable, bool is_program = false) {
    const FileHandle handle = open_file(get_reader(), file_path, is_writable);
    handles.push_back({.handle = handle,
                       .inode_id = get_reader().run(get_reader().resolve_path(file_path)).value(),
                       .is_writable = is_writable,
                       .is_program = is_program,
                       .link_hint = {},
                       .lock_owners = {}});
    return handle;
  }
  void prepare_takeover() {
    Client& client = get_reader().get_client();
    ASSERT_OK(get_reader().run(client.release_write_bits()));
    ASSERT_OK(client.check_inheritable());
    for (RestoredHandle& handle : handles)
      handle.lock_owners = client.list_lock_owners(handle.handle);
  }
  void start_successor() {
    Client& client = cluster->start_client(1).get_client();
    client.skip_handles(handles.back().handle);
    for (const RestoredHandle& handle : handles) ASSERT_OK(client.restore_handle(handle));
    get_world().advance_time(1s);
  }
  static Task<Result<void>> set_lock(SimulatedClient& client, FileHandle handle, uint64_t owner,
                                     bool should_wait = false) {
    Lock lock;
    lock.set_type(Lock::EXCLUSIVE);
    lock.set_owner(owner);
    lock.set_begin(owner);
    lock.set_end(owner + 1);
    return client.get_client().set_lock({handle, lock, should_wait, nullptr});
  }
  Result<std::string> read_handle(FileHandle handle) {
    return get_reader().run(get_reader().read_range(handle, 0, 100));
  }
  void close_handle(FileHandle handle) {
    get_reader().get_process().get_loop().post(
        [=, this] { get_reader().get_client().close(handle); });
    get_world().advance_time(5s);
  }

  const std::string path = "/1/file";
  std::vector<RestoredHandle> handles;
};

TEST_F(InheritanceTest, ReplacedFileStaysUntilItsLastClose) {
  const FileHandle handle = add_handle(path, /*is_writable=*/false);
  add_file(path, 1);
  // The writer releases its own pin.
  get_world().advance_time(5s);
  start_successor();
  start_successor();
  EXPECT_TRUE(has_content(read_handle(handle), "old"));
  close_handle(handle);
  EXPECT_ERROR(get_writer().run(get_writer().get_client().get_attributes(handles[0].inode_id)),
               ErrorCode::kStaleInode);
}

TEST_F(InheritanceTest, FileThatIsRemovedDuringTheReplacementStays) {
  const FileHandle handle = add_handle(path, /*is_writable=*/false);
  get_reader().get_process().crash();
  const auto removal = get_writer().start(get_writer().remove_path(path));
  get_world().advance_time(1s);
  start_successor();
  EXPECT_TRUE(removal.is_complete());
  get_world().advance_time(5s);
  EXPECT_TRUE(has_content(read_handle(handle), "old"));
}

TEST_F(InheritanceTest, RestoredHandleIsOutdatedOnlyByAnotherClientsChange) {
  const std::string changed_path = "/1/changed";
  save_file(get_writer(), changed_path, "old");
  const FileHandle unchanged = add_handle(path, /*is_writable=*/false);
  const FileHandle changed = add_handle(changed_path, /*is_writable=*/false);
  for (RestoredHandle& handle : handles)
    handle.data_version = get_reader().get_client().get_pinned_version(handle.handle);
  save_file(get_writer(), changed_path, "new");
  start_successor();
  for (const FileHandle handle : {unchanged, changed})
    get_reader().get_client().pin_version(handle);
  EXPECT_TRUE(has_content(read_handle(unchanged), "old"));
  EXPECT_ERROR(read_handle(changed), ErrorCode::kIoError);
}

TEST_F(InheritanceTest, RunningProgramRefusesAWaitingWriter) {
  const FileHandle handle = add_handle(path, /*is_writable=*/false, /*is_program=*/true);
  get_reader().get_process().crash();
  auto write = get_writer().start(get_writer().save_file(path, "new"));
  get_world().advance_time(1s);
  start_successor();
  ASSERT_TRUE(write.is_complete());
  EXPECT_ERROR(write.get_result(), ErrorCode::kProgramRunning);
  EXPECT_TRUE(has_content(read_handle(handle), "old"));
}

TEST_F(InheritanceTest, LocksAndWritesOutlastATakeover) {
  const FileHandle handle = add_handle(path, /*is_writable=*/true);
  for (uint64_t owner = 0; owner <= kMaxInheritedItems; ++owner) {
    ASSERT_OK(get_reader().run(set_lock(get_reader(), handle, owner)));
  }
  write_range(get_reader(), handle, 0, "new");
  EXPECT_ERROR(get_reader().get_client().check_inheritable(), ErrorCode::kBusy);
  const FileHandle other_handle = open_file(get_writer(), path, true);
  auto waiter = get_writer().start(set_lock(get_writer(), other_handle, 0, /*should_wait=*/true));
  write_range(get_reader(), handle, 3, "er");
  prepare_takeover();
  start_successor();
  EXPECT_FALSE(waiter.is_complete());
  EXPECT_ERROR(get_writer().run(set_lock(get_writer(), other_handle, kMaxInheritedItems)),
               ErrorCode::kWouldBlock);
  EXPECT_OK(sync_file(get_reader(), handle));
  EXPECT_TRUE(has_content(read_file(get_writer(), path), "newer"));
  close_handle(handle);
  ASSERT_TRUE(waiter.is_complete());
  EXPECT_OK(waiter.get_result());
}

TEST_F(InheritanceTest, LockOfAnEvictedPredecessorIsLost) {
  const FileHandle handle = add_handle(path, /*is_writable=*/true);
  ASSERT_OK(get_reader().run(set_lock(get_reader(), handle, 0)));
  prepare_takeover();
  get_reader().get_process().crash();
  ASSERT_OK(get_writer().run(
      set_lock(get_writer(), open_file(get_writer(), path, true), 0, /*should_wait=*/true)));
  start_successor();
  EXPECT_ERROR(sync_file(get_reader(), handle), ErrorCode::kLostLock);
}

TEST_F(InheritanceTest, WriteOnceFileStaysOpenUntilTheSuccessorClosesIt) {
  proto::SetAttributesOperation policy;
  policy.set_inode_id(get_inode_id("/2"));
  policy.set_is_write_once(true);
  ASSERT_OK(get_writer().run(get_writer().get_client().set_attributes(policy)));
  const FileHandle handle = add_handle("/2/file", /*is_writable=*/true);
  write_range(get_reader(), handle, 0, "first");
  auto read = get_writer().start(get_writer().read_file("/2/file"));
  prepare_takeover();
  start_successor();
  write_range(get_reader(), handle, 5, "second");
  // A crash leaves the write bits with the predecessor.
  ASSERT_OK(sync_file(get_reader(), handle));
  start_successor();
  EXPECT_FALSE(read.is_complete());
  write_range(get_reader(), handle, 11, "third");
  close_handle(handle);
  ASSERT_TRUE(read.is_complete());
  EXPECT_TRUE(has_content(read.get_result(), "firstsecondthird"));
}

TEST_F(InheritanceTest, SubtreeClientKeepsARemovedFile) {
  get_world().get_host("client-1").certificate.scope.subtree = "/1";
  const InodeId root_id = get_inode_id("/1");
  cluster->start_client(1, root_id);
  const FileHandle handle = add_handle("/file", /*is_writable=*/false);
  ASSERT_OK(get_writer().run(get_writer().remove_path(path)));
  start_successor();
  EXPECT_TRUE(has_content(read_handle(handle), "old"));
}

}  // namespace
}  // namespace capfs::sim
