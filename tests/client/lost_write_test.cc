#include "client/client_fixture.h"

namespace capfs::sim {
namespace {

using LostWriteTest = ClientFixture;

// The mapped range crosses a segment boundary.
TEST_F(LostWriteTest, LostPagesFailTheirMappedRangeAndKeepOtherWrites) {
  save_file(get_writer(), "/mapped", generate_bytes(3 * kMiB));
  Client& client = get_writer().get_client();
  const FileHandle mapped = open_file(get_writer(), "/mapped", true);
  const ReadRequest page_read{.handle = mapped,
                              .offset = kMiB - (4 * kKiB),
                              .size = 8 * kKiB,
                              .needs_exclusive_access = true};
  ASSERT_OK(get_writer().run(client.read(page_read)));
  const FileHandle other = open_file(get_writer(), "/other", true);
  write_range(get_writer(), other, 0, "kept");

  client.record_lost_pages(get_writer().run(get_writer().resolve_path("/mapped")).value());
  EXPECT_ERROR(get_writer().run(client.read(page_read)), ErrorCode::kLostWrite);
  EXPECT_ERROR(sync_file(get_writer(), mapped), ErrorCode::kLostWrite);
  EXPECT_OK(sync_file(get_writer(), other));
  client.close(mapped);
  EXPECT_TRUE(has_content(read_file(get_reader(), "/other"), "kept"));
  const FileHandle reader = open_file(get_reader(), "/mapped", false);
  for (const uint64_t offset : {kMiB - 1, kMiB}) {
    EXPECT_ERROR(get_reader().run(get_reader().read_range(reader, offset, 1)),
                 ErrorCode::kLostWrite);
  }
  EXPECT_OK(get_reader().run(get_reader().read_range(reader, 2 * kMiB, kKiB)));
}

TEST_F(LostWriteTest, MappedStoreSurvivesAnEarlierLossOfItsHandle) {
  const FileHandle handle = lose_write_during_pause();

  Client& client = get_writer().get_client();
  ASSERT_OK(
      get_writer().run(client.read({.handle = handle, .size = 5, .needs_exclusive_access = true})));
  EXPECT_OK(get_writer().run(client.write(
      {.handle = handle, .data = Buffer::copy_from("store"), .is_page_writeback = true})));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), "store"));
}

TEST_F(LostWriteTest, SupersededPageWriteBackNeitherReplacesNewerBytesNorReportsALoss) {
  save_file(get_writer(), "/file", "saved");
  Client& client = get_writer().get_client();
  const FileHandle handle = open_file(get_writer(), "/file", true);
  ASSERT_OK(
      get_writer().run(client.read({.handle = handle, .size = 5, .needs_exclusive_access = true})));
  client.buffer_pages(get_writer().run(get_writer().resolve_path("/file")).value(), 0,
                      Buffer::copy_from("newer"));
  EXPECT_OK(get_writer().run(client.write({.handle = handle,
                                           .data = Buffer::copy_from("older"),
                                           .is_page_writeback = true,
                                           .is_current = [] { return false; }})));
  EXPECT_OK(sync_file(get_writer(), handle));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), "newer"));
}

TEST_F(LostWriteTest, SyncOfAllFilesReportsALossOnceAndSavesLaterWrites) {
  Client& client = get_writer().get_client();
  client.close(lose_write_during_pause());
  EXPECT_ERROR(get_writer().run(client.sync_all()), ErrorCode::kLostWrite);
  write_range(get_writer(), open_file(get_writer(), "/next", true), 0, "saved");
  EXPECT_OK(get_writer().run(client.sync_all()));
  get_writer().get_host().cut_power();
  EXPECT_TRUE(has_content(read_file(get_reader(), "/next"), "saved"));
}

TEST_F(LostWriteTest, SyncOfAllFilesFailsUntilTheIncompleteFileIsRemoved) {
  Client& client = get_writer().get_client();
  write_range(get_writer(), open_file(get_writer(), "/file", true), 0, "lost");
  client.abandon_sessions("test");
  EXPECT_ERROR(read_file(get_reader(), "/file"), ErrorCode::kLostWrite);
  EXPECT_ERROR(get_writer().run(client.sync_all()), ErrorCode::kLostWrite);
  EXPECT_ERROR(get_writer().run(client.sync_all()), ErrorCode::kLostWrite);
  ASSERT_OK(get_reader().run(get_reader().remove_path("/file")));
  EXPECT_OK(get_writer().run(client.sync_all()));
}

TEST_F(LostWriteTest, LostOverwriteChangesTheModificationTime) {
  save_file(get_writer(), "/file", "first");
  const proto::Attributes before = get_reader().run(get_reader().stat_path("/file")).value();
  write_range(get_writer(), open_file(get_writer(), "/file", true), 0, "later");
  get_writer().get_host().cut_power();
  const proto::Attributes after = get_reader().run(get_reader().stat_path("/file")).value();
  EXPECT_EQ(after.size(), before.size());
  EXPECT_GT(after.modification_time().seconds(), before.modification_time().seconds());
}

TEST_F(LostWriteTest, StatDuringATruncationDoesNotHideALostEndOfFile) {
  save_file(get_writer(), "/file", "saved");
  write_range(get_writer(), open_file(get_writer(), "/file", true), 5, " and lost");
  get_writer().get_host().cut_power();
  cluster->start_client(0);
  write_range(get_writer(), open_file(get_writer(), "/file", true), 0, "S");
  const InodeId inode_id = *get_reader().run(get_reader().resolve_path("/file"));

  // The attribute query reaches the writer after it has sent the truncation, and before the reply.
  const std::string leader = cluster->find_leader_host()->get_name();
  cluster->get_network().hold_frames(leader, "client-0");
  const auto stat = get_reader().start(get_reader().get_client().get_attributes(inode_id));
  get_world().advance_time(10ms);
  const auto truncation = get_writer().start(get_writer().get_client().truncate(inode_id, 2));
  get_world().advance_time(10ms);
  cluster->get_network().release_frames(leader, "client-0");
  ASSERT_TRUE(get_world().run_until_complete(stat));
  ASSERT_OK(stat.get_result());
  EXPECT_EQ(stat.get_result()->attributes.size(), 2);
}

TEST_F(LostWriteTest, LongMetadataOutageWithSilentReplicasLosesNothing) {
  // The outage ends at each phase of the client's search for a leader.
  for (Duration outage = 200s; outage < 212s; outage += 1s) {
    start_cluster({.metadata_server_count = 5, .lease_duration = 4s});
    const FileHandle handle = open_file(get_writer(), "/file", true);
    write_range(get_writer(), handle, 0, "buffered");
    for (const char* host : {"metadata-0", "metadata-1", "metadata-2"}) {
      get_world().get_host(host).pause_processes();
    }
    get_world().advance_time(outage);
    get_world().get_host("metadata-0").resume_processes();
    EXPECT_OK(sync_file(get_writer(), handle)) << "outage_s=" << outage / 1s;
  }
}

}  // namespace
}  // namespace capfs::sim
