# Status

## Targets

[The runs](speed-of-0.5.0.md) are of 572965f against ca5b182, on an idle machine. Only bold figures meet their target.

| Figure | ca5b182 | Latest | Target | Profile and attempts |
|---|--:|--:|--:|---|
| `small_ms` | 123 | 63 | 50 | [Small handoffs](small-handoffs.md) |
| `loaded_small_ms`; maximum | 512; 800 | 260; 426 | 100; 200 | [Link window](link-window.md) |
| `medium_ratio`; `dirty_ratio` | 2.68; 1.31 | 2.32; 1.26 | 2.2; 1.1 | No profile |
| `renamed_ratio`; `paced_ratio` | 2.04; 1.20 | 1.17; 0.26 | 1.1; 0.1 | [Subscriptions](subscriptions.md) |
| `racks_ratio`; `copies_per_rack` | 2.29; 3.62 | 1.25; **1.04** | 1.2; 1.2 | No profile |
| `slow_nodes_ratio`; `paused_nodes_ratio` | 1.41; 1.31 | 1.45; 1.29 | 1.25 | No gain. A profile is in e4bda29 |
| 3,000 simulated readers | | 1.49 at 9c9a912 | 1.3 | Cause unknown |
| Rename at 2 ms of 4 KB; 1 MB; 10 MB, in ms | 25; 82; 116 | **14**; 62; 99 | 15; 25; 50 | TCP slow start; BBR slowed swarms |
| Mounted image, one reader, in s | 15.3 | 4.19 | 4 | [Image prefetch](image-prefetch.md). 24 readers took 1.7 times as long until 33978b5, which has only two local runs |
| `tar -x`; `fsck.erofs`, over local | 4.6; 20 | **1.16; 1.87** | 1.5; 3 | |
| `tar -c`; `mkfs.ext4`; `mkfs.erofs` | 5.3; 7.4; 6.7 | 4.4; 7.5; 8.0 | 3.5 | [Spooled writes](spooled-writes.md): two wake-ups for each call |
| The same, write-once | | 5.7; 6.1; 6.9 | 1.7 | 1.16; 1.26; 1.46 only with `--spooled-programs` |
| CPU-s/GB of writer; servers; reader | 5.4; 4.8; 2.5 | 4.0; 4.1; 2.1 | 3.5; 2.4; 1.7 | [Cycles per byte](cycles-per-byte.md) |
| fsbench over the best peer: handoff; synced write; cold; warm | 1.92; 1.94; 1.50; 0.34 | 1.84; 1.82; 1.25; 0.31 | 2; 2; 2.2; 1 | **Worse**, without a profile |
| No tool slower than at ca5b182 | | Missed | | The `dd` writer and reader, the `random` writer and the `qcow2` reader |

These are from a loaded machine, mostly single runs:

| Figure | Latest | Target |
|---|---|---|
| Cached 4 KiB reads per second at depth 32 | **260,000**; 19,000 to 34,000 with `O_DIRECT` | 50,000 |
| Rebuilt over cold at 1 Gbit/s: CPU time; cache writes | 0.96; **0.05** | 0.8; 0.2 |
| Clone of 4 GiB, in s | **0.21**; 0.27 to 0.35 between shards | 0.3 |
| `.ci/run`, in minutes | 18.4 at c900498; 18.6 at 33978b5, with a partly warm cache and no other load | 25 cold, 15 warm |

Scale, Jobs survive, Space and undo, and the release check have nothing on main.

## In the history, not applied

Each range has its own journal entry and passed its own tests, but had no sanitizer or whole CI run. Apply one with `git cherry-pick RANGE`.

