#include "client/client_fixture.h"

namespace capfs::sim {
namespace {

// The reader has a session, and has not looked up "/file".
class SessionTest : public ClientFixture {
 protected:
  void SetUp() override {
    start_cluster({});
    save_file(get_writer(), "/file", "content");
    ASSERT_OK(get_reader().run(get_reader().stat_path("/")));
    get_world().advance_time(20s);
    leader_name = cluster->find_leader_host()->get_name();
    reader_name = get_reader().get_host().get_name();
  }

  double count_renewals() { return get_reader().get_metric("capfs_client_renewals_total"); }
  double count_attachments() { return get_reader().get_metric("capfs_client_attachments_total"); }

  std::string leader_name;
  std::string reader_name;
};

TEST_F(SessionTest, SlowLeaderGetsNoRequestTwiceAndFewExtraRenewals) {
  const LinkConditions slow_link{.latency = {1s, 1s}};
  cluster->get_network().set_link_conditions(reader_name, leader_name, slow_link);
  cluster->get_network().set_link_conditions(leader_name, reader_name, slow_link);
  const double initial_renewal_count = count_renewals();
  const double initial_attachment_count = count_attachments();
  const Duration start_time = get_world().get_time();
  for (int index = 0; index < 10; ++index) save_file(get_reader(), fmt::format("/{}", index), "x");

  EXPECT_EQ(count_attachments(), initial_attachment_count);
  EXPECT_EQ(cluster->sum_metadata_metric("capfs_shard_dropped_requests_total"), 0);
  const int64_t regular_count = (get_world().get_time() - start_time) / 2s;
  EXPECT_GE(count_renewals() - initial_renewal_count, regular_count);
  EXPECT_LE(count_renewals() - initial_renewal_count, regular_count + 20);
  EXPECT_EQ(get_reader().get_metric("capfs_client_lease_lapses_total"), 0);
}

TEST_F(SessionTest, ClientThatLacksProcessorTimeKeepsItsLease) {
  constexpr int kFileCount = 1500;
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_OK(get_writer().run(get_writer().create_path(fmt::format("/{}", index), S_IFDIR)));
  }
  get_world().advance_time(5s);
  // It handles about 40 lookups per second, and gets 200.
  cluster->get_network().set_host_costs(reader_name, {.packet_time = 2ms, .message_time = 20ms});
  std::vector<PendingTask<Result<InodeId>>> lookups;
  for (int index = 0; index < kFileCount; ++index) {
    lookups.push_back(get_reader().start(get_reader().resolve_path(fmt::format("/{}", index))));
    get_world().advance_time(5ms);
  }
  for (const auto& lookup : lookups) {
    ASSERT_TRUE(get_world().run_until_complete(lookup));
    ASSERT_OK(lookup.get_result());
  }
  EXPECT_EQ(get_reader().get_metric("capfs_client_lease_lapses_total"), 0);
}

TEST_F(SessionTest, ConcurrentLookupsOfOneNameShareARequest) {
  const double initial_count = get_reader().get_metric("capfs_client_metadata_requests_total");
  const auto lookup = get_reader().start(get_reader().resolve_path("/file"));
  const Result<InodeId> inode_id = get_reader().run(get_reader().resolve_path("/file"));
  ASSERT_TRUE(get_world().run_until_complete(lookup));
  EXPECT_EQ(inode_id.value(), lookup.get_result().value());
  EXPECT_EQ(get_reader().get_metric("capfs_client_metadata_requests_total"), initial_count + 1);
}

TEST_F(SessionTest, ClientBacksOffWhileNoReplicaRuns) {
  for (const std::string& host : cluster->list_metadata_hosts()) {
    get_world().get_host(host).crash_processes();
  }
  const double initial_renewal_count = count_renewals();
  get_world().advance_time(60s);
  // At most two rounds of three calls per second.
  EXPECT_LE(count_renewals() - initial_renewal_count, 60 * 2 * 3);
  for (size_t index = 0; index < 3; ++index) cluster->start_metadata_server(index);
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), "content"));
  EXPECT_EQ(get_reader().get_metric("capfs_client_lost_sessions_total"), 0);
}

class LostMessageTest : public SessionTest, public testing::WithParamInterface<bool> {};

TEST_P(LostMessageTest, CausesOneResendWithinASecond) {
  const bool is_request_lost = GetParam();
  const double initial_attachment_count = count_attachments();
  cluster->get_network().block_link(is_request_lost ? reader_name : leader_name,
                                    is_request_lost ? leader_name : reader_name);
  const auto lookup = get_reader().get_process().start_task(get_reader().stat_path("/file"));
  get_world().advance_time(100ms);
  EXPECT_FALSE(lookup.is_complete());
  cluster->get_network().heal_partitions();
  get_world().advance_time(900ms);
  ASSERT_TRUE(lookup.is_complete());
  EXPECT_OK(lookup.get_result());
  EXPECT_EQ(count_attachments(), initial_attachment_count + 1);
}

INSTANTIATE_TEST_SUITE_P(ReplyOrRequest, LostMessageTest, testing::Bool());

}  // namespace
}  // namespace capfs::sim
