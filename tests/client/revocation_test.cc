#include "client/access_fixture.h"
#include "protocol/data.pb.h"
#include "protocol/peer.pb.h"
#include "protocol/shard.pb.h"
#include "rpc/revocation_list.h"

namespace capfs::sim {
namespace {

constexpr ErrorCode kDenied = ErrorCode::kPermissionDenied;

class RevocationTest : public AccessFixture {
 protected:
  Result<void> revoke_certificates(const std::string& name, uint64_t minimum_serial = kAllSerials) {
    RawCaller administrator(*cluster, "administrator", {.role = Role::kAdministrator});
    proto::AddRevocationRequest request;
    request.mutable_revocation()->set_name(name);
    request.mutable_revocation()->set_minimum_serial(minimum_serial);
    CAPFS_RETURN_IF_ERROR(
        administrator.call_shard<proto::AddRevocationResponse>(kRootShardId, request));
    get_world().advance_time(3s);
    return {};
  }

  // Returns the number of shards and data servers that refuse a new connection of `identity`.
  size_t count_refusals(const PeerIdentity& identity) {
    RawCaller caller(*cluster, "caller", identity);
    size_t count = count_data_refusals(caller);
    for (ShardId shard_id = 0; shard_id < kShardCount; ++shard_id) {
      count += has_error(caller.call_shard<proto::GetShardStatisticsResponse>(
                             shard_id, proto::GetShardStatisticsRequest()),
                         kDenied);
    }
    return count;
  }
  size_t count_data_refusals(RawCaller& caller) {
    size_t count = 0;
    for (size_t index = 0; index < kDataServerCount; ++index) {
      count += has_error(caller.call_server<proto::PingDataServerResponse>(
                             get_data_address(index), proto::PingDataServerRequest()),
                         kDenied);
    }
    return count;
  }
  void cut_power(const std::vector<std::string>& host_names) {
    for (const std::string& name : host_names) get_world().get_host(name).cut_power();
  }

  static constexpr size_t kDataServerCount = 3;
  static constexpr size_t kEndpointCount = kShardCount + kDataServerCount;
};

TEST_F(RevocationTest, EndsTheSessionsAndFailsTheOperationsOfTheHolder) {
  SimulatedClient& revoked = get_reader();
  save_file(get_writer(), "/2/large", generate_bytes(3 * kMiB));
  const FileHandle read_handle = open_file(revoked, "/2/large", false);
  const FileHandle write_handle = open_file(revoked, "/1/file", true);
  ASSERT_OK(revoke_certificates("client-1"));
  auto pending_read = revoked.start(revoked.read_range(read_handle, 0, kMiB));
  auto pending_save = revoked.start(revoked.save_file("/1/file", generate_bytes(2 * kMiB)));

  // This needs the bits that the revoked session had.
  EXPECT_OK(get_writer().run(get_writer().truncate_path("/1/file", 0)));
  get_world().advance_time(20s);
  ASSERT_TRUE(pending_read.is_complete() && pending_save.is_complete());
  EXPECT_ERROR(pending_read.get_result(), kDenied);
  EXPECT_FALSE(pending_save.get_result());
  EXPECT_FALSE(sync_file(revoked, write_handle));
  EXPECT_ERROR(read_file(revoked, "/2/large"), kDenied);
  EXPECT_ERROR(revoked.run(revoked.get_client().get_space()), kDenied);
  for (const files::FileState* state : find_idle_states()) {
    for (const auto& [session_id, session] : state->get_tables().sessions.get_sessions()) {
      EXPECT_NE(session.identity.peer_name(), "client-1");
    }
  }
  EXPECT_TRUE(has_content(read_file(get_writer(), "/1/file"), ""));
}

TEST_F(RevocationTest, SurvivesPowerLossAndIsEnforcedWithoutTheRootShard) {
  EXPECT_EQ(count_refusals({.name = "lost"}), 0);
  ASSERT_OK(revoke_certificates("lost"));
  EXPECT_EQ(count_refusals({.name = "lost"}), kEndpointCount);

  cut_power(cluster->list_metadata_hosts());
  cut_power(cluster->list_data_hosts());
  for (size_t index = 0; index < kDataServerCount; ++index) cluster->start_data_server(index);
  {
    RawCaller caller(*cluster, "caller", {.name = "lost"});
    EXPECT_EQ(count_data_refusals(caller), kDataServerCount);
  }
  for (size_t index = 0; index < 3; ++index) cluster->start_metadata_server(index);
  get_world().advance_time(20s);
  EXPECT_EQ(count_refusals({.name = "lost"}), kEndpointCount);
  EXPECT_EQ(count_refusals({.name = "other"}), 0);
}

TEST_F(RevocationTest, SurvivesSnapshotsAndReachesAServerThatWasDown) {
  ClusterOptions options;
  options.replica_options.snapshot_threshold_bytes = 4 * kKiB;
  start_sharded_cluster(options);
  cut_power({"data-2"});
  ASSERT_OK(revoke_certificates("lost"));
  for (int index = 0; index < 400; ++index) {
    save_file(get_writer(), fmt::format("/{}/{}", 1 + (index % 3), index), "content");
    save_file(get_writer(), fmt::format("/file-{}", index), "content");
  }
  for (size_t index = 0; index < 3; ++index) cluster->start_metadata_server(index);
  cluster->start_data_server(2);
  get_world().advance_time(20s);
  EXPECT_GT(cluster->find_replica(0)->get_status().snapshot_index(), 0);
  EXPECT_EQ(count_refusals({.name = "lost"}), kEndpointCount);
}

TEST_F(RevocationTest, ReachesWorkersThatServePeers) {
  save_file(get_writer(), "/large", generate_bytes(8 * kMiB));
  ASSERT_OK(read_file(get_reader(), "/large"));
  const auto call_peer = [&](const std::string& name) {
    RawCaller caller(*cluster, name, {});
    return caller.call_peer<proto::ReadPeerChunkResponse>({"client-1", 7300},
                                                          proto::ReadPeerChunkRequest());
  };
  ASSERT_OK(revoke_certificates("lost"));
  EXPECT_ERROR(call_peer("lost"), kDenied);
  EXPECT_ERROR(call_peer("other"), ErrorCode::kNotFound);
}

TEST_F(RevocationTest, RenewedCertificateOutlivesItsPredecessors) {
  ASSERT_OK(revoke_certificates("renewed", 5));
  ASSERT_OK(revoke_certificates("renewed", 3));
  EXPECT_EQ(count_refusals({.name = "renewed", .serial = 4}), kEndpointCount);
  EXPECT_EQ(count_refusals({.name = "renewed", .serial = 5}), 0);
}

TEST_F(RevocationTest, AdministratorCannotRevokeItsOwnCertificate) {
  EXPECT_ERROR(revoke_certificates("administrator"), ErrorCode::kInvalidArgument);
}

TEST_F(RevocationTest, ExpiryClosesOpenConnections) {
  const int64_t now_ns = get_writer().get_process().get_loop().get_wall_time_ns();
  RawCaller caller(*cluster, "caller", {.expiry_time_ns = now_ns + (60s / 1ns)});
  const auto ping_server = [&] {
    return caller.call_server<proto::PingDataServerResponse>(get_data_address(0),
                                                             proto::PingDataServerRequest());
  };
  EXPECT_OK(ping_server());
  get_world().advance_time(61s);
  EXPECT_ERROR(ping_server(), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace capfs::sim
