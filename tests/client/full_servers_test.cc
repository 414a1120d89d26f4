// Revokes while the data servers have no space for the buffered writes.

#include "client/client_fixture.h"

namespace capfs::sim {
namespace {

class FullServersTest : public ClientFixture {
 protected:
  void SetUp() override {
    ClientFixture::SetUp();
    save_file(get_writer(), "/file", "saved");
    set_data_disk_conditions({.capacity_bytes = 0});
    data = generate_bytes(100 * kKiB);
    handle = open_file(get_writer(), "/file", true);
    write_range(get_writer(), handle, 0, data);
  }

  void expect_data_after_space_returns() {
    set_data_disk_conditions({});
    get_world().advance_time(15s);
    EXPECT_OK(sync_file(get_writer(), handle));
    EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), data));
  }

  std::string data;
  FileHandle handle = 0;
};

using SynchronousAppendTest = ClientFixture;

TEST_F(SynchronousAppendTest, RefusedAppendHasNoEffect) {
  SimulatedClient& writer = get_writer();
  save_file(writer, "/file", "saved");
  const FileHandle handle = open_file(writer, "/file", true);
  const std::string record = generate_bytes(100 * kKiB);
  const auto append_record = [&] {
    return writer.run(writer.get_client().write({.handle = handle,
                                                 .data = Buffer::copy_from(record),
                                                 .is_append = true,
                                                 .is_synchronous = true}));
  };
  set_data_disk_conditions({.capacity_bytes = 0});
  EXPECT_ERROR(append_record(), ErrorCode::kNoSpace);
  set_data_disk_conditions({});
  get_world().advance_time(15s);
  EXPECT_OK(append_record());
  EXPECT_OK(sync_file(writer, handle));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), "saved" + record));
}

TEST_F(FullServersTest, ReaderWaitsForShortLackOfSpace) {
  const auto read = get_reader().start(get_reader().read_file("/file"));
  EXPECT_FALSE(get_world().run_until_complete(read, 1s));
  set_data_disk_conditions({});
  ASSERT_TRUE(get_world().run_until_complete(read));
  EXPECT_TRUE(has_content(read.get_result(), data));
}

TEST_F(FullServersTest, OtherClientsFailAndWriterKeepsItsDataForManyLeases) {
  SimulatedClient& reader = get_reader();
  EXPECT_ERROR(read_file(reader, "/file"), ErrorCode::kNoSpace);
  const FileHandle reader_handle = open_file(reader, "/file", true);
  EXPECT_ERROR(reader.run(reader.write_range(reader_handle, 0, "other")), ErrorCode::kNoSpace);
  cluster->find_leader_host()->crash_processes();
  EXPECT_ERROR(reader.run(reader.rename_path("/file", "/other")), ErrorCode::kNoSpace);
  EXPECT_ERROR(get_writer().run(get_writer().write_range(handle, 0, "more")), ErrorCode::kNoSpace);
  get_world().advance_time(5 * cluster->get_config().lease_duration);
  expect_data_after_space_returns();
}

TEST_F(FullServersTest, OtherClientRemovesClosedFileBehindRevokeOfReader) {
  SimulatedClient& writer = get_writer();
  writer.get_client().close(handle);
  EXPECT_ERROR(read_file(get_reader(), "/file"), ErrorCode::kNoSpace);
  EXPECT_OK(get_reader().run(get_reader().remove_path("/file")));
  EXPECT_ERROR(writer.run(writer.stat_path("/file")), ErrorCode::kNotFound);
  EXPECT_TRUE(get_world().run_until_complete(writer.start(writer.get_client().shut_down()), 10s));
}

TEST_F(FullServersTest, FileThatOtherClientRemovesKeepsItsDataWhileItIsOpen) {
  SimulatedClient& writer = get_writer();
  EXPECT_OK(get_reader().run(get_reader().remove_path("/file")));
  EXPECT_ERROR(writer.run(writer.stat_path("/file")), ErrorCode::kNotFound);
  set_data_disk_conditions({});
  get_world().advance_time(15s);
  EXPECT_OK(sync_file(writer, handle));
  EXPECT_TRUE(has_content(writer.run(writer.read_range(handle, 0, data.size())), data));
}

TEST_F(FullServersTest, OtherClientTruncatesFileBehindRevokeOfReader) {
  SimulatedClient& writer = get_writer();
  EXPECT_ERROR(read_file(get_reader(), "/file"), ErrorCode::kNoSpace);
  EXPECT_OK(get_reader().run(get_reader().truncate_path("/file", 0)));
  EXPECT_EQ(writer.run(writer.stat_path("/file")).value().size(), 0);
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), ""));
  EXPECT_OK(sync_file(writer, handle));
}

