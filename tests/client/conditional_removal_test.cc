// RemoveOperation.unchanged_inode, with which `capfs expire` removes only what it has seen.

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

}  // namespace
}  // namespace capfs::sim
