# One request thread, with polling, and more only for large transfers

All figures are from a 32-core AMD EPYC virtual machine with Linux 7.3 whose cores were all busy with other jobs, at load averages of 40 to 120. Waking a
thread there takes an interrupt between virtual CPUs. No run on an idle machine was possible, so compare only within a table.

## Roofline

A request that the daemon answers without its event loop took 9 µs when both threads shared a core, and 30 µs across cores. A warm `open`, `read` and `close` needs
two such round trips and an asynchronous RELEASE, which allows 17,000 to 55,000 per second and thread. Without OPEN it would need one, but then the daemon can neither
choose `direct_io` nor move a writer to a private node.

| Operation | Round trips before | Now |
|---|---:|---:|
| Warm `open`, `read`, `close`, six components deep | 14 | 2 |
| The first one of a file in a known directory | 14 | 4 |
| Warm `stat`, or a repeated miss | 12 | 0 |
| `open` with `O_CREAT`, `write`, `close`, without the path | 6 | 6 |

A direct `read()` is one request at a time, and one thread copies it page by page: 41% of the daemon's time was `memcpy` and 32% pinning its own pages. So
one sequential reader stays below the 3.7 to 4.4 GB/s of a daemon that does nothing else.

## Threads

Sixteen threads slept in `read()`, and the kernel wakes the one that has slept longest, on a cold core. Two alternating rounds, before entries were cached:

| | 16 threads | 1 thread |
|---|---|---|
| 4 KiB reads per second, 1 caller | 7,514; 4,964 | 56,187; 22,855 |
| Daemon's CPU time per read, µs | 59; 88 | 9; 19 |
| 1 MiB reads per second, 1 caller | 949; 841 | 1,576; 1,350 |
| The same, 4 callers, with a pool for the replies | 3,404; 3,654 | 3,211; 3,400 |

With four callers, waking them was 48% of that one thread's time. Wrong guess: that more threads would spread this cost. Commit 542c64d
starts them for every backlog. Three alternating rounds of `open`, `read` and `close`, in thousands per second:

| | 1 caller | 4 callers | CPU time with 4, µs | 16 callers |
|---|---|---|---|---|
| 1 thread | 15.9 to 18.4 | 17.6 to 21.4 | 41 to 55 | 20.0 to 22.6 |
| 1 thread, polling for 200 µs | 9.3 to 16.2 | 19.2 to 24.9 | 40 to 48 | 21.1 to 23.3 |
| Threads on demand | 14.1 to 18.6 | 8.7 to 12.2 | 72 to 124 | 11.5 to 17.2 |
| Threads on demand, polling | 8.5 to 20.4 | 16.5 to 21.3 | 106 to 158 | 21.0 to 22.3 |

The threads end and start again constantly, and each start is another wake-up. They now start only for a backlog of transfers of at least 128 KiB. With idle cores
the result may differ: four callers saturate the one thread, and 37% of its time in the 20,000-file benchmark still goes into waking them.

## Polling

Polling gave four callers 14% more operations at the same CPU time per operation. It gave one caller nothing on this busy machine, and once cost 40%, probably because it
keeps the caller off the daemon's core. For one reader of 768 MiB from the disk cache it gave 1.8 to 3.0 GB/s against 1.7 to 2.1. It stays on, with limits: only after waits
that it would have covered, never with fewer than four cores, and `--poll-duration 0s` turns it off. An idle mount used 0.23% of a core, with its lease renewals.

## Settled files

A descriptor without `direct_io` cannot follow a size change, so only files that are unlikely to have one get it. The authority counts the commits that leave no write intent:
one means "written once". The minimum of 128 KiB keeps `tail -f` working on a short, quiet log, and a smaller file saves only one of its two round trips. `AUTO_INVAL_DATA` ties
`read()` to the lease even if the watchdog is stopped too; without it `StoppedDaemonAndWatchdogServeNoOldRead` fails.

`dd` with 1 MiB blocks, 1 GiB, one run, in GB/s:

| | First read | Second | Third |
|---|---:|---:|---:|
| ext4, cached | | 12.6 | 10.8 |
| `direct_io` | 1.2 | 3.7 | 3.6 |
| Page cache, `read_ahead_kb` 128 | 1.1 | 4.6 | 9.0 |
| The same with 1024 | 1.1 | 4.5 | 7.8 |
| The same with 4096 | 1.0 | 4.0 | 6.9 |

A larger `read_ahead_kb` gains nothing, so the mount leaves it alone. The second read sends no request, but the kernel moves each 4 KiB page to its active list, which was 40% of the reader's time.
ext4 has large folios, and FUSE does not. So the second read misses the goal of 80% of ext4, and the third reached it in one of these three rows.

## Common tools

`FILE_COUNT=2000 scripts/benchmark-tools.sh`, one run each, at load averages of 56 for capfs and about 150 for CephFS, which flatters capfs. Both had their state on tmpfs.

| | ext4 | capfs | CephFS |
|---|---:|---:|---:|
| untar, ms | 138 | 5,810 | 13,368 |
| `rm -r`, ms | 152 | 6,988 | 7,353 |
| `git status`, repeated; cold, ms | 13 | 114; 487 | 805; 764 |
| No-op `make`, repeated; cold, ms | 64 | 248; 156 | 1,082; 843 |
| `find`, repeated; cold, ms | 12 | 131; 1,441 | 816; 5,696 |
| 4 KiB writes, sequential; random, MB/s | 336; 473 | 107; 47 | 19; 11 |
| 4 KiB reads, cached, sequential; random, MB/s | 1,678; 1,002 | 190; 137 | 1,678; 1,342 |
| 4 KiB random reads, cold, MB/s | | 9.0 | 3.2 |
| 1 GiB read, first; repeated, MB/s. capfs has a full disk cache of 256 MiB | 13,256 | 418; 412 | 258; 2,474 |

The cached reads that CephFS wins come from its page cache, which also returns stale bytes. In capfs each `read()` of a file that is not settled is a round trip.
