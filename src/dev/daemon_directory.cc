#include "dev/daemon_directory.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <set>
#include <thread>

#include "base/text.h"
#include "base/whole_file.h"
#include "cli/cluster_directory.h"
#include "dev/dev_metrics.h"
#include "dev/mount_point.h"

namespace capfs {
namespace {

using Clock = std::chrono::steady_clock;

// By DaemonKind.
constexpr std::array<std::string_view, 3> kNamePrefixes{"metadata-", "data-", "client-"};
constexpr Duration kStartTimeout = 60s;
constexpr Duration kExitTimeout = 10s;
// For a killed client's watchdog to invalidate the kernel's caches before the mount is aborted.
constexpr Duration kWatchdogDelay = 200ms;
constexpr Duration kPollInterval = 20ms;

std::vector<std::filesystem::path> list_entries(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  return names;
}

// Does not sync: the file is meaningless after a power loss.
Result<void> write_run_file(const std::filesystem::path& path, const std::string& content) {
  const std::string temporary_path = path.native() + ".new";
  if ((std::ofstream(temporary_path) << content << std::flush) &&
      ::rename(temporary_path.c_str(), path.c_str()) == 0) {
    return {};
  }
  return make_system_error(errno, "write " + escape_bytes(path.native()));
}

// A client's watchdog is its child or, below a supervisor, its grandchild.
void resume_with_children(const Process& process) {
  for (const Process& child : process.list_children()) resume_with_children(child);
  process.send_signal(SIGCONT);
}

void wait_for_exits(const std::map<DaemonId, Process>& processes, Duration timeout,
                    const std::function<bool()>& should_continue = nullptr) {
  const TimePoint deadline = Clock::now() + timeout;
  for (const auto& [id, process] : processes) {
    while (!process.wait_for_exit(std::min<Duration>(deadline - Clock::now(), 500ms))) {
      if (Clock::now() >= deadline || (should_continue && !should_continue())) return;
    }
  }
}

}  // namespace

std::optional<DaemonId> DaemonId::parse_name(const std::string& name) {
  for (const DaemonKind kind : {DaemonKind::kMetadata, DaemonKind::kData, DaemonKind::kClient}) {
    DaemonId id{kind, 0};
    if (absl::SimpleAtoi(name.substr(name.find('-') + 1), &id.index) && id.get_name() == name) {
      return id;
    }
  }
  return std::nullopt;
}

std::string DaemonId::get_name() const {
  return fmt::format("{}{}", kNamePrefixes.at(static_cast<size_t>(kind)), index);
}

std::vector<DaemonId> make_daemon_ids(DaemonKind kind, size_t count) {
  std::vector<DaemonId> ids;
  ids.reserve(count);
  for (uint32_t index = 0; index < count; ++index) ids.push_back({kind, index});
  return ids;
}

std::filesystem::path DaemonDirectory::get_mount_point(uint32_t client_index) const {
  return directory_ / "mnt" / std::to_string(client_index);
}

std::filesystem::path DaemonDirectory::get_path(const char* subdirectory, DaemonId id,
                                                const char* suffix) const {
  return directory_ / subdirectory / (id.get_name() + suffix);
}

std::vector<DaemonId> DaemonDirectory::list_daemons() const {
  std::set<DaemonId> ids;
  for (const std::filesystem::path& name : list_entries(directory_ / "run")) {
    if (const auto id = DaemonId::parse_name(name.stem())) ids.insert(*id);
  }
  for (const std::filesystem::path& name : list_entries(directory_ / "mnt")) {
    if (const auto id = DaemonId::parse_name("client-" + name.native())) ids.insert(*id);
  }
  return {ids.begin(), ids.end()};
}

Result<FileDescriptor> DaemonDirectory::lock_directory() const {
  FileDescriptor descriptor(::open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (descriptor.is_open() && ::flock(descriptor.get(), LOCK_EX) == 0) return descriptor;
  return make_system_error(errno, "lock " + escape_bytes(directory_.native()));
}

Result<std::string> DaemonDirectory::read_identity(const Process& process) const {
  // With the inode number, a copy of the directory does not claim the daemons of the original.
  struct stat status{};
  if (::stat(directory_.c_str(), &status) != 0) {
    return make_system_error(errno, "stat " + escape_bytes(directory_.native()));
  }
  CAPFS_ASSIGN_OR_RETURN(const std::string identity, process.read_identity());
  return fmt::format("{}\n{}{}\n", process.get_id(), identity, status.st_ino);
}

bool DaemonDirectory::is_supervised(DaemonId id) const {
  return id.kind == DaemonKind::kClient && arguments_.client_options.contains(kRestartOption);
}

Result<void> DaemonDirectory::write_run_files(DaemonId id, const Process& process) const {
  CAPFS_ASSIGN_OR_RETURN(const std::string identity, read_identity(process));
  CAPFS_RETURN_IF_ERROR(write_run_file(get_path("run", id, ".identity"), identity));
  if (is_supervised(id)) return {};
  return write_run_file(get_path("run", id, ".pid"), fmt::format("{}\n", process.get_id()));
}

std::optional<Process> DaemonDirectory::find_process(DaemonId id) const {
  const Result<std::string> recorded_identity = read_whole_file(get_path("run", id, ".identity"));
  pid_t process_id = 0;
  if (!recorded_identity ||
      !absl::SimpleAtoi(recorded_identity->substr(0, recorded_identity->find('\n')), &process_id)) {
    return std::nullopt;
  }
  Result<Process> process = Process::open(process_id);
  // In this order: a process that is still running was also the one whose identity was read.
  if (!process || read_identity(*process).value_or("") != *recorded_identity ||
      !process->is_running()) {
    return std::nullopt;
  }
  return std::move(*process);
}

Result<std::vector<std::string>> DaemonDirectory::build_arguments(DaemonId id) const {
  CAPFS_ASSIGN_OR_RETURN(const std::string program, get_program_path());
  const bool is_client = id.kind == DaemonKind::kClient;
  OptionValues options;
  std::vector<std::string> arguments{program};
  if (is_client) {
    arguments.insert(arguments.end(), {"mount", get_mount_point(id.index)});
    options = arguments_.client_options;
    if (is_supervised(id)) options["--pid-file"] = get_path("run", id, ".pid");
  } else {
    arguments.emplace_back(id.kind == DaemonKind::kData ? "data-server" : "metadata-server");
    if (id.kind == DaemonKind::kData) options = arguments_.data_server_options;
    // A process restarts faster than a machine.
    if (id.kind == DaemonKind::kMetadata) options["--replacement-delay"] = "30s";
    options["--ready-fd"] = std::to_string(kExtraDescriptorNumber);
  }
  if (!arguments_.metrics_host.empty()) {
    CAPFS_ASSIGN_OR_RETURN(const Address address, get_metrics_address(arguments_.metrics_host, id));
    options["--metrics-listen"] = address.format();
  }
  options["--cluster"] = arguments_.cluster_file;
  options["--name"] = id.get_name();
  options[is_client ? "--cache-directory" : "--state-directory"] = get_path("state", id, "");
  std::ranges::copy(format_arguments(options), std::back_inserter(arguments));
  return arguments;
}

Result<void> DaemonDirectory::spawn_unless_running(DaemonId id) {
  if (started_daemons_.contains(id)) return {};
  CAPFS_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_directory());
  if (const std::optional<Process> process = find_process(id)) {
    resume_with_children(*process);
    return {};
  }
  for (const char* subdirectory : {"run", "log", "state"}) {
    CAPFS_RETURN_IF_ERROR(ensure_directory(directory_ / subdirectory));
  }
  Pipe ready_pipe;
  if (id.kind == DaemonKind::kClient) {
    // From here on, a mount in this directory is that of the new client.
    CAPFS_RETURN_IF_ERROR(detach_capfs_mounts(get_mount_point(id.index), /*is_final=*/false));
    if (!fuse::has_guard_mount(get_mount_point(id.index))) {
      CAPFS_RETURN_IF_ERROR(ensure_directory(get_mount_point(id.index)));
    }
  } else {
    CAPFS_ASSIGN_OR_RETURN(ready_pipe, create_pipe());
  }

  CAPFS_ASSIGN_OR_RETURN(StartedDaemon daemon, spawn_daemon(id, std::move(ready_pipe)));
  Result<void> result = write_run_files(id, daemon.process);
  if (!result) daemon.process.send_signal(SIGKILL);
  started_daemons_.emplace(id, std::move(daemon));
  return result;
}

Result<DaemonDirectory::StartedDaemon> DaemonDirectory::spawn_daemon(
    DaemonId id, Pipe ready_pipe, const std::vector<std::string>& additional_arguments) const {
  SpawnOptions options{.output_file = get_path("log", id, ".log"),
                       .extra_descriptor = ready_pipe.write_end.get(),
                       .is_detached = true};
  CAPFS_ASSIGN_OR_RETURN(options.arguments, build_arguments(id));
  std::ranges::copy(additional_arguments, std::back_inserter(options.arguments));
  std::error_code error;
  const uint64_t log_size = std::filesystem::file_size(options.output_file, error);
  CAPFS_ASSIGN_OR_RETURN(Process process, Process::spawn(options));
  return StartedDaemon{std::move(process), error ? 0 : log_size, std::move(ready_pipe.read_end)};
}

// The lock keeps another command from taking the client for stopped once the old process has
// exited.
Result<void> DaemonDirectory::run_takeover(DaemonId id) {
  CAPFS_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_directory());
  const std::optional<Process> old_process = find_process(id);
  if (!old_process) {
    return make_error(ErrorCode::kNotFound, "{} is not running; use `capfs dev start`",
                      id.get_name());
  }
  resume_with_children(*old_process);
  CAPFS_ASSIGN_OR_RETURN(StartedDaemon daemon, spawn_daemon(id, {}, {"--takeover"}));
  const Process& process = started_daemons_.emplace(id, std::move(daemon)).first->second.process;
  while (!old_process->wait_for_exit(kPollInterval)) CAPFS_RETURN_IF_ERROR(check_exit(id));
  CAPFS_RETURN_IF_ERROR(check_exit(id));
  return write_run_files(id, process);
}

