// The part of CommandExecutor that maintains the logged superset of the unlogged holders.

#include <sys/stat.h>

#include <ranges>

#include "metadata/files/state_machine/command_executor.h"
#include "protocol/unlogged_grants.h"
#include "protocol/write_once.h"

namespace capfs::files {
namespace {

// A file with a scope_id costs its next change a commit, so one that changes often gets none.
constexpr int64_t kMinUnchangedSeconds = 60;

bool has_other_scope(const FileTables& tables, SessionId session_id, InodeId directory_id) {
  return tables.scopes.has_any_scope(directory_id) ||
         (tables.totals.has_listing_scopes() &&
          tables.capabilities.has_other_holder(directory_id, session_id, kList));
}

// Whatever makes one of the bits unavailable has first made ordinary holders of the unlogged ones.
bool has_grantable_bits(const FileTables& tables, InodeId inode_id) {
  return select_grantable_bits(tables, /*session_id=*/0, inode_id, kUnloggedBits) == kUnloggedBits;
}

}  // namespace

bool has_scope(const FileTables& tables, SessionId session_id, InodeId directory_id) {
  const std::optional<Holder> holder = tables.capabilities.find_holder(session_id, directory_id);
  return (tables.totals.has_listing_scopes() && holder && has_bits(holder->bits, kList)) ||
         tables.scopes.has_scope(session_id, directory_id);
}

bool may_have_unlogged_holders(const FileTables& tables, const proto::Attributes& inode) {
  return inode.scope_id() != 0 && has_other_scope(tables, /*session_id=*/0, inode.scope_id()) &&
         has_grantable_bits(tables, inode.inode_id());
}

bool CommandExecutor::request_unlogged_holders(SessionId session_id, const proto::Attributes& inode,
                                               Access access) {
  if ((get_conflicting_bits(access) & kUnloggedBits) == 0 ||
      !may_have_unlogged_holders(tables_, inode)) {
    return false;
  }
  if (!has_other_scope(tables_, session_id, inode.scope_id())) {
    // The client may have accepted a grant after it sent its request.
    add_scoped_holder(session_id, inode);
    return false;
  }
  effects_.unlogged_inode_ids.push_back(inode.inode_id());
  return true;
}

void CommandExecutor::add_scoped_holder(SessionId session_id, const proto::Attributes& inode) {
  Holder holder = tables_.capabilities.find_holder(session_id, inode.inode_id()).value_or(Holder{});
  if (!has_scope(tables_, session_id, inode.scope_id()) || holder.revoke ||
      !is_readable_by(inode, session_id)) {
    return;
  }
  holder.bits |= kUnloggedBits;
  tables_.capabilities.set_holder(session_id, inode.inode_id(), holder);
}

void CommandExecutor::add_declared_holders(SessionId session_id,
                                           const proto::SessionRequest& request) {
  if (request.declared_grant_serial() == 0) return;
  effects_.declared_serials.emplace_back(session_id, request.declared_grant_serial());
  for (const InodeId inode_id :
       request.declared_inode_ids() | std::views::take(kMaxDeclaredGrantCount)) {
    const Result<proto::Attributes> inode = store_.get_inode(inode_id);
    if (inode && may_have_unlogged_holders(tables_, *inode)) add_scoped_holder(session_id, *inode);
  }
}

void CommandExecutor::log_holders(const proto::FileCommand::LogHolders& logged) {
  const InodeId inode_id = logged.inode_id();
  effects_.logged_inode_ids.push_back(inode_id);
  arbiter_.schedule_unlock_waiters(inode_id);
  Result<proto::Attributes> inode = store_.get_inode(inode_id);
  if (!inode || !may_have_unlogged_holders(tables_, *inode)) return;
  for (const SessionId session_id : logged.session_ids()) add_scoped_holder(session_id, *inode);
  inode->clear_scope_id();
  store_.put_inode(*inode);
}

bool CommandExecutor::should_restore_scope(const proto::Attributes& inode) const {
  return tables_.totals.has_listing_scopes() && inode.scope_id() == 0 &&
         inode.change_time().seconds() <= time_.seconds() - kMinUnchangedSeconds &&
         has_grantable_bits(tables_, inode.inode_id());
}

void CommandExecutor::extend_scopes(const Waiter& waiter, const OperationPlan& plan) {
  const proto::SessionRequest& request = waiter.request;
  const bool has_scope_table = tables_.totals.has_unlogged_grants();
  if (!has_scope_table && !tables_.totals.has_listing_scopes()) return;
  for (const PlannedInode& planned : plan.inodes) {
    const InodeId inode_id = planned.attributes.inode_id();
    if (is_name_id(inode_id)) continue;
    if (has_scope_table && S_ISDIR(planned.attributes.mode()) &&
        (request.has_lookup() || request.get_attributes().completes_lookup())) {
      tables_.scopes.add_scope(waiter.session_id, inode_id);
    }
    if (!S_ISREG(planned.attributes.mode())) continue;
    InodeId scope_id = planned.attributes.scope_id();
    if (request.has_lookup() && should_restore_scope(planned.attributes)) {
      scope_id = request.lookup().parent_id();
    }
    // A file that loses or gets a name has no unlogged holder, so its scope can change. The scope
    // permits a pin, so it must not remain for a file whose other links may be outside a subtree.
    if (!has_scope_table && !plan.entries.empty() && planned.attributes.link_count() > 0) {
      scope_id = 0;
    }
    for (const PlannedEntry& entry : plan.entries) {
      if (entry.entry.inode_id() == inode_id) scope_id = entry.parent_id;
    }
    if (scope_id == planned.attributes.scope_id()) continue;
    proto::Attributes inode = store_.get_inode(inode_id).value();
    inode.set_scope_id(scope_id);
    store_.put_inode(inode);
  }
}

}  // namespace capfs::files
