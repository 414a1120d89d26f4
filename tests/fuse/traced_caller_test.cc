// Jobs on mount 0 whose calls the daemon decodes or traces after an append on mount 1.

#include <gmock/gmock.h>
#include <linux/sched.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/mount.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "acceptance/acceptance_fixture.h"

namespace capfs {
namespace {

constexpr int kRoundCount = 60;

// `job` returns the exit status.
pid_t fork_job(const std::function<int()>& job) {
  const pid_t process_id = fork();
  // kill() would take -1 for all processes.
  if (process_id < 0) std::abort();
  if (process_id == 0) _exit(job());
  return process_id;
}

int wait_for_status(pid_t process_id, int options = 0) {
  int status = -1;
  waitpid(process_id, &status, options);
  return status;
}

bool wait_for_call(pid_t process_id, int call_number) {
  return wait_until([&] {
    return read_file(fmt::format("/proc/{}/syscall", process_id))
        .value_or("")
        .starts_with(fmt::format("{} ", call_number));
  });
}

class TracedCallerTest : public MountTest {
 public:
  void SetUp() override {
    MountTest::SetUp();
    file = open_file(get_path(0), O_RDWR | O_CREAT | O_APPEND);
    copy = open_file(get_path(0, "copy"), O_RDWR | O_CREAT);
    remote_file = open_file(get_path(1), O_WRONLY | O_APPEND);
  }

  bool append_remotely() const { return write(remote_file.get(), "r", 1) == 1; }
  // With an O_APPEND descriptor, the daemon would follow the size.
  void outdate_kernel_size() {
    file = open_file(get_path(0), O_RDONLY);
    // The kernel releases the appender's handle asynchronously.
    std::this_thread::sleep_for(100ms);
    ASSERT_TRUE(append_remotely());
  }
  ssize_t copy_byte(off_t offset) const {
    return copy_file_range(file.get(), &offset, copy.get(), nullptr, 1, 0);
  }
  // Returns 0, or the number of the step that failed.
  int copy_and_append() const {
    for (off_t size = 0; size < off_t{3} * kRoundCount; size += 3) {
      if (!append_remotely() || copy_byte(size) != 1) return 1;
      if (!append_remotely() || write(file.get(), "a", 1) != 1) return 2;
      if (lseek(file.get(), 0, SEEK_CUR) != size + 3) return 3;
    }
    return lseek(copy.get(), 0, SEEK_END) == kRoundCount ? 0 : 4;
  }

