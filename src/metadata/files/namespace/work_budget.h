#pragma once

#include <algorithm>
#include <cstdint>

namespace capfs::files {

// The unit of work is the time to drop one holder, about 1 us.
inline constexpr uint64_t kHolderWork = 1;
// Erasing or rewriting one record of the store.
inline constexpr uint64_t kRecordWork = 8;

// Limits the work of a command that depends on the state, and not on the size of the command.
// Work beyond it is recorded in the state, and later commands continue it.
class WorkBudget {
 public:
  // No limit, as for a command before format version 6.
  WorkBudget() = default;
  explicit WorkBudget(uint64_t work_limit) : has_limit_(true), remaining_work_(work_limit) {}

  bool has_limit() const { return has_limit_; }
  uint64_t get_remaining_work() const { return remaining_work_; }
  bool is_exhausted() const { return remaining_work_ == 0; }
  void charge_work(uint64_t work) { remaining_work_ -= std::min(work, remaining_work_); }

 private:
  bool has_limit_ = false;
  uint64_t remaining_work_ = UINT64_MAX;
};

}  // namespace capfs::files