TEST_F(FullServersTest, TruncationByOtherClientFailsAPinnedHandle) {
  get_writer().get_client().pin_version(handle);
  EXPECT_OK(get_reader().run(get_reader().truncate_path("/file", 0)));
  // Until the writer has the reply to its commit, a read gets the kNoSpace of its flush.
  EXPECT_FALSE(get_writer().run(get_writer().read_range(handle, 0, 1)).has_value());
  get_world().advance_time(1s);
  EXPECT_ERROR(get_writer().run(get_writer().read_range(handle, 0, 1)), ErrorCode::kIoError);
}

TEST_F(FullServersTest, TruncationByOtherClientKeepsEarlierBufferedBytes) {
  data.resize(80 * kKiB);
  EXPECT_OK(get_reader().run(get_reader().truncate_path("/file", data.size())));
  for (SimulatedClient* client : {&get_reader(), &get_writer()}) {
    EXPECT_EQ(client->run(client->stat_path("/file")).value().size(), data.size());
  }
  expect_data_after_space_returns();
}

TEST_F(FullServersTest, WriterRemovesFileDuringRevoke) {
  SimulatedClient& writer = get_writer();
  writer.get_client().close(handle);
  const auto truncation = get_reader().start(get_reader().truncate_path("/file", 1));
  get_world().advance_time(1s);
  EXPECT_EQ(writer.run(writer.stat_path("/file")).value().size(), data.size());
  EXPECT_OK(writer.run(writer.remove_path("/file")));
  EXPECT_TRUE(get_world().run_until_complete(writer.start(writer.get_client().shut_down()), 10s));
}

TEST_F(FullServersTest, WriterTruncatesFileDuringRevoke) {
  const auto read = get_reader().start(get_reader().read_file("/file"));
  get_world().advance_time(1s);
  EXPECT_OK(get_writer().run(get_writer().truncate_path("/file", 0)));
  ASSERT_TRUE(get_world().run_until_complete(read));
  EXPECT_TRUE(has_content(read.get_result(), ""));
}

TEST_F(FullServersTest, RemovedFileKeepsItsDataWhileItIsOpenForReading) {
  SimulatedClient& writer = get_writer();
  const FileHandle read_handle = open_file(writer, "/file", false);
  writer.get_client().close(handle);
  ASSERT_OK(writer.run(writer.remove_path("/file")));
  get_world().advance_time(30s);
  EXPECT_TRUE(has_content(writer.run(writer.read_range(read_handle, 0, data.size())), data));
}

TEST_F(FullServersTest, RemovalFreesSpaceWhileAnOlderChunkIsUncommitted) {
  SimulatedClient& writer = get_writer();
  set_data_disk_conditions({.capacity_bytes = 16 * kMiB});
  get_world().advance_time(2s);
  data = generate_bytes(kMiB + (100 * kKiB));
  write_range(writer, handle, 0, data);
  save_file(writer, "/large", generate_bytes(8 * kMiB));
  set_data_disk_conditions({.capacity_bytes = 10 * kMiB});
  get_world().advance_time(1s);
  EXPECT_ERROR(sync_file(writer, handle), ErrorCode::kNoSpace);
  EXPECT_OK(writer.run(writer.remove_path("/large")));
  get_world().advance_time(10s);
  EXPECT_OK(sync_file(writer, handle));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), data));
}

TEST_F(FullServersTest, RemovedFileKeepsItsDataWhileAnotherClientHasItOpen) {
  SimulatedClient& writer = get_writer();
  SimulatedClient& reader = get_reader();
  set_data_disk_conditions({});
  get_world().advance_time(2s);
  const FileHandle read_handle = open_file(reader, "/file", false);
  set_data_disk_conditions({.capacity_bytes = 0});
  get_world().advance_time(2s);
  data = generate_bytes(data.size());
  write_range(writer, handle, 0, data);
  writer.get_client().close(handle);
  ASSERT_OK(writer.run(writer.remove_path("/file")));
  get_world().advance_time(30s);
  set_data_disk_conditions({});
  get_world().advance_time(2s);
  EXPECT_TRUE(has_content(reader.run(reader.read_range(read_handle, 0, data.size())), data));
}

TEST_F(FullServersTest, ShutdownWaitsForSpace) {
  const auto shutdown = get_writer().start(get_writer().get_client().shut_down());
  EXPECT_FALSE(get_world().run_until_complete(shutdown, 30s));
  set_data_disk_conditions({});
  ASSERT_TRUE(get_world().run_until_complete(shutdown));
  EXPECT_OK(shutdown.get_result());
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), data));
}

}  // namespace
}  // namespace capfs::sim
