#include "operations/operations_fixture.h"
#include "protocol/range_set.h"
#include "rpc/envelope.h"

namespace capfs::sim {
namespace {

class LeadershipFixture : public OperationsFixture {
 protected:
  static constexpr Duration kLeaseDuration = 10s;

  // Waits until the leaders are balanced, and each client has its sessions.
  void start_settled_cluster(ClusterOptions options) {
    start_administered_cluster(std::move(options));
    for (size_t index = 0; index < cluster->get_client_count(); ++index) {
      save_file(cluster->get_client(index), fmt::format("/file-{}", index), "saved");
    }
    get_world().advance_time(20s);
    leader_name = get_leader_name();
  }

  std::string get_leader_name() {
    const SimulatedHost* leader = cluster->find_leader_host();
    return leader != nullptr ? leader->get_name() : "";
  }
  std::vector<std::string> list_followers() {
    std::vector<std::string> names = cluster->list_metadata_hosts();
    std::erase(names, get_leader_name());
    return names;
  }
  uint64_t get_term() { return cluster->find_replica(0)->get_status().term(); }
  double count_evictions() { return cluster->sum_metadata_metric("capfs_shard_evictions_total"); }

  void expect_save_within(SimulatedClient& client, const std::string& path, Duration timeout) {
    const auto save = client.start(client.save_file(path, "changed"));
    ASSERT_TRUE(get_world().run_until_complete(save, timeout)) << "path=" << path;
    EXPECT_OK(save.get_result());
  }

  // Holds each `Message` between the metadata servers.
  template <typename Message>
  void hold_server_messages() {
    const auto is_message = [](const Frame& frame) {
      const Result<Envelope> envelope = parse_envelope(frame.header.get_view());
      return envelope && envelope->method_id == compute_method_id(Message().GetTypeName());
    };
    for (const std::string& source : cluster->list_metadata_hosts()) {
      for (const std::string& target : cluster->list_metadata_hosts()) {
        cluster->get_network().hold_frames(source, target, is_message);
      }
    }
  }

  std::string leader_name;
};

// Client 0 reaches every server except the root shard's leader.
class RelayTest : public LeadershipFixture {
 protected:
  void SetUp() override { start_settled_cluster({.client_count = 3, .shard_count = 3}); }

