# Keeping descriptors usable across a size change

The private and retired nodes described here were [replaced](one-node-per-file.md).

## Problem

A kernel inode that has cached pages cannot safely learn a new size: a reader that holds the old last page copies its zero padding,
and a slow requester truncates the pages of a later version. The known remedy is to retire the inode and answer `ESTALE`. That
breaks `fstat` on any descriptor that was ever mapped, and programs such as `tail -f` call it constantly.

## What we tried

**`fstat` on a retired node with pages.** The kernel discards the attributes in a GETATTR reply if an invalidation overtook it, but
still copies them to the caller. So the daemon invalidates on purpose and then replies with the true size. `fstat` is right and the
kernel's size never moves. Kept. The same trick on a writer's node stops a GETATTR reply from overtaking the writer's own WRITE reply.
Without it, `LateTruncationNeverZeroesBytesOfTheWritersOwnMapping` failed in 2 of 2 runs, within 2.3 s. The first version of that
test passed without the trick, because only the `fstat` callers were starved; the writer has to be slow too.

**Growing a node without retiring it.** A store notification raises the size without truncating pages, which would be safe on a node
that never served a partial page. We sent an empty store at the new end of file. Wrong guess: the kernel accepts it and changes
nothing, so `SEEK_END` and `sendfile` kept the old size. The commit "Add the FUSE mount and its watchdog" has this code. A store of one
byte would lock a page and can mark it valid. Removed.

**`SEEK_END`.** It uses the kernel's size, not the reply. With a concurrent `fstat` on the same node the reply is discarded, and
`PathOperationsSucceed…` got an old size in 6 of 6 runs (for example 2,174 after 2,179 was written). Failing with `ESTALE` whenever
another thread has asked would hit every file with two readers. Instead the daemon opens the node and repeats `statx` until the
cached size equals a fresh reply. Only retired nodes pay for that.

**Asynchronous reads.** With ASYNC_DIO the kernel cuts a read at its cached size, so any read that spans the old end of file would
be short. It is off; only a read that starts at or past the old end remains exposed. The cost, not measured, is that `io_submit`
runs its requests one at a time.

**`ftruncate` with dirty mapped pages.** The kernel suspends write-back until SETATTR is answered, the revoke waits for the write-back,
and the truncation waited for the revoke. A 250 ms timer that answers `EINTR` broke the cycle, but one remote reader triggered it in the
first second of the test. The client now lets a truncation commit during the invalidation. The timer remains for a lapsed lease.

**The false end of file of `sendfile`.** Raising the size at each revoke would force a request, but on a node with pages it turns a
short read into zeros, and on a node without pages it would make every later mapping fail. Not built.

## Do the tests detect the races?

Each safeguard was removed in turn. Runs take 3 s, on a shared 32-core virtual machine with Linux 7.3.

| Removed | Result |
|---|---|
| Page invalidation at a revoke | `InvalidationNeitherWaitsFor…/Remote` failed at once |
| Splitting around deferred reads | The remote variant failed; the local one hung |
| Mapping barrier | `MappingShowsNoOldPage…` failed in 1 of 4 runs with preemptions of up to 0.6 ms, and 2 of 2 with up to 2 ms |
| Retirement | `LateTruncation…MappedBytes` failed in 2 of 2 runs, `ShortRead…` in 2 of 2, `HeldPage…` in 1 of 3 |
| Discarding the reply on a retired node | No stress test failed in 18 runs, so a deterministic test now checks the kernel's cached size |
| Invalidating the writer's own range before a write | `ConcurrentStores…/Local` failed at once |
| The watchdog's invalidation; its requeueing | The watchdog tests failed |

Two races that we expected did not appear: old bytes while `MADV_PAGEOUT` reclaims a mapped page (1,796 versions), and zeros from
`sendfile` during appends through the same descriptor (3,806 appends). Nothing prevents the second, so it stays in the documented limits.

## SQLite in WAL mode

Its processes map one `-shm` file and extend it. Each writable descriptor has its own node, so one process's extension retires the other's node, whose mapping gets
`SIGBUS`. Sharing one node among a machine's writers would fix that. But the two races that a node has with its own extensions, zeros from `sendfile` and an old size
from `fstat`, would then reach every local process instead of one descriptor. Not built.
