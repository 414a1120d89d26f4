#pragma once

// What a whole history says about each operation, for the checks of names and files.

#include <functional>
#include <map>
#include <span>
#include <unordered_map>
#include <vector>

#include "check/history.h"

namespace capfs::check {

using OperationList = std::vector<const Operation*>;  // Ordered by start time.
using OperationsByName = std::map<uint64_t, OperationList>;
using OperationVisitor = std::function<void(const Operation&)>;

// Visits the starts and the completions of `operations` in time order.
void replay_operations(const OperationList& operations, const OperationVisitor& visit_start,
                       const OperationVisitor& visit_completion);

// Returns those of `operations` that start while the complete `operation` runs.
std::span<const Operation* const> find_started_during(const OperationList& operations,
                                                      const Operation& operation);

// `history` must outlive the index.
class HistoryIndex {
 public:
  // A change with an unknown outcome is assumed to take effect, if at all, before any operation
  // that starts `settle_time` after its error, or after the first success of its restarted worker.
  HistoryIndex(const History& history, Time settle_time);

  const History& get_history() const { return history_; }

  // Returns the time after which `operation` cannot take effect, or kNever.
  Time get_applied_time(const Operation& operation) const;

  // Returns the completion time of the last fsync or rename of its descriptor if that made the
  // successful `change` durable, and otherwise kNever.
  Time get_durable_time(const Operation& change) const;
  bool is_durable(const Operation& change) const { return get_durable_time(change) != kNever; }

  // Returns true if the worker had an outage between the two times: errors or stalls around a lost
  // session, a dead mount or its own restart. Only such a worker may have lost writes.
  bool has_fault(uint32_t worker_index, Time begin, Time end) const;

 private:
  struct Interval {
    Time begin = 0;
    Time end = 0;
  };

  // Both return a list for each worker.
  std::vector<std::vector<Interval>> find_symptoms() const;
  std::vector<std::vector<Interval>> find_fault_evidence() const;
  void find_faults();

  const History& history_;
  Time settle_time_;
  std::vector<Time> restart_times_;                            // By join index.
  std::unordered_map<uint32_t, const Operation*> last_syncs_;  // By descriptor.
  std::vector<std::vector<Interval>> faults_;                  // By worker; sorted and disjoint.
};

}  // namespace capfs::check
