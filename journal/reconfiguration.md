# Changing the servers and shards of a running cluster

## Problem

`cluster.toml` fixed the servers and the shard count. Adding shards took two edits on every machine, a
rolling restart and two remounts, and no server could be removed. Every metadata server also had a
replica of every shard, so 64 shards on 20 servers meant 1,280 replicas and commits that waited for 11.

## Where the topology lives

These were compared by reasoning; only the last was built.

| Option | Assessment |
|---|---|
| Reload the file on a signal | 3,000 copies must agree, and nothing orders two changes |
| Put it in the cluster map | A client that transfers no chunk never sees a new map, and the map changes at every restart of a data server |
| A service of its own on shard 0, relayed by every metadata server | Chosen. Any one listed server suffices, also one without a replica. It costs one more port and one long poll per client |

## Two groups for one shard

At first a new shard formed as the root does: its lowest server probed the others twice, and formed a
group if all were empty. I judged a race with a change of placement too rare to matter. That was wrong.
With random changes during the simulation's faults (`--reconfigure`), 4 of seeds 101 to 1,200 failed. Two
had different commands at one log index, and one had two incarnations of a shard: servers with different
versions of the placement can each find their own set empty. The fourth stalled, and I did not trace it separately.

Now the root shard records the incarnation and the first members, so there is one decision. Seeds 101 to
1,100 then had no failure of formation or of a move. Four failed on an unrelated check of file sizes,
which also failed without `--reconfigure`. A later commit passed all of seeds 1 to 400.

## Other findings

- The first balancing moved 23 replicas to give a 21st server its 15, because a server that gave one away
  then took one from another. Taking from the fullest servers first keeps it within 4 of the minimum.
- The simulator missed a crash that the first real drain hit: the process destroyed a moved replica's event
  loop, but not its TLS transport. Process wiring is outside the simulation.
- Seed 740448 of `--shards 3 --reconfigure`, the only one of 1,000, stalled for good. The root shard's
  leadership moved to a new server 120 ms after that server was added, between two polls of the old
  servers' supervisors. They asked only the replicas and supervisors that they knew, so neither they nor
  any client ever learned the leader's address, although the replicas in their own processes had applied
  the topology. A follower now gives a supervisor a newer version, unconfirmed.

## Measurements

One run, with real processes on loopback and a tmpfs, at a load average near 75: going from 3 to 8 shards
took 1.85 s. In the simulator, 64 shards on 20 servers give every server 3 or 4 leaderships.

## Not solved

A replica that was unreachable while shards were added can be elected before its server has fetched the
topology, which takes up to 250 ms once shard 0 answers. Until then it refuses operations that involve the
new shards.