| Range | Content | Before it is applied |
|---|---|---|
| `0a4b0d2..182a911` | A crashed daemon is replaced within 1 s (`--restart`); fixes **KB465**, a hang after `SIGABRT` that main still has | Review the checker's new fault. It lacks a simulator model, removed open files, and `--takeover` |
| `f530da4..b89bc0c` | A dead holder delays a write by 0.25 s instead of 10; writes follow free space; a replacement delay; a resumable scrub | It also changes the watchdog. Tests that kill a daemon no longer reach an eviction |
| `3a9489e..4961250` | `loaded_small_ms` 208 to 165 with 12 readers; fixes KB475, a wait for handshakes | Measure the extra `ioctl` for each socket write |
| `0a4b0d2..e4bda29` | A hedged write no longer penalizes its primary | Faster in the simulator, slower on a loaded machine: compare on an idle one |

## Open bugs

[The known issues](../docs/known-issues.md) has those with a row. These need a decision or more work:

| Bugs | State |
|---|---|
| KB45, KB1, KB310 | Exact or `EIO` only with tracepoints. After a transfer of over 0.1 s, KB45 can briefly show old bytes; no test isolates that |
| KB222, KB193, KB3, KB4 | Closed for write-once files only. Nothing was tried for KB222's `SIGBUS` |
| KB381, KB5, KB375, KB17, KB18, KB331, KB345 | Narrowed. KB381, KB5, KB1 and KB345 have no expected-failure test |
| KB465, KB475 | Fixed only in the unapplied ranges. Neither these nor KB441 have an expected-failure test on main |
| KB387, KB395, KB11, KB342, KB343 | No fix was built. KB395 is a regression. `FUSE_ALLOW_IDMAP` removes the user ID from most requests |
| KB390 | One change, whose effect is unproven. It has not failed since |
| [KB441](bugs/kb441-checker-rejects-paged-listing.md) | Simulator seed 1625 fails, by its trace through a fault of the checker |

## Noticed

- **`--spooled-programs` is off by default, because it weakens promises:** `msync` saves nothing, and a synced file needs `capfs recover` if its client dies before the close. The spool is in neither the seeded workloads nor Spin.
- Data servers check a CRC of the encoded bytes, so they no longer refuse a writer that damages bytes before it encodes them. Its readers get `EIO`.
- No independent test has covered clones, the rack scheduler, scattered writes, or the fixes of KB385 to KB440. Scattered writes have no mutation, and KB335 no Spin model.
- Changed tests without a second reader: the namespace invariant and content checker for clones, the hedge count of `PeerWaitsOnlyForAFetchOfALowerRank`, and the seed range of `SeedsReachTheRareEvents`. `SlowReadersDoNotSetTheRateOfTheOthers` lost its case without racks, which d5f1ab8 restores.
- `SeedsReachTheRareEvents` now takes 190 s. If a change moves its rarest event past seed 1625, it fails on KB441.
- `ClusterCheckTest` runs twice as long as at 82861be, so its limit on failed operations is weaker; 75% of successes would restore it. Its count of reads through an earlier descriptor fell from about 50 to about 20, unexplained.
- `scripts/test-kernels.sh` has run only in part since the page cache changed: 12 tests passed, and `read_into_mapping_loses_data` timed out. It has not run on the spool.
- Some tests fail on a very slow machine: `full_disk_discards_metadata_replicas` (no snapshot succeeds at a load of 150), `directory_listings_exceed_memory_limit` and `DescriptorLimitTest`. Other mounts beside the tests exhaust the fanotify groups, as do the daemons that a terminated test runner leaves.
- If a creator dies after a partial `fsync`, a write-once file is sealed with that prefix, without an error. A reader may take it for the whole artifact.

## Next steps

1. Apply the four ranges one at a time, each with a whole `.ci/run`. Fix KB441 first. Have clones and the swarm tested independently.
2. Find why fsbench and `dd` are slower. The likely cause is that an unknown program's first large file goes through the page cache.
3. Slow start for 1 MB at 2 ms, the data servers' full egress links beside a swarm, and the 3,000 simulated readers.
4. Scale's metadata targets, `--takeover` and rolling upgrades, then Space and undo, and the release check.
5. ID-mapped mounts. Split `SizeSynchronizer` and `client.cc`, and make the capability state of `CachedInode` private.
