# Source selection

Files above 16 MiB now use the [swarm scheduler](swarm-scheduler.md).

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

| Result, with `--dirty`, which then still synced the file, so that nothing was staged | p99 |
|---|---|
| 100 MB | 1.41 |
| 32 readers, 3 servers, 37.5 MB/s: 256 MB; 768 MB | 1.21; 1.11 |
| 40 readers, 4 servers, 384 MB | 1.14 |
| The same, and 2 readers and the tracker lose power | 1.29, or 0.6 s more |
| The same, with 4 readers at a tenth of the rate | 1.31 |
| The same, with starts spread over one link time | 1.68; median 1.21 |

So the start and the end cost about 40 chunks, and the rest runs near the link's rate. Spread starts are the weak case: the rows had 1.29, although for 1 GiB and 80 readers.

## 64 machines

A 4-core writer, 6 two-core data servers and 64 one-core readers, whose link test gave a median of 84 MB/s and a minimum of 57. `capfs bench handoff`, p99 in s.
Each figure is one run. The columns are different clusters or times, and the cache and the staging changed between them too, so they do not isolate a change.

| | First version | Servers supply more ranks while they are idle; only low ranks keep chunks in memory | With the limit on incast below |
|---|---|---|---|
| 1 MB, 5 rounds | 0.68; later 0.27 | 0.37 | 0.48 |
| 100 MB, by round | 4.6, 3.5, 3.1 | 3.0, 2.2, 2.2, 2.3 | 2.3 over two rounds, on mounts that had read before |
| 600 MB; share of the servers | 10.5; 7% | 9.8; 15% | 10.1; 20% |

In the first version, the readers' cores were saturated and a data server was 88% idle. Of 22 readers that each received 1.3 GB, the least uploaded 0.7 GB and the most 1.9 GB.
A read-ahead of 64 MiB, with a higher tolerance for slow servers, was worse: 11.7 s for 600 MB.

| Median; p99 in s | Peers | `--peers off` |
|---|---|---|
| 1 reader, 1 MB | 0.11; 0.13 | 0.12; 0.23 |
| 1 reader, 100 MB | 1.34; 1.38 | 1.21; 1.75 |
| 8 readers, 1 MB | 0.10; 0.14 | 0.13; 0.25 |
| 8 readers, 100 MB | 1.23; 1.45 | 1.39; 1.82 |
| 64 readers, 1 MB | 0.18; 0.27 | 0.20; 0.38 |

The mounts without peers were new and the others were not, which favours the first column.

## Incast

With each reader limited to 300 Mbit/s, 1.5 GB took 62.2 s where the link needs 40, although the simulator had predicted 1.1 times the link. One reader received almost nothing for 6 s.
Four readers had each retransmitted 21,000 to 32,000 segments since their start, whereas 1.2 GB without the limit added about 500. The simulator has no finite queues, so it cannot show this.

| The readers' sockets; 600 MB, with both settings on the servers | p99 in s | Retransmissions of a reader |
|---|---|---|
| The machine's default, BBR | 20.3 | 1,000 to 2,000 |
| CUBIC | 18.6 | 570 to 970 |
| A send buffer of 256 KiB | 19.0 | 290 to 470 |
| Both | 18.0 | 280 to 430 |

Both now apply to every connection to a worker, except on loopback. 1.5 GB then took 42.8 s, with 25% from the servers. The cost, which was not measured, is that one connection
carries at most 256 KiB per round trip. A reader has up to four to each data server. [Measured later](fan-out-rate.md#the-send-buffer), it was too high, and only CUBIC remains.

Before that change, cutting off 3 readers and a data server in the middle moved the median from 53.7 to 54.4 s. Five other readers exceeded that run's timeout of 60 s, so it has no p99.
