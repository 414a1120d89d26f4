#include "metadata/administration/client_administration.h"
#include "metadata/topology/creation_token.h"
#include "operations/operations_fixture.h"
#include "rpc/envelope.h"

namespace capfs::sim {
namespace {

using ReconfigurationTest = OperationsFixture;

TEST_F(ReconfigurationTest, ShardsAreAddedWithoutRestartsAlthoughALeaderCrashes) {
  start_administered_cluster({});
  hand_off_file();
  ASSERT_OK(set_shard_count(kShardCount));
  SimulatedHost* leader = cluster->find_leader_host();
  leader->crash_processes();
  hand_off_files(10);
  EXPECT_EQ(used_shard_ids.size(), 1);
  cluster->start_metadata_server(cluster->get_metadata_host_index(leader->get_name()));
  finish_changes();
  hand_off_until([&] { return used_shard_ids.size() == kShardCount; });
  check_shards();
  expect_no_lost_session();
  EXPECT_ERROR(set_shard_count(2), ErrorCode::kNotPermitted);
}

TEST_F(ReconfigurationTest, EveryMetadataServerIsReplacedUnderLoad) {
  start_administered_cluster({.shard_count = 3});
  hand_off_files(5);
  EXPECT_ERROR(drain_servers({"metadata-0"}), ErrorCode::kNotPermitted);
  for (int index = 0; index < 3; ++index) add_server(/*is_metadata_server=*/true);
  EXPECT_ERROR(remove_servers({"metadata-0"}), ErrorCode::kNotPermitted);
  ASSERT_OK(drain_servers({"metadata-0", "metadata-1", "metadata-2"}));
  EXPECT_ERROR(remove_servers({"metadata-0"}), ErrorCode::kNotPermitted);
  hand_off_files(3);
  cluster->start_metadata_server(4);
  finish_changes();
  ASSERT_OK(remove_servers({"metadata-0", "metadata-1"}));
  get_world().advance_time(1s);
  for (const char* name : {"metadata-0", "metadata-1"}) {
    SimulatedHost& host = get_world().get_host(name);
    EXPECT_EQ(host.get_disk().list_directory("").value(),
              (std::vector<std::string>{kCreationTokenName, "topology"}));
    host.cut_power();
  }

  // The one listed server that remains has no replica.
  cluster->start_data_server(0);
  expect_all_files(cluster->start_client(1));
  get_world().get_host("metadata-2").cut_power();
  hand_off_files(5);
  expect_no_lost_session();
}

TEST_F(ReconfigurationTest, RootShardMovesBeforeTheOldServersHavePolledTheTopology) {
  start_administered_cluster({});
  hand_off_file();
  const std::vector<std::string> old_hosts = cluster->list_metadata_hosts();
  const auto is_poll = [](const Frame& frame) {
    const Result<Envelope> envelope = parse_envelope(frame.header.get_view());
    return envelope && envelope->kind == EnvelopeKind::kRequest &&
           envelope->method_id == compute_method_id(proto::GetTopologyRequest().GetTypeName());
  };
  for (const std::string& source : old_hosts) {
    for (const std::string& target : old_hosts)
      cluster->get_network().hold_frames(source, target, is_poll);
  }
  for (int index = 0; index < 3; ++index) add_server(/*is_metadata_server=*/true);
  ASSERT_OK(drain_servers(old_hosts));
  ASSERT_TRUE(get_world().run_until([&] {
    const SimulatedHost* leader = cluster->find_leader_host();
    return leader != nullptr && std::ranges::count(old_hosts, leader->get_name()) == 0;
  }));
  for (const std::string& source : old_hosts) {
    for (const std::string& target : old_hosts)
      cluster->get_network().release_frames(source, target);
  }
  const auto save = get_writer().start(get_writer().save_file("/later", "later"));
  ASSERT_TRUE(get_world().run_until_complete(save, 10s));
  finish_changes();
  expect_no_lost_session();
}

TEST_F(ReconfigurationTest, DeadMetadataServerIsDrained) {
  start_administered_cluster(
      {.metadata_server_count = 4, .shard_count = 4, .metadata_replica_count = 3});
  hand_off_files(10);
  get_world().get_host("metadata-0").cut_power();
  ASSERT_OK(drain_servers({"metadata-0"}));
  finish_changes();
  ASSERT_OK(remove_servers({"metadata-0"}));
  get_world().get_host("metadata-1").cut_power();
  hand_off_files(10);
  expect_no_lost_session();
}

TEST_F(ReconfigurationTest, LargeClusterFormsWithBalancedLeaders) {
  start_administered_cluster(
      {.metadata_server_count = 20, .data_server_count = 30, .shard_count = 64});
  hand_off_files(20);
  get_world().advance_time(8s);
  std::map<const SimulatedHost*, int> leader_counts;
  for (ShardId shard_id = 0; shard_id < 64; ++shard_id)
    ++leader_counts[cluster->find_leader_host(shard_id)];
  EXPECT_EQ(leader_counts.size(), 20);
  for (const auto& [host, count] : leader_counts) EXPECT_TRUE(count == 3 || count == 4) << count;
}

TEST_F(ReconfigurationTest, NewDataServersTakeOverChunksAndRedundancyNeverDrops) {
  start_administered_cluster({});
  hand_off_files(200);
  const auto finish_with_full_redundancy = [&] {
    hand_off_until([&] {
      EXPECT_EQ(get_data_status().tolerated_failure_count(), 2);
      return has_finished_changes();
    });
  };
  EXPECT_ERROR(drain_servers({"data-0"}), ErrorCode::kNotPermitted);
  for (int index = 0; index < 3; ++index) add_server(/*is_metadata_server=*/false);
  finish_changes();
  get_world().advance_time(5s);
  // An even share is half of the files.
  for (const proto::GetDataStatusResponse status = get_data_status();
       const auto& server : status.servers()) {
    EXPECT_NEAR(server.chunk_count(), files.size() / 2.0, files.size() / 5.0) << server.name();
  }

  ASSERT_OK(drain_servers({"data-0", "data-1", "data-2"}));
  EXPECT_ERROR(remove_servers({"data-0"}), ErrorCode::kNotPermitted);
  finish_with_full_redundancy();
  ASSERT_OK(remove_servers({"data-0", "data-1", "data-2"}));
  for (const char* name : {"data-0", "data-1", "data-2"}) get_world().get_host(name).cut_power();
  EXPECT_TRUE(get_data_status().is_fully_replicated());
  EXPECT_EQ(get_data_status().servers_size(), 3);
  for (const char* name : {"data-3", "data-4"}) get_world().get_host(name).cut_power();
  expect_all_files(get_reader());
  expect_all_files(cluster->start_client(0));
}

TEST_F(ReconfigurationTest, DrainFinishesAlthoughNoDataServerReachesTheLeaderOfAShard) {
  start_administered_cluster({.data_server_count = 4, .shard_count = 3});
  hand_off_files(10);
  get_world().advance_time(10s);
  SimulatedHost* const leader = cluster->find_leader_host(1);
  ASSERT_NE(leader, cluster->find_leader_host(kRootShardId));
  cluster->get_network().partition_hosts({leader->get_name()}, cluster->list_data_hosts());
  ASSERT_OK(drain_servers({"data-0"}));
  finish_changes();
  expect_all_files(get_reader());
}

TEST_F(ReconfigurationTest, LeaderWithAnIntermittentDataNetworkDoesNotReturn) {
  start_administered_cluster({.shard_count = 2});
  get_world().advance_time(10s);
  const SimulatedHost* const preferred = cluster->find_leader_host();
  for (int round = 0; round < 10; ++round) {
    cluster->get_network().partition_hosts({preferred->get_name()}, cluster->list_data_hosts());
    for (int second = 0; second < 8; ++second) {
      get_world().advance_time(1s);
      ASSERT_TRUE(round == 0 || cluster->find_leader_host() != preferred) << "round=" << round;
    }
    cluster->get_network().heal_partitions();
    get_world().advance_time(2s);
  }
  get_world().advance_time(20s);
  EXPECT_EQ(cluster->find_leader_host(), preferred);
}

TEST_F(ReconfigurationTest, DrainWaitsForItsDestinationAndSurvivesTheLossOfItsSource) {
  start_administered_cluster({.data_server_count = 4});
  hand_off_files(50);
  get_world().get_host("data-3").cut_power();
  ASSERT_OK(drain_servers({"data-0"}));
  hand_off_files(5);
  get_world().advance_time(10s);
  EXPECT_FALSE(has_finished_changes());
  EXPECT_ERROR(remove_servers({"data-0"}), ErrorCode::kNotPermitted);
  cluster->start_data_server(3);
  hand_off_until(
      [&] { return get_data_status().servers(3).state() == proto::DataServerStatus::STATE_UP; });
  get_world().get_host("data-0").cut_power();
  finish_changes();
  ASSERT_OK(remove_servers({"data-0"}));
  for (const char* name : {"data-1", "data-2"}) get_world().get_host(name).cut_power();
  expect_all_files(get_reader());
}

TEST_F(ReconfigurationTest, LeavingVoterCountsUntilItIsReplaced) {
  start_administered_cluster({.shard_count = 3});
  ASSERT_TRUE(get_world().run_until([&] {
    return cluster->find_leader_host(1) != nullptr && cluster->find_leader_host(2) != nullptr;
  }));
  add_server(/*is_metadata_server=*/true);
  get_world().get_host("metadata-3").crash_processes();
  ASSERT_GT(run(administrator->get_progress()).value().moving_shard_count, 0);
  get_world().advance_time(10s);
  for (const char* name : {"metadata-0", "metadata-1", "metadata-2"}) {
    EXPECT_EQ(run(administrator->list_stop_hazards({name})).value(), std::vector<std::string>());
  }
}

TEST_F(ReconfigurationTest, RollingRestartWaitsUntilEachStopIsSafe) {
  start_administered_cluster({.shard_count = 3});
  const auto is_safe = [&](const std::vector<std::string>& names) {
    return run(administrator->list_stop_hazards(names)).value().empty();
  };
  hand_off_until([&] { return is_safe({"metadata-0", "data-0"}); });
  EXPECT_FALSE(is_safe({"metadata-0", "metadata-1"}));
  EXPECT_FALSE(is_safe({"data-0", "data-1"}));
  EXPECT_ERROR(run(administrator->list_stop_hazards({"other"})), ErrorCode::kNotFound);
  for (size_t index = 0; index < 3; ++index) {
    const std::vector names{fmt::format("metadata-{}", index), fmt::format("data-{}", index)};
    hand_off_until([&] { return is_safe(names); });
    for (const std::string& name : names) get_world().get_host(name).crash_processes();
    EXPECT_FALSE(is_safe({fmt::format("metadata-{}", (index + 1) % 3)}));
    EXPECT_FALSE(is_safe({fmt::format("data-{}", (index + 1) % 3)}));
    hand_off_files(3);
    cluster->start_metadata_server(index);
    cluster->start_data_server(index);
  }
  expect_no_lost_session();
}

class RemovedServerTest : public OperationsFixture {
 protected:
  void SetUp() override {
    start_administered_cluster({.metadata_server_count = 4,
                                .data_server_count = 4,
                                .shard_count = 4,
                                .metadata_replica_count = 3});
    hand_off_files(100);
  }

