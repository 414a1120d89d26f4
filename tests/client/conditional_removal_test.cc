// The conditions of RemoveOperation, with which `capfs expire` removes only what it has seen.

#include "client/sharded_fixture.h"

namespace capfs::sim {
namespace {

// The parameter is the shard of the file, whose directory is on shard 1.
class ConditionalRemovalTest : public ShardedFixture, public testing::WithParamInterface<ShardId> {
 protected:
  void SetUp() override {
    ShardedFixture::SetUp();
    add_file("/1/file", GetParam());
    operation_.set_parent_id(get_inode_id("/1"));
    operation_.set_name("file");
    get_world().advance_time(1s);
    *operation_.mutable_unchanged_inode() =
        get_reader().run(get_reader().stat_path("/1/file")).value();
  }

  Result<void> remove_file() {
    return get_reader().run(get_reader().get_client().remove(operation_));
  }

 private:
  proto::RemoveOperation operation_;
};

TEST_P(ConditionalRemovalTest, RemovesAnUnchangedFile) {
  EXPECT_OK(remove_file());
  EXPECT_TRUE(has_error(read_file(get_writer(), "/1/file"), ErrorCode::kNotFound));
}

TEST_P(ConditionalRemovalTest, KeepsAFileThatWasReplaced) {
  add_file("/1/file", GetParam());
  EXPECT_TRUE(has_error(remove_file(), ErrorCode::kBusy));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/1/file"), "/1/file"));
}

TEST_P(ConditionalRemovalTest, KeepsAFileWithABufferedWrite) {
  write_range(get_writer(), open_file(get_writer(), "/1/file", true), 0, "new");
  EXPECT_TRUE(has_error(remove_file(), ErrorCode::kBusy));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/1/file"), "newfile"));
}

INSTANTIATE_TEST_SUITE_P(Shards, ConditionalRemovalTest, testing::Values(1, 2));

class RequiredPathTest : public ShardedFixture {
 protected:
  // Adds `directory`/file, on `shard_id`.
  proto::RemoveOperation prepare_removal(const std::string& directory, ShardId shard_id,
                                         const std::string& required_path) {
    add_directory(directory, shard_id);
    add_file(directory + "/file", shard_id);
    proto::RemoveOperation operation;
    operation.set_parent_id(get_inode_id(directory));
    operation.set_name("file");
    operation.set_required_path(required_path);
    return operation;
  }

  Result<void> remove_file(const proto::RemoveOperation& operation) {
    return get_reader().run(get_reader().get_client().remove(operation));
  }
  void move_path(const std::string& source, const std::string& destination) {
    ASSERT_OK(get_writer().run(get_writer().rename_path(source, destination)));
  }
};

TEST_F(RequiredPathTest, RemovalFollowsTheDirectoryOnlyWithinThePath) {
  for (const ShardId shard_id : {kRootShardId, ShardId{2}}) {
    const std::string path = fmt::format("/expired-{}", shard_id);
    add_directory(path, shard_id);
    const auto operation = prepare_removal(path + "/build", shard_id, path);
    move_path(path, path + "-kept");
    EXPECT_ERROR(remove_file(operation), ErrorCode::kBusy);
    move_path(path + "-kept", path);
    move_path(path + "/build", "/promoted");
    EXPECT_ERROR(remove_file(operation), ErrorCode::kBusy);
    move_path("/promoted", path + "/renamed");
    EXPECT_OK(remove_file(operation));
    EXPECT_ERROR(read_file(get_writer(), path + "/renamed/file"), ErrorCode::kNotFound);
  }
}

// The coordinator's log is slow, which separates its reads of the ancestors from its decision.
TEST_F(RequiredPathTest, FileThatWasSeenAfterTheMoveStays) {
  std::set<bool> outcomes;
  for (int round = 0; round < 60; ++round) {
    const std::string name = fmt::format("/build-{}", round);
    add_directory("/1" + name, 1);
    const auto operation = prepare_removal("/1" + name + "/output", 2, "/1");
    const auto removal = get_reader().start(get_reader().get_client().remove(operation));
    get_world().advance_time(round * 250us);
    move_path("/1" + name, "/3" + name);
    const std::string path = "/3" + name + "/output/file";
    const bool was_seen = get_writer().run(get_writer().resolve_path(path)).has_value();
    ASSERT_TRUE(get_world().run_until_complete(removal));
    EXPECT_NE(removal.get_result().has_value(), was_seen) << "round=" << round;
    outcomes.insert(was_seen);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

}  // namespace
}  // namespace capfs::sim
