# A window for the client's own link

## Problem

A client without competitors had 32 chunks in flight, on up to 24 connections. At 1 Gbit/s that is 270 ms of data, where 3 chunks fill the link. A small file got
a twentieth of the link, the switch dropped packets, and a lost last packet cost 200 ms. A handoff of 1 MB needs about 30 ms of link time.

The [transfer windows](transfer-windows.md) did not limit such a client, because its latency may come from a slow disk, which needs many requests.

## Choice

A reply reports its time in the server, so the client knows the time in the network. That alone drives a second limit. A read that an application waits for bypasses the window.

## Measurements

One reader, six data servers, 1 Gbit/s with a queue of 10 ms, 300 MB, on a loaded machine. "Small" is the median handoff of 1 MB, whose writer or reader also transfers the large file.
Large transfers are multiples of the link's time. Cells list the runs.

| | Small beside an upload, ms | Upload | Small beside a download, ms | Download | Dropped packets |
|---|---|---|---|---|---|
| No limit | 229, 354, 378, 242 | 1.06, 1.06, 1.08, 1.05 | 252, 173, 194, 206 | 1.09, 1.06, 1.09, 1.06 | 376 to 473 |
| Network time below twice the lowest plus 25 ms | 106, 95 | 1.12, 1.11 | 84, 99 | 1.05, 1.04 | 142, 111 |
| Plus 10 ms instead | 100, 99 | 1.18, 1.19 | 99, 87 | 1.04, 1.05 | 83, 67 |
| Plus 3 ms, and at least 2 MiB | 65 | 1.41 | 80 | 1.05 | 40 |
| Plus 25 ms and the whole time in the server | 329 | 1.14 | 91 | 1.05 | 131 |
| **Plus 25 ms and up to 25 ms of that time** | 155, 131 | 1.09, 1.08 | 105, 113 | 1.04, 1.04 | 81, 69 |

Uploads that share a link end together and then wait for replication together, so a tight window leaves the link idle. Allowing for the whole time in the server is unstable,
because a larger window lengthens it.

An upload of 50 MB took 1.11 to 1.56 times the link's time without the limit, with a retransmission timeout in many runs, and 1.13 to 1.22 with it.
At 20 Gbit/s, where the processors limit the rate, uploads and downloads did not change beyond the noise.

Twenty writers on the same links, of which ten hand over 100 MB each and ten repeat 1 MB, three runs each on a loaded machine. The servers' links need 4 s.

| | Slowest large handoff, s | Small, median ms | Small, p90 ms |
|---|---|---|---|
| Before | 6.6, 6.4, 6.9 | 199, 220, 198 | 481, 512, 445 |
| With the link window and [slow servers avoided](slow-data-servers.md) | 6.4, 7.6, 6.6 | 201, 188, 211 | 446, 321, 352 |

There the servers are the bottleneck, and the clients' shares already limited the windows.
In `read_ahead_fills_own_link.py`, the median count of pending requests fell from 19.5 to 4.

## Small files beside a swarm

`farm_handoff.py` with 24 readers on an idle machine, with the [swarm scheduler](swarm-scheduler.md), before small files were relayed in ranges. An idle handoff of 1 MB took 120 ms.
Each cell is the median of eight handoffs beside 500 MB, or the large handoff's multiple of the link's time, for two runs.

| | Small, ms | Large | Dropped packets |
|---|---|---|---|
| No further limit | 396, 426 | 1.28, 1.26 | 654, 624 |
| **2 peer and 2 server requests, for 1 s after a small fetch** | 262, 261 | 1.33, 1.28 | 298, 446 |
| 1 and 1, for 1 s | 213, 220 | 1.38, 1.39 | 527, 486 |
| 2 and 1, for 100 ms | 337, 358 | 1.29, 1.31 | 572, 566 |
| 0 and 1, for 50 ms | 392, 341 | 1.29, 1.32 | 675, 588 |
| BBR | 394, 384 | 1.29, 1.33 | 74, 66 |
| Send buffers of 256 KiB | 322, 379 | 1.32, 1.28 | 6, 8 |
| Send buffers of 128 KiB | 332, 299 | 1.30, 1.28 | 0, 0 |
| Send buffers of 64 KiB | 265, 319 | 1.31, 1.27 | 0, 0 |
| 64 KiB, and 2 and 1 for 1 s | 220, 200 | 1.37, 1.33 | 0, 0 |

The code limits only the peer requests, and by the measured rate, so that a fast link stays full. That form was measured in the simulator:
in `BusySwarmTest`, a small read takes 16 instead of 42 ms, and the large reads 1% longer. A run on a loaded machine was inconclusive.

**The targets of 100 ms and a maximum of 200 ms are missed.** Without a limit, the writer's close and rename took about 75 ms, and the slowest reader 340 ms more.
Retransmission timeouts no longer explain it: a run had at most 4, and rows without any loss are still slow. A swarm fills its links only if several transfers share each,
so a small transfer gets a fraction of a link at each hop, and each round trip waits in queues of 10 ms. The first small file of a series finds the full window, and took about 400 ms in most rows.
A pause that starts with the fetch comes too late, because the chunks are already requested.

[Later work](small-files-beside-a-swarm.md) found stalls that the count of timeouts omits. Not built: a sender that paces its bulk sockets while it sends a small file, separate sockets for small files, and DSCP marks for switches with priority queues.

## Failed attempts

- **Piece lists counted as chunks.** Their replies took under 1 ms, so the window grew to 32 MiB at the start of each read. `OwnLinkTest` found it. Such replies are no longer samples, and reused bytes grow the window instead.
- **A fixed window over peers and servers together.** With 12 readers, 8 or 4 MiB raised a large handoff from 1.7 to between 2.0 and 2.9 times the link's time, on a heavily loaded machine.
  A request that waits at a peer for its chunk holds the window without using the link.
- **BBR for all sockets** quadrupled the dropped packets, and the small handoff still took over 1 s beside a swarm.
- **Send buffers of 128 KiB** dropped a quarter as many packets, but gained no clear time. They [cost throughput](fan-out-rate.md#the-send-buffer) on longer round trips.
