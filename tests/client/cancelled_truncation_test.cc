// Truncations and holes whose caller stops waiting while the commit is unanswered.

#include "base/cancellation.h"
#include "client/client_fixture.h"

namespace capfs::sim {
namespace {

class CancelledTruncationTest : public ClientFixture {
 protected:
  void SetUp() override {
    ClientFixture::SetUp();
    handle = open_file(get_writer(), "/file", true);
    inode_id = get_writer().run(get_writer().resolve_path("/file")).value_or(0);
    write_range(get_writer(), handle, 0, "old content");
  }

  // Saves the file, and maps its first `size` bytes.
  void map_range(uint32_t size) {
    ASSERT_OK(sync_file(get_writer(), handle));
    ASSERT_OK(get_writer().run(get_writer().get_client().read(
        {.handle = handle, .size = size, .needs_exclusive_access = true})));
  }
  void write_back_page(const std::string& data) {
    EXPECT_OK(get_writer().run(get_writer().get_client().write(
        {.handle = handle, .data = Buffer::copy_from(data), .is_page_writeback = true})));
  }

  void hold_requests() {
    for (const std::string& name : cluster->list_metadata_hosts())
      cluster->get_network().hold_frames("client-0", name);
  }
  void release_requests() {
    for (const std::string& name : cluster->list_metadata_hosts())
      cluster->get_network().release_frames("client-0", name);
    get_world().advance_time(2s);
  }

  template <typename Value>
  void start_change(Task<Result<Value>> change) {
    change.set_cancellation(&cancellation_);
    get_writer().get_process().spawn_task(record_result(std::move(change)));
    get_world().advance_time(100ms);
  }
  void cancel_change() {
    cancellation_.request_cancellation();
    get_world().advance_time(100ms);
  }
  // Delivers the intent of a mapped file's truncation, and holds its commit.
  void hold_truncation_commit(uint64_t size) {
    for (const std::string& name : cluster->list_metadata_hosts())
      cluster->get_network().hold_frames(name, "client-0");
    start_change(get_writer().get_client().truncate(inode_id, size));
    hold_requests();
    for (const std::string& name : cluster->list_metadata_hosts())
      cluster->get_network().release_frames(name, "client-0");
    get_world().advance_time(100ms);
    ASSERT_FALSE(has_succeeded.has_value());
  }

  InodeId inode_id = 0;
  FileHandle handle = 0;
  std::optional<bool> has_succeeded;

 private:
  template <typename Value>
  Task<> record_result(Task<Result<Value>> change) {
    has_succeeded = (co_await change).has_value();
  }

  Cancellation cancellation_;
};

TEST_F(CancelledTruncationTest, LaterWriteFollowsTruncation) {
  hold_requests();
  start_change(get_writer().get_client().truncate(inode_id, 0));
  cancel_change();
  const auto write = get_writer().start(get_writer().write_range(handle, 0, "new"));
  get_world().advance_time(100ms);
  release_requests();
  ASSERT_TRUE(get_world().run_until_complete(write));
  ASSERT_OK(sync_file(get_writer(), handle));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), "new"));
}

TEST_F(CancelledTruncationTest, LaterWriteFollowsHole) {
  hold_requests();
  start_change(get_writer().get_client().allocate(
      {.handle = handle, .size = 3, .should_punch_hole = true, .should_keep_size = true}));
  cancel_change();
  const auto write = get_writer().start(get_writer().write_range(handle, 0, "new"));
  get_world().advance_time(100ms);
  release_requests();
  ASSERT_TRUE(get_world().run_until_complete(write));
  ASSERT_OK(sync_file(get_writer(), handle));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), "new content"));
}

TEST_F(CancelledTruncationTest, LaterReadAndStatWaitForTheAnswer) {
  hold_requests();
  start_change(get_writer().get_client().truncate(inode_id, 0));
  cancel_change();
  const auto read = get_writer().start(get_writer().read_range(handle, 0, 3));
  const auto status = get_writer().start(get_writer().get_client().get_attributes(inode_id));
  get_world().advance_time(100ms);
  EXPECT_FALSE(read.is_complete());
  EXPECT_FALSE(status.is_complete());
  release_requests();
  EXPECT_TRUE(get_world().run_until_complete(read));
  EXPECT_TRUE(get_world().run_until_complete(status));
}

TEST_F(CancelledTruncationTest, FailedTruncationOfMappedFileHasNoEffect) {
  map_range(3);
  hold_requests();
  start_change(get_writer().get_client().truncate(inode_id, 0));
  cancel_change();
  write_back_page("new");
  release_requests();
  EXPECT_EQ(has_succeeded, false);
  ASSERT_OK(sync_file(get_writer(), handle));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), "new content"));
}

TEST_F(CancelledTruncationTest, SentTruncationOfMappedFileSucceedsAtItsCancellation) {
  map_range(11);
  hold_truncation_commit(5);
  cancel_change();
  EXPECT_EQ(has_succeeded, true);
  write_back_page("new content");
  const auto sync = get_writer().start(get_writer().get_client().sync(handle));
  get_world().advance_time(100ms);
  EXPECT_FALSE(sync.is_complete());
  release_requests();
  ASSERT_TRUE(get_world().run_until_complete(sync));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), "new c"));
}

TEST_F(CancelledTruncationTest, LossOfSuccessfulTruncationMakesOldBytesUnreadable) {
  map_range(3);
  hold_truncation_commit(5);
  cancel_change();
  EXPECT_EQ(has_succeeded, true);
  const FileHandle reader_handle = open_file(get_reader(), "/file", false);
  EXPECT_ERROR(get_reader().run(get_reader().read_range(reader_handle, 5, 6)),
               ErrorCode::kLostWrite);
  release_requests();
  EXPECT_ERROR(sync_file(get_writer(), handle), ErrorCode::kLostWrite);
}

}  // namespace
}  // namespace capfs::sim
