/*
 * One segment of one file, with a writer, the shard's feed and a subscriber, as specified in
 * docs/protocol/subscriptions.md. A subscription changes no capability, so the rules of
 * capabilities.pml are assumed: the writer is exclusive, and a read grant has the committed map.
 *
 * A chunk is a number from 1, and 0 is a segment without a chunk. The writer overwrites, truncates,
 * commits, releases or is evicted. Every message and fetch may be delayed, and a failover loses the feed.
 *
 * Checked: a read returns the committed chunk; once the subscriber has ended its work, its cache has
 * no chunk that was never committed. Each WITHOUT_ macro removes one safeguard, and must violate one of these.
 */

#define MAX_CHUNK 2
#define MAX_FEED_ID 2
#define get_bit(chunk) (1 << (chunk))

/* The writer, and its announcement in flight. */
bool has_write_bit = true;
byte written_chunk;
byte chunk_count;
bool is_announcing;
bool has_announced_segment;
byte announced_chunk;

/* The replicated state. `committed_chunks` is the history. */
byte committed_chunk;
byte committed_chunks;

/* The leader. A feed may lack the segment. */
byte feed_id;
byte feed_count;
bool has_feed_segment;
byte feed_chunk;
bool is_feed_finished;

/* The response in flight. */
byte grant_feed_id;
bool has_grant_segment;
byte grant_chunk;
bool is_grant_finished;

/* The subscriber. The last three are sets. */
byte followed_feed_id;
byte staged_chunk;
byte fetched_chunk;
bool is_finished = true;
byte unread_chunks;
byte confirmed_chunks;
byte cached_chunks;

inline keep_chunks(chunks) {
  cached_chunks = cached_chunks & (chunks);
  unread_chunks = unread_chunks & (chunks);
  confirmed_chunks = confirmed_chunks & (chunks)
}

active proctype run_writer() {
end:
  do
  :: d_step { has_write_bit && chunk_count < MAX_CHUNK -> chunk_count++; written_chunk = chunk_count }
  :: d_step { has_write_bit -> written_chunk = 0 }
  :: d_step {
       has_write_bit ->
       committed_chunk = written_chunk;
       committed_chunks = committed_chunks | get_bit(written_chunk)
     }
  /* With a buffered write, this is an eviction. */
  :: d_step { has_write_bit -> has_write_bit = false; written_chunk = committed_chunk }
  :: d_step { !has_write_bit -> has_write_bit = true }
  :: d_step {
       has_write_bit && !is_announcing ->
       is_announcing = true;
       has_announced_segment = true;
       announced_chunk = written_chunk
     }
  :: d_step { has_write_bit && !is_announcing -> is_announcing = true }
  od
}

active proctype run_leader() {
end:
  do
  :: d_step {
       is_announcing && (feed_id != 0 || feed_count < MAX_FEED_ID) ->
       if
       :: feed_id == 0 -> feed_count++; feed_id = feed_count
       :: else
       fi;
       has_feed_segment = has_feed_segment || has_announced_segment;
       feed_chunk = (has_announced_segment -> announced_chunk : feed_chunk);
#ifndef WITHOUT_LATE_ANNOUNCEMENT_CHECK
       is_feed_finished = false;
#endif
       is_announcing = false;
       has_announced_segment = false;
       announced_chunk = 0
     }
  :: d_step {
       feed_id != 0 && !has_write_bit && !is_feed_finished ->
#ifndef WITHOUT_FINAL_CHECK
       feed_chunk = (feed_chunk == committed_chunk -> feed_chunk : 0);
#endif
       is_feed_finished = true
     }
  /* A failover, or the expiry of the feed. */
  :: d_step { feed_id != 0 -> feed_id = 0; has_feed_segment = false; feed_chunk = 0; is_feed_finished = false }
  :: d_step {
       feed_id != 0 && grant_feed_id == 0 ->
       grant_feed_id = feed_id;
       has_grant_segment = has_feed_segment;
       grant_chunk = feed_chunk;
       is_grant_finished = is_feed_finished
     }
  od
}

active proctype run_subscriber() {
end:
  do
  :: d_step {
       grant_feed_id != 0 ->
#ifndef WITHOUT_FEED_ID
       staged_chunk = (grant_feed_id == followed_feed_id -> staged_chunk : 0);
#endif
       followed_feed_id = grant_feed_id;
       if
       :: has_grant_segment -> staged_chunk = grant_chunk; keep_chunks(get_bit(staged_chunk))
       :: else
       fi;
       is_finished = is_grant_finished;
       if
       :: is_finished ->
          confirmed_chunks = confirmed_chunks | (unread_chunks & get_bit(staged_chunk));
          keep_chunks(confirmed_chunks)
       :: else
       fi;
       grant_feed_id = 0;
       has_grant_segment = false;
       grant_chunk = 0;
       is_grant_finished = false
     }
  :: d_step {
       fetched_chunk == 0 && staged_chunk != 0 ->
       fetched_chunk = staged_chunk;
       unread_chunks = unread_chunks | get_bit(staged_chunk);
       confirmed_chunks = confirmed_chunks | (is_finished -> get_bit(staged_chunk) : 0)
     }
  :: d_step {
       fetched_chunk != 0 ->
#ifdef WITHOUT_LATE_FILL_CHECK
       cached_chunks = cached_chunks | get_bit(fetched_chunk);
#else
       cached_chunks = cached_chunks | (unread_chunks & get_bit(fetched_chunk));
#endif
       fetched_chunk = 0
     }
  /* No grant has named the file for a long time. */
  :: d_step {
       !is_finished ->
#ifndef WITHOUT_EXPIRY
       keep_chunks(confirmed_chunks);
#endif
       staged_chunk = 0;
       is_finished = true
     }
  od
}

#ifdef WITHOUT_SEPARATE_MAP
#define read_chunk (staged_chunk != 0 -> staged_chunk : committed_chunk)
#else
#define read_chunk committed_chunk
#endif
#define has_wrong_read (!has_write_bit && read_chunk != committed_chunk)
#define has_wrong_chunk (is_finished && (cached_chunks & ~committed_chunks) != 0)

active proctype check_subscriber() {
end:
  d_step { has_wrong_read || has_wrong_chunk -> assert(!has_wrong_read); assert(!has_wrong_chunk) }
}
