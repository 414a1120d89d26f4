# The round trips of small and medium handoffs

Continues [the serial steps](small-handoffs.md). **Every target is still missed, and one case has become 16% slower.** Times are in ms, on an idle 32-core machine unless they are simulated. R is the round trip of 2 ms.

## Result

Medians of three alternating runs. c892f90a also has other changes. Each `delayed_handoff.py` figure is the median of 7 or 9 rounds.

| Case | 9297a48a | c892f90a | Limit | Target |
|---|--:|--:|--:|--:|
| 1 MB to one reader at 10 Gbit/s: renamed | 71, 67, 62 | 57, 60, 56 | 19 | 24 |
| Closed | 50, 51, 57 | 33, 31, 34 | 15 | 24 |
| Still open | 71, 69, 68 | 42, 39, 44 | 25 | 24 |
| 10 MB: renamed | 101, 99, 107 | 95, 100, 101 | 33 | 54 |
| Closed | 89, 83, 91 | 86, 78, 73 | 29 | 54 |
| Still open | 95, 94, 93 | 81, 87, 84 | 32 | 54 |
| **30 MB to 10 readers at 1 Gbit/s** | 696, 709, 721 | **833, 825, 821** | | |
| `farm_handoff.py`: `small_ms` | 75, 62, 64 | 60, 58, 59 | 35 | |
| `loaded_small_ms` | 734, 207, 198 | 147, 183, 161 | 35 | 70 |
| `loaded_small_max_ms` | 1,433, 269, 317 | 174, 286, 280 | | |

The renamed 1 MB runs first, so most of its rounds meet a connection that has never carried data, or a server that has yet to confirm the session. Its fastest rounds took 37 to 41.
The first farm after a machine's start was slow in all three series, with either code.

**The limits** count this protocol's round trips, plus the link's time for each transfer that cannot overlap a wait. A scattered upload takes 2.5 R, a logged request 2 R, and the tracker and the fetch 1 R each.
So a closed file needs 6.5 R. A rename adds the reader's lookup. An open file needs 12 R: the lookup, the attribute query, its answer, the Acquire and the commit, then the tracker and the fetch.

## Trace

From a temporary log of every call. Each cell is the median time at which the step ends, over 11 rounds of 1 MB.

| Step | Closed: before | After | Open: before | After |
|---|--:|--:|--:|--:|
| The reader's lookup | 8.6 | 9.3 | 7.2 | 7.1 |
| Its GetAttributes, if an Acquire follows | 20.3 | None | 17.7 | 19.1 |
| The upload starts | 1.4 | 1.4 | 23.7 | 13.7 |
| The upload | 21.6 | 16.9 | 42.8 | 25.8 |
| The commit, and `open()` | 31.3 | 23.0 | 48.6 | 32.3 |
| The tracker | 34.2 | 26.7 | 51.2 | 35.1 |
| The fetch | 53.2 | 34.2 | 59.2 | 40.9 |
| The last `read()` | 55.9 | 36.2 | 62.1 | 43.1 |

## Changes

