# KB381: a read-ahead past a new end of file caches zeros

**Effect.** On Debian's Linux 7.3.11, a mapping showed wrong pages after another mount had truncated and rewritten the file.

**Found by** reading the kernel's source for [KB380](kb380-page-read-of-one-sector.md).

**Cause.** A read-ahead or a fault loads `i_size`, and then adds its pages. If it is preempted in between for a whole truncation, the pages are past the new end. Since FUSE reads through iomap,
the kernel fills them with zeros and sends no READ, so the daemon did not know of them, and they became visible when the size grew.

**Fix.** A truncation records its offset if the node has a readable descriptor. Before the size next grows past it, the daemon runs the reader barrier, which now also waits for
read-ahead and faults, and evicts the pages from that offset. Reusing `padding_offset` was rejected without a trial: its invalidation skips pages that had no READ, and precedes its barrier.

**Cost.** One barrier and one `posix_fadvise` for each such growth; not timed.

**Not covered.** The barrier takes a sleeping thread for finished, so it misses one that sleeps in the page allocation for the whole truncation and growth up to the eviction. It also misses hidden callers.

**Test.** `tests/kernels/reproductions/read_ahead_past_new_end_caches_zeros.py` in a guest: 4 and 67 of 150 rounds were wrong before, and 0 in two runs after.
It passed on the development machine's kernel without the fix (one run), so only `scripts/test-kernels.sh` runs it.

**Attempt to show the remainder.** `hidden_read_ahead_caches_zeros.py` has readers that the barrier misses. On the development machine's Linux 7.3, it found no wrong page in 309 rounds with 8 readers, in 487 with 32,
or in 110 with a delay of 0.1 s between the eviction and the growth. It is marked as a race, and has not run in a guest. If the opener itself is hidden, each round ended with `SIGBUS` after a second, and none with zeros.

No further fix was built, because no test here could tell whether it works. The kernel decides on the zeros when it reads a page, so only a reader that continues between the eviction and the growth should matter.
An invalidation after the growth would leave the zeros visible only until it ends, but a local write raises the size after the daemon's reply.
