#include "check/register_verifier.h"

namespace capfs::check {

void RegisterVerifier::verify_operations(const std::string& subject, ViolationKind violation,
                                         CoverageKind coverage) {
  const auto verify_observation = [&](const Operation& operation, uint64_t value) {
    Sources sources = find_sources(operation, value);
    // POSIX lets a listing omit an entry that changes meanwhile.
    if (operation.kind == Invocation::LIST && !operation.is_successful() &&
        sources.has_concurrent_change) {
      return;
    }
    if (sources.matching_ids.empty()) {
      return findings_.add_violation(violation,
                                     "the result contradicts the last change of " + subject,
                                     operation, sources.current_ids, operations_);
    }
    const uint32_t source_id = sources.matching_ids.front();
    if (source_id != 0 &&
        index_.get_history().get_operation(source_id).worker_index != operation.worker_index) {
      ++findings_.coverage_counts[coverage];
    }
    observed_ids_[operation.id] = std::move(sources.matching_ids);
  };
  const auto start_operation = [&](const Operation& operation) {
    if (const auto value = get_observed_value(operation)) verify_observation(operation, *value);
    if (const auto value = get_stored_value(operation)) {
      register_.add_candidate({}, {.value = *value,
                                   .operation_id = operation.id,
                                   .applied_time = index_.get_applied_time(operation)});
    }
  };
  replay_operations(operations_, start_operation,
                    [this](const Operation& operation) { complete_operation(operation); });
}

RegisterVerifier::Sources RegisterVerifier::find_sources(const Operation& observer,
                                                         uint64_t value) const {
  Sources sources;
  register_.visit_segments({}, [&](Range, const RangeRegister::Candidates& candidates) {
    for (const Candidate& candidate : candidates) {
      sources.current_ids.push_back(candidate.operation_id);
      sources.has_concurrent_change |= candidate.applied_time > observer.start_time;
      if (is_match(candidate.value, value)) sources.matching_ids.push_back(candidate.operation_id);
    }
  });
  for (const Operation* other : find_started_during(operations_, observer)) {
    const auto stored_value = get_stored_value(*other);
    if (stored_value && is_match(*stored_value, value)) sources.matching_ids.push_back(other->id);
    sources.has_concurrent_change |= stored_value.has_value();
  }
  return sources;
}

void RegisterVerifier::complete_operation(const Operation& operation) {
  const auto observation = observed_ids_.extract(operation.id);
  if (operation.is_successful() && get_stored_value(operation)) {
    register_.supersede_candidates({}, operation, /*is_durable=*/true,
                                   [](const Candidate&) { return false; });
    return;
  }
  const std::optional<uint64_t> value = get_observed_value(operation);
  if (!observation || !value) return;
  register_.supersede_candidates({}, operation, /*is_durable=*/true, [&](const Candidate& other) {
    return is_match(other.value, *value);
  });
  if (observation.mapped().size() == 1) {
    register_.mark_applied({}, observation.mapped().front(), operation.end_time);
  }
}

}  // namespace capfs::check
