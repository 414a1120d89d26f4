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

Result<void> check_program(const History& history, const Operation& program) {
  for (const Operation& change : history.operations) {
    if (change.inode_id == program.inode_id && change.client_index != program.client_index &&
        (change.is_write() || change.kind == kTruncate || change.kind == kCopy) &&
        change.has_succeeded() && program.end < change.start && change.end < program.program_end &&
        !has_ended_session(history, program.client_index, program.start, change.end)) {
      return make_violation("a running program was changed", change);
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
