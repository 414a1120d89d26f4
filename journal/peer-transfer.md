# Peer transfer

The rows and trees of this entry are those of version 0.1.0. [Source selection](source-selection.md) has replaced them.

## Problem and roofline

Every reader fetched the whole file from the data servers. On 100 one-core machines, 4 GB to 86 readers took 295 s from 9 data servers,
whose links set the time. The bound with peers is (dirty bytes + size) / link rate: readers must wait for the flush, and then each must
download the file once. It leaves no slack, because every reader must also upload about one copy. So the uploads have to be balanced, and
a chunk has to be forwarded before the forwarder's application reads it.

## The two designs

Both use one tracker, one request and one rule against cycles (the rank), so they differ only in what a swarm is.

| Design | Swarm | Switch |
|---|---|---|
| Trees | One for each file version. Rows of 8; a chunk enters each row at one column, so there are 8 trees, and each member is an inner node of one | default |
| Referrals | One for each chunk. The k-th requester is sent to an earlier one, in a binary tree | `--peers referrals` |

The trees were meant to come from the authority's holder list. They come from a list of readers at a data server instead, which was
reasoned and not measured: holders include clients that never read, and the list would put addresses and a request per reader and second
on the metadata leader. Referrals in a chain, instead of a binary tree, were not measured either. A chain balances the uploads, but its
depth is the number of readers.

`peer_benchmark --readers 80 --size 1GiB`, 6 data servers, 100 MB/s links, 2 ms round trip, seed 1. The figures are the p99 of the ordinary
readers as a multiple of the link's time, and in brackets the data servers' share.

| Readers | Option | Trees | Referrals |
|---|---|---|---|
| Simultaneous | | 1.16 (2.5%) | 2.20 (2.5%) |
| Late, spread over one link time | `--start-spread 1` | 1.29 (2.9%) | 2.74 (2.5%) |
| 8 with a tenth of the rate | `--slow 8` | 1.50 (2.8%) | 2.32 (2.7%) |
| 40 read 6% | `--partial 40` | 1.15 (10.7%) | 2.09 (6.0%) |
| 8 lose power | `--dying 8` | 1.23 (2.8%) | 2.47 (2.7%) |
| The tracker too | `--dying 8 --dying-tracker` | 1.31 (2.7%) | 2.36 (3.3%) |
| Simultaneous: requests to the tracker; most connections of a reader | | 1,440; 47 | 81,920; 140 |

| 500 readers | Trees | Referrals | No peers |
|---|---|---|---|
| 1 MiB | 16.4 (a referral) | 16.4 | 180 |
| 16 MiB | 3.52 | 4.01 | 126 |
| 256 MiB | 1.98 | 2.38 | |
| 1 GiB | 1.41 (0.5%; up to 202 connections of a reader) | | |

Readers arrive at each chunk in the same order. Under referrals, the same half of them is therefore an inner node for every chunk, and
uploads two copies, which doubles the time. Real machines agreed: 500 MB to 86 readers took 24.5 s with referrals, of which 4.6 s were the
flush, and 13.1 s with trees, of which 1.0 s. Referrals serve partial readers better, so the default uses them for whatever is not a scan
of a large file.

## What each change gained

Simulated as above, unless stated.

| Change | Before | After |
|---|---|---|
| A slow member gives up its position | slow: 2.25 | 1.79 |
| Leaving an overtaken peer needs no hedge budget | slow: 2.25; dying with tracker: 1.66 | 1.95; 1.58 |
| No hedge while the peer keeps delivering (512 MiB) | simultaneous: 1.63, 2,301 hedges | 1.23, 33 hedges |
| Latency samples are clipped, so that a slow peer does not raise the hedge delay (24 readers, 3 slow, 64 MiB, three seeds, at 2 times the mean) | 3.4, 9.9, 6.8 | 3.4, 8.8, 4.3 |
| The tracker is called at high priority, and only the cluster map changes it (real machines) | data servers 3.0 to 4.9%; the first 6 s at a third of the rate | 2.3 to 2.5%; 2 s |
| Cache writes leave the page cache after a burst (700 MiB at 90 MiB/s on a test machine) | 1.7 to 2.7 CPU-seconds | 0.5 |

Fresh page-cache pages were 27% of a reader's CPU, because the virtual machine faults each one in. `O_DIRECT` took 0.18 CPU-seconds, but
needs an aligned cache format. With the disk cache off, the read of 1 GB by 8 readers fell from about 23 s to 14 s, which is how this was found.

## What failed

- **A lagging member refuses requests**, so that it can catch up. It moved the load to members that then lagged too: simultaneous went
  from 1.18 to 1.53, and slow from 2.25 to 2.94.
- **Giving up the position on the rate alone.** With eager hedging, the victims of a slow relay also gave up theirs, and the swarm
  collapsed (6.8, and 14% from the servers). A member now also needs more than 12 fetches in flight. With a threshold of 20 and the same eager
  hedging, the servers stayed below 4%, but one of three seeds still had a p99 of 7.9.
- **A 64 MiB window, or rows of 16.** Simultaneous: 1.27 and 1.23 against 1.22. Both were worse with slow or dying readers. On real machines
  the larger window changed nothing (57.8 s against 59.5 s for 2 GB).
