#include "check/file_model.h"

#include <algorithm>
#include <optional>
#include <ranges>

namespace capfs::check {
namespace {

constexpr std::array kAspects = {Aspect::kContent, Aspect::kExistence};

uint64_t get_end_offset(const Operation& change) { return uint64_t{change.offset} + change.length; }

// An unused entry has an empty range.
std::array<Assignment, 2> get_assignments(const Operation& change, Aspect aspect) {
  const uint64_t end = get_end_offset(change);
  const Assignment cleared = {{end, change.kind == Invocation::TRUNCATE ? kEndOfRegister : end}, 0};
  if (aspect == Aspect::kExistence) return {Assignment{{0, end}, 1}, cleared};
  return {Assignment{{change.offset, end}, change.writes_zeros ? kZeros : change.id}, cleared};
}

}  // namespace

FileModel::FileModel(const HistoryIndex& index, const OperationList& operations) : index_(index) {
  for (const Operation* operation : operations) {
    if (operation->is_file_change()) changes_.push_back(operation);
    if (operation->kind == Invocation::RECOVER &&
        (operation->was_incomplete || !operation->is_successful())) {
      recoveries_.push_back(operation);
    }
  }
}

void FileModel::start_change(const Operation& change) {
  for (const Aspect aspect : kAspects) {
    for (const Assignment& assignment : get_assignments(change, aspect)) {
      registers_[static_cast<size_t>(aspect)].add_candidate(
          assignment.range, {.value = assignment.value,
                             .operation_id = change.id,
                             .applied_time = index_.get_applied_time(change)});
    }
  }
}

void FileModel::complete_change(const Operation& change) {
  if (!change.is_successful()) return;
  for (const Aspect aspect : kAspects) {
    for (const Assignment& assignment : get_assignments(change, aspect)) {
      registers_[static_cast<size_t>(aspect)].supersede_candidates(
          assignment.range, change, index_.is_durable(change),
          [](const Candidate&) { return false; });
    }
  }
}

Evaluation FileModel::evaluate_observation(const Operation& observer, Aspect aspect,
                                           const Assignment& observation) const {
  std::optional<Evaluation> result;
  const auto evaluate_segment = [&](Range range, const RangeRegister::Candidates& candidates) {
    Evaluation evaluation = {Explanation::kNone, range};
    for (const Candidate& candidate : candidates) {
      if (candidate.value == observation.value) {
        evaluation.explanation =
            std::min(evaluation.explanation, explain_candidate(observer, candidate));
      }
      if (candidate.operation_id != 0 && candidate.superseding_id == 0 &&
          candidate.applied_time < observer.start_time) {
        evaluation.last_change = &index_.get_history().get_operation(candidate.operation_id);
      }
    }
    if (evaluation.explanation != Explanation::kCurrent &&
        is_stored_during(observer, aspect, {range, observation.value})) {
      evaluation.explanation = Explanation::kCurrent;
    }
    if (!result || evaluation.explanation > result->explanation) result = evaluation;
  };
  registers_[static_cast<size_t>(aspect)].visit_segments(observation.range, evaluate_segment);
  return result.value_or(Evaluation{});
}

Explanation FileModel::explain_candidate(const Operation& observer,
                                         const Candidate& candidate) const {
  if (candidate.superseding_id == 0) return Explanation::kCurrent;
  const Operation& superseding = index_.get_history().get_operation(candidate.superseding_id);
  if (!index_.has_fault(superseding.worker_index, superseding.start_time, observer.end_time)) {
    return Explanation::kNone;
  }
  return find_recovery(superseding.start_time, observer.end_time) != nullptr
             ? Explanation::kRecovered
             : Explanation::kUnrecovered;
}

bool FileModel::is_stored_during(const Operation& observer, Aspect aspect,
                                 const Assignment& observation) const {
  std::vector<Range> ranges;
  for (const Operation* change : find_started_during(changes_, observer)) {
    for (const Assignment& assignment : get_assignments(*change, aspect)) {
      if (assignment.value == observation.value) ranges.push_back(assignment.range);
    }
  }
  std::ranges::sort(ranges, {}, &Range::begin);
  uint64_t covered_end = observation.range.begin;
  for (const Range& range : ranges) {
    if (range.begin <= covered_end) covered_end = std::max(covered_end, range.end);
  }
  return covered_end >= observation.range.end;
}

void FileModel::apply_read(const Operation& read, const Assignment& content) {
  RangeRegister& content_register = registers_[static_cast<size_t>(Aspect::kContent)];
  bool is_durable = false;
  if (content.value != kZeros) {
    // A client sees another client's write only after its commit.
    const Operation& write = index_.get_history().get_operation(content.value);
    is_durable = write.worker_index != read.worker_index || index_.is_durable(write);
    content_register.mark_applied(content.range, write.id, read.end_time);
  }
  content_register.supersede_candidates(
      content.range, read, is_durable,
      [&](const Candidate& candidate) { return candidate.value == content.value; });
}

const Operation* FileModel::find_recovery(Time begin, Time end) const {
  for (const Operation* recovery : std::views::reverse(recoveries_)) {
    if (recovery->start_time < end && index_.get_applied_time(*recovery) > begin) return recovery;
  }
  return nullptr;
}

}  // namespace capfs::check
