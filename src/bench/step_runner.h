#pragma once

// A worker's side of coordinator.proto.

#include "bench/coordinator.h"

namespace capfs {

class StepRunner {
 public:
  virtual ~StepRunner() = default;

  // Starts the serialized `step`, and does not wait for it.
  virtual Result<void> start_step(const std::string& step) = 0;
  // Returns the serialized result, or nullopt if `timeout` expires first.
  virtual std::optional<std::string> wait_for_result(Duration timeout) = 0;
};

// Joins the coordinator within `join_timeout`, and runs its steps until it has finished. Fails if
// the coordinator refuses the worker, stops answering, or dismisses it during a step.
Result<void> run_coordinated_steps(RpcCaller& caller, const Address& coordinator_address,
                                   const BenchmarkProtocol& protocol, proto::BenchmarkWorker worker,
                                   Duration join_timeout, StepRunner& runner);

// Parses a step or a result, or passes its error on.
template <typename Message>
Result<Message> parse_benchmark_message(const Result<std::string>& bytes) {
  CAPFS_RETURN_IF_ERROR(bytes);
  Message message;
  if (message.ParseFromString(*bytes)) return message;
  return make_error(ErrorCode::kInvalidArgument, "a {} is malformed", message.GetTypeName());
}

}  // namespace capfs
