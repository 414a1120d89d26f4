# Small files beside large transfers

## Problem

Twenty one-core writers handed files of 1 MB, 10 MB, 100 MB and 1 GB to overlapping sets of 44 readers, through six data servers of two cores. The worst writer's p99
was 18 times the idle value for 1 MB, and 11 times for 10 MB. The target is 3. Ten writers kept 32 MiB each in flight, and the servers took 210 MB/s, so 1.5 s of
data waited in socket buffers and in the network. A server cannot reorder those queues.

## Options

| Option | Judgement |
|---|---|
| Priorities in the server's queues | Not built: most of the wait precedes them |
| The server grants each bulk chunk | Not built: one more round trip, and slow or dead clients hold the grants |
| A client window that follows the delay alone | Not built: a lone writer with a slow disk or a busy core would throttle itself, and that is the main job |
| Equal shares of a fixed budget | Not built: no constant suits both fast and slow servers |
| **The larger of the last two** | Chosen. A client yields only if it sees delay and has competitors |

## Simulator

`CompetingTransferTest`: four clients saturate three links of 100 MiB/s. A handoff of 1 MiB takes 40 ms when they are idle. Two seeds.

| | No windows | Windows |
|---|---|---|
| First handoff during the bulk writes, ms | 1,175; 1,098 | 157; 144 |
| Handoffs during the bulk reads, ms | 345 to 350 | 99 to 135 |
| Bulk writes, ms; the links need 1,920 | 2,035; 2,025 | 1,981; 1,970 |

One version started with the full window, to spare a lone writer two round trips. Clients that start together then sent everything before the first reply, and the
handoff took 1,170 ms. A growing file is a short transfer for its first 16 MiB; four such starts at once still cost a handoff 333 to 363 ms. The test sets the size first.

## Separate machines

The twenty writers with 350 MB instead of 1 GB, one run each. The figures are those of the median writer of a size, and of the worst in parentheses.

| | No windows | Windows | Also for the reads of swarm members |
|---|---|---|---|
| 1 MB, median ms | 359 | 152 | 214 |
| 1 MB, p99 ms | 2,065 (2,700) | 667 (1,140) | 716 (1,007) |
| 10 MB, p99 ms | 2,613 (3,610) | 1,021 (1,776) | 919 (1,657) |
| 350 MB, median and p99 s | 8.7, 11.1 | 10.3, 12.2 | 10.5, 11.8 |
| One writer, 100 MB to 64 readers, p99 s of two rounds | 2.33, 2.15 | 2.34, 2.02 | 2.26, 2.18 |

Limiting swarm members gained nothing clear here. They are limited since the [link window](link-window.md).
Unlike in the simulator, large files lose 9 to 18%. In a run of an earlier version, the servers were 65% busy instead of 69%.

With 1 GB files, the p99 was 967 ms (1,326) for 1 MB against 157 idle, and 1,121 ms (2,043) for 10 MB against 262. **The worst writers miss the target with 8 times
the idle value.** The medians are 3.2 and 2.6 times. For eight of the ten small writers, the slowest round was among the first three of 14, when all large files start and
all connections are new. A short transfer opens no additional connection, because handshakes run at a low priority; that change was not measured alone.

Not tried: moving a growing file's queued chunks to the bulk class, and dividing the servers' capacity among concurrent swarms. In the earlier run, each saturated server sent
readers 110 MB/s.
