#pragma once

// What the verifier found in a history. docs/checking.md explains each enumerator.

#include <map>
#include <string>
#include <vector>

#include "check/history_index.h"

namespace capfs::check {

enum class ViolationKind : uint8_t {
  kZeros,
  kOldBytes,
  kCorruptBytes,
  kShortFile,
  kLongFile,
  kLateWrite,
  kSyncedDataLost,
  kSyncedFileIncomplete,
  kUnreadableFile,
  kStaleName,
  kReusedInode,
  kWrongLinkCount,
  kMisplacedDirectory,
  kSyncedCachedFileIncomplete,
  kHungCall,
  kUnresponsiveMount,
};

// A result that the documented limits allow.
enum class ExceptionKind : uint8_t {
  kSizeAfterLostWrite,
  kSigbusPastCachedSize,
};

// A situation that tests a promise.
enum class CoverageKind : uint8_t {
  kRemoteRead,
  kRemoteUnsyncedRead,
  kEarlierDescriptorRead,
  kRemoteSize,
  kRemoteName,
  kSyncedRead,
  kFinalRead,
  // These four need faults.
  kReadError,
  kWriterError,
  kRecovery,
  kReadAfterRecovery,
  // These need the eighth thread of a worker.
  kHardLinkCount,
  kRemoteMove,
};

struct Violation {
  ViolationKind kind;
  std::string description;
  std::vector<std::string> excerpt;
};

class Findings {
 public:
  // `history` must outlive the calls of add_violation().
  explicit Findings(const History& history) : history_(&history) {}

  // `related_ids` are the operations that explain the violation by `operation`; 0 is ignored.
  // `context` holds the operations on the same file or name.
  void add_violation(ViolationKind kind, const std::string& description, const Operation& operation,
                     std::vector<uint32_t> related_ids, const OperationList& context);

  // Only the first few of each kind.
  std::vector<Violation> violations;
  std::map<ViolationKind, uint64_t> violation_counts;
  std::map<ExceptionKind, uint64_t> exception_counts;
  std::map<CoverageKind, uint64_t> coverage_counts;
  // Reasons for the verdict "inconclusive".
  std::vector<std::string> shortcomings;

 private:
  const History* history_;
};

}  // namespace capfs::check
