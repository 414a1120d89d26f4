/*
 * The seal of a write-once file and the protection of a running program, as specified in
 * docs/protocol/write-once.md. Leases, intents and failover are in capabilities.pml.
 *
 * Client 0 writes and client 1 reads. Their streams are FIFO channels, and either session may end at
 * any time. The reader is frozen then: it keeps its pages. With PROGRAM the file is mutable, the
 * reader executes it, and the writer also changes its mode.
 *
 * Checked: the reader's pages of a write-once file stay current, also after its eviction; a writable
 * descriptor of a live session is never refused; no write returns while a live session runs the
 * program; no program starts beside a writable descriptor of a live session, and none fails without
 * one. Each WITHOUT_ macro removes one safeguard, and must violate one of these.
 */

#define MAX_REQUEST_COUNT 4 /* Per client. */
#define MAX_VERSION 2
#define WRITER 0
#define READER 1

#define NONE 0
#define SHARED 1
#define EXCLUSIVE 2

mtype = {READ, WRITE, REOPEN, CHMOD, EXECUTE, CLOSE, ACKNOWLEDGE, REFUSE, REFUSE_EXECUTION,
         GRANT, DENY, REVOKE, MUTABLE, OPEN, CLOSED, SEALED};

/* ACKNOWLEDGE(is_running_program or has_writable_handle, flushed version). */
chan requests[2] = [4] of {mtype, bool, byte};
/* GRANT(request, version, has_open_writer), DENY(request), REVOKE(the waiting request). */
chan events[2] = [3] of {mtype, mtype, byte, bool};

/* The replicated state. */
#ifdef PROGRAM
mtype state = MUTABLE;
#else
mtype state = OPEN;
#endif
byte held_bits[2];
bool has_execute_bit;
bool has_open_writer_bit;
bool is_revoking[2];
bool is_evicted[2];
mtype waiting_request[2];
byte committed_version;

/* The clients. */
byte cached_bits[2];
byte cached_version[2];
byte request_count[2];
bool is_waiting[2];
#ifdef PROGRAM
bool has_descriptor;
#else
bool has_descriptor = true;
#endif
bool cached_has_open_writer;
bool had_descriptor_during_execution;
bool has_pages;
bool is_running;

hidden mtype kind, request;
hidden byte flag, version;

/* ---- The shard ---- */

inline answer(client, reply) {
  events[client] ! reply, waiting_request[client], committed_version, has_open_writer_bit;
  waiting_request[client] = 0
}

inline revoke(client) {
  if
  :: !is_revoking[client] ->
     is_revoking[client] = true;
     events[client] ! REVOKE, waiting_request[1 - client], 0, false
  :: else
  fi
}

#ifdef WITHOUT_WAIT_FOR_CLOSE
#define awaits_close false
#else
#define awaits_close (state == OPEN && !is_evicted[WRITER])
#endif
#ifdef WITHOUT_SEAL
#define is_write_denied false
#else
#define is_write_denied (state == SEALED)
#endif
#ifdef WITHOUT_EXECUTE_BIT
#define blocks_write (held_bits[READER] != NONE)
#else
#define blocks_write (held_bits[READER] != NONE || has_execute_bit)
#endif
#ifdef WITHOUT_OPEN_WRITER_BIT
#define declares_descriptor false
#else
#define declares_descriptor (has_descriptor && state == MUTABLE)
#endif
#define is_write(request) ((request) == WRITE || (request) == REOPEN)

inline serve_reader() {
  if
  :: awaits_close
  :: else ->
     if
     :: held_bits[WRITER] == EXCLUSIVE -> revoke(WRITER)
     :: waiting_request[READER] == EXECUTE && has_open_writer_bit -> revoke(WRITER)
     :: else ->
        state = (state == MUTABLE -> MUTABLE : SEALED);
        held_bits[READER] = SHARED;
        answer(READER, GRANT)
     fi
  fi
}

inline serve_writer() {
  if
  :: is_write(waiting_request[WRITER]) && is_write_denied -> answer(WRITER, DENY)
  :: is_write(waiting_request[WRITER]) && !is_write_denied && blocks_write -> revoke(READER)
  :: waiting_request[WRITER] == CHMOD && held_bits[READER] != NONE -> revoke(READER)
  :: else ->
     state = (waiting_request[WRITER] == REOPEN && state == CLOSED -> OPEN : state);
     held_bits[WRITER] = (is_write(waiting_request[WRITER]) -> EXCLUSIVE : held_bits[WRITER]);
     answer(WRITER, GRANT)
  fi
}

/* Waiters run in any order, which includes that of their tickets. */
active proctype serve_waiters() {
end:
  do
  :: d_step { waiting_request[READER] != 0 && !is_revoking[READER] -> serve_reader() }
  :: d_step { waiting_request[WRITER] != 0 && !is_revoking[WRITER] -> serve_writer() }
  od
}

