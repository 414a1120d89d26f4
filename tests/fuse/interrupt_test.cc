// Signals to callers that wait for a stopped metadata server.

#include <absl/cleanup/cleanup.h>
#include <sys/wait.h>

#include <csignal>
#include <future>
#include <thread>

#include "fuse/channel/device.h"
#include "support/mount_fixture.h"

namespace capfs {
namespace {

// Mount 0 has an open descriptor but no capability, and cannot get one.
class InterruptTest : public MountTest {
 public:
  std::vector<std::string> get_cluster_options() const override {
    return {"--lease=60s", "--wait-on-close"};
  }

  void SetUp() override {
    MountTest::SetUp();
    fuse::install_interrupting_handler(SIGUSR1);
    // With O_APPEND, mount 0 would request the capability again after each revoke.
    file = open_file(get_path(0), O_RDWR | O_CREAT);
    ASSERT_EQ(lseek(file.get(), 2, SEEK_SET), 2);
    write_at(open_file(get_path(1), O_WRONLY), 0, "1");
    remote_writer = open_file(get_path(1), O_WRONLY);
    write_at(remote_writer, 1, "2");
    // This revokes the listing, from which mount 0 would answer the lookup of an absent name.
    write_file(get_path(1, "other"), "");
    ASSERT_OK(cluster.pause_process("metadata-0"));
  }

  void TearDown() override { EXPECT_OK(cluster.resume_process("metadata-0")); }

  // Runs `call` on a thread that receives a handled signal every millisecond.
  static std::future<int> call_with_signals(std::function<ssize_t()> call) {
    return std::async([call = std::move(call)] {
      const std::jthread sender([target = pthread_self()](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          pthread_kill(target, SIGUSR1);
          std::this_thread::sleep_for(1ms);
        }
      });
      return get_errno(call());
    });
  }

