// The part of CommandExecutor that maintains the logged superset of the unlogged holders.

#include <sys/stat.h>

#include "metadata/files/state_machine/command_executor.h"
#include "protocol/write_once.h"

namespace capfs::files {

bool may_have_unlogged_holders(const FileTables& tables, const proto::Attributes& inode) {
  // Whatever makes one of the bits unavailable has first waited for LogHolders.
  return inode.scope_id() != 0 && tables.scopes.has_any_scope(inode.scope_id()) &&
         select_grantable_bits(tables, /*session_id=*/0, inode.inode_id(), kUnloggedBits) ==
             kUnloggedBits;
}

bool CommandExecutor::request_unlogged_holders(const proto::Attributes& inode, Access access) {
  if ((get_conflicting_bits(access) & kUnloggedBits) == 0 ||
      !may_have_unlogged_holders(tables_, inode)) {
    return false;
  }
  effects_.unlogged_inode_ids.push_back(inode.inode_id());
  return true;
}

void CommandExecutor::log_holders(const proto::FileCommand::LogHolders& logged) {
  const InodeId inode_id = logged.inode_id();
  effects_.logged_inode_ids.push_back(inode_id);
  arbiter_.schedule_unlock_waiters(inode_id);
  Result<proto::Attributes> inode = store_.get_inode(inode_id);
  if (!inode || !may_have_unlogged_holders(tables_, *inode)) return;
  for (const SessionId session_id : logged.session_ids()) {
    Holder holder = tables_.capabilities.find_holder(session_id, inode_id).value_or(Holder{});
    if (!tables_.scopes.has_scope(session_id, inode->scope_id()) || holder.revoke ||
        !is_readable_by(*inode, session_id)) {
      continue;
    }
    holder.bits |= kUnloggedBits;
    tables_.capabilities.set_holder(session_id, inode_id, holder);
  }
  inode->clear_scope_id();
  store_.put_inode(*inode);
}

void CommandExecutor::extend_scopes(const Waiter& waiter, const OperationPlan& plan) {
  if (!tables_.totals.has_unlogged_grants()) return;
  for (const PlannedInode& planned : plan.inodes) {
    const InodeId inode_id = planned.attributes.inode_id();
    if (S_ISDIR(planned.attributes.mode()) && !is_name_id(inode_id) &&
        (waiter.request.has_lookup() || waiter.request.get_attributes().completes_lookup())) {
      tables_.scopes.add_scope(waiter.session_id, inode_id);
    }
    // A file that gets a name has no unlogged holder, so its scope can change.
    for (const PlannedEntry& entry : plan.entries) {
      if (entry.entry.inode_id() != inode_id || !S_ISREG(planned.attributes.mode())) continue;
      proto::Attributes inode = store_.get_inode(inode_id).value();
      inode.set_scope_id(entry.parent_id);
      store_.put_inode(inode);
    }
  }
}

}  // namespace capfs::files