  FileDescriptor file;
  FileDescriptor copy;
  FileDescriptor remote_file;
};

TEST_F(TracedCallerTest, ParentSeesOnlyTheExit) {
  EXPECT_EQ(wait_for_status(fork_job([&] { return copy_and_append(); }), WUNTRACED | WCONTINUED),
            0);
}

TEST_F(TracedCallerTest, ParentSeesEachStopOnce) {
  const pid_t job_id = fork_job([&] { return copy_and_append(); });
  int status = 0;
  while (kill(job_id, SIGSTOP) == 0) {
    status = wait_for_status(job_id, WUNTRACED);
    if (!WIFSTOPPED(status)) break;
    EXPECT_EQ(WSTOPSIG(status), SIGSTOP);
    const off_t copied_size = lseek(copy.get(), 0, SEEK_CUR);
    std::this_thread::sleep_for(2ms);
    EXPECT_EQ(wait_for_status(job_id, WNOHANG | WUNTRACED | WCONTINUED), -1);
    EXPECT_EQ(lseek(copy.get(), 0, SEEK_CUR), copied_size);
    kill(job_id, SIGCONT);
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(status, 0);
}

// ThreadSanitizer defers and merges signals.
#if !defined(ABSL_HAVE_THREAD_SANITIZER)
TEST_F(TracedCallerTest, QueuedSignalsArriveOnceAndInOrder) {
  static std::atomic<int> received_count = 0;
  const pid_t job_id = fork_job([&] {
    struct sigaction action{};
    // The kernel's own copy is interruptible. An EINTR from the daemon would not be restarted.
    action.sa_flags = SA_SIGINFO | SA_RESTART;
    action.sa_sigaction = [](int, siginfo_t* signal, void*) {
      if (signal->si_int != received_count++) _exit(5);
    };
    sigaction(SIGRTMIN, &action, nullptr);
    int sent_count = 0;
    std::jthread sender([&, receiver = pthread_self()](const std::stop_token& token) {
      for (; !token.stop_requested(); std::this_thread::sleep_for(300us)) {
        if (pthread_sigqueue(receiver, SIGRTMIN, {sent_count}) == 0) ++sent_count;
      }
    });
    const int status = copy_and_append();
    sender = {};
    return wait_until([&] { return received_count == sent_count; }) ? status : 6;
  });
  EXPECT_EQ(wait_for_status(job_id), 0);
}
#endif

TEST_F(TracedCallerTest, ProcessWithTheIdOfAKilledCallerIsNotInterrupted) {
  outdate_kernel_size();
  const Pipe pipe = create_pipe().value();
  pid_t job_id = fork_job([&] {
    // Its FLUSH would keep the killed job waiting for the paused daemon.
    remote_file = {};
    char byte = 0;
    return read(pipe.read_end.get(), &byte, 1) == 1 && copy_byte(0) == 1 ? 0 : 1;
  });
  EXPECT_TRUE(wait_for_call(job_id, SYS_read));
  EXPECT_OK(cluster.pause_process("client-1"));
  EXPECT_EQ(write(pipe.write_end.get(), "x", 1), 1);
  EXPECT_TRUE(wait_for_call(job_id, SYS_copy_file_range));
  std::this_thread::sleep_for(100ms);
  kill(job_id, SIGKILL);
  EXPECT_EQ(wait_for_status(job_id), SIGKILL);

  clone_args arguments{
      .exit_signal = SIGCHLD, .set_tid = reinterpret_cast<uintptr_t>(&job_id), .set_tid_size = 1};
  const int64_t successor_id = syscall(SYS_clone3, &arguments, sizeof(arguments));
  if (successor_id == 0) {
    const int poller = epoll_create1(EPOLL_CLOEXEC);
    epoll_event event{.events = EPOLLIN};
    epoll_ctl(poller, EPOLL_CTL_ADD, pipe.read_end.get(), &event);
    _exit(get_errno(epoll_pwait(poller, &event, 1, -1, nullptr)));
  }
  EXPECT_TRUE(successor_id < 0 || wait_for_call(job_id, SYS_epoll_pwait));
  EXPECT_OK(cluster.resume_process("client-1"));
  if (successor_id < 0) GTEST_SKIP() << "clone3 cannot select a process id";
  EXPECT_EQ(send_file_at(file, 0, 1), "r");
  std::this_thread::sleep_for(200ms);
  EXPECT_EQ(write(pipe.write_end.get(), "x", 1), 1);
  EXPECT_EQ(wait_for_status(job_id), 0);
}

TEST_F(TracedCallerTest, PositionOfJobWithAnotherTracerFollowsAppends) {
  const pid_t job_id = fork_job([&] {
    ptrace(PTRACE_TRACEME, 0, nullptr, nullptr);
    file = open_file(get_path(0), O_WRONLY | O_APPEND);
    off_t size = 0;
    for (int index = 0; index < kRoundCount; ++index) {
      const std::string record(index % 20 == 19 ? 3 * kMiB : 1, 'a');
      size += 1 + std::ssize(record);
      // The inherited descriptor is shared, but pwrite() has no position.
      if (pwrite(remote_file.get(), "r", 1, 0) != 1) return 1;
      int error_number = get_errno(write(file.get(), record.data(), record.size()));
      if (error_number == EBUSY) {
        error_number = get_errno(write(file.get(), record.data(), record.size()));
      }
      if (error_number != 0 || lseek(file.get(), 0, SEEK_CUR) != size) return 2;
    }
    return 0;
  });
  EXPECT_EQ(wait_for_status(job_id), 0);
}

// The parameter is whether the job shares its descriptor with its parent.
class TracedAppendTest : public TracedCallerTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, TracedAppendTest, testing::Bool());

TEST_P(TracedAppendTest, ContendedAppendUnderAnotherTracerFailsOnce) {
  if (geteuid() != 0) GTEST_SKIP() << "requires root";
  outdate_kernel_size();
  file = open_file(get_path(0), O_WRONLY);
  const pid_t job_id = fork_job([&] {
    ptrace(PTRACE_TRACEME, 0, nullptr, nullptr);
    if (!GetParam()) file = open_file(get_path(0), O_WRONLY);
    fcntl(file.get(), F_SETFL, O_APPEND);
    if (write(file.get(), "a", 1) != 1 || pwrite(remote_file.get(), "r", 1, 0) != 1) return 1;
    if (get_errno(write(file.get(), "b", 1)) != EBUSY) return 2;
    return write(file.get(), "c", 1) == 1 && lseek(file.get(), 0, SEEK_CUR) == 4 ? 0 : 3;
  });
  EXPECT_EQ(wait_for_status(job_id), 0);
  EXPECT_EQ(read_file(get_path(1)), "rarc");
}

TEST_F(TracedCallerTest, NewDescriptorUnderAnotherTracerAppendsAfterRemoteAppendOrTruncation) {
  file = {};
  const pid_t job_id = fork_job([&] {
    ptrace(PTRACE_TRACEME, 0, nullptr, nullptr);
    for (int index = 0; index < kRoundCount; ++index) {
      if (index % 20 == 0 && ftruncate(remote_file.get(), 0) != 0) return 1;
      if (pwrite(remote_file.get(), "r", 1, 0) != 1) return 2;
      const FileDescriptor log = open_file(get_path(0), O_WRONLY | O_CREAT | O_APPEND);
      if (write(log.get(), "a", 1) != 1) return 3;
      if (lseek(log.get(), 0, SEEK_CUR) != off_t{2} * (index % 20 + 1)) return 4;
    }
    return 0;
  });
  EXPECT_EQ(wait_for_status(job_id), 0);
}

// The first call ends at the old size, and the second one has loaded the new size.
TEST_F(TracedCallerTest, JobWithAnotherTracerCopiesAcrossTheOldEndOfFile) {
  ASSERT_EQ(write(file.get(), "a", 1), 1);
  outdate_kernel_size();
  const pid_t job_id = fork_job([&] {
    ptrace(PTRACE_TRACEME, 0, nullptr, nullptr);
    return copy_byte(0) == 1 && copy_byte(1) == 1 && copy_byte(2) == 0 ? 0 : 1;
  });
  EXPECT_EQ(wait_for_status(job_id), 0);
}

TEST_F(TracedCallerTest, ExecAndExitOfAnotherThreadEndTheJob) {
  for (int index = 0; index < 20; ++index) {
    const pid_t job_id = fork_job([&] {
      std::thread([&] {
        while (append_remotely() && write(file.get(), "a", 1) == 1) {
        }
      }).detach();
      std::this_thread::sleep_for(30ms + (1ms * index));
      return index % 2 == 0 ? 0 : execlp("true", "true", nullptr);
    });
    EXPECT_EQ(wait_for_status(job_id, WUNTRACED), 0);
  }
}

class TracerFaultTest : public TracedCallerTest {
 public:
  static constexpr int kCallFailed = 1;
  static constexpr int kWrongResult = 2;

