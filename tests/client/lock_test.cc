#include "base/cancellation.h"
#include "client/client_fixture.h"
#include "protocol/range_set.h"

namespace capfs::sim {
namespace {

using Lock = proto::FileLock;

class ClientLockTest : public ClientFixture {
 protected:
  void SetUp() override {
    ClientFixture::SetUp();
    save_file(get_writer(), "/file", "content");
    holder_handle = open_file(get_writer(), "/file", true);
    waiter_handle = open_file(get_reader(), "/file", true);
    ASSERT_OK(get_writer().run(set_lock(get_writer(), holder_handle, Lock::EXCLUSIVE)));
  }

  Task<Result<void>> set_lock(SimulatedClient& client, FileHandle handle, Lock::Type type,
                              bool should_wait = false) {
    Lock lock;
    lock.set_type(type);
    lock.set_end(kUnboundedEnd);
    return client.get_client().set_lock(
        {handle, lock, should_wait, [this] { return is_interrupted; }});
  }
  void close_holder_handle() {
    get_writer().run([](Client* client, FileHandle handle) -> Task<bool> {
      client->close(handle);
      co_return true;
    }(&get_writer().get_client(), holder_handle));
  }
  static void queue_close(SimulatedClient& client, FileHandle handle) {
    client.get_kernel_cache().queued_closes.emplace_back(
        [&client, handle] { client.get_client().close(handle); });
  }
  PendingTask<Result<void>> start_waiter() {
    auto waiter = get_reader().start(set_lock(get_reader(), waiter_handle, Lock::EXCLUSIVE, true));
    get_world().advance_time(1s);
    EXPECT_FALSE(waiter.is_complete());
    return waiter;
  }

  // Starts a request of the reader whose caller is then killed. The kernel reports that caller's
  // exit as an unlock, and may give its owner ID to another process.
  void cancel_request_and_unlock(Lock::Type type) {
    Task<Result<void>> request = set_lock(get_reader(), waiter_handle, type, true);
    request.set_cancellation(&cancellation);
    const auto lock = get_reader().start(std::move(request));
    // A request that is cancelled before it is sent would not reach the lock table.
    get_world().advance_time(1us);
    EXPECT_FALSE(lock.is_complete());
    const auto unlock = get_reader().start([](ClientLockTest* test) -> Task<Result<void>> {
      test->cancellation.request_cancellation();
      co_return co_await test->set_lock(test->get_reader(), test->waiter_handle, Lock::NONE);
    }(this));
    get_world().advance_time(1s);
    EXPECT_TRUE(lock.is_complete() && unlock.is_complete());
  }

  // Crashes the metadata servers, and then starts and cancels a request of `client`.
  PendingTask<Result<void>> cancel_request_during_outage(SimulatedClient& client,
                                                         FileHandle handle) {
    for (const std::string& name : cluster->list_metadata_hosts())
      get_world().get_host(name).crash_processes();
    return start_and_cancel_request(client, handle);
  }
  PendingTask<Result<void>> start_and_cancel_request(SimulatedClient& client, FileHandle handle) {
    Task<Result<void>> request = set_lock(client, handle, Lock::EXCLUSIVE, true);
    request.set_cancellation(&cancellation);
    auto pending = client.start(std::move(request));
    get_world().advance_time(100ms);
    client.run([](ClientLockTest* test) -> Task<bool> {
      test->cancellation.request_cancellation();
      co_return true;
    }(this));
    return pending;
  }
  void start_metadata_servers() {
    for (size_t index = 0; index < cluster->list_metadata_hosts().size(); ++index) {
      cluster->start_metadata_server(index);
    }
  }

