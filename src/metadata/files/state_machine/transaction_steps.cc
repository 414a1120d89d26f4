// The part of CommandExecutor that changes the TransactionTable.

#include <algorithm>

#include "metadata/files/namespace/quota_inheritance.h"
#include "metadata/files/state_machine/command_executor.h"
#include "metadata/files/state_machine/transaction_plan.h"
#include "protocol/trash.h"

namespace capfs::files {
namespace {

using Lock = TransactionTable::Lock;

}  // namespace

void CommandExecutor::execute_transaction_step(const proto::FileCommand::Step& step) {
  if (step.has_acquire_lock()) add_lock(step.acquire_lock());
  if (step.has_freeze_lock()) freeze_lock(step.freeze_lock().ticket());
  if (step.has_release_lock()) {
    release_lock(step.release_lock().ticket(), step.release_lock().changes());
  }
  if (step.has_decide()) decide_transaction(step.decide());
  if (step.has_finish()) finish_transaction(step.finish());
  if (step.has_leader_request()) begin_leader_transaction(step.leader_request());
}

// ---- Locks ----

std::optional<InodeId> CommandExecutor::find_lock_conflict(const Waiter& waiter,
                                                           const OperationPlan& plan) const {
  const TransactionTable& table = tables_.transactions;
  if (table.get_locks().empty()) return std::nullopt;
  for (const Claim& claim : waiter.claims) {
    if (claim.access != Access::kChangeEntries && claim.access != Access::kAttributeQuery &&
        table.find_inode_lock(claim.inode_id) != nullptr) {
      return claim.inode_id;
    }
  }
  // A transaction checks the permissions of its directories once it has its locks.
  const proto::SetAttributesOperation& change = waiter.request.set_attributes();
  if (has_feature(CommandFeature::kOrderedPermissionChanges) &&
      (change.has_mode() || change.has_uid() || change.has_gid()) &&
      table.is_locked(change.inode_id())) {
    return change.inode_id();
  }
  return table.find_conflict(make_lock_set(plan));
}

void CommandExecutor::add_lock(const proto::FileCommand::AcquireLock& acquire) {
  if (tables_.transactions.find_lock(acquire.request()) != nullptr ||
      !validate_lock_set(acquire.request().lock_set(), store_.get_shard_id())) {
    return;
  }
  tables_.totals.set_last_ticket(tables_.totals.last_ticket() + 1);
  Lock lock;
  lock.set_ticket(tables_.totals.last_ticket());
  *lock.mutable_request() = acquire.request();
  if (tables_.sessions.find(acquire.session_id()) != nullptr) {
    lock.set_session_id(acquire.session_id());
  }
  if (acquire.request().lock_set().reserves_inode_id()) {
    // The first inode of every shard but the root shard is reserved here.
    if (has_feature(CommandFeature::kShardInodeOffsets)) store_.skip_to_shard_offset();
    lock.set_reserved_inode_id(store_.reserve_inode_id());
  }
  store_.announce_retention(acquire.request().lock_set().announced_retention_seconds());
  tables_.transactions.put_lock(lock);
  grant_or_enqueue(std::move(lock));
}

void CommandExecutor::grant_or_enqueue(Lock lock) {
  effects_.has_transaction_change = true;
  const proto::LockSet& lock_set = lock.request().lock_set();
  Waiter waiter{.ticket = lock.ticket(), .session_id = lock.session_id()};
  std::optional<InodeId> awaited_id = tables_.transactions.find_conflict(lock_set);
  const bool has_conflict = awaited_id.has_value();
  for (const InodeId inode_id : lock_set.inode_ids()) {
    // One round of LogHolders steps serves all inodes, and the lock waits for the last step.
    if (has_feature(CommandFeature::kTrash) ? has_conflict : awaited_id.has_value()) break;
    const Result<proto::Attributes> inode = store_.get_inode(inode_id);
    if (inode && request_unlogged_holders(lock.session_id(), *inode, Access::kChangeLinks)) {
      awaited_id = inode_id;
    }
  }
  if (awaited_id) {
    waiter.claims = {{*awaited_id, Access::kAwaitUnlock}};
    tables_.waiters.add(std::move(waiter));
    return;
  }

  const auto add_claim = [&waiter](InodeId inode_id, Access access) {
    if (std::ranges::count(waiter.claims, inode_id, &Claim::inode_id) == 0) {
      waiter.claims.push_back({inode_id, access});
    }
  };
  for (const InodeId inode_id : lock_set.inode_ids()) add_claim(inode_id, Access::kChangeLinks);
  for (const proto::EntryKey& key : lock_set.entries()) {
    if (is_trash_name(key.name())) continue;  // No client caches it.
    add_claim(key.parent_id(), Access::kChangeEntries);
    const auto entry = store_.find_entry(key.parent_id(), key.name());
    if (!entry || entry->name_id() == 0) continue;
    add_claim(entry->name_id(), Access::kChangeLinks);
    lock.add_name_ids(entry->name_id());
  }
  if (arbiter_.can_run(waiter)) {
    lock.set_state(Lock::GRANTED);
    tables_.transactions.put_lock(std::move(lock));
    return;
  }
  arbiter_.request_claims(waiter);
  tables_.waiters.add(std::move(waiter));
}

void CommandExecutor::exempt_holder_from_lock(SessionId holder_id, InodeId inode_id) {
  const auto holder = tables_.capabilities.find_holder(holder_id, inode_id);
  const std::set<Ticket> tickets = tables_.waiters.get_tickets({inode_id, Access::kChangeLinks});
  if (!holder || !holder->revoke || (holder->get_retained_bits() & kAllBits) != 0 ||
      tickets.empty())
    return;
  const Ticket ticket = *tickets.begin();
  const Lock* found = tables_.transactions.find_lock(ticket);
  if (found == nullptr || found->session_id() != 0) return;
  for (const Claim& claim : tables_.waiters.get_waiters().at(ticket).claims) {
    const SessionId exempt_id = claim.inode_id == inode_id ? holder_id : 0;
    if (is_claim_blocked(tables_, exempt_id, ticket, claim)) return;
  }
  const Lock original = *found;
  Lock exempting = original;
  exempting.set_session_id(holder_id);
  arbiter_.remove_waiter(ticket);
  grant_or_enqueue(std::move(exempting));
  if (!tables_.waiters.get_waiters().contains(ticket)) return;
  // During a further wait, the holder could obtain bits that it would not have suspended.
  arbiter_.remove_waiter(ticket);
  grant_or_enqueue(original);
}

void CommandExecutor::freeze_lock(Ticket ticket) {
  const Lock* found = tables_.transactions.find_lock(ticket);
  if (found == nullptr || found->state() != Lock::GRANTED) return;
  Lock lock = *found;
  lock.set_state(Lock::FROZEN);
  tables_.transactions.put_lock(std::move(lock));
  effects_.has_transaction_change = true;
}

std::vector<proto::Attributes> CommandExecutor::release_lock(Ticket ticket,
                                                             const proto::ShardChanges& changes) {
  if (tables_.transactions.find_lock(ticket) == nullptr) return {};
  effects_.has_transaction_change = true;
  const Lock lock = tables_.transactions.remove_lock(ticket);
  if (lock.state() == Lock::WAITING) {
    if (tables_.waiters.get_waiters().contains(ticket)) arbiter_.remove_waiter(ticket);
    return {};
  }
  const proto::LockSet& lock_set = lock.request().lock_set();
  for (const InodeId inode_id : lock_set.inode_ids()) arbiter_.schedule_unlock_waiters(inode_id);
  for (const InodeId name_id : lock.name_ids()) arbiter_.schedule_unlock_waiters(name_id);
  for (const proto::EntryKey& key : lock_set.entries()) {
    arbiter_.schedule_unlock_waiters(key.parent_id());
  }
  return apply_changes(changes, lock.session_id());
}

std::vector<proto::Attributes> CommandExecutor::apply_changes(const proto::ShardChanges& changes,
                                                              SessionId session_id) {
  std::map<InodeId, proto::Attributes> inodes;
  std::vector<proto::Attributes> results;
  for (const proto::ShardChanges::Entry& change : changes.entries()) {
    Result<proto::Attributes> parent = get_directory(store_, change.parent_id());
    if (!parent) continue;
    proto::DirectoryEntry entry = change.entry();
    if (entry.inode_id() != 0 && get_shard_id(entry.inode_id()) != store_.get_shard_id()) {
      entry.set_name_id(store_.allocate_name_id());
      if (!entry.has_trash()) results.push_back(make_name_attributes(entry));
    }
    store_.put_entry(change.parent_id(), entry);
    if (is_trash_name(entry.name())) continue;
    tables_.directory_changes.record_change(change.parent_id(), session_id);
    record_entry_change(entry.name(), time_, *parent);
    // The child has inherited outdated quotas, and a running scan may have passed its name.
    if (change.parent_quota_version() != parent->directory_quota().version()) {
      restart_quota_scan(*parent);
    }
    if (change.has_parent_retention_seconds() &&
        change.parent_retention_seconds() < parent->policy().trash_retention_seconds()) {
      if (has_feature(CommandFeature::kRetentionReviews)) {
        store_.announce_retention(parent->policy().trash_retention_seconds());
      }
      pass_trash_retention(*parent);
    }
    inodes[change.parent_id()] = *std::move(parent);
  }
  for (const proto::ShardChanges::Inode& change : changes.inodes()) {
    Result<proto::Attributes> inode = store_.get_inode(change.inode_id());
    if (!inode) continue;
    inode->set_link_count(inode->link_count() + change.link_count_change());
    inode->set_trashed_link_count(change.trashed_link_count());
    if (change.counts_in_trash_size()) inode->set_counts_in_trash_size(true);
    // A plan of format version 6 has announced nothing, and sets this field for every directory.
    const uint32_t retention_seconds = change.min_trash_retention_seconds();
    if (retention_seconds > 0 && store_.get_pending_retention(change.inode_id()) > 0) {
      inherit_tree_retention(retention_seconds, *inode);
    } else {
      inherit_trash_retention(retention_seconds, *inode);
    }
    inode->set_parent_id(change.parent_id());
    if (tables_.totals.has_listing_scopes()) inode->clear_scope_id();
    const bool has_unrecorded_link = inode->link_count() > 1 && change.linked_parent_ids().empty();
    inode->set_moved_parent_id(has_unrecorded_link ? 0 : change.moved_parent_id());
    *inode->mutable_linked_parent_ids() = change.linked_parent_ids();
    *inode->mutable_moved_ancestor_ids() = change.moved_ancestor_ids();
    if (change.has_link_record()) *inode->mutable_link_record() = change.link_record();
    if (change.link_count_change() >= 0) {
      set_inherited_quotas(change.has_inherited_quotas() ? &change.inherited_quotas() : nullptr,
                           *inode);
    }
    inodes[change.inode_id()] = *std::move(inode);
  }
  if (changes.has_new_inode()) {
    proto::Attributes& inode = inodes[changes.new_inode().inode_id()] = changes.new_inode();
    *inode.mutable_access_time() = time_;
    *inode.mutable_modification_time() = time_;
  }
  for (auto& [inode_id, inode] : inodes) {
    *inode.mutable_change_time() = time_;
    store_.put_inode(inode);
    if (inode.link_count() > 0 || !arbiter_.delete_unpinned_orphan(inode_id)) {
      results.push_back(std::move(inode));
    }
  }
  return results;
}

// ---- Transactions that this shard coordinates ----

Result<void> CommandExecutor::begin_transaction(Waiter waiter) {
  if (tables_.transactions.get_transactions().size() >= kMaxTransactionCount) {
    return make_error(ErrorCode::kOverloaded, "shard_id={} has the limit of {} transactions",
                      store_.get_shard_id(), kMaxTransactionCount);
  }
  proto::SavedTransaction transaction;
  transaction.set_ticket(waiter.ticket);
  transaction.set_session_id(waiter.session_id);
  *transaction.mutable_request() = std::move(waiter.request);
  tables_.transactions.put_transaction(std::move(transaction));
  effects_.has_transaction_change = true;
  return {};
}

void CommandExecutor::begin_leader_transaction(const proto::SessionRequest& request) {
  tables_.totals.set_last_ticket(tables_.totals.last_ticket() + 1);
  const Result<void> result =
      begin_transaction({.ticket = tables_.totals.last_ticket(), .request = request});
  if (result) return;
  effects_.leader_replies.emplace_back(make_error_reply(result.error()))
      .set_request_sequence(request.sequence());
}

void CommandExecutor::decide_transaction(const proto::FileCommand::Decide& decide) {
  const proto::SavedTransaction* found = tables_.transactions.find_transaction(decide.ticket());
  if (found == nullptr || found->has_decision()) return;
  proto::SavedTransaction transaction = *found;
  *transaction.mutable_decision() = decide.decision();
  tables_.transactions.put_transaction(std::move(transaction));
  freeze_lock(decide.decision().local_commit().ticket());
  effects_.has_transaction_change = true;
}

void CommandExecutor::finish_transaction(const proto::FileCommand::Finish& finish) {
  const proto::SavedTransaction* found = tables_.transactions.find_transaction(finish.ticket());
  if (found == nullptr) return;
  const proto::SavedTransaction transaction = *found;
  tables_.transactions.remove_transaction(finish.ticket());
  effects_.has_transaction_change = true;

  const proto::Decision& decision = transaction.decision();
  const std::vector<proto::Attributes> inodes =
      release_lock(decision.local_commit().ticket(), decision.local_commit().changes());
  proto::OperationReply reply = transaction.has_decision() ? decision.reply() : finish.reply();
  if (transaction.session_id() == 0) {
    effects_.leader_replies.emplace_back(reply).set_request_sequence(
        transaction.request().sequence());
  }
  const Session* session = tables_.sessions.find(transaction.session_id());
  if (session == nullptr) return;
  for (const proto::Attributes& inode : inodes) {
    const CapabilityBits bits = arbiter_.select_grantable_bits(
        session->id, inode.inode_id(), is_name_id(inode.inode_id()) ? kName : 0);
    *reply.add_inodes() = arbiter_.report_inode(*session, inode, bits);
  }
  send_reply(session->id, transaction.request().sequence(), std::move(reply));
}

void CommandExecutor::abort_transactions(SessionId session_id) {
  std::vector<Ticket> tickets;
  for (const auto& [ticket, transaction] : tables_.transactions.get_transactions()) {
    if (transaction.session_id() == session_id && !transaction.has_decision()) {
      tickets.push_back(ticket);
    }
  }
  for (const auto& [ticket, lock] : tables_.transactions.get_locks()) {
    // The decision freezes the coordinator's lock.
    if (lock.session_id() == session_id && lock.state() != Lock::FROZEN) tickets.push_back(ticket);
  }
  for (const Ticket ticket : tickets) {
    tables_.transactions.remove_transaction(ticket);
    release_lock(ticket, {});
    effects_.has_transaction_change = true;
  }
}

}  // namespace capfs::files
