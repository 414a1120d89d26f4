# Free space, the replacement delay and the scrub's position

## Writes follow free space

Clients evened out their pending writes, so the smallest server filled first. The leader now puts a share in the map: a server's free space over the median.
Each write draws one percentile, and prefers the copysets without a server whose share is below it.

- The median is the reference. With the maximum, a few added servers would get nearly all writes and limit the bandwidth. So a larger server gets no more than an even share.
- A share changes only when it is wrong by an eighth, because every client fetches the new map. Falling from the median to a tenth of it takes at most 20 maps.
- The field is an addition to map format 1. Without it, writes are even.

## A full server (KB35)

A copyset with a full member still refuses writes, because an acknowledged chunk is on every active member. If every copyset has a nearly full member, the leader adds one of
other servers. It does so at a tenth of the median, because a client fails with `ENOSPC` as soon as its map has no copyset with room.

The first version let that copyset share a failure domain, which brought back [KB58](bugs/kb058-copysets-share-failure-domain.md) and failed its test.
That now needs `--allow-shared-domains`. Such chunks stay in two domains until `capfs rebalance`.

KB35 remains for three servers with three replicas, and by default for the only server of a needed domain. Writes with two copies would need a member that
serves reads but is outside the write quorum, and reconciliation for it. Not built.

## The replacement delay

30 s made each reboot start a copy of the whole server. The default is now 10 minutes. A server that answers, or is not in service, is not rebooting, and keeps the 30 s.
A copyset with one active member replaces one other at once, which also makes it writable again. The third waits for the delay.
The cost is that the chunks of a dead server have two copies for 9.5 minutes longer. A new leader starts the delay again. `capfs dev` keeps 30 s.

## The scrub

It started at a random chunk, so no pass was known to have ended. The file `scrub` now has the position and the end of the last pass.
It is saved once a minute, so a server that always restarts sooner makes no progress, which its age in `capfs status` shows.

## Not done

Placement groups and a byte rate for repairs, automatic rebalancing, several disks per server, and runs with 10 million chunks. The scrub's age has no metric and is not on the status page.
The tests are simulated (`PlacementTest`, `ReplacementDelayTest`, `MapPlannerTest`, `ScrubTest`); no real cluster had disks of different sizes for long.
No whole CI run and no sanitizer build has had these changes. The simulator passed 210 seeds, and about half of the reproduction scripts on full or failed data servers ran and passed.