| Change | Its own gain |
|---|---|
| A connection to a server keeps its congestion window | Closed: 56 to 32. Open: 62 to 54. 10 MB: 99 to 87 |
| An attribute query starts the upload of an open file | 54 to 43 |
| The releasing commit answers the query for a closed file | No gain in the median: 32 without it, 32 and 36 with it. It removes an Acquire that 1 of 11 rounds still had, and all before the first change. That took 9 ms in a trace on a loaded machine |
| A member of a chunk's swarm does not probe for pieces | 483 simulated readers: the p99 falls from 217 to 120 |
| Beside a large transfer, at most about 18 members use the servers | See [below](#beside-a-large-transfer) |

### The congestion window

Linux has no socket option against slow start after idleness, but exempts BBR. So the first write after 200 ms selects BBR, and then CUBIC again. The reverted attempt had stayed with BBR for 3 MiB.

| Variant, 10 readers at 1 Gbit/s | 30 MB | Retransmitted segments for 1 MB; 3 MB; 30 MB, 7 rounds each |
|---|--:|--:|
| No retention | 732, 681, 720 | 109; 1,997; 21,336 |
| Always, except at the first write after a loss | 816 | 2,493; 9,838; 50,053 |
| Only a window that drains within R + 8 ms at the delivery rate | 805 | 862; 2,667; 24,483 |
| **That, and none for 30 s after a loss** | 717, 928 | |

The last row was taken for noise, because single rounds take 580 to 1,430. The final comparison shows that it is not. **The cause is not established.** The selection of BBR resets the slow-start threshold and CUBIC's state,
and the first burst of several retained windows still overflows a queue of 10 ms. The next attempt should retain only at a delivery rate that 1 Gbit/s cannot reach, or only for a transfer of the short class.
Round trips below 0.5 ms, peer connections and hosts without BBR are not affected. CUBIC with retention between the data servers too changed nothing: 34 and 44 for a closed and an open file.

### The probe for pieces

A new mount asks for the piece lists of its next four chunks, once it has cached any. Such a member fetched and relayed its chunk whole, and its list request waited for the parent's whole chunk.
The simulated readers had empty caches, so no simulation had shown it. It probably affected three of the six rounds on [483 machines](full-size-handoff.md); their logs were not checked.
Now a later member assembles only after it has seen a similar chunk. The cost is one whole chunk at the start of a series of similar files.

### Beside a large transfer

A busy member counted the levels of a swarm eightfold, so up to 226 readers shared three replicas with full links. Each figure is one `loaded_small_ms` with 24 readers.

| Readers of the burst at the servers | |
|---|--:|
| All | 232; 238 with four ranges at a time from peers |
| 14, with four ranges at a time from peers | 183 |
| 6 | 162, 191 |
| As on an idle farm | 193, 176; 190 with four ranges |

The code allows 13.5, and about 4 more by rank. So 12 readers, for which the servers had been faster, are unchanged.

## Attempts that were not kept

| Attempt | Simulated p99 of 483 readers, from 108 | Real sockets at 1 Gbit/s and 2 ms |
|---|--:|---|
| The members at the servers also use ranges | 90 | 24 readers: 142 instead of 169. **40 readers: 347 instead of 248** |
| That, with 6 or 8 such members instead of 15 to 20 | 80 | 40 readers: 253 |
| That, with four ranges at a time from peers | 74 | With 20 at the servers: 153 for 24 readers, 300 for 40 |
| That, with 6 members and a fourfold preference for the ideal parent | 84 to 97 | |
| Connections to three sources | 79 instead of 80 | |

The simulator has no slow start and no finite queues, and again ranked the options differently. The loss with 40 readers is unexplained; the single thread of `delay_switch` may be its cause.

**The whole window for the first reader of a file up to 16 MiB.** A member has four server reads at a time for its first 75 ms. Without that limit, one reader of 10 MB took 85 instead of 92.
But 2 to 4 simulated readers took up to 9% longer in 4 of 7 runs, and the same in the others.

## What stands in the way

| Miss | Obstacle | Measurement |
|---|---|---|
| 1 MB, one reader | Processing in series with the round trips | The upload takes 12 to 15 instead of 6: hashing, two copies, the primary's check and the members' stores follow each other. A logged request takes 5.3 to 6 instead of 4, the fetch 6 instead of 3, and the kernel's reads 2 more |
| 10 MB | The slowest of ten uploads, and three batches of reads | The last upload ends at 42 to 52, although all have started at 1.4; in some rounds at 24. New connections between the data servers are the suspect. Each batch of four reads first asks for piece lists, and takes about 10 |
| 1 MB, 483 readers: `open()` | Five logged requests in series for an open file, three of them from each reader | 32 for one reader, and 54 to 63 for the slowest of 24 or 40 at 1 Gbit/s. It was not traced on separate machines |
| The first `read()` | The members at the servers relay only whole chunks, and uploads are uneven | Simulated at 100 MB/s: those members end after about 57, and a relay uploads up to 3.8 copies. The limit is about 60 in all: 12 R, two copies from each replica, and six levels of 3 |
| 100 MB, 483 readers | The readers' one core | At the [measured](full-size-handoff.md) 83 MB/s the bytes alone take 1.2 s, and `open()` took 0.26 s. No change above applies to that size |
| Beside a large transfer | No link has priorities | An idle handoff already takes 58 of the 70. A pause of the bulk transfers [gained 30](small-files-beside-a-swarm.md#prototypes-that-were-not-kept), and was not tried again |
