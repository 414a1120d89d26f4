/*
 * Capabilities on one file, with leases, write intents, eviction and failover, as specified in
 * docs/protocol/sessions.md.
 *
 * Two clients may each read and write. Their request and event streams are FIFO channels, which is
 * what the sequence numbers provide, and a request takes effect when it leaves its channel. Time
 * passes in ticks, and any step may be delayed for any number of them. Client 0 has a lease; that
 * of client 1 never ends. After a failover the old leader still receives renewals.
 *
 * Checked: a read returns the last write that returned, or fails; two clients never use conflicting
 * bits; no commit changes a file that another session caches; only the last write that returned is
 * fetched under STAGE. Each WITHOUT_ macro removes one safeguard, and must violate one of these.
 * With DEFERRED_REVOKES, a waiter's revoke is sent at any later time.
 * Progress and clock drift are not modelled. The file stands for one segment, and the delay of an
 * acknowledgement for the flush of the others.
 */

#ifndef MAX_REQUEST_COUNT
#define MAX_REQUEST_COUNT 3 /* Acquires, intents and releases, per client. */
#endif
#define MAX_WRITE_COUNT 2
#define LEASE_TICKS 2

#define NONE 0
#define SHARED 1
#define EXCLUSIVE 2

#define get_peer(client) (1 - (client))
#define get_min(left, right) ((left) < (right) -> (left) : (right))
#define get_max(left, right) ((left) > (right) -> (left) : (right))
#define is_conflict(left, right) ((left) + (right) > EXCLUSIVE)
#define has_lease(client) ((client) == 1 || client_lease > 0)
#define get_unreleased_bits(client) \
  (is_release_sent[client] -> get_min(cached_bits[client], SHARED) : cached_bits[client])
#define get_usable_bits(client) (has_lease(client) -> get_unreleased_bits(client) : NONE)

mtype = {ACQUIRE, COMMIT, LAST_COMMIT, FINAL_SIZE, ACKNOWLEDGE, RELEASE, GRANT, COMMIT_REPLY, REVOKE};

/* ACQUIRE(bits), COMMIT(version or 0, intent), ACKNOWLEDGE, RELEASE(processed reports).
 * FINAL_SIZE is a commit of other segments by a client that has suspended its writes.
 * LAST_COMMIT(version, has seen a revoke that retains SHARED) has `releases_write_bits`. */
chan requests[2] = [7] of {mtype, byte, bool};
/* GRANT and COMMIT_REPLY(bits, version, is_incomplete), REVOKE(retained bits). */
chan events[2] = [4] of {mtype, byte, byte, bool};

/* The replicated state. */
byte held_bits[2];
bool is_revoking[2];
byte retained_bits[2];
bool has_intent[2];
byte report_count[2];
byte awaited_bits[2];
byte first_waiter;
bool is_evicted;
byte committed_version;
bool is_incomplete;
bool has_final_size[2];

/* The last StageGrant that each client would accept. It may arrive at any later time. */
bool has_stage_grant[2];
byte stage_version[2];

/* The leader's view of client 0. */
byte leader_lease = LEASE_TICKS;
bool is_eviction_proposed;
bool has_failed_over;

/* The clients. */
byte client_lease = LEASE_TICKS;
byte cached_bits[2];
byte cached_version[2];
bool knows_incomplete[2];
bool is_dirty[2];
bool may_buffer[2];
bool is_suspended[2];
bool has_suspended; /* Once in a run. */
bool is_acquiring[2];
bool is_committing[2];
bool is_release_sent[2];
bool is_intent_requested[2];
byte processed_report_count[2];
byte request_count[2];

/* The renewal of client 0 that is under way, and the part of a lease left since it was sent. */
#define IDLE 0
#define SENT 1
#define ANSWERED 2
byte renewal_stage;
byte renewal_lease;

byte last_written_version;

hidden mtype kind;
hidden byte value, version, flag, waiter, holder;

/* ---- The shard ---- */

inline send_report(report_kind, client) {
  report_count[client]++;
  events[client] ! report_kind,
      get_min(held_bits[client], (is_revoking[client] -> retained_bits[client] : EXCLUSIVE)),
      committed_version, is_incomplete
}

#define needs_revoke(waiter, holder) \
  (is_conflict(awaited_bits[waiter], held_bits[holder]) && !is_revoking[holder])

