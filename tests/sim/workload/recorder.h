#pragma once

#include <map>

#include "sim/checker/history.h"
#include "sim/workload/probes.h"
#include "sim/world/world.h"

namespace capfs::sim {

// Collects the History, the probes and the first violation of one run.
class Recorder {
 public:
  // Call before anything is recorded. `world` must outlive the last call.
  void set_world(const World& world) { world_ = &world; }
  History& get_history() { return history_; }
  const History& get_history() const { return history_; }
  Probes& get_probes() { return probes_; }

  // The reference stays valid. The caller adds the result to it.
  Operation& start_operation(size_t client_index, Operation operation);
  void finish_operation(Operation& operation);
  // Returns true if `result` is a success.
  template <typename T>
  bool finish_operation(Operation& operation, const Result<T>& result) {
    if (!result) operation.error = result.error();
    finish_operation(operation);
    return result.has_value();
  }
  // Records a further result of the running `operation`, as an operation with the same interval.
  void add_observation(const Operation& operation, Operation observation);
  // Both take a running operation that has succeeded. If the log does not have its change yet, they
  // add it to the timelines, and the AuthorityObserver verifies that it is logged or visibly lost.
  void record_create(const Operation& operation, const proto::Attributes& inode);
  void record_mode_change(const Operation& operation);
  // Call when the process of a client has ended.
  void interrupt_operations(size_t client_index);
  // Counts the calls that have returned.
  uint64_t get_finished_count() const { return finished_count_; }
  // Returns the oldest unfinished operation, or null.
  const Operation* find_running_operation() const;

  // The caller sets FaultRecord::end.
  FaultRecord& start_fault(FaultEffect effect, std::optional<size_t> client_index);
  void count_probe(std::string_view name, uint64_t count = 1);

  // Only the first failure is kept.
  void report_violation(const Result<void>& result);
  const Result<void>& get_verdict() const { return verdict_; }

 private:
  const World* world_ = nullptr;
  History history_;
  Probes probes_;
  std::map<Tick, Operation*> running_operations_;
  uint64_t finished_count_ = 0;
  Result<void> verdict_;
};

}  // namespace capfs::sim
