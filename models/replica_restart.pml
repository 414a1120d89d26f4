/*
 * The restart rule of src/raft/restart_rule.h, over a small Raft with a fixed membership.
 *
 * Each leader appends one entry, so a log is the set of the terms of its entries, and the greater
 * bit mask is the more up-to-date log. A request and its durable reply are one step, but quorums
 * are collected one replica at a time, and one reply at a time may stay in the network for any
 * length of time. A replica restarts with its own disk or with an older state of it. A disk is old
 * until its replica has caught up, and at most MAX_OLD_DISK_COUNT are old at a time.
 *
 * Checked: one leader per term; every leader has the entries committed in earlier terms; no replica
 * waits forever. Each WITHOUT_ macro removes one safeguard, and must violate one of these.
 */

#ifndef REPLICA_COUNT
#define REPLICA_COUNT 3
#endif
/* Replicas below this index may campaign. */
#ifndef CANDIDATE_COUNT
#define CANDIDATE_COUNT REPLICA_COUNT
#endif
/* The set of replicas that may restart, as a bit mask. */
#ifndef RESTARTABLE_SET
#define RESTARTABLE_SET 255
#endif
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 1
#endif
#ifndef MAX_OLD_DISK_COUNT
#define MAX_OLD_DISK_COUNT 1
#endif
/* The set of replicas whose replies may be delayed, as a bit mask. */
#ifndef DELAYED_SET
#define DELAYED_SET RESTARTABLE_SET
#endif
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_CAMPAIGN_COUNT
#define MAX_CAMPAIGN_COUNT 0 /* No limit. */
#endif

#define NOBODY 255
#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

#define bit_of(index) (1 << (index))
#define contains(set, index) (((set) >> (index)) & 1)
#define count_members(set) \
  (contains(set, 0) + contains(set, 1) + contains(set, 2) + contains(set, 3) + contains(set, 4))
#define is_majority(set) (2 * count_members(set) > REPLICA_COUNT)
#define has_caught_up(replica) (!is_waiting[replica] && min_log[replica] == 0)

#ifdef WITHOUT_EXCLUDING_SELF
#define has_enough_answers(replica) is_majority(answers[replica] | bit_of(replica))
#elif REPLICA_COUNT <= 4 || defined(WITHOUT_VERIFIED_ANSWERS)
#define has_enough_answers(replica) is_majority(answers[replica])
#else
#define has_enough_answers(replica)                                  \
  (is_majority(answers[replica] & ~unverified_answers[replica]) || \
   count_members(answers[replica]) == REPLICA_COUNT - 1)
#endif

#ifdef WITHOUT_ANSWERS_WHILE_WAITING
#define can_answer(replica) (!is_waiting[replica])
#else
#define can_answer(replica) true
#endif

/* Durable. */
byte term[REPLICA_COUNT];
byte voted_for[REPLICA_COUNT] = NOBODY;
byte entries[REPLICA_COUNT];

/* Volatile. `quorum` holds a candidate's votes or a leader's acknowledgements. */
byte role[REPLICA_COUNT];
byte quorum[REPLICA_COUNT];
/* The peers whose restart epoch differs from the one that this replica saw last. */
byte changed_epochs[REPLICA_COUNT];
bool is_waiting[REPLICA_COUNT];
byte answers[REPLICA_COUNT];
/* The answers of replicas that had not caught up. */
byte unverified_answers[REPLICA_COUNT];
/* The peers that have restarted since this replica began its query round. */
byte restarted_peers[REPLICA_COUNT];
byte min_log[REPLICA_COUNT];
/* The replica does not vote in its current term. */
bool is_abstaining[REPLICA_COUNT];

byte delayed_sender = NOBODY;
byte delayed_recipient = NOBODY;

/* Limits and history. */
byte restart_count;
byte remaining_campaign_count = MAX_CAMPAIGN_COUNT;
byte old_disks;
byte leader_entries[MAX_TERM + 1];
byte committed_terms;
hidden byte scratch_index;

inline check_leader_completeness() {
  for (scratch_index : 1 .. MAX_TERM) {
    assert(leader_entries[scratch_index] == 0 ||
           (committed_terms & (bit_of(scratch_index) - 1) & ~leader_entries[scratch_index]) == 0)
  }
}