inline send_revoke() {
  is_revoking[holder] = true;
  retained_bits[holder] = EXCLUSIVE - awaited_bits[waiter];
  events[holder] ! REVOKE, retained_bits[holder], 0, false
}

inline serve_waiters() {
  do
  :: awaited_bits[0] + awaited_bits[1] == 0 -> first_waiter = 0; break
  :: else ->
     waiter = (awaited_bits[first_waiter] != NONE -> first_waiter : get_peer(first_waiter));
     first_waiter = waiter;
     holder = get_peer(waiter);
#ifndef DEFERRED_REVOKES
     if
     :: needs_revoke(waiter, holder) -> send_revoke()
     :: else
     fi;
#endif
     if
#if defined(DEFERRED_REVOKES) && !defined(WITHOUT_WAIT_FOR_ADMISSION)
     :: needs_revoke(waiter, holder) -> break
#endif
#ifdef WITHOUT_WAIT_FOR_ACKNOWLEDGEMENT
     :: is_revoking[waiter] -> break
#else
     :: is_revoking[waiter] || is_revoking[holder] -> break
#endif
     :: else ->
        held_bits[waiter] = get_max(held_bits[waiter], awaited_bits[waiter]);
        awaited_bits[waiter] = NONE;
        send_report(GRANT, waiter)
     fi
  od
}

inline reduce_bits(client, bits) {
  held_bits[client] = get_min(held_bits[client], bits);
  has_intent[client] = has_intent[client] && held_bits[client] == EXCLUSIVE
}

inline apply_commit() {
  assert(value == 0 || held_bits[get_peer(client)] == NONE);
  committed_version = (value != 0 -> value : committed_version)
}

inline apply_request() {
  requests[client] ? kind, value, flag;
  if
  :: client == 0 && is_evicted ->
#ifdef WITHOUT_FENCE
     if
     :: kind == COMMIT -> apply_commit()
     :: else
     fi
#else
     skip
#endif
  :: else ->
     if
     :: kind == ACQUIRE ->
        first_waiter = (awaited_bits[get_peer(client)] == NONE -> client : get_peer(client));
        awaited_bits[client] = value
     :: kind == COMMIT ->
        /* A correct client never has a commit refused while its session is open. */
        assert(held_bits[client] == EXCLUSIVE);
        apply_commit();
        has_intent[client] = flag;
        send_report(COMMIT_REPLY, client)
     :: kind == LAST_COMMIT ->
        assert(held_bits[client] == EXCLUSIVE);
        apply_commit();
        reduce_bits(client, SHARED);
        if
        :: flag ->
           has_final_size[client] = false;
           is_revoking[client] = false;
           retained_bits[client] = NONE
        :: else
        fi;
        send_report(COMMIT_REPLY, client)
     :: kind == FINAL_SIZE ->
        send_report(COMMIT_REPLY, client);
        has_final_size[client] = is_revoking[client]
     :: kind == ACKNOWLEDGE ->
        has_final_size[client] = false;
        reduce_bits(client, retained_bits[client]);
        is_revoking[client] = false;
        retained_bits[client] = NONE
     :: kind == RELEASE ->
        if
#ifndef WITHOUT_RELEASE_SEQUENCE
        :: value != report_count[client] -> skip
        :: else -> reduce_bits(client, NONE)
#else
        :: reduce_bits(client, NONE)
#endif
        fi
     fi;
     serve_waiters()
  fi
}

inline apply_eviction() {
  is_evicted = true;
  is_eviction_proposed = false;
  is_incomplete = is_incomplete || has_intent[0];
  reduce_bits(0, NONE);
  is_revoking[0] = false;
  awaited_bits[0] = NONE;
  serve_waiters()
}

/* ---- A client ---- */

inline send_commit(keeps_intent) {
  requests[client] ! COMMIT, (is_dirty[client] -> cached_version[client] : 0), keeps_intent;
  is_dirty[client] = false;
  is_committing[client] = true;
  is_intent_requested[client] = keeps_intent;
#ifndef WITHOUT_EARLY_INTENT_REDUCTION
  may_buffer[client] = may_buffer[client] && keeps_intent
#endif
}

inline drop_bits(bits) {
  cached_bits[client] = get_min(cached_bits[client], bits);
  may_buffer[client] = false;
  is_suspended[client] = false;
  is_dirty[client] = false
}