- **Leaving a tracker that seems silent.** During the first handshakes, the data servers answered late. Clients may then choose different
  trackers, or time out, and the first window of every reader came from the servers.
- **Assuming that a client has the cluster map.** One that started before the cluster had formed had none, and used no peers for its first window.
- **Relaying without a bound.** A reader of 6% that began near offset 0 fetched 27% of a 128 MiB file. It now relays no more than it has read.
- **Peers on one machine.** 512 MB to 8 readers: 1,346 and 962 ms with peers, 953 and 840 ms without, at a load average of about 70. Hence `auto`.

Slow readers remain the weak case in a short transfer: they are recognized after 2 s, and a single reader behind two slow sources took 9
link times for 64 MiB.

## 100 machines

One core and 4 GiB each, AMD EPYC, 2 ms round trip: a writer, 3 metadata servers, 9 data servers, an idle worker and 86 readers, all with
default settings. Their traffic passes a tunnel that takes about half of the core's time, and machines differ by a factor of 2. The link
test includes TLS.

```sh
capfs mount --cluster cluster.toml --cache-directory /var/tmp/capfs-cache --peer-listen 0.0.0.0:7300 /mnt/capfs
capfs bench handoff --cluster cluster.toml --mount /mnt/capfs --listen w0:7200 --readers 86 --size 4GB --rounds 1 --link-test 10s
capfs bench handoff-reader --cluster cluster.toml --mount /mnt/capfs --writer w0:7200 --listen 0.0.0.0:7201
```

No run had a wrong byte, and no read failed except on the machines that were cut off.

| 4 GB | p99 s | Median s | Writer s | Dirty MB | `open()` s | Link MB/s: median, minimum | p99 / bound | From servers |
|---|---|---|---|---|---|---|---|---|
| Before the tracker change | 104.9 | 97.6 | 19.0 | 2,748 | | 88.8, 55.1 | 1.38 | 3.0% |
| After it | 91.8 | 88.7 | 15.4 | 2,731 | 22.4 | 89.0, 46.5 | 1.21 | 2.3% |
| Final, run 1 | 96.6 | 90.3 | 28.8 | 1,892 | 18.8 | 86.5, 45.6 | 1.42 | 2.4% |
| Final, run 2 | 94.3 | 86.0 | 31.8 | 1,868 | 22.4 | 91.8, 51.7 | 1.47 | 2.3% |
| Final, run 3 | 87.8 | 81.5 | 37.3 | 1,585 | 16.2 | 92.4, 54.5 | 1.45 | 2.5% |
| Final; 9 readers and a data server cut off 45 s after the last `write()` | 102.1 (the others) | 93.2 | 20.6 | 2,509 | 25.1 | | | 2.5% |
| `--peers off`, same code as the second row | 294.6 | 290.1 | 18.0 | 2,299 | 19.6 | | | 100% |

**The target of 1.3 is missed.** The read itself takes 69 to 78 s, about 1.6 times the median link's time, and about the time of the
slowest link. In the link test, a machine spends its whole core on the network. During a read it must also hash, copy and write the
cache, and the cores were 84% busy on average, time stolen by the host included. The run with 1.21 had more dirty bytes, which were flushed
at 122 MB/s, and a shorter tail. Between it and the final runs, the hedge rules and other parts of the client changed; the cause of the longer
tail was not isolated. "Final" lacks only the bound on relaying.

The failures added 6 to 16% to the p99 of the three final runs. The data server was an arbitrary one, not necessarily the tracker.

| p99 in s for 500 MB, one run each | 1 reader | 8 | 32 | 86 |
|---|---|---|---|---|
| Peers | 5.6 | 8.7 | 9.4 | 13.1 |
| `--peers off` | 5.3 | 5.2 | 11.2 | 33.7 |

With 8 readers and 9 idle data servers, peers cost 3.5 s, because a reader's core then also uploads.

| 86 readers | p99 s | Median s | Fetched by a reader | From servers | p99 s with `--peers off` |
|---|---|---|---|---|---|
| 1 MB, 3 rounds (second row's code) | 2.12 | 0.39 | 100% | 2.3% | 1.25 (median 0.47) |
| 100 MB, 3 rounds (second row's code) | 4.5 | 2.4 | 100% | 2.8% | 11.6 (1 round) |
| 500 MB, `--publish rename` | 11.6 | 9.1 | 100% | 2.5% | |
| 500 MB, `--publish overwrite` | 9.9 | 8.4 | 100% | 2.4% | |
| 500 MB, `--writer stay-open` | 10.4 | 9.6 | 100% | 2.4% | |
| 500 MB, `--publish rebuild` | 4.2 | 2.6 | 4.0% | 2.8% | |
| 1 GB, `--read partial` | 10.3 | 8.6 | 6.0%, at most 6.1% | 100% | |
| 1 GB, `--read mount` | 7.6 | 5.7 | 6.9%, at most 11.3% | 93.8% | |

`capfs bench opens --clients 4 --rate 200 --duration 20s` on the idle worker:

| | Open: median, p99 ms | Failed lookup: median, p99 ms |
|---|---|---|
| Idle cluster | 5.5, 25.4 | 1.9, 16.5 |
| During final run 1 | 6.1, 34.6 | 2.1, 23.3 |

The second load covered the flush of that run and, by the schedule, only the first seconds of its read. Its files were at most 4 KiB,
and so did not involve the data servers.
