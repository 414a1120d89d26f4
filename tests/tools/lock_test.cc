// flock() and fcntl() locks on real mounts.

#include <sys/file.h>
#include <sys/wait.h>

#include <csignal>

#include "acceptance/acceptance_fixture.h"
#include "fuse/channel/device.h"

namespace capfs {
namespace {

int set_record_lock(const FileDescriptor& file, int command, int16_t type, off_t offset = 0,
                    off_t size = 0) {
  struct flock lock{.l_type = type, .l_start = offset, .l_len = size};
  return get_errno(fcntl(file.get(), command, &lock));
}

class MountLockTest : public MountTest {
 public:
  std::vector<std::string> get_cluster_options() const override { return {"--lease=3s"}; }
  void SetUp() override {
    MountTest::SetUp();
    local_file = open_file(get_path(0), O_RDWR | O_CREAT);
    write_at(local_file, 0, "0");
    remote_file = open_file(get_path(1), O_RDWR);
  }

  FileDescriptor local_file;
  FileDescriptor remote_file;
};

TEST_F(MountLockTest, FlockExcludesEveryOtherDescriptorUntilTheClose) {
  FileDescriptor holder = open_file(get_path(0), O_RDONLY);
  ASSERT_EQ(get_errno(flock(holder.get(), LOCK_EX)), 0);
  EXPECT_EQ(get_errno(flock(local_file.get(), LOCK_SH | LOCK_NB)), EWOULDBLOCK);
  EXPECT_EQ(get_errno(flock(remote_file.get(), LOCK_SH | LOCK_NB)), EWOULDBLOCK);
  auto waiter = start_thread([&] { return get_errno(flock(remote_file.get(), LOCK_SH)); });
  EXPECT_TRUE(is_blocked(waiter, 200ms));
  holder = {};
  EXPECT_EQ(waiter.get(), 0);
  EXPECT_EQ(get_errno(flock(local_file.get(), LOCK_SH | LOCK_NB)), 0);
}

TEST_F(MountLockTest, RecordLockIsReportedAndEndsAtAnyCloseOfItsProcess) {
  ASSERT_EQ(set_record_lock(local_file, F_SETLK, F_WRLCK, 10, 5), 0);
  EXPECT_EQ(set_record_lock(remote_file, F_SETLK, F_RDLCK, 14, 1), EAGAIN);
  EXPECT_EQ(set_record_lock(remote_file, F_SETLK, F_WRLCK, 15, 0), 0);
  struct flock conflict{.l_type = F_RDLCK};
  ASSERT_EQ(get_errno(fcntl(remote_file.get(), F_GETLK, &conflict)), 0);
  EXPECT_EQ(std::tuple(conflict.l_type, conflict.l_start, conflict.l_len),
            std::tuple(F_WRLCK, 10, 5));
  open_file(get_path(0), O_RDONLY);
  EXPECT_EQ(set_record_lock(remote_file, F_SETLK, F_WRLCK), 0);
}

TEST_F(MountLockTest, ReadOnlyAndOpenFileDescriptionLocksEndAtTheClose) {
  for (const int command : {F_SETLK, F_OFD_SETLK}) {
    FileDescriptor holder = open_file(get_path(0), O_RDONLY);
    ASSERT_EQ(set_record_lock(holder, command, F_RDLCK), 0);
    EXPECT_EQ(set_record_lock(remote_file, F_SETLK, F_WRLCK), EAGAIN);
    holder = {};
    EXPECT_EQ(set_record_lock(remote_file, F_SETLKW, F_WRLCK), 0);
    EXPECT_EQ(set_record_lock(remote_file, F_SETLK, F_UNLCK), 0);
  }
}

TEST_F(MountLockTest, InterruptedAndKilledWaitersHoldNothing) {
  ASSERT_EQ(set_record_lock(local_file, F_SETLK, F_WRLCK), 0);
  fuse::install_interrupting_handler(SIGUSR1);
  std::promise<pthread_t> thread;
  auto waiter = start_thread([&] {
    thread.set_value(pthread_self());
    return set_record_lock(remote_file, F_SETLKW, F_WRLCK);
  });
  const pthread_t thread_id = thread.get_future().get();
  while (is_blocked(waiter, 50ms)) pthread_kill(thread_id, SIGUSR1);
  EXPECT_EQ(waiter.get(), EINTR);
  ASSERT_EQ(set_record_lock(local_file, F_SETLK, F_UNLCK), 0);
  EXPECT_EQ(set_record_lock(local_file, F_SETLK, F_WRLCK), 0);

  ASSERT_EQ(get_errno(flock(local_file.get(), LOCK_EX)), 0);
  EXPECT_EQ(run_program({"timeout", "-s", "KILL", "0.5", "flock", get_path(1), "true"}).exit_status,
            128 + SIGKILL);
  ASSERT_EQ(get_errno(flock(local_file.get(), LOCK_UN)), 0);
  EXPECT_EQ(get_errno(flock(local_file.get(), LOCK_EX)), 0);
}

TEST_F(MountLockTest, LockedIncrementsFromTwoMountsAreNotLost) {
  constexpr int kIncrementCount = 100;
  const auto increment = [](const FileDescriptor& file) {
    for (int index = 0; index < kIncrementCount; ++index) {
      ASSERT_EQ(set_record_lock(file, F_SETLKW, F_WRLCK), 0);
      write_at(file, 0, std::to_string(std::stoi(read_at(file, 0, 16).value()) + 1));
      ASSERT_EQ(set_record_lock(file, F_SETLK, F_UNLCK), 0);
    }
  };
  auto remote = start_thread([&] { increment(remote_file); });
  increment(local_file);
  remote.get();
  EXPECT_EQ(read_file(get_path(0)), std::to_string(2 * kIncrementCount));
}

TEST_F(MountLockTest, DescriptorFailsAfterItsLockEndedWithTheSession) {
  ASSERT_EQ(get_errno(flock(local_file.get(), LOCK_EX)), 0);
  ASSERT_OK(cluster.pause_process("client-0"));
  EXPECT_EQ(get_errno(flock(remote_file.get(), LOCK_EX)), 0);
  ASSERT_OK(cluster.resume_process("client-0"));
  EXPECT_EQ(get_errno(pwrite(local_file.get(), "1", 1, 0)), EIO);
  EXPECT_EQ(get_errno(ftruncate(local_file.get(), 0)), EIO);
  EXPECT_EQ(read_at(local_file, 0, 1), tl::unexpected(EIO));
  EXPECT_EQ(read_file(get_path(0)), "0");
}

}  // namespace
}  // namespace capfs