  void drain_and_remove_server(const std::string& name) {
    ASSERT_OK(drain_servers({name}));
    finish_changes();
    ASSERT_OK(remove_servers({name}));
  }

  void add_server_again(const std::string& name, uint16_t port) {
    Change request;
    request.mutable_add_server()->set_is_metadata_server(name.starts_with("metadata"));
    *request.mutable_add_server()->mutable_server() = encode_server({name, {name, port}, name});
    ASSERT_OK(run(administrator->change_topology(request)));
  }
};

TEST_F(RemovedServerTest, DataServerThatIsAddedAgainAtOnceGetsChunks) {
  drain_and_remove_server("data-0");
  get_world().get_host("data-0").crash_processes();
  add_server_again("data-0", cluster->get_config().data_servers[0].address.port);
  get_world().advance_time(10s);
  EXPECT_FALSE(has_finished_changes());
  cluster->start_data_server(0);
  get_world().advance_time(30s);
  EXPECT_TRUE(has_finished_changes());
  EXPECT_GT(get_data_status().servers(0).chunk_count(), files.size() / 2);
}

TEST_F(RemovedServerTest, RunningDataServerListensOnItsNewAddress) {
  drain_and_remove_server("data-0");
  add_server_again("data-0", /*port=*/9100);
  get_world().advance_time(30s);
  EXPECT_GT(get_data_status().servers(0).chunk_count(), files.size() / 2);
}

TEST_F(RemovedServerTest, RunningMetadataServerListensOnItsNewAddress) {
  for (const uint16_t port :
       {uint16_t{9100}, cluster->get_config().metadata_servers[0].address.port}) {
    drain_and_remove_server("metadata-0");
    get_world().advance_time(5s);
    add_server_again("metadata-0", port);
    get_world().advance_time(30s);
    ASSERT_TRUE(has_finished_changes()) << "port=" << port;
  }
}

TEST_F(RemovedServerTest, MetadataServerWithAnOldTopologyListensOnItsNewAddress) {
  Change request;
  request.mutable_set_shards()->set_replica_count(4);
  ASSERT_OK(run(administrator->change_topology(request)));
  finish_changes();
  get_world().get_host("metadata-0").crash_processes();
  request.mutable_set_shards()->set_replica_count(3);
  ASSERT_OK(run(administrator->change_topology(request)));
  drain_and_remove_server("metadata-0");
  add_server_again("metadata-0", /*port=*/9100);
  cluster->start_metadata_server(0);
  get_world().advance_time(60s);
  EXPECT_TRUE(has_finished_changes());
  expect_all_files(get_reader());
}

TEST_F(RemovedServerTest, MetadataServerStartsAlthoughItsOldAddressIsInUse) {
  drain_and_remove_server("metadata-0");
  SimulatedHost& host = get_world().get_host("metadata-0");
  host.crash_processes();
  add_server_again("metadata-0", /*port=*/9100);
  cluster->start_metadata_server(0);
  SimulatedProcess& other_process = host.start_process();
  RpcEndpoint other_endpoint(other_process.get_loop(), other_process.get_transport());
  EXPECT_OK(other_endpoint.listen(cluster->get_config().metadata_servers[0].address));
  get_world().advance_time(60s);
  EXPECT_TRUE(has_finished_changes());
  other_process.crash();
}

// The file lists only metadata-0, but the root shard has three replicas.
class OutdatedFileTest : public OperationsFixture {
 protected:
  void SetUp() override {
    start_administered_cluster({.metadata_server_count = 1});
    for (int index = 0; index < 2; ++index) add_server(/*is_metadata_server=*/true);
    Change request;
    request.mutable_set_shards()->set_replica_count(3);
    ASSERT_OK(run(administrator->change_topology(request)));
    finish_changes();
    hand_off_file();
    get_world().advance_time(5s);
  }

