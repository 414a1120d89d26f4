# Holes and extended attributes

No alternative below was built, so the comparisons are by reasoning.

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
