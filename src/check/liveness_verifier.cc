#include "check/liveness_verifier.h"

#include "base/text.h"

namespace capfs::check {

void verify_liveness(const History& history, Time timeout, Findings& findings) {
  if (!history.is_finished) return;
  struct WorkerState {
    uint32_t last_join_index = 0;
    const Operation* last_operation = nullptr;
    bool has_final_read = false;
  };
  std::vector<WorkerState> workers(history.worker_names.size());
  for (uint32_t index = 0; index < history.joins.size(); ++index) {
    workers[history.joins[index].worker_index].last_join_index = index;
  }
  size_t recent_call_count = 0;
  for (const Operation& operation : history.operations) {
    WorkerState& worker = workers[operation.worker_index];
    worker.last_operation = &operation;
    // A restart of the worker has ended its earlier calls.
    if (operation.join_index != worker.last_join_index) continue;
    worker.has_final_read |= operation.kind == Invocation::FINAL_READ && operation.is_successful();
    if (operation.is_complete()) continue;
    const Time duration = history.end_time - operation.start_time;
    if (duration < timeout) {
      ++recent_call_count;
    } else {
      findings.add_violation(
          ViolationKind::kHungCall,
          fmt::format("the call had not returned after {} s", duration / kSecond), operation, {},
          {});
    }
  }
  if (recent_call_count != 0) {
    findings.shortcomings.push_back(
        fmt::format("{} calls had not returned at the end of the run", recent_call_count));
  }
  const Time final_phase_duration =
      history.end_time - std::min(history.workload_end_time, history.end_time);
  for (size_t index = 0; index < workers.size(); ++index) {
    if (workers[index].has_final_read) continue;
    std::string description =
        fmt::format("worker {} read no file in the {} s after the workload",
                    escape_bytes(history.worker_names[index]), final_phase_duration / kSecond);
    if (final_phase_duration < timeout || workers[index].last_operation == nullptr) {
      findings.shortcomings.push_back(std::move(description));
    } else {
      findings.add_violation(ViolationKind::kUnresponsiveMount, description,
                             *workers[index].last_operation, {}, {});
    }
  }
}

}  // namespace capfs::check