  void erase_first_server() {
    get_world().get_host("metadata-0").crash_processes();
    get_world().get_host("metadata-0").get_disk().erase_all();
    cluster->start_metadata_server(0);
  }
};

TEST_F(OutdatedFileTest, EmptyServerFindsItsClusterThroughTheDataServers) {
  const uint64_t incarnation = cluster->find_replica(0)->get_status().incarnation();
  erase_first_server();
  get_world().advance_time(10s);
  EXPECT_EQ(cluster->find_replica(0)->get_status().incarnation(), incarnation);
  expect_all_files(cluster->start_client(1));
}

TEST_F(OutdatedFileTest, SecondFileSystemOpensAndEndsNoSession) {
  const uint64_t incarnation = cluster->find_replica(0)->get_status().incarnation();
  for (const std::string& name : cluster->list_metadata_hosts()) {
    get_world().get_host(name).crash_processes();
  }
  erase_first_server();
  cluster->start_client(1);
  const auto save = get_reader().start(get_reader().save_file("/lost", "lost"));
  EXPECT_FALSE(get_world().run_until_complete(save, 20s));
  ASSERT_NE(cluster->find_replica(0)->get_status().incarnation(), incarnation);

  for (size_t index = 1; index < 3; ++index) cluster->start_metadata_server(index);
  get_world().advance_time(1s);
  erase_first_server();
  get_world().advance_time(10s);
  EXPECT_EQ(get_writer().get_metric("capfs_client_lost_sessions_total"), 0);
}

TEST_F(OutdatedFileTest, ClusterOfEmptyDisksOpensNoSessionWithoutCreationToken) {
  for (const std::string& name : cluster->list_metadata_hosts()) {
    get_world().get_host(name).crash_processes();
  }
  for (size_t index = 0; index < cluster->get_config().data_servers.size(); ++index) {
    SimulatedHost& host = get_world().get_host(cluster->get_config().data_servers[index].name);
    host.crash_processes();
    host.get_disk().erase_all();
    cluster->start_data_server(index);
  }
  erase_first_server();
  cluster->start_client(1);
  const auto save = get_reader().start(get_reader().save_file("/new", "new"));
  EXPECT_FALSE(get_world().run_until_complete(save, 20s));

  ASSERT_OK(store_creation_token(get_world().get_host("metadata-0").get_disk()));
  EXPECT_TRUE(get_world().run_until_complete(save, 20s));
}

class UnreachableLeaderTest : public OperationsFixture {
 protected:
  void SetUp() override {
    start_administered_cluster({.client_count = 3, .shard_count = 3});
    for (size_t index = 0; index < 3; ++index) {
      save_file(cluster->get_client(index), fmt::format("/file-{}", index), "saved");
    }
    get_world().advance_time(20s);
    leader_name = cluster->find_leader_host()->get_name();
  }