inline drop_delayed_reply(collector) {
  if
  :: delayed_recipient == collector -> delayed_recipient = NOBODY; delayed_sender = NOBODY
  :: else
  fi
}

inline set_role(replica, new_role) {
  role[replica] = new_role;
  quorum[replica] = (new_role == FOLLOWER -> 0 : bit_of(replica));
  changed_epochs[replica] = (new_role == LEADER -> changed_epochs[replica] : 0);
  drop_delayed_reply(replica)
}

inline adopt_term(replica, new_term) {
  if
  :: new_term > term[replica] ->
    term[replica] = new_term;
    voted_for[replica] = NOBODY;
    is_abstaining[replica] = false;
    set_role(replica, FOLLOWER)
  :: else
  fi
}

inline start_round(collector) {
  quorum[collector] = quorum[collector] & bit_of(collector);
#ifndef WITHOUT_ROUNDS
  drop_delayed_reply(collector)
#endif
}

inline change_epoch(replica) {
#ifdef WITHOUT_EPOCHS
  skip
#else
  for (scratch_index : 0 .. CANDIDATE_COUNT - 1) {
    if
    :: role[scratch_index] != FOLLOWER && scratch_index != replica ->
      changed_epochs[scratch_index] = changed_epochs[scratch_index] | bit_of(replica)
    :: else
    fi
  }
  start_round(replica)
#endif
}

inline update_restart_state(replica) {
  if
  :: !is_waiting[replica] && entries[replica] >= min_log[replica] ->
    min_log[replica] = 0;
    old_disks = old_disks & ~bit_of(replica)
  :: else
  fi
}

inline count_reply(collector, sender) {
  quorum[collector] = quorum[collector] | bit_of(sender);
  if
  :: is_majority(quorum[collector]) && role[collector] == CANDIDATE ->
    assert(leader_entries[term[collector]] == 0);
    entries[collector] = entries[collector] | bit_of(term[collector]);
    leader_entries[term[collector]] = entries[collector];
    set_role(collector, LEADER);
    check_leader_completeness()
  :: is_majority(quorum[collector]) && role[collector] == LEADER ->
    committed_terms = committed_terms | entries[collector];
    /* The leader has no further work. */
    set_role(collector, FOLLOWER);
    check_leader_completeness()
  :: else
  fi
}

#define can_reply(replica, collector)                                                       \
  (role[collector] != FOLLOWER && !contains(quorum[collector], replica) &&                  \
   !is_waiting[replica] && term[replica] <= term[collector] &&                              \
   (role[collector] == LEADER ||                                                            \
    (entries[collector] >= entries[replica] && entries[collector] >= min_log[replica] &&    \
     (term[replica] < term[collector] ||                                                    \
      (!is_abstaining[replica] &&                                                           \
       (voted_for[replica] == NOBODY || voted_for[replica] == collector))))))

inline handle_request(replica, collector) {
  adopt_term(replica, term[collector]);
  if
  :: role[collector] == CANDIDATE -> voted_for[replica] = collector
  :: else ->
    set_role(replica, FOLLOWER);
    entries[replica] = entries[collector];
    update_restart_state(replica)
  fi
}

inline forget_answers(replica) {
  answers[replica] = 0;
  unverified_answers[replica] = 0;
  restarted_peers[replica] = 0
}

/* The first answer of a new process begins a query round, which outdates the unverified answers. */
inline record_answer(replica, peer) {
#if REPLICA_COUNT > 4
  if
  :: contains(restarted_peers[replica], peer) ->
    answers[replica] = answers[replica] & ~unverified_answers[replica];
    unverified_answers[replica] = 0;
    restarted_peers[replica] = 0
  :: else
  fi;
  unverified_answers[replica] =
      unverified_answers[replica] | (has_caught_up(peer) -> 0 : bit_of(peer));
#endif
  answers[replica] = answers[replica] | bit_of(peer)
}

inline restart(replica) {
  restart_count++;
  set_role(replica, FOLLOWER);
  change_epoch(replica);
  forget_answers(replica);
#if REPLICA_COUNT > 4
  for (scratch_index : 0 .. REPLICA_COUNT - 1) {
    if
    :: unverified_answers[scratch_index] != 0 ->
      restarted_peers[scratch_index] = restarted_peers[scratch_index] | bit_of(replica)
    :: else
    fi
  }
#endif
  min_log[replica] = 0;
  is_abstaining[replica] = false;
#ifndef WITHOUT_QUERY
  is_waiting[replica] = true
#endif
}

