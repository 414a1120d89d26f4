# Mapped pages, holes and appends

[one-node-per-file.md](one-node-per-file.md) left three wrong results, and [the run on 54 mounts](history-checker.md#54-mounts) two more faults.
Kernel functions were read in Linux 6.12; runs are on 7.3, on a shared 32-core machine, unless noted.

## Transfers that took minutes

Wrong guess: other clients were overwriting the file. The history has no write to it from 292 s to 384 s. The readers were taking the capability from each other:
a mount with an `O_RDWR` descriptor needs exclusive access for a page, and each grant protected one READ of 128 KiB.

| Two mounts send one 64 MiB file | Revokes of one mount |
|---|---:|
| 0.2.0 | 493 |
| **An interrupted stream keeps its grant while READs follow within 20 ms, for up to 1 s** | 3 |

A stream that was never interrupted delays no revoke.

## Which pages can have a lost store

`fuse_page_mkwrite` and `fuse_file_mmap` send no request. But the `mmap` of a `direct_io` descriptor removes all pages, and every writable descriptor has `direct_io`.
So only a mapping that exists when a page is read can change it, and `/proc` shows those.

| Option | Result |
|---|---|
| Remove the pages at each `fsync` | Not built. It misses reads after the `fsync`, and empties a mapped database's cache at each commit |
| Search at most four times a second, and otherwise assume a mapping | Built and dropped: a busy mount would nearly always be over that limit |
| Take the descriptor's mode from `/proc/PID/map_files`, and read unmapped pages with shared access | `capfs check` failed 3 of 10 runs, and the one that we read had a lost store. The link keeps the mode of an earlier mapping at the same address |
| `maps`, then `smaps` for a mapping without write permission; access stays exclusive (c6da39c) | 0 of 12 runs. But `maps` is no snapshot, and an eviction lost the stores of a missed mapping silently |
| **Assume a mapping until an invalidation; `maps` only decides when to invalidate** | [Chosen in a later review](dependency-review.md#a-search-cannot-prove-that-no-mapping-exists) |

## A store into a hole

`truncate_inode_partial_folio` waits for a page's write-back and then zeroes it. The earlier entry took that wait for an obstacle; it is the missing evidence.
While the daemon holds the WRITE, the caller either returns, and the page is final, or sleeps in the truncation, and the hole's bytes are zeroed in the WRITE too.

- The stack does not tell the first partial page from the last. For the first, the daemon starts an invalidation: if that gets the lock, the caller has passed the page.
- A first version failed the new test: `read` saw the zeros while the mapping still had the store. Reads now wait for the call after a discarded store.
- Not built: keep the page in a pipe and copy it to the file after the call. Every other request would have to copy it first.
- Not built: fail page reads until the call returns. The third failure is `SIGBUS`. It remains for callers whose stack is not readable.

`PunchedPageTest` fails on 0.2.0 within a second for each of its three holes.

## `splice` during a truncation

The test starves the daemon's invalidating threads.

| The reply waits | Result |
|---|---|
| 5 ms (0.2.0) | Zeros in 3 of 3 runs |
| Until the invalidation sleeps | None in 2 runs. With a thread in `sync_file_range`, zeros in the first: a store holds the page's lock while it waits for the write-back, and the truncation can get the lock next. Holding that WRITE until the truncation slept did not prevent it |
| **Until its stack shows that it has the lock; otherwise the call is restarted** | None in 8 runs with that thread |

Two replies that avoid the zeroing were not built. With the old size, removed pages stay readable after the call. With a size rounded up to a page, `fuse_do_setattr` waits for
locked pages while `FUSE_I_SIZE_UNSTABLE` keeps their READs from getting the true size.

A caller that cannot be traced got the second row, and is now [refused](refused-calls.md#a-truncation-that-cannot-be-restarted).

## The position after an append

`generic_write_checks` takes the offset from `i_size` before any request, `fuse_direct_io` adds the count, and `fuse_send_write` turns a larger count into `EIO`. No reply can correct it.

| Option | Assessment |
|---|---|
| Hold the inode lock while the client has no capability | The daemon cannot see a waiter, and each append would move the capability |
| `pidfd_getfd`, and an `lseek` that queues behind the write | A caller with a shared descriptor can take `f_pos_lock` again first |
| Fail the append | Fails every shared log |
| **Stop the caller with `PTRACE_INTERRUPT`, then `lseek`** | Built. The LSEEK reply carries the end of the descriptor's latest append |

Only an append that missed the kernel's offset is traced. A debugger cannot attach during that call. Under another tracer, the second option [was added](dependency-review.md#jobs-with-another-tracer). For other callers, the first option still follows four revokes.

## The preempted-reader stress

It found a missing barrier in 1 of 4 runs. Wrong guess: the readers needed a longer preemption. The machine runs with `preempt=none`: in 5,000 samples of a reader's stack, each one inside
`read` was in `filemap_read` itself, which calls `cond_resched` before the lookup. There, only the hypervisor can stop a thread between the page and the size.

The test now preempts the reader until its stack is in `filemap_get_read_batch`, and appends only then.

| Kernel | Without the barrier | With it |
|---|---|---|
| 6.12 with `preempt=full`, in QEMU with three emulated cores | Zeros in 16 of 16 runs, within 19 appends | None in 6 runs of 80 appends, 364 of them with such a preemption |
| 7.3 with `preempt=none` | None in 6 runs of 200 appends, with no such preemption | None in 200,000 appends |

With preemptions of at most 60 ms, an emulated remote append could outlast them, and 1 of 4 runs passed without the barrier. The first 80 now last up to 250 ms.
