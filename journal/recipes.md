# Recipes for writers

## Problem

With [pieces](pieces.md) for readers only, a reader of the rebuilt tar received 4.3% of it, but the writer still sent 100%, and every reader
waits for that upload.

## Options

| Option | Verdict |
|---|---|
| Let the new file's extents point into the old chunks | Nothing is copied, but chunks get several owners across shards, and maps fragment with each version |
| Every member applies the recipe | The least traffic between servers, but three times the reads and CPU time, and a second replication path |
| The primary applies it, and replicates an ordinary chunk | Chosen: repair, collection and reads do not change |

Only the last was built. The writer prefers a primary that stores the sources. It does not prefer their copyset, because every version of a file
would then stay on the same servers.

The writer has the new bytes, and the primary verifies the result. So the writer trusts listed hashes, and reads its cache only to extend matches.

## Gain and cost by itself

The rebuilt tar of 837 MB on one machine with a load of 150 on 32 cores, three alternating runs.

| | Pieces for readers | With recipes |
|---|---|---|
| Sent, MB | 838 | 80 |
| Writer's CPU, s | 1.9, 2.0, 1.9 | 2.9, 1.9, 2.0 |
| Three data servers' CPU, with the read, s | 5.5, 5.4, 4.9 | 8.4, 5.6, 5.2 |
| Write time, s | 1.8, 1.7, 2.3 | 2.6, 1.6, 2.2 |

A new name, a rename, an overwrite, and `cp` over the old file after a restart of all processes each sent 9.6%.

Literal bytes first followed the writer's choice of compression, which is off over loopback. The ext4 and qcow2 files of corpus B, which we had
not tuned to, then sent 12.9% and 12.8%, above the target of 12%. Literal bytes are few, so they are now always compressed: 5.4% and 5.6%, and
4.3% for the tar above.

## Sources that disappear

- `cp` truncates first, and collection deleted the old chunks within about a second. The data servers now delay the deletion. The shard's verdict
  is unchanged, so no invariant depends on the delay.
- One missing source rejects a whole recipe. Sampled pieces lead to all earlier versions, most of which are collected, so sources are ordered by
  age and not by their number of hits.

## The third version

Every test and benchmark had two versions. A review asked what happens in a farm's steady state, where the version before the last has been collected.
A piece that a chunk boundary cuts in version 2 is listed whole in version 1, so nearly every recipe for version 3 named a collected chunk. In a simulated chain of
8 MiB files with 300 KB of new bytes each, the writer sent 7.1, 8.1, 8.4 and 8.7 MB for versions 3 to 6. It also sent each rejected recipe to a second primary.

Now a rejection names the missing sources, and the writer sends another recipe without them. That alone costs a round trip and the server's reads for each chunk.
So the matcher also skips a source that adds little to newer ones. Shares of the nonzero bytes that the writer sends for corpus A, one run each:

| Least share of a source's matches that must be new | ext4 | tar | Rejections in the chain |
|---|---:|---:|---|
| None | 4.11% | 4.29% | |
| 1/8 | 4.15% | 4.27% | 13 for 46 chunks |
| **1/4** | 4.17% | 4.34% | Under a quarter of the chunks |
| 1/2 | 4.36% | 4.60% | The same |

On real mounts, the 0.83 GB tar file was overwritten seven times, each with 1.5% of inserted bytes. Once versions 1 to 5 were collected, version 7 cost 850 MB before the change and 26 MB
after it. While all versions still existed, the skipped sources raised the cost from 14 or 15 MB to 17 or 18.

Readers had the corresponding fault: one cached block of each chunk of version 2 hid a completely cached version 1, and they fetched 100%. They now match only cached blocks.
