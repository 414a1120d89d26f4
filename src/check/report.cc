#include "check/report.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "base/text.h"
#include "check/file_verifier.h"
#include "check/liveness_verifier.h"
#include "check/name_verifier.h"

namespace capfs::check {
namespace {

// In the order of the enumerators.
constexpr std::array kViolationNames = {"zeros",
                                        "old_bytes",
                                        "corrupt_bytes",
                                        "short_file",
                                        "long_file",
                                        "late_write",
                                        "synced_data_lost",
                                        "synced_file_incomplete",
                                        "unreadable_file",
                                        "stale_name",
                                        "reused_inode",
                                        "wrong_link_count",
                                        "misplaced_directory",
                                        "synced_cached_file_incomplete",
                                        "hung_call",
                                        "unresponsive_mount"};
constexpr std::array kExceptionNames = {"size_after_lost_write", "sigbus_past_cached_size"};
constexpr std::array kCoverageNames = {
    "remote_read", "remote_unsynced_read", "earlier_descriptor_read",
    "remote_size", "remote_name",          "synced_read",
    "final_read",  "read_error",           "writer_error",
    "recovery",    "read_after_recovery",  "hard_link_count",
    "remote_move"};

constexpr size_t kReportedStallCount = 5;

double convert_to_seconds(Time time) { return std::round(static_cast<double>(time) / 1000) / 1000; }

template <typename Kind, size_t kCount>
Report make_count_table(const std::array<const char*, kCount>& names,
                        const std::map<Kind, uint64_t>& counts) {
  Report table;
  for (const char* name : names) table[name] = 0;
  for (const auto& [kind, count] : counts) table[names.at(static_cast<size_t>(kind))] = count;
  return table;
}

struct Activity {
  void add_operation(const Operation& operation) {
    ++operation_count;
    // A close succeeds even if nothing else does.
    if (!operation.has_result() || operation.kind == Invocation::CLOSE) return;
    active_seconds.insert(operation.end_time / kSecond);
  }

