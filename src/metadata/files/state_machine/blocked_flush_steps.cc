// The part of CommandExecutor that ends the waits for a holder that cannot flush.

#include <algorithm>

#include "metadata/files/state_machine/command_executor.h"
#include "protocol/limits.h"
#include "protocol/set_id_bits.h"
#include "protocol/trash.h"

namespace capfs::files {
namespace {

bool is_unlinking_lock(const FileTables& tables, Ticket ticket, InodeId inode_id) {
  const proto::SavedTransactionLock* lock = tables.transactions.find_lock(ticket);
  return lock != nullptr &&
         std::ranges::count(lock->request().lock_set().unlinked_file_ids(), inode_id) != 0;
}

}  // namespace

void CommandExecutor::fail_waiters(SessionId holder_id, const proto::NoSpaceReport& report) {
  auto holder = tables_.capabilities.find_holder(holder_id, report.inode_id());
  if (!holder || !holder->revoke || !has_bits(holder->bits, kWrite)) return;
  if (report.has_suspended_all_bits()) {
    holder->revoke->revoked_bits |= holder->bits & kAllBits;
    tables_.capabilities.set_holder(holder_id, report.inode_id(), holder);
  }
  const bool is_unreadable = report.has_unreadable_source();
  const Error error{
      is_unreadable ? ErrorCode::kIoError : ErrorCode::kNoSpace,
      fmt::format("the data servers have no {} for the buffered writes of "
                  "session_id={} to inode_id={}",
                  is_unreadable ? "readable segment" : "space", holder_id, report.inode_id())};
  for (const Access access :
       {Access::kReadData, Access::kWriteData, Access::kChangeAttributes, Access::kChangeLinks}) {
    const std::set<Ticket> tickets = tables_.waiters.get_tickets({report.inode_id(), access});
    for (const Ticket ticket : tickets) {
      const Waiter& queued = tables_.waiters.get_waiters().at(ticket);
      if (queued.session_id == holder_id) continue;
      if (tables_.transactions.find_lock(ticket) != nullptr) {
        if (report.has_suspended_all_bits() &&
            is_unlinking_lock(tables_, ticket, report.inode_id())) {
          run_removal(ticket, holder_id, report.inode_id());
        }
        continue;
      }
      if (report.permits_removal() && is_removal(queued, report.inode_id())) {
        run_removal(ticket, holder_id, report.inode_id());
        continue;
      }
      // The holder's next query finds this request.
      if (report.permits_removal() && !report.has_suspended_all_bits() &&
          queued.request.acquire().has_truncate_size()) {
        continue;
      }
      const Waiter waiter = arbiter_.remove_waiter(ticket);
      send_error(waiter.session_id, waiter.request.sequence(), error);
    }
  }
}

bool CommandExecutor::is_removal(const Waiter& waiter, InodeId inode_id) const {
  const Result<proto::Attributes> inode = store_.get_inode(inode_id);
  const Result<OperationPlan> plan = plan_operation(store_, waiter.request, time_);
  return inode && plan && std::ranges::any_of(plan->inodes, [&](const PlannedInode& planned) {
           return planned.attributes.inode_id() == inode_id &&
                  has_lost_link(*inode, planned.attributes);
         });
}

void CommandExecutor::run_removal(Ticket ticket, SessionId holder_id, InodeId inode_id) {
  arbiter_.set_exemption({ticket, inode_id, holder_id});
  if (arbiter_.can_run(tables_.waiters.get_waiters().at(ticket))) resume_waiter(ticket);
  arbiter_.set_exemption({});
}

bool CommandExecutor::has_blocked_change(InodeId inode_id) const {
  const WaitQueue& waiters = tables_.waiters;
  return std::ranges::any_of(
             waiters.get_tickets({inode_id, Access::kChangeLinks}),
             [&](Ticket ticket) { return is_unlinking_lock(tables_, ticket, inode_id); }) ||
         std::ranges::any_of(
             waiters.get_tickets({inode_id, Access::kWriteData}), [&](Ticket ticket) {
               return waiters.get_waiters().at(ticket).request.acquire().has_truncate_size();
             });
}

const Waiter* CommandExecutor::find_servable_truncation(SessionId holder_id,
                                                        InodeId inode_id) const {
  const Result<proto::Attributes> inode = store_.get_inode(inode_id);
  // The caller could not clear a set-ID bit afterwards.
  if (!inode || clear_set_id_bits(inode->mode()) != inode->mode() ||
      tables_.capabilities.has_other_holder(inode_id, holder_id, kExecute)) {
    return nullptr;
  }
  for (const Ticket ticket : tables_.waiters.get_tickets({inode_id, Access::kWriteData})) {
    const Waiter& waiter = tables_.waiters.get_waiters().at(ticket);
    const proto::AcquireOperation& acquire = waiter.request.acquire();
    if (waiter.session_id != holder_id && acquire.has_truncate_size() &&
        acquire.truncate_size() <= kMaxFileSize && check_authorized_files(store_, waiter.request)) {
      return &waiter;
    }
  }
  return nullptr;
}

}  // namespace capfs::files
