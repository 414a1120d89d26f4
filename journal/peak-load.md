# The farm's peak: speculation, not small reads, overloaded it

## Problem

The peak of [the farm's load](farm-faults.md) never finished with 0.5.0. [KB611](bugs/kb611-data-server-overload-does-not-end.md) made an overload end, but did not remove it.
The guess was that the cold reads of small files cost the data servers too many packets and cycles. **That was wrong.** The clients fetched three times the bytes that they read, and asked for millions of grants that they did not use.

## Method

A sixth of the load ran on one 32-core virtual machine (AMD EPYC) without added delay: 493 clients in 17 processes, 4 shards on 3 metadata servers, and 3 data servers with one core each.
Each process had its own network namespace, with an MTU of 60,000. The servers and clients were new for each run, so a run includes the clients' first seconds.

```sh
capfs bench farm --listen HOST:PORT --clients 493 --files 200000 --max-file-size 32KiB --concurrency 8 \
  --rate 10200 --create-rate 85 --read-rate 170MB --write-rate 2MB --duration 45s
capfs bench worker --coordinator HOST:PORT --cache-directory DIRECTORY --clients 29 --cache-size 48MiB --memory-cache-size 32MiB
```

Packets are TCP segments from `/proc/net/snmp`. Latencies varied by a factor of three between equal runs, and the counts by a few percent.

## What one cold read costs

Files up to 8 KiB are inline, so 40% of the cold opens read a chunk, of 17 KB on average. With opens alone, before the changes:

| For a data server | Read on an open connection | New connection, with its first ping |
|---|--:|--:|
| Packets | 3.0: request, reply, acknowledgement | About 15 |
| Handshakes | 0 | 1 |
| CPU time | 175 µs, of which 60% are system calls | 1.2 to 1.4 ms |
| System calls | About 14, of which 3.5 are `futex`, 2.8 `epoll` and 3.9 file calls | Not counted |

The system calls are from `strace -c`, which slows the server and so lets it batch. Cycles were not counted; at 3 GHz, 175 µs would be 0.5 million cycles.
A client needs 0.65 ms for each open with its three failed lookups, its share of a read and the benchmark's own work, and sends or receives 3.3 packets.

Three packets are TCP's minimum here. A client reads from one server twice per second, so no request follows in time to carry the acknowledgement.

**The limit.** At the peak, each of 12 data servers gets 60,000 x 0.7 x 0.4 / 12 = 1,400 such reads per second: 4,200 packets, 24 MB and a quarter of a core. 3,000 handshakes take it 4 s once.
It also sends its share of 1 GB/s of artifacts, which is 83 MB/s without peers. So 12 servers suffice, unless the clients fetch more than they read.

## Causes

1. **Read-ahead ignored the reader's rate.** Each client reads 1 MiB every 3 s, and had a window of 32 MiB after 12 s. In 45 s the clients fetched 23.4 GB to read 11 GB, most of it in the first 10 s.
2. **A slow reader left its swarm after each chunk,** because it was idle for 1 s. Each return took five calls to the tracker, and meanwhile it was no source.
3. **Each new client spent 2,048 sibling grants,** which hardly any open used. A grant is logged and applied on every replica, while [a plain lookup is not](unlogged-grants.md). With `--max-prefetched-entries 0`,
   the metadata servers needed 0.7 cores each instead of 1.4 to 1.8, and the p99 of opens without artifacts was 10 ms instead of 68.
4. Each write of 4 KiB or more started the sampling of its connection's delay, which wakes the network thread twice.

## What each change gained

One run each of 45 s. Each row adds to the one above. The last three columns are for one data server, from 30 to 45 s.

| | Fetched, GB | From data servers | Skipped operations | p99 of opens, ms | Tracker calls per second | Packets per second | CPU, % |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 23.4 | 5.9 | 285,307 | 1,443 | 282 | 3,950 | 26 |
| The window covers 3 s at the recent rate | 10.7 | 5.1 | 94,702 | 830 | 269 | 3,920 | 28 |
| A member outlasts a pause of 30 s | 11.0 | 3.9 | 3,904 | 254 | 36 | 3,090 | 24 |
| Sampling starts after 128 KiB | 11.0 | 3.9 | 183 | 141 | 38 | 3,090 | 19 |

An earlier run of the first row had a p99 of 713 ms. The last step was committed with 64 KiB, so that one block on a slow link starts the sampling, and gains less for that reason.

A client with fewer than about 50 misses per second now risks only 256 unused grants. A program that waits for its misses, or uses the grants, is not affected. Two alternating runs of 25 s each:

| | Before | After |
|---|--:|--:|
| p99 of opens, ms | 948; 281 | 369; 136 |
| From 10 to 25 s: longest lookup, ms | 86; 320 | 17; 28 |
| A metadata server's CPU, % | 135; 178 | 84; 94 |
| Its output, MB/s | 16; 29 | 9; 9 |

**Cost.** A reader that becomes fast after a pause needs 4 MiB to regain the full window. A reader that stops in the middle of a file stays a member for 30 s instead of 1 s.
A slow client whose first 256 grants are useless gets further ones only as its misses and hits repay them.

## Tried and not kept

| Option | Result |
|---|---|
| A first window of twice the first read, instead of eight times | Halved the data servers' output in the first 4 s, from 122 to 61 MB/s each, but the p99 was 216 ms against 141. It would cost a fast reader a round trip |
| Only members beyond 10 MiB outlast a pause | The first window ends at 9 MiB, so those readers were no sources: 28 MB/s from each server instead of 20. The bound is 4 MiB, which still excludes a reader of a header |
| Reads from the page cache on the network thread, and cached descriptors | Not built. The disk threads have 48% of a server's time, but that is an eighth of a core at the peak |
| A lower limit of sibling lookups in the leader | Not built. It would also slow the clients that use their grants |

## Separate machines

One machine cannot answer this: do the 123 small machines of [the earlier run](farm-faults.md), whose tunnels use their cores, carry the whole peak for 10 minutes,
with a p99 of 250 ms for opens and an image at 100 mounts within 9 s? Which kind of machine saturates first? And do the power losses of that run now end within 30 s?

The code of c892f90a ran on the same set-up, with `farm_record.py` on 100 real mounts beside 2,900 new clients. The least round trip between these machines was 3 ms, so none was added.
Their processors and hosts differ, and each row ran once.

| | Peak, 600 s | Peak, 200 s, without the slowest metadata server | Target |
|---|--:|--:|--:|
| Opens per second; skipped operations | 59,031; 1.6% | 58,820; 2.0% | 60,000 |
| Read, GB/s; from the data servers | 1.51; 0.25 | 1.51; 0.29 | |
| Open: median; p99; longest, ms | 3; **1,275**; 12,080 | 6; **998**; 5,167 | p99 of 250 |
| Create: median; p99, ms | 254; 3,859 | 258; 3,255 | |
| Image of 512 MiB at half of the mounts, s | 9.5 (4.8-11.9) | 9.6 (8.7-10.3) | |
| At 90% | 10.0 (5.1-13.6) | 11.0 (11.0-12.9) | |
| At the last | **17.1** (10.5-38.2) | **19.0** (16.9-20.5) | 9 |
| Lapsed leases; lost sessions; servers marked down | 620; 0; 0 | 0; 0; 0 | |
| Calls on the mounts; wrong ones | 196,906; 0 | 52,975; 0 | |

**The peak now holds on 12 data servers, but both latency targets are missed.** An image's figures are the median and range of nine and of three images. The benchmark had no wrong or failed operation, and `fsck` found nothing.
In the first run, 709 reads of the first 20 s got `ENOENT` for files that their writers had not finished, which the checker allows. All lapses but one were of one shard, in the first 16 s.

Shares of each machine's time during the 600 s, as the mean and the range:

| % | Metadata servers | Data servers | Workers |
|---|--:|--:|--:|
| User | 26 | 12 | 20 |
| Kernel | 37 | 36 | 26 |
| Waiting for the disk | 4 | 3 | 1 |
| Waiting for the host | 16 (2-62) | 12 (3-29) | 13 (2-52) |
| Idle | 18 (5-30) | 36 (17-45) | 40 (10-57) |
| Of the first two: capfs; the tunnel's process | 35; 11 | 19; 14 | 28; 9 |

A data server read 70 MB/s, including the mounts' files, and had 4,500 connections for 3,000 clients and its tunnels. The tunnels also use TCP, so the segment counts of these machines are not comparable with those above.

What stands in the way:

- **The metadata servers are now the fullest machines.** Their queues probably set the p99 of opens: a failed lookup, which needs no message, had a p99 of 50 ms on the same clients, and a create took 254 ms. No open was traced.
- One of them waited for its host 62% of the time. It got its two shards back every 20 s, and lost them again after 1 to 3 s, 51 times in all; that is KB613. Stopping it ended the elections and lapses, but the p99 stayed at 1 s, with the other nine 20% idle.
- **The image is limited by its readers' cores.** At the 7.2 CPU-seconds per GB of a fast machine, it needs 3.9 s of the 0.8 idle cores of a worker, which is 4.8 s without the tunnel.
  In five of nine images, the last reader was one of the three workers that waited for their hosts half of the time. In the others it was one of three further workers, for an unknown reason.
- The first seconds are still the slowest: the longest open of each start took 4 to 12 s.

### Power losses

Both ran once, during one run of the light load. No wrong byte occurred in 64,825 calls of the mounts, and no session was lost.

| All servers of a kind lose power for 8 s | 0.5.0 | Now | Required |
|---|--:|--:|--:|
| Metadata: from their start until the first shard has a leader; the last | 30 s; 53 s | 3 s; **17 s** | 5 s |
| Longest call | 63 s | 26 s | 30 s |
| Data: longest call | 159 s | 24 s | 30 s |
| Servers marked down | For two minutes | Each once, and up 2 s after its start | |

Twelve of the 16 shards had a leader after 8 s. The slowest metadata server listened only after 13 s. The calls that met the data servers' outage took up to 17 s; those of 24 s started 35 to 55 s after it, for an unknown reason.

## Tests

`ReadAheadTest.WindowFollowsTheRateOfTheReader`, `PeerScenarioTest.PausingReadersStayInTheirSwarm` and `SiblingPrefetchTest.ClientWithRareMissesGetsFewUnusedGrants`.
Without the pause, the second counts 1,894 calls to the tracker instead of 421. The sampling of the delay has no test of its own.

`data_server_overload_does_not_end.py` marked one running server down in 2 of 6 runs with these changes, and in 1 of 6 before them. Every run finished without a lapse. That remainder of KB611 is open.
