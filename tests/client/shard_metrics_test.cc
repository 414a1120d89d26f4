#include "client/client_fixture.h"

namespace capfs::sim {
namespace {

class ShardMetricsTest : public ClientFixture {
 public:
  double get_revoke_wait() const {
    return cluster->sum_metadata_metric("capfs_shard_revoke_wait_seconds");
  }
  double get_oldest_revoke_age() const {
    return cluster->sum_metadata_metric("capfs_shard_oldest_revoke_age_seconds");
  }

  // The writer cannot flush, so its revoke stays outstanding.
  PendingTask<Result<std::string>> start_blocked_read() {
    const FileHandle handle = open_file(get_writer(), "/image", true);
    hold_chunks(get_writer());
    write_range(get_writer(), handle, 0, generate_bytes(3 * kMiB));
    return get_reader().start(get_reader().read_file("/image"));
  }
};

TEST_F(ShardMetricsTest, RevokeWaitLastsUntilTheAcknowledgement) {
  const auto read = start_blocked_read();
  get_world().advance_time(20s);
  EXPECT_NEAR(get_oldest_revoke_age(), 20, 1);
  EXPECT_NEAR(get_revoke_wait(), 0, 1);

  release_chunks(get_writer());
  ASSERT_TRUE(get_world().run_until_complete(read));
  get_world().advance_time(1s);
  EXPECT_EQ(get_oldest_revoke_age(), 0);
  EXPECT_NEAR(get_revoke_wait(), 21, 2);
}

TEST_F(ShardMetricsTest, RevokeWaitEndsWithTheEviction) {
  const auto read = start_blocked_read();
  get_writer().get_host().cut_power();
  ASSERT_TRUE(get_world().run_until_complete(read));
  get_world().advance_time(1s);
  EXPECT_EQ(get_oldest_revoke_age(), 0);
  EXPECT_NEAR(get_revoke_wait(), 9, 2);
}

TEST_F(ShardMetricsTest, NewLeaderTimesTheOutstandingRevoke) {
  const auto read = start_blocked_read();
  get_world().advance_time(2s);
  const double stale_age = get_oldest_revoke_age();  // The dead leader's gauge keeps it.
  cluster->find_leader_host()->cut_power();
  get_world().advance_time(20s);
  EXPECT_NEAR(get_oldest_revoke_age() - stale_age, 18, 3);
  EXPECT_FALSE(read.is_complete());
}

}  // namespace
}  // namespace capfs::sim
