#include "cli/process_runtime.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <csignal>
#include <utility>

#include "base/config_file.h"
#include "base/log.h"
#include "base/text.h"
#include "rpc/credentials_watcher.h"

namespace capfs {
namespace {

sigset_t get_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return signals;
}

}  // namespace

void initialize_process() {
  std::signal(SIGPIPE, SIG_IGN);

  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
    // Once there are threads, each doubling of the descriptor table waits for an RCU grace period.
    constexpr rlim_t kInitialTableSize = 32768;
    ::close(
        ::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min(limit.rlim_cur, kInitialTableSize) - 1));
  }
  initialize_log();
}

void block_termination_signals() {
  const sigset_t signals = get_termination_signals();
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

void wait_for_termination() {
  const sigset_t signals = get_termination_signals();
  int signal_number = 0;
  ::sigwait(&signals, &signal_number);
}

bool wait_for_termination(Duration timeout) {
  const sigset_t signals = get_termination_signals();
  const timespec limit{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s) / 1ns};
  return ::sigtimedwait(&signals, nullptr, &limit) > 0;
}

void request_termination() { ::kill(::getpid(), SIGTERM); }

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  ::gethostname(name.data(), name.size() - 1);
  return name.data();
}

Result<std::filesystem::path> create_temporary_directory() {
  std::error_code error;
  std::filesystem::path parent = std::filesystem::temp_directory_path(error);
  if (!error) parent = std::filesystem::canonical(parent, error);
  if (error) return make_system_error(error.value(), "the temporary directory (TMPDIR)");
  std::string path = parent / "capfs-XXXXXX";
  if (::mkdtemp(path.data()) == nullptr) {
    return make_system_error(errno, "create " + escape_bytes(path));
  }
  return path;
}

std::filesystem::path get_credentials_path(const std::filesystem::path& cluster_file,
                                           const std::string& name) {
  return cluster_file.parent_path() / "credentials" / (name + ".pem");
}

Result<uint32_t> find_server_index(const std::vector<ServerConfig>& servers,
                                   const std::string& name) {
  std::vector<std::string_view> names;
  for (const ServerConfig& server : servers) {
    if (server.name == name) return static_cast<uint32_t>(names.size());
    names.push_back(server.name);
  }
  return make_error(ErrorCode::kNotFound, "the server name \"{}\" is not one of {}",
                    escape_bytes(name), fmt::join(names, ", "));
}

Result<std::unique_ptr<ProcessRuntime>> ProcessRuntime::create(
    const ClusterAccess& access, Role role, const std::string& default_credentials_name) {
  CAPFS_ASSIGN_OR_RETURN(ClusterConfig config, read_cluster_config(access.cluster_file));
  const std::filesystem::path credentials_file =
      access.credentials_file.empty()
          ? get_credentials_path(access.cluster_file, default_credentials_name)
          : access.credentials_file;
  CAPFS_ASSIGN_OR_RETURN(Credentials credentials, read_credentials(credentials_file));
  if (credentials.identity.role != role) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the credentials in {} have the role {}, but this command needs the role {}",
                      escape_bytes(credentials_file.native()),
                      get_role_name(credentials.identity.role), get_role_name(role));
  }
  return std::make_unique<ProcessRuntime>(std::move(config), std::move(credentials));
}

ProcessRuntime::ProcessRuntime(ClusterConfig config, Credentials credentials)
    : config_(std::move(config)),
      credentials_(std::move(credentials)),
      worker_pools_(std::make_shared<WorkerPools>()),
      network_threads_(std::make_shared<NetworkThreads>()) {}

Result<NetworkLoop*> ProcessRuntime::add_loop(const std::string& name,
                                              TlsTransportOptions options) {
  auto network_loop = std::make_unique<NetworkLoop>();
  network_loop->loop = std::make_unique<SystemEventLoop>(worker_pools_, name);
  CAPFS_ASSIGN_OR_RETURN(network_loop->transport, add_transport(*network_loop->loop, options));
  return loops_.emplace_back(std::move(network_loop)).get();
}

Result<TlsTransport*> ProcessRuntime::add_transport(EventLoop& loop, TlsTransportOptions options) {
  options.metrics = &metrics_;
  const std::lock_guard lock(mutex_);
  CAPFS_ASSIGN_OR_RETURN(auto transport,
                         TlsTransport::create(loop, network_threads_, credentials_, options));
  return transports_.emplace_back(std::move(transport)).get();
}

void ProcessRuntime::remove_transport(const Transport* transport) {
  const std::lock_guard lock(mutex_);
  std::erase_if(transports_, [&](const auto& entry) { return entry.get() == transport; });
}

void ProcessRuntime::remove_loop(const NetworkLoop* network_loop) {
  remove_transport(network_loop->transport);
  std::erase_if(loops_, [&](const auto& entry) { return entry.get() == network_loop; });
}

void ProcessRuntime::start_loops() {
  ThreadPool::reserve_threads_of_all_pools();
  for (const auto& network_loop : loops_) network_loop->loop->start();
  if (credentials_.file.empty()) return;
  credentials_watcher_ =
      watch_credentials(credentials_, std::bind_front(&ProcessRuntime::replace_credentials, this));
}

void ProcessRuntime::replace_credentials(const Credentials& credentials) {
  const std::lock_guard lock(mutex_);
  credentials_ = credentials;
  for (const auto& transport : transports_) {
    const Result<void> result = transport->replace_credentials(credentials);
    if (!result) spdlog::error("{}", result.error().message);
  }
}

void ProcessRuntime::stop_loops() {
  credentials_watcher_ = {};
  for (const auto& network_loop : loops_) network_loop->loop->stop();
}

}  // namespace capfs
