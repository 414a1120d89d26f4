#include <sys/stat.h>

#include "client/client_fixture.h"

namespace capfs::sim {
namespace {

class BufferedAttributesTest : public ClientFixture {
 protected:
  void SetUp() override {
    start_cluster({});
    handle = open_file(get_writer(), "/file", true);
    write_range(get_writer(), handle, 0, "content");
    change.set_inode_id(get_writer().run(get_writer().resolve_path("/file")).value());
    change.set_mode(0600);
    change.mutable_access_time()->set_seconds(10);
    change.mutable_modification_time()->set_seconds(20);
  }

  // Returns the number of requests that the change took.
  double apply_change() {
    SimulatedClient& writer = get_writer();
    const double request_count = writer.get_metric("capfs_client_metadata_requests_total");
    reported = writer.run(writer.get_client().set_attributes(change)).value().attributes;
    return writer.get_metric("capfs_client_metadata_requests_total") - request_count;
  }
  void expect_reported_attributes(SimulatedClient& client) {
    const proto::Attributes attributes = client.run(client.stat_path("/file")).value();
    EXPECT_EQ(attributes.mode(), S_IFREG | change.mode());
    EXPECT_EQ(attributes.access_time().seconds(), 10);
    EXPECT_EQ(attributes.modification_time().seconds(), change.modification_time().seconds());
    EXPECT_EQ(attributes.change_time().SerializeAsString(),
              reported.change_time().SerializeAsString());
  }

  FileHandle handle = 0;
  proto::SetAttributesOperation change;
  proto::Attributes reported;
};

TEST_F(BufferedAttributesTest, ChangeToNewFileIsCommittedWithItsData) {
  EXPECT_EQ(apply_change(), 0);
  expect_reported_attributes(get_writer());
  ASSERT_OK(sync_file(get_writer(), handle));
  expect_reported_attributes(get_writer());
  get_writer().get_host().crash_processes();
  expect_reported_attributes(get_reader());
}

TEST_F(BufferedAttributesTest, OtherClientSeesChangeWithoutFlush) {
  EXPECT_EQ(apply_change(), 0);
  expect_reported_attributes(get_reader());
  EXPECT_EQ(get_writer().get_metric("capfs_client_write_revokes_total"), 0);
}

TEST_F(BufferedAttributesTest, LaterChangeWithRoundTripIsNotOverwritten) {
  EXPECT_EQ(apply_change(), 0);
  change.clear_access_time();
  change.set_mode(S_ISUID | 0700);
  change.mutable_modification_time()->set_seconds(30);
  EXPECT_EQ(apply_change(), 2);
  ASSERT_OK(sync_file(get_writer(), handle));
  expect_reported_attributes(get_reader());
}

TEST_F(BufferedAttributesTest, ChangeToSavedFileIsLoggedAtOnce) {
  ASSERT_OK(sync_file(get_writer(), handle));
  EXPECT_EQ(apply_change(), 1);
  get_writer().get_host().crash_processes();
  expect_reported_attributes(get_reader());
}

TEST_F(BufferedAttributesTest, RefusedChangeKeepsModificationTimeOfBufferedWrite) {
  SimulatedClient& writer = get_writer();
  apply_change();
  ASSERT_OK(sync_file(writer, handle));
  write_range(writer, handle, 0, "CONTENT");
  const proto::Attributes expected = writer.run(writer.stat_path("/file")).value();
  change.mutable_modification_time()->set_nanoseconds(1'000'000'000);
  ASSERT_FALSE(writer.run(writer.get_client().set_attributes(change)));
  ASSERT_OK(sync_file(writer, handle));
  for (SimulatedClient* client : {&writer, &get_reader()}) {
    const proto::Attributes attributes = client->run(client->stat_path("/file")).value();
    EXPECT_EQ(attributes.modification_time().SerializeAsString(),
              expected.modification_time().SerializeAsString());
  }
}

}  // namespace
}  // namespace capfs::sim
