#include "check/range_register.h"

#include <algorithm>

namespace capfs::check {

void RangeRegister::visit_segments(
    Range range, const std::function<void(Range, const Candidates&)>& visit) const {
  if (range.is_empty()) return;
  for (auto segment = std::prev(segments_.upper_bound(range.begin));
       segment != segments_.end() && segment->first < range.end; ++segment) {
    const auto next = std::next(segment);
    const uint64_t end = next == segments_.end() ? kEndOfRegister : next->first;
    visit({std::max(segment->first, range.begin), std::min(end, range.end)}, segment->second);
  }
}

void RangeRegister::add_candidate(Range range, const Candidate& candidate) {
  update_segments(range, [&](Candidates& candidates) { candidates.push_back(candidate); });
}

void RangeRegister::supersede_candidates(Range range, const Operation& operation, bool is_durable,
                                         const std::function<bool(const Candidate&)>& is_current) {
  update_segments(range, [&](Candidates& candidates) {
    Candidates remaining;
    for (Candidate candidate : candidates) {
      if (candidate.applied_time < operation.start_time && !is_current(candidate)) {
        // Only the newest superseding operation is kept, because all of them must be lost for the
        // value to return. That also makes equal values redundant.
        const auto is_duplicate = [&](const Candidate& other) {
          return other.superseding_id == operation.id && other.value == candidate.value;
        };
        if (is_durable || std::ranges::any_of(remaining, is_duplicate)) continue;
        candidate.superseding_id = operation.id;
      }
      remaining.push_back(candidate);
    }
    candidates = std::move(remaining);
  });
}

void RangeRegister::mark_applied(Range range, uint32_t operation_id, Time time) {
  update_segments(range, [&](Candidates& candidates) {
    for (Candidate& candidate : candidates) {
      if (candidate.operation_id != operation_id) continue;
      candidate.applied_time = std::min(candidate.applied_time, time);
    }
  });
}

RangeRegister::Segments::iterator RangeRegister::split_segment(uint64_t position) {
  if (position == kEndOfRegister) return segments_.end();
  const auto segment = std::prev(segments_.upper_bound(position));
  return segments_.try_emplace(segment, position, segment->second);
}

void RangeRegister::update_segments(Range range, const std::function<void(Candidates&)>& update) {
  if (range.is_empty()) return;
  const auto last = split_segment(range.end);
  const auto first = split_segment(range.begin);
  for (auto segment = first; segment != last; ++segment) update(segment->second);
  for (auto segment = first; segment != segments_.end() && segment->first <= range.end;) {
    const bool is_redundant =
        segment != segments_.begin() && std::prev(segment)->second == segment->second;
    segment = is_redundant ? segments_.erase(segment) : std::next(segment);
  }
}

}  // namespace capfs::check
