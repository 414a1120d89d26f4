# Buffered writes, intents and commits

## Problem

`write()` must return before the data is durable, a 4 GB file must not need 4 GB of memory, and a lost write must read as an
error. The options below were compared by reasoning about their failure cases; only the chosen ones were built.

## Holding dirty data

| Option | Result |
|---|---|
| A mutable 1 MiB buffer per segment | Each write is copied on the event loop, and a write during an upload needs a second copy or a wait. A 1-byte file costs 1 MiB |
| Immutable buffers in an interval map, sealed into chunks | Chosen. The loop copies nothing. A flush is a copy of the map, so it commits a point in time while writes continue |

A sealed chunk is the concatenation of whatever was unsealed in its segment, gaps omitted. So 50 scattered 4 KiB writes to one
segment are one upload and 50 extents. A segment beyond 64 extents or 32 KiB of inline data is rewritten as one chunk before the
commit, which also bounds the size of a map page.

## Spilling

A separate spill file would have to be copied into the cache at the commit. The cache is keyed by digest and reachable only through
a committed map, so an uncommitted chunk in it is harmless: a spilled chunk is a cache entry that cannot be evicted. Once a chunk is
durable, it needs neither memory nor spill space, because the writer can fetch it like any other.

## The intent while commits are in flight

The log holds one intent per writer and file, and each commit replaces it. While commits are unanswered, the client does not know which
one the log holds, so a write may rely only on their intersection. A write that extends the file needs an intent from the old end of
file to infinity: with only its own range, a reader would get a false end of file before it.

The first draft let the acknowledgement or release clear a leftover intent, which saves a commit. That fails at shutdown: the release has no
reply, the session closes before it is sent, and a new empty file becomes incomplete. The client now always clears the intent with a commit.
`EvictionTest.ShutdownCommitsOpenAndEmptyFiles` covers it.

Stores to a shared mapping send no request, so the intent covers every page that was read for a writable mapping, until the last writable
descriptor closes. Requesting the intent at page write-back would be cheaper, but a linker's output would then read as zeros after a crash,
and the invalidation at the end of a lease would wait for an unreachable shard.

## Truncation

Blocking writes during a truncation needs a gate that page write-back must bypass. Instead the client applies the truncation to its dirty data when
the reply arrives, which orders concurrent writes before it.

## Full data servers

| Option | Result |
|---|---|
| Drop the writes at the first `ENOSPC` | Makes an existing file incomplete because of a transient condition |
| Keep them until there is space | A revoke never ends, so another client cannot even remove the file |
| Keep them and fail `write()` and `fsync()`; report them as lost only for a revoke or a removed file | Released in 0.1.0, and wrong: with one of three servers full for 3 s, a `cat` on another machine destroyed a live writer's data |
| Keep them, and let the holder refuse the revoke | Frees the waiters, but adds a transition that returns bits to the capability protocol and its model |
| Keep them and the revoke, and tell the shard to fail the waiters | Chosen. No bit changes, so the safety argument is untouched |

Waiting alone is not enough. A cleanup job would block at the first such file and never free the space, and the writer's own `rm` would queue
behind a waiting reader. So waiters fail after at most 5 s, and while the writer waits it still answers `stat` and accepts a truncation.
The simulator had accepted any loss after a full disk, which hid this fault. It now accepts that only for a removed file.

A live client still reports a loss in three cases: its only copy on the cache disk is damaged; a segment must be compacted and every replica of
one of its old chunks is gone; or the servers are full and the file is removed and closed on that client. Without the last, `rm` of the file that
fills the cluster would free nothing. A reader that has the removed file open on another client then gets `EIO`.

## Findings of the history checker

**A lost tail was silent for `sendfile`.** `read()` at the committed end of an incomplete file failed, as designed. But `sendfile` stops at the size
without a request, and `tar` and `rsync` never read beyond it, so a lost image was copied as an empty file. The wrong assumption was that every reader
reads until it gets end of file. Such a file now reports one more byte, which fails when it is read, and no holes. Raising the stored size instead would
move the append offset, and `recover` would have to undo it.

**A synced file became incomplete although nothing was written after the `fsync`.** Its writer had called `sendfile` on the writable descriptor and then died.
The kernel sends the same request for that page as for a fault of a writable mapping, and a later store sends none, so the page was in the intent. The daemon
cannot learn whether a writable mapping exists. The choice is between this needless `EIO`, which `capfs recover` clears without loss, and silently lost
stores. We keep the error. Read-only descriptors are not affected.

**A rename published a lost file.** The client flushed the source first, but a session that ended between the write and the flush left nothing to flush, and the
rename then replaced a good file with an incomplete one and returned success. Only the authority sees every loss, also another client's, so it refuses to rename an
incomplete file. Moving such a file aside now needs `capfs recover` first.
