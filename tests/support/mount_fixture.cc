#include "support/mount_fixture.h"

#include <sys/fsuid.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>

#include <atomic>
#include <csetjmp>
#include <csignal>
#include <cstring>
#include <thread>

#include "base/check.h"
#include "base/whole_file.h"
#include "fuse/control.h"

namespace capfs {
namespace {

thread_local sigjmp_buf* bus_error_target = nullptr;

// Returns false after SIGBUS.
bool copy_mapped_bytes(char* destination, const char* source, size_t size) {
  static const bool kIsHandlerInstalled = [] {
    struct sigaction action{};
    action.sa_handler = [](int) {
      if (bus_error_target == nullptr) std::abort();
      siglongjmp(*std::exchange(bus_error_target, nullptr), 1);
    };
    return sigaction(SIGBUS, &action, nullptr) == 0;
  }();
  CAPFS_CHECK(kIsHandlerInstalled, "sigaction failed");
  sigjmp_buf target;
  // Saving the signal mask would add a system call to each access.
  if (sigsetjmp(target, /*savemask=*/0) != 0) {
    sigset_t no_signals;
    sigemptyset(&no_signals);
    pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
    return false;
  }
  bus_error_target = &target;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  std::memcpy(destination, source, size);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  bus_error_target = nullptr;
  return true;
}

ReadOutcome make_outcome(std::string data, ssize_t size) {
  if (size < 0) return tl::unexpected(errno);
  data.resize(size);
  return data;
}

}  // namespace

FileDescriptor open_file(const std::string& path, int flags, mode_t mode) {
  return FileDescriptor(open(path.c_str(), flags | O_CLOEXEC, mode));
}

void write_at(const FileDescriptor& file, uint64_t offset, std::string_view data) {
  ASSERT_EQ(pwrite(file.get(), data.data(), data.size(), offset), std::ssize(data))
      << "errno=" << errno;
}

void write_file(const std::string& path, std::string_view data) {
  const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_TRUNC);
  ASSERT_TRUE(file.is_open()) << path << ": errno=" << errno;
  write_at(file, 0, data);
}

struct stat get_status(const std::string& path) {
  struct stat status{};
  EXPECT_EQ(get_errno(lstat(path.c_str(), &status)), 0) << path;
  return status;
}

struct stat get_status(const FileDescriptor& file) {
  struct stat status{};
  EXPECT_EQ(get_errno(fstat(file.get(), &status)), 0);
  return status;
}

ReadOutcome read_at(const FileDescriptor& file, uint64_t offset, size_t size) {
  std::string data(size, '\0');
  const ssize_t read_size = pread(file.get(), data.data(), size, offset);
  return make_outcome(std::move(data), read_size);
}

ReadOutcome read_file(const std::string& path) {
  const FileDescriptor file = open_file(path, O_RDONLY);
  if (!file.is_open()) return tl::unexpected(errno);
  for (std::string data;;) {
    ReadOutcome part = read_at(file, data.size(), std::max(data.size(), kPageSize));
    if (!part) return part;
    if (part->empty()) return data;
    data += *part;
  }
}

ReadOutcome send_file_at(const FileDescriptor& file, uint64_t offset, size_t size) {
  thread_local const Pipe pipe = create_pipe().value();
  auto position = static_cast<off_t>(offset);
  const ssize_t sent_size = sendfile(pipe.write_end.get(), file.get(), &position, size);
  if (sent_size <= 0) return make_outcome("", sent_size);
  std::string data(sent_size, '\0');
  const ssize_t read_size = read(pipe.read_end.get(), data.data(), data.size());
  return make_outcome(std::move(data), read_size);
}

int64_t run_aio_request(iocb request) {
  iocb* request_pointer = &request;
  aio_context_t context = 0;
  EXPECT_EQ(syscall(SYS_io_setup, 1, &context), 0);
  io_event completion{.res = -get_errno(syscall(SYS_io_submit, context, 1, &request_pointer))};
  if (completion.res == 0)
    EXPECT_EQ(syscall(SYS_io_getevents, context, 1, 1, &completion, nullptr), 1);
  syscall(SYS_io_destroy, context);
  return completion.res;
}

void run_as_other_user(const std::function<void()>& action) {
  std::thread([&] {
    setfsgid(kOtherUserId);
    setfsuid(kOtherUserId);
    action();
  }).join();
}

Mapping::Mapping(const FileDescriptor& file, size_t size, int protection)
    : size_(size),
      address_(static_cast<char*>(mmap(nullptr, size, protection, MAP_SHARED, file.get(), 0))) {
  CAPFS_CHECK(address_ != MAP_FAILED, "mmap: errno={}", errno);
}

ReadOutcome Mapping::load(size_t offset, size_t size) const {
  std::string data(size, '\0');
  if (!copy_mapped_bytes(data.data(), address_ + offset, size)) return tl::unexpected(EFAULT);
  return data;
}

bool Mapping::store(size_t offset, std::string_view data) const {
  return copy_mapped_bytes(address_ + offset, data.data(), data.size());
}

void MountTest::SetUp() {
  std::vector<std::string> options = get_cluster_options();
  options.insert(options.end(), {"--mounts=2", "--metadata-servers=1", "--data-servers=1"});
  ASSERT_OK(cluster.start(options));
}

std::vector<std::string> MountTest::make_mount_arguments(
    const std::filesystem::path& mount_point) const {
  return add_namespace_option({get_capfs_path(), "mount", "--cluster", cluster.get_cluster_file(),
                               "--cache-directory", cluster.get_temporary_directory() / "cache",
                               mount_point});
}

Result<Process> MountTest::find_watchdog() const {
  CAPFS_ASSIGN_OR_RETURN(const pid_t daemon_id, cluster.get_process_id("client-0"));
  const std::string path = fmt::format("/proc/{0}/task/{0}/children", daemon_id);
  // The mount appears before the fork.
  wait_until([&] { return read_whole_file(path) != ""; });
  CAPFS_ASSIGN_OR_RETURN(const std::string children, read_whole_file(path));
  return Process::open(std::stoi(children));
}

Result<Process> MountTest::spawn_mount(const std::filesystem::path& mount_point,
                                       std::vector<std::string> prefix,
                                       const std::vector<std::string>& options) const {
  std::error_code error;
  std::filesystem::create_directory(mount_point, error);
  std::ranges::move(make_mount_arguments(mount_point), std::back_inserter(prefix));
  std::ranges::copy(options, std::back_inserter(prefix));
  const std::filesystem::path log_file = cluster.get_temporary_directory() / "mount.log";
  CAPFS_ASSIGN_OR_RETURN(Process process,
                         Process::spawn({.arguments = prefix, .output_file = log_file}));
  wait_until([&] { return !process.is_running() || read_mount_metrics(mount_point).has_value(); });
  if (process.is_running()) return process;
  return make_error(ErrorCode::kIoError, "the mount process exited:{}", read_log_tail(log_file));
}

}  // namespace capfs
