// A client dies while it has pages of a writable mapping, none of them dirty.

#include "client/client_fixture.h"

namespace capfs::sim {
namespace {

// The parameter is true if the shard evicts the writer before its successor starts.
class SyncedFileTest : public ClientFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    ClientFixture::SetUp();
    save_file(get_writer(), "/file", "saved");
  }

  FileHandle map_file(SimulatedClient& client) {
    const FileHandle handle = open_file(client, "/file", true);
    EXPECT_OK(client.run(
        client.get_client().read({.handle = handle, .size = 5, .needs_exclusive_access = true})));
    return handle;
  }

  void write_back_page(FileHandle handle) {
    EXPECT_OK(get_writer().run(get_writer().get_client().write(
        {.handle = handle, .data = Buffer::copy_from("store"), .is_page_writeback = true})));
  }

  void crash_writer() {
    synced_files = get_writer().get_kernel_cache().list_synced_files();
    get_writer().get_process().crash();
    if (GetParam()) get_world().advance_time(3 * cluster->get_config().lease_duration);
  }

  Result<std::string> read_after_restart() {
    cluster->start_client(0, kRootInodeId, synced_files);
    if (GetParam()) get_world().advance_time(1s);
    return read_file(get_reader(), "/file");
  }

  std::vector<SyncedFile> synced_files;
};

TEST_P(SyncedFileTest, UnchangedFileStaysReadable) {
  map_file(get_writer());
  crash_writer();
  EXPECT_TRUE(has_content(read_after_restart(), "saved"));
}

TEST_P(SyncedFileTest, SyncedStoreStaysReadable) {
  const FileHandle handle = map_file(get_writer());
  write_back_page(handle);
  ASSERT_OK(sync_file(get_writer(), handle));
  crash_writer();
  EXPECT_TRUE(has_content(read_after_restart(), "store"));
}

TEST_P(SyncedFileTest, BufferedPageIsReportedAsLost) {
  write_back_page(map_file(get_writer()));
  map_file(get_writer());
  crash_writer();
  EXPECT_ERROR(read_after_restart(), ErrorCode::kLostWrite);
}

TEST_P(SyncedFileTest, BufferedWriteIsReportedAsLost) {
  write_range(get_writer(), map_file(get_writer()), 0, "write");
  crash_writer();
  EXPECT_ERROR(read_after_restart(), ErrorCode::kLostWrite);
}

// A linker sets the size, and then stores.
TEST_P(SyncedFileTest, UnsyncedSizeIsReportedAsLost) {
  map_file(get_writer());
  ASSERT_OK(get_writer().run(get_writer().truncate_path("/file", kMiB)));
  crash_writer();
  EXPECT_ERROR(read_after_restart(), ErrorCode::kLostWrite);
}

TEST_P(SyncedFileTest, LaterLossOfAnotherClientRemains) {
  map_file(get_writer());
  crash_writer();
  write_range(get_reader(), open_file(get_reader(), "/file", true), 0, "lost");
  cluster->start_client(1);
  get_world().advance_time(1s);
  cluster->start_client(0, kRootInodeId, synced_files);
  get_world().advance_time(1s);
  EXPECT_ERROR(read_file(get_reader(), "/file"), ErrorCode::kLostWrite);
}

TEST_P(SyncedFileTest, EarlierLossOfAnotherClientRemains) {
  save_file(get_writer(), "/file", generate_bytes(3 * kMiB));
  write_range(get_reader(), open_file(get_reader(), "/file", true), 2 * kMiB, "lost");
  cluster->start_client(1);
  map_file(get_writer());
  crash_writer();
  ASSERT_EQ(synced_files.size(), 1U);
  EXPECT_ERROR(read_after_restart(), ErrorCode::kLostWrite);
}

INSTANTIATE_TEST_SUITE_P(, SyncedFileTest, testing::Bool());

}  // namespace
}  // namespace capfs::sim
