#include "client/sharded_fixture.h"

namespace capfs::sim {
namespace {

class RunningProgramTest : public ShardedFixture {
 protected:
  FileHandle start_program() {
    save_file(get_writer(), "/1/program", "old");
    const InodeId inode_id = get_inode_id("/1/program");
    return get_reader()
        .run(get_reader().get_client().open(inode_id, false, {.is_execution = true}))
        .value()
        .handle;
  }
  Result<OpenResult> execute_file(InodeId inode_id) {
    return get_reader().run(
        get_reader().get_client().open(inode_id, false, {.is_execution = true}));
  }
  void set_mode(InodeId inode_id, uint32_t mode) {
    proto::SetAttributesOperation operation;
    operation.set_inode_id(inode_id);
    operation.set_mode(mode);
    ASSERT_OK(get_writer().run(get_writer().get_client().set_attributes(operation)));
  }
  // The reader has the shared bits before the open.
  FileHandle open_for_writing(uint32_t mode) {
    save_file(get_writer(), "/1/program", "old");
    const InodeId inode_id = get_inode_id("/1/program");
    set_mode(inode_id, mode);
    EXPECT_TRUE(has_content(read_file(get_reader(), "/1/program"), "old"));
    return get_writer().run(get_writer().get_client().open(inode_id, true)).value().handle;
  }
  Result<void> overwrite_file(const std::string& path) {
    return get_writer().run(get_writer().save_file(path, "new"));
  }
};

TEST_F(RunningProgramTest, RefusesWritesUntilTheProgramExits) {
  const FileHandle handle = start_program();
  for (int index = 0; index < 8; ++index) {
    EXPECT_ERROR(overwrite_file("/1/program"), ErrorCode::kProgramRunning);
  }
  EXPECT_ERROR(get_writer().run(get_writer().truncate_path("/1/program", 0)),
               ErrorCode::kProgramRunning);
  EXPECT_TRUE(has_content(read_file(get_reader(), "/1/program"), "old"));
  check_shards();
  get_reader().get_client().close(handle);
  EXPECT_OK(overwrite_file("/1/program"));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/1/program"), "new"));
}

TEST_F(RunningProgramTest, RefusesWritesAfterARename) {
  start_program();
  ASSERT_OK(get_writer().run(get_writer().rename_path("/1/program", "/1/renamed")));
  EXPECT_ERROR(overwrite_file("/1/renamed"), ErrorCode::kProgramRunning);
  ASSERT_OK(get_writer().run(get_writer().rename_path("/1/renamed", "/2/moved")));
  EXPECT_ERROR(overwrite_file("/2/moved"), ErrorCode::kProgramRunning);
  EXPECT_OK(get_writer().run(get_writer().remove_path("/2/moved")));
  check_shards();
}

TEST_F(RunningProgramTest, RefusesWriteThatWaitsBehindAnotherRevoke) {
  const FileHandle handle = start_program();
  const InodeId inode_id = get_inode_id("/1/program");
  Client& writer = get_writer().get_client();
  proto::SetAttributesOperation operation;
  operation.set_inode_id(inode_id);
  operation.set_mode(0700);
  const auto change = get_writer().start(writer.set_attributes(operation));
  EXPECT_ERROR(get_writer().run(writer.truncate(inode_id, 0, 0)), ErrorCode::kProgramRunning);
  ASSERT_TRUE(get_world().run_until_complete(change));
  EXPECT_OK(change.get_result());
  check_shards();
  get_reader().get_client().close(handle);
  EXPECT_OK(overwrite_file("/1/program"));
}

TEST_F(RunningProgramTest, RefusesExecutionUntilTheWriterCloses) {
  const FileHandle handle = open_for_writing(0755);
  const InodeId inode_id = get_inode_id("/1/program");
  EXPECT_ERROR(execute_file(inode_id), ErrorCode::kProgramRunning);
  EXPECT_OK(overwrite_file("/1/program"));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/1/program"), "new"));
  EXPECT_ERROR(execute_file(inode_id), ErrorCode::kProgramRunning);
  check_shards();
  get_writer().get_client().close(handle);
  EXPECT_OK(execute_file(inode_id));
  EXPECT_ERROR(get_writer().run(get_writer().get_client().open(inode_id, true)),
               ErrorCode::kProgramRunning);
  check_shards();
}

TEST_F(RunningProgramTest, RefusesExecutionAfterTheWriterSetsTheExecutePermission) {
  open_for_writing(0644);
  set_mode(get_inode_id("/1/program"), 0755);
  EXPECT_ERROR(execute_file(get_inode_id("/1/program")), ErrorCode::kProgramRunning);
}

TEST_F(RunningProgramTest, ExecutionWaitsForALateClose) {
  const FileHandle handle = open_for_writing(0755);
  const InodeId inode_id = get_inode_id("/1/program");
  const auto execution =
      get_reader().start(get_reader().get_client().open(inode_id, false, {.is_execution = true}));
  get_world().advance_time(300ms);
  check_shards();
  get_writer().get_client().close(handle);
  ASSERT_TRUE(get_world().run_until_complete(execution));
  EXPECT_OK(execution.get_result());
}

TEST_F(RunningProgramTest, WriterOfEvictedClientRefusesNoExecution) {
  open_for_writing(0755);
  const InodeId inode_id = get_inode_id("/1/program");
  EXPECT_ERROR(execute_file(inode_id), ErrorCode::kProgramRunning);
  get_writer().get_host().cut_power();
  EXPECT_OK(execute_file(inode_id));
}

TEST_F(RunningProgramTest, ProgramOfEvictedClientRefusesNoWrite) {
  start_program();
  get_reader().get_host().cut_power();
  EXPECT_OK(overwrite_file("/1/program"));
}

}  // namespace
}  // namespace capfs::sim
