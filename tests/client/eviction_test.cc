#include "client/client_fixture.h"

namespace capfs::sim {
namespace {

using EvictionTest = ClientFixture;

TEST_F(EvictionTest, LostNewFileFailsInsteadOfReadingEmpty) {
  write_range(get_writer(), open_file(get_writer(), "/image", true), 0, generate_bytes(kMiB));
  get_writer().get_host().cut_power();
  EXPECT_ERROR(read_file(get_reader(), "/image"), ErrorCode::kLostWrite);
}

TEST_F(EvictionTest, SizeOfFileWithLostTailCoversFailingByte) {
  save_file(get_writer(), "/log", "saved");
  write_range(get_writer(), open_file(get_writer(), "/log", true), 5, "lost");
  get_writer().get_host().cut_power();
  SimulatedClient& reader = get_reader();
  const proto::Attributes attributes = reader.run(reader.stat_path("/log")).value();
  EXPECT_EQ(attributes.size(), 6);
  EXPECT_ERROR(reader.run(reader.read_range(open_file(reader, "/log", false), 0, 6)),
               ErrorCode::kLostWrite);
  ASSERT_OK(reader.run(reader.get_client().recover({.inode_id = attributes.inode_id()})));
  EXPECT_EQ(reader.run(reader.stat_path("/log"))->size(), 5);
}

TEST_F(EvictionTest, OnlyLostRangeFailsAndRecoverRestoresSyncedVersion) {
  const std::string data = generate_bytes(100 * kKiB);
  save_file(get_writer(), "/file", data);
  write_range(get_writer(), open_file(get_writer(), "/file", true), 1000, "lost");
  get_writer().get_host().cut_power();

  SimulatedClient& reader = get_reader();
  const FileHandle handle = open_file(reader, "/file", false);
  EXPECT_ERROR(reader.run(reader.read_range(handle, 1003, 1)), ErrorCode::kLostWrite);
  EXPECT_TRUE(has_content(reader.run(reader.read_range(handle, 0, 1000)), data.substr(0, 1000)));
  EXPECT_ERROR(sync_file(reader, handle), ErrorCode::kLostWrite);
  const InodeId inode_id = reader.run(reader.resolve_path("/file")).value();
  EXPECT_FALSE(
      reader.run(reader.get_client().recover({.inode_id = inode_id})).value().lost_ranges.empty());
  EXPECT_TRUE(has_content(read_file(reader, "/file"), data));
}

TEST_F(EvictionTest, SyncedFileSurvivesItsWriter) {
  const FileHandle handle = open_file(get_writer(), "/file", true);
  write_range(get_writer(), handle, 0, "saved");
  ASSERT_OK(sync_file(get_writer(), handle));
  get_writer().get_host().cut_power();
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), "saved"));
}

TEST_F(EvictionTest, PausedWriterLosesWritesAndContinuesInNewSession) {
  const FileHandle handle = lose_write_during_pause();

  EXPECT_ERROR(sync_file(get_writer(), handle), ErrorCode::kLostWrite);
  EXPECT_ERROR(get_writer().run(get_writer().write_range(handle, 0, "again")),
               ErrorCode::kLostWrite);
  EXPECT_ERROR(get_writer().get_client().check_handle(handle), ErrorCode::kLostWrite);
  EXPECT_TRUE(has_content(read_file(get_writer(), "/file"), "fresh"));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), "fresh"));
}

TEST_F(EvictionTest, PartitionedReaderStopsServingBeforeWriterProceeds) {
  save_file(get_writer(), "/file", "old");
  const FileHandle handle = open_file(get_reader(), "/file", false);
  cluster->get_network().isolate_host(get_reader().get_host().get_name());
  save_file(get_writer(), "/file", "new");
  EXPECT_EQ(get_reader().get_kernel_cache().shard_invalidation_count, 1);

  const auto read = get_reader().start(get_reader().read_range(handle, 0, 3));
  get_world().advance_time(5s);
  EXPECT_FALSE(read.is_complete());
  cluster->get_network().heal_partitions();
  ASSERT_TRUE(get_world().run_until_complete(read));
  EXPECT_TRUE(has_content(read.get_result(), "new"));
}

TEST_F(EvictionTest, MetadataOutageLosesNothing) {
  const FileHandle handle = open_file(get_writer(), "/file", true);
  write_range(get_writer(), handle, 0, "buffered");
  for (const std::string& host : cluster->list_metadata_hosts())
    get_world().get_host(host).cut_power();
  get_world().advance_time(30s);
  for (size_t index = 0; index < 3; ++index) cluster->start_metadata_server(index);
  EXPECT_OK(sync_file(get_writer(), handle));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), "buffered"));
}

TEST_F(EvictionTest, HolderStuckInKernelInvalidationIsEvicted) {
  save_file(get_writer(), "/file", "old");
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), "old"));
  get_reader().get_kernel_cache().invalidation_delay = 1h;
  save_file(get_writer(), "/file", "new");
  EXPECT_EQ(get_reader().get_metric("capfs_client_lease_lapses_total"), 1);
}

TEST_F(EvictionTest, RestartedClientEndsItsPreviousSession) {
  save_file(get_writer(), "/file", "old");
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), "old"));
  get_world().advance_time(100ms);
  cluster->start_client(1);
  const auto write = get_writer().start(get_writer().save_file("/file", "new"));
  EXPECT_TRUE(get_world().run_until_complete(write, cluster->get_config().lease_duration / 2));
}

TEST_F(EvictionTest, ShutdownCommitsOpenAndEmptyFiles) {
  const std::string data = generate_bytes(2 * kMiB);
  write_range(get_writer(), open_file(get_writer(), "/file", true), 0, data);
  open_file(get_writer(), "/empty", true);
  EXPECT_OK(get_writer().run(get_writer().get_client().shut_down()));
  get_writer().get_host().cut_power();
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), data));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/empty"), ""));
}

TEST_F(EvictionTest, RenameOfFileWithLostWritesFailsAndKeepsDestination) {
  save_file(get_reader(), "/final", "previous");
  write_range(get_writer(), open_file(get_writer(), "/temporary", true), 0, "lost");
  get_writer().get_process().pause();
  EXPECT_ERROR(get_reader().run(get_reader().rename_path("/temporary", "/final")),
               ErrorCode::kLostWrite);
  get_writer().get_process().resume();
  EXPECT_ERROR(get_writer().run(get_writer().rename_path("/temporary", "/final")),
               ErrorCode::kLostWrite);
  EXPECT_TRUE(has_content(read_file(get_reader(), "/final"), "previous"));
}

TEST_F(EvictionTest, RenameCommitsItsSource) {
  write_range(get_writer(), open_file(get_writer(), "/temporary", true), 0, "published");
  ASSERT_OK(get_writer().run(get_writer().rename_path("/temporary", "/final")));
  get_writer().get_host().cut_power();
  EXPECT_TRUE(has_content(read_file(get_reader(), "/final"), "published"));
}

}  // namespace
}  // namespace capfs::sim
