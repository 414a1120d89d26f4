# Release check of 0.5.0

**Question.** Does commit fd5016db keep the promises of the brief and the manual under load and faults? A model that wrote none of the product's code listed the promises, and wrote and ran the recorder.
The recorder shares no code with `capfs check`, and is not in the repository.

## Method

One machine ran three metadata servers, four data servers and five mounts on six cores, beside other load. Each process had its own network namespace and ext4 loop device, so a partition drops packets silently
and a power loss drops unsynced writes. The cluster started with three shards, and had a lease of 4 s, `--replacement-delay 6s`, `--garbage-retention 2s` and disk caches of 128 MiB.
The mounts were in three racks of two zones. Four had `--restart`, one `--spooled-programs`, one `--batch-creates` and two `--max-prefetched-entries 0`. Four ran `capfs warm --follow`.

Sixteen workers on each mount logged the start and the result of every call. Every 8 bytes name their write, file and offset. One thread injected server faults and two injected client faults, at the same time.
The run had five rounds on one cluster. Each ended with `capfs recover`, reads of the files on every mount, a comparison of the quotas' usage with a walk, and `capfs fsck`.

An error or an eviction that no fault explains is a violation, and so is a call or a repair that has not finished 60 s after the last fault. A takeover explains no error.
The checker detected each of 58 violations that were planted in records without faults.

## Promises and results

**The checker reported 1 violation in 912,914 operations, with 693 faults in 30 minutes of load.**
That was an `EPERM` when the creator of a write-once file opened it again. It had closed the file during a takeover, which is a documented limit, and the checker has no rule for that.
There was no wrong byte, lost saved data or hang.

The checker's earlier rules, which ran beside the recorder, reported 2,586 violations: that one, 3 evictions after a slow election, and 2,582 from one refused mount after a replaced cache disk.
Both corrections are described below, and were made before those cases occurred.

| Promise | Checked operations |
|---|---:|
| A read after a returned write sees it, never zeros, older bytes or a short file | 282,100 |
| That holds for mappings, `sendfile`, `splice`, copies, AIO and io_uring | 185,368 |
| Readers wait for an image's flush | 1,405 |
| `stat` returns the current size | 9,186 |
| Appends are atomic and ordered | 39,536 |
| After a restart, a cache serves only current and intact bytes | 52,834 |
| A client without a lease serves nothing | 69,632 |
| A synced write survives its client and the servers' faults | 8,968 |
| A renamed file is durable and whole | 8,381 |
| So is a renamed tree, a cloned one and a restored one (files) | 45,891 |
| A lost write gives `EIO`, and a late flush is refused | 6,842 |
| Lookups, listings and link counts are current | 197,926 |
| `..` follows a move | 116,201 |
| Locks exclude every mount | 14,594 |
| A file that was looked up in a listed directory follows another mount's write | 25,487 |
| A clone or server-side copy has the bytes of its source | 10,744 |
| A clone shows one point in time | 306 |
| A clone is durable, and independent of its source | 5,388 |
| Every reader of a write-once file gets its whole final content | 12,050 |
| Only its creator changes it, and only before the seal | 1,797 |
| That holds for spooled files | 1,777 |
| A subscriber serves no bytes that the writer has replaced | 155,908 |
| Images from peers in other racks are right | 1,405 |
| Descriptors outlast a crash of a supervised daemon | 42,481 |
| Lookups and reads of saved files succeed during it | 13,169 |
| No call fails because of a takeover | 55,900 |
| `EDQUOT` comes at the limit, and not before | 571 |
| Writes that a quota has accepted are saved | 1,500 |
| A quota's usage equals its tree | 25 |
| A tree in the trash is absent on every mount | 5,100 |
| A restore returns it | 579 |
| A purge is final | 168 |
| No error or eviction without a fault that explains it | 913,276 |

| Fault | Count |
|---|---:|
| cache power loss | 32 |
| copy disk | 11 |
| crash daemon | 70 |
| damage cache | 41 |
| damage disk | 4 |
| data outage | 12 |
| empty disk | 9 |
| evict client | 42 |
| force unmount | 33 |
| freeze cache | 5 |
| freeze disk | 8 |
| kill caller | 39 |
| kill client | 51 |
| metadata outage | 10 |
| old cache | 39 |
| old disk | 8 |
| partition client | 52 |
| partition server | 6 |
| partition server pair | 7 |
| pause client | 47 |
| pause server | 5 |
| power loss | 15 |
| reconfigure | 6 |
| restart all servers | 9 |
| restart server | 9 |
| slow data servers | 12 |
| slow server | 9 |
| take over | 55 |
| terminate client | 36 |
| terminate server | 11 |

The mounts' counters show that the new code ran: 5.6 GB shared by clones, 1.3 GB duplicated between shards, 36.9 GB fetched by subscriptions, 7.1 GB sent to peers.

**Excluded as known issues:** 6 of KB24, 3 of KB33.

## The run before the last fixes

