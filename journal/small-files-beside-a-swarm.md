# Small files beside a swarm

Continues [the link window](link-window.md#small-files-beside-a-swarm). All figures are from a loaded machine, with 12 readers at 1 Gbit/s:
six handoffs of 1 MB beside 500 MB, as in `farm_handoff.py --scenarios small`. An idle handoff took 50 to 90 ms there.

## Profile

From a log of every call of the workers, in ms.

| Step | Before | After the first two changes | Roofline |
|---|---|---|---|
| Upload, commit and rename | 38 to 198 | 30 to 103 | 10 |
| Lookup and tracker | 15 to 50 | 10 to 35 | 2 |
| The slowest reader's fetch | 120 to 200 | 65 to 115 | 32, from three replicas |

The metadata calls are a small part. The data servers' links are full, and their own queues of 12 ms overflow.

## Changes

- **A packet that the sender's own queue drops is retried after 4 ms.** TCP does not count it as sent. With nothing else in flight it waits for the probe timer of 200 ms, which `TCPTimeouts` does not count.
  With ranges, about half of the handoffs had such a stall, and none of 24 afterwards. It costs one `ioctl` for each write, and a timer while a socket has unsent bytes. That cost was not measured.
- **A busy member fetches in ranges.** That spreads it over the three replicas; at random, 8 of 12 readers once chose the same one.
  Ranges also bypass `should_use_servers`, whose measurements of the large file probably sent some readers to a peer, for a second hop of 70 ms.
- **A short transfer opens no connection (KB475).** A tracker call marked a connection as used although it travels on another one, so a range could wait 30 to 60 ms for a handshake.
  `ShortTransferTest` counts the connections.
- **A range avoids a connection, and then a server, with a pending chunk of a large file,** and a busy first member uses ranges too. Traces show single ranges of 90 to 115 ms, presumably behind such a chunk.
  The gain is not established: the machine's load varied too much during the one comparison.

Each cell lists the series.

| | Median, ms | Maximum, ms | Large file, in link times |
|---|---|---|---|
| Before | 249, 248, 230 | 338, 389, 287 | 1.21, 1.22 |
| Whole chunks, always from the servers | 225, 178 | 323, 211 | 1.19, 1.15 |
| Ranges alone | 198, 309 | 369, 370 | 1.18, 1.15 |
| Whole chunks from the servers, with the retry and KB475 fixed | 187, 184 | 212, 200 | 1.18, 1.14 |
| Ranges, with the retry and KB475 fixed | 171, 161 | 219, 196 | 1.24, 1.12 |
| **All four changes**, at three times the load average | 181, 165, 167 | 248, 212, 230 | 1.64, 1.25, 1.23 |
| The first three, directly afterwards, under rising load | 186, 268, 450 | 230, 308, 488 | 1.24, 1.61, 1.82 |

`farm_handoff.py --readers 12` itself, two alternating runs each at a load average of 40:

| | Before | After |
|---|---|---|
| `loaded_small_ms`; `loaded_small_max_ms` | 200, 216; 419, 277 | 165, 165; 188, 203 |
| `small_ms` | 63, 54 | 46, 52 |
| `dirty_ratio`; `racks_ratio` | 1.11, 1.13; 1.14, 1.08 | 1.10, 1.08; 1.13, 1.11 |
| `reader_cpu_seconds_per_gb` | 4.9, 5.4 | 5.1, 4.9 |

**The target of 100 ms is missed, and the maximum is at about its limit of 200 ms.** No run had 24 readers, another rate or a longer round trip. [A later entry](handoff-round-trips.md#beside-a-large-transfer) has 24.

## Prototypes that were not kept

They include the first three changes, with eight ranges at a time. Series under a load peak are left out.

| | Median, ms | Large file |
|---|---|---|
| No further limit | 198, 159, 164 | 1.21, 1.16, 1.15 |
| A reader sends no bulk request while it fetches a small file | 133, 176, 158 | 1.20, 1.20, 1.21 |
| A server holds bulk reads for 30 ms after each short request | 141, 137 | 1.20, 1.19 |
| The reader's rule, and a server holds bulk reads and writes for 20 ms | 152, 130 | 1.25, 1.19 |

They gain up to 30 ms, and cost the large file about 4%. The chunks that are already in the sockets still compete. A steady stream of small files would starve the large one, so they need a budget,
and a fixed delay is too long at 10 Gbit/s. The server's rule is the next step: it needs a transfer class on ranges, which have no tag today, and should end when the short replies are acknowledged.
One window for servers and peers together was not tried again.

## A race in the first test

The test of the retry first deleted the queue that drops. During a deletion the device discards packets without telling TCP, so a retry was sometimes lost. It now raises the queue's limit.

With only the first three changes, `SeedsReachTheRareEvents` did not reach "mapped pages refused" in its 500 seeds. It passes with all four. Probably the event is so rare that any change of timing can remove it; that was not investigated.
