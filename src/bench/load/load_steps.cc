#include "bench/load/load_steps.h"

#include "bench/load/load_result.h"
#include "bench/step_runner.h"

namespace capfs {

Result<proto::LoadResult> run_load_step(Coordinator& coordinator, proto::LoadStep step,
                                        Duration timeout) {
  step.set_client_count(coordinator.count_joined_clients());
  const auto create_step = [&](std::span<const proto::BenchmarkWorker> workers, size_t index) {
    uint32_t client_index = 0;
    for (const auto& worker : workers.first(index)) client_index += worker.client_count();
    step.set_first_client_index(client_index);
    return step.SerializeAsString();
  };
  CAPFS_ASSIGN_OR_RETURN(const std::vector<StepReport> reports,
                         coordinator.run_step(create_step, timeout));
  proto::LoadResult total;
  for (const StepReport& report : reports) {
    const auto result = parse_benchmark_message<proto::LoadResult>(report.result);
    if (result) {
      merge_results(total, *result);
    } else if (!has_error(result, ErrorCode::kUnavailable)) {
      record_failure(total,
                     {result.error().code, report.worker_name + ": " + result.error().message});
    }
  }
  return total;
}

}  // namespace capfs
