#pragma once

// The values that each position of a file may hold, at one point of a pass over a history in time
// order. A name is a register with one position.

#include <functional>
#include <map>
#include <vector>

#include "check/history.h"

namespace capfs::check {

inline constexpr uint64_t kEndOfRegister = UINT64_MAX;

struct Range {
  bool is_empty() const { return begin >= end; }

  uint64_t begin = 0;
  uint64_t end = kEndOfRegister;
};

// What one operation stores.
struct Assignment {
  Range range;
  uint64_t value = 0;
};

struct Candidate {
  bool operator==(const Candidate&) const = default;

  uint64_t value = 0;
  // The operation that stored it, or 0 for the initial value.
  uint32_t operation_id = 0;
  // If not 0, the value is overwritten, and returns only if this operation's worker loses writes.
  uint32_t superseding_id = 0;
  // The operation does not take effect after this time.
  Time applied_time = 0;
};

// Each call costs time in proportion to the segments that it covers. Equal neighbors are merged.
class RangeRegister {
 public:
  using Candidates = std::vector<Candidate>;

  // Every position starts with the value 0.
  RangeRegister() : segments_{{0, {Candidate{}}}} {}

  // Calls `visit` for each segment that overlaps `range`, with the overlap.
  void visit_segments(Range range,
                      const std::function<void(Range, const Candidates&)>& visit) const;

  void add_candidate(Range range, const Candidate& candidate);

  // Records that the candidates for which `is_current` is false, and that were applied before
  // `operation` started, are overwritten. They are removed if `is_durable`.
  void supersede_candidates(Range range, const Operation& operation, bool is_durable,
                            const std::function<bool(const Candidate&)>& is_current);

  // Records that the operation `operation_id` had taken effect on `range` by `time`.
  void mark_applied(Range range, uint32_t operation_id, Time time);

 private:
  using Segments = std::map<uint64_t, Candidates>;

  Segments::iterator split_segment(uint64_t position);
  void update_segments(Range range, const std::function<void(Candidates&)>& update);

  Segments segments_;  // By first position.
};

}  // namespace capfs::check
