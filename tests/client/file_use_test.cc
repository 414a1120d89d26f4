#include "client/access_fixture.h"
#include "protocol/file_time.h"
#include "protocol/file_use.pb.h"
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

  // The time since the file's last possible use, after a collection.
  Duration get_idle_time(InodeId file_id) {
    RawCaller caller(*cluster, fmt::format("expire-{}", ++caller_count),
                     {.role = Role::kAdministrator, .name = "expire"});
    proto::CollectUsesRequest collection;
    for (bool is_complete = false; !is_complete;) {
      auto result = caller.call_shard<proto::CollectUsesResponse>(2, collection);
      // Like `capfs expire`, because the leadership may move to the preferred server meanwhile.
      if (has_error(result, ErrorCode::kNotLeader)) {
        get_world().advance_time(100ms);
        result = caller.call_shard<proto::CollectUsesResponse>(2, collection);
      }
      EXPECT_OK(result);
      const auto& reply = result.value();
      collection.set_round(reply.body.round());
      is_complete = reply.body.is_complete();
    }
    proto::ReadInodesRequest request;
    request.add_inode_ids(file_id);
    const auto response = caller.call_shard<proto::ReadInodesResponse>(2, request).value().body;
    return Duration(get_writer().get_process().get_loop().get_wall_time_ns()) -
           std::max<Duration>(get_last_use_time(response.inodes(0)).seconds() * 1s,
                              Duration(response.use_time_bounds_ns(0)));
  }

  // Returns a file that the reader has not looked up, and makes both files 10 hours old.
  InodeId add_old_unused_file() {
    add_file("/3/unused", 2);
    const InodeId unused_id = get_writer().run(get_writer().resolve_path("/3/unused")).value();
    get_world().advance_time(2s);
    for (const std::string& name : cluster->list_metadata_hosts()) {
      get_world().get_host(name).get_clock().step_wall_clock(std::chrono::hours(10));
    }
    get_writer().get_host().get_clock().step_wall_clock(std::chrono::hours(10));
    return unused_id;
  }

  void replace_leader() {
    cluster->find_leader_host(2)->crash_processes();
    get_world().advance_time(10s);
  }

  int caller_count = 0;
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

TEST_F(FileUseTest, CollectionFindsAnOpenFileAndACloseCounts) {
  const FileHandle handle = open_file(get_reader(), "/1/file", false);
  get_world().advance_time(20s);
  EXPECT_LT(get_idle_time(inode_id), 3s);
  get_world().advance_time(20s);
  get_reader().get_client().close(handle);
  EXPECT_LT(get_idle_time(inode_id), 3s);
  get_world().advance_time(20s);
  EXPECT_GT(get_idle_time(inode_id), 19s);
}

TEST_F(FileUseTest, UseThatOnlyTheOldLeaderKnewCounts) {
  get_world().advance_time(100s);
  ASSERT_OK(read_file(get_reader(), "/1/file"));
  get_world().advance_time(2s);
  replace_leader();
  EXPECT_LT(get_idle_time(inode_id), 14s);
  EXPECT_TRUE(use_step_indices.empty());
}

TEST_F(FileUseTest, CrashOfAClientCountsOnlyForItsFiles) {
  const InodeId unused_id = add_old_unused_file();
  ASSERT_OK(read_file(get_reader(), "/1/file"));
  get_reader().get_host().crash_processes();
  EXPECT_LT(get_idle_time(inode_id), 3s);
  replace_leader();
  EXPECT_LT(get_idle_time(inode_id), 30s);
  EXPECT_GT(get_idle_time(unused_id), std::chrono::hours(8));
}

TEST_F(FileUseTest, CrashOfAClientAndTheLeaderKeepsTheUse) {
  add_old_unused_file();
  ASSERT_OK(read_file(get_reader(), "/1/file"));
  get_reader().get_host().crash_processes();
  replace_leader();
  EXPECT_LT(get_idle_time(inode_id), 30s);
}

TEST_F(FileUseTest, ShutdownOfAClientIsNoUse) {
  add_old_unused_file();
  ASSERT_OK(get_reader().run(get_reader().get_client().shut_down()));
  EXPECT_GT(get_idle_time(inode_id), std::chrono::hours(8));
}

TEST_F(FileUseTest, OverflowOfAClientCountsForEveryFileOfTheShard) {
  const InodeId unused_id = add_old_unused_file();
  for (InodeId offset = 1000; offset < 270'000; ++offset) {
    get_reader().get_client().record_use(inode_id + offset);
  }
  get_idle_time(inode_id);
  replace_leader();
  EXPECT_LT(get_idle_time(unused_id), 60s);
}

}  // namespace
}  // namespace capfs::sim
