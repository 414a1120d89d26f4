// The stores of the metadata servers wait for their disks, while Raft and the leases go on.

#include "client/client_fixture.h"

namespace capfs::sim {
namespace {

constexpr Duration kLeaseDuration = 10s;

class StoreStallTest : public ClientFixture {
 protected:
  void SetUp() override {
    start_cluster({.client_count = 3, .lease_duration = kLeaseDuration});
    save_file(get_writer(), "/cached", "content");
    ASSERT_OK(read_file(get_observer(), "/cached"));
    observed_handle = open_file(get_observer(), "/cached", false);
    get_world().advance_time(kLeaseDuration);
  }

  SimulatedClient& get_observer() { return cluster->get_client(2); }
  double sum_terms() { return cluster->sum_metadata_metric("capfs_replica_term"); }

  void set_store_conditions(const DiskConditions& conditions) {
    for (const std::string& name : cluster->list_metadata_hosts()) {
      get_world().get_host(name).get_disk().set_conditions(conditions);
    }
  }

  // A client whose lease has lapsed blocks even a read of cached bytes.
  void expect_valid_lease_for(Duration duration) {
    for (Duration time = 0s; time < duration; time += 100ms) {
      const auto read = get_observer().start(get_observer().read_range(observed_handle, 0, 7));
      get_world().advance_time(100ms);
      ASSERT_TRUE(read.is_complete()) << "the lease lapsed at time_ms=" << time / 1ms;
      ASSERT_TRUE(has_content(read.get_result(), "content"));
    }
  }

  void expect_no_eviction() {
    get_world().advance_time(2 * kLeaseDuration);
    for (size_t index = 0; index < 3; ++index) {
      EXPECT_EQ(cluster->find_file_state(index)->get_tables().totals.eviction_count(), 0);
    }
  }

  FileHandle observed_handle = 0;
};

// The parameter is the number of store accesses of a handoff that precede the stall.
class StalledHandoffTest : public StoreStallTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(EachAccess, StalledHandoffTest, testing::Range(0, 30, 2));

TEST_P(StalledHandoffTest, StallOfTwoLeasesCausesNoElectionLapseOrEviction) {
  const std::string content = generate_bytes(100 * kKiB);
  write_range(get_writer(), open_file(get_writer(), "/image", true), 0, content);
  const double initial_terms = sum_terms();

  set_store_conditions({.store_miss_rate = 1});
  const auto read = get_reader().start(get_reader().read_file("/image"));
  ASSERT_TRUE(get_world().run_until([&] {
    return cluster->sum_metadata_metric("capfs_replica_store_waits_total") >= GetParam();
  }));
  set_store_conditions({.store_miss_rate = 1, .store_miss_delay = (2 * kLeaseDuration) + 1s});
  expect_valid_lease_for(2 * kLeaseDuration);
  ASSERT_FALSE(read.is_complete());

  set_store_conditions({});
  ASSERT_TRUE(get_world().run_until_complete(read));
  EXPECT_TRUE(has_content(read.get_result(), content));
  expect_no_eviction();
  EXPECT_EQ(sum_terms(), initial_terms);
}

TEST_F(StoreStallTest, LeaderWhoseStoreHangsIsReplaced) {
  SimulatedHost* const leader = cluster->find_leader_host();
  leader->get_disk().set_conditions({.store_miss_rate = 1, .store_miss_delay = 1h});
  const auto save = get_writer().start(get_writer().save_file("/file", "content"));
  expect_valid_lease_for(40s);
  ASSERT_TRUE(save.is_complete());
  EXPECT_OK(save.get_result());
  expect_no_eviction();
  EXPECT_NE(cluster->find_leader_host(), leader);
}

TEST_F(StoreStallTest, EachStalledLeaderIsReplacedByAHealthyReplicaWithinALease) {
  for (int index = 0; index < 4; ++index) {
    SimulatedHost* const leader = cluster->find_leader_host();
    leader->get_disk().set_conditions({.store_miss_rate = 1, .store_miss_delay = 20s});
    const auto save =
        get_writer().start(get_writer().save_file(fmt::format("/file-{}", index), "content"));
    ASSERT_TRUE(get_world().run_until_complete(save, kLeaseDuration));
    EXPECT_OK(save.get_result());
    EXPECT_NE(cluster->find_leader_host(), leader);
    leader->get_disk().set_conditions({});
    expect_no_eviction();
  }
}

TEST_F(StoreStallTest, StoreErrorDuringACommandStopsOnlyThatReplicaUntilItEnds) {
  for (const DiskConditions& conditions :
       {DiskConditions{.read_error_rate = 1, .store_miss_rate = 1},
        DiskConditions{.capacity_bytes = 0, .store_miss_rate = 1}}) {
    SimulatedHost* const leader = cluster->find_leader_host();
    const size_t index = cluster->get_metadata_host_index(leader->get_name());
    leader->get_disk().set_conditions(conditions);
    const std::string content = generate_bytes(100);
    save_file(get_writer(), "/file", content);
    EXPECT_EQ(cluster->find_replica(index)->get_status().role(), proto::REPLICA_ROLE_FAILED);
    EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), content));

    leader->get_disk().set_conditions({});
    expect_no_eviction();
    EXPECT_EQ(cluster->find_file_state(index)->save(),
              cluster->find_file_state((index + 1) % 3)->save());
  }
}

}  // namespace
}  // namespace capfs::sim