inline process_report(report_kind) {
  events[client] ?? report_kind, value, version, flag;
  processed_report_count[client]++;
  if
  :: cached_bits[client] == NONE -> cached_version[client] = version
  :: else
  fi;
  cached_bits[client] = get_max(cached_bits[client], value);
  knows_incomplete[client] = flag;
  if
  :: report_kind == GRANT ->
     is_acquiring[client] = false;
#ifndef WITHOUT_STAGE_REQUEST_CHECK
     has_stage_grant[client] = false;
     stage_version[client] = 0
#endif
  :: else -> is_committing[client] = false; may_buffer[client] = is_intent_requested[client]
  fi;
  if
  :: report_kind == COMMIT_REPLY && is_release_sent[client] ->
     is_release_sent[client] = false;
#ifdef WITHOUT_DROP_AFTER_LAST_COMMIT
     is_suspended[client] = false
#else
     drop_bits(SHARED)
#endif
  :: else
  fi
}

inline acquire(bits) {
  request_count[client]++;
  is_acquiring[client] = true;
  requests[client] ! ACQUIRE, bits, false
}

#define can_request (request_count[client] < MAX_REQUEST_COUNT)
#define can_acquire(bits) (can_request && !is_acquiring[client] && cached_bits[client] < (bits))
#define can_commit (cached_bits[client] == EXCLUSIVE && !is_committing[client])
#define is_clean (!is_dirty[client] && !is_committing[client])
#ifdef WITHOUT_INTENT
#define can_write (get_usable_bits(client) == EXCLUSIVE)
#else
#define can_write (get_usable_bits(client) == EXCLUSIVE && may_buffer[client])
#endif
#ifdef WITHOUT_FLUSH_BEFORE_ACKNOWLEDGEMENT
#define can_acknowledge (!is_committing[client])
#else
/* The acknowledgement may follow the commit in the stream without waiting for its reply. */
#define can_acknowledge (!is_dirty[client])
#endif

/* The streams of one session: its client's steps, and the shard's application of its requests. */
active [2] proctype run_session() {
  byte client = _pid;
  do
  :: d_step { can_acquire(SHARED) -> acquire(SHARED) }
  :: d_step { can_acquire(EXCLUSIVE) -> acquire(EXCLUSIVE) }
  :: d_step {
       can_request && can_commit && !may_buffer[client] && !is_suspended[client] ->
       request_count[client]++;
       send_commit(true)
     }
  :: d_step {
       can_write && !is_suspended[client] && last_written_version < MAX_WRITE_COUNT ->
       last_written_version++;
       cached_version[client] = last_written_version;
       is_dirty[client] = true
     }
  /* For a revoke or for a release. */
  :: d_step {
       can_commit && !has_suspended ->
       has_suspended = true;
       is_suspended[client] = true;
       is_committing[client] = true;
       requests[client] ! FINAL_SIZE, 0, false
     }
  :: d_step { can_commit && is_dirty[client] -> send_commit(false) }
  /* The shard ignores the later acknowledgement of a revoke that this commit has ended. */
  :: d_step {
       can_commit && is_dirty[client] && is_suspended[client] ->
       flag = events[client] ? [REVOKE, SHARED, _, _];
       if
       :: flag -> events[client] ? _, _, _, _
       :: else
       fi;
       requests[client] ! LAST_COMMIT, cached_version[client], flag;
       is_dirty[client] = false;
       is_committing[client] = true;
       is_release_sent[client] = true;
       is_intent_requested[client] = false;
       may_buffer[client] = false
     }
  :: d_step {
       can_request && cached_bits[client] != NONE && is_clean ->
       request_count[client]++;
       drop_bits(NONE);
       requests[client] ! RELEASE, processed_report_count[client], false
     }
  :: d_step { events[client] ? [GRANT, _, _, _] -> process_report(GRANT) }
  :: d_step { events[client] ? [COMMIT_REPLY, _, _, _] -> process_report(COMMIT_REPLY) }
  /* A revoke stays in the channel until its acknowledgement, and does not delay a reply. */
  :: d_step {
       events[client] ? [REVOKE, _, _, _] && events[client] ?? [COMMIT_REPLY, _, _, _] ->
       process_report(COMMIT_REPLY)
     }
  :: d_step {
       events[client] ? [REVOKE, _, _, _] && can_acknowledge ->
       events[client] ? kind, value, version, flag;
       drop_bits(value);
       is_intent_requested[client] = false;
       requests[client] ! ACKNOWLEDGE, 0, false
     }
  :: d_step { nempty(requests[client]) -> apply_request(); skip }
  od
}