  uint64_t operation_count = 0;
  std::set<Time> active_seconds;
};

// An unreported operation counts until the restart of its worker or the end of the run.
Report find_longest_stalls(const History& history) {
  std::vector<Time> join_end_times(history.joins.size());
  std::vector<Time> next_join_times(history.worker_names.size(), history.end_time);
  for (size_t index = history.joins.size(); index-- > 0;) {
    const Join& join = history.joins[index];
    join_end_times[index] = std::exchange(next_join_times[join.worker_index], join.time);
  }
  std::map<bool, std::set<std::pair<Time, uint32_t>, std::greater<>>> stalls_by_completeness;
  for (const Operation& operation : history.operations) {
    const Time end_time =
        operation.is_complete() ? operation.end_time : join_end_times[operation.join_index];
    auto& stalls = stalls_by_completeness[operation.is_complete()];
    stalls.emplace(end_time - std::min(end_time, operation.start_time), operation.id);
    if (stalls.size() > kReportedStallCount) stalls.erase(std::prev(stalls.end()));
  }
  Report result = Report::array();
  for (const bool is_complete : {true, false}) {
    for (const auto& [duration, id] : stalls_by_completeness[is_complete]) {
      result.push_back({{"seconds", convert_to_seconds(duration)},
                        {"operation", history.format_operation(history.get_operation(id))}});
    }
  }
  return result;
}

void add_statistics(const History& history, Report& report) {
  std::map<Invocation::Kind, std::map<std::string, uint64_t>> outcome_counts;
  std::vector<Activity> worker_activities(history.worker_names.size());
  Activity activity;
  uint64_t checked_count = 0;
  for (const Operation& operation : history.operations) {
    ++outcome_counts[operation.kind][format_outcome(operation)];
    if (operation.has_result()) ++checked_count;
    if (operation.start_time > history.workload_end_time) continue;
    activity.add_operation(operation);
    worker_activities[operation.worker_index].add_operation(operation);
  }
  const Time duration = std::min(history.workload_end_time, history.end_time);
  const auto get_active_percent = [&](const Activity& source) {
    const auto count = std::ranges::count_if(
        source.active_seconds, [&](Time second) { return second <= duration / kSecond; });
    return 100 * count / ((duration / kSecond) + 1);
  };
  report["workload_seconds"] = convert_to_seconds(duration);
  report["operation_count"] = history.operations.size();
  report["checked_count"] = checked_count;
  report["active_percent"] = get_active_percent(activity);
  report["operations"] = Report::object();
  for (const auto& [kind, counts] : outcome_counts)
    report["operations"][format_kind(kind)] = counts;
  report["workers"] = Report::object();
  for (uint32_t index = 0; index < history.worker_names.size(); ++index) {
    report["workers"][escape_bytes(history.worker_names[index])] = {
        {"start_count", std::ranges::count(history.joins, index, &Join::worker_index)},
        {"session_loss_count",
         std::ranges::count(history.session_losses, index, &SessionLoss::worker_index)},
        {"operation_count", worker_activities[index].operation_count},
        {"active_percent", get_active_percent(worker_activities[index])}};
  }
  report["longest_stalls"] = find_longest_stalls(history);
}

// Returns the reasons why the absence of violations would prove little.
std::vector<std::string> find_shortcomings(const History& history, const VerifierOptions& options,
                                           const Report& report) {
  std::vector<std::string> reasons;
  if (!history.is_finished) reasons.emplace_back("the history ends before the end of the run");
  const uint64_t checked_count = report["checked_count"];
  if (checked_count < options.min_operation_count) {
    reasons.push_back(fmt::format("checked_count={} is less than --min-operations={}",
                                  checked_count, options.min_operation_count));
  }
  if (report["active_percent"] < 50) {
    reasons.emplace_back("no operation succeeded in most seconds of the workload");
  }
  if (checked_count < history.operations.size() / 2) {
    reasons.emplace_back("most operations failed");
  }
  for (const char* kind : {"read", "write", "fsync"}) {
    uint64_t total_count = 0;
    const Report counts = report["operations"].value(kind, Report::object());
    for (const uint64_t count : counts) total_count += count;
    if (2 * counts.value("ok", uint64_t{0}) <= total_count) {
      reasons.push_back(fmt::format("at most half of the {} operations succeeded", kind));
    }
  }
  for (const auto& [name, worker] : report["workers"].items()) {
    if (worker["active_percent"] == 0) {
      reasons.push_back(fmt::format("almost no operation of worker {} succeeded", name));
    }
  }
  for (size_t index = 0; index < static_cast<size_t>(CoverageKind::kReadError); ++index) {
    if (report["coverage"][kCoverageNames[index]] == 0) {
      reasons.push_back(fmt::format("the run has no {}", kCoverageNames[index]));
    }
  }
  return reasons;
}

std::string format_fields(const Report& fields) {
  std::string text;
  for (const auto& [name, value] : fields.items())
    text += fmt::format(" {}={}", name, value.dump());
  return text;
}

}  // namespace

Report verify_history(const History& history, const VerifierOptions& options) {
  const Time settle_time = options.settle_time / std::chrono::microseconds(1);
  const HistoryIndex index(history, settle_time);
  Findings findings(history);
  verify_names(index, findings);
  verify_files(index, findings);
  verify_liveness(history, settle_time, findings);

  Report report;
  add_statistics(history, report);
  report["coverage"] = make_count_table(kCoverageNames, findings.coverage_counts);
  report["exceptions"] = make_count_table(kExceptionNames, findings.exception_counts);
  report["violation_counts"] = make_count_table(kViolationNames, findings.violation_counts);
  report["violations"] = Report::array();
  for (const Violation& violation : findings.violations) {
    report["violations"].push_back({{"kind", kViolationNames[static_cast<size_t>(violation.kind)]},
                                    {"description", violation.description},
                                    {"excerpt", violation.excerpt}});
  }
  report["shortcomings"] = find_shortcomings(history, options, report);
  for (const std::string& reason : findings.shortcomings) report["shortcomings"].push_back(reason);
  report["verdict"] = report["shortcomings"].empty() ? "pass" : "inconclusive";
  if (!findings.violations.empty()) report["verdict"] = "violations";
  return report;
}

std::string format_report(const Report& report) {
  std::string text;
  for (const Report& violation : report["violations"]) {
    text += fmt::format("Violation {} by {}\n", violation["kind"].get<std::string>(),
                        violation["description"].get<std::string>());
    for (const std::string line : violation["excerpt"]) text += fmt::format("  {}\n", line);
  }
  for (const auto& [key, title] : {std::pair{"operations", "Operations"}, {"workers", "Workers"}}) {
    text += fmt::format("{}:\n", title);
    for (const auto& [name, fields] : report[key].items()) {
      text += fmt::format("  {:<11}{}\n", name, format_fields(fields));
    }
  }
  text += "Longest stalls:\n";
  for (const Report& stall : report["longest_stalls"]) {
    text += fmt::format("  {:8.3f} s  {}\n", stall["seconds"].get<double>(),
                        stall["operation"].get<std::string>());
  }
  text +=
      fmt::format("Coverage:{}\nExceptions:{}\nViolations:{}\n", format_fields(report["coverage"]),
                  format_fields(report["exceptions"]), format_fields(report["violation_counts"]));
  for (const std::string reason : report["shortcomings"]) {
    text += fmt::format("Shortcoming: {}\n", reason);
  }
  return text + fmt::format("Verdict: {} ({} of {} operations checked; {} s, {}% active)\n",
                            report["verdict"].get<std::string>(), report["checked_count"].dump(),
                            report["operation_count"].dump(), report["workload_seconds"].dump(),
                            report["active_percent"].dump());
}

}  // namespace capfs::check
