#include "client/access_fixture.h"
#include "protocol/shard.pb.h"

namespace capfs::sim {
namespace {

class FileUseTest : public AccessFixture {
 protected:
  void SetUp() override {
    ClusterOptions options;
    options.client_options.reports_uses = true;
    options.observe_command = [this](ShardId, const CommittedCommand& command) {
      proto::FileCommand parsed;
      ASSERT_TRUE(parsed.ParseFromString(std::string(command.bytes)));
      for (const proto::FileCommand::Step& step : parsed.steps()) {
        if (step.has_record_uses()) use_step_indices.insert(command.index);
      }
    };
    start_sharded_cluster(std::move(options));
    add_file("/1/file", 2);
    inode_id = get_inode_id("/1/file");
    ASSERT_OK(read_file(get_reader(), "/1/file"));
  }

  // As `capfs expire` sees it.
  Duration get_time_since_use() {
    RawCaller caller(*cluster, "administrator", {.role = Role::kAdministrator, .name = "expire"});
    proto::ReadInodesRequest request;
    request.add_inode_ids(inode_id);
    const auto reply = caller.call_shard<proto::ReadInodesResponse>(2, request).value();
    return Duration(get_reader().get_process().get_loop().get_wall_time_ns() -
                    reply.body.inodes(0).use_time_ns());
  }

  InodeId inode_id = 0;
  std::set<uint64_t> use_step_indices;
};

TEST_F(FileUseTest, CachedReadOfARecentFileCountsWithoutALogEntry) {
  get_world().advance_time(20s);
  EXPECT_GT(get_time_since_use(), 15s);
  ASSERT_OK(read_file(get_reader(), "/1/file"));
  get_world().advance_time(2s);
  EXPECT_LT(get_time_since_use(), 5s);
  EXPECT_TRUE(use_step_indices.empty());
}

TEST_F(FileUseTest, OpenFileAndLastReadBeforeAShutdownCount) {
  const FileHandle handle = open_file(get_reader(), "/1/file", false);
  get_world().advance_time(65s);
  EXPECT_LT(get_time_since_use(), 30s);
  get_world().advance_time(20s);
  ASSERT_OK(get_reader().run(get_reader().read_range(handle, 0, 1)));
  ASSERT_OK(get_reader().run(get_reader().get_client().shut_down()));
  EXPECT_LT(get_time_since_use(), 5s);
}

TEST_F(FileUseTest, ReadsOfAnOldFileTakeOneLogEntryAndSurviveTheLeader) {
  get_world().advance_time(2s);
  for (const std::string& name : cluster->list_metadata_hosts()) {
    get_world().get_host(name).get_clock().step_wall_clock(std::chrono::hours(2));
  }
  get_reader().get_host().get_clock().step_wall_clock(std::chrono::hours(2));
  for (int count = 0; count < 5; ++count) {
    ASSERT_OK(read_file(get_reader(), "/1/file"));
    get_world().advance_time(2s);
  }
  EXPECT_EQ(use_step_indices.size(), 1);
  cluster->find_leader_host(2)->crash_processes();
  get_world().advance_time(10s);
  EXPECT_LT(get_time_since_use(), 30s);
}

}  // namespace
}  // namespace capfs::sim