  std::vector<std::string> get_cluster_options() const override { return {"--lease=3s"}; }

  // The job repeats `step` until that returns an exit status, or stop_job() is called. With
  // `is_stopped`, its call has ended when the daemon is paused.
  void pause_daemon_while_attached(
      bool is_stopped, const std::function<int(off_t step_index)>& step,
      const std::function<bool()>& is_expected_state = [] { return true; }) {
    const pid_t daemon_id = cluster.get_process_id("client-0").value();
    job_id = fork_job([&] {
      pollfd stop_event{.fd = stop_pipe.read_end.get(), .events = POLLIN};
      int status = 0;
      for (off_t index = 0; status == 0 && poll(&stop_event, 1, 0) == 0; ++index)
        status = step(index);
      return status;
    });
    ASSERT_TRUE(wait_until([&] {
      for (int index = 0; index < 1000; ++index) {
        if (!is_job_traced(daemon_id, is_stopped)) continue;
        kill(daemon_id, SIGSTOP);
        EXPECT_OK(cluster.pause_process("client-0"));
        if (is_job_traced(daemon_id, is_stopped) && is_expected_state()) return true;
        EXPECT_OK(cluster.resume_process("client-0"));
      }
      return false;
    }));
  }
  // The daemon of mount 1 traces the job too.
  bool is_job_traced(pid_t daemon_id, bool is_stopped) const {
    constexpr std::string_view kTracerField = "TracerPid:";
    const std::string status = read_file(fmt::format("/proc/{}/status", job_id)).value();
    const pid_t tracer_id =
        std::stoi(status.substr(status.find(kTracerField) + kTracerField.size()));
    return std::filesystem::exists(fmt::format("/proc/{}/task/{}", daemon_id, tracer_id)) &&
           (!is_stopped || status.find("State:\tt") != std::string::npos);
  }
  // True if the daemon has the file open, and none of its threads waits for a request.
  bool has_idle_descriptor(pid_t daemon_id) const {
    std::error_code error;
    return std::ranges::any_of(
               std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", daemon_id)),
               [&](const auto& entry) {
                 return read_symlink(entry.path(), error) == get_path(0);
               }) &&
           !cluster.has_blocked_thread("client-0");
  }
  int stop_job() const {
    EXPECT_EQ(write(stop_pipe.write_end.get(), "x", 1), 1);
    return wait_for_status(job_id, WUNTRACED);
  }
  int check_append(off_t step_index) const {
    if (!append_remotely() || write(file.get(), "a", 1) != 1) return kCallFailed;
    return lseek(file.get(), 0, SEEK_CUR) == 2 * (step_index + 1) ? 0 : kWrongResult;
  }
  int check_copy(off_t step_index) const {
    const ssize_t count = append_remotely() ? copy_byte(step_index) : -1;
    if (count < 0) return kCallFailed;
    return count == 1 ? 0 : kWrongResult;
  }
  void resume_after_lease() {
    std::this_thread::sleep_for(4s);
    EXPECT_OK(cluster.resume_process("client-0"));
    EXPECT_THAT(stop_job(), testing::AnyOf(0, W_EXITCODE(kCallFailed, 0)));
  }

