#include "sim/checker/checker.h"

namespace capfs::sim {
namespace {

using enum OperationKind;

bool has_ended_session(const History& history, size_t client_index, Tick start, Tick end) {
  return std::ranges::any_of(history.sessions, [&](const auto& entry) {
    const SessionRecord& session = entry.second;
    return session.client_index == client_index && start < session.end && session.end_start < end;
  });
}

// Tests whether the writable `open` has to fail the executions of other clients until `end`.
bool excludes_executions(const History& history, const Operation& open, Tick end) {
  // The FUSE layer, which is not simulated, refuses an open beside a local program.
  const auto is_local_program = [&](const Operation& other) {
    return other.program_end && other.inode_id == open.inode_id && other.has_succeeded() &&
           other.client_index == open.client_index && other.start < open.end &&
           open.start < *other.program_end;
  };
  return open.is_executable && end < *open.writer_end &&
         !has_ended_session(history, open.client_index, open.start, end) &&
         !history.has_fault(FaultEffect::kNoSpace, open.client_index, open.start, open.end) &&
         std::ranges::none_of(history.operations, is_local_program);
}

Result<void> check_program(const History& history, const Operation& program) {
  for (const Operation& change : history.operations) {
    if (change.inode_id == program.inode_id && change.client_index != program.client_index &&
        (change.is_write() || change.kind == kTruncate || change.kind == kCopy) &&
        change.has_succeeded() && program.end < change.start && change.end < program.program_end &&
        !has_ended_session(history, program.client_index, program.start, change.end)) {
      return make_violation("a running program was changed", change);
    }
    if (change.inode_id == program.inode_id && change.client_index != program.client_index &&
        change.end < program.start && excludes_executions(history, change, program.end)) {
      return make_violation("a file that is open for writing was executed", program);
    }
  }
  return {};
}

}  // namespace

Result<void> check_write_protection(const History& history) {
  for (const Operation& operation : history.operations) {
    if (!operation.has_succeeded()) continue;
    if (operation.program_end) CAPFS_RETURN_IF_ERROR(check_program(history, operation));
    const InodeRecord& inode = history.get_inode(operation.inode_id);
    if (!inode.is_write_once) continue;
    const bool is_change =
        operation.is_write() || operation.kind == kTruncate || operation.kind == kCopy;
    if (is_change && inode.seal_tick < operation.start) {
      return make_violation("a sealed file was changed", operation);
    }
    if ((is_change || (operation.kind == kRead && operation.end < inode.seal_tick)) &&
        history.find_creator(operation.inode_id).value_or(operation.client_index) !=
            operation.client_index) {
      return make_violation("another client than the creator used an unsealed file", operation);
    }
  }
  return {};
}

}  // namespace capfs::sim
