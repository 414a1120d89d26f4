#include "bench/coordinator.h"

#include <algorithm>
#include <thread>

#include "base/text.h"
#include "bench/interruption.h"

namespace capfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kCheckInterval = 100ms;
constexpr Duration kDismissalTimeout = 3s;
constexpr size_t kMaxNameLength = 512;

}  // namespace

Result<std::unique_ptr<Coordinator>> Coordinator::create(const ClusterAccess& access,
                                                         const std::optional<Address>& address,
                                                         const BenchmarkProtocol& protocol,
                                                         uint32_t client_count) {
  CAPFS_ASSIGN_OR_RETURN(std::unique_ptr<RpcCaller> caller,
                         RpcCaller::create(access, Role::kWorker));
  auto coordinator = std::make_unique<Coordinator>(std::move(caller), protocol, client_count);
  CAPFS_ASSIGN_OR_RETURN(
      coordinator->address_,
      coordinator->caller_
          ->serve_workers<proto::PollCoordinatorRequest, proto::PollCoordinatorResponse>(
              address.value_or(Address{"127.0.0.1", 0}),
              std::bind_front(&Coordinator::handle_poll, coordinator.get())));
  return coordinator;
}

Coordinator::Coordinator(std::unique_ptr<RpcCaller> caller, const BenchmarkProtocol& protocol,
                         uint32_t client_count)
    : caller_(std::move(caller)),
      loop_(caller_->get_loop()),
      protocol_(protocol),
      expected_client_count_(client_count),
      step_started_(loop_),
      step_finished_(loop_) {}

Coordinator::~Coordinator() {
  run_task_and_wait(loop_, dismiss_workers());
  loop_.stop();
  caller_->get_endpoint().cancel_handlers();
}

uint32_t Coordinator::count_joined_clients() {
  uint32_t client_count = 0;
  loop_.run_and_wait([&] { client_count = client_count_; });
  return client_count;
}

Result<void> Coordinator::wait_for_clients(const LocalWorkers& local_workers, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  while (count_joined_clients() < expected_client_count_) {
    CAPFS_RETURN_IF_ERROR(check_interruption());
    CAPFS_RETURN_IF_ERROR(local_workers.check_running());
    if (Clock::now() >= deadline) {
      return make_error(ErrorCode::kTimeout, "only {} of {} {}s joined within --timeout {}",
                        count_joined_clients(), expected_client_count_, protocol_.client_noun,
                        format_duration(timeout));
    }
    std::this_thread::sleep_for(10ms);
  }
  return {};
}

Result<std::vector<StepReport>> Coordinator::run_step(const StepFactory& create_step,
                                                      Duration timeout) {
  loop_.run_and_wait([&] { start_step(create_step); });
  const TimePoint deadline = Clock::now() + timeout;
  while (true) {
    auto reports = run_task_and_wait(loop_, collect_reports(deadline));
    CAPFS_RETURN_IF_ERROR(check_interruption());
    if (reports) return *std::move(reports);
  }
}

void Coordinator::start_step(const StepFactory& create_step) {
  std::vector<proto::BenchmarkWorker> identities;
  identities.reserve(workers_.size());
  for (const auto& [key, worker] : workers_) identities.push_back(worker.identity);
  for (size_t index = 0; auto& [key, worker] : workers_) {
    worker.step = create_step(identities, index++);
    worker.report.reset();
  }
  ++step_number_;
  report_count_ = 0;
  step_started_.notify_all();
}

Task<Result<Reply<proto::PollCoordinatorResponse>>> Coordinator::handle_poll(
    proto::PollCoordinatorRequest request) {
  if (request.format() != protocol_.format) {
    co_return make_error(ErrorCode::kNotSupported,
                         "the worker has the format \"{}\", but the coordinator has \"{}\"",
                         escape_bytes(request.format().substr(0, kMaxNameLength)),
                         protocol_.format);
  }
  const std::pair key(request.worker().name(), request.worker().id());
  if (!workers_.contains(key)) {
    if (client_count_ >= expected_client_count_) {
      co_return make_error(ErrorCode::kBusy, "the benchmark already has its {} {}s", client_count_,
                           protocol_.client_noun);
    }
    workers_[key].identity = request.worker();
    client_count_ += request.worker().client_count();
  }
  Worker& worker = workers_[key];
  worker.last_poll_time = Clock::now();
  worker.has_left |= request.is_leaving();
  if (request.step_number() == step_number_) {
    if (request.has_result() && !worker.report) {
      record_report(worker, std::move(*request.mutable_result()));
    }
    const bool is_idle = worker.report || step_number_ == 0;
    if (is_idle && !is_finished_ && !worker.loss_cause) {
      co_await step_started_.wait_for(protocol_.poll_interval);
    }
  }

  Reply<proto::PollCoordinatorResponse> reply;
  reply.body.set_is_finished(is_finished_ || worker.loss_cause);
  reply.body.set_step_number(step_number_);
  if (request.step_number() != step_number_) reply.body.set_step(worker.step);
  co_return reply;
}

void Coordinator::record_report(Worker& worker, Result<std::string> result) {
  worker.report = {escape_bytes(worker.identity.name().substr(0, kMaxNameLength)),
                   std::move(result), Clock::now()};
  if (++report_count_ == workers_.size()) step_finished_.notify_all();
}

Task<std::optional<std::vector<StepReport>>> Coordinator::collect_reports(TimePoint deadline) {
  const TimePoint now = Clock::now();
  for (auto& [key, worker] : workers_) {
    if (worker.report) continue;
    const bool is_silent = now - worker.last_poll_time >= protocol_.silence_timeout;
    if (!worker.loss_cause && (is_silent || now >= deadline)) {
      worker.loss_cause = {
          is_silent ? ErrorCode::kUnavailable : ErrorCode::kTimeout,
          fmt::format("the {} {}", protocol_.client_noun,
                      is_silent ? "stopped sending messages" : "exceeded --timeout")};
    }
    if (worker.loss_cause) record_report(worker, tl::unexpected(*worker.loss_cause));
  }
  if (report_count_ < workers_.size()) co_await step_finished_.wait_for(kCheckInterval);
  if (report_count_ < workers_.size()) co_return std::nullopt;

  std::vector<StepReport> reports;
  reports.reserve(workers_.size());
  for (const auto& [key, worker] : workers_) reports.push_back(*worker.report);
  co_return reports;
}

Task<> Coordinator::dismiss_workers() {
  is_finished_ = true;
  step_started_.notify_all();
  const auto is_present = [](const auto& entry) {
    return !entry.second.has_left && !entry.second.loss_cause;
  };
  const TimePoint deadline = Clock::now() + kDismissalTimeout;
  while (std::ranges::any_of(workers_, is_present) && Clock::now() < deadline) {
    co_await sleep_for(loop_, 5ms);
  }
}

}  // namespace capfs
