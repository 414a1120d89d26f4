# Fewer serial steps for small files

## Problem

A trace of 4 KB, closed and renamed, at a round trip of 2 ms. Each logged request takes two round trips, or 5.3 ms with the processing.

| Step | Ends at, ms |
|---|--:|
| Commit | 5.7 |
| Rename; the release follows 2 ms later, in a third log entry | 11.2 |
| The reader's GetAttributes of the directory, for the kernel's permission check | 18.7 |
| Lookup, with the bits and the inline data | 24.2 |

The roofline is two logged requests, the writer's and the reader's: 10.6 ms. All figures here are from a loaded machine.

## Metadata

| Change | Saves |
|---|---|
| The permission check is answered under `kCache`. `kList` is requested 20 ms later, unless a lookup has reported the directory | One logged request for each reader |
| The commit carries the release, and the rename follows it without waiting | One logged request on the path, and one log entry for each new file |
| The same commit acknowledges a reader's revoke | One logged request, if the writer has the file open or is still uploading |

- **A separate release behind the commit does not work.** The commit's reply is a report, and the shard ignores a release that crosses a report.
- **A rename behind a refused commit** would publish a file with an intent. The client ends its session after such a refusal, but too late, so the rename names the inode.
- **Releasing before the uploads** is simpler, but a program that reopens the file would wait for all of them.
- **Only new files** release in the commit after `close()`. A file that is reopened for each append keeps its bits if that happens before the reply.

With the three together, 4 KB takes 20.8 ms instead of 31.1 by rename, and 13.1 instead of 24.4 after `close()`, in one pair of runs at a load average of 127. The fastest rounds took 16 and 8.5.

## Data

At 1 Gbit/s, 1 MB needs 8 ms on a link. The writer took 8, the primary 16 for its two copies, and three replicas at least 64 for 24 readers.

| Option | Result |
|---|---|
| Cut a small file into several chunks | Not built. It multiplies the extents and stored chunks, and a chunk below 512 KiB has no swarm, so 500 readers would all use the servers |
| The primary forwards ranges as they arrive | Not built. Its own link still needs 16 ms |
| The writer scatters ranges over the members, which exchange them | Chosen. The roofline is 10 ms. At 2 ms and 10 Gbit/s, one trace has the acknowledgement at 17 ms instead of 39; the first had colder connections |
| Readers fetch and relay ranges of 128 KiB | Chosen. The roofline at a fan-out of 2 is 16 ms, plus 2 for each level |

`peer_benchmark --size 1000000` measures the second change alone. These are the slowest readers of two seeds, in units of the link's time. Three replicas alone need a third of the reader count.

| Readers | 8 | 24 | 64 | 200 |
|---|---|---|---|---|
| `--latency-us 100` | 2.6, 2.8 | 3.5, 3.7 | 4.6, 4.3 | 7.2, 6.5 |
| `--latency-us 1000` | 3.9, 4.9 | 7.8, 9.3 | 10.4, 10.0 | 12.2, 13.5 |
| The same, if the members that use the servers also split | 4.1, 4.2 | 6.6, 7.5 | 7.0, 7.7 | 9.1, 8.4 |

- **The third row lost on real sockets.** The simulator has no finite queues. 3 MB to 10 readers at 2 ms and 1 Gbit/s took 440 to 480 ms, against 310 to 370 without ranges, and now 330 to 410.
  Without a delay, 3 of 43 rounds took over 250 ms, probably for a retransmission timeout. With four ranges at a time from the servers, none of 27 did.
- **Four ranges at a time from peers too** was equal for 24 simulated readers, and about 10 to 20% faster for 64 at 2 ms and for 200. It was not tried on real sockets.
- **Eight members on the servers** instead of five took 3.6 instead of 2.7 for 8 readers, and 4.0 instead of 3.3 for 24.

On real mounts, 1 MB to 12 readers at 1 Gbit/s takes 74 ms instead of 120, and 3 MB 120 instead of 140, with all changes. In a trace of that, the upload ends at 19 ms, the lookups at 47
and the fetches at 66. The lookups need no link time, so most of the distance to the roofline of 35 ms is the machine's load. No run had 24 readers.

## Slow start

At 2 ms and 10 Gbit/s, 1 MB after `close()` takes 53 to 58 ms where the target is 25, and 10 MB about 95 where it is 50. After 200 ms of idleness, CUBIC needs 7 round trips for 1 MB.

| Step of 1 MB, in one trace | Ends at, ms | Without slow start, estimated |
|---|--:|--:|
| Scattered upload and replication | 17 | 9 |
| The reader's lookup and attribute query, then the commit | 23 | 15 |
| Acquire, because the query was answered before the commit | 30 | 15 |
| Tracker | 34 | 18 |
| Fetch | 51 | 23 |

The commit "Start each burst to or from a server with BBR" keeps the window: it selects BBR after an idle period, and CUBIC after 3 MiB. Once every connection had carried a chunk, 1 MB took 33 ms instead of 57,
and 10 MB 80 to 96 instead of 93 to 103. But 30 MB to 10 readers at 1 Gbit/s took 1.64 s instead of 1.01, presumably because whole windows from several servers overflow a reader's queue. It is reverted.
`net.ipv4.tcp_slow_start_after_idle = 0` should have both effects, and was not measured.

[A later change](handoff-round-trips.md) keeps the window in another way.

The tracker's round trip remains. Sources in the grant would put addresses and the order of the readers on the metadata leader, for 2.5 ms.
