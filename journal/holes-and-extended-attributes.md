# Holes and extended attributes

No rejected alternative below was built, so the comparisons are by reasoning.

## Punching a hole

| Option | Assessment |
|---|---|
| Buffer the hole as dirty data | No round trip, but the reader, the flusher, the intent and the size all gain a case |
| Flush, then commit one empty extent per segment | Waits for unrelated uploads, and a 1 PiB hole is 10⁹ extents |
| **Commit one range at once, as a truncation does** | One round trip, in time proportional to the extents that it removes |

Two details were not obvious.

- The hole can remove the buffered write that determines the size. A truncation to that size would also clip the incomplete ranges, and so
  hide a lost end of file. The commit has `minimum_size` instead.
- A hole inside one extent splits it, and can take its segment beyond 64 extents. A refused commit ends the session, so the client compacts
  the segment first.

## The kernel zeroes the hole after the reply

When the FALLOCATE reply arrives, the caller's thread zeroes the hole's part of each cached boundary page. If that thread is slow, the page
can already hold a later write. This was first only reasoned, and documented as a limit. With the caller starved of CPU it happens at once:

| Later write | Runs that failed before the fix | After |
|---|---|---|
| Another descriptor of the mount | 3 of 3, within 5 holes | 0 of 3 |
| Another mount | 1 of 3 | 0 of 3 |
| A store through the punching descriptor, then a write-back. The clean page kept its zeros while the file had the store | 6 of 6 | 0 of 6 |

The remote case did not appear in two runs with the ordinary starved thread, which usually runs before a handoff completes. The test now
also occupies that thread's core for up to 100 ms.

| Option | Assessment |
|---|---|
| Invalidate the boundary pages after the call | The mapping shows zeros until then, and a store to the page writes them into the file |
| Defer page reads until the call has ended | Deadlock: the zeroing waits for the page that the read has locked |
| Retire the node when another descriptor writes | `SIGBUS` for programs that do nothing wrong |
| **Serve only zeros in the hole until the call has ended, and make other writers wait** | The first rule gives safety without a time limit. The second is bounded, and only keeps the first from failing a read |

The kernel does not report the end of the call, but it holds the inode lock until then. The daemon calls `lseek` with `SEEK_DATA` and a
negative offset on the node, which takes that lock and needs no capability. `SEEK_END` would fetch attributes, and so could wait for a
revoke. The next WRITE or FALLOCATE of the node proves the same, so a loop of punches does not starve the others: with such a loop, a
mapped reader, a writer and a reader on one word for 4 s, the slowest write took 40 ms on the same mount and 44 ms on another.

One window remains. A write-back from the punching node cannot be deferred, because the zeroing waits for it, and it does not say whether
the page was already zeroed. So the file keeps the store, and the daemon invalidates the page when the call has ended.

## Finding holes

A map page covers 64 MiB, so `SEEK_DATA` across a 16 TiB hole would load 262,144 empty pages. The shard reports the next segment instead.

The kernel writes no dirty page back before `lseek` or `stat`, and `tar --sparse` takes a file without blocks for one hole. So the pages
that a writable mapping has accessed count as data in both.

An incomplete file first failed the seek with `EIO`. Now it reports no holes, which agrees with its `st_blocks`, and the read fails.

## Extended attributes

They are a field of the inode, so the existing reports, revokes and memory cache cover them, and an absent attribute costs no message. A
separate table would allow 64 KiB values, at the cost of a query, a version and a fill path. Every report carries them, hence the limit
of 4 KiB, which is about what ext4 allows by default.

The kernel does not ask for `security.capability` before a direct write, so writes cost no extra request, but the attribute must be removed
by capfs. Removing it at the commit would also remove one that was set after the write. The client removes it before it buffers the write.