  const Pipe stop_pipe = create_pipe().value();
  pid_t job_id = 0;
};

TEST_F(TracerFaultTest, AppenderDiesWithTheDaemon) {
  pause_daemon_while_attached(/*is_stopped=*/true,
                              [&](off_t index) { return check_append(index); });
  EXPECT_OK(cluster.kill_process("client-0"));
  EXPECT_EQ(stop_job(), SIGKILL);
}

// The last thread closes the daemon's copy of the job's descriptor, and waits for that FLUSH.
TEST_F(TracerFaultTest, KilledDaemonExitsIfItsMainThreadIsTheLast) {
  const Process daemon = Process::open(cluster.get_process_id("client-0").value()).value();
  pause_daemon_while_attached(/*is_stopped=*/true, [&](off_t index) { return check_append(index); },
                              [&] { return has_idle_descriptor(daemon.get_id()); });
  ASSERT_EQ(ptrace(PTRACE_SEIZE, daemon.get_id(), nullptr, PTRACE_O_TRACEEXIT), 0);
  wait_for_status(daemon.get_id(), __WALL);
  daemon.send_signal(SIGKILL);
  EXPECT_EQ(wait_for_status(daemon.get_id(), __WALL), W_STOPCODE(SIGTRAP | PTRACE_EVENT_EXIT << 8));
  const std::string status_path = fmt::format("/proc/{}/status", daemon.get_id());
  EXPECT_TRUE(wait_until(
      [&] { return read_file(status_path).value().find("Threads:\t1\n") != std::string::npos; }));
  EXPECT_EQ(ptrace(PTRACE_DETACH, daemon.get_id(), nullptr, nullptr), 0);
  const bool has_exited = daemon.wait_for_exit(20s);
  EXPECT_TRUE(has_exited);
  if (!has_exited) umount2(cluster.get_mount_path(0).c_str(), MNT_FORCE);
  EXPECT_EQ(stop_job(), SIGKILL);
}

TEST_F(TracerFaultTest, AppenderGetsNoWrongPositionAfterPause) {
  pause_daemon_while_attached(/*is_stopped=*/true,
                              [&](off_t index) { return check_append(index); });
  resume_after_lease();
}

TEST_F(TracerFaultTest, CopyContinuesOrFailsAfterTheDaemonDies) {
  file = open_file(get_path(0), O_RDONLY);
  pause_daemon_while_attached(/*is_stopped=*/false, [&](off_t index) { return check_copy(index); });
  EXPECT_OK(cluster.kill_process("client-0"));
  EXPECT_THAT(stop_job(), testing::AnyOf(0, W_EXITCODE(kCallFailed, 0)));
}

TEST_F(TracerFaultTest, CopyFindsNoOldEndOfFileAfterPause) {
  file = open_file(get_path(0), O_RDONLY);
  pause_daemon_while_attached(/*is_stopped=*/false, [&](off_t index) { return check_copy(index); });
  resume_after_lease();
}

#ifdef __x86_64__
// Each pointer must be below 4 GiB.
int run_32_bit_call(int number, std::array<uint64_t, 6> arguments) {
  asm volatile("mov %6, %%r8; movq %%rbp, %%xmm0; mov %%r8, %%rbp; int $0x80; movq %%xmm0, %%rbp"
               : "+a"(number)
               : "b"(arguments[0]), "c"(arguments[1]), "d"(arguments[2]), "S"(arguments[3]),
                 "D"(arguments[4]), "rm"(arguments[5])
               : "memory", "r8", "r9", "r10", "r11", "xmm0");
  return number;
}

TEST_F(TracedCallerTest, CallsOf32BitProgramsFollowAppends) {
  constexpr int kWrite = 4;
  constexpr int kSchedYield = 158;
  constexpr int kCopyFileRange = 377;
  constexpr int kPwritev2 = 379;
  if (wait_for_status(fork_job([] { return run_32_bit_call(kSchedYield, {}); })) != 0) {
    GTEST_SKIP() << "the kernel has no 32-bit calls";
  }
  // An iovec, and then its byte.
  auto* words = static_cast<uint32_t*>(mmap(nullptr, kPageSize, PROT_READ | PROT_WRITE,
                                            MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0));
  const auto address = reinterpret_cast<uintptr_t>(words);
  std::ranges::copy(std::array<uint32_t, 3>{static_cast<uint32_t>(address + 8), 1, 'a'}, words);
  file = open_file(get_path(0), O_RDWR);
  const auto descriptor = static_cast<uint64_t>(file.get());

  ASSERT_TRUE(append_remotely());
  EXPECT_EQ(
      run_32_bit_call(kCopyFileRange, {descriptor, 0, static_cast<uint64_t>(copy.get()), 0, 1}), 1);
  ASSERT_TRUE(append_remotely());
  EXPECT_EQ(run_32_bit_call(kPwritev2, {descriptor, address, 1, 0, 0, RWF_APPEND}), 1);
  EXPECT_EQ(read_file(get_path(0)), "rra");
  ASSERT_EQ(fcntl(file.get(), F_SETFL, O_APPEND), 0);
  ASSERT_TRUE(append_remotely());
  EXPECT_EQ(run_32_bit_call(kWrite, {descriptor, address + 8, 1}), 1);
  EXPECT_EQ(lseek(file.get(), 0, SEEK_CUR), 5);
  munmap(words, kPageSize);
}
#endif

}  // namespace
}  // namespace capfs
