# A log with followers: the mixed state or a hold time

## Problem

When one client appends and others follow, each line costs a revoke of every follower, an intent, a revoke of the writer, a commit and a grant
with the first map page to every follower. That is about eight trips through the log. With eight followers, an appender could not sustain 200
lines per second in any of three runs. Two clients that took turns at one block managed 128 to 188 rounds per second.

A write that every reader must see at once needs at least one commit, about 1 ms on this loaded machine. So one synchronous appender is bound
to about 1,000 lines per second, and only buffering, which delays the readers, can exceed that.

## Options

1. **Alternation**, as before.
2. **A minimum hold time.** The writer delays a revoke until it has had `kBuffer` for 10 ms. `--min-hold-time`.
3. **The mixed state.** The shard executes the reads and writes.

`capfs bench log`, three runs of 2.5 s each, with the three options alternating. The first run is from before a faster FUSE request path. Load
average 80 to 125 on 32 cores. The 100 followers poll every 10 ms, the others every 1 ms.

Records per second:

| Appenders, followers, rate | Alternation | Hold 10 ms | Mixed |
|---|---|---|---|
| 1, 8, 200/s | 125, 198, 191 | 200, 199, 200 | 200, 200, 200 |
| 1, 100, 200/s | 128, 170, 188 | 199, 198, 200 | 200, 200, 200 |
| 1, 1, unlimited | 437, 2,338, 1,369 | 3,117, 10,597, 8,862 | 689, 2,301, 715 |
| 1, 8, unlimited | 147, 133, 764 | 2,093, 10,907, 8,300 | 627, 1,211, 492 |
| 1, 100, unlimited | 106, 126, 338 | 1,229, 4,127, 6,140 | 384, 521, 608 |
| 4, 1, unlimited | 236, 333, 251 | 3,206, 10,150, 9,662 | 1,757, 1,662, 2,110 |

Median delay of a record, in ms:

| Appenders, followers, rate | Alternation | Hold 10 ms | Mixed |
|---|---|---|---|
| 1, 8, 200/s | 10.9, 8.6, 6.5 | 13.5, 13.4, 14.0 | 2.9, 3.0, 2.4 |
| 1, 100, 200/s | 16.7, 26.8, 18.6 | 15.4, 17.5, 16.2 | 11.1, 9.5, 8.8 |
| 1, 1, unlimited | 8.1, 9.5, 14.2 | 14.0, 15.8, 17.0 | 2.5, 27.8, 2.7 |
| 1, 8, unlimited | 9.7, 10.2, 37.1 | 13.7, 15.3, 18.6 | 2.6, 3.4, 3.1 |
| 1, 100, unlimited | 17.1, 29.4, 17.8 | 13.3, 24.7, 19.8 | 9.6, 9.3, 8.7 |
| 4, 1, unlimited | 22.8, 24.5, 21.7 | 45.4, 95.0, 256.8 | 3.5, 3.3, 3.0 |

In the mixed run with 27.8 ms, the median write took 0.02 ms: most records were buffered, not mixed.

Two clients that alternately write 4 KiB and read the other's write, in rounds per second, at a load average near 50:

| Alternation | Hold 2 ms | Hold 10 ms | Mixed |
|---|---|---|---|
| 130, 128, 188 | 123, 119, 145 | 57, 58, 64 | 288, 328, 308 |

## Choice

The mixed state is the default. A job's log comes at tens of lines per second, where all that differs is the delay, and the mixed state has the
lowest. It is also the only option that speeds turn-taking up; the hold time halves it. And it changes what a death costs: under the other two, a
dead follower stops the appender for a lease, and a dead appender makes the log's end unreadable.

The expectation that it would win everywhere was wrong. An appender that never pauses is 3 to 17 times as fast with the hold time, and with one
follower even plain alternation was as fast in two of three runs, because it buffers while the follower sleeps. So the hold time stays, as an
option. A rule that selects it by the number of writes per grant has not been tried.

## How it is built

The design gave every holder `READ WRITE` without `CACHE BUFFER`. But each access then needs the shard anyway, so those bits permit nothing, and
leaving the state would need a revoke of each holder. Instead the access rides on the `Acquire`, and the shard either executes it or grants the
bits. The state is then only a policy: no invariant mentions it, and every hard case falls back to the existing path.

- **Compaction** is such a case. Mixed writes are inline data, and adjacent ones are joined, so a segment takes 32 KiB of lines and not 64 lines.
  Then one write gets the exclusive bits, and its flush rewrites the segment.
- **Only small writes count** as alternations. Otherwise a writer of large blocks would take the caches and the read-ahead from its readers and
  gain nothing.
- **The data rides only after a hint** in an earlier report. Sending it with every first write would save that trip, but would turn an eviction
  during any such write into an unknown outcome.

The simulator enables the state in half of its seeds. In the first 600 seeds, 250 had mixed writes, 15,525 in all. The checker takes the tick of
each from the log and requires exactly one call for it, because an unanswered append has no known offset.
