#pragma once

#include <map>
#include <set>
#include <vector>

#include "metadata/files/namespace/access.h"
#include "metadata/files/tables/capability_table.h"

namespace capfs::files {

struct Waiter {
  Ticket ticket = 0;
  SessionId session_id = 0;
  proto::SessionRequest request;
  std::vector<Claim> claims;  // Not empty, and on distinct inodes.
};

// The waiting requests, indexed by the inodes that they claim.
//
// Claims on one inode are served in ticket order, except that kReadData claims do not wait for
// each other, and kChangeEntries and kAttributeQuery claims neither wait for nor delay any claim. A
// waiter has the same ticket on all its inodes, so the oldest one waits only for holders, and no
// cycle can form.
class WaitQueue {
 public:
  // Requires an unused ticket.
  void add(Waiter waiter);
  // Requires a waiter with `ticket`.
  Waiter remove(Ticket ticket);
  const std::map<Ticket, Waiter>& get_waiters() const { return waiters_; }

  // Tests whether a waiter older than `ticket` must be served before `claim`.
  bool has_predecessor(const Claim& claim, Ticket ticket) const;
  // Returns the union of the bits that conflict with the claims on an inode.
  CapabilityBits get_contested_bits(InodeId inode_id) const;

  // The tickets with a given claim.
  const std::set<Ticket>& get_tickets(const Claim& claim) const;
  // Returns the waiter with an exclusive claim on the inode that has no predecessor.
  std::optional<Ticket> find_exclusive_head(InodeId inode_id) const;
  // Returns the waiters with a kReadData claim on the inode that have no predecessor.
  std::vector<Ticket> find_leading_readers(InodeId inode_id) const;

  // A deferred waiter conflicts with holders whose revokes have not been admitted yet. The waiter
  // with `ticket` must be queued, or be added next.
  void set_deferred(Ticket ticket, bool is_deferred);
  const std::set<Ticket>& get_deferred_tickets() const { return deferred_tickets_; }

  size_t count_waiters(SessionId session_id) const;
  std::vector<Ticket> list_tickets(SessionId session_id) const;
  // Only those whose first claim is on `inode_id`.
  std::vector<Ticket> list_tickets(SessionId session_id, InodeId inode_id) const;

  void save(proto::SavedFileState& state) const;
  // Requires an empty queue. Fails with kCorrupt.
  Result<void> load(const proto::SavedFileState& state);

 private:
  // Both return kNoTicket if there is no such claim.
  Ticket get_first_ticket(const Claim& claim) const;
  Ticket get_first_exclusive_ticket(InodeId inode_id) const;

  std::map<Ticket, Waiter> waiters_;
  std::map<std::pair<InodeId, Access>, std::set<Ticket>> tickets_by_claim_;
  std::map<SessionId, std::set<std::pair<InodeId, Ticket>>> tickets_by_session_;
  std::set<Ticket> deferred_tickets_;
};

}  // namespace capfs::files