#ifdef DEFERRED_REVOKES
active proctype admit_waiters() {
end:
  do
  :: d_step {
       needs_revoke(first_waiter, get_peer(first_waiter)) ->
       waiter = first_waiter;
       holder = get_peer(waiter);
       send_revoke()
     }
  od
}
#endif

/* ---- STAGE ---- */

#ifdef WITHOUT_STAGE_SUSPENSION
#define is_content_final(writer) is_revoking[writer]
#else
#define is_content_final(writer) (is_revoking[writer] && has_final_size[writer])
#endif
#ifdef WITHOUT_STAGE_INTENT_CHECK
#define is_committed(writer) (!is_incomplete)
#else
#define is_committed(writer) (!is_incomplete && !has_intent[writer])
#endif
#ifdef WITHOUT_STAGE_LEASE_CHECK
#define can_stage(client) (has_stage_grant[client] && is_acquiring[client])
#else
#define can_stage(client) (has_stage_grant[client] && is_acquiring[client] && has_lease(client))
#endif

active proctype send_stage_grants() {
end:
  do
  :: d_step {
       awaited_bits[first_waiter] == SHARED && is_content_final(get_peer(first_waiter)) &&
       is_committed(get_peer(first_waiter)) ->
       has_stage_grant[first_waiter] = true;
       stage_version[first_waiter] = committed_version
     }
  od
}

/* ---- Time, leases and failover ---- */

#ifdef WITHOUT_RENEWAL_REFUSAL
#define can_renew (!is_evicted)
#else
#define can_renew (!is_evicted && leader_lease > 0)
#endif

active proctype run_leases() {
  do
  :: d_step {
       client_lease + leader_lease + renewal_lease > 0 ->
       client_lease = get_max(client_lease - 1, 0);
       leader_lease = get_max(leader_lease - 1, 0);
       renewal_lease = get_max(renewal_lease - 1, 0)
     }
  :: d_step { renewal_stage == IDLE -> renewal_stage = SENT; renewal_lease = LEASE_TICKS }
  :: d_step {
       renewal_stage == SENT && can_renew ->
       renewal_stage = ANSWERED;
       leader_lease = LEASE_TICKS
     }
#ifdef WITHOUT_LEADER_CONFIRMATION
  :: d_step { renewal_stage == SENT && has_failed_over -> renewal_stage = ANSWERED }
#endif
  :: d_step {
       renewal_stage == ANSWERED ->
#ifdef WITHOUT_LEASE_FROM_SEND_TIME
       renewal_lease = LEASE_TICKS;
#endif
       client_lease = get_max(client_lease, renewal_lease);
       renewal_stage = IDLE;
       renewal_lease = 0
     }
  :: d_step { renewal_stage != IDLE -> renewal_stage = IDLE; renewal_lease = 0 }
  :: d_step {
       leader_lease == 0 && !is_evicted && !is_eviction_proposed -> is_eviction_proposed = true
     }
  :: d_step { is_eviction_proposed -> apply_eviction(); skip }
  /* A proposal is applied before the next leader starts, or never. */
  :: d_step {
       !has_failed_over && !is_evicted ->
       has_failed_over = true;
       is_eviction_proposed = false;
#ifdef WITHOUT_TIMER_RESTART
       leader_lease = 0
#else
       leader_lease = LEASE_TICKS
#endif
     }
  od
}

#define is_read_correct(client)                                   \
  (get_usable_bits(client) == NONE || knows_incomplete[client] || \
   cached_version[client] == last_written_version)
#define has_stale_read (!is_read_correct(0) || !is_read_correct(1))
#define has_conflict is_conflict(get_usable_bits(0), get_usable_bits(1))
#define is_fill_stale(client) (can_stage(client) && stage_version[client] != last_written_version)
#define has_stale_fill (is_fill_stale(0) || is_fill_stale(1))

active proctype check_clients() {
end:
  d_step {
    has_stale_read || has_conflict || has_stale_fill ->
    assert(!has_stale_read);
    assert(!has_conflict);
    assert(!has_stale_fill)
  }
}
