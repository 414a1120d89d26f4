#include "bench/load/load_worker.h"

#include <deque>
#include <thread>

#include "bench/benchmark_mounts.h"
#include "bench/load/load_client.h"
#include "bench/load/load_result.h"
#include "bench/load/load_steps.h"
#include "bench/step_runner.h"
#include "cli/direct_client.h"
#include "cli/peer_network.h"

// Null in a build without jemalloc.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size,
                                     void* new_value, size_t new_size);

namespace capfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kShutdownTimeout = 20s;

// Clients on separate machines share no allocator. On a saturated machine, a thread that is
// preempted with an arena's lock would stop the other clients for seconds.
void create_thread_arena() {
  unsigned arena_index = 0;
  size_t size = sizeof(arena_index);
  if (mallctl == nullptr || mallctl("arenas.create", &arena_index, &size, nullptr, 0) != 0) return;
  mallctl("thread.arena", nullptr, nullptr, &arena_index, size);
}

// One client, with its own loop, sessions, connections and cache.
struct HostedClient {
  SystemEventLoop* loop = nullptr;
  std::unique_ptr<DirectClient> client;  // Null for a mount.
  std::unique_ptr<LoadTarget> target;
  std::unique_ptr<LoadClient> load;
  TaskScope tasks;
};

class LoadWorker final : public StepRunner {
 public:
  LoadWorker(std::unique_ptr<ProcessRuntime> runtime, TimePoint start_time)
      : runtime_(std::move(runtime)), start_time_(start_time) {}
  ~LoadWorker() override { runtime_->stop_loops(); }

  Result<void> start_clients(const LoadWorkerOptions& options) {
    for (uint32_t index = 0; index < options.client_count; ++index) {
      CAPFS_RETURN_IF_ERROR(add_client(options, index));
    }
    runtime_->start_loops();
    return {};
  }

  Result<void> start_step(const std::string& serialized_step) override {
    CAPFS_ASSIGN_OR_RETURN(const auto step,
                           parse_benchmark_message<proto::LoadStep>(serialized_step));
    uint32_t client_index = step.first_client_index();
    for (HostedClient& hosted : clients_) {
      results_.push_back(
          start_task(*hosted.loop, hosted.tasks, hosted.load->run_step(step, client_index++)));
    }
    return {};
  }

  std::optional<std::string> wait_for_result(Duration timeout) override {
    if (!wait_for_futures(results_, timeout)) return std::nullopt;
    proto::LoadResult result;
    for (auto& future : std::exchange(results_, {})) merge_results(result, future.get());
    result.set_max_uptime_ns(Duration(Clock::now() - start_time_).count());
    return result.SerializeAsString();
  }

  // Other clients then need not wait for the leases.
  void close_sessions() {
    std::vector<std::future<Result<void>>> closings;
    for (HostedClient& hosted : clients_) {
      if (!hosted.client) continue;
      closings.push_back(
          start_task(*hosted.loop, hosted.tasks, hosted.client->get_client().shut_down()));
    }
    wait_for_futures(closings, kShutdownTimeout);
  }

 private:
  template <typename T>
  static bool wait_for_futures(const std::vector<std::future<T>>& futures, Duration timeout) {
    const TimePoint deadline = Clock::now() + timeout;
    return std::ranges::all_of(futures, [deadline](const std::future<T>& future) {
      return future.wait_until(deadline) == std::future_status::ready;
    });
  }

  Result<void> add_client(const LoadWorkerOptions& options, uint32_t index) {
    CAPFS_ASSIGN_OR_RETURN(const NetworkLoop* network, runtime_->add_loop("client"));
    HostedClient& hosted = clients_.emplace_back();
    hosted.loop = network->loop.get();
    hosted.loop->post(create_thread_arena);
    if (options.mount_point.empty()) {
      const std::filesystem::path directory = options.cache_directory / std::to_string(index);
      ClientOptions client_options = options.client_options.client_options;
      client_options.client_name = get_host_name() + ":" + directory.native();
      client_options.peer_mode =
          select_peer_mode(runtime_->get_config(), options.client_options.peer_mode_name);
      client_options.compression_mode = select_compression_mode(
          runtime_->get_config(), options.client_options.compression_mode_name);
      CAPFS_ASSIGN_OR_RETURN(hosted.client,
                             DirectClient::create(*runtime_, *network, directory, client_options));
      hosted.target =
          create_client_target(hosted.client->get_client(), hosted.client->get_metrics());
    } else {
      hosted.target = create_mount_target(*hosted.loop, options.mount_point);
    }
    hosted.load = std::make_unique<LoadClient>(*hosted.loop, *hosted.target);
    return {};
  }

  std::unique_ptr<ProcessRuntime> runtime_;
  const TimePoint start_time_;
  std::deque<HostedClient> clients_;
  std::vector<std::future<proto::LoadResult>> results_;
};

Result<void> check_options(const LoadWorkerOptions& options) {
  if (options.mount_point.empty() == options.cache_directory.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "give either --mount or --cache-directory");
  }
  if (options.mount_point.empty()) return {};
  if (options.client_count == 1) return check_directory(options.mount_point);
  return make_error(ErrorCode::kInvalidArgument, "a --mount is one client, but --clients is {}",
                    options.client_count);
}

}  // namespace

Result<void> run_load_worker(const LoadWorkerOptions& options) {
  const TimePoint start_time = Clock::now();
  CAPFS_RETURN_IF_ERROR(check_options(options));
  CAPFS_ASSIGN_OR_RETURN(
      const std::unique_ptr<RpcCaller> caller,
      RpcCaller::create(options.access, Role::kWorker, /*listener_role=*/Role::kWorker));
  CAPFS_ASSIGN_OR_RETURN(std::unique_ptr<ProcessRuntime> runtime,
                         ProcessRuntime::create(options.access, Role::kWorker, kWorkerName));
  LoadWorker worker(std::move(runtime), start_time);
  CAPFS_RETURN_IF_ERROR(worker.start_clients(options));
  proto::BenchmarkWorker identity;
  identity.set_name(get_host_name() + ":" + options.mount_point.native() +
                    options.cache_directory.native());
  identity.set_client_count(options.client_count);
  Result<void> result = run_coordinated_steps(*caller, *options.coordinator_address, kLoadProtocol,
                                              std::move(identity), options.join_timeout, worker);
  worker.close_sessions();
  return result;
}

}  // namespace capfs
