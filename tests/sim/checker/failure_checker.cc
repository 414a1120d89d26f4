#include <array>
#include <functional>

#include "sim/checker/checker.h"

namespace capfs::sim {
namespace {

// True if a session of the client that overlaps [start, end] has ended, after a fault before `end`.
// `predicate` must accept that session.
template <typename Predicate>
bool has_lost_session(const History& history, size_t client_index, Tick start, Tick end,
                      Predicate predicate) {
  return std::ranges::any_of(history.sessions, [&](const auto& entry) {
    const SessionRecord& session = entry.second;
    return session.client_index == client_index && session.end != kNever && session.start < end &&
           start < session.end &&
           history.has_fault(FaultEffect::kSessionEnd, client_index, session.start, end) &&
           predicate(session);
  });
}

bool has_lost_session(const History& history, size_t client_index, Tick start, Tick end) {
  return has_lost_session(history, client_index, start, end,
                          [](const SessionRecord&) { return true; });
}

// True if the client may have had a write intent on the inode during `session`. An `inode_id` of 0
// stands for any inode.
bool has_requested_intent(const History& history, const SessionRecord& session, InodeId inode_id) {
  return std::ranges::any_of(history.operations, [&](const Operation& operation) {
    using enum OperationKind;
    const OperationKind kind = operation.kind;
    const bool is_on_inode = inode_id == 0 || operation.inode_id == inode_id ||
                             (kind == kCreate && !operation.has_succeeded());
    return operation.client_index == session.client_index && is_on_inode &&
           operation.start < session.end && session.start < operation.end &&
           (kind == kCreate || kind == kWrite || kind == kAppend || kind == kMapPage ||
            kind == kTruncate || operation.is_range_change());
  });
}

bool was_removed(const History& history, InodeId inode_id, Tick tick) {
  return inode_id != 0 &&
         history.get_inode(inode_id).state.has_value_during(
             tick, tick, [](const InodeState& state) { return state.link_count == 0; });
}

// True if a fault before `end` lets a client lose writes although its session continues.
// Full data servers cost only the writes to a removed file.
bool has_write_back_fault(const History& history, size_t client_index, InodeId inode_id, Tick end) {
  return (was_removed(history, inode_id, end) &&
          history.has_fault(FaultEffect::kNoSpace, client_index, 0, end)) ||
         history.has_fault(FaultEffect::kDamagedSpill, client_index, 0, end);
}

// True if `operation` must fail because of the incomplete ranges of a file.
bool has_incomplete_operand(const History& history, const Operation& operation) {
  using enum OperationKind;
  const bool is_move = operation.kind == kRename || operation.kind == kExchange;
  std::set<InodeId> inode_ids{operation.inode_id};
  if (is_move)
    inode_ids = history.find_descendants(operation.entry, operation.start, operation.end);
  if (operation.kind == kExchange)
    inode_ids.merge(
        history.find_descendants(operation.destination, operation.start, operation.end));
  const auto is_affected = [&](const InodeState& state) {
    if (is_move || operation.kind == kSync) return state.is_incomplete();
    return (operation.kind == kRead || operation.kind == kMapPage) &&
           state.incomplete_ranges.overlaps(operation.offset, operation.offset + operation.size);
  };
  return std::ranges::any_of(inode_ids, [&](InodeId inode_id) {
    return history.get_inode(inode_id).state.has_value_during(history.find_earliest_view(operation),
                                                              operation.end, is_affected);
  });
}

// True if `operation` needed a name that was absent from an incomplete directory.
bool has_incomplete_parent(const History& history, const Operation& operation) {
  return std::ranges::any_of(
      std::array{operation.entry, operation.destination}, [&](const EntryName& entry) {
        return history.find_children(entry, operation).contains(0) &&
               history.get_inode(entry.parent_id)
                   .state.has_value_during(operation.start, operation.end,
                                           std::mem_fn(&InodeState::is_incomplete));
      });
}

bool is_lost_write_explained(const History& history, const Operation& operation) {
  if (has_incomplete_operand(history, operation) || has_incomplete_parent(history, operation) ||
      has_write_back_fault(history, operation.client_index, operation.inode_id, operation.end)) {
    return true;
  }
  // A writable handle fails for good. A read does not depend on what its handle has lost.
  return operation.kind != OperationKind::kRead &&
         has_lost_session(history, operation.client_index,
                          operation.open_start != 0 ? operation.open_start : operation.start,
                          operation.end, [&](const SessionRecord& session) {
                            return has_requested_intent(history, session, operation.inode_id);
                          });
}

bool is_lost_lock_explained(const History& history, const Operation& operation) {
  return std::ranges::any_of(history.operations, [&](const Operation& lock) {
    return lock.kind == OperationKind::kLock && lock.open_start == operation.open_start &&
           lock.start < operation.end &&
           has_lost_session(history, lock.client_index, lock.start, operation.end);
  });
}

bool is_stale_inode_explained(const History& history, const Operation& operation) {
  // An open file outlives its last link, but not the session.
  if (operation.open_start != 0 &&
      !has_lost_session(history, operation.client_index, operation.open_start, operation.end)) {
    return false;
  }
  return std::ranges::any_of(
      std::array{operation.inode_id, operation.entry.parent_id, operation.destination.parent_id},
      [&](InodeId inode_id) { return was_removed(history, inode_id, operation.end); });
}

bool has_concurrent_change(const History& history, const Operation& operation) {
  return history.find_children(operation.entry, operation) != std::set{operation.inode_id} ||
         std::ranges::any_of(history.operations, [&](const Operation& other) {
           return &other != &operation && other.kind != OperationKind::kLookUp &&
                  other.kind != OperationKind::kStat && other.start < operation.end &&
                  operation.start < history.get_effect_deadline(other) &&
                  (other.inode_id == operation.inode_id || other.entry.parent_id != 0);
         });
}

bool is_write_once_refusal_explained(const History& history, const Operation& operation) {
  const InodeRecord& inode = history.get_inode(operation.inode_id);
  // No seal overtakes a writable handle of the creating session.
  return inode.is_write_once &&
         (history.find_creator(operation.inode_id) != operation.client_index ||
          (operation.open_start == 0 && inode.seal_tick < operation.end) ||
          has_lost_session(history, operation.client_index, inode.state.get_changes().at(1).tick,
                           operation.end));
}

bool is_running_program_explained(const History& history, const Operation& operation) {
  if (operation.program_end) {
    return std::ranges::any_of(history.operations, [&](const Operation& open) {
      return open.writer_end && open.inode_id == operation.inode_id &&
             open.client_index != operation.client_index && open.start < operation.end &&
             operation.start < *open.writer_end;
    });
  }
  // One refusal fails every write that waits, and may be as old as the first of them.
  return std::ranges::any_of(history.operations, [&](const Operation& program) {
    return program.program_end && program.inode_id == operation.inode_id &&
           program.client_index != operation.client_index && program.start < operation.end;
  });
}

bool is_error_explained(const History& history, const Operation& operation) {
  const bool is_move = operation.destination.parent_id != 0 &&
                       operation.destination.parent_id != operation.entry.parent_id;
  switch (operation.error->code) {
    case ErrorCode::kNotFound:
    case ErrorCode::kAlreadyExists:
    case ErrorCode::kDirectoryNotEmpty:
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kNoAttribute:
      return true;  // See check_namespace().
    case ErrorCode::kWouldBlock:
      return operation.kind == OperationKind::kLock;  // See check_locks().
    case ErrorCode::kNotSupported:
      return operation.kind == OperationKind::kCopy;
    case ErrorCode::kBusy:
      return operation.kind == OperationKind::kRecover && has_concurrent_change(history, operation);
    case ErrorCode::kNotPermitted:
      return is_write_once_refusal_explained(history, operation);
    case ErrorCode::kProgramRunning:
      return is_running_program_explained(history, operation);
    case ErrorCode::kCrossShard:
      return history.has_quotas && (operation.kind == OperationKind::kLink || is_move);
    case ErrorCode::kQuotaExceeded:
      return history.has_quotas && operation.kind != OperationKind::kPunchHole &&
             (operation.kind == OperationKind::kCreate || operation.is_write() ||
              operation.kind == OperationKind::kTruncate || operation.is_range_change() || is_move);
    case ErrorCode::kLostLock:
      return is_lost_lock_explained(history, operation);
    case ErrorCode::kStaleInode:
      return is_stale_inode_explained(history, operation);
    case ErrorCode::kLostWrite:
      return is_lost_write_explained(history, operation);
    case ErrorCode::kSessionFenced:
      return (operation.open_start == 0 || operation.is_write() || operation.is_range_change()) &&
             has_lost_session(history, operation.client_index, 0, operation.end);
    case ErrorCode::kNoSpace:
      return history.has_fault(FaultEffect::kNoSpace, operation.client_index, operation.start,
                               operation.end);
    case ErrorCode::kIoError:
      return history.has_fault(FaultEffect::kShutdown, operation.client_index, operation.start,
                               operation.end);
    default:
      return false;
  }
}

Result<void> check_losses(const History& history, InodeId inode_id, const InodeRecord& inode) {
  for (const InodeRecord::Loss& loss : inode.losses) {
    const bool is_explained =
        loss.is_session_end
            ? has_lost_session(history, loss.client_index, loss.tick, loss.tick,
                               [&](const SessionRecord& session) {
                                 return has_requested_intent(history, session, inode_id);
                               })
            : has_write_back_fault(history, loss.client_index, inode_id, loss.tick);
    if (is_explained) continue;
    return make_error(ErrorCode::kCorrupt,
                      "nothing explains that client={} lost writes to inode_id={} at tick={}",
                      loss.client_index, inode_id, loss.tick);
  }
  for (const Tick tick : inode.recoveries) {
    if (std::ranges::none_of(history.operations, [&](const Operation& operation) {
          return operation.kind == OperationKind::kRecover && operation.inode_id == inode_id &&
                 operation.start < tick && tick < history.get_effect_deadline(operation);
        })) {
      return make_error(ErrorCode::kCorrupt,
                        "inode_id={} became complete at tick={} without a call of recover",
                        inode_id, tick);
    }
  }
  return {};
}

}  // namespace

Result<void> check_failure_causes(const History& history) {
  for (const auto& [session_id, session] : history.sessions) {
    if (session.has_requests && session.end != kNever &&
        !history.has_fault(FaultEffect::kSessionEnd, session.client_index, session.start,
                           session.end)) {
      return make_error(ErrorCode::kCorrupt,
                        "no fault explains the end of session_id={} of client={} at tick={}",
                        session_id, session.client_index, session.end);
    }
  }
  for (const Operation& operation : history.operations) {
    if (operation.error && !is_error_explained(history, operation)) {
      return make_violation("no fault explains the error", operation);
    }
  }
  for (const auto& [inode_id, inode] : history.inodes) {
    CAPFS_RETURN_IF_ERROR(check_losses(history, inode_id, inode));
  }
  return {};
}

}  // namespace capfs::sim
