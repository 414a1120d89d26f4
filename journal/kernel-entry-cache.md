# The kernel caches directory entries behind their directory's attributes

## Problem

With an entry timeout of 0, every path component costs a LOOKUP, and a GETATTR for the permission check. An `open` six components deep
took 14 round trips, 12 of them for the path. The first design accepted that, for three reasons:

- Invalidating an entry takes the directory's lock in the kernel. A local create or rename holds that lock while it waits for the server,
  which may be waiting for this client's acknowledgement.
- Invalidation by name and the mount-wide epoch both detach the mounts below a directory and make `getcwd` fail, and each lapsed lease would do
  that to every directory.
- A cached entry outlives the client's own unanswered `unlink`, after which another client can create the name again without a revoke.

## Current design: only the daemon's own lookups get a timeout

The [second design](#second-design-expiry-by-notification) failed on healthy clusters. It answered `ESTALE` to obtain the directory's lock, and the kernel retries only once.
It also took 20 ms of a thread's CPU time as proof that a reply had been applied. Its code is in commit 8b66a71.

| Option | Outcome |
|---|---|
| Keep `FUSE_EXPIRE_ONLY`, with timeouts only for new nodes and absent names | Not built. Such replies are applied under the lock, so none is late. But the notification still needs that lock |
| Probe with `RESOLVE_CACHED` instead of keeping a descriptor | Not built. `EAGAIN` also follows invalid attributes or any change to the mount table, so it does not prove that a dentry is gone |
| One own walk that pins and gets the timeout | Deadlock in the model. If it finds a dentry of an older node, it waits for the lock after its reply |
| **One walk to pin, one for the timeout, and a forced revalidation to expire** | Built |

To force the revalidation, the daemon invalidates the directory's attributes and answers its own walk's GETATTR with `ESTALE`. The retry has `LOOKUP_REVAL`.

Absent names are no longer cached. `fuse_dentry_revalidate()` drops a negative dentry without a request, and the walk then waits for the lock, so the daemon never
learns that the dentry is gone.

### Cost

The first version was far slower than the second design. Three alternating runs of `fsbench` on an idle machine gave 21,300 against 56,500 warm opens per second on 8 mounts,
and 4,800 against 7,500 cold ones. Creates did not change. A trace of the requests showed two causes:

- Each walk opened its parent with `open_by_handle_at()`, which expires that directory's own entry. So each grant uncached all ancestors, one after the other. A walk now starts at the parent's pin.
- Equal names in different shards shared a slot of the table that counts lookups, and were never cached.

Requests for 6,000 Zipf-distributed opens and reads of 2,132 distinct names, five directories deep. The minimum is 12,000.

| A name is cached from its | First pass | Second | Third |
|---|---:|---:|---:|
| Third lookup, before those fixes | 34,109 | 24,107 | 37,969 |
| Third lookup | 22,252 | 15,984 | 16,575 |
| Second lookup | 21,711 | 16,956 | 13,183 |
| **First lookup** | 22,178 | 13,165 | 12,002 |

Waiting for repeated lookups saved nothing, so it now only protects the last quarter of the table. With half of the table, a descriptor limit of 20,000 left only 5,000 names to be cached at once.

The first walk can get the timeout if it cannot find a dentry of another node. That holds if only one reply has ever named the node and a GETATTR of it has arrived: the kernel creates
no inode from a revalidation, so the name had no dentry. The model passed 40,000 seeds with this condition, and deadlocks at seed 7 without it.
Requests for 20,000 such opens, one run each on a loaded machine; attributes that expire add to the later passes:

| | First pass | Second | CPU time of the walking and expiring threads in the first pass, ms |
|---|---:|---:|---:|
| 0.1.0 | 54,055 | 42,603 | |
| Two walks, half of the table | 68,339 | 46,658 | 744 |
| **One walk for a new node, three quarters** | 63,175 | 44,209 | 393 |

The rest is one own LOOKUP per name, and the GETATTR that follows it. Attributes with a timeout in that reply would save the GETATTR, but the kernel may
create the inode from it, after an invalidation has missed it.

Opens per second in alternating runs of `fsbench`, with state on tmpfs. The cold rate may still be a fifth lower:

| | Cold, 8 mounts: 0.1.0 | One walk | Warm, 4 threads: 0.1.0 | One walk |
|---|---:|---:|---:|---:|
| 32 cores at a load average of 6 | 11,118; 10,002 | 11,082; 10,280 | 19,842; 19,497 | 18,914; 17,637 |
| An idle machine whose cores waited up to 4 s for the host | 8,032; 8,577 | 6,546; 6,803 | 22,151; 15,847 | 19,979; 20,804 |
| The same, with waits of 9 to 59 s | 5,506; 6,161 | 2,590; 2,822 | 19,546; 14,061 | 11,797; 11,974 |

### What the model found

`tests/dentries/` runs the real cache against a model of `fs/namei.c` in which a thread may stall for a second between any two steps. The stress tests on the real kernel
passed with each of these faults. All come from one wrong guess, that an unhashed dentry is harmless: `d_move()` and `d_splice_alias()` hash it again, with its timeout.

| Fault | Rule |
|---|---|
| A late failed revalidation unhashes the source of a running rename. The expiry cannot reach it, and the rename hashes it under the new name | The next rename in that directory is repeated, through one `ESTALE` that the kernel absorbs |
| A slow lookup of a directory's earlier name moves its cached dentry back | A barrier on the parent's lock precedes the grant |
| After the end of a session, a lookup moves a directory's dentry while a grant is being applied | That lookup gets another node |

The third was traced; the others were inferred from a failing seed. Afterwards 40,000 seeds passed. The test finds a stale entry
without any one of the five rules for the cache's users. Removing `exclude_rehashing()` failed none of the 3,000 seeds
that the test runs, so that rule rests on the kernel's source alone.

On the real kernel, the first version let a user open a file after `chmod` had forbidden it. Each own walk invalidates attributes, so the kernel discarded the GETATTR reply
with the new mode and checked the old one. The daemon now installs changed permissions itself before it answers.

## Second design: expiry by notification

### Options

| Option | Outcome |
|---|---|
| Entry timeout 0 | The first design |
| Short timeouts that a revoke waits out | The timeout starts when the caller processes the reply, so no wait is long enough |
| Invalidation by name, and the epoch when that blocks | Not built. The epoch detaches mounts in every namespace, and a blocked lock is ordinary |
| Answering `ESTALE` for the stale entry's inode | Not built. `fstat` of an open, removed file sends the same request and must succeed |
| Expiry by name, and a fence when that blocks | Built |

The observation behind the last one: with `default_permissions` a path walk checks a directory's attributes before it uses any of its entries, and
invalidating attributes never blocks. So the attributes, which already end with the lease, guard the entries. A lapsed lease and the watchdog need no new code,
and an unanswered GETATTR stops every path walk at that directory without its lock. `docs/kernel-interface.md` lists the races.

Expiry (`FUSE_EXPIRE_ONLY`) keeps mounts, but the late reply to a revalidation undoes it. The daemon cannot tell a revalidation from a first lookup, so
it needs proof that each caller has processed its reply. The caller's next request is that proof, and almost always follows at once. The exception is the
lookup of a mount point, the one entry that must not be removed, so `/proc` supplies the rest. The state `S` alone is no proof: a thread that is preempted inside
`prepare_to_wait_event` shows it too. `wchan` is set only off the run queue.

### What it gains

The same request thread on both sides, a 32 KiB file six components deep, on a 32-core virtual machine at a load average of 60 to 75. The runs were
not alternated.

| Calls per second | Timeout 0 | Cached entries |
|---|---:|---:|
| `open`, `read`, `close`, 1 thread | 1,355 to 5,248 | 10,060 to 10,354 |
| The same, 4 threads | 2,953 to 3,952 | 17,899 to 20,803 |
| `stat` | not measured | 302,000 to 390,000 |
| `stat` of an absent name | not measured | 363,000 to 400,000 |

### Wrong guesses

**"A fence is rare."** The first version cached every name at once. With 3 mounts of 4 threads that created, moved and removed the same 14 directories, 15 s had 53
fences, and 13 of 10,556 calls failed with `ESTALE`: the caller that had to release the lock had already used the kernel's one retry. A name in a directory
without `kList` is now cached only after it has lasted 2 s, and callers that are not retrying are refused first. Then there were 10 fences and 1 failure in 6,314 calls,
at twice the load. Letting a retrying caller pass the fence would remove the rest, because its walk revalidates every entry. But the daemon does not see the end of
every retry, so a later call of that thread could use a stale name. We kept the error.

**"Only another client revokes."** In a change across shards, the other shard revokes from the requester, whose own call holds the lock. Each such `rmdir` and
rename waited 250 ms if an absent name was cached there, and `rm -r` of 2,000 files took 31 s. Fencing at once removes the wait, but the next rename then takes the lock
and has to be refused. So the rename first gets `ESTALE`, and the absent names expire before its retry. With 8 concurrent renames into a directory with 200 cached
absent names, the median fell from 437 ms to 27 ms and the refusals from 73 to 0.

### Not built

- **Attributes in the LOOKUP reply** would save one of the four round trips of a cold open. The kernel creates the inode after the reply, so an invalidation
  can miss it, also the watchdog's. Attributes end with the lease anyway, so a file that is used again pays that GETATTR every 7 s.
- **READDIRPLUS** has the same problem. Without attribute timeouts it saves only the LOOKUP, and it discards the attributes that the kernel has. A cold listing
  also has no capabilities on its files, which come with the first lookup. A cold `find -size` of 400 files sends 421 LOOKUPs and 422 GETATTRs, and a repeated one none
  for the files.
- **The kernel's listing cache** keeps a late reply after an invalidation. A listing costs three round trips.

### Do the tests detect the races?

| Removed | Result |
|---|---|
| The fence | `FencedDirectoryServes…` and `NameIsNotServedDuring…` failed |
| The refusal of the lock's holder | `RevokesCompleteWhile…` hung |
| The retry of a change to a cached name | `NameIsNotServedDuring…` and `LocallyRenamedEntry…` failed |
| The wait for the caller's confirmation | `LateLookupReply…` failed in 2 of 4 runs |
| The confirmation through `/proc` | `SurvivesRelease…` failed |
| Expiry, in favor of removal | `SurvivesRelease…` and `SurvivesEviction…` failed |
| The fence at the end of a session | `SurvivesEviction…` failed |
| The fence of a moved directory's other node | `ChangeThroughOneNode…` failed |

Three of these tests first passed without their safeguard, because the name under test was not cached or another revoke expired it.

### `ESTALE` on one mount

`KernelRaceTest.LosingCreationRaceOpensTheExistingFile/Local` has three threads of one mount create and remove one name. With 48 copies running at once on
32 cores, 11 of 74 runs had an `open(O_CREAT)` fail with `ESTALE`. In the three failures that were traced, `EntryExpirer::refuse_lock_holder()` refused
the GETATTR of a caller that was already retrying, and the kernel retries only once.

Answering that caller instead looks safe, because a retry looks every name up again. But `is_retrying()` may still be true after the retry has ended, and
such a caller could then use a stale entry. That change was not made.