/* The steps of `replica` that involve `peer`. */
proctype run_pair(byte replica; byte peer) {
end:
  do
  :: d_step {
      can_reply(replica, peer) ->
      handle_request(replica, peer);
      if
      :: contains(changed_epochs[peer], replica) ->
        changed_epochs[peer] = changed_epochs[peer] & ~bit_of(replica);
        start_round(peer)
      :: else -> count_reply(peer, replica)
      fi
    }
  :: d_step {
      can_reply(replica, peer) && delayed_sender == NOBODY && contains(DELAYED_SET, replica) &&
          !contains(changed_epochs[peer], replica) ->
      handle_request(replica, peer);
      delayed_sender = replica;
      delayed_recipient = peer
    }
  :: d_step {
      delayed_sender == replica && delayed_recipient == peer ->
      drop_delayed_reply(peer);
      count_reply(peer, replica)
    }
  :: d_step {
      is_waiting[replica] && !contains(answers[replica], peer) && can_answer(peer) ->
      change_epoch(peer);
      adopt_term(replica, term[peer]);
      record_answer(replica, peer);
#ifndef WITHOUT_MIN_LOG
      min_log[replica] = (entries[peer] > min_log[replica] -> entries[peer] : min_log[replica]);
#endif
      if
      :: has_enough_answers(replica) ->
        is_waiting[replica] = false;
        forget_answers(replica);
#ifndef WITHOUT_ABSTENTION
        is_abstaining[replica] = true;
#endif
        update_restart_state(replica)
      :: else
      fi
    }
  od
}

/*
 * With FAULTS_AFTER_COMMIT, the first leader commits its entry undisturbed, and a restarted replica
 * has an old disk from before that term. That keeps the search with several old disks small.
 */
#ifdef FAULTS_AFTER_COMMIT
#define is_fault_allowed (committed_terms != 0)
#else
#define is_fault_allowed true
#endif

/* With a limit, the candidates are interchangeable, so replica 0 is the first. */
#define can_campaign(replica) \
  (MAX_CAMPAIGN_COUNT == 0 || \
   (remaining_campaign_count > 0 && \
    (remaining_campaign_count == MAX_CAMPAIGN_COUNT -> replica == 0 : is_fault_allowed)))

#define can_restart(replica) \
  (contains(RESTARTABLE_SET, replica) && restart_count < MAX_RESTART_COUNT && is_fault_allowed)

proctype run_replica(byte replica) {
end:
  do
  :: d_step {
      replica < CANDIDATE_COUNT && has_caught_up(replica) && term[replica] < MAX_TERM &&
          can_campaign(replica) ->
      remaining_campaign_count = (remaining_campaign_count > 0 -> remaining_campaign_count - 1 : 0);
      adopt_term(replica, term[replica] + 1);
      voted_for[replica] = replica;
      set_role(replica, CANDIDATE)
    }
#ifndef FAULTS_AFTER_COMMIT
  :: d_step { can_restart(replica) -> restart(replica) }
#endif
  :: atomic {
      can_restart(replica) && count_members(old_disks | bit_of(replica)) <= MAX_OLD_DISK_COUNT ->
      old_disks = old_disks | bit_of(replica);
      voted_for[replica] = NOBODY;
#ifdef FAULTS_AFTER_COMMIT
      term[replica] = 0;
      entries[replica] = 0;
#else
      /* Forget any number of terms, with their entries, and possibly the entry of the last one. */
      do
      :: term[replica] > 0 -> term[replica]--
      :: entries[replica] = entries[replica] & (bit_of(term[replica] + 1) - 1); break
      :: entries[replica] = entries[replica] & (bit_of(term[replica]) - 1); break
      od;
#endif
      d_step { restart(replica) }
    }
  od
}

init {
  byte replica;
  byte peer;
  atomic {
    for (replica : 0 .. REPLICA_COUNT - 1) {
      run run_replica(replica);
      for (peer : 0 .. REPLICA_COUNT - 1) {
        if
        :: peer != replica -> run run_pair(replica, peer)
        :: else
        fi
      }
    }
  }
  d_step {
    timeout ->
    for (replica : 0 .. REPLICA_COUNT - 1) { assert(!is_waiting[replica]) }
    skip
  }
}