  void partition_writer() { cluster->get_network().partition_hosts({"client-0"}, {leader_name}); }
};

TEST_F(RelayTest, ClientThatReachesOnlyFollowersKeepsWorking) {
  partition_writer();
  expect_save_within(get_writer(), "/file-0", kLeaseDuration);
  for (int count = 0; count < 100; ++count) {
    expect_save_within(get_writer(), fmt::format("/new-{}", count), 1s);
    get_world().advance_time(1s);
  }
  hand_off_files(10);
  EXPECT_EQ(get_leader_name(), leader_name);
  EXPECT_EQ(count_evictions(), 0);
}

TEST_F(RelayTest, ReaderGetsTheBufferedWriteAtEachPhaseOfTheRenewals) {
  for (int count = 0; count < 8; ++count) {
    const std::string path = fmt::format("/buffered-{}", count);
    save_file(get_writer(), path, "old");
    const FileHandle handle = open_file(get_writer(), path, true);
    write_range(get_writer(), handle, 0, "new");
    partition_writer();
    EXPECT_TRUE(has_content(read_file(get_reader(), path), "new"));
    EXPECT_OK(sync_file(get_writer(), handle));
    cluster->get_network().heal_partitions();
    get_world().advance_time(90s + (count * 250ms));
  }
  EXPECT_EQ(count_evictions(), 0);
}

TEST_F(RelayTest, NewClientOpensItsSessionsThroughAFollower) {
  get_writer().get_process().crash();
  get_world().advance_time(2 * kLeaseDuration);
  partition_writer();
  expect_save_within(cluster->start_client(0), "/new", 3 * kLeaseDuration);
  hand_off_files(5);
  EXPECT_EQ(get_leader_name(), leader_name);
}

TEST_F(RelayTest, ClientLeavesItsRelayWhenItReachesTheLeaderAgain) {
  partition_writer();
  expect_save_within(get_writer(), "/file-0", kLeaseDuration);
  cluster->get_network().heal_partitions();
  get_world().advance_time(3 * kLeaseDuration);
  cluster->get_network().partition_hosts({"client-0"}, list_followers());
  expect_save_within(get_writer(), "/file-0", 100ms);
}

TEST_F(RelayTest, SessionSurvivesTheLossOfEachServer) {
  partition_writer();
  std::vector<std::string> names = list_followers();
  names.push_back(leader_name);
  for (const std::string& name : names) {
    get_world().advance_time(kLeaseDuration);
    get_world().get_host(name).cut_power();
    expect_save_within(get_writer(), "/file-0", kLeaseDuration);
    cluster->start_metadata_server(cluster->get_metadata_host_index(name));
  }
  EXPECT_EQ(count_evictions(), 0);
}

TEST_F(RelayTest, PausedClientIsEvictedAfterOneLease) {
  partition_writer();
  expect_save_within(get_writer(), "/file-0", kLeaseDuration);
  get_world().advance_time(2 * kLeaseDuration);
  get_writer().get_process().pause();
  expect_save_within(get_reader(), "/file-0", kLeaseDuration + 1s);
}

TEST_F(RelayTest, LockIsReleasedIfItsHolderGetsNoRelay) {
  const auto set_lock = [](SimulatedClient& client, FileHandle handle) {
    proto::FileLock lock;
    lock.set_type(proto::FileLock::EXCLUSIVE);
    lock.set_end(kUnboundedEnd);
    return client.run(client.get_client().set_lock({handle, lock, false, [] { return false; }}));
  };
  ASSERT_OK(set_lock(get_writer(), open_file(get_writer(), "/file-0", true)));
  const FileHandle handle = open_file(get_reader(), "/file-0", true);
  ASSERT_FALSE(set_lock(get_reader(), handle));
  hold_server_messages<proto::StartRelays>();
  partition_writer();
  get_world().advance_time(kLeaseDuration + 1s);
  EXPECT_GT(count_evictions(), 0);
  EXPECT_OK(set_lock(get_reader(), handle));
}

TEST_F(RelayTest, LeaderEnforcesTheCertificateOfARelayedClient) {
  get_writer().get_process().crash();
  get_world().advance_time(2 * kLeaseDuration);
  get_world().get_host("client-0").certificate.scope.is_read_only = true;
  partition_writer();
  SimulatedClient& client = cluster->start_client(0);
  EXPECT_TRUE(has_content(read_file(client, "/file-1"), "saved"));
  EXPECT_FALSE(client.run(client.save_file("/new", "new")));
  EXPECT_ERROR(read_file(get_reader(), "/new"), ErrorCode::kNotFound);
}

class ReplayTest : public LeadershipFixture {};

TEST_F(ReplayTest, ReplayingFollowersDoNotPermitTheLeaderToStop) {
  start_settled_cluster({});
  hand_off_files(100);
  const auto is_safe = [&] {
    return run(administrator->list_stop_hazards({leader_name})).value().empty();
  };
  ASSERT_TRUE(is_safe());
  const std::string name = list_followers().front();
  const size_t index = cluster->get_metadata_host_index(name);
  get_world().get_host(name).crash_processes();
  get_world().get_host(name).get_disk().set_conditions(
      {.store_miss_rate = 1, .store_miss_delay = 20ms});
  cluster->start_metadata_server(index);
  const uint64_t commit_index = cluster->find_replica(cluster->get_metadata_host_index(leader_name))
                                    ->get_status()
                                    .commit_index();
  const Duration start_time = get_world().get_time();
  while (!is_safe()) {
    ASSERT_LT(get_world().get_time(), start_time + 10min);
    get_world().advance_time(20ms);
  }
  EXPECT_GT(get_world().get_time(), start_time + 5s);
  EXPECT_GE(cluster->find_replica(index)->get_status().applied_index(), commit_index);
}

class SlowLeaderTest : public LeadershipFixture,
                       public testing::WithParamInterface<LinkConditions> {
 protected:
  void SetUp() override { start_settled_cluster({.metadata_server_count = 5, .shard_count = 2}); }

  // Applies to the frames that the servers send to other hosts.
  void set_conditions(const std::vector<std::string>& names,
                      const std::optional<LinkConditions>& conditions) {
    std::vector<std::string> destinations = cluster->list_metadata_hosts();
    destinations.insert(destinations.end(), {"client-0", "client-1"});
    for (const std::string& name : names) {
      for (const std::string& destination : destinations) {
        cluster->get_network().set_link_conditions(name, destination, conditions);
      }
    }
  }

  bool leads_any_shard(const std::string& name) {
    return std::ranges::any_of(std::array<ShardId, 2>{0, 1}, [&](ShardId shard_id) {
      const SimulatedHost* leader = cluster->find_leader_host(shard_id);
      return leader != nullptr && leader->get_name() == name;
    });
  }
};

TEST_P(SlowLeaderTest, ShardsLeaveTheServerUntilItHasRecovered) {
  set_conditions({leader_name}, GetParam());
  get_world().advance_time(10s);
  // Longer than the decline of the former leader.
  for (int count = 0; count < 700; ++count) {
    ASSERT_FALSE(leads_any_shard(leader_name)) << "count=" << count;
    get_world().advance_time(1s);
  }
  set_conditions({leader_name}, std::nullopt);
  get_world().advance_time(60s);
  EXPECT_EQ(get_leader_name(), leader_name);
  EXPECT_EQ(count_evictions(), 0);
}

TEST_P(SlowLeaderTest, SlowFollowerDoesNotMoveTheLeadership) {
  set_conditions({list_followers().front()}, GetParam());
  const uint64_t term = get_term();
  get_world().advance_time(60s);
  EXPECT_EQ(get_term(), term);
}

TEST_P(SlowLeaderTest, ServersThatAreAllSlowKeepTheirLeader) {
  LinkConditions conditions = GetParam();
  // Both directions add to a round trip.
  conditions.loss_rate /= 2;
  conditions.latency = {conditions.latency.minimum / 2, conditions.latency.maximum / 2};
  set_conditions(cluster->list_metadata_hosts(), conditions);
  const uint64_t term = get_term();
  get_world().advance_time(60s);
  EXPECT_EQ(get_term(), term);
}

// The second is the delay of TCP after 20% of the packets were lost.
INSTANTIATE_TEST_SUITE_P(Faults, SlowLeaderTest,
                         testing::Values(LinkConditions{.latency = {160ms, 200ms}},
                                         LinkConditions{.reordering_rate = 0.2,
                                                        .reordering_delay = {200ms, 250ms}},
                                         LinkConditions{.loss_rate = 0.2}));

class LeaseHandoverTest : public LeadershipFixture {
 protected:
  void SetUp() override { start_settled_cluster({.client_count = 3}); }

