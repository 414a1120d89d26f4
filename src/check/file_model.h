#pragma once

// The content and size that one file may have, during a pass over its operations in time order.

#include "check/history_index.h"
#include "check/range_register.h"

namespace capfs::check {

// A file is two registers. Bytes past the end of the file have the value 0 in both.
enum class Aspect : uint8_t {
  kContent,    // The ID of the write, or kZeros.
  kExistence,  // 1 below the size.
};

// Why a value is possible, from the weakest assumption to the strongest.
enum class Explanation : uint8_t {
  kCurrent,
  kRecovered,    // A worker may have lost the newer writes, and the file was recovered.
  kUnrecovered,  // A worker may have lost the newer writes, and reads there must fail.
  kNone,
};

struct Evaluation {
  Explanation explanation = Explanation::kCurrent;
  // The first part of the observation that needs `explanation`.
  Range range;
  // The newest change that had returned there before the observation, if any.
  const Operation* last_change = nullptr;
};

// `index` and the operations must outlive the model.
class FileModel {
 public:
  FileModel(const HistoryIndex& index, const OperationList& operations);

  void start_change(const Operation& change);
  void complete_change(const Operation& change);

  // Call at the start of `observer`, which saw `observation` at some time before its completion.
  Evaluation evaluate_observation(const Operation& observer, Aspect aspect,
                                  const Assignment& observation) const;
  // Call at the completion of a valid read: no later read may see anything older.
  void apply_read(const Operation& read, const Assignment& content);

  // Returns a recovery that may have had an effect between the two times, or null.
  const Operation* find_recovery(Time begin, Time end) const;

 private:
  Explanation explain_candidate(const Operation& observer, const Candidate& candidate) const;
  bool is_stored_during(const Operation& observer, Aspect aspect,
                        const Assignment& observation) const;

  const HistoryIndex& index_;
  OperationList changes_;
  OperationList recoveries_;
  std::array<RangeRegister, 2> registers_;  // By Aspect.
};

}  // namespace capfs::check
