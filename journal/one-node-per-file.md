# One kernel inode per file

This replaces the private and retired nodes of [kernel-nodes.md](kernel-nodes.md). Kernel functions were read in Linux 6.12 and 7.3; runs are on 7.3.
[mapped-pages.md](mapped-pages.md) closes the faults that remain below in appends, holes and `splice`.

## Problem

Each writer had a kernel inode of its own, and a size change retired the others. That was safe, and broke ordinary programs:

- A new node for a name invalidates the dentry, which detaches a bind mount over it. A bind mount of the file, `/proc/self/fd` and overlayfs never look the name up, so they got `ESTALE`.
- Futexes are keyed by inode, so LMDB's writers hung. SQLite's WAL index got `SIGBUS`.
- Two inodes have two inode locks and two sizes, so local appends were torn and `RWF_APPEND` overwrote data.

So a name must keep its node, and that node must follow every size change while it has pages.

## Growing while a reader holds the last page

`filemap_read` and `filemap_splice_read` take a page and then load `i_size`. A reader that is preempted in between copies the page's zero padding up to the new size.

| Option | Why not |
|---|---|
| A reader node and a writer node | Replaces the dentry |
| Prove the eviction with `POSIX_FADV_DONTNEED` and `cachestat` | `fuse_direct_io` and the `mmap` of a `direct_io` descriptor remove the page before any request, while it is referenced |
| Watch the page's frame in `/proc/kpageflags` | The frame is known only after the READ reply, and a writer that waits on the page lock removes it at that moment |
| Write-through instead of `direct_io` | `fuse_fill_write_pages` splits an unaligned append at the page boundary, and caches it at the stale offset |
| **Wait for the threads** (built) | |

A thread does not sleep between the two steps. So it has passed them once it sleeps, completes a read, is seen preempted with a kernel stack outside any read,
or has run twice for 100 µs. The last rule is the only assumption about time, and it counts the thread's own CPU time. The barrier has no timeout.

| Step | Effect in `MixedStressTest` on a shared 32-core machine |
|---|---|
| Scan every descriptor of every process | 38 ms per barrier at load 20 |
| Accept stacks; skip processes whose CPU time is unchanged | 127 ms at load 89. Wrong guess: starved threads were not the cost. `perf` showed 57% of the daemon in `statx` on the 8,000 sockets of four unrelated servers |
| Check the threads of a process with many descriptors instead | Hung for ever: a process that may not be traced always looks runnable. With those skipped, 75 ms at load 71 |
| Accept a completed read; share concurrent scans | 16 ms at load 48, and 1,240 operations/s instead of 430. The servers had ended, so the gains cannot be separated |

It does not see a reader whose descriptor another thread closes during the call, a thread with its own descriptor table, an untraceable process that received the descriptor,
or a reader that sleeps in memory reclaim or on a page lock of another invalidation. An opener that the daemon cannot inspect makes the growth fail.

## Changing `i_size`

- **Up:** a store notification with a null buffer. `fuse_notify_store` raises the size and then fails the copy, so no byte is needed and no page becomes valid.
- **Down:** the daemon's own `statx`. Its `truncate_pagecache` waits for deferred READs, so the revoke and local writes wait for it.
- Replies to applications never change it. Raising it before a GETATTR reply also ended the old size of `fstat` during an extending `ftruncate`: the kernel returns
  the smaller of the reply and `i_size` (200 instead of 5,000 in an experiment, and 4,097 after a raise to 4,097).
- Wrong guess: a raise also discards the waiting GETATTR reply, so a new mode was ignored. The daemon now installs permissions itself.
- `munmap` runs `fuse_vma_close`, which writes dirty pages back under the daemon's `mmap_lock`. With a pending truncation the daemon stopped until its watchdog acted.
  A writable node is therefore always invalidated whole.

## The false end of file

| Option | Result |
|---|---|
| Raise `i_size` to 2^50 at each revoke | Not built. `stat` checks the attributes' validity and then loads `i_size`, so it could return that value. `O_APPEND` would move the position there, and exceed `RLIMIT_FSIZE` |
| **A fanotify permission mark** (built) | Needs `CAP_SYS_ADMIN`. The kernel selects a descriptor's events before it sends OPEN: with the mark on the file system added in the first OPEN, that one descriptor had none |

`generic_copy_file_checks` clamps the length to `i_size` before the event, so that call can only be denied, not corrected. A denial would fail the copy of a growing log,
whose prefix is a correct copy, so it returns 0 once. `filemap_fault` compares the index with `i_size` and has no hook at all. The call is now [restarted](end-of-file.md).

The test of this found an older fault: `fuse_direct_IO` does not advance `ki_pos` without ASYNC_DIO, so io_uring's retry of a short read returned `567x567x567x…`.
ASYNC_DIO would send writes without the inode lock and out of order. Failing the retry makes io_uring return the short count.

Two faults of the gate were found by using the mount:

- Each event carries a descriptor, which stays open until the answer. With a limit of 256, 300 waiting readers left none for the calls that admit them, and the mount hung.
  Above a thirty-second of the limit, events now stay in the kernel's queue.
- After `umount -l` the daemon closed its copy of the mount, and could no longer mark or resize a node. `sendfile` on an open file returned 0 at the old end, and `EIO` below it.
  The kernel does not tell whether the copy is the last reference. So the daemon keeps it while a file is open or `/proc` shows a process that can open one, and refuses later opens.

