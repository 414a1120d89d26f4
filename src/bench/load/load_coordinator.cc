#include "bench/load/load_coordinator.h"

#include <thread>

#include "base/text.h"
#include "bench/interruption.h"
#include "bench/load/load_result.h"

namespace capfs {
namespace {

constexpr Duration kCheckInterval = 20ms;
// For the last replies to leave.
constexpr Duration kDismissalDelay = 300ms;

}  // namespace

Result<std::unique_ptr<LoadCoordinator>> LoadCoordinator::create(const ClusterAccess& access,
                                                                 const Address& address) {
  CAPFS_ASSIGN_OR_RETURN(std::unique_ptr<RpcCaller> caller,
                         RpcCaller::create(access, Role::kWorker));
  auto coordinator = std::make_unique<LoadCoordinator>(std::move(caller));
  CAPFS_ASSIGN_OR_RETURN(
      coordinator->address_,
      coordinator->caller_->serve_workers<proto::PollLoadRequest, proto::PollLoadResponse>(
          address, std::bind_front(&LoadCoordinator::handle_poll, coordinator.get())));
  return coordinator;
}

LoadCoordinator::LoadCoordinator(std::unique_ptr<RpcCaller> caller)
    : caller_(std::move(caller)), step_started_(caller_->get_loop()) {}

LoadCoordinator::~LoadCoordinator() {
  run_task_and_wait(caller_->get_loop(), dismiss_workers());
  caller_->get_loop().stop();
  caller_->get_endpoint().cancel_handlers();
}

Task<> LoadCoordinator::dismiss_workers() {
  is_finished_ = true;
  step_started_.notify_all();
  co_await sleep_for(caller_->get_loop(), kDismissalDelay);
}

uint32_t LoadCoordinator::count_joined_clients() {
  uint32_t client_count = 0;
  caller_->get_loop().run_and_wait([&] { client_count = client_count_; });
  return client_count;
}

Result<proto::LoadResult> LoadCoordinator::run_step(proto::LoadStep step, Duration timeout) {
  SystemEventLoop& loop = caller_->get_loop();
  loop.run_and_wait([&] {
    uint32_t client_index = 0;
    for (auto& [name, worker] : workers_) {
      worker.first_client_index = std::exchange(client_index, client_index + worker.client_count);
    }
    step_ = std::move(step);
    step_.set_client_count(client_count_);
    ++step_number_;
    result_.Clear();
    step_started_.notify_all();
  });
  const TimePoint deadline = loop.get_time() + timeout;
  std::optional<proto::LoadResult> result;
  while (!result) {
    CAPFS_RETURN_IF_ERROR(check_interruption());
    std::this_thread::sleep_for(kCheckInterval);
    loop.run_and_wait([&] {
      if (!has_running_worker(deadline)) result = result_;
    });
  }
  return *std::move(result);
}

bool LoadCoordinator::has_running_worker(TimePoint deadline) {
  const TimePoint now = caller_->get_loop().get_time();
  bool is_running = false;
  for (auto& [name, worker] : workers_) {
    if (worker.is_dismissed || worker.finished_step_number == step_number_) continue;
    worker.is_dismissed = now >= deadline || now - worker.last_poll_time >= kLoadSilenceTimeout;
    if (now >= deadline) {
      record_failure(result_, {ErrorCode::kTimeout, "the worker " + name + " exceeded --timeout"});
    }
    is_running |= !worker.is_dismissed;
  }
  return is_running;
}

Task<Result<Reply<proto::PollLoadResponse>>> LoadCoordinator::handle_poll(
    proto::PollLoadRequest request) {
  if (request.format_version() != kLoadFormatVersion) {
    co_return make_error(ErrorCode::kNotSupported,
                         "the worker has the format version {}, but the coordinator has {}",
                         request.format_version(), kLoadFormatVersion);
  }
  if (!workers_.contains(request.worker_name())) {
    if (step_number_ > 0) {
      co_return make_error(ErrorCode::kBusy, "the load has started without the worker {}",
                           escape_bytes(request.worker_name()));
    }
    workers_[request.worker_name()].client_count = request.client_count();
    client_count_ += request.client_count();
  }
  Worker& worker = workers_[request.worker_name()];
  worker.last_poll_time = caller_->get_loop().get_time();
  if (request.step_number() == step_number_) {
    if (request.has_result() && !worker.is_dismissed &&
        std::exchange(worker.finished_step_number, step_number_) != step_number_) {
      merge_results(result_, request.result());
    }
    const bool is_idle = worker.finished_step_number == step_number_;
    if (is_idle && !is_finished_) co_await step_started_.wait_for(kLoadPollInterval);
  }

  Reply<proto::PollLoadResponse> reply;
  reply.body.set_is_finished(is_finished_ || worker.is_dismissed);
  reply.body.set_step_number(step_number_);
  *reply.body.mutable_step() = step_;
  reply.body.set_first_client_index(worker.first_client_index);
  co_return reply;
}

}  // namespace capfs
