#pragma once

// Verifies a finished History against the promises. Each check fails with kCorrupt and a message
// that describes the first violation.

#include "sim/checker/history.h"

namespace capfs::sim {

// Each byte, size and end of file comes from a write, hole or truncation that no later one had
// replaced when the operation began. A write is exempt only if the log recorded a loss of its
// client's writes before anything proved it committed, and the file was then recovered. Such a
// write is either present in all reads after the loss or absent from all. Each write that the shard
// applied belongs to one call.
Result<void> check_file_contents(const History& history);

// Each name, listing, mode, link count, extended attribute and directory time was current in the
// log at some time during its operation. Each change of a name in the log belongs to one operation,
// and each successful operation has one. A rename returns only after the earlier writes of its
// client to the source, at any depth, are committed.
Result<void> check_namespace(const History& history);

// No two conflicting locks are held at one time, each refusal has a conflicting lock, and a
// descriptor stops working once its lock has ended with the session.
Result<void> check_locks(const History& history);

// No write or truncation begins after its file was sealed, and only the creator reads a write-once
// file before that. None succeeds while another client with a session executes the file.
Result<void> check_write_protection(const History& history);

// Each error, ended session, loss and recovery has a cause: the state of the namespace, an injected
// fault or a call of recover.
Result<void> check_failure_causes(const History& history);

inline Result<void> check_history(const History& history) {
  CAPFS_RETURN_IF_ERROR(check_file_contents(history));
  CAPFS_RETURN_IF_ERROR(check_namespace(history));
  CAPFS_RETURN_IF_ERROR(check_locks(history));
  CAPFS_RETURN_IF_ERROR(check_write_protection(history));
  return check_failure_causes(history);
}

inline tl::unexpected<Error> make_violation(std::string_view problem, const Operation& operation) {
  return make_error(ErrorCode::kCorrupt, "{}: {}", problem, operation.format());
}

}  // namespace capfs::sim