Result<void> DaemonDirectory::replace_client(DaemonId id) {
  CAPFS_RETURN_IF_ERROR(run_takeover(id));
  return start_working_mounts({id});
}

Result<void> DaemonDirectory::check_exit(DaemonId id) {
  const auto entry = started_daemons_.find(id);
  if (entry == started_daemons_.end()) return {};
  const std::optional<int> exit_status = entry->second.process.get_exit_status();
  if (!exit_status) return {};
  const std::filesystem::path log_file = get_path("log", id, ".log");
  return make_error(ErrorCode::kUnavailable, "{} exited with status {}. The end of {}:{}",
                    id.get_name(), *exit_status, escape_bytes(log_file.native()),
                    read_log_tail(log_file, entry->second.log_offset));
}

Result<void> DaemonDirectory::check_started(const std::vector<DaemonId>& ids) {
  for (const DaemonId id : ids) {
    if (id.kind == DaemonKind::kClient && !fuse::has_capfs_mount(get_mount_point(id.index))) {
      return make_error(ErrorCode::kUnavailable, "{} has not mounted", id.get_name());
    }
    const auto entry = started_daemons_.find(id);
    if (entry == started_daemons_.end() || !entry->second.ready_pipe.is_open()) continue;
    FileDescriptor& ready_pipe = entry->second.ready_pipe;
    char byte = 0;
    if (!wait_until_readable(ready_pipe, 0s) || ::read(ready_pipe.get(), &byte, 1) != 1) {
      return make_error(ErrorCode::kUnavailable, "{} is not listening", id.get_name());
    }
    ready_pipe = FileDescriptor();
  }
  return {};
}

