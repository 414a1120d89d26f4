#pragma once

#include <set>
#include <unordered_set>

#include "metadata/files/state_machine/file_state.h"

namespace capfs::files {

// Tests whether `claim` of the request with `ticket` must wait. A kAttributeQuery claim waits while
// another session has kBuffer.
bool is_claim_blocked(const FileTables& tables, SessionId session_id, Ticket ticket,
                      const Claim& claim);
// The same, but an execution also waits for kOpenWriter.
bool is_claim_blocked(const FileTables& tables, const Waiter& waiter, const Claim& claim);
// Returns the bits that no other session may hold when `waiter` runs.
CapabilityBits get_conflicting_bits(const Waiter& waiter, const Claim& claim);

// Returns the session that has kBuffer on an inode, or 0.
SessionId find_buffering_session(const CapabilityTable& capabilities, InodeId inode_id);

// Returns the part of `bits` that needs no revoke and passes no waiter.
CapabilityBits select_grantable_bits(const FileTables& tables, SessionId session_id,
                                     InodeId inode_id, CapabilityBits bits);

// The capability rules, for the duration of one command: grants, revokes, attribute queries and
// releases. Each change schedules only the waiters that it may unblock, which keeps a storm linear.
// The caller takes and examines the scheduled waiters before the next request.
class CapabilityArbiter {
 public:
  CapabilityArbiter(NamespaceStore& store, FileTables& tables, uint32_t format_version,
                    uint64_t max_outstanding_revokes, CommandEffects& effects)
      : store_(store),
        tables_(tables),
        format_version_(format_version),
        max_outstanding_revokes_(max_outstanding_revokes),
        effects_(effects) {}

  // Returns true if no claim of `waiter` is blocked.
  bool can_run(const Waiter& waiter) const;
  struct Exemption {
    Ticket ticket = 0;
    InodeId inode_id = 0;
    SessionId holder_id = 0;
  };
  // Until the next call, can_run() ignores that holder for that waiter.
  void set_exemption(const Exemption& exemption) { exemption_ = exemption; }
  // Sends the revokes and attribute queries that are missing for the claims without a predecessor.
  // Defers the waiter if the revokes of a claim are not admitted. With `forces_admission`, those of
  // the first such claim are sent in any case.
  void request_claims(const Waiter& waiter, bool forces_admission = false);
  // Once half of the limit on outstanding revokes is free, fills it in ticket order. Call after
  // each step.
  void admit_deferred_waiters();
  // For FileCommand::Step::admitted_ticket. Ignores a waiter that is not deferred.
  void admit_waiter(Ticket ticket);
  Waiter remove_waiter(Ticket ticket);
  // Schedules the waiters with a kAwaitUnlock claim on the inode. Such a claim is never blocked.
  void schedule_unlock_waiters(InodeId inode_id);
  // The same for kAwaitClose.
  void schedule_close_waiters(InodeId inode_id);
  // Returns the next waiter to examine. Those of a lost kBuffer come before all others, so that
  // they do not wait for the next writer; otherwise the order is by ticket.
  std::optional<Ticket> take_scheduled_ticket();

  CapabilityBits select_grantable_bits(SessionId session_id, InodeId inode_id,
                                       CapabilityBits bits) const {
    return files::select_grantable_bits(tables_, session_id, inode_id, bits);
  }
  // Pins the inode, adds `granted_bits`, and returns the report for the session's next event.
  proto::InodeReport report_inode(const Session& session, const proto::Attributes& inode,
                                  CapabilityBits granted_bits, bool includes_first_page = true);
  // Pins an existing inode without a report. `bits` is a subset of kHandleBits.
  void add_pin(SessionId session_id, InodeId inode_id, CapabilityBits bits);
  uint64_t send_event(SessionId session_id, proto::SessionEvent event);

  // These three ignore input that is out of date or matches no holder.
  void acknowledge_revoke(SessionId session_id,
                          const proto::RevokeAcknowledgement& acknowledgement);
  // For CommitOperation::releases_write_bits. Requires that the session is a holder.
  void release_write_bits(SessionId session_id, const proto::CommitOperation& commit,
                          uint64_t acknowledged_event_sequence);
  void release(SessionId session_id, uint64_t acknowledged_event_sequence,
               const proto::ReleaseOperation::Item& item);
  // Removes and returns the waiters that `answer` serves, and sends a new attribute query for the
  // rest.
  std::vector<Waiter> accept_attribute_query_answer(SessionId session_id,
                                                    const proto::AttributeQueryAnswer& answer);

  struct LossOptions {
    // Unless it is null, the modification time of the files that become incomplete.
    const proto::FileTime* time = nullptr;
    bool should_record_session = false;
    // These files stay complete.
    std::unordered_set<InodeId> synced_inode_ids;
  };
  // Drops the waiters and holders of a session, and turns its intents into incomplete ranges. Stops
  // when the work budget is exhausted.
  void remove_session(SessionId session_id, const LossOptions& loss);
  // Deletes the inode if it has neither a link nor a pin, and then returns true.
  bool delete_unpinned_orphan(InodeId inode_id);

 private:
  // Returns how many revokes one claim of the waiter with `ticket` may send now, or SIZE_MAX.
  size_t count_admissible_revokes(Ticket ticket) const;
  void send_revoke(SessionId session_id, InodeId inode_id, CapabilityBits conflicting_bits,
                   const std::string& announced_name);
  void send_attribute_query(InodeId inode_id);
  // Replaces `old_holder` by a `holder` that has no additional bits except kHandleBits, or by none.
  void reduce_holder(SessionId session_id, InodeId inode_id, const Holder& old_holder,
                     std::optional<Holder> holder);
  void schedule_exclusive_head(InodeId inode_id);

  NamespaceStore& store_;
  FileTables& tables_;
  const uint32_t format_version_;
  const uint64_t max_outstanding_revokes_;  // 0 is no limit.
  CommandEffects& effects_;
  Exemption exemption_;
  std::set<Ticket> scheduled_attribute_query_tickets_;
  std::set<Ticket> scheduled_tickets_;
};

}  // namespace capfs::files
