# Cold directories prefetch their neighbors

## Problem

`fsbench` opens Zipf-distributed files in 625 directories of 32 files, four levels deep. On 8 mounts, 0.2.0 reached 0.64 of the cold rate of 0.1.0, and both were below MooseFS.
One run each with 4 mounts on a loaded machine, per open:

| | 0.1.0 | Before | With this prefetch and the fetch at the lookup |
|---|---:|---:|---:|
| Cold opens per second | 3,379 | 2,238 | 10,716 |
| CPU time of the metadata servers' network threads, µs | 357 | 475 | 45 |
| Their thread switches | 2.1 | 2.9 | 0.2 |
| Switches of the request thread; of the [walking threads](kernel-entry-cache.md) | 2.2; none | 3.7; 1.9 | 0.5; 0.8 |
| Metadata requests of one mount, in all | 1,955 | 1,852 | 988, for six times the opens of the middle column |

The read gate, `/proc` reads and name filters were suspected. This path uses none of them. The only new cost that we found is the walks that cache names.
But the pass ends after 6 s, and so measured only its start, where nearly every open waits for serial replicated round trips: the parent's entry, the directory on its own shard,
the first file, and the siblings at the second miss. A slightly slower client stays in that phase for longer, which magnifies any difference.

## Options

| Option | Result |
|---|---|
| Cheaper grants in the shard | Not built. The profile is flat: the largest item, RocksDB's point reads, was 8% of the servers' network threads |
| Siblings at every first miss | Not built. It leaves two serial round trips per directory, and a farm's single opens would each cost 32 grants |
| Fund the prefetch by its hits, as for [siblings](sibling-prefetch.md) | Not built. Under random access the hits come late, when most directories have already been missed |
| **Each cold directory permits concurrent requests for 8 neighbors** | Built. A separate credit bounds the waste if they stay unused |

One request grants a directory and its entries, so the round trips overlap and share log entries. Of 684 directories that one mount prefetched, 683 were used.

A shard with 32 or more active sessions admits these requests within its limit for sibling lookups, 100 per second. A client sends one request first, and pauses for 30 s after a refusal.
So a busy farm gains little from this prefetch, and pays little.
`farm_simulation --clients 3000 --shards 4 --rate 30000 --concurrency 8 --duration 8s` gives identical figures with and without it.

## Other programs

Milliseconds on an idle 32-core machine, one run each, each program on a new mount. The files have up to 16 KB, except for the headers. The figures include [the changes to the mount](small-file-reads.md).

| 0.1.0; now | 2,400 system headers | 1,200 files, 2 per directory | 6,000 files in one directory |
|---|---:|---:|---:|
| `find -name` | 206; 120 | 585; 405 | 21; 20 |
| `find -size` | 457; 344 | 1,149; 529 | 691; 607 |
| `grep -r` | 1,033; 931 | 1,435; 893 | 2,205; 2,234 |
| `git status` | 265; 296 | | |

`grep -r` of large directories gains nothing, because sibling prefetch already hid the servers there. Its time is five FUSE round trips per file.