  void cut_off_client(size_t index) {
    cluster->get_network().partition_hosts({cluster->get_client(index).get_host().get_name()},
                                           {leader_name});
  }

  std::string leader_name;
};

TEST_F(UnreachableLeaderTest, LeaderThatNoClientReachesHandsOverAndDoesNotReturn) {
  for (size_t index = 0; index < 3; ++index) cut_off_client(index);
  get_world().advance_time(cluster->get_config().lease_duration);
  for (int count = 0; count < 60; ++count) {
    ASSERT_NE(cluster->find_leader_host(), nullptr);
    ASSERT_NE(cluster->find_leader_host()->get_name(), leader_name);
    get_world().advance_time(1s);
  }
  save_file(get_writer(), "/file-0", "changed");
  EXPECT_EQ(cluster->sum_metadata_metric("capfs_shard_evictions_total"), 0);
}

TEST_F(UnreachableLeaderTest, EachLeaderHandsOverIfTheClientsLoseOneServerAfterAnother) {
  for (int count = 0; count < 5; ++count) {
    leader_name = cluster->find_leader_host()->get_name();
    for (size_t index = 0; index < 3; ++index) cut_off_client(index);
    get_world().advance_time(cluster->get_config().lease_duration);
    ASSERT_NE(cluster->find_leader_host(), nullptr);
    ASSERT_NE(cluster->find_leader_host()->get_name(), leader_name) << "count=" << count;
    save_file(get_writer(), "/file-0", "changed");
    cluster->get_network().heal_partitions();
    get_world().advance_time(cluster->get_config().lease_duration);
  }
  EXPECT_EQ(cluster->sum_metadata_metric("capfs_shard_evictions_total"), 0);
}

TEST_F(UnreachableLeaderTest, LeadershipStopsMovingIfEachClientReachesAnotherServer) {
  const std::vector<std::string> hosts = cluster->list_metadata_hosts();
  for (size_t index = 0; index < 3; ++index) {
    cluster->get_network().partition_hosts({cluster->get_client(index).get_host().get_name()},
                                           {hosts[(index + 1) % 3], hosts[(index + 2) % 3]});
  }
  get_world().advance_time(60s);
  const uint64_t term = cluster->find_replica(0)->get_status().term();
  get_world().advance_time(60s);
  EXPECT_EQ(cluster->find_replica(0)->get_status().term(), term);
}

TEST_F(UnreachableLeaderTest, OneClientKeepsItsSessionUntilItBlocksAnother) {
  cut_off_client(2);
  get_world().advance_time(60s);
  EXPECT_EQ(cluster->find_leader_host()->get_name(), leader_name);
  EXPECT_EQ(cluster->sum_metadata_metric("capfs_shard_evictions_total"), 0);
  const auto save = get_writer().start(get_writer().save_file("/file-2", "changed"));
  ASSERT_TRUE(get_world().run_until_complete(save, cluster->get_config().lease_duration));
  EXPECT_OK(save.get_result());
}

TEST_F(UnreachableLeaderTest, LeaderHandsOverForClientsThatHaveNoSessionYet) {
  for (size_t index = 0; index < 3; ++index) cluster->get_client(index).get_process().crash();
  get_world().advance_time(2 * cluster->get_config().lease_duration);
  cut_off_client(0);
  SimulatedClient& client = cluster->start_client(0);
  const auto save = client.start(client.save_file("/new", "new"));
  ASSERT_TRUE(get_world().run_until_complete(save, 3 * cluster->get_config().lease_duration));
  EXPECT_OK(save.get_result());
}

using ClientEvictionTest = OperationsFixture;

TEST_F(ClientEvictionTest, CapabilitiesPassOnOnlyAfterTheLeaseHasEnded) {
  start_administered_cluster({.lease_duration = 4s});
  save_file(get_writer(), "/file", "saved");
  const FileHandle handle = open_file(get_writer(), "/file", true);
  write_range(get_writer(), handle, 0, "dirty");
  ASSERT_OK(get_reader().run(get_reader().list_directory("/")));
  ASSERT_EQ(run(list_clients(&*administrator)).value().size(), 2);
  EXPECT_ERROR(run(evict_client(&*administrator, "other")), ErrorCode::kNotFound);

  const auto eviction = start(evict_client(&*administrator, "client-0"));
  get_world().advance_time(100ms);
  const auto truncation = get_reader().start(get_reader().truncate_path("/file", 0));
  while (!truncation.is_complete()) {
    get_world().advance_time(1ms);
    ASSERT_LT(get_world().get_time(), 60s);
  }
  EXPECT_TRUE(get_writer().get_client().list_usable_bits().empty());
  EXPECT_GT(get_writer().get_kernel_cache().shard_invalidation_count, 0);
  ASSERT_TRUE(get_world().run_until_complete(eviction, 10s));
  EXPECT_EQ(eviction.get_result().value(), 1);
  EXPECT_ERROR(sync_file(get_writer(), handle), ErrorCode::kLostWrite);
  hand_off_file();
}

TEST_F(ClientEvictionTest, EvictionOutlastsAChangeOfLeader) {
  start_administered_cluster({.lease_duration = 4s});
  hand_off_file();
  const auto eviction = start(evict_client(&*administrator, "client-0"));
  get_world().advance_time(1s);
  cluster->find_leader_host()->crash_processes();
  ASSERT_TRUE(get_world().run_until_complete(eviction, 30s));
  ASSERT_OK(eviction.get_result());
  hand_off_file();
  EXPECT_EQ(get_writer().get_metric("capfs_client_lost_sessions_total"), 1);
  EXPECT_EQ(get_reader().get_metric("capfs_client_lost_sessions_total"), 0);
}

}  // namespace
}  // namespace capfs::sim
