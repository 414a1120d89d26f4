// The part of CommandExecutor that passes the open files of a replaced daemon to its successor.

#include <sys/stat.h>

#include "metadata/files/state_machine/command_executor.h"
#include "protocol/inheritance.h"

namespace capfs::files {

Result<void> CommandExecutor::inherit_files(const Session& session,
                                            const proto::SessionRequest& request) {
  const proto::InheritOperation& operation = request.inherit();
  const SessionId predecessor_id = operation.predecessor().session_id();
  const Session* predecessor = tables_.sessions.find(predecessor_id);
  if (predecessor == nullptr || predecessor == &session || predecessor->unfinished_end ||
      predecessor->identity.key() != operation.predecessor().key() ||
      predecessor->identity.peer_name() != session.identity.peer_name()) {
    return make_error(ErrorCode::kNotFound, "session_id={} is no open predecessor of session_id={}",
                      predecessor_id, session.id);
  }
  if (operation.items_size() > kMaxInheritedItems) {
    return make_error(ErrorCode::kInvalidArgument, "item_count={} is above the limit of {}",
                      operation.items_size(), kMaxInheritedItems);
  }
  if (tables_.capabilities.count_holders(session.id) >= limits_.max_session_pin_count) {
    return make_error(ErrorCode::kOverloaded, "session_id={} has reached the limit of {} pins",
                      session.id, limits_.max_session_pin_count);
  }
  CAPFS_ASSIGN_OR_RETURN(const LockTable::Events events,
                         tables_.locks.move_locks(predecessor_id, session.id, operation));
  send_lock_events(events);
  proto::OperationReply reply;
  for (const proto::InheritOperation::Item& item : operation.items()) {
    inherit_pin(session, predecessor_id, item, reply);
  }
  send_reply(session.id, request.sequence(), std::move(reply));
  return {};
}

void CommandExecutor::inherit_pin(const Session& session, SessionId predecessor_id,
                                  const proto::InheritOperation::Item& item,
                                  proto::OperationReply& reply) {
  Result<proto::Attributes> file = store_.get_inode(item.inode_id());
  if (!file || !S_ISREG(file->mode()) ||
      (!tables_.capabilities.find_holder(predecessor_id, item.inode_id()) &&
       !has_scope(tables_, predecessor_id, file->scope_id()))) {
    return;
  }
  const bool has_writer =
      tables_.capabilities.has_other_holder(item.inode_id(), /*session_id=*/0, kWriteBits);
  arbiter_.add_pin(session.id, item.inode_id(),
                   (item.is_running_program() && !has_writer ? kExecute : 0) |
                       (item.is_writable() ? kOpenWriter : 0));
  // A crashed predecessor still has kWrite. No request seals the file before that is gone.
  if (item.is_writable() && !file->has_untracked_writes() &&
      file->write_once_state() == proto::Attributes::OPEN &&
      file->creator_session_id() == predecessor_id) {
    file->set_creator_session_id(session.id);
    store_.put_inode(*file);
    *reply.add_inodes() = arbiter_.report_inode(session, *file, /*granted_bits=*/0);
  }
}

}  // namespace capfs::files