Result<void> DaemonDirectory::start_daemons(const std::vector<DaemonId>& ids,
                                            const std::function<Result<void>()>& check_ready) {
  const TimePoint deadline = Clock::now() + kStartTimeout + (ids.size() * 200ms);
  while (true) {
    // In each iteration, because a daemon that was just killed may still have been running.
    for (const DaemonId id : ids) CAPFS_RETURN_IF_ERROR(spawn_unless_running(id));
    Result<void> readiness = check_started(ids);
    if (readiness && check_ready) readiness = check_ready();
    for (const auto& [id, daemon] : started_daemons_) CAPFS_RETURN_IF_ERROR(check_exit(id));
    if (readiness) return {};
    if (Clock::now() >= deadline) {
      return make_error(ErrorCode::kTimeout, "the start timed out; see the logs in {}: {}",
                        escape_bytes((directory_ / "log").native()), readiness.error().message);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

Result<void> DaemonDirectory::start_working_mounts(const std::vector<DaemonId>& client_ids) {
  size_t working_count = 0;
  std::optional<Process> probe;
  Result<void> result = start_daemons(client_ids, [&]() -> Result<void> {
    for (; working_count < client_ids.size(); ++working_count) {
      const DaemonId id = client_ids[working_count];
      if (!probe) {
        CAPFS_ASSIGN_OR_RETURN(probe, start_mount_probe(get_mount_point(id.index)));
      }
      probe->wait_for_exit(200ms);
      const std::optional<int> exit_status = probe->get_exit_status();
      if (exit_status) probe.reset();
      if (exit_status != 0) {
        return make_error(ErrorCode::kUnavailable, "the mount of {} {}", id.get_name(),
                          exit_status ? "fails requests" : "does not answer");
      }
    }
    return {};
  });
  if (probe) probe->send_signal(SIGKILL);
  return result;
}

DaemonDirectory::ProcessMap DaemonDirectory::resume_daemons(
    const std::vector<DaemonId>& ids) const {
  ProcessMap processes;
  for (const DaemonId id : ids) {
    if (std::optional<Process> process = find_process(id)) {
      resume_with_children(*process);
      processes.emplace(id, std::move(*process));
    }
  }
  return processes;
}

Result<void> DaemonDirectory::remove_daemons(const std::vector<DaemonId>& ids,
                                             const ProcessMap& processes) {
  bool has_killed_client = false;
  for (const auto& [id, process] : processes) {
    if (!process.is_running()) continue;
    const bool is_client = id.kind == DaemonKind::kClient;
    fmt::print(stderr, "capfs: {} did not exit after SIGTERM, and is killed{}\n", id.get_name(),
               is_client ? "; its buffered writes, if any, are lost" : "");
    process.send_signal(SIGKILL);
    has_killed_client |= is_client;
  }
  if (has_killed_client) std::this_thread::sleep_for(kWatchdogDelay);

  Result<void> result;
  // Before the wait: a killed client does not exit while a thread waits for its own mount.
  for (const DaemonId id : ids) {
    if (id.kind != DaemonKind::kClient) continue;
    Result<void> detach_result = detach_capfs_mounts(get_mount_point(id.index), /*is_final=*/true);
    if (result) result = std::move(detach_result);
  }
  wait_for_exits(processes, kExitTimeout);

  CAPFS_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_directory());
  for (const DaemonId id : ids) {
    if (const std::optional<Process> process = find_process(id)) {
      if (!result) continue;
      result = make_error(ErrorCode::kBusy, "{} (process {}) is still running", id.get_name(),
                          process->get_id());
      continue;
    }
    ::unlink(get_path("run", id, ".pid").c_str());
    ::unlink(get_path("run", id, ".identity").c_str());
    if (auto daemon = started_daemons_.extract(id)) daemon.mapped().process.get_exit_status();
  }
  return result;
}

Result<void> DaemonDirectory::stop_daemons(const std::vector<DaemonId>& ids, Duration flush_timeout,
                                           const std::function<bool()>& can_flush) {
  std::vector<DaemonId> client_ids;
  std::vector<DaemonId> server_ids;
  for (const DaemonId id : ids) {
    (id.kind == DaemonKind::kClient ? client_ids : server_ids).push_back(id);
  }
  const ProcessMap servers = resume_daemons(server_ids);
  const ProcessMap clients = resume_daemons(client_ids);

  for (const auto& [id, client] : clients) client.send_signal(SIGTERM);
  wait_for_exits(clients, flush_timeout, can_flush);
  const Result<void> client_result = remove_daemons(client_ids, clients);

  for (const auto& [id, server] : servers) server.send_signal(SIGTERM);
  wait_for_exits(servers, kExitTimeout);
  const Result<void> server_result = remove_daemons(server_ids, servers);
  return client_result ? server_result : client_result;
}

Result<void> DaemonDirectory::stop_started_daemons(Duration flush_timeout) {
  std::vector<DaemonId> ids;
  ids.reserve(started_daemons_.size());
  for (const auto& [id, daemon] : started_daemons_) ids.push_back(id);
  return stop_daemons(ids, flush_timeout);
}

}  // namespace capfs