  FileDescriptor file;
  FileDescriptor remote_writer;
};

TEST_F(InterruptTest, HandledSignalDoesNotInterruptLookupGetattrOpenAndRead) {
  struct stat status{};
  char byte = 0;
  std::vector<std::future<int>> calls;
  calls.push_back(call_with_signals([&] { return access(get_path(0, "absent").c_str(), F_OK); }));
  calls.push_back(call_with_signals([&] { return fstat(file.get(), &status); }));
  calls.push_back(call_with_signals([&] { return open_file(get_path(0), O_RDONLY).get(); }));
  calls.push_back(call_with_signals([&] { return pread(file.get(), &byte, 1, 0); }));
  std::this_thread::sleep_for(1500ms);
  for (std::future<int>& call : calls) EXPECT_EQ(call.wait_for(0s), std::future_status::timeout);
  ASSERT_OK(cluster.resume_process("metadata-0"));
  for (size_t index = 0; index < calls.size(); ++index) {
    EXPECT_EQ(calls[index].get(), index == 0 ? ENOENT : 0) << "index=" << index;
  }
  EXPECT_EQ(status.st_size, 2);
  EXPECT_EQ(byte, '1');
  EXPECT_EQ(read_file(get_path(0)), "12");
}

TEST_F(InterruptTest, HandledSignalDoesNotInterruptWrite) {
  std::future<int> call = call_with_signals([&] { return write(file.get(), "3", 1); });
  EXPECT_EQ(call.wait_for(1500ms), std::future_status::timeout);
  ASSERT_OK(cluster.resume_process("metadata-0"));
  EXPECT_EQ(call.get(), 0);
  EXPECT_EQ(read_file(get_path(1)), "123");
}

TEST_F(InterruptTest, StoppingAndContinuingTheCallerDoesNotInterruptIt) {
  const pid_t child_id = fork();
  char byte = 0;
  if (child_id == 0) _exit(get_errno(pread(file.get(), &byte, 1, 0)));
  Result<Process> child = Process::open(child_id);
  ASSERT_OK(child);
  for (const int signal_number : {0, SIGSTOP, SIGCONT}) {
    child->send_signal(signal_number);
    EXPECT_FALSE(child->wait_for_exit(500ms));
  }
  ASSERT_OK(cluster.resume_process("metadata-0"));
  EXPECT_TRUE(child->wait_for_exit(60s));
  EXPECT_EQ(child->get_exit_status(), 0);
}

// The exit also closes the writable descriptors, and each close() would wait for the server.
TEST_F(InterruptTest, KilledProcessLeavesWriteFsyncAndClose) {
  for (const int signal_number : {SIGKILL, SIGTERM}) {
    const pid_t child_id = fork();
    if (child_id == 0)
      _exit(signal_number == SIGKILL ? write(file.get(), "3", 1) : fsync(file.get()));
    Result<Process> child = Process::open(child_id);
    ASSERT_OK(child);
    EXPECT_FALSE(child->wait_for_exit(200ms));
    child->send_signal(signal_number);
    EXPECT_TRUE(child->wait_for_exit(20s));
    EXPECT_EQ(child->get_exit_status(), 128 + signal_number);
  }
}

TEST_F(InterruptTest, ChangesOfKilledProcessTakeNoEffectAfterItsExit) {
  ASSERT_OK(cluster.resume_process("metadata-0"));
  const std::string path = get_path(0, "other");
  const std::string new_path = get_path(0, "new");
  const std::vector<std::function<int()>> changes = {
      [&] { return chmod(path.c_str(), 0600); },
      [&] { return open(path.c_str(), O_WRONLY | O_TRUNC); },
      [&] { return link(path.c_str(), new_path.c_str()); },
      [&] { return rename(path.c_str(), new_path.c_str()); }, [&] { return unlink(path.c_str()); }};
  write_file(path, "content");
  ASSERT_EQ(read_file(get_path(1, "other")), "content");
  const mode_t expected_mode = get_status(path).st_mode;
  // A child would have to flush them.
  file = {};
  remote_writer = {};
  ASSERT_OK(cluster.pause_process("client-1"));
  for (const auto& change : changes) {
    const pid_t child_id = fork();
    if (child_id == 0) _exit(change());
    Result<Process> child = Process::open(child_id);
    ASSERT_OK(child);
    EXPECT_FALSE(child->wait_for_exit(200ms));
    child->send_signal(SIGKILL);
    EXPECT_TRUE(child->wait_for_exit(20s));
  }
  ASSERT_OK(cluster.resume_process("client-1"));
  // This queues behind any remaining change of the file.
  write_at(open_file(path, O_WRONLY | O_APPEND), 0, "!");
  EXPECT_EQ(read_file(get_path(1, "other")), "content!");
  EXPECT_EQ(get_status(get_path(1, "other")).st_mode, expected_mode);
  EXPECT_FALSE(std::filesystem::exists(new_path));
}

// The daemon cannot tell this handled signal from a fatal one.
TEST_F(InterruptTest, SignalEndsCallFromOutsideTheDaemonsPidNamespace) {
  if (geteuid() != 0) GTEST_SKIP() << "requires root";
  ASSERT_OK(cluster.resume_process("metadata-0"));
  const std::filesystem::path mount_point = cluster.get_temporary_directory() / "mount";
  const Result<Process> daemon = spawn_mount(
      mount_point, {"unshare", "--pid", "--fork", "--kill-child"}, {"--allow-stale-end-of-file"});
  ASSERT_OK(daemon);
  const absl::Cleanup kill_daemon = [&] { daemon->send_signal(SIGKILL); };
  const FileDescriptor root = open_file(mount_point, O_RDONLY);
  get_status(root);
  ASSERT_OK(cluster.pause_process("metadata-0"));
  auto lookup = call_with_signals([&] { return faccessat(root.get(), "file", F_OK, 0); });
  auto change = call_with_signals([&] { return fchmod(root.get(), 0755); });
  for (const std::future<int>* call : {&lookup, &change}) {
    EXPECT_EQ(call->wait_for(20s), std::future_status::ready);
  }
  ASSERT_OK(cluster.resume_process("metadata-0"));
  EXPECT_EQ(lookup.get(), EINTR);
  EXPECT_EQ(change.get(), EIO);
}

}  // namespace
}  // namespace capfs
