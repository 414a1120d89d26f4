# Peers for partial reads

## Problem

500 machines loop-mounted a 2 GB image, and each read a random 6% of its files. The p99 was 26.4 s, of which 4.9 s were the wait for the flush,
and 90% of the bytes came from the 16 data servers. Peers exchanged only whole chunks, and a mount reads mostly parts of chunks.

Each read waits for the previous one, so every added round trip counts. A reader may fetch at most 15% of the image, and needs 7%.

## Options

These were compared by arithmetic only. A group of G readers that each need a fraction p fetches (1 - (1 - p)^G) / (G p) of its bytes from the servers.

| Option | Why not |
|---|---|
| Ask a tracker who has the blocks | One more round trip for each read, and usually a new connection |
| One level of groups | G = 64 gives 26% at p = 0.06. A margin needs about 100, above the limit of 64 outgoing connections |
| Ownership by ring position, to reuse warm connections | 30 random peers that own 5% each cover only 78% of the file. And most of a farm's mounts do not read this image |
| Ownership by rank among the present members | Each join moves chunks to another owner, which fetches them again |

Chosen: 40 stripes, owned by join index, and a second level in which three owners of a stripe share one copy from the servers. Only an owner's miss
takes the second hop. The cost is that rows are never refilled.

The row sets later grew to 16 rows; see [mounted images](mounted-images.md).

## Simulation

`peer_benchmark --size 500MB`, 6 data servers, links of 100 MB/s, a round trip of 2 ms, no CPU costs, one seed. Cells are the p99 in units of the link's time for the
whole file, and the servers' share. `--range-blocks 1` reads single blocks; 64 resembles the files of an image.

| Readers | Blocks: peers off | Stripes | Files: peers off | Stripes |
|---|---|---|---|---|
| 1 | 0.29 | 0.28, 100% | 0.11 | 0.11, 100% |
| 8 | 0.30 | 0.30, 100% | 0.16 | 0.15, 100% |
| 40, just above the threshold | 0.47 | 0.42, 34% | | |
| 64 | 0.69 | 0.44, 22% | 0.80 | 0.32, 19% |
| 500; 200 MB, 16 servers, 10 MB/s, up to 16 blocks | | | 2.46 | 0.89, 17% |

| 64 readers of files | p99 | Servers | Most fetched by a reader |
|---|---|---|---|
| 20 stripes | 0.35 | 17% | 12.5% |
| 40 stripes | 0.32 | 19% | 10.1% |
| 60 stripes, which displace nearly all warm connections | 0.31 | 20% | 9.5% |

With an earlier renewal schedule, which gave 0.32 and 21% without faults:

| Fault | p99 | Servers |
|---|---|---|
| 3 readers with a tenth of the link rate | 0.58 | 23% |
| 3 readers lose power | 0.56 | 24% |
| 3 readers corrupt every reply | 0.33 | 23% |
| The tracker loses power | 0.35 | 22% |
| 32 readers close the file after a fifth of the reads | 0.31 | 28% |

A dead owner costs each reader in its row one hedge delay of 450 ms, which a serial reader cannot hide.

## Real mounts

44 readers and 3 data servers on one overloaded machine, `capfs dev up --peers on`, `capfs bench handoff --size 1GB --rounds 1`. The times mean nothing there, and
the flush was too short for staging.

| | From the servers | Fetched by a reader: median, most |
|---|---|---|
| `--read mount` | 24% | 9.2%, 11.1% |
| `--read partial` | 29% | 8.4%, 8.4% |

One round of `--read mount` with 1 GB on 64 separate machines, at 942f2c9: a p99 of 4.1 s, a median of 3.4 s, 18% from the servers, and at most 11.4% received by a reader.
`--peers off` was not run there.

## What failed

- **Prefetching the stripe** at the first request, four chunks at a time, was expected to remove the second hop. It was slower: 0.45 instead of 0.44 for blocks, and 0.37 instead
  of 0.32 for files. Forty readers touch every chunk early anyway, and the prefetch probably only delayed the owner's own reads. The code is in the commit
  "Spread a partly read file over its readers in stripes". The stripe is now prefetched only during a flush, when the link is idle.
- **The benchmark opened the image before it ran `mount`.** An unknown program stages the whole file, so it would have fetched far more than 15%. `mount` now makes the first open.
  `--read partial` still stages everything that is committed while it waits, until the client has seen two of its files.
