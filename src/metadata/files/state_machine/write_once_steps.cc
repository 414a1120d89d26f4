// The part of CommandExecutor that closes, reopens and seals write-once files. See
// docs/protocol/write-once.md.

#include "metadata/files/state_machine/command_executor.h"
#include "protocol/write_once.h"

namespace capfs::files {

using proto::Attributes;

Result<bool> CommandExecutor::plan_write_once_access(const Waiter& waiter,
                                                     OperationPlan& plan) const {
  const proto::SessionRequest& request = waiter.request;
  PlannedInode& planned = plan.inodes.front();
  Attributes& file = planned.attributes;
  if (!is_write_once(file) ||
      !(request.has_acquire() || (request.has_recover() && planned.is_modified))) {
    return true;
  }
  if (request.acquire().is_exclusive()) {
    if (is_sealed(file) || file.creator_session_id() != waiter.session_id) {
      return make_error(ErrorCode::kNotPermitted,
                        "session_id={} cannot write the write-once inode_id={} with "
                        "creator_session_id={} and is_sealed={}",
                        waiter.session_id, file.inode_id(), file.creator_session_id(),
                        is_sealed(file));
    }
    planned.is_modified = request.acquire().reopens_file();
    if (planned.is_modified) file.set_write_once_state(Attributes::OPEN);
    return true;
  }
  if (request.has_acquire() && is_readable_by(file, waiter.session_id)) return true;

  const auto creator = tables_.capabilities.find_holder(file.creator_session_id(), file.inode_id());
  if (file.creator_session_id() != waiter.session_id) {
    if (creator && file.write_once_state() == Attributes::OPEN) return false;
  } else if (creator && has_bits(creator->bits, kWrite)) {
    // No request revokes the bits of its own session.
    return make_error(ErrorCode::kBusy, "session_id={} still has kWrite on inode_id={}",
                      waiter.session_id, file.inode_id());
  }
  file.set_write_once_state(Attributes::SEALED);
  planned.is_modified = true;
  return true;
}

void CommandExecutor::close_write_once_file(SessionId session_id, InodeId inode_id) {
  Result<Attributes> file = store_.get_inode(inode_id);
  if (!file || file->write_once_state() != Attributes::OPEN ||
      file->creator_session_id() != session_id) {
    return;
  }
  file->set_write_once_state(Attributes::CLOSED);
  store_.put_inode(*file);
  arbiter_.schedule_close_waiters(inode_id);
}

}  // namespace capfs::files
