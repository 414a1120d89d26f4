// The conclusions of `capfs status` about a large cluster.

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "cli/cluster_status.h"

namespace capfs {
namespace {

using testing::HasSubstr;

// 64 shards with a replica on each of 5 servers, and 100 data servers.
class StatusFormatTest : public testing::Test {
 protected:
  static constexpr uint32_t kReplicaCount = 5;

  void SetUp() override {
    ShardStatus shard;
    proto::GetReplicaStatusResponse replica;
    replica.set_role(proto::REPLICA_ROLE_FOLLOWER);
    replica.set_is_fully_replicated(true);
    for (uint32_t index = 0; index < kReplicaCount; ++index) {
      status.config.metadata_servers.push_back({.name = fmt::format("metadata-{}", index)});
      proto::ReplicaMemberStatus& member = *replica.add_members();
      member.set_server_index(index);
      member.set_replica_id(index);
      member.set_is_voter(true);
      member.set_is_caught_up(true);
    }
    for (uint32_t index = 0; index < kReplicaCount; ++index) {
      replica.set_replica_id(index);
      shard.replicas.emplace(index, replica);
    }
    shard.leader_index = 0;
    shard.statistics.emplace().set_inode_count(10);
    status.shards.assign(64, shard);

    proto::GetDataStatusResponse& data = status.data.emplace();
    data.set_is_writable(true);
    data.set_is_fully_replicated(true);
    data.set_tolerated_failure_count(2);
    while (data.servers_size() < 100) {
      proto::DataServerStatus& server = *data.add_servers();
      server.set_name(fmt::format("data-{}", data.servers_size() - 1));
      server.set_state(proto::DataServerStatus::STATE_UP);
    }
  }

  void disconnect_replica(ShardId shard_id, uint32_t server_index) {
    status.shards[shard_id].replicas.at(server_index) =
        make_error(ErrorCode::kUnavailable, "port={} is closed", shard_id);
  }
  nlohmann::json get_json() const { return nlohmann::json::parse(status.format_json()); }
  std::string get_short_text() const {
    const std::string text = status.format_text();
    EXPECT_LE(std::ranges::count(text, '\n'), 20) << text;
    return text;
  }

  ClusterStatus status;
};

TEST_F(StatusFormatTest, HealthyClusterStatesBothTolerances) {
  EXPECT_THAT(get_short_text(), HasSubstr("stays available through 2 more server failures."));
  EXPECT_THAT(get_short_text(), HasSubstr("survives the loss of 2 more disks."));
  EXPECT_EQ(get_json()["metadata"]["inode_count"], 640);
  EXPECT_THAT(status.format_text(/*is_verbose=*/true), HasSubstr("data-99"));
}

TEST_F(StatusFormatTest, FailedServersTakeOneLineAndTheWeakestShardDecides) {
  for (ShardId shard_id = 0; shard_id < 64; ++shard_id) disconnect_replica(shard_id, 4);
  status.data->set_is_fully_replicated(false);
  for (int index = 0; index < 30; ++index) status.data->mutable_servers(index)->clear_state();
  EXPECT_THAT(get_short_text(), HasSubstr("Shards 0-63: metadata-4 is unreachable"));
  EXPECT_THAT(get_short_text(), HasSubstr("data-7 and 22 more are down."));
  EXPECT_EQ(get_json()["metadata"]["tolerated_failure_count"], 1);
  disconnect_replica(9, 3);
  EXPECT_THAT(get_short_text(), HasSubstr("One more server failure can make a shard unavailable"));
  EXPECT_EQ(get_json()["metadata"]["tolerated_failure_count"], 0);
}

TEST_F(StatusFormatTest, MissingAnswersAreNotReportedAsAMissingLeader) {
  ShardStatus& shard = status.shards[3];
  shard.leader_index.reset();
  shard.statistics.reset();
  shard.replicas.at(0) = make_error(ErrorCode::kTimeout, "no reply");
  shard.replicas.at(1) = make_error(ErrorCode::kOverloaded, "backlog");
  EXPECT_THAT(get_short_text(), HasSubstr("in an unknown state"));
  EXPECT_THAT(get_short_text(), HasSubstr("Shard 3: metadata-0 did not answer"));
  EXPECT_THAT(get_short_text(), HasSubstr("Shard 3: metadata-1 is overloaded"));
  EXPECT_THAT(get_short_text(), testing::Not(HasSubstr("no leader")));
  EXPECT_EQ(get_json()["is_healthy"], false);
}

TEST_F(StatusFormatTest, MissingDataStatusIsNotReportedAsUnwritable) {
  status.data.reset();
  EXPECT_THAT(get_short_text(), HasSubstr("in an unknown state"));
  EXPECT_EQ(get_json()["is_healthy"], false);
}

TEST_F(StatusFormatTest, NamesOverloadedAndSilentLeaders) {
  status.shards[2].statistics->set_is_overloaded(true);
  status.shards[4].statistics.reset();
  status.shards[4].is_leader_silent = true;
  EXPECT_THAT(get_short_text(), HasSubstr("Shard 2 is overloaded"));
  EXPECT_THAT(get_short_text(), HasSubstr("Shard 4: the leader did not answer."));
  EXPECT_EQ(get_json()["shards"][2]["is_overloaded"], true);
}

TEST_F(StatusFormatTest, PartialCountIsNotPresentedAsTheTotal) {
  status.shards[0].statistics->set_incomplete_file_count(3);
  for (const ShardId shard_id : {5, 6, 9}) {
    status.shards[shard_id].leader_index.reset();
    status.shards[shard_id].statistics.reset();
  }
  EXPECT_THAT(get_short_text(), HasSubstr("Shards 5-6, 9 have no leader."));
  EXPECT_THAT(get_short_text(), HasSubstr("Incomplete files: at least 3."));
  EXPECT_THAT(get_short_text(),
              HasSubstr("Without shards 5-6, 9, which did not answer: 610 inodes"));
  const nlohmann::json json = get_json();
  EXPECT_TRUE(json["incomplete_file_count"].is_null());
  EXPECT_TRUE(json["metadata"]["inode_count"].is_null());
  EXPECT_EQ(json["metadata"]["is_available"], false);
  EXPECT_EQ(json["unanswered_shard_ids"], nlohmann::json({5, 6, 9}));
}

}  // namespace
}  // namespace capfs
