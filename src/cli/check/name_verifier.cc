#include "cli/check/name_verifier.h"

#include <algorithm>
#include <optional>

#include "cli/check/names.h"
#include "cli/check/range_register.h"

namespace capfs::check {
namespace {

// The value of a name is an inode number, or one of these.
constexpr uint64_t kAbsent = 0;
constexpr uint64_t kUnknownInode = UINT64_MAX;

using Creations = std::unordered_map<uint64_t, const Operation*>;  // By inode.

class NameVerifier {
 public:
  NameVerifier(const HistoryIndex& index, const Creations& creations, uint64_t name,
               const OperationList& operations, Findings& findings)
      : index_(index),
        creations_(creations),
        name_(name),
        operations_(operations),
        findings_(findings) {}

  void verify_operations() {
    for (const Event& event : sort_events(operations_)) {
      if (event.is_start) {
        start_operation(*event.operation);
      } else {
        complete_operation(*event.operation);
      }
    }
    verify_final_read();
  }

 private:
  // Returns the value that `operation` stored or may have stored.
  std::optional<uint64_t> get_stored_value(const Operation& operation) const {
    if (operation.has_result() && !operation.is_successful()) return std::nullopt;
    if (operation.kind == Invocation::UNLINK || operation.source_name == name_) return kAbsent;
    if (operation.kind != Invocation::CREATE && operation.kind != Invocation::RENAME) {
      return std::nullopt;
    }
    return operation.inode != 0 ? operation.inode : kUnknownInode;
  }

  std::optional<uint64_t> get_observed_value(const Operation& operation) const {
    if (!operation.has_result() || operation.kind == Invocation::FINAL_READ) return std::nullopt;
    if (operation.kind == Invocation::RENAME && operation.name == name_) return std::nullopt;
    if (operation.kind == Invocation::CREATE) {
      // ENOENT means that the directory is missing, which no state of the name explains.
      return operation.is_successful() ? kAbsent : kUnknownInode;
    }
    if (operation.error_number == ENOENT) return kAbsent;
    return operation.inode != 0 ? operation.inode : kUnknownInode;
  }

  bool is_match(uint64_t stored_value, uint64_t observed_value) const {
    if (stored_value == observed_value) return true;
    if (stored_value == kAbsent || observed_value == kAbsent) return false;
    return observed_value == kUnknownInode ||
           (stored_value == kUnknownInode && !creations_.contains(observed_value));
  }

  void start_operation(const Operation& operation) {
    if (const auto value = get_observed_value(operation)) verify_observation(operation, *value);
    if (const auto value = get_stored_value(operation)) {
      register_.add_candidate({}, {.value = *value,
                                   .operation_id = operation.id,
                                   .applied_time = index_.get_applied_time(operation)});
    }
  }

  void complete_operation(const Operation& operation) {
    if (operation.is_successful() && get_stored_value(operation)) {
      register_.supersede_candidates({}, operation, /*is_durable=*/true,
                                     [](const Candidate&) { return false; });
      return;
    }
    const auto observation = observed_ids_.extract(operation.id);
    if (!observation) return;
    const uint64_t value = *get_observed_value(operation);
    register_.supersede_candidates({}, operation, /*is_durable=*/true, [&](const Candidate& other) {
      return is_match(other.value, value);
    });
    if (observation.mapped().size() == 1) {
      register_.mark_applied({}, observation.mapped().front(), operation.end_time);
    }
  }

  void verify_observation(const Operation& operation, uint64_t value) {
    std::vector<uint32_t> current_ids;
    std::vector<uint32_t> matching_ids;
    bool has_concurrent_change = false;
    register_.visit_segments({}, [&](Range, const RangeRegister::Candidates& candidates) {
      for (const Candidate& candidate : candidates) {
        current_ids.push_back(candidate.operation_id);
        has_concurrent_change |= candidate.applied_time > operation.start_time;
        if (is_match(candidate.value, value)) matching_ids.push_back(candidate.operation_id);
      }
    });
    for (const Operation* other : find_started_during(operations_, operation)) {
      const auto stored_value = get_stored_value(*other);
      if (stored_value && is_match(*stored_value, value)) matching_ids.push_back(other->id);
      has_concurrent_change |= stored_value.has_value();
    }
    // POSIX lets a listing omit an entry that changes meanwhile.
    if (operation.kind == Invocation::LIST && value == kAbsent && has_concurrent_change) return;
    if (matching_ids.empty() ||
        (operation.kind == Invocation::CREATE && operation.error_number == ENOENT)) {
      findings_.add_violation(
          ViolationKind::kStaleName,
          fmt::format("the result contradicts the last change of {}", format_name(name_)),
          operation, current_ids, operations_);
      return;
    }
    const uint32_t source_id = matching_ids.front();
    if (source_id != 0 &&
        index_.get_history().get_operation(source_id).worker_index != operation.worker_index) {
      ++findings_.coverage_counts[CoverageKind::kRemoteName];
    }
    observed_ids_[operation.id] = std::move(matching_ids);
  }

  void verify_final_read() {
    const History& history = index_.get_history();
    if (get_name_class(name_) == NameClass::kTemporary || !history.is_finished) return;
    if (std::ranges::any_of(operations_, [](const Operation* operation) {
          return operation->kind == Invocation::FINAL_READ && operation->is_successful();
        })) {
      ++findings_.coverage_counts[CoverageKind::kFinalRead];
    } else if (std::ranges::any_of(operations_, [&](const Operation* operation) {
                 return operation->is_successful() &&
                        get_stored_value(*operation).value_or(kAbsent) != kAbsent;
               })) {
      findings_.add_violation(
          ViolationKind::kUnreadableFile,
          fmt::format("no worker could read {} after the workload", format_name(name_)),
          *operations_.back(), {operations_.front()->id}, operations_);
    }
  }

  const HistoryIndex& index_;
  const Creations& creations_;
  const uint64_t name_;
  const OperationList& operations_;
  Findings& findings_;
  RangeRegister register_;
  // For each valid observation, the operations that may have stored its value.
  std::unordered_map<uint32_t, std::vector<uint32_t>> observed_ids_;
};

}  // namespace

void verify_names(const HistoryIndex& index, Findings& findings) {
  std::map<uint64_t, OperationList> operations_by_name;
  Creations creations;
  for (const Operation& operation : index.get_history().operations) {
    for (const uint64_t name : {operation.name, operation.source_name}) {
      if (name != 0) operations_by_name[name].push_back(&operation);
    }
    if (operation.kind != Invocation::CREATE || !operation.is_successful()) continue;
    const auto [creation, is_new] = creations.try_emplace(operation.inode, &operation);
    if (!is_new) {
      findings.add_violation(ViolationKind::kReusedInode,
                             fmt::format("two files have inode={}", operation.inode), operation,
                             {creation->second->id}, {});
    }
  }
  for (const auto& [name, operations] : operations_by_name) {
    NameVerifier(index, creations, name, operations, findings).verify_operations();
  }
}

}  // namespace capfs::check
