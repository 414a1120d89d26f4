# Rebalancing and draining data servers

## Problem

A new data server got only new, empty copysets, so full disks stayed full. A server could leave only by
dying, which left its chunks with two copies until they were repaired.

## The unit that moves

These were compared by reasoning; only the last was built.

| Option | Assessment |
|---|---|
| Single chunks | An extent names its copyset, so each move rewrites a map and revokes its readers |
| Replace a member, as after a failure | Needs no new state, but the copyset has two counted copies during the backfill |
| Add a fourth member, then remove the source | Chosen. The join, the reconciliation and the handover by a former member already existed, so only the planner is new |

A fourth member raises the write quorum from two to three, so a move is cancelled as soon as that member
is down.

A cluster of three servers had one copyset, which can never spread over more than three. New clusters now
get duplicates. I first chose at least 12. Two tests with five and six servers then failed with "no data
server is usable": a chunk write makes 10 attempts, and there were now more copysets that could refuse it.
The minimum is 8. The six-server test, which scripts a lost attempt, still failed with 8, and now runs
without duplicates.

Rebalancing runs only after an addition or on request. A continuous one would also react to the random
differences of a nearly empty cluster.

## Measurements

One run, with real processes on loopback and a tmpfs, at a load average near 75, and 1 GB in 20 files on
three servers.

| Step | Time | Result |
|---|---|---|
| Three more servers, from the start of the last one | 2.31 s | 469 to 519 MB on each of the six |
| Drain one of the six | 1.37 s | |

The effect of a move on the clients' latency was not measured.
