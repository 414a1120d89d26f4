#include "support/dev_cluster.h"

#include <sys/stat.h>

#include <cmath>
#include <csignal>
#include <cstdlib>

#include "base/check.h"
#include "base/whole_file.h"
#include "dev/daemon_directory.h"
#include "fuse/control.h"

namespace capfs {
namespace {

constexpr Duration kExitTimeout = 120s;

// A thread in an uninterruptible wait stops before it runs user code again, once another thread has
// begun the stop. It may wait for the stopped threads, as a kernel invalidation waits for a READ.
// One letter for each thread. Empty if a thread has exited meanwhile.
std::string read_thread_states(pid_t process_id) {
  std::string states;
  for (const auto& entry :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process_id))) {
    const Result<std::string> status = read_whole_file(entry.path() / "stat");
    if (!status) return "";
    states += status->at(status->rfind(") ") + 2);
  }
  return states;
}

bool is_process_stopped(pid_t process_id) {
  const std::string states = read_thread_states(process_id);
  return states.find('T') != std::string::npos &&
         states.find_first_not_of("TD") == std::string::npos;
}

}  // namespace

DevCluster::DevCluster(Duration timeout) {
  std::string path = std::filesystem::canonical(testing::TempDir()) / "capfs-test-XXXXXX";
  CAPFS_CHECK(::mkdtemp(path.data()) != nullptr, "mkdtemp {}: errno {}", path, errno);
  ::chmod(path.c_str(), 0755);  // Tests access the mounts as other users.
  temporary_directory_ = path;

  Pipe pipe = create_pipe().value();
  cleanup_pipe_ = std::move(pipe.write_end);
  // CTest kills the descendants of a test that times out, so the script must not be one.
  const Result<void> result = run_program({"setsid", "--fork", CAPFS_CLEANUP_SCRIPT_PATH,
                                           get_capfs_path(), path, std::to_string(timeout / 1s)},
                                          {.extra_descriptor = pipe.read_end.get()})
                                  .check_success();
  CAPFS_CHECK(result, "the cleanup script did not start: {}", result.error().message);
}

DevCluster::~DevCluster() {
  EXPECT_FALSE(std::filesystem::exists(temporary_directory_ / "timed-out"))
      << "the cluster was stopped because the test timed out";
  if (std::filesystem::exists(get_directory() / "run")) {
    EXPECT_OK(run_dev_command("down", {"--flush-timeout=10s"}));
  }
  check_logs();
  EXPECT_EQ(::write(cleanup_pipe_.get(), "\n", 1), 1);
  EXPECT_TRUE(wait_until([&] { return !std::filesystem::exists(temporary_directory_); }));
}

void DevCluster::check_logs() const {
  std::error_code error;
  const std::vector<std::filesystem::path> log_files(
      std::filesystem::directory_iterator(get_directory() / "log", error), {});
  for (const std::filesystem::path& log_file : log_files) {
    const std::string log = read_log(log_file.stem());
    for (const char* marker : {"Sanitizer", "runtime error:", "check failed", "terminate called"}) {
      const size_t offset = log.find(marker);
      if (offset == std::string::npos) continue;
      ADD_FAILURE() << log_file << ":\n" << log.substr(log.rfind('\n', offset) + 1, 16 * kKiB);
    }
  }
  if (!testing::Test::HasFailure()) return;
  for (const std::filesystem::path& log_file : log_files) {
    fmt::print("The end of {}:{}\n", log_file.filename().native(), read_log_tail(log_file));
  }
}

Result<void> DevCluster::run_dev_command(const std::string& command,
                                         std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {"dev", command, get_directory()});
  // The command holds the pipe, so the cleanup after a killed test cannot overtake it.
  return run_capfs(std::move(arguments), {.extra_descriptor = cleanup_pipe_.get()}).check_success();
}

