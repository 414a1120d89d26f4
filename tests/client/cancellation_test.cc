// Changes whose caller stops waiting. See journal/cancelled-changes.md.

#include "base/cancellation.h"

#include "client/sharded_fixture.h"

namespace capfs::sim {
namespace {

// The parameter is the shard of the file, whose directory is on shard 1.
class CancellationTest : public ShardedFixture, public testing::WithParamInterface<ShardId> {
 protected:
  // Starts and cancels a removal during a fault that blocks it.
  void check_cancelled_removal(const std::function<void()>& start_fault,
                               const std::function<void()>& end_fault) {
    add_file("/1/file", GetParam());
    ASSERT_OK(read_file(get_reader(), "/1/file"));
    proto::RemoveOperation operation;
    operation.set_parent_id(get_inode_id("/1"));
    operation.set_name("file");
    start_fault();
    Task<Result<void>> removal = get_writer().get_client().remove(operation);
    removal.set_cancellation(&cancellation_);
    const auto pending = get_writer().start(record_result(std::move(removal)));
    get_world().advance_time(1s);
    cancellation_.request_cancellation();
    get_world().advance_time(1s);
    end_fault();
    get_world().advance_time(20s);
    EXPECT_TRUE(has_error(result_, ErrorCode::kInterrupted));
    EXPECT_TRUE(has_content(read_file(get_reader(), "/1/file"), "/1/file"));
    check_shards();
    EXPECT_OK(get_writer().run(get_writer().get_client().remove(operation)));
  }

  void hold_requests() {
    for (const std::string& name : cluster->list_metadata_hosts())
      cluster->get_network().hold_frames("client-0", name);
  }
  void release_requests() {
    for (const std::string& name : cluster->list_metadata_hosts())
      cluster->get_network().release_frames("client-0", name);
  }
  void crash_metadata_servers() {
    for (const std::string& name : cluster->list_metadata_hosts())
      get_world().get_host(name).crash_processes();
  }
  void start_metadata_servers() {
    for (size_t index = 0; index < cluster->list_metadata_hosts().size(); ++index) {
      cluster->start_metadata_server(index);
    }
  }
  Task<> record_result(Task<Result<void>> change) { result_ = co_await change; }

 private:
  Cancellation cancellation_;
  Result<void> result_;
};

TEST_P(CancellationTest, ShardDropsChangeThatWaitsForARevoke) {
  check_cancelled_removal([&] { get_reader().get_process().pause(); },
                          [&] { get_reader().get_process().resume(); });
}

TEST_P(CancellationTest, ChangeIsNotResentAfterAnOutage) {
  check_cancelled_removal([&] { crash_metadata_servers(); }, [&] { start_metadata_servers(); });
}

TEST_P(CancellationTest, ChangeThatWaitsForALeaseIsNotSent) {
  check_cancelled_removal(
      [&] {
        crash_metadata_servers();
        get_world().advance_time(20s);
      },
      [&] { start_metadata_servers(); });
}

TEST_P(CancellationTest, DelayedChangeIsRefused) {
  check_cancelled_removal(
      [&] {
        // Without a holder to wait for, the removal would run before the shard sees its
        // cancellation.
        get_reader().get_client().abandon_sessions("test");
        get_world().advance_time(500ms);
        hold_requests();
      },
      [&] {
        // The caller waits for 3 s after the cancellation.
        get_world().advance_time(2s);
        release_requests();
      });
}

TEST_P(CancellationTest, DelayedChangeIsRepeatedWhileItsCallerWaits) {
  add_file("/1/file", GetParam());
  ASSERT_OK(read_file(get_writer(), "/1/file"));
  Cancellation cancellation;
  Task<Result<void>> removal = get_writer().remove_path("/1/file");
  removal.set_cancellation(&cancellation);
  hold_requests();
  const auto pending = get_writer().start(record_result(std::move(removal)));
  get_world().advance_time(4s);
  release_requests();
  ASSERT_TRUE(get_world().run_until_complete(pending));
  EXPECT_ERROR(read_file(get_reader(), "/1/file"), ErrorCode::kNotFound);
}

TEST_P(CancellationTest, ChangeFailsOnlyWhenTheShardHasEndedItsSession) {
  add_file("/1/file", GetParam());
  ASSERT_OK(read_file(get_reader(), "/1/file"));
  get_reader().get_process().pause();
  Cancellation cancellation;
  Task<Result<void>> removal = get_writer().remove_path("/1/file");
  removal.set_cancellation(&cancellation);
  const auto pending = get_writer().start(record_result(std::move(removal)));
  get_world().advance_time(500ms);
  hold_requests();
  get_writer().get_client().abandon_sessions("test");
  get_world().advance_time(500ms);
  // The removal still waits in the shard, and runs now.
  EXPECT_FALSE(pending.is_complete());
  get_reader().get_process().resume();
  release_requests();
  EXPECT_TRUE(get_world().run_until_complete(pending));
}

TEST_P(CancellationTest, ShutdownFailsChangeOnlyWhenTheShardHasEndedItsSession) {
  add_file("/1/file", GetParam());
  ASSERT_OK(read_file(get_reader(), "/1/file"));
  get_reader().get_process().pause();
  Cancellation cancellation;
  Task<Result<void>> removal = get_writer().remove_path("/1/file");
  removal.set_cancellation(&cancellation);
  const auto pending = get_writer().start(record_result(std::move(removal)));
  get_world().advance_time(500ms);
  hold_requests();
  const auto shutdown = get_writer().start(get_writer().get_client().shut_down());
  get_world().advance_time(5s);
  EXPECT_FALSE(pending.is_complete());
  get_reader().get_process().resume();
  release_requests();
  EXPECT_TRUE(get_world().run_until_complete(pending));
  EXPECT_TRUE(get_world().run_until_complete(shutdown));
}

INSTANTIATE_TEST_SUITE_P(Shards, CancellationTest, testing::Values(1, 2));

}  // namespace
}  // namespace capfs::sim
