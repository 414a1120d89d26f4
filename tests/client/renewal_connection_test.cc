#include "client/client_fixture.h"
#include "protocol/limits.h"

namespace capfs::sim {
namespace {

constexpr uint64_t kInlineBlockSize = 8 * kKiB;
constexpr uint64_t kInlineBlockCount = 64;
// All blocks need 64 s, or more than six leases.
constexpr uint64_t kBytesPerSecond = 8 * kKiB;

class RenewalConnectionTest : public ClientFixture {
 protected:
  void SetUp() override { start_cluster({.client_options = {.write_back_delay = 1h}}); }

  // The blocks form one commit, and one page of extents.
  FileHandle write_inline_blocks() {
    const FileHandle handle = open_file(get_writer(), "/image", true);
    for (uint64_t index = 0; index < kInlineBlockCount; ++index) {
      write_range(get_writer(), handle, index * kSegmentSize, generate_bytes(kInlineBlockSize));
    }
    return handle;
  }

  void limit_rate(SimulatedClient& client) {
    cluster->get_network().set_host_rate(client.get_host().get_name(), kBytesPerSecond);
  }

  // The timeout does not suffice for a second attempt of the transfer.
  template <typename T>
  void expect_success(const PendingTask<T>& task) {
    ASSERT_TRUE(get_world().run_until_complete(task, 90s));
    EXPECT_OK(task.get_result());
  }

  static void expect_unbroken_lease(SimulatedClient& client) {
    EXPECT_EQ(client.get_metric("capfs_client_lease_lapses_total"), 0);
    EXPECT_EQ(client.get_metric("capfs_client_lost_sessions_total"), 0);
  }
};

TEST_F(RenewalConnectionTest, LeaseOutlastsASlowCommit) {
  const FileHandle handle = write_inline_blocks();
  limit_rate(get_writer());
  expect_success(get_reader().start(get_reader().open_path("/image", /*is_writable=*/true)));
  expect_success(get_writer().start(get_writer().get_client().sync(handle)));
  expect_unbroken_lease(get_writer());
}

TEST_F(RenewalConnectionTest, AcknowledgementBehindASlowCommitCountsAsProgress) {
  save_file(get_reader(), "/file", "old");
  EXPECT_TRUE(has_content(read_file(get_writer(), "/file"), "old"));
  const FileHandle handle = write_inline_blocks();
  limit_rate(get_writer());
  const auto sync = get_writer().start(get_writer().get_client().sync(handle));
  get_world().advance_time(1s);
  expect_success(get_reader().start(get_reader().save_file("/file", "new")));
  expect_success(sync);
  expect_unbroken_lease(get_writer());
}

TEST_F(RenewalConnectionTest, RevokeBehindASlowReplyCountsAsProgress) {
  save_file(get_writer(), "/file", "old");
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), "old"));
  ASSERT_OK(sync_file(get_writer(), write_inline_blocks()));
  // A limit at the receiver would let the revoke overtake the reply.
  cluster->get_network().set_host_rate(cluster->find_leader_host()->get_name(), kBytesPerSecond);
  const auto read = get_reader().start(get_reader().read_file("/image"));
  get_world().advance_time(1s);
  expect_success(get_writer().start(get_writer().save_file("/file", "new")));
  expect_success(read);
  expect_unbroken_lease(get_reader());
}

TEST_F(RenewalConnectionTest, SlowLeaderGetsNoSecondConnectionFromAnIdleClient) {
  save_file(get_writer(), "/file", "content");
  get_world().advance_time(30s);
  const std::string leader = cluster->find_leader_host()->get_name();
  cluster->get_network().hold_frames(leader, "client-0");
  get_world().advance_time(6s);
  EXPECT_EQ(cluster->get_network().count_connections("client-0", leader), 1);
}

}  // namespace
}  // namespace capfs::sim