  void transfer_leadership() {
    const std::string name = get_leader_name();
    const Replica* leader = cluster->find_replica(cluster->get_metadata_host_index(name));
    run(const_cast<Replica*>(leader)->transfer_leadership());
    ASSERT_TRUE(get_world().run_until(
        [&] { return !get_leader_name().empty() && get_leader_name() != name; }));
  }
};

TEST_F(LeaseHandoverTest, TransfersDoNotExtendTheLeaseOfAPausedWriter) {
  write_range(get_writer(), open_file(get_writer(), "/file-0", true), 0, "dirty");
  get_writer().get_process().pause();
  const Duration pause_time = get_world().get_time();
  const auto truncation = get_reader().start(get_reader().truncate_path("/file-0", 0));
  for (const Duration delay : {6s, 1s}) {
    get_world().advance_time(delay);
    transfer_leadership();
  }
  ASSERT_TRUE(get_world().run_until_complete(truncation, 2 * kLeaseDuration));
  EXPECT_OK(truncation.get_result());
  EXPECT_GE(get_world().get_time() - pause_time, kLeaseDuration * 8 / 10);
  EXPECT_LE(get_world().get_time() - pause_time, kLeaseDuration + 1s);
}

// The ages of a term arrive after the writer has renewed with the next leader.
class LateLeaseAgesTest : public LeaseHandoverTest, public testing::WithParamInterface<bool> {};

TEST_P(LateLeaseAgesTest, AgeDoesNotShortenALaterLease) {
  const bool has_term_in_between = GetParam();
  SimulatedNetwork& network = cluster->get_network();
  const std::vector<std::string> hosts = cluster->list_metadata_hosts();
  hold_server_messages<proto::LeaseAges>();
  get_writer().get_process().pause();
  get_world().advance_time(7s);
  transfer_leadership();
  get_writer().get_process().resume();
  get_world().advance_time(3s);
  write_range(get_writer(), open_file(get_writer(), "/file-0", true), 0, "dirty");
  network.partition_hosts({"client-0"}, hosts);
  if (has_term_in_between) {
    // The first leader must not win, because it does not receive its own message.
    do {
      transfer_leadership();
    } while (get_leader_name() == leader_name);
  }
  for (const std::string& target : hosts) network.release_frames(leader_name, target);
  const auto truncation = get_reader().start(get_reader().truncate_path("/file-0", 0));
  ASSERT_TRUE(get_world().run_until_complete(truncation, 2 * kLeaseDuration));
  EXPECT_TRUE(get_writer().get_client().list_usable_bits().empty());
}

INSTANTIATE_TEST_SUITE_P(Terms, LateLeaseAgesTest, testing::Bool());

class OutdatedClientTest : public LeadershipFixture,
                           public testing::WithParamInterface<uint64_t> {};

// Of the servers in the client's file, only the leader still runs.
TEST_P(OutdatedClientTest, NewSessionSurvivesTheLossOfItsLeader) {
  start_settled_cluster({.seed = GetParam(), .metadata_replica_count = 3});
  const std::vector<std::string> drained_names = list_followers();
  for (int index = 0; index < 2; ++index) add_server(/*is_metadata_server=*/true);
  ASSERT_OK(drain_servers(drained_names));
  finish_changes();
  ASSERT_EQ(get_leader_name(), leader_name);
  get_writer().get_process().crash();
  get_world().advance_time(2 * kLeaseDuration);
  for (const std::string& name : drained_names) get_world().get_host(name).cut_power();
  SimulatedClient& client = cluster->start_client(0);
  ASSERT_OK(client.run(client.list_directory("/")));
  get_world().advance_time(100ms);
  get_world().get_host(leader_name).cut_power();
  expect_save_within(client, "/new", kLeaseDuration);
  EXPECT_EQ(client.get_metric("capfs_client_lost_sessions_total"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OutdatedClientTest, testing::Range(uint64_t{1}, uint64_t{7}));

class ReplacedServersTest : public LeadershipFixture {};

TEST_F(ReplacedServersTest, PausedProcessesFindTheNewMetadataServers) {
  start_settled_cluster({.client_count = 3, .metadata_replica_count = 3});
  const std::vector<std::string> old_names = cluster->list_metadata_hosts();
  for (const char* name : {"client-2", "data-2"}) get_world().get_host(name).pause_processes();
  // The reply to an earlier poll would have the next topology.
  get_world().advance_time(5s);
  for (int index = 0; index < 3; ++index) add_server(/*is_metadata_server=*/true);
  ASSERT_OK(drain_servers(old_names));
  get_world().advance_time(20s);
  ASSERT_OK(remove_servers(old_names));
  for (const std::string& name : old_names) get_world().get_host(name).cut_power();
  for (const char* name : {"client-2", "data-2"}) get_world().get_host(name).resume_processes();
  expect_save_within(cluster->get_client(2), "/new", 60s);
  hand_off_until([&] { return get_data_status().is_fully_replicated(); });
}

class LargeGroupTest : public LeadershipFixture {};

TEST_F(LargeGroupTest, RestartBeforeTheAddedReplicasHaveJoinedElectsALeader) {
  start_settled_cluster({.metadata_server_count = 1});
  for (int index = 0; index < 2; ++index) {
    add_server(/*is_metadata_server=*/true);
    get_world().get_host(cluster->list_metadata_hosts().back()).crash_processes();
  }
  Change request;
  request.mutable_set_shards()->set_replica_count(3);
  ASSERT_OK(run(administrator->change_topology(request)));
  get_world().advance_time(2s);
  // An added server needs the topology of the first one in order to start.
  for (size_t index = 0; index < 3; ++index) {
    cluster->start_metadata_server(index);
    get_world().advance_time(100ms);
  }
  expect_save_within(get_writer(), "/file-0", kLeaseDuration);
  finish_changes();
}

TEST_F(LargeGroupTest, TwoDeadVotersOfFiveAreReplacedAtOnce) {
  start_settled_cluster({.metadata_server_count = 5, .metadata_replica_count = 5});
  std::vector<std::string> dead_names = list_followers();
  dead_names.resize(2);
  for (const std::string& name : dead_names) get_world().get_host(name).cut_power();
  for (int index = 0; index < 2; ++index) add_server(/*is_metadata_server=*/true);
  ASSERT_OK(drain_servers(dead_names));
  finish_changes();
  expect_no_lost_session();
}

}  // namespace
}  // namespace capfs::sim