  Cancellation cancellation;
  FileHandle holder_handle = 0;
  FileHandle waiter_handle = 0;
  bool is_interrupted = false;
};

TEST_F(ClientLockTest, LockAndWaiterSurviveFailoverUntilTheClose) {
  auto waiter = start_waiter();
  cluster->find_leader_host()->cut_power();
  get_world().advance_time(30s);
  EXPECT_FALSE(waiter.is_complete());
  write_range(get_writer(), holder_handle, 0, "C");
  close_holder_handle();
  get_world().advance_time(1s);
  ASSERT_TRUE(waiter.is_complete());
  EXPECT_OK(waiter.get_result());
}

// The kernel's report of a close may arrive after the same process's next lock request.
TEST_F(ClientLockTest, LateCloseDoesNotReleaseALockInProgress) {
  SimulatedClient& holder = get_writer();
  auto relock = holder.start(set_lock(holder, open_file(holder, "/file", true), Lock::EXCLUSIVE));
  close_holder_handle();
  ASSERT_TRUE(get_world().run_until_complete(relock));
  EXPECT_OK(relock.get_result());
  get_world().advance_time(1s);
  EXPECT_ERROR(get_reader().run(set_lock(get_reader(), waiter_handle, Lock::SHARED)),
               ErrorCode::kWouldBlock);
}

TEST_F(ClientLockTest, QueuedCloseOfTheHolderCausesNoRefusal) {
  queue_close(get_writer(), holder_handle);
  EXPECT_OK(get_reader().run(set_lock(get_reader(), waiter_handle, Lock::EXCLUSIVE)));
}

TEST_F(ClientLockTest, QueuedCloseOfTheHolderCausesNoReportedConflict) {
  Lock lock;
  lock.set_type(Lock::EXCLUSIVE);
  lock.set_end(kUnboundedEnd);
  Client& client = get_reader().get_client();
  EXPECT_TRUE(get_reader().run(client.test_lock(waiter_handle, lock)).value());
  queue_close(get_writer(), holder_handle);
  EXPECT_FALSE(get_reader().run(client.test_lock(waiter_handle, lock)).value());
  EXPECT_OK(get_writer().run(
      set_lock(get_writer(), open_file(get_writer(), "/file", true), Lock::EXCLUSIVE)));
}

TEST_F(ClientLockTest, UnresponsiveHolderCausesARefusalAfterTheTimeout) {
  get_writer().get_kernel_cache().invalidation_delay = 1h;
  const auto request = get_reader().start(set_lock(get_reader(), waiter_handle, Lock::EXCLUSIVE));
  get_world().advance_time(4s);
  ASSERT_TRUE(request.is_complete());
  EXPECT_ERROR(request.get_result(), ErrorCode::kWouldBlock);
}

TEST_F(ClientLockTest, InterruptedWaiterHoldsNothing) {
  auto waiter = start_waiter();
  is_interrupted = true;
  get_world().advance_time(1s);
  ASSERT_TRUE(waiter.is_complete());
  EXPECT_ERROR(waiter.get_result(), ErrorCode::kInterrupted);
  EXPECT_OK(get_writer().run(set_lock(get_writer(), holder_handle, Lock::NONE)));
  EXPECT_OK(get_writer().run(set_lock(get_writer(), holder_handle, Lock::EXCLUSIVE)));
}

TEST_F(ClientLockTest, UnlockReleasesTheGrantOfACancelledRequest) {
  ASSERT_OK(get_writer().run(set_lock(get_writer(), holder_handle, Lock::NONE)));
  cancel_request_and_unlock(Lock::EXCLUSIVE);
  EXPECT_OK(get_writer().run(set_lock(get_writer(), holder_handle, Lock::EXCLUSIVE)));
}

TEST_F(ClientLockTest, CancelledWaiterIsNotGrantedAfterTheNextRequestOfItsOwner) {
  cancel_request_and_unlock(Lock::SHARED);
  ASSERT_OK(get_writer().run(set_lock(get_writer(), holder_handle, Lock::NONE)));
  EXPECT_OK(get_writer().run(set_lock(get_writer(), holder_handle, Lock::EXCLUSIVE)));
}

TEST_F(ClientLockTest, CancelledRequestIsNotResentAfterAnOutage) {
  ASSERT_OK(get_writer().run(set_lock(get_writer(), holder_handle, Lock::NONE)));
  auto request = cancel_request_during_outage(get_reader(), waiter_handle);
  start_metadata_servers();
  ASSERT_TRUE(get_world().run_until_complete(request));
  EXPECT_ERROR(request.get_result(), ErrorCode::kInterrupted);
  EXPECT_OK(get_writer().run(set_lock(get_writer(), holder_handle, Lock::EXCLUSIVE)));
}

TEST_F(ClientLockTest, CancelledRequestIsRefusedAfterANetworkDelay) {
  ASSERT_OK(get_writer().run(set_lock(get_writer(), holder_handle, Lock::NONE)));
  for (const std::string& name : cluster->list_metadata_hosts())
    cluster->get_network().hold_frames("client-0", name);
  auto request = start_and_cancel_request(get_writer(), holder_handle);
  // A killed caller waits for 3 s while its change is pending.
  EXPECT_TRUE(cancellation.has_pending_change());
  get_world().advance_time(3s);
  for (const std::string& name : cluster->list_metadata_hosts())
    cluster->get_network().release_frames("client-0", name);
  ASSERT_TRUE(get_world().run_until_complete(request));
  EXPECT_ERROR(request.get_result(), ErrorCode::kInterrupted);
  EXPECT_OK(get_reader().run(set_lock(get_reader(), waiter_handle, Lock::EXCLUSIVE)));
}

TEST_F(ClientLockTest, CancelledRequestDoesNotHideAHeldLock) {
  auto request = cancel_request_during_outage(get_writer(), holder_handle);
  start_metadata_servers();
  ASSERT_TRUE(get_world().run_until_complete(request));
  EXPECT_ERROR(request.get_result(), ErrorCode::kInterrupted);
  EXPECT_ERROR(get_reader().run(set_lock(get_reader(), waiter_handle, Lock::EXCLUSIVE)),
               ErrorCode::kWouldBlock);
  ASSERT_OK(get_writer().run(set_lock(get_writer(), holder_handle, Lock::NONE)));
  EXPECT_OK(get_reader().run(set_lock(get_reader(), waiter_handle, Lock::EXCLUSIVE)));
}

TEST_F(ClientLockTest, OnlyTheFirstUnlockAfterACancelledRequestWaitsForTheShard) {
  const auto request = cancel_request_during_outage(get_reader(), waiter_handle);
  const auto first_unlock = get_reader().start(set_lock(get_reader(), waiter_handle, Lock::NONE));
  const auto second_unlock = get_reader().start(set_lock(get_reader(), waiter_handle, Lock::NONE));
  get_world().advance_time(100ms);
  EXPECT_FALSE(first_unlock.is_complete());
  EXPECT_TRUE(second_unlock.is_complete());
  start_metadata_servers();
  get_world().advance_time(20s);
  EXPECT_TRUE(request.is_complete() && first_unlock.is_complete());
}

TEST_F(ClientLockTest, HandleFailsAfterItsLockEndedWithTheSession) {
  SimulatedClient& holder = get_writer();
  const FileHandle other_handle = open_file(holder, "/file", false);
  auto waiter = start_waiter();
  holder.get_process().pause();
  get_world().advance_time(15s);
  ASSERT_TRUE(waiter.is_complete());
  EXPECT_OK(waiter.get_result());
  holder.get_process().resume();

  EXPECT_ERROR(holder.run(holder.write_range(holder_handle, 0, "late")), ErrorCode::kLostLock);
  EXPECT_ERROR(holder.run(holder.read_range(holder_handle, 0, 1)), ErrorCode::kLostLock);
  const InodeId inode_id = *holder.run(holder.resolve_path("/file"));
  EXPECT_ERROR(holder.run(holder.get_client().truncate(inode_id, 0, holder_handle)),
               ErrorCode::kLostLock);
  EXPECT_ERROR(holder.run(set_lock(holder, holder_handle, Lock::SHARED)), ErrorCode::kLostLock);
  EXPECT_TRUE(has_content(holder.run(holder.read_range(other_handle, 0, 99)), "content"));
}

TEST_F(ClientLockTest, GrantIsReportedOnlyUnderALease) {
  auto waiter = start_waiter();
  get_reader().get_process().pause();
  ASSERT_OK(get_writer().run(set_lock(get_writer(), holder_handle, Lock::NONE)));
  ASSERT_OK(get_writer().run(set_lock(get_writer(), holder_handle, Lock::EXCLUSIVE, true)));
  get_reader().get_process().resume();
  get_world().advance_time(5s);
  EXPECT_FALSE(waiter.is_complete() && waiter.get_result());
}

TEST_F(ClientLockTest, WaiterAsksAgainInItsNextSession) {
  auto waiter = start_waiter();
  get_reader().get_process().pause();
  get_world().advance_time(15s);
  get_reader().get_process().resume();
  get_world().advance_time(2s);
  EXPECT_FALSE(waiter.is_complete());
  EXPECT_OK(get_writer().run(set_lock(get_writer(), holder_handle, Lock::NONE)));
  get_world().advance_time(1s);
  ASSERT_TRUE(waiter.is_complete());
  EXPECT_OK(waiter.get_result());
}

}  // namespace
}  // namespace capfs::sim