## Appends

`generic_write_checks` sets the offset to `i_size` under the inode lock, and WRITE carries neither `RWF_APPEND` nor the call's length. `/proc/TID/syscall` has both, and is read
only when the offset is not the current end of file. After a failed asynchronous write, `fuse_do_truncate` truncates to the cached size; the daemon ignores that request.

The new position is that offset plus the count, and no request precedes it. Two ways were considered:

1. Hold the inode lock from the revoke until the new size is installed (built). It makes the other client flush each time, so it stops after four revokes without a local write, and in the
   mixed state. To be exact among concurrent appenders, each idle one would have to take the capability for ever in turn.
2. Repeat the call. `fuse_dev_do_write` rejects `ERESTARTSYS`, and an error or a count of 0 would fail every shared log.

## A store into a hole that is being punched

`fuse_file_fallocate` zeroes the cached page after the reply, and waits for its lock. Deferring the READ deadlocks, and failing it is `SIGBUS`. The page is invalidated after the call, as before.

One thread punched 1,000 bytes of a page for 6 s. Another stored a counter there, called `sync_file_range` and loaded it:

| | Stores | Loads of zero | After which the store reappeared |
|---|---:|---:|---:|
| ext4 | 43,999 | 15,705 | 0 |
| 0.1.0, one descriptor | 1,767 | 289 | 30 |
| One node per file | 24,715 | 3,269 | 135 |

A zero is correct if the hole is ordered after the store, so only the last column is a fault. It was 0 everywhere without `sync_file_range`.
ext4 blocks page faults with `invalidate_lock` during the call; FUSE takes that lock only for DAX. Three more ways were considered and not built:

- Zero the hole's bytes in the page's WRITE. The daemon cannot tell whether the call has returned, so it would destroy later stores.
- Defer that WRITE until the inode lock is free, and then retrieve the page. `truncate_inode_partial_folio` waits for the write-back under that lock.
- Refuse unaligned holes while a descriptor has `O_RDWR`. That fails programs that have no such race.

## `splice` during a truncation

A pipe refers to the cached page, and a truncation zeroes the rest of its last page in place. So the daemon removes that page before it replies. But the kernel suspends
write-back until the reply, and the invalidation of the whole node stopped at the first dirty page. Reads of the pipe with zeros, of 50, after `splice` of the second page and a truncation inside it:

| Dirty mapped pages | None | First | Second | Both |
|---|---:|---:|---:|---:|
| ext4 | 50 | 50 | 50 | 50 |
| 0.1.0, where the reader had another node | 0 | 0 | 0 | 0 |
| One invalidation | 0 | 50 | 0 | 50 |
| **Another one for the last page** (built) | 0 | 0 | 0 | 0 |

The reply waits for the removal of a clean page. A dirty one cannot be removed before the reply, but the invalidation holds its lock until it can. The daemon
cannot observe that lock, so the race remains if the invalidating thread has not reached the page after 5 ms.

## New files in the page cache

With every new file in the page cache, on an idle 32-core machine with state on tmpfs; medians of three runs, alternating with 0.1.0:

| | 0.1.0 | Page cache at once |
|---|---:|---:|
| Warm 4 KiB reads of 128 MiB, one second after the write, GB/s (ext4: 2.7) | 0.11 | 2.6 |
| Warm read of 1 GiB, GB/s | 1.9 | 5.8 |
| Cold read of 1 GiB, GB/s | 1.23 | 0.97 |
| Handoff of 1 GiB to 8 readers, s | 2.9 | 3.9 |

The second column includes other changes to the data path. One cold pass over a large file is the main job, so files above 512 MiB still wait 30 s. A read-ahead above 128 KiB
might close the gap and was not tried: it would also enlarge the reads of mappings and mounted images.

With that rule the handoff took 3.2 s against 2.9 s, and the cold read reached 1.18 GB/s against 1.35.

## The model kernel

`tests/nodes` found no wrong read, but failed reads in 660 of 1,000 seeds: a READ's locked page blocked the system call whose return the READ waited for.

| Fix | Failing seeds |
|---|---|
| A sleeping caller has applied its size; no lowering during a local change; a fault of the model itself | 151 of 3,000 |
| The revoke prepares again after each wait; a refused lowering restores the known size | 167 of 10,000 |
| The daemon raises the size before it answers an extending truncation | 4 of 20,000 |
| No lowering without a delay of revokes | 0 of 20,000 |

Without the barrier the model fails at seed 0. The first stress test on a real kernel passed four runs of 60 s without it, because its starved readers spent all their time in requests.
It now waits for cached reads before each append, and found zeros in one of four runs of 3,000 appends.

## Long runs

At load averages of 80 to 500, ten runs of `MixedStressTest` with 100,000 operations each had no failure, at 290 to 460 operations/s. Six runs of `PreemptedReaders…` with 12,500
appends each had no zeros, false end of file or `SIGBUS`. They made only 24 to 40 appends per second, because each barrier waits for a starved reader.

## The limit on fanotify groups

A mount uses two groups, and Linux gives a user 128. With 32 tests at once, two mounts were refused, and others may have run without a read gate, which nothing reported.
The tests with mounts now run at most 12 at a time, the error names the limit, and a mount without a gate logs a warning.
