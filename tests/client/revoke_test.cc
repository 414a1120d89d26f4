#include "client/client_fixture.h"

namespace capfs::sim {
namespace {

using RevokeTest = ClientFixture;

TEST_F(RevokeTest, StormWaitsForFlushOfSeveralLeasesAndCostsOneRevoke) {
  constexpr size_t kReaderCount = 20;
  start_cluster({.client_count = kReaderCount + 1});
  const std::string data = generate_bytes(3 * kMiB);
  const FileHandle handle = open_file(get_writer(), "/image", true);
  hold_chunks(get_writer());
  write_range(get_writer(), handle, 0, data);

  std::vector<PendingTask<Result<std::string>>> reads;
  for (size_t index = 1; index <= kReaderCount; ++index) {
    SimulatedClient& reader = cluster->get_client(index);
    reads.push_back(reader.start(reader.read_file("/image")));
  }
  get_world().advance_time(35s);
  for (const auto& read : reads) EXPECT_FALSE(read.is_complete());

  release_chunks(get_writer());
  for (const auto& read : reads) {
    ASSERT_TRUE(get_world().run_until_complete(read));
    EXPECT_TRUE(has_content(read.get_result(), data));
  }
  EXPECT_EQ(get_writer().get_metric("capfs_client_write_revokes_total"), 1);
  EXPECT_EQ(get_writer().get_metric("capfs_client_lost_sessions_total"), 0);
}

TEST_F(RevokeTest, StatSeesBufferedSizeWithoutFlush) {
  const FileHandle handle = open_file(get_writer(), "/log", true);
  hold_chunks(get_writer());
  write_range(get_writer(), handle, 0, generate_bytes(100 * kKiB));
  const auto attributes = get_reader().run(get_reader().stat_path("/log"));
  ASSERT_OK(attributes);
  EXPECT_EQ(attributes->size(), 100 * kKiB);
  EXPECT_EQ(attributes->allocated_bytes(), 100 * kKiB);
  EXPECT_EQ(get_writer().get_metric("capfs_client_write_revokes_total"), 0);
}

TEST_F(RevokeTest, ReaderAfterCloseNeedsNoRevoke) {
  const FileHandle handle = open_file(get_writer(), "/file", true);
  write_range(get_writer(), handle, 0, "content");
  get_writer().get_client().close(handle);
  get_world().advance_time(1s);
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), "content"));
  EXPECT_EQ(get_writer().get_metric("capfs_client_write_revokes_total"), 0);
}

TEST_F(RevokeTest, ReaderAfterCloseAndRenameNeedsNoRevoke) {
  save_file(get_writer(), "/temporary", "content");
  ASSERT_OK(get_writer().run(get_writer().rename_path("/temporary", "/file")));
  get_world().advance_time(1s);
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), "content"));
  EXPECT_EQ(get_writer().get_metric("capfs_client_write_revokes_total"), 0);
}

TEST_F(RevokeTest, WriteWaitsForReadersKernelInvalidation) {
  save_file(get_writer(), "/file", "old");
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), "old"));
  get_reader().get_kernel_cache().invalidation_delay = 3s;
  const auto write = get_writer().start(get_writer().save_file("/file", "new"));
  get_world().advance_time(2s);
  EXPECT_FALSE(write.is_complete());
  ASSERT_TRUE(get_world().run_until_complete(write));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), "new"));
}

TEST_F(RevokeTest, AlternatingClientsSeeEachOthersWrites) {
  save_file(get_writer(), "/file", "");
  const std::array handles{open_file(get_writer(), "/file", true),
                           open_file(get_reader(), "/file", true)};
  for (size_t round = 0; round < 20; ++round) {
    const std::string data = generate_bytes(round % 3 == 0 ? 70 * kKiB : 100);
    write_range(cluster->get_client(round % 2), handles[round % 2], 0, data);
    SimulatedClient& other = cluster->get_client(1 - (round % 2));
    EXPECT_TRUE(
        has_content(other.run(other.read_range(handles[1 - (round % 2)], 0, data.size())), data));
  }
}

// A reply is held while the capability is revoked or the file truncated.
class LateFillTest : public ClientFixture {
 protected:
  // Returns a read of "/file" by the reader, whose reply is held.
  PendingTask<Result<std::string>> start_held_read() {
    old_data = generate_bytes(200 * kKiB);
    save_file(get_writer(), "/file", old_data);
    // A second file with the same content has the same digest, and so probes both caches.
    save_file(get_writer(), "/probe", old_data);
    const FileHandle handle = open_file(get_reader(), "/file", true);
    hold_chunks(get_reader());
    auto read = get_reader().start(get_reader().read_range(handle, 0, kMiB));
    get_world().advance_time(10ms);
    return read;
  }

  void expect_reply_discarded() {
    EXPECT_EQ(get_reader().get_metric("capfs_client_discarded_fills_total"), 1);
    const double cached_bytes =
        get_reader().get_metric("capfs_client_fetched_bytes_total", {{"source", "cache"}});
    EXPECT_TRUE(has_content(read_file(get_reader(), "/probe"), old_data));
    EXPECT_EQ(get_reader().get_metric("capfs_client_fetched_bytes_total", {{"source", "cache"}}),
              cached_bytes);
  }

  std::string old_data;
};

TEST_F(LateFillTest, ReplyAfterRevokeIsDiscarded) {
  const auto read = start_held_read();
  const std::string new_data = generate_bytes(old_data.size());
  save_file(get_writer(), "/file", new_data);
  release_chunks(get_reader());
  ASSERT_TRUE(get_world().run_until_complete(read));
  EXPECT_TRUE(has_content(read.get_result(), new_data));
  expect_reply_discarded();
}

TEST_F(LateFillTest, ReplyAfterOwnTruncationIsDiscarded) {
  const auto read = start_held_read();
  ASSERT_OK(get_reader().run(get_reader().truncate_path("/file", 0)));
  ASSERT_OK(get_reader().run(get_reader().truncate_path("/file", 10)));
  release_chunks(get_reader());
  ASSERT_TRUE(get_world().run_until_complete(read));
  EXPECT_TRUE(has_content(read.get_result(), std::string(10, '\0')));
  expect_reply_discarded();
}

TEST_F(LateFillTest, WaitingReadIncludesLaterLocalWrite) {
  const auto read = start_held_read();
  write_range(get_reader(), open_file(get_reader(), "/file", true), 5, "patch");
  release_chunks(get_reader());
  ASSERT_TRUE(get_world().run_until_complete(read));
  EXPECT_TRUE(has_content(read.get_result(), old_data.replace(5, 5, "patch")));
}

}  // namespace
}  // namespace capfs::sim
