# Racks and slow peers in the swarm of a large file

## Problem and roofline

A reader bound each chunk of its 32 MiB read-ahead to a peer before that peer had it. A slow peer therefore collected seconds of work, its silence could not be told from its
wait for 450 ms, and the bytes in flight equalled the read-ahead. Sources were chosen without regard to racks, so 3.6 copies entered a rack of 8.

The roofline is one link time, plus the depth of the swarm times one hop of 10 to 35 ms, and one copy for each rack. A rack of 8 must then upload 7 copies with 8 links, so the uploads must be balanced.

## Options

| Option | Judgement |
|---|---|
| Shorter timeouts for requests that wait | Not built. The data of an abandoned request still arrives, and it would not bound a slow peer's queue |
| Announce each chunk to all neighbours | Not built. Replies carry the same list without a message of their own |
| **A query without data, and then a transfer from a holder within a window** | Chosen. A transfer's duration then measures only the two links |
| Ranks by rack first, then by member | Not built. The depths of the two levels would multiply |
| **The ring's ranks, and only the sources in the smallest domain that has any** | Chosen. A rack's lowest rank is its entry, without an election |

## Simulation

`peer_benchmark`, 100 MB/s, 6 data servers, seed 1, one run each. Figures are the slowest healthy reader's time over the link's time.

| 24 readers, 250 MB, no racks | Before | Two phases alone |
|---|---|---|
| Healthy | 1.07 | 1.14 |
| 2 readers at a tenth of the rate | 2.00 | 1.11 |
| 2 readers lose power | 1.36 | 1.12 |

With 3 racks, that version took 2.97. Hashed positions leave uneven gaps, so one member was its rack's entry for about 40% of the chunks, and the 7 others all fetched them from it, in the same order.

| 24 readers, 200 MB, 3 racks | Time | Most uploaded, in copies |
|---|---|---|
| Transfers in a random order within 32 chunks | 1.37 | 1.36 |
| Only the nearest predecessor, as a chain | 1.22 | 1.19 |
| Only the nearest 2 | 1.10 | 1.03 |

A fixed count makes a large rack too deep. For 80 readers in 2 racks and 150 MB, the nearest fifth of the rack took 1.43, a third 1.32, half 1.37 and all 1.65. Without racks, a third took 1.06 against 1.12 for 24 readers.

The gaps still decided the time where an entry also supplies other racks, or inherits a slow neighbour's gap:

| 24 readers, 200 MB | 3 racks, 2 slow readers | 6 racks in 2 zones | 80 readers in 2 racks, 150 MB |
|---|---|---|---|
| Hashed positions | 1.73 | 1.78 | 1.30 |
| A peer with long transfers supplies only its successor | 1.67 | 1.77 | 1.32 |
| A peer that has uploaded more than it fetched does so | 1.60 | 1.59 | 1.34; 1.7 while a stale report never expired |
| **The tracker puts a new member in its rack's widest gap** | 1.15 | 1.14 | 1.28 |
| That, with the nearest half instead of a third | 1.15 | 1.12 | 1.26 |

The second row failed because the windows hide a peer's load from each of its readers. The even spacing costs a few new connections in a large swarm, since the nearest members differ from file to file.

Among unequal processors (`--data-servers 3 --size 128MiB --processor-rate 100000000`), the scheduler took 3.52 against 3.16 before: the slowest reader's 4 transfers queue behind its uploads.
Longer queries and a larger share for the servers changed nothing. A window of 8 while a member is 6 MiB behind gives 3.28, and for another seed 3.14 against 3.19.

## The start of a large swarm

160 readers in 4 racks, with 3 data servers, took 1.47 for 200 MB. The rate was 89% of the link's in the end, but about 50% for the first 1.2 s: each early member saw a small swarm,
and queued its first chunks at the servers. Larger windows and faster uplinks changed nothing.

| Change | Time | Cost |
|---|---|---|
| Roots wait for the second plan, 25 ms later | 1.26 | 24 readers at 10 Gbit/s, 200 MB: 1.55 against 1.30 before the scheduler |
| The order of transfers counts the levels below a rank | 1.25; 92% in the end | None found |
| A growing swarm renews after 5 ms | Not repeated | None: 1.30 at 10 Gbit/s, and 1.12 against 1.11 for 1 GB |

With starts spread over one link time, 1.7 copies enter a rack. Using each peer's latest read position instead of the tracker's did not change that, and was removed.

## Real processes

`benchmarks/farm_handoff.py` on a loaded machine, 1 Gbit/s, 500 MB, 12 readers in 2 racks, one run each.

| Figure | Two phases alone | With the nearest predecessors | With even spacing |
|---|---|---|---|
| `dirty_ratio` | 1.53 | 1.19 | 1.18 |
| `racks_ratio`; `copies_per_rack` | 1.94; 1.56 | 1.16; 1.09 | 1.13; 1.05 |
| 2 slow readers | 1.90 | 1.33 | 1.18 |
| 2 paused readers | 1.71 | 1.28 | 1.15 |

## Missed targets

On an idle machine with 24 readers in 3 racks, as medians of three runs, and without the wait for a growing swarm:

| Figure | ca5b182 | f530da4 | Target |
|---|--:|--:|--:|
| `copies_per_rack` | 3.62 | 1.04 | 1.2 |
| `racks_ratio` | 2.29 | 1.24 | 1.2 |
| `dirty_ratio` | 1.31 | 1.24 | 1.1 |
| `slow_nodes_ratio` | 1.41 | 1.48 | 1.25 |
| `paused_nodes_ratio` | 1.31 | 1.39 | 1.25 |

The last two got worse. [The profile](primary-penalty.md) found a limit in the writer's upload.
[The profile](large-handoff-profile.md) has all of them. With 12 readers, the links of a `dirty` run carried 64% in the first 0.25 s, 82% in the next, and 90 to 99% from then on.

**3,000 simulated readers miss 1.3.** With 75 racks and 32 data servers, 400 MB took 1.49 before the wait for a growing swarm, with 1.14 copies per rack. That run needs 45 minutes and 23 GB.
Later runs with that wait were stopped early, and give only the readers' mean rate:

| Readers; racks; data servers | Percent of the link's rate |
|---|---|
| 160; 4; 3 | 92 |
| 450; 75; 32 | 92 to 95, also with five times faster uplinks |
| 1,000; 25; 12 | 75; 78 with connections to all sources from the start |
| 3,000; 75; 32 | 65; 80 after 128 MiB, when members connect to all sources |
| The same with a read-ahead of 64 MiB | About 80 from the start, without those connections |

The servers were half idle. More sources and a longer read-ahead each help, and were not tried together. [A later entry](early-fetches.md) has the cause.
Without racks, 300 readers of 200 MB take 1.16, against 1.28 before the scheduler.
