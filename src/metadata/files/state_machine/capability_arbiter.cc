#include "metadata/files/state_machine/capability_arbiter.h"

#include <sys/stat.h>

#include <algorithm>

#include "metadata/files/namespace/file_content.h"
#include "metadata/files/namespace/format_version.h"
#include "metadata/files/state_machine/create_batches.h"
#include "protocol/file_time.h"
#include "protocol/limits.h"
#include "protocol/write_once.h"

namespace capfs::files {
namespace {

// A claim with at most this fraction of the limit on outstanding revokes, by default 8 holders, is
// admitted up to twice the limit. So ordinary sharing does not wait for widely cached files.
constexpr uint64_t kSmallClaimDivisor = 2048;

template <typename Tickets>
void insert_all(std::set<Ticket>& target, const Tickets& tickets) {
  target.insert(tickets.begin(), tickets.end());
}

}  // namespace

SessionId find_buffering_session(const CapabilityTable& capabilities, InodeId inode_id) {
  for (const SessionId session_id : capabilities.find_holders(inode_id, {.any_bits = kBuffer})) {
    if (has_bits(capabilities.find_holder(session_id, inode_id)->bits, kBuffer)) return session_id;
  }
  return 0;
}

bool is_claim_blocked(const FileTables& tables, SessionId session_id, Ticket ticket,
                      const Claim& claim) {
  const CapabilityTable& capabilities = tables.capabilities;
  if (is_event_wait(claim.access)) return false;
  if (claim.access == Access::kAttributeQuery) {
    const SessionId writer_id = find_buffering_session(capabilities, claim.inode_id);
    return writer_id != 0 && writer_id != session_id;
  }
  if (get_granted_bits(claim.access) != 0) {
    const std::optional<Holder> holder = capabilities.find_holder(session_id, claim.inode_id);
    if (holder && holder->revoke) return true;
  }
  return tables.waiters.has_predecessor(claim, ticket) ||
         capabilities.has_other_holder(claim.inode_id, session_id,
                                       get_conflicting_bits(claim.access));
}

CapabilityBits get_conflicting_bits(const Waiter& waiter, const Claim& claim) {
  const bool is_execution =
      claim.access == Access::kReadData && waiter.request.acquire().is_for_execution();
  return get_conflicting_bits(claim.access) | (is_execution ? kOpenWriter : 0);
}

bool is_claim_blocked(const FileTables& tables, const Waiter& waiter, const Claim& claim) {
  return is_claim_blocked(tables, waiter.session_id, waiter.ticket, claim) ||
         tables.capabilities.has_other_holder(claim.inode_id, waiter.session_id,
                                              get_conflicting_bits(waiter, claim) & kOpenWriter);
}

bool CapabilityArbiter::can_run(const Waiter& waiter) const {
  return std::ranges::none_of(waiter.claims, [&](const Claim& claim) {
    if (waiter.ticket == exemption_.ticket && claim.inode_id == exemption_.inode_id) {
      const CapabilityTable::Filter filter{.any_bits = get_conflicting_bits(claim.access),
                                           .excluded_session_id = waiter.session_id,
                                           .max_count = 2};
      return tables_.waiters.has_predecessor(claim, waiter.ticket) ||
             tables_.capabilities.find_holders(claim.inode_id, filter) !=
                 std::vector{exemption_.holder_id};
    }
    return is_claim_blocked(tables_, waiter, claim);
  });
}

size_t CapabilityArbiter::count_admissible_revokes(Ticket ticket) const {
  const size_t revoke_count = tables_.capabilities.get_outstanding_revoke_count();
  const std::set<Ticket>& deferred_tickets = tables_.waiters.get_deferred_tickets();
  const bool is_next = deferred_tickets.empty() || ticket <= *deferred_tickets.begin();
  if (max_outstanding_revokes_ == 0 || (is_next && revoke_count < max_outstanding_revokes_)) {
    return SIZE_MAX;
  }
  return revoke_count / 2 < max_outstanding_revokes_ ? max_outstanding_revokes_ / kSmallClaimDivisor
                                                     : 0;
}

void CapabilityArbiter::request_claims(const Waiter& waiter, bool forces_admission) {
  bool is_deferred = false;
  for (const Claim& claim : waiter.claims) {
    if (claim.access == Access::kAttributeQuery) {
      send_attribute_query(claim.inode_id);
    } else if (!tables_.waiters.has_predecessor(claim, waiter.ticket)) {
      const CapabilityBits conflicting_bits = get_conflicting_bits(waiter, claim);
      const size_t max_count =
          forces_admission ? SIZE_MAX : count_admissible_revokes(waiter.ticket);
      const std::vector<SessionId> holder_ids = tables_.capabilities.find_holders(
          claim.inode_id, {.any_bits = conflicting_bits,
                           .excluded_session_id = waiter.session_id,
                           .excludes_revoked = true,
                           .max_count = max_count == SIZE_MAX ? SIZE_MAX : max_count + 1});
      if (holder_ids.size() > max_count) {
        is_deferred = true;
        continue;
      }
      forces_admission &= holder_ids.empty();
      for (const SessionId holder_id : holder_ids) {
        send_revoke(holder_id, claim.inode_id, conflicting_bits,
                    waiter.request.get_attributes().announced_name());
      }
    }
  }
  tables_.waiters.set_deferred(waiter.ticket, is_deferred);
}

// Admitting several waiters at once lets one message carry several revokes to a client.
void CapabilityArbiter::admit_deferred_waiters() {
  const std::set<Ticket>& tickets = tables_.waiters.get_deferred_tickets();
  if (max_outstanding_revokes_ != 0 &&
      tables_.capabilities.get_outstanding_revoke_count() > max_outstanding_revokes_ / 2) {
    return;
  }
  while (!tickets.empty() && count_admissible_revokes(*tickets.begin()) == SIZE_MAX) {
    ++effects_.waiter_check_count;
    request_claims(tables_.waiters.get_waiters().at(*tickets.begin()));
  }
}

void CapabilityArbiter::admit_waiter(Ticket ticket) {
  if (!tables_.waiters.get_deferred_tickets().contains(ticket)) return;
  request_claims(tables_.waiters.get_waiters().at(ticket), /*forces_admission=*/true);
}

void CapabilityArbiter::send_revoke(SessionId session_id, InodeId inode_id,
                                    CapabilityBits conflicting_bits,
                                    const std::string& announced_name) {
  Holder holder = tables_.capabilities.find_holder(session_id, inode_id).value();
  proto::SessionEvent event;
  event.mutable_revoke()->set_inode_id(inode_id);
  event.mutable_revoke()->set_is_for_write(
      has_bits(conflicting_bits, kExecute) &&
      has_feature(format_version_, CommandFeature::kWriteRevokeFlag));
  if (has_bits(conflicting_bits, kOpenWriter)) {
    event.mutable_revoke()->set_last_execution_ticket(tables_.totals.last_ticket());
  }
  if (!announced_name.empty()) event.mutable_revoke()->set_announced_name(announced_name);
  event.mutable_revoke()->set_retained_bits(holder.bits & kAllBits & ~conflicting_bits);
  holder.revoke = {.event_sequence = send_event(session_id, std::move(event)),
                   .revoked_bits = holder.bits & conflicting_bits};
  tables_.capabilities.set_holder(session_id, inode_id, holder);

  proto::FileServiceTotals& totals = tables_.totals;
  totals.set_revoke_count(totals.revoke_count() + 1);
  if (has_bits(holder.revoke->revoked_bits, kBuffer)) {
    totals.set_write_revoke_count(totals.write_revoke_count() + 1);
  }
}

void CapabilityArbiter::send_attribute_query(InodeId inode_id) {
  const SessionId writer_id = find_buffering_session(tables_.capabilities, inode_id);
  std::optional<Holder> holder = tables_.capabilities.find_holder(writer_id, inode_id);
  if (!holder || holder->attribute_query) return;
  proto::SessionEvent event;
  event.mutable_attribute_query()->set_inode_id(inode_id);
  holder->attribute_query = {send_event(writer_id, std::move(event)), tables_.totals.last_ticket()};
  tables_.capabilities.set_holder(writer_id, inode_id, holder);
}

uint64_t CapabilityArbiter::send_event(SessionId session_id, proto::SessionEvent event) {
  effects_.changed_session_ids.insert(session_id);
  return tables_.sessions.find(session_id)->events.append(std::move(event));
}

Waiter CapabilityArbiter::remove_waiter(Ticket ticket) {
  Waiter waiter = tables_.waiters.remove(ticket);
  scheduled_attribute_query_tickets_.erase(ticket);
  scheduled_tickets_.erase(ticket);
  for (const Claim& claim : waiter.claims) {
    if (claim.access == Access::kChangeEntries || claim.access == Access::kAttributeQuery ||
        claim.access == Access::kAwaitClose) {
      continue;
    }
    schedule_exclusive_head(claim.inode_id);
    if (claim.access != Access::kReadData &&
        !tables_.waiters.has_predecessor({claim.inode_id, Access::kReadData}, ticket)) {
      insert_all(scheduled_tickets_, tables_.waiters.find_leading_readers(claim.inode_id));
    }
  }
  return waiter;
}

void CapabilityArbiter::schedule_exclusive_head(InodeId inode_id) {
  if (const auto ticket = tables_.waiters.find_exclusive_head(inode_id)) {
    scheduled_tickets_.insert(*ticket);
  }
}

void CapabilityArbiter::schedule_unlock_waiters(InodeId inode_id) {
  insert_all(scheduled_tickets_, tables_.waiters.get_tickets({inode_id, Access::kAwaitUnlock}));
}

void CapabilityArbiter::schedule_close_waiters(InodeId inode_id) {
  insert_all(scheduled_tickets_, tables_.waiters.get_tickets({inode_id, Access::kAwaitClose}));
}

std::optional<Ticket> CapabilityArbiter::take_scheduled_ticket() {
  for (std::set<Ticket>* tickets : {&scheduled_attribute_query_tickets_, &scheduled_tickets_}) {
    if (!tickets->empty()) return tickets->extract(tickets->begin()).value();
  }
  return std::nullopt;
}

CapabilityBits select_grantable_bits(const FileTables& tables, SessionId session_id,
                                     InodeId inode_id, CapabilityBits bits) {
  if (bits == 0) return 0;
  const std::optional<Holder> holder = tables.capabilities.find_holder(session_id, inode_id);
  if (holder && holder->revoke) return 0;
  bits &= ~(tables.waiters.get_contested_bits(inode_id) |
            tables.transactions.get_locked_bits(inode_id));
  if (tables.capabilities.has_other_holder(inode_id, session_id, kWriteBits | kCreate)) {
    bits &= kName;
  }
  if (tables.is_mixed(inode_id)) bits &= kName;
  if (tables.directory_changes.is_contended(inode_id, session_id)) bits &= ~kList;
  return bits;
}

proto::InodeReport CapabilityArbiter::report_inode(const Session& session,
                                                   const proto::Attributes& inode,
                                                   CapabilityBits granted_bits,
                                                   bool includes_first_page) {
  const InodeId inode_id = inode.inode_id();
  Holder holder = tables_.capabilities.find_holder(session.id, inode_id).value_or(Holder{});
  // No name is known to be absent from an incomplete directory.
  if (!inode.incomplete_ranges().empty()) granted_bits &= ~kList;
  if (!is_readable_by(inode, session.id)) granted_bits &= kName;
  proto::InodeReport report;
  if (includes_first_page && has_bits(granted_bits & ~holder.bits, kRead) &&
      S_ISREG(inode.mode())) {
    auto page = read_extent_page(store_, inode, 0, kMaxReportedPageBytes);
    if (page) *report.mutable_first_page() = std::move(*page);
  }
  holder.bits |= granted_bits;
  holder.report_sequence = session.events.get_last_sequence() + 1;
  if (holder.revoke) holder.revoke->is_pin_released = false;
  tables_.capabilities.set_holder(session.id, inode_id, holder);
  *report.mutable_attributes() = inode;
  report.set_bits(holder.get_retained_bits() & kAllBits);
  report.set_is_mixed(tables_.is_mixed(inode_id));
  report.set_has_open_writer(
      tables_.capabilities.has_other_holder(inode_id, session.id, kOpenWriter));
  return report;
}

void CapabilityArbiter::add_pin(SessionId session_id, InodeId inode_id, CapabilityBits bits) {
  const Holder old_holder =
      tables_.capabilities.find_holder(session_id, inode_id).value_or(Holder{});
  Holder holder = old_holder;
  holder.bits |= bits;
  if (holder.revoke) holder.revoke->is_pin_released = false;
  reduce_holder(session_id, inode_id, old_holder, holder);
}

void CapabilityArbiter::acknowledge_revoke(SessionId session_id,
                                           const proto::RevokeAcknowledgement& acknowledgement) {
  const InodeId inode_id = acknowledgement.inode_id();
  const std::optional<Holder> old_holder = tables_.capabilities.find_holder(session_id, inode_id);
  if (!old_holder || !old_holder->revoke ||
      old_holder->revoke->event_sequence != acknowledgement.revoke_event_sequence()) {
    return;
  }
  std::optional<Holder> holder = old_holder;
  if (!acknowledgement.refuses_write()) holder->bits = old_holder->get_retained_bits();
  holder->bits = (holder->bits & kAllBits) | (acknowledgement.is_running_program() ? kExecute : 0);
  holder->revoke.reset();
  if (acknowledgement.has_writable_handle()) holder->bits |= kOpenWriter;
  if (old_holder->revoke->is_pin_released) holder.reset();
  reduce_holder(session_id, inode_id, *old_holder, holder);
  // The session's own Acquire may have waited for this revoke.
  insert_all(scheduled_tickets_, tables_.waiters.list_tickets(session_id, inode_id));
}

void CapabilityArbiter::release_write_bits(SessionId session_id,
                                           const proto::CommitOperation& commit,
                                           uint64_t acknowledged_event_sequence) {
  const InodeId inode_id = commit.inode_id();
  const Holder old_holder = tables_.capabilities.find_holder(session_id, inode_id).value();
  Holder holder = old_holder;
  holder.bits &= ~kWriteBits;
  if (commit.has_writable_handle()) holder.bits |= kOpenWriter;
  if (holder.revoke && holder.revoke->event_sequence <= acknowledged_event_sequence &&
      has_bits(kWriteBits, holder.revoke->revoked_bits)) {
    holder.revoke.reset();
    insert_all(scheduled_tickets_, tables_.waiters.list_tickets(session_id, inode_id));
  }
  reduce_holder(session_id, inode_id, old_holder, holder);
}

void CapabilityArbiter::release(SessionId session_id, uint64_t acknowledged_event_sequence,
                                const proto::ReleaseOperation::Item& item) {
  const auto old_holder = tables_.capabilities.find_holder(session_id, item.inode_id());
  // The client will process that report, and then rely on its bits and its pin.
  if (!old_holder || old_holder->report_sequence > acknowledged_event_sequence) return;
  std::optional<Holder> holder = old_holder;
  holder->bits &= item.retains_pin() ? item.retained_bits() : 0;
  if (item.retains_pin()) holder->bits |= item.retained_bits() & kHandleBits;
  if (!has_bits(holder->bits, kWrite)) holder->bits &= ~kBuffer;
  if (!item.retains_pin()) {
    if (holder->revoke) {
      holder->revoke->is_pin_released = true;
    } else {
      holder.reset();
    }
  }
  reduce_holder(session_id, item.inode_id(), *old_holder, holder);
}

void CapabilityArbiter::reduce_holder(SessionId session_id, InodeId inode_id,
                                      const Holder& old_holder, std::optional<Holder> holder) {
  const WaitQueue& waiters = tables_.waiters;
  const Holder remaining = holder.value_or(Holder{});
  if (has_bits(old_holder.bits & ~remaining.bits, kBuffer)) {
    if (holder) holder->attribute_query.reset();
    insert_all(scheduled_attribute_query_tickets_,
               waiters.get_tickets({inode_id, Access::kAttributeQuery}));
  }
  tables_.capabilities.set_holder(session_id, inode_id, holder);
  // Other clients may now read this version. A lost intent has already made the file incomplete.
  if (has_bits(old_holder.bits & ~remaining.bits, kWrite)) {
    if (Result<proto::Attributes> inode = store_.get_inode(inode_id);
        inode && inode->has_unsynced_hole_offset() &&
        inode->write_once_state() != proto::Attributes::OPEN) {
      accept_holes(*inode);
      store_.put_inode(*inode);
    }
  }

  // A removed file counts for its quotas only until a writer closes it. The kOpenWriter of another
  // session may have outlasted its handle, and that session's next write resumes the count.
  constexpr CapabilityBits kWriterBits = kWrite | kOpenWriter;
  if ((old_holder.bits & kWriterBits) != 0 && (remaining.bits & kWriterBits) == 0 &&
      has_feature(format_version_, CommandFeature::kRemovedFileQuotas)) {
    if (Result<proto::Attributes> inode = store_.get_inode(inode_id);
        inode && inode->is_written_after_removal() &&
        !tables_.capabilities.has_other_holder(inode_id, session_id, kWrite)) {
      inode->clear_is_written_after_removal();
      store_.put_inode(*inode);
    }
  }

  if (!holder) schedule_close_waiters(inode_id);
  schedule_exclusive_head(inode_id);
  const CapabilityBits lost_bits = old_holder.get_blocking_bits() & ~remaining.get_blocking_bits();
  // An execution needs another revoke of a holder that keeps or gains kOpenWriter.
  if ((lost_bits & (kWriteBits | kOpenWriter)) != 0 || has_bits(remaining.bits, kOpenWriter)) {
    insert_all(scheduled_tickets_, waiters.find_leading_readers(inode_id));
  }
  // A waiter's own kList does not block it, so the last holder but one may also unblock it.
  const CapabilityTable::Filter filter{.any_bits = get_conflicting_bits(Access::kChangeEntries),
                                       .max_count = 2};
  if ((lost_bits & filter.any_bits) != 0 &&
      tables_.capabilities.find_holders(inode_id, filter).size() < 2) {
    insert_all(scheduled_tickets_, waiters.get_tickets({inode_id, Access::kChangeEntries}));
  }
  delete_unpinned_orphan(inode_id);
}

bool CapabilityArbiter::delete_unpinned_orphan(InodeId inode_id) {
  if (!store_.is_orphan(inode_id) || tables_.capabilities.is_pinned(inode_id)) return false;
  store_.delete_inode(inode_id);
  return true;
}

std::vector<Waiter> CapabilityArbiter::accept_attribute_query_answer(
    SessionId session_id, const proto::AttributeQueryAnswer& answer) {
  std::vector<Waiter> served_waiters;
  std::optional<Holder> holder = tables_.capabilities.find_holder(session_id, answer.inode_id());
  if (!holder || !holder->attribute_query ||
      holder->attribute_query->event_sequence != answer.attribute_query_event_sequence()) {
    return served_waiters;
  }
  const Ticket last_ticket = std::exchange(holder->attribute_query, std::nullopt)->last_ticket;
  tables_.capabilities.set_holder(session_id, answer.inode_id(), holder);
  const std::set<Ticket> tickets =
      tables_.waiters.get_tickets({answer.inode_id(), Access::kAttributeQuery});
  for (const Ticket ticket : tickets) {
    if (ticket > last_ticket) {
      send_attribute_query(answer.inode_id());
      break;
    }
    served_waiters.push_back(remove_waiter(ticket));
  }
  return served_waiters;
}

void CapabilityArbiter::remove_session(SessionId session_id, const LossOptions& loss) {
  for (const Ticket ticket : tables_.waiters.list_tickets(session_id)) remove_waiter(ticket);
  const uint64_t mount_id = tables_.sessions.find(session_id)->identity.mount_id();
  WorkBudget& budget = store_.get_work_budget();
  for (const InodeId inode_id :
       tables_.capabilities.list_inodes(session_id, budget.get_remaining_work())) {
    if (budget.is_exhausted()) break;
    const RangeSet* intent = tables_.capabilities.find_intent(session_id, inode_id);
    if (intent != nullptr && !loss.synced_inode_ids.contains(inode_id)) {
      if (Result<proto::Attributes> inode = store_.get_inode(inode_id)) {
        const bool was_complete = inode->incomplete_ranges().empty();
        add_incomplete_ranges(*intent, *inode);
        if (was_complete && loss.should_record_session) inode->set_lost_session_id(session_id);
        // A program that compares times must not take its copy of the file for current.
        if (loss.time != nullptr) set_write_time(*loss.time, *inode);
        store_.put_inode(*inode);
        store_.record_loss(mount_id, inode_id);
      }
    }
    if (Result<proto::Attributes> inode = store_.get_inode(inode_id);
        inode && inode->creator_session_id() == session_id &&
        (inode->has_untracked_writes() ||
         (inode->write_once_state() == proto::Attributes::OPEN &&
          has_feature(format_version_, CommandFeature::kUnfinishedWriteOnceFiles)))) {
      if (inode->has_untracked_writes()) record_untracked_loss(*inode);
      record_unfinished_end(*inode);
      if (loss.time != nullptr) set_write_time(*loss.time, *inode);
      store_.put_inode(*inode);
      store_.record_loss(mount_id, inode_id);
    }
    const Holder holder = tables_.capabilities.find_holder(session_id, inode_id).value();
    if (has_bits(holder.bits, kCreate)) {
      record_lost_creates(store_, tables_.transactions, inode_id);
      store_.record_loss(mount_id, inode_id);
    }
    const bool changes_records =
        (holder.bits & (kWrite | kCreate)) != 0 || store_.is_orphan(inode_id);
    reduce_holder(session_id, inode_id, holder, std::nullopt);
    // Reading the inode costs half as much as rewriting it.
    budget.charge_work(changes_records ? 4 * kRecordWork : kHolderWork + (kRecordWork / 2));
  }
  if (tables_.capabilities.count_holders(session_id) > 0) return;
  store_.get_garbage_log().add_range(session_id, tables_.sessions.find(session_id)->chunk_watermark,
                                     UINT64_MAX);
}

}  // namespace capfs::files
