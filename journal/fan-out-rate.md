# What limits the rate of a swarm

## Problem and roofline

With [500 readers](handoff-500-readers.md), 100 MB took 4.9 s and 4 GB 85 s. The link test had given 57 MB/s instead of 85 to 96, which was put down to a short test.
The suspects were the depth of the swarm, the tracker and the slowest machines. None of them was the cause.

The machines are those of [the earlier figures](speed-before-0.5.0.md#handoff): a 4-core writer, and 64 one-core readers with 6 two-core data servers, or 260 with 16.
Times are the p99 of `capfs bench handoff` in s, for one run or round each. The clusters differ, so only the figures of one table can be compared.

In the link test a reader moves 83 MB/s in each direction with 81% of its core. Hashing, the cache, FUSE and the application need about 20% more at that rate.
So the bound is about 80 MB/s: 1.3 s for 100 MiB and 13.4 s for 1 GiB. During a handoff no reader has idle time, the tunnel takes 55% of the samples,
and all readers end within 2% of each other. The uploads are therefore balanced, and only CPU time per byte remains.

## The send buffer

The link test was right. On one cluster, 0.1.0 measured 83 MB/s and 0.2.0 66. The [limit on incast](source-selection.md#incast) had been measured only on slow links.

| Send buffer | 256 KiB | 600 KiB | 1,200 KiB | 2,400 KiB | The kernel's |
|---|---|---|---|---|---|
| Link test in MB/s; with BBR | 66; 67 | 76 | 83 | | 87; 84 |
| 100 MiB | 4.4, 3.1, 3.1 | | | 2.3, 2.1, 2.1 | |
| 500 MB | 13.8 | | | 9.6 | |
| 400 MB at 300 Mbit/s; the median | 12.1; 11.7 | 12.5; 11.7 | 12.6; 11.7 | 12.2; 11.7 | |
| A machine's fast retransmissions in that run | 180 | 350 | 370 | 350 | |

The fixed size is gone, and CUBIC stays. The first column ran on newer mounts, whose first round is always slower.

## Two faults that a trace of 260 readers showed

- **Every scan began as scattered reads.** The first `read()` follows its own read-ahead, and a fetch at offset 0 reset the count of scanned bytes. The next chunks
  then failed the test for a scan, so the reader joined the [stripes](partial-read-stripes.md). One round of 100 MB opened 11,099 connections and took 4.2 s, the next 8,515 and 3.6 s.
  The third was staged, opened 12 and took 3.2 s. With 6 data servers the flush is slower, so the runs with 64 readers had been staged.
- **The page cache.** New files of up to 512 MiB were read through it. On the two readers that were profiled, the first touch of its pages took 33 and 35% of the samples. The limit is now 32 MiB.
  A larger file also used it from an age of 30 s, so after every long flush. That probably explains much of the 26 s that 500 readers needed after the flush at 300 Mbit/s. A staged file now never counts as old.

## The data servers' share

| Share of 500 MB, 64 readers | 3.3% | 13% | 24% |
|---|---|---|---|
| 500 MB | 9.0 | 9.1 | 8.6 |
| 100 MiB | 2.1, 2.1, 2.1 | 2.1, 2.2, 2.1 | 2.2, 2.1, 2.1 |

A large swarm now takes about 3%, and leaves the servers to the writers. Idle servers still supply a third of the members or more: without that, 24 simulated readers with 3 servers took 3.5 link times instead of 3.3.

With 8 readers the servers are the better source, but counted as busy from 1.3 times the peers' time. That time leaves out the peer's own wait and the cost of uploading.
At 3 times, their share rose from 70 to 95%, and 100 MB took 1.4, 1.0 and 1.1 s instead of 1.8, 1.6 and 1.3.

| 1 MB, 260 readers; readers that use the servers | 11, with random sources | 28, with a tree of fan-out 3 | 55, with the tree |
|---|---|---|---|
| Median; p99 | 0.23; 0.45 | 0.22; 0.48 | 0.19; 0.46 |

The p99 there is set by 0.4 to 3% of the transfers, which stall for 250 ms, from servers and peers alike. On 74 machines none of 2,000 did, with or without `SO_RCVLOWAT`. The cause is unknown.

## What gained nothing

| Option | Result |
|---|---|
| A fixed preference for a few peers, so that connections stay busy (commit 003118d) | 10.9 against 11.7 for 500 MB with 260 readers, but in one pair of runs. Alternated with 64: 8.3 and 7.9 against 8.0 and 7.9. It cost up to 7% among unequal simulated machines, and was removed |
| A window of 12 to 14 MiB instead of 32 | 8.8 against 9.1, and on another cluster 8.5 against 7.9 |
| A peer waits 600 ms instead of 250 before it says that it is still fetching | 8.0 against 7.9 |
| Less weight for the unanswered requests to a peer | 8.3 against 9.1, and 7.7 against 7.9. It cost 3% on simulated links of 300 Mbit/s |
| No requests for piece lists, one source instead of two, and a later first renewal; 100 MB, 260 readers | 2.7, 2.3, 2.5, after 3.7, 3.0, 2.5 with the defaults |
| For late starters, simulated: skipping peers that trail, refusing sooner, or four renewals a second | 1.78, 1.83 and 1.79 link times against 1.79 |

Two designs were not built, because the traces bound their gain:

- **A plan in the grant.** The tracker's reply arrives 2 to 10 ms after the grant with 64 readers, and 10 to 20 ms with 260 (medians).
- **Forwarding blocks.** Readers reach their final rate about 0.1 s after the first `StageGrant`, and are then limited by their cores. A level of a 1 MB file takes 25 ms. Blocks would add messages.

## Result with 64 readers

These runs also include the changes to the reader's CPU time and to the data servers. The link test gave 97 MB/s. No byte was wrong.
For the dirty file, the writer's sockets were paced with `SO_MAX_PACING_RATE` until its last `write()`.

| Case | p99 | With `--peers off` |
|---|---|---|
| 1 MB to 1, 8 and 64 readers | 0.17, 0.20, 0.22 | 0.17, 0.25, 0.32 |
| 100 MB to 1, 8 and 64 readers | 1.03, 1.34, 1.96 | 1.91, 1.49, 3.31 |
| 2 GB, of which 1.95 GB were dirty | 30.4, or 1.48 link times; 3.4% from the servers | |
| The same, while a metadata server, a data server and 3 readers lose power in the flush | 30.7 for the others | |
| 1.5 GB with each worker at 300 Mbit/s | 48.6, or 1.22 link times, without one failed read | |

The mounts without peers were newer. With 8 readers their median for 100 MB was lower: 1.05 against 1.16.

The last row has two open problems. The readers ended 8 s after the flush; with 3.6% from the servers both directions of each link are full, so the lower share may cost time there.
And one read failed, as in the run with 500 readers at that rate. Its log was lost again, so it is unknown whether the mount or the benchmark's connection to the saturated writer failed.

## 500 simulated readers

`peer_benchmark` on a committed file, with 6 data servers for 64 readers and 16 for 500. `--link-rate 300000000 --processor-rate 200000000` gives 8.1 s for 500 MB and 64 readers, where the machines take 7.9.

| p99 | 64 readers | 500 readers |
|---|---|---|
| 100 MB with those options, in s | 1.7 | 1.9 |
| 400 MB at 300 Mbit/s, in link times, with six times faster servers | | 1.10 |
| The same, with the servers at 300 Mbit/s too | 1.12 | 1.37, or 1.21 with a share of 1.4% |
| That, with a read-ahead of 64 MiB | | 6.4, with 148,000 refusals |

The last row is a collapse that was not investigated. The share does not adapt to servers that are no faster than a reader.

## Review

- **Subtrees.** Only the tracker separated them, and a membership outlives its mount by 60 s. A mount of another subtree on the same address would have received digests, with which
  any peer served it. Both ends now compare the subtrees before the first frame.
- The connection table dropped a corrupting peer's exclusion first, because that peer is unused. It had 64 entries, and two images need 80 owners.
- The staging policy counted a file as unread from its `open()`, so the third of several concurrent copies did not stage. The program's name stays the key: a wrong prediction costs only time.
- Of five limits that were raised in the stripe tests, four are within 15% of the measured values or below the cost of a timeout. The fifth allowed slow owners to be worse than no peers, and is now 1.2.
