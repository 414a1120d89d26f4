#pragma once

// The wiring that the daemons and the administrator commands share.

#include <filesystem>
#include <future>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <type_traits>
#include <vector>

#include "base/cluster_config.h"
#include "base/metrics.h"
#include "base/system_event_loop.h"
#include "base/task.h"
#include "rpc/tls_transport.h"

namespace capfs {

// Sends the log to stderr, ignores SIGPIPE and raises the descriptor limit to its hard limit. The
// variable SPDLOG_LEVEL selects the log level. main() calls it.
void initialize_process();

// Blocks SIGTERM and SIGINT, so that they wait for wait_for_termination(). A daemon calls it before
// it starts a thread. Child processes inherit the signal mask.
void block_termination_signals();
// Blocks until SIGTERM or SIGINT arrives, or until request_termination() is called.
void wait_for_termination();
// Returns false if no termination signal has arrived after at most `timeout`.
bool wait_for_termination(Duration timeout);
// Sends SIGTERM to this process. Thread-safe.
void request_termination();

std::string get_host_name();

// Returns the canonical path of a new directory below TMPDIR.
Result<std::filesystem::path> create_temporary_directory();

// Returns where `capfs init` stores the credentials `name`, beside `cluster_file`.
std::filesystem::path get_credentials_path(const std::filesystem::path& cluster_file,
                                           const std::string& name);

// Fails with a message that lists the valid names.
Result<uint32_t> find_server_index(const std::vector<ServerConfig>& servers,
                                   const std::string& name);

inline constexpr const char* kAdministratorName = "administrator";
inline constexpr const char* kWorkerName = "worker";

struct ClusterAccess {
  std::filesystem::path cluster_file;
  std::filesystem::path credentials_file{};  // If empty, the default beside `cluster_file`.
};

// An event loop and the transport that delivers to it.
struct NetworkLoop {
  std::unique_ptr<SystemEventLoop> loop;
  TlsTransport* transport = nullptr;
};

// The configuration, credentials, metrics and threads of one process. Create it, add loops,
// construct the objects that use them, start_loops(), and stop_loops() before those objects are
// destroyed. Not thread-safe.
class ProcessRuntime {
 public:
  // Reads the configuration and the credentials, by default those of `default_credentials_name`.
  // Fails if they do not have `role`. Starts no thread.
  static Result<std::unique_ptr<ProcessRuntime>> create(
      const ClusterAccess& access, Role role, const std::string& default_credentials_name);

  ProcessRuntime(ClusterConfig config, Credentials credentials);
  ProcessRuntime(const ProcessRuntime&) = delete;
  ProcessRuntime& operator=(const ProcessRuntime&) = delete;
  ~ProcessRuntime() { stop_loops(); }

  const ClusterConfig& get_config() const { return config_; }
  Credentials get_credentials() const {
    const std::lock_guard lock(mutex_);
    return credentials_;
  }
  Metrics& get_metrics() { return metrics_; }
  // Blocks as NetworkThreads::resolve_hosts() does.
  void resolve_metadata_hosts() { network_threads_->resolve_hosts(config_.metadata_servers); }

  // Adds a loop that is not running yet, and that lives until remove_loop(). `name` is the name
  // of its thread.
  Result<NetworkLoop*> add_loop(const std::string& name, TlsTransportOptions options = {});
  // Adds a further transport for one of those loops. It lives until remove_transport().
  Result<TlsTransport*> add_transport(EventLoop& loop, TlsTransportOptions options);
  // Requires that its loop has stopped.
  void remove_transport(const Transport* transport);
  // Destroys a loop that has stopped, and its transport.
  void remove_loop(const NetworkLoop* network_loop);
  // Starts the loops that exist now. Call at most once. Until stop_loops(), a renewal of the
  // credentials file takes effect.
  void start_loops();
  // Idempotent.
  void stop_loops();

 private:
  void replace_credentials(const Credentials& credentials);

  ClusterConfig config_;
  // The watcher's thread holds it while it changes `credentials_` and reads `transports_`.
  mutable std::mutex mutex_;
  Credentials credentials_;
  Metrics metrics_;
  std::shared_ptr<WorkerPools> worker_pools_;
  std::shared_ptr<NetworkThreads> network_threads_;
  std::vector<std::unique_ptr<NetworkLoop>> loops_;
  std::vector<std::unique_ptr<TlsTransport>> transports_;
  std::jthread credentials_watcher_;
};

namespace internal {

template <typename T>
Task<> fulfill_promise(Task<T> task, std::promise<T> promise) {
  if constexpr (std::is_void_v<T>) {
    co_await std::move(task);
    promise.set_value();
  } else {
    promise.set_value(co_await std::move(task));
  }
}

}  // namespace internal

// Starts `task` in `scope`, which belongs to the running `loop`. The caller must not be on it.
template <typename T>
std::future<T> start_task(SystemEventLoop& loop, TaskScope& scope, Task<T> task) {
  std::promise<T> promise;
  std::future<T> future = promise.get_future();
  loop.run_and_wait(
      [&] { scope.spawn(internal::fulfill_promise(std::move(task), std::move(promise))); });
  return future;
}

// Runs `task` on `loop` and blocks until it returns. `loop` must keep running until then, and the
// caller must not be on it.
template <typename T>
T run_task_and_wait(SystemEventLoop& loop, Task<T> task) {
  TaskScope scope;
  std::future<T> future = start_task(loop, scope, std::move(task));
  future.wait();
  // The callback that fulfilled the promise uses `scope` until it returns.
  loop.run_and_wait([] {});
  return future.get();
}

}  // namespace capfs
