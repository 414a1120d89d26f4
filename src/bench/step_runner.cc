#include "bench/step_runner.h"

namespace capfs {
namespace {

// In addition to the poll interval, for which the coordinator delays its reply.
constexpr Duration kReplyTimeout = 4s;
// The coordinator shares its uplink with the measured traffic, so it can still receive the polls of
// a worker that has lost several replies in a row. That worker must not exit.
constexpr int kSilenceFactor = 4;

}  // namespace

Result<void> run_coordinated_steps(RpcCaller& caller, const Address& coordinator_address,
                                   const BenchmarkProtocol& protocol, proto::BenchmarkWorker worker,
                                   Duration join_timeout, StepRunner& runner) {
  using Response = proto::PollCoordinatorResponse;
  proto::PollCoordinatorRequest request;
  request.set_format(std::string(protocol.format));
  *request.mutable_worker() = std::move(worker);
  bool is_running_step = false;
  for (Duration timeout = join_timeout;; timeout = kSilenceFactor * protocol.silence_timeout) {
    CAPFS_ASSIGN_OR_RETURN(
        const Response response,
        caller.call_until_answered<Response>(coordinator_address, request, timeout,
                                             {.timeout = protocol.poll_interval + kReplyTimeout}));
    request.clear_result();
    if (response.is_finished()) break;
    if (response.has_step() && !is_running_step) {
      request.set_step_number(response.step_number());
      CAPFS_RETURN_IF_ERROR(runner.start_step(response.step()));
      is_running_step = true;
    }
    if (!is_running_step) continue;
    if (std::optional<std::string> result = runner.wait_for_result(protocol.poll_interval)) {
      request.set_result(*std::move(result));
      is_running_step = false;
    }
  }

  request.set_is_leaving(true);
  // The coordinator may exit before it replies.
  std::ignore = caller.call<Response>(coordinator_address, request, {.timeout = 1s});
  if (!is_running_step) return {};
  return make_error(ErrorCode::kTimeout, "step {} was still running when the coordinator ended it",
                    request.step_number());
}

}  // namespace capfs
