#include "client/client_fixture.h"
#include "protocol/limits.h"

namespace capfs::sim {
namespace {

using FileDataTest = ClientFixture;

TEST_F(FileDataTest, RandomWritesAndTruncationsMatchModel) {
  start_cluster({.client_options = {.dirty_memory_bytes = 2 * kMiB}});
  Random& random = get_world().get_random();
  save_file(get_writer(), "/file", "");
  const std::array handles{open_file(get_writer(), "/file", true),
                           open_file(get_reader(), "/file", true)};
  std::string model;
  size_t client_index = 0;
  for (int step = 0; step < 1500; ++step) {
    if (random.generate_bool(0.02)) client_index = 1 - client_index;
    SimulatedClient& client = cluster->get_client(client_index);
    const FileHandle handle = handles[client_index];
    const uint64_t offset = random.generate_below(3 * kMiB);
    const uint64_t size = 1 + random.generate_below(random.generate_bool(0.02) ? 2 * kMiB : 3000);
    const uint64_t choice = random.generate_below(100);
    if (choice < 70) {
      const std::string data = generate_bytes(size);
      write_range(client, handle, offset, data);
      model.resize(std::max(model.size(), offset + size));
      model.replace(offset, size, data);
    } else if (choice < 71) {
      ASSERT_OK(client.run(client.truncate_path("/file", offset)));
      model.resize(offset);
    } else if (choice < 76) {
      ASSERT_OK(sync_file(client, handle));
    } else {
      ASSERT_TRUE(has_content(client.run(client.read_range(handle, offset, size * 20)),
                              model.substr(std::min(offset, model.size()), size * 20)))
          << "step " << step;
    }
  }
  EXPECT_TRUE(has_content(read_file(cluster->get_client(1 - client_index), "/file"), model));
  EXPECT_GT(get_writer().get_metric("capfs_client_compactions_total"), 0);
}

TEST_F(FileDataTest, SpaceQueryWaitsForTheClusterToForm) {
  const Result<DiskSpace> space = get_reader().run(get_reader().get_client().get_space());
  ASSERT_OK(space);
  EXPECT_GT(space->available_bytes, 0);
}

TEST_F(FileDataTest, SparseFileHasZerosOnlyInHoles) {
  constexpr uint64_t kOffset = uint64_t{16} << 40;
  const FileHandle write_handle = open_file(get_writer(), "/sparse", true);
  write_range(get_writer(), write_handle, kOffset, "tail");
  EXPECT_ERROR(get_writer().run(get_writer().write_range(write_handle, kMaxFileSize, "x")),
               ErrorCode::kFileTooLarge);
  const FileHandle handle = open_file(get_reader(), "/sparse", false);
  EXPECT_TRUE(has_content(get_reader().run(get_reader().read_range(handle, kOffset - 2, 100)),
                          std::string("\0\0tail", 6)));
}

TEST_F(FileDataTest, DirtyDataSpillsStaysReadableAndBoundsTheWriter) {
  start_cluster({.client_options = {.dirty_memory_bytes = 40 * kMiB, .spill_bytes = 16 * kMiB}});
  const std::string data = generate_bytes(64 * kMiB);
  SimulatedClient& writer = get_writer();
  const FileHandle handle = open_file(writer, "/image", true);
  hold_chunks(writer);
  write_range(writer, handle, 0, data.substr(0, 48 * kMiB));
  EXPECT_GT(writer.get_metric("capfs_client_spilled_bytes_total"), 0);
  EXPECT_TRUE(
      has_content(writer.run(writer.read_range(handle, 0, kGiB)), data.substr(0, 48 * kMiB)));

  const auto write = writer.start(writer.write_range(handle, 48 * kMiB, data.substr(48 * kMiB)));
  get_world().advance_time(1s);
  EXPECT_FALSE(write.is_complete());
  release_chunks(writer);
  ASSERT_TRUE(get_world().run_until_complete(write));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/image"), data));
}

TEST_F(FileDataTest, StalledSpillEvictsNoWriterAndDelaysNoOtherFile) {
  start_cluster({.client_options = {.dirty_memory_bytes = 64 * kMiB}});
  const std::string data = generate_bytes(112 * kMiB);
  SimulatedClient& writer = get_writer();
  const FileHandle handle = open_file(writer, "/image", true);
  hold_chunks(writer);
  write_range(writer, handle, 0, data);
  get_world().advance_time(1s);
  ASSERT_GT(writer.get_metric("capfs_client_spilled_bytes_total"), 64 * kMiB);
  SimulatedDisk& disk = writer.get_host().get_disk();
  disk.set_conditions({.operation_delay = {60s, 60s}});
  release_chunks(writer);
  const auto read = get_reader().start(get_reader().read_file("/image"));

  get_world().advance_time(2s);
  const auto save = writer.start(writer.save_file("/other", generate_bytes(16 * kMiB)));
  get_world().advance_time(5s);
  EXPECT_TRUE(save.is_complete());
  get_world().advance_time(40s);
  EXPECT_FALSE(read.is_complete());
  disk.set_conditions({});
  get_world().advance_time(90s);
  EXPECT_OK(sync_file(writer, handle));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/image"), data));
}

TEST_F(FileDataTest, DamagedSpillIsLostWrite) {
  start_cluster({.client_options = {.dirty_memory_bytes = 36 * kMiB}});
  SimulatedClient& writer = get_writer();
  const FileHandle handle = open_file(writer, "/image", true);
  hold_chunks(writer);
  write_range(writer, handle, 0, generate_bytes(44 * kMiB));
  get_world().advance_time(100ms);
  SimulatedDisk& disk = writer.get_host().get_disk();
  const std::vector<std::string> names = disk.list_directory("cache").value();
  for (const std::string& name : names) {
    if (name.ends_with(".data")) ASSERT_TRUE(disk.flip_random_bit("cache/" + name));
  }
  release_chunks(writer);
  EXPECT_ERROR(sync_file(writer, handle), ErrorCode::kLostWrite);
  EXPECT_ERROR(read_file(get_reader(), "/image"), ErrorCode::kLostWrite);

  // The revoke has left the writer kCache, and its kernel the pages with the lost writes.
  const InodeId inode_id = *writer.run(writer.resolve_path("/image"));
  writer.get_kernel_cache().invalidations.clear();
  ASSERT_OK(writer.run(writer.get_client().recover({.inode_id = inode_id})));
  EXPECT_EQ(writer.get_kernel_cache().invalidations, std::vector{std::pair(inode_id, kSharedBits)});
  EXPECT_OK(read_file(writer, "/image"));
}

TEST_F(FileDataTest, FullServersGiveNoSpaceUntilFileIsRemoved) {
  set_data_disk_conditions({.capacity_bytes = 24 * kMiB});
  const std::string kept_data = generate_bytes(kMiB);
  save_file(get_writer(), "/kept", kept_data);
  EXPECT_ERROR(get_writer().run(get_writer().save_file("/large", generate_bytes(32 * kMiB))),
               ErrorCode::kNoSpace);
  EXPECT_TRUE(has_content(read_file(get_reader(), "/kept"), kept_data));
  ASSERT_OK(get_writer().run(get_writer().remove_path("/large")));
  get_world().advance_time(30s);
  save_file(get_writer(), "/next", generate_bytes(8 * kMiB));
}

TEST_F(FileDataTest, RestartedClientServesUnchangedFileFromDiskCache) {
  const std::string data = generate_bytes(3 * kMiB);
  save_file(get_writer(), "/unchanged", data);
  save_file(get_writer(), "/replaced", generate_bytes(kMiB));
  EXPECT_OK(read_file(get_reader(), "/unchanged"));
  EXPECT_OK(read_file(get_reader(), "/replaced"));
  get_world().advance_time(1s);
  cluster->start_client(1);
  save_file(get_writer(), "/replaced", generate_bytes(kMiB));
  crash_data_servers();

  EXPECT_TRUE(has_content(read_file(get_reader(), "/unchanged"), data));
  const auto read = get_reader().start(get_reader().read_file("/replaced"));
  EXPECT_FALSE(get_world().run_until_complete(read, 20s));
}

TEST_F(FileDataTest, RestartedClientReusesExtentPagesAndListings) {
  const FileHandle write_handle = open_file(get_writer(), "/sparse", true);
  write_range(get_writer(), write_handle, kExtentPageSpan, "second page");
  ASSERT_OK(sync_file(get_writer(), write_handle));
  get_world().advance_time(2 * kContendedDirectoryPeriod);
  for (const double expected_query_count : {2, 0}) {
    SimulatedClient& reader = cluster->start_client(1);
    const FileHandle handle = open_file(reader, "/sparse", false);
    EXPECT_TRUE(
        has_content(reader.run(reader.read_range(handle, kExtentPageSpan, 100)), "second page"));
    EXPECT_EQ(reader.run(reader.list_directory("/")), std::vector<std::string>{"sparse"});
    EXPECT_EQ(reader.get_metric("capfs_client_metadata_queries_total"), expected_query_count);
    get_world().advance_time(1s);
  }
}

TEST_F(FileDataTest, OnlySequentialReadsPrefetch) {
  save_file(get_writer(), "/image", generate_bytes(16 * kMiB));
  SimulatedClient& reader = get_reader();
  const auto get_fetched_bytes = [&] {
    get_world().advance_time(1s);
    return reader.get_metric("capfs_client_fetched_bytes_total", {{"source", "server"}});
  };
  const FileHandle handle = open_file(reader, "/image", false);
  for (const uint64_t offset : {9 * kMiB, 3 * kMiB, 14 * kMiB}) {
    ASSERT_OK(reader.run(reader.read_range(handle, offset, 4096)));
  }
  EXPECT_EQ(get_fetched_bytes(), 3 * kBlockSize);
  ASSERT_OK(reader.run(reader.read_range(handle, 0, 4 * kMiB)));
  EXPECT_GE(get_fetched_bytes(), 15 * kMiB);
}

TEST_F(FileDataTest, OpenFileOutlivesRemovalAndItsChunksAreThenCollected) {
  start_cluster({.data_server_options = {.garbage_retention = 0s}});
  const std::string data = generate_bytes(4 * kMiB);
  save_file(get_writer(), "/file", data);
  const FileHandle handle = open_file(get_reader(), "/file", false);
  ASSERT_OK(get_writer().run(get_writer().remove_path("/file")));
  get_world().advance_time(30s);
  EXPECT_TRUE(has_content(get_reader().run(get_reader().read_range(handle, 0, kGiB)), data));
  get_reader().get_client().close(handle);
  get_world().advance_time(30s);
  EXPECT_LT(get_world().get_host("data-0").get_disk().get_used_bytes(), kMiB);
}

}  // namespace
}  // namespace capfs::sim
