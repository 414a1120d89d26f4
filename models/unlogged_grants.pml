/*
 * Grants without a log entry, as specified in docs/protocol/lookups.md. Leases and write intents
 * are in capabilities.pml.
 *
 * One reader caches one file of one directory. Its request and event streams are FIFO channels.
 * Unlogged replies may be lost and reordered. Other sessions change the file, and revoke kList on
 * the directory. The reader moves the file out of its scope. After a failover, the deposed leader
 * still grants from its last state.
 *
 * Checked: the reader caches only the current version. Each WITHOUT_ macro removes one safeguard,
 * and must violate that. Progress is not modelled.
 */

#define MAX_REQUEST_COUNT 2 /* Of the reader, without acknowledgements of revokes. */
#define MAX_GRANT_COUNT 2
#define MAX_CHANGE_COUNT 2 /* By other sessions, of the file or the directory. */

#define get_term(serial) ((serial) / 10)

mtype = {LIST, RELEASE_LIST, RELEASE_FILE, DECLARE, MOVE, ACKNOWLEDGE_LIST, ACKNOWLEDGE_FILE,
         GRANT_LIST, MOVE_REPLY, REVOKE_LIST, REVOKE_FILE};

/* The operation, the processed events, the declared serial, and whether the file is declared. */
chan requests = [6] of {mtype, byte, byte, bool};
chan events = [6] of {mtype};

typedef Grant {
  byte serial; /* 0 if there is none. */
  byte version;
  byte event_count;
  byte accepted_count
};
Grant grants[MAX_GRANT_COUNT];
byte grant_count;

/* The replicated state. */
#define NO_WRITER 0
#define AWAITS_HOLDERS 1
#define AWAITS_ACKNOWLEDGEMENT 2
bool holds_list = true;
bool is_revoking_list;
bool holds_file;
bool is_revoking_file;
bool has_scope_id = true;
byte writer_state;
byte file_version;
byte event_count;
byte accepted_count;
byte change_count;

/* The leader. */
byte term = 1;
byte undeclared_serial; /* The last one, or 0. */
bool is_inherited;
bool is_step_proposed; /* LogHolders. */
bool is_reader_in_step;

/* The deposed leader's last state. Its serial is 0 if it cannot grant. */
Grant deposed_state;

/* The reader. */
bool is_caching;
byte cached_version;
bool has_undeclared_grant;
byte last_serial = 10;
byte processed_count;
byte sent_count;
byte last_release_count;
byte request_count;

hidden mtype kind;
hidden byte acknowledged_count, declared_serial, is_declared;

#define may_have_unlogged_holder (has_scope_id && holds_list && writer_state != AWAITS_ACKNOWLEDGEMENT)
#ifdef WITHOUT_REVOKE_CHECK
#define can_grant (may_have_unlogged_holder && !holds_file && !is_step_proposed)
#else
#define can_grant (may_have_unlogged_holder && !holds_file && !is_step_proposed && !is_revoking_list)
#endif

inline send_event(event_kind) {
  event_count++;
  events ! event_kind
}

inline propose_holders() {
  is_step_proposed = true;
  is_reader_in_step = false;
#ifndef WITHOUT_LEADER_MEMORY
  is_reader_in_step = undeclared_serial != 0;
#endif
#ifndef WITHOUT_INHERITED_SCOPES
  is_reader_in_step = is_reader_in_step || (is_inherited && holds_list);
#endif
}

inline run_writer() {
  writer_state = NO_WRITER;
  if
  :: may_have_unlogged_holder -> writer_state = AWAITS_HOLDERS; propose_holders()
  :: else ->
     if
     :: holds_file ->
        writer_state = AWAITS_ACKNOWLEDGEMENT;
        is_revoking_file = true;
        send_event(REVOKE_FILE)
     :: else -> file_version++
     fi
  fi
}

inline apply_request() {
  requests ? kind, acknowledged_count, declared_serial, is_declared;
  accepted_count++;
#ifndef WITHOUT_DECLARATION
  holds_file = holds_file || (is_declared && may_have_unlogged_holder);
#endif
  if
  :: get_term(declared_serial) == term ->
     is_inherited = false;
     undeclared_serial = (declared_serial < undeclared_serial -> undeclared_serial : 0)
  :: else
  fi;
  if
  :: kind == LIST && !is_revoking_list -> holds_list = true; send_event(GRANT_LIST)
  :: kind == RELEASE_LIST && acknowledged_count == event_count -> holds_list = false
  :: kind == RELEASE_FILE && !is_revoking_file -> holds_file = false
  :: kind == ACKNOWLEDGE_LIST -> holds_list = false; is_revoking_list = false
  :: kind == ACKNOWLEDGE_FILE -> holds_file = false; is_revoking_file = false; run_writer()
  :: kind == MOVE ->
#ifndef WITHOUT_REQUESTER_AS_HOLDER
     holds_file = holds_file || may_have_unlogged_holder;
#endif
     has_scope_id = false;
     send_event(MOVE_REPLY)
  :: else
  fi
}