inline apply_request() {
  requests[client] ? kind, flag, version;
  if
  :: kind == CLOSE -> state = (state == OPEN -> CLOSED : state)
  :: kind == ACKNOWLEDGE || kind == REFUSE_EXECUTION ->
     committed_version = (held_bits[client] == EXCLUSIVE -> version : committed_version);
     has_execute_bit = (client == READER -> flag : has_execute_bit);
     has_open_writer_bit = (client == WRITER -> flag : has_open_writer_bit);
     held_bits[client] = NONE;
     is_revoking[client] = false;
     if
     :: kind == REFUSE_EXECUTION && waiting_request[READER] == EXECUTE -> answer(READER, DENY)
     :: else
     fi
  :: kind == REFUSE ->
     is_revoking[READER] = false;
     if
     :: is_write(waiting_request[WRITER]) -> answer(WRITER, DENY)
     :: else
     fi
  :: else -> waiting_request[client] = kind
  fi
}

/* ---- A client ---- */

inline send_request(request_kind) {
  request_count[client]++;
  is_waiting[client] = true;
  requests[client] ! request_kind, false, 0
}

inline process_event() {
  events[client] ? kind, request, version, flag;
  if
  :: kind == GRANT ->
     is_waiting[client] = false;
     cached_version[client] = (cached_bits[client] == NONE -> version : cached_version[client]);
     has_descriptor = has_descriptor || request == REOPEN;
     had_descriptor_during_execution = had_descriptor_during_execution || has_descriptor;
     if
     :: client == READER ->
        cached_bits[client] = SHARED;
        cached_has_open_writer = flag;
        has_pages = true
     :: is_write(request) -> cached_bits[client] = EXCLUSIVE
     :: else
     fi
  :: kind == DENY ->
     is_waiting[client] = false;
     assert(request == REOPEN || (request == EXECUTE && had_descriptor_during_execution))
  :: kind == REVOKE && is_write(request) && is_running -> requests[client] ! REFUSE, true, 0
  :: else ->
     cached_bits[client] = NONE;
     has_pages = has_pages && client != READER;
     flag = (client == READER -> is_running : declares_descriptor);
     kind = (request == EXECUTE && flag -> REFUSE_EXECUTION : ACKNOWLEDGE);
     requests[client] ! kind, flag, cached_version[client]
  fi
}

#define can_request (!is_waiting[client] && request_count[client] < MAX_REQUEST_COUNT)
#define is_writer (client == WRITER)
#define has_idle_descriptor (is_writer && has_descriptor && !is_waiting[WRITER])

active [2] proctype run_session() {
  byte client = _pid - 1;
  do
  :: d_step { !is_writer && can_request && cached_bits[READER] == NONE -> send_request(READ) }
  :: d_step {
       !is_writer && state == MUTABLE && cached_bits[READER] != NONE && !cached_has_open_writer ->
       is_running = true;
       assert(!has_descriptor || is_evicted[WRITER])
     }
  :: d_step {
       !is_writer && can_request && cached_has_open_writer ->
       had_descriptor_during_execution = has_descriptor;
       send_request(EXECUTE)
     }
  :: d_step { !is_writer && is_running -> is_running = false }
  :: d_step { is_writer && can_request && state == MUTABLE -> send_request(CHMOD) }
  :: d_step {
       has_idle_descriptor && can_request && cached_bits[WRITER] == NONE -> send_request(WRITE)
     }
  :: d_step {
       has_idle_descriptor && cached_bits[WRITER] == EXCLUSIVE &&
       cached_version[WRITER] < MAX_VERSION ->
       cached_version[WRITER]++;
       assert(!is_running || is_evicted[READER]);
       assert(state == MUTABLE || !has_pages)
     }
  :: d_step { has_idle_descriptor -> has_descriptor = false; requests[WRITER] ! CLOSE, false, 0 }
#ifdef WITHOUT_REOPEN_REQUEST
  :: d_step { is_writer && !has_descriptor && empty(requests[WRITER]) -> has_descriptor = true }
#else
  :: d_step { is_writer && can_request && !has_descriptor -> send_request(REOPEN) }
#endif
  :: d_step { nempty(events[client]) -> process_event(); skip }
  :: d_step { nempty(requests[client]) -> apply_request(); skip }
  :: atomic {
       is_evicted[client] = true;
       held_bits[client] = NONE;
       has_execute_bit = has_execute_bit && is_writer;
       has_open_writer_bit = has_open_writer_bit && !is_writer;
       is_revoking[client] = false;
       waiting_request[client] = 0;
       break
     }
  od
}