The same check of bbc365ab, which lacks the fixes of KB535, KB536 and KB540, had 949,112 operations and 686 faults in 30 minutes. It excluded 14 cases of KB23, KB24, KB33 and KB480.
**The checker first reported 4,531 violations, and was changed after that.** With the changes it reports none. The final run was checked with them.

| First reported | Cause | Change |
|---|---|---|
| 1 `ENOTCONN` from `lseek` | The call had not recorded its descriptor, which was opened before its daemon was killed | The checker finds it from the following `close` |
| 10 reads of zeros in a log, and 1 lost record | A killed client's append, neither synced nor read. `capfs recover` had printed exactly that range as lost, and every such read came after it | A hole is accepted in a range that a recovery has reported, if an unsynced append can have covered it |
| 4,516 errors and failures on one mount | The recorder replaced a cache disk while the old watchdog was alive, and twice the next mount found the directory locked. The order of the log's lines points to the old closer. The recorder did not mount again | That fault lasts until the next mount. The recorder now repeats the mount |
| 2 evictions | The sessions of that killed daemon, one lease after a slow election | The lease counts from the election |
| 18 files under a quota of 12 | The root shard's leader changed during the creates, for which `docs/quotas.md` promises no limit | The limit is not checked within 2 s of that |

An earlier attempt stalled after 130 s. The recorder had not synced its copy of an old disk, so a power loss cost a metadata server its replicas, and the other two then waited (KB28).

## Finds

| ID | Find | State |
|---|---|---|
| KB480 | A change of names that waits at its shard takes effect after its daemon has died and its call has failed | Open, and listed |
| KB481 | `rm -r` of a tree that was moved into a directory with a trash retention lost its content, and the restore reported success | Narrowed to a removal that overtakes the background scan. No test covers that race |
| KB482 | After a crash of the writer's daemon, a reader got a half-written write-once file as complete | Fixed |
| KB483 | A takeover failed waiting changes with `EINTR`: 9 in 55 takeovers | Fixed |
| | After a crash, `getcwd` did not follow another mount's move | Fixed |
| KB484 | A data server stayed `recovering` for over two minutes, until the run ended. No data was lost | Open; see below |
| KB485 | In the final run, `capfs-closer` found the cache directory locked after 68 of 157 deaths of a daemon, and in the run before after 55 of 146. The dying daemon probably still had the lock | Open, and listed. The sessions then end with the next mount or the lease |
| | `capfs clone` of a sparse file that another mount was writing uploaded 629 MB of zeros, and then repeated the clone | Open; it costs only time |

**KB484** occurred once, at 9a4d202e. The server had damaged chunks and an old disk, whose copy the recorder had not synced, so a power loss of all servers then truncated its files. The cluster became healthy.
Then another data server was slow, was replaced and returned. Afterwards 8 of 11 copysets stayed degraded, and only the first server was `recovering`. Its log has no cause; the reconciler logs its failures at the debug level.
Seventeen attempts with parts of that sequence did not repeat it. A reconciliation that hangs in one copyset would explain it, because they run in sequence, but that is a guess.

Sequential tests also held, on earlier commits: 2,030 random copies, clones, stores and truncations against a local directory; image prefetch during an overwrite; every kind of read on a dead daemon's mount;
about 40 edge cases of clones, restarts, takeovers and the trash; and the quotas' usage after 4,400 random changes with killed metadata servers.

## Not covered

- Several machines, clock drift, torn writes, and files above 64 MiB of data. Five mounts make only small swarms.
- Mounted images and their prefetch under faults; full disks, and so the placement by free space; backups, `capfs expire`, certificates and permissions.
- A daemon and its watchdog that are stopped together (KB3).
- After a client's fault, any error on that mount is accepted for 10 s, and on its older descriptors. Only a restart and a takeover have stricter rules.
- The limit of a quota is checked only while no metadata server has a fault, and a cloned tree only for completeness.

## Review of changed tests

| Change | Verdict |
|---|---|
| Clones in the namespace invariant | As strict. Exact reference counts replace the ban on shared chunks |
| Clones in the content checker | Unchanged for histories without copies. It accepts every refusal of a copy, so only `CopyTest` and the scripts show that copies succeed |
| 8 hedges instead of 1 in `PeerWaitsOnlyForAFetchOfALowerRank` | As strict: still an equality, one for each range of 128 KiB |
| 2,000 seeds instead of 500 in `SeedsReachTheRareEvents` | Every seed and assertion stays. An event may now become four times rarer unnoticed |
| ef7658c9..56920704 | As strict. Two scripts hide the session record to keep their scenario, and a new one covers the closer |
| Listings by page (KB441) | As strict for each page. It drops only atomicity across pages, which is not promised |
| `EDQUOT` and `EXDEV` in the failure checker | Unchanged without quotas. With quotas it accepts them without regard to the usage, so it misses a false refusal |
| The script of KB481 | Weaker: it waits for the scan, so it passes although the race remains |
