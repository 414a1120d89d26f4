#include "check/history_index.h"

#include <algorithm>

namespace capfs::check {
namespace {

// Shorter than any practical lease, so a pause or partition that evicts a client is a stall.
constexpr Time kMinStallDuration = kSecond / 2;
// The time that a worker may need to notice that its mount was restarted or has lost a session.
constexpr Time kFaultDetectionDelay = 5 * kSecond;

// SIGBUS also follows a truncation by another client.
bool is_fault_symptom(const Operation& operation) {
  return !operation.has_result() && operation.error_number != EFAULT;
}

}  // namespace

void replay_operations(const OperationList& operations, const OperationVisitor& visit_start,
                       const OperationVisitor& visit_completion) {
  struct Event {
    Time time = 0;
    const Operation* operation = nullptr;
    bool is_start = false;
  };
  std::vector<Event> events;
  events.reserve(2 * operations.size());
  for (const Operation* operation : operations) {
    events.push_back({operation->start_time, operation, /*is_start=*/true});
    if (operation->is_complete()) events.push_back({operation->end_time, operation});
  }
  std::ranges::sort(events, {}, &Event::time);
  for (const Event& event : events)
    (event.is_start ? visit_start : visit_completion)(*event.operation);
}

std::span<const Operation* const> find_started_during(const OperationList& operations,
                                                      const Operation& operation) {
  return {std::ranges::upper_bound(operations, operation.start_time, {}, &Operation::start_time),
          std::ranges::upper_bound(operations, operation.end_time, {}, &Operation::start_time)};
}

HistoryIndex::HistoryIndex(const History& history, Time settle_time)
    : history_(history),
      settle_time_(settle_time),
      restart_times_(history.joins.size(), kNever),
      faults_(history.worker_names.size()) {
  std::vector<Time> first_success_times(history.joins.size(), kNever);
  for (const Operation& operation : history.operations) {
    if (!operation.is_successful()) continue;
    Time& first_success_time = first_success_times[operation.join_index];
    first_success_time = std::min(first_success_time, operation.end_time);
    if (operation.kind == Invocation::FSYNC || operation.kind == Invocation::RENAME) {
      last_syncs_[operation.descriptor] = &operation;
    }
  }
  std::vector<Time> next_success_times(history.worker_names.size(), kNever);
  for (size_t index = history.joins.size(); index-- > 0;) {
    Time& next_success_time = next_success_times[history.joins[index].worker_index];
    restart_times_[index] = next_success_time;
    next_success_time = std::min(next_success_time, first_success_times[index]);
  }
  find_faults();
}

std::vector<std::vector<HistoryIndex::Interval>> HistoryIndex::find_symptoms() const {
  std::vector<std::vector<Interval>> symptoms(history_.worker_names.size());
  std::vector<Time> last_start_times(history_.joins.size(), kNever);
  for (const Operation& operation : history_.operations) {
    std::vector<Interval>& faults = symptoms[operation.worker_index];
    const Time start_time = operation.start_time;
    const Time end_time = std::min(operation.end_time, restart_times_[operation.join_index]);
    const Time previous_time = std::exchange(last_start_times[operation.join_index], start_time);
    if (previous_time != kNever && start_time - previous_time > kMinStallDuration) {
      faults.push_back({previous_time, start_time});
    }
    if (is_fault_symptom(operation)) {
      faults.push_back({start_time - std::min(start_time, kFaultDetectionDelay), end_time});
    } else if (operation.end_time - start_time > kMinStallDuration) {
      faults.push_back({start_time, operation.end_time});
    }
  }
  // A worker that is not running cannot report a fault of its mount.
  for (size_t index = 0; index < history_.joins.size(); ++index) {
    if (last_start_times[index] == kNever) continue;
    symptoms[history_.joins[index].worker_index].push_back(
        {last_start_times[index], restart_times_[index]});
  }
  return symptoms;
}

std::vector<std::vector<HistoryIndex::Interval>> HistoryIndex::find_fault_evidence() const {
  std::vector<std::vector<Interval>> evidence(history_.worker_names.size());
  for (const SessionLoss& loss : history_.session_losses) {
    evidence[loss.worker_index].push_back({loss.begin_time, loss.end_time});
  }
  for (const Operation& operation : history_.operations) {
    if (operation.error_number != ENOTCONN && operation.error_number != ECONNABORTED) continue;
    evidence[operation.worker_index].push_back({operation.start_time, operation.end_time});
  }
  std::vector<bool> has_joined(history_.worker_names.size());
  for (const Join& join : history_.joins) {
    if (has_joined[join.worker_index])
      evidence[join.worker_index].push_back({join.time, join.time});
    has_joined[join.worker_index] = true;
  }
  return evidence;
}

void HistoryIndex::find_faults() {
  std::vector<std::vector<Interval>> symptoms = find_symptoms();
  const std::vector<std::vector<Interval>> evidence = find_fault_evidence();
  for (size_t index = 0; index < faults_.size(); ++index) {
    std::ranges::copy(evidence[index], std::back_inserter(symptoms[index]));
    std::ranges::sort(symptoms[index], {}, &Interval::begin);
    std::vector<Interval>& faults = faults_[index];
    for (const Interval& symptom : symptoms[index]) {
      if (faults.empty() || symptom.begin > faults.back().end) faults.push_back(symptom);
      faults.back().end = std::max(faults.back().end, symptom.end);
    }
    if (history_.format_version < kSessionLossFormatVersion) continue;
    std::erase_if(faults, [&](const Interval& fault) {
      return std::ranges::none_of(evidence[index], [&](const Interval& event) {
        return fault.begin <= event.end &&
               event.begin - std::min(event.begin, kFaultDetectionDelay) <= fault.end;
      });
    });
  }
}

Time HistoryIndex::get_applied_time(const Operation& operation) const {
  if (operation.has_result()) return operation.end_time;
  const Time time =
      operation.is_complete() ? operation.end_time : restart_times_[operation.join_index];
  return time == kNever ? kNever : std::max(time, operation.start_time) + settle_time_;
}

Time HistoryIndex::get_durable_time(const Operation& change) const {
  const auto sync = last_syncs_.find(change.descriptor);
  const bool is_synced = change.is_successful() && sync != last_syncs_.end() &&
                         sync->second->start_time > change.end_time;
  return is_synced ? sync->second->end_time : kNever;
}

bool HistoryIndex::has_fault(uint32_t worker_index, Time begin, Time end) const {
  const std::vector<Interval>& faults = faults_[worker_index];
  const auto fault = std::ranges::lower_bound(faults, begin, {}, &Interval::end);
  return fault != faults.end() && fault->begin <= end;
}

}  // namespace capfs::check
