#pragma once

#include <optional>

#include "check/findings.h"
#include "check/range_register.h"

namespace capfs::check {

// Checks operations on one variable, whose initial value is 0 and whose changes are durable when
// they return. A subclass says what each operation stores and observes.
class RegisterVerifier {
 public:
  // The arguments must outlive the object.
  RegisterVerifier(const HistoryIndex& index, const OperationList& operations, Findings& findings)
      : index_(index), operations_(operations), findings_(findings) {}
  virtual ~RegisterVerifier() = default;

  // Reports an observation that no value explains as `violation`, with `subject` in the
  // description. Counts one of another worker's change as `coverage`.
  void verify_operations(const std::string& subject, ViolationKind violation,
                         CoverageKind coverage);

 private:
  // Returns the value that `operation` stored or may have stored.
  virtual std::optional<uint64_t> get_stored_value(const Operation& operation) const = 0;
  virtual std::optional<uint64_t> get_observed_value(const Operation& operation) const = 0;
  virtual bool is_match(uint64_t stored_value, uint64_t observed_value) const = 0;

  // The operations whose values were possible during `observer`, with 0 for the initial value.
  struct Sources {
    std::vector<uint32_t> current_ids;
    std::vector<uint32_t> matching_ids;
    bool has_concurrent_change = false;
  };
  Sources find_sources(const Operation& observer, uint64_t value) const;
  void complete_operation(const Operation& operation);

  const HistoryIndex& index_;
  const OperationList& operations_;
  Findings& findings_;
  RangeRegister register_;
  // For each valid observation, the operations that may have stored its value.
  std::unordered_map<uint32_t, std::vector<uint32_t>> observed_ids_;
};

}  // namespace capfs::check
