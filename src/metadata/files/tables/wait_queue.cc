#include "metadata/files/tables/wait_queue.h"

#include <algorithm>
#include <limits>

namespace capfs::files {
namespace {

constexpr Ticket kNoTicket = std::numeric_limits<Ticket>::max();

}  // namespace

void WaitQueue::add(Waiter waiter) {
  const Ticket ticket = waiter.ticket;
  for (const Claim& claim : waiter.claims) {
    tickets_by_claim_[{claim.inode_id, claim.access}].insert(ticket);
  }
  tickets_by_session_[waiter.session_id].emplace(waiter.claims.front().inode_id, ticket);
  waiters_.emplace(ticket, std::move(waiter));
}

Waiter WaitQueue::remove(Ticket ticket) {
  Waiter waiter = std::move(waiters_.at(ticket));
  waiters_.erase(ticket);
  deferred_tickets_.erase(ticket);
  const auto erase_member = [](auto& sets, const auto& key, const auto& member) {
    auto& members = sets[key];
    members.erase(member);
    if (members.empty()) sets.erase(key);
  };
  for (const Claim& claim : waiter.claims) {
    erase_member(tickets_by_claim_, std::pair(claim.inode_id, claim.access), ticket);
  }
  erase_member(tickets_by_session_, waiter.session_id,
               std::pair(waiter.claims.front().inode_id, ticket));
  return waiter;
}

const std::set<Ticket>& WaitQueue::get_tickets(const Claim& claim) const {
  static const std::set<Ticket> kNoTickets;
  const auto entry = tickets_by_claim_.find({claim.inode_id, claim.access});
  return entry == tickets_by_claim_.end() ? kNoTickets : entry->second;
}

Ticket WaitQueue::get_first_ticket(const Claim& claim) const {
  const std::set<Ticket>& tickets = get_tickets(claim);
  return tickets.empty() ? kNoTicket : *tickets.begin();
}

Ticket WaitQueue::get_first_exclusive_ticket(InodeId inode_id) const {
  return std::min({get_first_ticket({inode_id, Access::kWriteData}),
                   get_first_ticket({inode_id, Access::kChangeAttributes}),
                   get_first_ticket({inode_id, Access::kChangeLinks})});
}

bool WaitQueue::has_predecessor(const Claim& claim, Ticket ticket) const {
  if (claim.access == Access::kChangeEntries || claim.access == Access::kAttributeQuery)
    return false;
  return get_first_exclusive_ticket(claim.inode_id) < ticket ||
         (claim.access != Access::kReadData &&
          get_first_ticket({claim.inode_id, Access::kReadData}) < ticket);
}

CapabilityBits WaitQueue::get_contested_bits(InodeId inode_id) const {
  CapabilityBits bits = 0;
  for (auto next = tickets_by_claim_.lower_bound({inode_id, Access::kReadData});
       next != tickets_by_claim_.end() && next->first.first == inode_id; ++next) {
    bits |= get_conflicting_bits(next->first.second);
  }
  return bits;
}

std::optional<Ticket> WaitQueue::find_exclusive_head(InodeId inode_id) const {
  const Ticket ticket = get_first_exclusive_ticket(inode_id);
  if (ticket < get_first_ticket({inode_id, Access::kReadData})) return ticket;
  return std::nullopt;
}

std::vector<Ticket> WaitQueue::find_leading_readers(InodeId inode_id) const {
  const std::set<Ticket>& readers = get_tickets({inode_id, Access::kReadData});
  return {readers.begin(), readers.lower_bound(get_first_exclusive_ticket(inode_id))};
}

void WaitQueue::set_deferred(Ticket ticket, bool is_deferred) {
  if (is_deferred) {
    deferred_tickets_.insert(ticket);
  } else {
    deferred_tickets_.erase(ticket);
  }
}

size_t WaitQueue::count_waiters(SessionId session_id) const {
  const auto entry = tickets_by_session_.find(session_id);
  return entry == tickets_by_session_.end() ? 0 : entry->second.size();
}

std::vector<Ticket> WaitQueue::list_tickets(SessionId session_id) const {
  std::vector<Ticket> tickets;
  if (const auto entry = tickets_by_session_.find(session_id); entry != tickets_by_session_.end()) {
    for (const auto& member : entry->second) tickets.push_back(member.second);
  }
  return tickets;
}

std::vector<Ticket> WaitQueue::list_tickets(SessionId session_id, InodeId inode_id) const {
  std::vector<Ticket> tickets;
  if (const auto entry = tickets_by_session_.find(session_id); entry != tickets_by_session_.end()) {
    for (auto next = entry->second.lower_bound({inode_id, 0});
         next != entry->second.end() && next->first == inode_id; ++next) {
      tickets.push_back(next->second);
    }
  }
  return tickets;
}

void WaitQueue::save(proto::SavedFileState& state) const {
  for (const auto& [ticket, waiter] : waiters_) {
    proto::SavedWaiter& saved = *state.add_waiters();
    saved.set_ticket(ticket);
    saved.set_session_id(waiter.session_id);
    *saved.mutable_request() = waiter.request;
    saved.set_is_deferred(deferred_tickets_.contains(ticket));
    for (const Claim& claim : waiter.claims) {
      proto::SavedWaiter::Claim& saved_claim = *saved.add_claims();
      saved_claim.set_inode_id(claim.inode_id);
      saved_claim.set_access(static_cast<uint32_t>(claim.access));
    }
  }
}

Result<void> WaitQueue::load(const proto::SavedFileState& state) {
  for (const proto::SavedWaiter& saved : state.waiters()) {
    Waiter waiter{saved.ticket(), saved.session_id(), saved.request(), {}};
    bool is_valid = !saved.claims().empty() && !waiters_.contains(saved.ticket()) &&
                    saved.ticket() <= state.totals().last_ticket();
    std::set<InodeId> inode_ids;
    for (const proto::SavedWaiter::Claim& claim : saved.claims()) {
      is_valid &=
          inode_ids.insert(claim.inode_id()).second &&
          claim.access() >= static_cast<uint32_t>(Access::kReadData) &&
          (claim.access() <= static_cast<uint32_t>(Access::kAttributeQuery) ||
           (claim.access() <= UINT8_MAX && is_event_wait(static_cast<Access>(claim.access())) &&
            saved.claims_size() == 1));
      waiter.claims.push_back({claim.inode_id(), static_cast<Access>(claim.access())});
    }
    if (!is_valid) {
      return make_error(ErrorCode::kCorrupt,
                        "saved ticket={} is duplicated, out of range or has invalid claims",
                        saved.ticket());
    }
    add(std::move(waiter));
    set_deferred(saved.ticket(), saved.is_deferred());
  }
  return {};
}

}  // namespace capfs::files
