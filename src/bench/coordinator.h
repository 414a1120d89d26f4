#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>

#include "bench/coordinator.pb.h"
#include "bench/local_workers.h"
#include "cli/rpc_caller.h"

namespace capfs {

// What the coordinator and the workers of one benchmark must agree on.
struct BenchmarkProtocol {
  std::string_view format;
  // Names a client in messages.
  std::string_view client_noun;
  Duration poll_interval;
  // After this long without a message, either side considers the other dead.
  Duration silence_timeout;
};

struct StepReport {
  std::string worker_name;  // Escaped.
  // Serialized. kUnavailable for a silent worker, and kTimeout for one that exceeded the timeout.
  Result<std::string> result;
  // When the result arrived, on the coordinator's std::chrono::steady_clock.
  TimePoint end_time;
};

// Sends the steps of a benchmark to the workers that have joined, and collects their results.
// Because only the coordinator reads a clock, the machines need no synchronized clocks. The methods
// block, and fail after SIGINT or SIGTERM. Call them from one thread.
class Coordinator {
 public:
  // Returns the serialized step of `workers[index]`.
  using StepFactory =
      std::function<std::string(std::span<const proto::BenchmarkWorker> workers, size_t index)>;

  // Admits workers until they have `client_count` clients. Without `address`, it listens on a free
  // loopback port.
  static Result<std::unique_ptr<Coordinator>> create(const ClusterAccess& access,
                                                     const std::optional<Address>& address,
                                                     const BenchmarkProtocol& protocol,
                                                     uint32_t client_count);
  Coordinator(std::unique_ptr<RpcCaller> caller, const BenchmarkProtocol& protocol,
              uint32_t client_count);
  // Tells the workers to exit.
  ~Coordinator();

  const Address& get_address() const { return address_; }
  uint32_t count_joined_clients();
  Result<void> wait_for_clients(const LocalWorkers& local_workers, Duration timeout);

  // Returns one report for each worker. A worker that is silent, or that exceeds `timeout`, fails
  // this and all later steps.
  Result<std::vector<StepReport>> run_step(const StepFactory& create_step, Duration timeout);

 private:
  struct Worker {
    proto::BenchmarkWorker identity;
    TimePoint last_poll_time;
    std::string step;
    std::optional<StepReport> report;
    std::optional<Error> loss_cause;
    bool has_left = false;
  };

  Task<Result<Reply<proto::PollCoordinatorResponse>>> handle_poll(
      proto::PollCoordinatorRequest request);
  void start_step(const StepFactory& create_step);
  void record_report(Worker& worker, Result<std::string> result);
  // Returns nullopt if a worker has not reported after a short wait.
  Task<std::optional<std::vector<StepReport>>> collect_reports(TimePoint deadline);
  Task<> dismiss_workers();

  std::unique_ptr<RpcCaller> caller_;
  SystemEventLoop& loop_;
  const BenchmarkProtocol protocol_;
  const uint32_t expected_client_count_;
  Address address_;
  // The rest belongs to `loop_`.
  std::map<std::pair<std::string, uint64_t>, Worker> workers_;
  uint32_t client_count_ = 0;
  uint32_t step_number_ = 0;
  size_t report_count_ = 0;
  bool is_finished_ = false;
  Condition step_started_;
  Condition step_finished_;
};

}  // namespace capfs