Result<void> DevCluster::start(const std::vector<std::string>& options) {
  std::vector<std::string> all_options = add_namespace_option(options);
  if (geteuid() != 0) {
    all_options.insert(all_options.end(),
                       {"--allow-stale-end-of-file", "--allow-ineffective-syncfs"});
  }
  return run_dev_command("up", all_options);
}

Result<void> DevCluster::stop() { return run_dev_command("down", {}); }

std::filesystem::path DevCluster::get_mount_path(size_t client_index) const {
  return get_directory() / "mnt" / std::to_string(client_index);
}

std::filesystem::path DevCluster::get_state_directory(const std::string& name) const {
  return get_directory() / "state" / name;
}

std::string DevCluster::read_log(const std::string& name) const {
  return read_whole_file(get_directory() / "log" / (name + ".log"), kGiB).value_or("");
}

Result<Process> DevCluster::find_process(const std::string& name) const {
  const std::optional<DaemonId> id = DaemonId::parse_name(name);
  CAPFS_CHECK(id, "{} is not the name of a daemon", name);
  std::optional<Process> process = DaemonDirectory(get_directory()).find_process(*id);
  if (process) return std::move(*process);
  return make_error(ErrorCode::kNotFound, "{} is not running", name);
}

Result<pid_t> DevCluster::get_process_id(const std::string& name) const {
  CAPFS_ASSIGN_OR_RETURN(const Process process, find_process(name));
  return process.get_id();
}

Result<void> DevCluster::end_process(const std::string& name, int signal_number) {
  CAPFS_ASSIGN_OR_RETURN(const Process process, find_process(name));
  process.send_signal(signal_number);
  if (process.wait_for_exit(kExitTimeout)) return {};
  const ProgramResult stacks =
      run_program({"sh", "-c", fmt::format("head /proc/{}/task/*/stack", process.get_id())});
  return make_error(ErrorCode::kTimeout, "{} did not exit after signal {}:\n{}", name,
                    signal_number, stacks.output);
}

Result<void> DevCluster::kill_process(const std::string& name) {
  return end_process(name, SIGKILL);
}

Result<void> DevCluster::terminate_process(const std::string& name) {
  return end_process(name, SIGTERM);
}

Result<void> DevCluster::pause_process(const std::string& name) {
  CAPFS_ASSIGN_OR_RETURN(const Process process, find_process(name));
  process.send_signal(SIGSTOP);
  if (wait_until([&] { return is_process_stopped(process.get_id()); })) return {};
  return make_error(ErrorCode::kTimeout, "a thread of {} did not stop", name);
}

bool DevCluster::has_blocked_thread(const std::string& name) const {
  const std::string states = read_thread_states(get_process_id(name).value());
  return states.empty() || states.find_first_not_of('T') != std::string::npos;
}

Result<void> DevCluster::resume_process(const std::string& name) {
  CAPFS_ASSIGN_OR_RETURN(const Process process, find_process(name));
  process.send_signal(SIGCONT);
  return {};
}

Result<void> DevCluster::start_process(const std::string& name) {
  return run_dev_command("start", {name});
}

Result<void> DevCluster::restart_process(const std::string& name) {
  CAPFS_RETURN_IF_ERROR(kill_process(name));
  return start_process(name);
}

double DevCluster::get_client_metric(size_t client_index, const std::string& metric_name,
                                     const Metrics::Labels& labels) const {
  const Result<double> value = read_mount_metric(get_mount_path(client_index), metric_name, labels);
  EXPECT_OK(value);
  return value.value_or(NAN);
}

nlohmann::json DevCluster::get_status() const {
  return nlohmann::json::parse(
      run_capfs({"status", "--cluster", get_cluster_file(), "--json", "--timeout=20s"}).output);
}

Result<void> DevCluster::wait_until_healthy(Duration timeout) const {
  Result<void> result;
  wait_until(
      [&] {
        result = run_capfs({"status", "--cluster", get_cluster_file()}).check_success();
        return result.has_value();
      },
      timeout);
  return result;
}

}  // namespace capfs
