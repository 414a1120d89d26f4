# Source selection

## Problem

The rows of [peer transfer](peer-transfer.md) were near the link only for large files on equal machines. With 500 one-core readers, 1 MB took 14.0 s and
100 MB 14.7 s, and a whole swarm ran at 47 MB/s where the median link had 96. With 8 readers and 9 idle data servers, peers cost 3.5 s of 8.7. All three follow from the rows:

- A position depended on the order of arrival, so each file needed new connections, and requests waited for their handshakes. Those requests were then hedged, and arrived twice.
- Every position uploaded about one copy, whatever its machine could do.
- Only two rows used the data servers, however idle they were.

## Options

| Option | Judgement |
|---|---|
| The tracker computes trees from capacities and connections | Not built. Each new plan changes ranks, and members with plans of different ages refuse each other |
| Repeat the previous file's plan without asking the tracker | Not built. It helps only if the same readers return |
| Announce each chunk to the neighbours, as BitTorrent does | Not built. It costs a message per chunk and neighbour, on machines that packets already saturate |
| Forward 64 KiB blocks | Not built. A level costs mostly its queues, not the 10 ms of one chunk: a penalty for depth only made the times below worse |
| **Ranks from a hash ring, and a choice for each request** | Chosen. Any lower rank is a source, so any set of existing connections works, and no rank ever changes |

With d random neighbours, a member has no source for 1 of d + 1 chunks. The tracker's nearest members remove even those.

## Simulation

`peer_benchmark`, seed 1, one run each. Times are the p99 as a multiple of the link's time. Unless stated, there are 64 readers and 6 data servers, all at 100 MB/s.

The first version was slower than the rows: 1.91 against 1.72 for 100 MB, and 1.58 against 1.26 for 512 MB. The first guess was that it overloaded the servers, which sent 12%.
With 6% it took 1.67. The causes were two terms of the expected time that had seemed obviously right:

| 384 MB; each row includes those above | p99 | Least and most uploaded, in copies |
|---|---|---|
| First version | 1.67 | 0.31, 1.47 |
| No preference for members whose read is ahead | 1.26 | 0.38, 1.22 |
| No preference for low ranks | 1.12 | 0.83, 1.07 |
| The measured transfer time is ignored too | 1.30 | 0.17, 1.15 |

All members see the same leaders and the same ranks, so they all chose the same few sources. A peer's lag now counts only beyond 12 MiB, where it costs 1.23 against 1.22 for 256 MB.

| Change | Before | After |
|---|---|---|
| A peer whose window is about to reach a chunk waits instead of refusing | 5,400 to 7,600 refusals for 384 MB | Fewer than 100 for 256 MB |
| Equal sources are chosen at random (1 MB, 500 readers, 16 servers) | 0.41 s; one member uploaded 37 copies | 0.27 s; 8 copies |

These changed nothing beyond 3%: a read-ahead of 64 MiB for 256 MB (it cost 1.15 against 1.10 for 768 MB), a stronger reaction to lag, and other weights of the requests and measurements.

| Result, with `--dirty` | p99 |
|---|---|
| 100 MB | 1.41 |
| 32 readers, 3 servers, 37.5 MB/s: 256 MB; 768 MB | 1.21; 1.11 |
| 40 readers, 4 servers, 384 MB | 1.14 |
| The same, and 2 readers and the tracker lose power | 1.29, or 0.6 s more |
| The same, with 4 readers at a tenth of the rate | 1.31 |
| The same, with starts spread over one link time | 1.68; median 1.21 |

So the start and the end cost about 40 chunks, and the rest runs near the link's rate. Spread starts are the weak case: the rows had 1.29, although for 1 GiB and 80 readers.
