/*
 * One session's lease across three terms, in which each leader may pass the lease's age to its
 * successor, as specified in docs/protocol/sessions.md.
 *
 * The message of a term may be lost, or arrive in any later term. A leader's clock may miss ticks,
 * as during a pause. A renewal takes no time, which gives the client its longest lease.
 *
 * Checked: the client's lease never outlasts that of the current leader, so no eviction precedes
 * its end. Each WITHOUT_ macro removes one safeguard, and must violate this.
 */

#define LEASE_TICKS 3
#define TERM_COUNT 3

#define get_min(left, right) ((left) < (right) -> (left) : (right))
#define count_down(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)

byte term;
byte client_lease = LEASE_TICKS;
byte leader_lease = LEASE_TICKS;
bool is_inherited;

/* The LeaseAges message of each term, as the rest of the lease. */
bool is_sent[TERM_COUNT];
byte sent_lease[TERM_COUNT];

#ifdef WITHOUT_TERM_CHECK
#define is_preceding(sender) ((sender) < term)
#else
#define is_preceding(sender) ((sender) + 1 == term)
#endif
#ifdef WITHOUT_RENEWAL_CHECK
#define accepts_age true
#else
#define accepts_age is_inherited
#endif
#define can_receive(sender) (is_sent[sender] && is_preceding(sender) && accepts_age)

inline send_age() {
  is_sent[term] = true;
  sent_lease[term] = leader_lease
}

active proctype run_terms() {
end:
  do
  :: d_step { client_lease > 0 -> count_down(client_lease) }
  :: d_step { leader_lease > 0 -> count_down(client_lease); count_down(leader_lease) }
  :: d_step {
       leader_lease > 0 ->
       client_lease = LEASE_TICKS;
       leader_lease = LEASE_TICKS;
       is_inherited = false
     }
#ifdef WITHOUT_END_OF_TERM
  :: d_step { !is_sent[term] -> send_age() }
#endif
  :: d_step {
       term + 1 < TERM_COUNT ->
#ifndef WITHOUT_END_OF_TERM
       send_age();
#endif
       term++;
       leader_lease = LEASE_TICKS;
       is_inherited = true
     }
  :: d_step { can_receive(0) -> leader_lease = get_min(leader_lease, sent_lease[0]) }
  :: d_step { can_receive(1) -> leader_lease = get_min(leader_lease, sent_lease[1]) }
  :: d_step { client_lease > leader_lease -> assert(false) }
  od
}