inline add_grant(grant_term, granted_version, last_event_count, last_accepted_count) {
  grants[grant_count].serial = 10 * grant_term + grant_count + 1;
  grants[grant_count].version = granted_version;
  grants[grant_count].event_count = last_event_count;
  grants[grant_count].accepted_count = last_accepted_count;
  grant_count++
}

active proctype run_shard() {
end:
  do
  :: d_step { nempty(requests) -> apply_request(); skip }
  :: d_step {
       can_grant && grant_count < MAX_GRANT_COUNT ->
       add_grant(term, file_version, event_count, accepted_count);
       undeclared_serial = grants[grant_count - 1].serial
     }
  :: d_step {
       deposed_state.serial != 0 && grant_count < MAX_GRANT_COUNT ->
       add_grant(1, deposed_state.version, deposed_state.event_count, deposed_state.accepted_count)
     }
  :: d_step {
       writer_state == NO_WRITER && change_count < MAX_CHANGE_COUNT ->
       change_count++;
       run_writer();
       skip
     }
  :: d_step {
       holds_list && !is_revoking_list && change_count < MAX_CHANGE_COUNT ->
       change_count++;
       is_revoking_list = true;
       send_event(REVOKE_LIST)
     }
  :: d_step {
       is_step_proposed ->
       is_step_proposed = false;
       if
       :: may_have_unlogged_holder ->
          holds_file = holds_file || is_reader_in_step;
          has_scope_id = false
       :: else
       fi;
       is_reader_in_step = false;
       run_writer();
       skip
     }
  /* A logged lookup by another session. */
  :: d_step { !has_scope_id && writer_state == NO_WRITER -> has_scope_id = true }
  /* A proposal is applied before the next leader starts, or never. */
  :: d_step {
       term == 1 ->
       if
       :: can_grant ->
          deposed_state.serial = 1;
          deposed_state.version = file_version;
          deposed_state.event_count = event_count;
          deposed_state.accepted_count = accepted_count
       :: else
       fi;
       term = 2;
       undeclared_serial = 0;
       is_inherited = true;
       if
       :: is_step_proposed -> propose_holders()
       :: else
       fi;
       skip
     }
  od
}

inline send_request(request_kind) {
  sent_count++;
  requests ! request_kind, processed_count, last_serial, has_undeclared_grant;
  has_undeclared_grant = false
}

inline start_request(request_kind) {
  request_count++;
  send_request(request_kind)
}

inline receive_grant(grant) {
  if
  ::
#ifndef WITHOUT_SERIAL_CHECK
     grant.serial > last_serial &&
#endif
#ifndef WITHOUT_EVENT_CHECK
     grant.event_count == processed_count &&
#endif
#ifndef WITHOUT_RELEASE_CHECK
     grant.accepted_count >= last_release_count &&
#endif
     true ->
     is_caching = true;
     cached_version = grant.version;
     has_undeclared_grant = true
  :: else
  fi;
  last_serial = (grant.serial > last_serial -> grant.serial : last_serial);
  grant.serial = 0;
  grant.version = 0;
  grant.event_count = 0;
  grant.accepted_count = 0
}

#define can_request (request_count < MAX_REQUEST_COUNT)

active proctype run_reader() {
end:
  do
  :: d_step { grants[0].serial != 0 -> receive_grant(grants[0]) }
  :: d_step { grants[1].serial != 0 -> receive_grant(grants[1]) }
  /* A renewal. */
  :: d_step { last_serial < 10 * term -> last_serial = 10 * term }
  :: d_step { can_request -> start_request(LIST) }
  :: d_step { can_request -> start_request(DECLARE) }
  :: d_step { can_request -> start_request(MOVE) }
  :: d_step { can_request -> start_request(RELEASE_LIST); last_release_count = sent_count }
  :: d_step {
       can_request ->
       is_caching = false;
       start_request(RELEASE_FILE);
       last_release_count = sent_count
     }
  :: d_step {
       nempty(events) ->
       events ? kind;
       processed_count++;
       if
       :: kind == REVOKE_LIST -> send_request(ACKNOWLEDGE_LIST)
       :: kind == REVOKE_FILE -> is_caching = false; send_request(ACKNOWLEDGE_FILE)
       :: else
       fi;
       skip
     }
  od
}

#define has_stale_read (is_caching && cached_version != file_version)

active proctype check_reader() {
end:
  d_step { has_stale_read -> assert(!has_stale_read) }
}
